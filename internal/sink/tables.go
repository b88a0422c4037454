package sink

import (
	"context"
	"slices"
	"sync/atomic"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// tables passes a stream's definitions on to its writer.
type tables struct {
	writer         destination.TableWriter
	previousValues bool
	scope          *scope
	leftOut        *leftOut
	// barrier is nil unless schema changes must wait for acknowledgements.
	barrier *barrier
	// altered, unless nil, is told of each schema change and clear.
	altered func(cleared bool)

	tracker row.Tracker
	// decoder is the last that the writer was given. Its goroutines may read it.
	decoder atomic.Pointer[row.Tables]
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

// list gives the writer every table, where a stream of some epoch begins at a position.
func (t *tables) list(epoch uint64, from []byte, s destination.Schema) error {
	t.tracker.List(s.Listed, t.previousValues)
	if err := t.barrier.awaitListing(epoch); err != nil {
		return err
	}
	if err := t.scope.readStart(epoch, from); err != nil {
		return err
	}
	return t.define(s)
}

func (t *tables) passes(changes []*fairfeedv1.TableChange) bool {
	passer, ok := t.writer.(destination.Passer)
	return ok && passer.Passes(changes)
}

// change gives the writer a schema change. Unless that passes, all that precedes it must have been flushed.
func (t *tables) change(s destination.Schema, passes bool) error {
	if t.tracker.Change(s.Changes); !passes {
		if err := t.barrier.awaitChange(s.TS); err != nil {
			return err
		}
	}
	if t.altered != nil {
		t.altered(false)
	}
	return t.define(s)
}

func (t *tables) define(s destination.Schema) error {
	if err := t.scope.readCache(); err != nil {
		return err
	}
	s.Decoder, s.Lead = t.tracker.Current(), t.barrier.leads()
	t.decoder.Store(s.Decoder)
	if err := t.writer.Define(s); err != nil || t.leftOut == nil {
		return err
	}
	return t.leftOut.clear(keys.Share{Ranges: goneAt(s)})
}

// goneAt returns the keys whose rows a list or a schema change takes away.
func goneAt(s destination.Schema) keys.Set {
	var ids []int64
	for _, c := range s.Changes {
		ids = append(ids, schema.Emptied(c)...)
	}
	if s.Listed == nil {
		return row.Ranges(ids)
	}
	for _, table := range s.Listed {
		ids = append(ids, schema.PhysicalIDs(table)...)
	}
	return keys.Set{keys.Everything}.Subtract(row.Ranges(ids))
}

// visible returns c with only the columns that its table has. A row's bytes keep those that were dropped since it was written.
func (t *tables) visible(c *change.Change) *change.Change {
	if t == nil {
		return c
	}
	id, _, _ := row.SplitKey(c.Key)
	var ids []int64
	for _, column := range t.decoder.Load().Table(id).GetColumns() {
		ids = append(ids, column.Id)
	}
	slices.Sort(ids)
	narrowed := *c
	for _, value := range []*[]byte{&narrowed.Value, &narrowed.PreviousValue} {
		if len(*value) > 0 {
			*value, _ = row.AppendNarrowed(nil, *value, ids) // Nothing is left of one that cannot be read.
		}
	}
	return &narrowed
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
