package iceberg

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// frozen is a destination.Copy: the snapshots of one state. Their files stay for as long as the URI's retain.
type frozen struct {
	*lake
	ctx   context.Context
	state state
	// converters and content belong to Expect.
	converters map[int64]*rowConverter
	content    []byte
}

func (c *config) Freeze(ctx context.Context, env destination.Environment, source destination.Source, _ *scratch.Disk) (destination.Copy, error) {
	l, err := c.connect(ctx, env, destination.Part{}, false)
	if err != nil {
		return nil, err
	}
	f := &frozen{lake: l, ctx: ctx, converters: map[int64]*rowConverter{}}
	if f.state, _, err = l.loadState(ctx, env.StoreID); err == nil && f.state.SubscriptionID != source.ID {
		err = destination.ErrNotWhole
	}
	f.state.Tables = slices.DeleteFunc(f.state.Tables, func(e *entry) bool { return len(e.IDs) == 0 })
	for i := 0; i < len(f.state.Tables) && err == nil; i++ {
		err = f.checkShown(f.state.Tables[i])
	}
	if err != nil {
		l.close()
		return nil, err
	}
	return f, nil
}

// checkShown fails unless readers get the table's head, or a later one of the sink's, with the columns that the sink gave it.
func (f *frozen) checkShown(e *entry) error {
	m, err := f.loadOwn(f.ctx, e.name)
	if err != nil {
		return err
	}
	if m.has(e.Head.ID) {
		shown := m.snapshot(m.shown())
		isLater := shown.Sequence > f.state.Sequence && shown.Summary[checkpointSummary] != ""
		if (shown.ID == e.Head.ID || isLater) && m.schema(shown.Schema).equal(m.schema(m.CurrentSchema)) {
			return nil
		}
	}
	return fmt.Errorf("the catalog does not show the sink's last snapshot of %s, with its columns: %w", e.name, destination.ErrNotWhole)
}

func (f *frozen) Checkpoints() []destination.Checkpoint {
	return []destination.Checkpoint{{Position: f.state.Position, ResumeTS: f.state.ResumeTS, Watermark: f.state.Watermark}}
}

func (f *frozen) Expect(c *change.Change, table *fairfeedv1.Table, values []row.Value) destination.Entry {
	if f.converters[table.Id] == nil {
		fresh, _ := layout{}.evolve(table)
		f.converters[table.Id] = newRowConverter(table, fresh)
	}
	return entryOf(table, f.converters[table.Id].convert(c.Key, values), &f.content)
}

// entryOf sorts the names in exactColumn, since the columns may have been in another order when the row was written.
func entryOf(table *fairfeedv1.Table, values []parquet.Value, content *[]byte) destination.Entry {
	*content = (*content)[:0]
	for i, v := range values[:len(values)-2] {
		if table.Columns[i].Type == fairfeedv1.Column_DECIMAL {
			v = shortestDecimal(v)
		}
		start := len(*content)
		*content = append(v.AppendBytes(*content), byte(v.Kind()))
		*content = binary.AppendUvarint(*content, uint64(len(*content)-start))
	}
	if exact := exactValues(values[len(values)-2]); exact != nil {
		*content = append(*content, toJSON(exact)...)
	}
	return destination.Entry{Table: table, Key: values[len(values)-1].ByteArray(), Digest: destination.Digest(*content)}
}

func (f *frozen) Scan(tableOf func([]byte) *fairfeedv1.Table, visit func(*destination.Entry)) error {
	var content []byte
	for _, e := range f.state.Tables {
		stored, manifests, err := f.readVersion(f.ctx, e.Head)
		if err != nil {
			return err
		}
		table := tableOf([]byte(row.Range(e.IDs[0]).Start))
		if table == nil {
			return fmt.Errorf("it has the table %s, which the store has not", e.name)
		}
		if wanted, _ := stored.evolve(table); !slices.Equal(wanted.Fields, stored.Fields) {
			return fmt.Errorf("table %s has other columns than the store's", e.name)
		}
		c := contentsOf(filesOf(manifests))
		for group := range slices.Chunk(c.data, fanIn) {
			// A comparison needs no order, and has less memory than a compaction.
			if err := f.scan(f.ctx, c, group, 1, stored.columns(table), func(values []parquet.Value) error {
				visit(new(entryOf(table, values, &content)))
				return nil
			}); err != nil {
				return fmt.Errorf("%w; `seek` the subscription with a snapshot if the file is lost or damaged", err)
			}
		}
	}
	return nil
}

func (*frozen) NeedsReload(*fairfeedv1.Table, fairfeedv1.Difference_Kind) (bool, error) {
	return false, nil
}

func (*frozen) Doubted() keys.Set { return nil }
func (f *frozen) Close()          { f.close() }
