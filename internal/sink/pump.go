package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// pump moves a stream to a writer, and flushes it once an interval.
type pump struct {
	writer   destination.Writer
	interval time.Duration
	// hurry, unless it is 0, stands in for interval, and doubles until it is as long.
	hurry time.Duration
	// flushed is told what has become durable. The checkpoint is zero before the stream's first.
	flushed func(checkpoint destination.Checkpoint, changes int)
	// report is told what keeps a flush from coming.
	report func(error)
	// full, unless nil, is asked at each checkpoint whether to flush at once.
	full func() bool
	// windowed, unless nil, may put off a flush.
	windowed destination.Windowed
	// empty is nil unless the writer needs previous values.
	empty *emptyValues
	// strays is deleted before anything else is written.
	strays client.Keys
	// sweeper is nil unless clears may wait. unswept is Turn.Unswept, until the stream has begun.
	sweeper *sweeper
	unswept clearing
	// tables is nil unless the subscription follows some. from is then the stream's position, and reachedTS its timestamp.
	tables    *tables
	from      []byte
	reachedTS uint64
	rules     rules
	scope     *scope
	leftOut   *leftOut
	archivist *archivist

	// epoch is that of the rows being written. The writer's goroutines may read it.
	epoch atomic.Uint64
	// checkpoint is the latest, and so covers only what has been written.
	checkpoint destination.Checkpoint
	unflushed  int
	// split says that a committer has been written more than checkpoint covers, and so cannot be flushed.
	dirty, split bool
	// withheld says that checkpoint has no watermark, and madeWhole that one has come since the last flush, after none.
	withheld, madeWhole bool
}

// step waits for the stream's next piece and writes it. It returns errNothingCame if ctx ends first.
type step func(ctx context.Context) error

var errNothingCame = errors.New("nothing came in time")

// explainSplit says why a batch came before its watermark, and what to do about it.
func explainSplit(cause error) error {
	trouble, remedy := "have filled --disk-limit", "raise --disk-limit"
	if !errors.Is(cause, scratch.ErrFull) {
		trouble, remedy = fmt.Sprintf("cannot be kept in --data-dir (%v)", cause), "fix that disk"
	}
	return fmt.Errorf("the changes that wait for their watermark %s, so they go ahead "+
		"to the destination, where they count once the watermark has passed them; if this goes on, %s", trouble, remedy)
}

// newPump hurries a part that is overdue, whose owners might otherwise each end before their first flush.
func newPump(interval time.Duration, acked time.Time, report func(error)) *pump {
	p := &pump{interval: interval, report: report}
	if time.Since(acked) > 2*interval {
		p.hurry = 250 * time.Millisecond
	}
	return p
}

// nextInterval returns the time until the next flush.
func (p *pump) nextInterval() time.Duration {
	if p.hurry == 0 || p.hurry >= p.interval {
		return p.interval
	}
	p.hurry *= 2
	return p.hurry / 2
}

func (p *pump) run(ctx context.Context, next step) error {
	for {
		if err := p.fill(ctx, next); err != nil {
			return err
		}
		if err := p.flush(); err != nil {
			return err
		}
	}
}

func (p *pump) flushable() bool { return p.dirty && !p.split }

func (p *pump) early() bool { return p.windowed != nil && p.windowed.Early(p.checkpoint) }

func (p *pump) flush() error {
	if !p.flushable() {
		return nil
	}
	if err := p.scope.readCache(); err != nil {
		return err
	}
	if _, commits := p.writer.(destination.Committer); !commits && p.tables != nil && !p.tables.barrier.followed() {
		p.checkpoint.Watermark = 0
	}
	if err := p.sweeper.sweep(p.checkpoint, p.writer.Clear); err != nil {
		return err
	}
	if err := p.writer.Flush(p.checkpoint); err != nil {
		return err
	}
	if err := p.leftOut.flushed(); err != nil {
		return err
	}
	p.flushed(p.checkpoint, p.unflushed)
	p.unflushed, p.dirty, p.madeWhole = 0, false, false
	return nil
}

