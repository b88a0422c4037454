package sink

import (
	"context"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// tables passes a stream's definitions on to its writer.
type tables struct {
	writer         destination.TableWriter
	previousValues bool
	scope          *scope
	// barrier is nil unless schema changes must wait for acknowledgements.
	barrier *barrier
	// altered, unless nil, is told of each schema change and clear.
	altered func(cleared bool)

	tracker row.Tracker
}

func (d *delivery) newTables(ctx context.Context, traits destination.Traits, turn Turn, stream acker, writer destination.Writer) *tables {
	t := &tables{writer: writer.(destination.TableWriter), previousValues: d.PreviousValues || traits.PreviousRows}
	// Even a lone part must not repeat rows from before a schema change that its destination has seen.
	if _, exact := writer.(destination.Committer); traits.SharedTables && (d.Parts > 1 || !exact) {
		t.barrier = &barrier{
			ctx: ctx, part: d.part, parts: d.Parts, epoch: turn.Epoch, explain: d.recordError, leave: d.recordEpoch,
			standing:    func() (Standing, error) { return d.standing(turn) },
			acknowledge: func() error { return stream.Flush(ctx) },
		}
	}
	return t
}

func (d *delivery) standing(turn Turn) (Standing, error) {
	s, err := d.host.Catalog.Standing(d.Sink, d.part, turn.Session)
	running := d.host.roster.View().Parts
	for number := range s.Parts {
		part, listed := running[task{d.Sink, number}.id()]
		s.Parts[number].Lingers = !listed || part.Epoch != 0 && part.Epoch < s.Epoch
	}
	return s, err
}

func (d *delivery) recordEpoch(epoch uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.Tables && d.part > 0 {
		d.state.Epoch = epoch
		d.host.changed.Raise()
	}
}

// list gives the writer every table as of ts, where a stream of some epoch begins at a position.
func (t *tables) list(epoch, ts uint64, from []byte, all []*fairfeedv1.Table) error {
	t.tracker.List(all, t.previousValues)
	if err := t.barrier.awaitListing(epoch); err != nil {
		return err
	}
	if err := t.scope.readStart(epoch, from); err != nil {
		return err
	}
	return t.define(destination.Schema{TS: ts, Listed: append([]*fairfeedv1.Table{}, all...)})
}

func (t *tables) passes(changes []*fairfeedv1.TableChange) bool {
	passer, ok := t.writer.(destination.Passer)
	return ok && passer.Passes(changes)
}

// change gives the writer a schema change. Unless that passes, all that precedes it must have been flushed.
func (t *tables) change(schema destination.Schema, passes bool) error {
	if t.tracker.Change(schema.Changes); !passes {
		if err := t.barrier.awaitChange(schema.TS); err != nil {
			return err
		}
	}
	if t.altered != nil {
		t.altered(false)
	}
	return t.define(schema)
}

func (t *tables) define(schema destination.Schema) error {
	if err := t.scope.readCache(); err != nil {
		return err
	}
	schema.Decoder, schema.Lead = t.tracker.Current(), t.barrier.leads()
	return t.writer.Define(schema)
}

// clear takes the ids of a whole batch's clears, and passes on those of one.
func (t *tables) clear(cleared client.Keys, ids []int64, beforeTS uint64) error {
	if t.altered != nil {
		t.altered(true)
	}
	bounds := cleared.Bounds()
	ids = slices.DeleteFunc(slices.Clone(ids), func(id int64) bool { return !bounds.Overlaps(row.Range(id)) })
	return t.writer.ClearTables(cleared, ids, beforeTS)
}
