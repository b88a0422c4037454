package postgres

import (
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// A watermark says that a part's rows are exactly the store's. This file keeps track of why they might not be.

// gaps is how a part's rows differ from the store's, although it has taken every change. It is stored with the position.
type gaps struct {
	leftOut replica.LeftOut
	// aheadTS is how far the rows had come before the stream went back. Until then it has only some of them as they were.
	aheadTS uint64
	// waiting has the changes that a constraint holds up, by key.
	waiting      map[string]*waiter
	waitingBytes int
	// unswept says that some of its rows may be stale. marks is how many marks it has added, less those that it has removed.
	unswept bool
	marks   int64
	// shown is the last watermark that it stored, whole or partial.
	shown uint64
	// unstored says that a list has changed since the last commit.
	unstored bool
}

// leaveOut notes a key whose row is missing, or with nil one that is not known.
func (g *gaps) leaveOut(key []byte) {
	g.unstored = g.leftOut.Add(key) || g.unstored
}

// overwrite notes changes that are about to be written.
func (g *gaps) overwrite(changes []*change.Change) {
	for _, c := range changes {
		g.unstored = g.leftOut.Remove(c.Key) || g.unstored
		if len(g.waiting) > 0 {
			g.stopWaiting(string(c.Key))
		}
	}
}

// clear notes keys whose rows will all come again, or are no longer wanted.
func (g *gaps) clear(cleared keys.Share, scope destination.Scope) {
	g.unstored = g.leftOut.RemoveFunc(cleared.Contains) || g.unstored
	for key, waiter := range g.waiting {
		if cleared.Contains(waiter.Key) {
			g.stopWaiting(key)
		}
	}
	own := scope.Territory.Intersect(scope.Followed)
	if len(own.Ranges.Subtract(cleared.Ranges))+len(own.HashedRanges.Subtract(cleared.Bounds())) == 0 {
		g.unstored, g.leftOut.Unlisted, g.aheadTS = g.unstored || g.leftOut.Unlisted, false, 0
	}
}

// stored lists the keys of the waiting changes among those that are left out.
func (g *gaps) stored() storedGaps {
	s := storedGaps{AheadTS: g.aheadTS, Marks: g.marks}
	if !g.unstored {
		return s
	}
	s.LeftOut, s.Waiting = g.leftOut.List(), []storedWaiter{}
	for _, waiter := range g.waiters() {
		stored := storedWaiter{Key: waiter.Key, CommitTS: waiter.CommitTS, Since: waiter.since, Refused: g.leftOut.Has(waiter.Key)}
		if !isDelete(waiter.Change) {
			stored.Value = append([]byte{}, waiter.Value...)
		}
		if s.Waiting = append(s.Waiting, stored); !stored.Refused {
			s.LeftOut = append(s.LeftOut, waiter.Key)
		}
	}
	return s
}

// loadGaps reads those of a part that is being claimed. A new division gives every part the keys of all.
func (w *writer) loadGaps(scope destination.Scope) error {
	s, marked, err := w.table.readGaps(w.ctx, w.conn, w.part.Number)
	if err != nil {
		return err
	}
	g := &gaps{waiting: map[string]*waiter{}, aheadTS: s.AheadTS, unswept: marked, marks: s.Marks, unstored: true}
	own, onlyWaiting := scope.Territory.Intersect(scope.Followed), map[string]bool{}
	for _, stored := range s.Waiting {
		c := &change.Change{Key: stored.Key, Value: stored.Value, CommitTS: stored.CommitTS, Op: fairfeedv1.Change_PUT}
		if stored.Value == nil {
			c.Op = fairfeedv1.Change_DELETE
		}
		if onlyWaiting[string(c.Key)] = !stored.Refused; own.Contains(c.Key) {
			g.wait(&waiter{Change: c, since: stored.Since})
		}
	}
	for _, key := range s.LeftOut {
		if key == nil || own.Contains(key) && !onlyWaiting[string(key)] {
			g.leaveOut(key)
		}
	}
	w.gaps, w.trouble.traced = g, w.trouble.traced || len(g.waiting) > 0
	w.conn.later("UPDATE "+w.table.progress()+" SET waiting = $2 WHERE part = $1", w.part.Number, g.stored().waitingJSON())
	return nil
}

// storeGaps is part of a commit. It returns the watermark that the part may show.
func (w *writer) storeGaps(checkpoint destination.Checkpoint, scope destination.Scope) (uint64, error) {
	g, watermark := w.gaps, checkpoint.Watermark
	for _, waiter := range g.waiting {
		if !waiter.vacated {
			watermark = min(watermark, waiter.heldAt)
		}
	}
	g.shown = watermark
	var partial uint64
	if scope.Skipped || g.leftOut.Any() || len(g.waiting) > 0 || watermark < g.aheadTS {
		watermark, partial = 0, watermark
	}
	hasRows, err := w.table.hasOwnRow(w.ctx, w.conn, scope.Territory)
	if err != nil {
		return 0, err
	}
	var hadRowsAt []byte
	if hasRows {
		hadRowsAt = checkpoint.Position
	}
	stored := g.stored()
	g.unstored = false
	w.table.writeGaps(w.conn, w.part.Number, stored, partial, hadRowsAt)
	return watermark, nil
}
