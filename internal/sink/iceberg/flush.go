package iceberg

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Flush takes the three steps that the package's comment lists.
func (w *writer) Flush(checkpoint destination.Checkpoint) error {
	if err := w.endWindows(); err != nil || checkpoint.Position == nil {
		return err
	}
	tables, owed := w.allTables(), checkpoint.Owed()
	w.state.Position, w.state.ResumeTS, w.state.Watermark, w.state.Tables = checkpoint.Position, checkpoint.ResumeTS, 0, nil
	w.state.Sequence++
	// The checkpoint may still be the last epoch's, which knows nothing of this one's reloads.
	inEpoch := w.state.holdings().Epoch() == w.epoch
	caughtUp := inEpoch && checkpoint.ResumeTS >= w.state.AheadTS
	reached := checkpoint.Watermark
	if !caughtUp || w.part.Scope().Skipped {
		checkpoint.Watermark = 0
	}
	var lacking []int64
	isWhole := true
	for _, t := range tables {
		w.adoptJob(t)
		isLoaded := caughtUp && len(row.Ranges(t.IDs).Intersect(owed)) == 0
		// Rows and values that new rules withhold must not wait for the reload, nor for the end of a replay.
		isShown := inEpoch && t.definition != nil && !t.Lacking && (isLoaded || t.Narrowed)
		t.Narrowed = t.Narrowed && (!isShown || !isLoaded)
		// An idle table gets a snapshot only to say that it has become whole.
		t.isChanged = t.isChanged || len(t.added) > 0 || isShown && (t.Head.ID != t.Published || t.Head.Watermark == 0 && checkpoint.Watermark != 0)
		if t.isShown, isWhole = isShown, isWhole && !t.Lacking; t.Lacking {
			lacking = append(lacking, t.IDs...)
		}
		w.state.Tables = append(w.state.Tables, t.entry)
	}
	if err := w.each(tables, func(ctx context.Context, t *table) error { return w.writeHead(ctx, t, checkpoint) }); err != nil {
		return err
	}
	if isWhole && caughtUp {
		w.state.Watermark = reached
	}
	err := w.store()
	if err == nil && len(lacking) > 0 && w.part.Scope().Epoch <= w.epoch { // The list of a later epoch would ask.
		err = w.part.Rescan(w.ctx, row.Ranges(lacking))
	}
	if err != nil {
		return err
	}
	if !caughtUp {
		tables = slices.DeleteFunc(tables, func(t *table) bool { return !inEpoch || !t.Narrowed })
	}
	return w.publishAll(tables, checkpoint)
}

// writeHead lists a table's files anew, if it has changed.
func (w *writer) writeHead(ctx context.Context, t *table, checkpoint destination.Checkpoint) error {
	if !t.isChanged || t.definition == nil && t != w.watermarks {
		return nil
	}
	f := w.folderOf(t)
	t.extends = t == w.watermarks || t.Published != 0 && t.Head.ID == t.Published && !t.isVoided
	if t.isVoided = false; t.isShown && !t.extends {
		t.cancelJob()
		t.manifests, t.added = nil, unlisted(append(filesOf(t.manifests), t.added...))
	}
	t.Head = version{ID: newSnapshotID(), Sequence: w.state.Sequence, ResumeTS: checkpoint.ResumeTS}
	if t.isShown {
		t.Head.Watermark = checkpoint.Watermark
	}
	added, err := f.writeManifests(ctx, t.layout, t.added, t.Head.ID, t.Head.Sequence)
	if err != nil {
		return err
	}
	t.manifests, t.added, t.isCompact = slices.Concat(t.manifests, added), nil, t.isCompact && len(added) == 0
	t.isChanged, t.isSettled = false, false
	if err = f.writeList(ctx, t.layout, t.manifests, &t.Head); t.isShown && t.deleteFiles() == 0 {
		t.Compacted = t.Head
	}
	return err
}

// publishAll shows what has been stored. Drops go first, since a catalog may fold the case of a new name. The watermark goes last.
func (w *writer) publishAll(tables []*table, checkpoint destination.Checkpoint) error {
	var mu sync.Mutex
	// refusal fails the flush only once the other tables have been published.
	var refusal error
	for _, drops := range []bool{true, false} {
		if err := w.each(tables, func(ctx context.Context, t *table) (err error) {
			var isGone bool
			if drops && t.definition == nil {
				isGone, err = w.drop(ctx, t)
			} else if !drops && t.definition != nil {
				if err = w.tend(ctx, t); t.Published == 0 && isRefusal(err) && statusOf(err) != 0 {
					err = fmt.Errorf("%w; if the catalog refuses that name, give the table another with --route, or exclude it", err)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if isGone {
				delete(w.tables, t.name)
			}
			if isRefusal(err) {
				refusal, err = cmp.Or(refusal, err), nil
			}
			return err
		}); err != nil {
			return err
		}
	}
	if refusal != nil {
		return refusal
	}
	if checkpoint.Watermark == 0 || slices.ContainsFunc(tables, func(t *table) bool { return t.Lacking }) {
		return nil
	}
	t := w.watermarks
	w.adoptJob(t)
	t.isChanged, t.isShown, t.Published = true, true, 0
	if err := w.writeHead(w.ctx, t, checkpoint); err != nil {
		return err
	}
	return w.each([]*table{t}, w.tend)
}

// flushesPerInspection is how soon the sink notices that somebody has dropped an idle table, or written to it.
const flushesPerInspection = 6

// tend publishes a table if need be, and starts the job that is due.
func (w *writer) tend(ctx context.Context, t *table) error {
	sweeps := t.job == nil && time.Since(t.sweptAt) >= w.retain/2
	if sweeps || t.isShown && (!t.isSettled || time.Since(t.inspectedAt) >= flushesPerInspection*w.flushInterval) {
		kept, err := w.publish(ctx, t)
		if err != nil {
			return err
		}
		// The two jobs take turns, where both are always due.
		if sweeps && (!w.isCompactionDue(t) || t.sweptAt.Before(t.compactedAt)) {
			w.startSweep(t, kept)
		}
	}
	if t.job == nil && w.isCompactionDue(t) {
		w.startCompaction(t)
	}
	return nil
}