// enter tells the writer of a new epoch, once the rows of the last are durable.
func (p *pump) enter(epoch uint64) error {
	if epoch == p.epoch.Load() {
		return nil
	}
	if err := p.flush(); err != nil {
		return err
	}
	if err := cmp.Or(p.scope.readEtcd(), p.archivist.read()); err != nil {
		return err
	}
	p.epoch.Store(epoch)
	p.checkpoint.Watermark = 0 // Under this epoch it would say that the rows which are owed have come.
	p.empty.scanMayBegin()
	p.writer.Begin(epoch)
	p.sweeper.begin(p.reachedTS)
	if err := p.clearStrays(); err != nil || len(p.unswept.cleared.Bounds()) == 0 {
		return err
	}
	unswept := p.unswept
	p.unswept = clearing{}
	return p.clear(unswept.cleared, nil, unswept.beforeTS)
}

// clearStrays deletes what an earlier state of the subscription has left. Others may write those keys to a shared destination.
func (p *pump) clearStrays() error {
	strays := p.strays
	p.strays = client.Keys{}
	switch shared, isShared := p.writer.(destination.Shared); {
	case len(strays.Bounds()) == 0:
		return nil
	case isShared:
		return shared.ClearOwn(strays)
	}
	return p.writer.Clear(strays, 0)
}

// preface writes what comes before a batch's changes. It flushes first, so that this cannot be taken to precede the earlier ones.
func (p *pump) preface(batch *client.Batch) error {
	if batch.Tables == nil && len(batch.Clear)+len(batch.TableChanges) == 0 {
		return nil
	}
	changed := destination.Schema{TS: p.reachedTS + 1, Changes: batch.TableChanges} // A checkpoint comes just below each.
	err := p.archivist.judge(&changed)
	if err != nil {
		return err
	}
	batch.TableChanges = changed.Changes
	if err = p.rules.rewrite(batch); err != nil { // Other routes, or other tables, mend that from the acknowledged position on.
		return cmp.Or(p.flush(), destination.Permanentf("%w", err))
	}
	passes := batch.Tables == nil && len(batch.Clear) == 0 && p.tables.passes(batch.TableChanges)
	if !passes {
		err = p.flush()
	}
	if err == nil && batch.Tables != nil {
		err = p.tables.list(p.epoch.Load(), p.from, destination.Schema{
			TS: batch.TablesTS, Listed: slices.Clone(batch.Tables), Departed: p.archivist.departed(), Unseen: p.archivist.hasMissed(batch.TablesTS),
		})
	}
	for _, cleared := range batch.Clear {
		if err == nil {
			err = p.clear(cleared, batch.ClearedIDs, batch.ClearTS)
		}
	}
	if err == nil && len(batch.TableChanges) > 0 {
		changed.Changes, changed.Departed = batch.TableChanges, p.archivist.departed()
		err = p.change(changed, passes)
	}
	return err
}

func (p *pump) change(s destination.Schema, passes bool) (err error) {
	if s.Changes, err = p.sweeper.postponeReloads(s.TS, s.Changes); err != nil {
		return err
	}
	s.Before = p.checkpoint
	return p.tables.change(s, passes)
}

func (p *pump) clear(cleared client.Keys, ids []int64, beforeTS uint64) error {
	if err := cmp.Or(p.scope.readEtcd(), p.leftOut.clear(cleared)); err != nil {
		return err
	}
	p.empty.scanMayBegin()
	p.dirty, p.checkpoint.Watermark = true, 0 // After the clear it would say that the rows have come again.
	cleared, err := p.sweeper.postpone(cleared, beforeTS)
	switch {
	case err != nil || p.sweeper != nil && len(cleared.Bounds()) == 0:
		return err
	case p.tables != nil:
		return p.tables.clear(cleared, ids, beforeTS)
	}
	return p.writer.Clear(cleared, beforeTS)
}

// reach follows each new checkpoint.
func (p *pump) reach() error {
	if p.checkpoint.Position != nil {
		p.withheld, p.madeWhole = p.checkpoint.Watermark == 0, p.checkpoint.Watermark != 0 && (p.withheld || p.madeWhole)
	}
	if p.sweeper.reach(); p.tables == nil || p.split {
		return p.empty.reach(p.checkpoint.Watermark)
	}
	p.from, p.reachedTS = p.checkpoint.Position, p.checkpoint.ResumeTS
	return p.tables.barrier.release(p.flush)
}

