package postgres

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A snapshot reads its shards side by side, so rows come before those that they refer to. If more do than can
// wait, the rest of it goes into one transaction, at whose end a deferred foreign key holds. Nothing is acknowledged until then.

type loadMode int

const (
	inPieces loadMode = iota
	atOnce
	// inPiecesAgain finds the row that has broken the key even so.
	inPiecesAgain
)

// postponesCommit reports whether a flush must leave the transaction open.
func (w *writer) postponesCommit(checkpoint destination.Checkpoint) bool {
	if w.loading = w.loading && checkpoint.Watermark == 0; w.trouble.load != atOnce || checkpoint.Watermark != 0 {
		return false
	}
	if w.postponed == nil {
		w.postponed = make(chan struct{})
	}
	return true
}

// endLoad follows a commit.
func (w *writer) endLoad() {
	if w.postponed != nil {
		close(w.postponed)
	}
	if w.postponed = nil; w.trouble.load == atOnce {
		w.trouble.load = inPieces
	}
}

func (w *writer) Unsynced() func(context.Context) error {
	committed := w.postponed
	if committed == nil {
		return nil
	}
	return func(ctx context.Context) error {
		select {
		case <-committed:
			return nil
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
