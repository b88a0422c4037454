package replica

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// outcome is that of a window's commit. The rest may be read once done is closed.
type outcome struct {
	done      chan struct{}
	succeeded bool
	unsynced  func(context.Context) error
	flaw      error
	proof     destination.Proof
}

// endWindow has commit take the window, once the last is committed. With overlaps it returns at once, so that
// the next window fills meanwhile. Only that may then be touched until join.
func (w *writer) endWindow(overlaps bool, commit func(*window) error) error {
	if err := w.join(); err != nil {
		return err
	}
	v, result := w.window, &outcome{done: make(chan struct{})}
	w.window, w.committing = w.newWindow(), result
	go func() {
		defer close(result.done)
		defer v.piles.Drop()
		if err := contain.Run(func() error { return commit(v) }); err != nil {
			w.fail(err)
			if w.failed, w.failedAt = true, time.Now(); errors.Is(context.Cause(w.ctx), ErrTooLarge) && v.cuts > 0 {
				w.turn.Pace.TooLarge(v.bytes)
			}
			return
		}
		result.succeeded, result.unsynced, result.flaw, result.proof = true, w.unsynced, w.flaw(), w.proof()
		if v.bytes > 0 {
			w.failed, w.wrote = false, true
			w.turn.Pace.Succeeded(v.bytes, 1, math.MaxInt64) // A commit has no deadline.
		}
	}()
	if overlaps {
		return nil
	}
	return w.join()
}

// join waits for any commit that is under way, and returns the first failure.
func (w *writer) join() error {
	if w.committing != nil {
		<-w.committing.done
		w.committed, w.committing = w.committing, nil
	}
	return context.Cause(w.ctx)
}

// headStart is used up before any commit overlaps.
func (w *writer) headStart() headStart {
	if w.committing != nil {
		return headStart{}
	}
	return w.progress.HeadStart
}

func (w *writer) Unsynced() func(context.Context) error {
	pending := w.committing
	if pending == nil {
		return w.committed.unsynced
	}
	return func(ctx context.Context) error {
		select {
		case <-pending.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if !pending.succeeded {
			return context.Cause(w.ctx)
		}
		if pending.unsynced == nil {
			return nil
		}
		return pending.unsynced(ctx)
	}
}

// Flaw and Proof are as of the last commit that is over.
func (w *writer) Flaw() error              { return w.committed.flaw }
func (w *writer) Proof() destination.Proof { return w.committed.proof }
