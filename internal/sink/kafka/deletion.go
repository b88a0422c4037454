package kafka

import (
	"bytes"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// doubtfulBytes bounds the rows that wait for deleteDoubtful. Any more are refused.
const doubtfulBytes = 4 << 20

// deletion writes the deletes of some ids' inherited rows.
type deletion struct {
	*tableWriter
	// request has the ids that go.
	request *peerv1.ReadDeliveredRequest
	tables  map[int64]*formerTable
	// doubtful has, by record key, the rows whose key a partition that stays may have. Some have one that is written as
	// another's, and count in doubtfulBytes. The rest are listed ones, and count in movableBytes.
	doubtful                    map[string]doubtfulRow
	doubtfulBytes, movableBytes int
	// lists has the keys of the register's records whose rows it has taken.
	lists []string
}

type doubtfulRow struct {
	table  *formerTable
	stored change.Change
	// reason is nil if a row with that key would be this one's successor.
	reason error
}

// formerTable is a table as its readers have it.
type formerTable struct {
	*table
	// withheld has the ids of the columns that its deletes leave out.
	withheld []int64
	// staying has its partitions that keep their rows.
	staying []int64
	// narrowed is as in a ReadDeliveredResponse.
	narrowed        bool
	strict, lenient encoding.Table
}

func (t *formerTable) withholds(place int) bool {
	return slices.Contains(t.withheld, t.Columns[place].Id)
}

func (d *deletion) take(message *peerv1.ReadDeliveredResponse) error {
	d.setTime()
	if definition := message.Table; definition != nil {
		t := &formerTable{table: describeTable(definition), withheld: message.Withheld, narrowed: message.Narrowed}
		for _, id := range schema.PhysicalIDs(definition) {
			if _, goes := d.request.Since[id]; !goes {
				t.staying = append(t.staying, id)
			}
			if entry := d.register.tables[id]; entry.Address == t.address {
				t.topic, d.tables[id] = entry.Topic, t
			}
		}
	}
	for c := range change.All(message.Rows) {
		id, _, _ := row.SplitKey(c.Key)
		if t, known := d.tables[id]; known {
			if err := d.deleteRow(t, c, len(t.staying) > 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// decodeRow returns a row's delete, and its values.
func (d *deletion) decodeRow(t *formerTable, stored change.Change) (*change.Change, []row.Value, error) {
	if slices.ContainsFunc(t.keyColumns, t.withholds) {
		return nil, nil, status.Errorf(codes.FailedPrecondition, "--columns now withholds the key of table %q.%q", t.Database, t.Name)
	}
	if t.decoder == nil {
		id, _, _ := row.SplitKey(stored.Key)
		if err := d.markUsed(d.register.tables[id]); err != nil {
			return nil, nil, err
		}
		if err := d.compile(t.table); err != nil {
			return nil, nil, err
		}
		t.strict, t.lenient = t.encoder, d.lenientEncoder(t.table)
	}
	c := &change.Change{Key: stored.Key, Op: fairfeedv1.Change_DELETE, CommitTS: d.definedTS}
	values, err := d.inheritedValues(t, c, stored.Value)
	if err != nil {
		return nil, nil, destination.Permanentf("%w", err)
	}
	return c, values, nil
}

// deleteRow puts off a row whose key may be another's, if some rows stay.
func (d *deletion) deleteRow(t *formerTable, stored change.Change, someStay bool) error {
	c, values, err := d.decodeRow(t, stored)
	if err != nil {
		return err
	}
	if reason := t.encoder.CheckKey(values); reason != nil && someStay {
		key := t.strict.AppendKey(nil, c.Key, values)
		if d.doubtfulBytes += len(key) + len(stored.Key) + len(stored.Value); d.doubtfulBytes > doubtfulBytes {
			return d.refuse(c, reason)
		}
		d.doubtful[string(key)] = doubtfulRow{t, change.Change{Key: bytes.Clone(stored.Key), Value: bytes.Clone(stored.Value)}, reason}
		return nil
	}
	t.redacted = t.keyColumns == nil && (len(t.withheld) > 0 || len(stored.Value) == 0)
	if t.encoder = t.strict; t.redacted || len(t.withheld) > 0 {
		t.encoder = t.lenient
	}
	return d.refuseIfLarge(c, d.deleteAndInsert(t.table, c, values, nil))
}

// deleteDoubtful reads the partitions that stay, and leaves out only a delete that would take one of their rows.
func (d *deletion) deleteDoubtful() error {
	request := &peerv1.ReadDeliveredRequest{Writer: d.request.Writer, WriterId: d.request.WriterId, Since: map[int64]uint64{}}
	for _, r := range d.doubtful {
		for _, id := range r.table.staying {
			request.Since[id] = d.register.tables[id].TS
		}
	}
	if len(request.Since) == 0 {
		return nil
	}
	err := d.readDelivered(request, func(message *peerv1.ReadDeliveredResponse) error {
		for stays := range change.All(message.Rows) {
			id, _, _ := row.SplitKey(stays.Key)
			if t, known := d.tables[id]; known {
				if err := d.spare(t, stays); err != nil {
					return err
				}
			}
		}
		return nil
	})
	d.setTime()
	for _, r := range d.doubtful {
		if err == nil {
			err = d.deleteRow(r.table, r.stored, false)
		}
	}
	clear(d.doubtful)
	d.doubtfulBytes, d.movableBytes = 0, 0
	return err
}

func (d *deletion) spare(t *formerTable, stays change.Change) error {
	_, values, err := d.decodeRow(t, stays)
	if err != nil {
		return err
	}
	key := string(t.strict.AppendKey(nil, stays.Key, values))
	r, collides := d.doubtful[key]
	if !collides {
		return nil
	}
	if delete(d.doubtful, key); r.reason == nil {
		return nil
	}
	return d.refuse(&change.Change{Key: r.stored.Key, Op: fairfeedv1.Change_DELETE, CommitTS: d.definedTS}, r.reason)
}

// inheritedValues returns as much of the row that c deletes as may be sent. A row that is withheld comes with no value.
func (w *tableWriter) inheritedValues(t *formerTable, c *change.Change, stored []byte) ([]row.Value, error) {
	if len(stored) == 0 {
		return make([]row.Value, len(t.Columns)), nil
	}
	w.buffer.Reset()
	values, err := t.decoder.Decode(&w.buffer, c.Key, stored)
	if err != nil {
		return nil, err
	}
	for place := range t.Columns {
		if t.withholds(place) {
			values[place] = row.Value{}
		}
	}
	// It follows all that readers have got, even after a seek to an earlier time.
	return w.asReadersHaveIt(t.table, &change.Change{Key: c.Key, CommitTS: math.MaxUint64}, values, nil)
}
