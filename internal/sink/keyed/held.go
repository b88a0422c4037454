package keyed

import (
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A Forgetful store would take an older row after a delete. So the driver sends none:
//
//  1. A delete waits for a checkpoint that covers it. Every older row has then come, under whichever of the store's keys.
//  2. The flush stores that checkpoint's timestamp, then sends the deletes, and then stores the position.
//  3. An owner that finds the timestamp ahead of the position waits for all the changes between them,
//     and sends only the last row of each key.

// held has the changes that wait. The lanes' workers add to it.
type held struct {
	mu sync.Mutex
	// piles has the changes whose deletes wait, by the second of their commit, and those of rule 3 under repeats.
	piles *sorter.Piles
}

const repeats = -1

func secondOf(ts uint64) int64 { return int64(ts / tso.Add(0, time.Second)) }

func (h *held) add(pile int64, c *change.Change) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	_, err := h.piles.Add(pile, c)
	return err
}

func (h *held) addDelete(c *change.Change) error { return h.add(secondOf(c.CommitTS), c) }

// deletedTS is the timestamp of rule 2, or 0. A new epoch may take any key back, so it ignores the last one's.
func (w *Writer) deletedTS() uint64 {
	if w.progress.DeletedEpoch != w.epoch {
		return 0
	}
	return w.progress.DeletedTS
}

// Early implements destination.Windowed, for rule 3.
func (w *Writer) Early(checkpoint destination.Checkpoint) bool {
	return checkpoint.ResumeTS < w.deletedTS()
}

// Full is false, since what is held goes to the disk.
func (*Writer) Full() bool { return false }

// holdRepeats passes on the changes that rule 3 does not hold.
func (w *Writer) holdRepeats(changes iter.Seq[change.Change], err *error) iter.Seq[change.Change] {
	deletedTS := w.deletedTS()
	if deletedTS == 0 {
		return changes
	}
	return func(yield func(change.Change) bool) {
		for c := range changes {
			if c.CommitTS <= deletedTS {
				*err = w.held.add(repeats, &c)
			} else if !yield(c) {
				return
			}
			if *err != nil {
				return
			}
		}
	}
}

// release sends what a checkpoint covers. The lanes are drained before and after.
func (w *Writer) release(checkpoint destination.Checkpoint) error {
	if (progress{Position: checkpoint.Position}).holdings().Epoch() != w.epoch {
		return nil // It covers nothing that is held.
	}
	if err := w.releaseRepeats(checkpoint); err != nil {
		return err
	}
	remover := newWorker(w, onlyDeletes)
	for _, second := range w.held.piles.IDs() {
		if second > secondOf(checkpoint.ResumeTS) {
			break
		}
		pile := w.held.piles.Take(second)
		err := pile.Each(func(c *change.Change, _ int) error {
			if c.CommitTS > checkpoint.ResumeTS {
				return w.held.addDelete(c)
			}
			if w.deletedTS() < checkpoint.ResumeTS {
				w.progress.DeletedEpoch, w.progress.DeletedTS = w.epoch, checkpoint.ResumeTS
				if err := w.save(); err != nil {
					return err
				}
			}
			return remover.gather(c)
		})
		if pile.Release(); err != nil {
			return err
		}
	}
	err := remover.sendGathered()
	if err == nil && !w.Early(checkpoint) {
		w.progress.DeletedEpoch, w.progress.DeletedTS = 0, 0
	}
	return err
}

func (w *Writer) releaseRepeats(checkpoint destination.Checkpoint) error {
	pile := w.held.piles.Take(repeats)
	if pile == nil {
		return nil
	}
	defer pile.Release()
	if w.Early(checkpoint) {
		return errors.New("the stream began again while it repeated changes")
	}
	err := pile.ByKey(w.part.Disk).Read(func(c *change.Change, last bool) error {
		if !last {
			return w.held.addDelete(c)
		}
		return w.lanes.Write(func(yield func(change.Change) bool) { yield(*c) }, maxRows)
	})
	if err != nil {
		return err
	}
	return w.lanes.Drain()
}
