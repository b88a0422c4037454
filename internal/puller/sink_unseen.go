package puller

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/tally"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

const (
	fatesBytes       = 4 << 20
	unseenBatchBytes = 256 << 10
)

func (d deliveredTables) skipsFrom(ts uint64) bool {
	return d.delivered.Left && ts < d.request.StreamTs
}

func (d deliveredTables) narrows() bool {
	where := d.sub.Rules().Where
	return len(where) > 0 && !slices.Equal(where, d.delivered.Rules.Where)
}

// unseenRows finds the rows that a copy had at ts, and that go unseen by the stream which follows.
type unseenRows struct {
	deliveredTables
	ts uint64
	// tables is by physical id.
	tables map[int64]*unseenTable
	// was has the former rules, and is the present ones.
	was, is *view.Stream
	batch   []byte
}

type unseenTable struct {
	// finding has the ids of the columns by which readers find a row, and sent those of them that may be sent. Both ascend.
	finding, sent []int64
	// narrowed says that its rules have changed.
	keyless, narrowed bool
}

func (u *unseenRows) add(whole *fairfeedv1.Table, definition *peerv1.ReadDeliveredResponse) {
	key := schema.KeyColumns(definition.Table)
	t := &unseenTable{keyless: key == nil, narrowed: !u.present.At(u.ts).Agree(u.former.At(u.ts), whole)}
	for place, column := range definition.Table.Columns {
		if t.keyless || slices.Contains(key, place) {
			t.finding = append(t.finding, column.Id)
		}
	}
	slices.Sort(t.finding)
	t.sent = slices.DeleteFunc(slices.Clone(t.finding), func(id int64) bool { return slices.Contains(definition.Withheld, id) })
	for _, id := range schema.PhysicalIDs(whole) {
		u.tables[id] = t
	}
	_, _ = u.is.Alter(u.ts, []*fairfeedv1.TableChange{{After: whole}}) // If it does not suit them, no row is taken to pass.
}

func (u *unseenRows) read(ctx context.Context, ids []int64) error {
	if u.skipsFrom(u.ts) {
		if err := u.readSkipped(ctx, ids); err != nil {
			return err
		}
	}
	if ids = slices.DeleteFunc(ids, func(id int64) bool { return !u.tables[id].narrowed }); len(ids) == 0 || !u.narrows() {
		return nil
	}
	return u.puller.legs.Scan(ctx, u.sub.Priority, row.Ranges(ids), u.ts, func(encoded []byte) error {
		for c := range change.All(encoded) {
			if err := u.judge(c.Key, c.Value, c.Value); err != nil {
				return err
			}
		}
		return u.flush()
	})
}

// readSkipped reads the changes, so that it takes as long as what was skipped, however large the tables are.
// It sends the same messages each time, so a sink that has failed can tell which it has kept.
func (u *unseenRows) readSkipped(ctx context.Context, ids []int64) (err error) {
	for wanted, more := tally.All, true; more && err == nil; {
		fates := tally.New[fate](ctx, wanted, fatesBytes, u.puller.backfill.Disk)
		err = u.puller.legs.Changes(ctx, u.sub.Priority, row.Ranges(ids), u.ts, u.request.StreamTs, func(encoded []byte) error {
			for c := range change.All(encoded) {
				if u.ts < c.CommitTS && c.CommitTS <= u.request.StreamTs {
					fates.Add(string(c.Key), fate{c.CommitTS, c.CommitTS, string(c.PreviousValue), string(c.Value)})
				}
			}
			return nil
		})
		if err == nil {
			err = fates.Each(u.judgeAll)
		}
		fates.Close()
		wanted, more = fates.Rest()
	}
	if err != nil {
		return err
	}
	return u.flush()
}

func (u *unseenRows) judgeAll(fates map[string]fate) error {
	for _, key := range tally.InOrder(fates) {
		if err := u.judge([]byte(key), []byte(fates[key].was), []byte(fates[key].is)); err != nil {
			return err
		}
	}
	return nil
}

// judge sends the row that a key had, unless readers lack it or the delete of the one that it has would find it.
func (u *unseenRows) judge(key, was, is []byte) error {
	id, _, _ := row.SplitKey(key)
	t := u.tables[id]
	had, err := picks(u.was, key, was)
	if err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	} else if !had {
		return nil
	}
	if has, _ := picks(u.is, key, is); has {
		former, formerErr := row.AppendNarrowed(nil, was, t.finding)
		if present, err := row.AppendNarrowed(nil, is, t.finding); err == nil && formerErr == nil && bytes.Equal(former, present) {
			return nil
		}
	}
	c := change.Change{Key: key, Op: fairfeedv1.Change_SNAPSHOT}
	if passes, _ := picks(u.is, key, was); passes || !t.keyless {
		if c.Value, err = row.AppendNarrowed(nil, was, t.sent); err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
	}
	if u.batch = change.Append(u.batch, &c); len(u.batch) < unseenBatchBytes {
		return nil
	}
	return u.flush()
}

func (u *unseenRows) flush() error {
	rows := u.batch
	u.batch = nil
	return u.send(&peerv1.ReadDeliveredResponse{Rows: rows})
}

// picks is false of no row at all.
func picks(rules *view.Stream, key, value []byte) (bool, error) {
	if len(value) == 0 {
		return false, nil
	}
	picked, err := rules.Narrow(change.Append(nil, &change.Change{Key: key, Value: value, Op: fairfeedv1.Change_SNAPSHOT}))
	return len(picked) > 0, err
}

// fate has a key's row before its first change, and after its last.
type fate struct {
	firstTS, lastTS uint64
	was, is         string
}

func (f fate) Then(other fate) fate {
	if other.firstTS < f.firstTS {
		f.firstTS, f.was = other.firstTS, other.was
	}
	if other.lastTS > f.lastTS {
		f.lastTS, f.is = other.lastTS, other.is
	}
	return f
}

func (f fate) Size() int { return len(f.was) + len(f.is) }

func (f fate) Append(data []byte) []byte {
	data = binary.AppendUvarint(binary.AppendUvarint(data, f.firstTS), f.lastTS)
	return tally.AppendText(tally.AppendText(data, f.was), f.is)
}

func (fate) Read(r *tally.Reader) fate { return fate{r.Number(), r.Number(), r.Text(), r.Text()} }
