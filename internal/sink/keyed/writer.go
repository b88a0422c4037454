package keyed

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/lanes"
)

// Writer is a destination.TableWriter and a destination.Reloader. Its tables and its epoch change only while the lanes are drained.
type Writer struct {
	*keyed
	part  destination.Part
	store Store
	lanes *lanes.Lanes
	held  held
	// ctx ends with the first error of a worker or a sweep.
	ctx  context.Context
	fail context.CancelCauseFunc

	// The workers change only the entries' LeftOut, with unsavedIDs and leftOut, and hold mu for that.
	mu sync.Mutex
	state
	unsavedIDs                     map[int64]bool
	unsavedPlaces, unsavedHoldings map[string]bool
	// mended has the places that are stored as spoiled, and no longer are.
	mended []string
	// leftOut has the present ids whose entries lack some change. anyLeftOut says that there may be some.
	leftOut    map[int64]bool
	anyLeftOut atomic.Bool

	epoch  uint64
	tables addressed.Tables[*table, tableEntry]
	// places has the present table of each, unless the store is a cache.
	places map[string]*table
	// names has the same tables.
	names map[addressed.Name]*table
	// reached has, by place, the highest commit timestamp of this stream's rows.
	reached map[string]*atomic.Uint64
	// inheritedTS is above every row that former owners have written in this epoch.
	inheritedTS uint64
	// lacking says that the destination has lost something, and that the reload is yet to be arranged.
	lacking bool
	// watermark is the last that this writer has published, and withdrawn says that the last owner's no longer holds.
	watermark uint64
	withdrawn bool
	// sweeping is nil unless some sweeps are under way.
	sweeping *sweeping
}

type table struct {
	*addressed.Table
	Layout
	place   string
	reached *atomic.Uint64
}

func (k *keyed) Open(ctx context.Context, env destination.Environment, part destination.Part) (destination.Writer, error) {
	store, err := k.Connect(ctx, env, part.Source, k.lanes+1, k.timeout)
	if err != nil {
		return nil, err
	}
	w := &Writer{
		keyed: k, part: part, store: store,
		unsavedIDs: map[int64]bool{}, unsavedPlaces: map[string]bool{}, unsavedHoldings: map[string]bool{}, leftOut: map[int64]bool{},
	}
	w.ctx, w.fail = context.WithCancelCause(ctx)
	w.tables.Part, w.tables.Extend = part, w.newTable
	part.Pace.Start(firstBatchBytes, laneBytes)
	w.held.piles = sorter.NewPiles(part.Memory, part.Disk)
	workers, sends := make([]lanes.Send, k.lanes), allOps
	if _, forgets := store.(Forgetful); forgets {
		sends = onlyRows
	}
	for i := range workers {
		workers[i] = newWorker(w, sends).send
	}
	w.lanes = lanes.Start(w.ctx, w.fail, laneBytes, workers)
	if err := w.claim(env.StoreID); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Identity is zero, since the stored position is all that identifies the destination.
func (*Writer) Identity() destination.Identity { return destination.Identity{} }

// Last implements destination.Committer.
func (w *Writer) Last() destination.Checkpoint {
	return destination.Checkpoint{Position: w.progress.Position, ResumeTS: w.progress.ResumeTS}
}

// Held implements destination.Committer.
func (w *Writer) Held() (destination.Holdings, error) { return w.progress.holdings(), nil }

// IdleInterval is 0, since every checkpoint is stored.
func (*Writer) IdleInterval() time.Duration { return 0 }

// Reload implements destination.Reloader. No position is stored until the reload is arranged, so the next owner would find the same.
func (w *Writer) Reload() { w.lacking, w.progress.Position, w.progress.DeletedTS = true, nil, 0 }

// Begin implements destination.Writer. A seek takes keys back, and a change adds some, so a watermark holds only within its epoch.
func (w *Writer) Begin(epoch uint64) {
	w.withdrawn = w.withdrawn || epoch != w.progress.holdings().Epoch()
	w.epoch, w.reached = epoch, map[string]*atomic.Uint64{}
	if w.progress.Epoch != epoch {
		w.progress.WrittenTS = 0
	}
	w.inheritedTS = w.progress.WrittenTS
	w.held.piles.Drop() // The stream repeats what its position lacks.
}

// Write implements destination.Writer.
func (w *Writer) Write(changes iter.Seq[change.Change]) error {
	var heldErr, savingErr error
	err := w.lanes.Write(w.holdRepeats(w.coverWritten(changes, &savingErr), &heldErr), maxRows)
	return cmp.Or(err, heldErr, savingErr)
}

// coverWritten passes on each change once the stored WrittenTS is above it. The clock only makes that about one save a second.
func (w *Writer) coverWritten(changes iter.Seq[change.Change], err *error) iter.Seq[change.Change] {
	return func(yield func(change.Change) bool) {
		for c := range changes {
			if c.CommitTS >= w.progress.WrittenTS && !w.IsCache() {
				w.progress.WrittenTS = tso.Add(max(c.CommitTS, tso.FromTime(time.Now())), time.Second)
				*err = w.store.Save(w.ctx, []Entry{entryOf(progressEntry, w.progress, true)})
			}
			if *err != nil || !yield(c) {
				return
			}
		}
	}
}

// Clear is for keys, which no keyed destination takes.
func (*Writer) Clear(keys.Share, uint64) error {
	return destination.Permanentf("this sink takes only tables")
}

// Flush publishes the watermark only after its position, so that no later owner takes a key back to before it.
func (w *Writer) Flush(checkpoint destination.Checkpoint) error {
	if err := w.lanes.Drain(); err != nil || checkpoint.Position == nil {
		return err
	}
	if err := w.release(checkpoint); err != nil {
		return err
	}
	w.progress.Position, w.progress.ResumeTS = checkpoint.Position, checkpoint.ResumeTS
	// The checkpoint may still be the last epoch's, which knows nothing of this one's reloads.
	caughtUp := w.progress.holdings().Epoch() == w.epoch && checkpoint.ResumeTS >= w.progress.AheadTS
	if err := w.sweep(checkpoint, caughtUp); err != nil {
		return err
	}
	if err := w.save(); err != nil || !caughtUp {
		return err
	}
	if len(w.spoiled) > 0 {
		return destination.ErrChanged
	}
	// The last watermark stays while the copy is not whole. The copy still has every change up to that.
	isWhole := len(w.sweeps) == 0 && len(w.leftOut) == 0 && (w.IsCache() || !w.part.Scope().Skipped)
	if isWhole && checkpoint.Watermark != 0 {
		w.watermark = checkpoint.Watermark
	}
	return w.store.Publish(w.ctx, w.watermark, destination.Version{Epoch: w.epoch, CommitTS: checkpoint.ResumeTS})
}

// Close implements destination.Writer.
func (w *Writer) Close() {
	w.fail(nil)
	w.store.Close()
	if w.lanes.Wait(); w.sweeping != nil {
		<-w.sweeping.done
	}
	w.held.piles.Drop()
}