// fill returns once the interval has passed and there is something to flush.
// That need not be a checkpoint: rows are not kept from readers because a watermark is held up.
// The end of a snapshot ends the interval, since readers can use no copy before its watermark.
func (p *pump) fill(ctx context.Context, next step) (err error) {
	interval, cancel := context.WithTimeout(ctx, p.nextInterval())
	defer cancel()
	for err == nil && !p.madeWhole {
		err = next(interval)
	}
	if errors.Is(err, errNothingCame) {
		err = nil
	}
	for err == nil && (!p.flushable() || p.early()) {
		err = next(ctx)
	}
	return cmp.Or(ctx.Err(), err)
}

// events writes changes as they arrive, ahead of the watermark. The parts share one destination, so Reassigned means nothing.
func (p *pump) events(stream interface {
	Next(context.Context) (client.Event, error)
}) step {
	return func(ctx context.Context) error {
		event, err := stream.Next(ctx)
		switch {
		case err != nil:
			return p.waitError(ctx, err)
		case event.Kind == client.Opened:
			p.reachedTS = event.TS
			return p.enter(event.Epoch)
		case event.Kind == client.Tables:
			return p.preface(&client.Batch{Tables: append([]*fairfeedv1.Table{}, event.Tables...), TablesTS: p.reachedTS})
		case event.Kind == client.SchemaChange:
			return p.preface(&client.Batch{TableChanges: event.TableChanges})
		case event.Kind == client.Checkpoint:
			p.checkpoint, p.dirty = destination.Checkpoint{Position: event.Position, ResumeTS: event.TS, Watermark: event.Watermark}, true
			return p.reach()
		case event.Kind == client.Rows:
			return p.write(event.Changes())
		case event.Kind == client.Clear:
			return p.preface(&client.Batch{Clear: []client.Keys{*event.Keys}, ClearedIDs: event.ClearedIDs, ClearTS: event.TS})
		}
		return nil
	}
}

// batches writes exactly what each checkpoint covers.
func (p *pump) batches(batches interface {
	Next(context.Context) (*client.Batch, error)
}) step {
	return func(ctx context.Context) error {
		batch, err := batches.Next(ctx)
		if err != nil {
			return p.waitError(ctx, err)
		}
		if batch.Position == nil && !p.split {
			// This is the last chance for what came before.
			if err := p.flush(); err != nil {
				return err
			}
			p.report(explainSplit(batch.SplitCause))
		}
		if err := p.enter(batch.Epoch); err != nil {
			return err
		}
		if err := p.preface(batch); err != nil {
			return err
		}
		endsSplit := p.split && batch.Position != nil
		p.split = batch.Position == nil
		var readErr error
		err = p.write(func(yield func(client.Change) bool) {
			for c, err := range batch.Changes() {
				readErr = err
				if err != nil || !yield(c) {
					return
				}
			}
		})
		p.checkpoint = destination.Checkpoint{Position: batch.Position, ResumeTS: batch.TS, Watermark: batch.Watermark}
		if err = cmp.Or(err, readErr); err != nil {
			return err
		}
		if !p.split && p.full != nil && p.full() && !p.early() || endsSplit { // The stream may end with a split.
			if err := p.flush(); err != nil {
				return err
			}
		}
		return p.reach()
	}
}

func (p *pump) write(changes iter.Seq[client.Change]) error {
	p.dirty = true
	return p.empty.complete(func(yield func(client.Change) bool) {
		for c := range changes {
			if c.Op == fairfeedv1.Change_DELETE && p.skipsDelete(&c) {
				continue
			}
			p.unflushed++
			p.leftOut.write(&c)
			if !yield(c) {
				return
			}
		}
	}, p.writer.Write)
}

func (p *pump) skipsDelete(c *client.Change) bool {
	if p.rules.skips.Delete || !p.archivist.mayPredateRules(c.CommitTS) {
		return p.rules.skips.Delete
	}
	id, _, _ := row.SplitKey(c.Key)
	table := p.tables.decoder.Load().Table(id)
	database, name := p.rules.routed.Source(table.GetDatabase(), table.GetName())
	return !p.archivist.followed(database, name, c.CommitTS)
}

// waitError tells the end of a wait from the end of the stream.
func (p *pump) waitError(ctx context.Context, err error) error {
	if errors.Is(err, ctx.Err()) {
		return errNothingCame
	}
	// The stream will stop there at every try. A change of rules mends that only once all that precedes it is acknowledged.
	if status.Code(err) == codes.FailedPrecondition {
		return cmp.Or(p.flush(), err)
	}
	return err
}
