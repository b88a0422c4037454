package postgres

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// Valid data can break a constraint that spans rows, because the other row is still to be written: later in this transaction,
// by another part, or by another table's sink. Such a change waits, stored with the position, while the part goes on with no watermark.
// journal/sql-constraints.md has the alternatives.

const (
	// constraintPatience is how long a constraint may stay broken.
	constraintPatience = 30 * time.Second
	// swapPatience is how long a waiting change keeps its key's old row, whose values another part may be waiting for.
	swapPatience = 2 * time.Second

	maxWaitingRows  = 10_000
	maxWaitingBytes = 4 << 20
)

type waiter struct {
	*change.Change
	since time.Time
	// heldAt is the watermark that the part last showed. It shows no later one until vacated, since the others go by it.
	heldAt  uint64
	vacated bool
	// refusal is from its last try.
	refusal *replica.Refusal
}

func (w *waiter) size() int { return len(w.Key) + len(w.Value) }

// constraintTrouble is what a writer leaves for the next.
type constraintTrouble struct {
	// traced says that a deferred constraint has failed, which names no row. They are checked at once for a while.
	traced bool
	// deadlocked says that parts have waited for each other's rows. They take turns for a while.
	deadlocked bool
	// load says how a snapshot is committed.
	load loadMode
	// since is when a constraint first ended a transaction, and latest when one last was in the way.
	since, latest time.Time
}

// noteDeadlock returns err.
func (c *constraintTrouble) noteDeadlock(err error) error {
	if isDeadlock(err) {
		c.deadlocked, c.latest = true, time.Now()
	}
	return err
}

// lasts notes that a constraint has ended a transaction, and reports whether that has gone on for too long.
func (c *constraintTrouble) lasts() bool {
	c.latest = time.Now()
	c.since = cmp.Or(c.since, c.latest)
	return c.latest.Sub(c.since) > constraintPatience
}

// afterCommit returns what the outcome of a commit means for the sink.
func (c *constraintTrouble) afterCommit(err error, watermark uint64, waiting bool) error {
	switch {
	case err == nil && waiting:
		c.latest = time.Now()
	case err == nil && time.Since(c.latest) > longestDoubt:
		*c = constraintTrouble{}
	case err == nil && tso.Time(watermark).After(c.latest): // An earlier commit may come at each try, before the one that fails.
		c.since = time.Time{}
	case faultOf(err) == replica.Passing:
	case c.load == atOnce:
		c.load = inPiecesAgain
	case faultOf(err) != replica.InRow && !c.traced:
		c.traced, c.latest = true, time.Now()
	case c.lasts():
		return destination.Permanentf("a deferred constraint has refused the commit for %s: %w; drop it or remove the cause, and `resume` the subscription",
			constraintPatience, withholdValues(err))
	}
	return err
}

// hold makes a change wait if another row may yet make room for it.
func (w *writer) hold(c *change.Change, refused *replica.Refusal) (held bool, _ error) {
	if refused.Fault != replica.InRival && (refused.Fault != replica.InReference || !w.trouble.traced) {
		return false, nil
	}
	g := w.gaps
	if earlier := g.waiting[string(c.Key)]; earlier != nil && earlier.Change == c {
		earlier.refusal = refused
		return true, nil
	}
	g.stopWaiting(string(c.Key))
	next := &waiter{Change: &change.Change{Key: bytes.Clone(c.Key), Value: bytes.Clone(c.Value), CommitTS: c.CommitTS, Op: c.Op}, since: time.Now(), refusal: refused}
	next.heldAt = g.shown
	switch {
	case len(g.waiting) < maxWaitingRows && g.waitingBytes < maxWaitingBytes:
		g.wait(next)
		return true, nil
	case w.trouble.load == inPieces && w.loading && w.part.Count == 1 && refused.Fault == replica.InReference:
		w.trouble.load = atOnce
	case w.trouble.lasts():
		return false, nil
	}
	return false, fmt.Errorf("too many rows wait for a constraint, such as that of %s: %w", destination.NameRow(c), refused)
}

// settle tries the waiting changes again before a commit, and refuses those for which no room can come.
func (w *writer) settle(watermark uint64) error {
	began := time.Now()
	if len(w.gaps.waiting) == 0 || began.Before(w.nextSettling) {
		return nil
	}
	// It is read first, so that the tries see all that the other parts wrote up to then.
	reached, err := w.table.othersReached(w.ctx, w.conn, w.part.Number, watermark)
	if err == nil {
		err = w.retry()
	}
	if err == nil {
		err = w.vacate()
	}
	for _, waiter := range w.gaps.waiters() {
		// Nothing is left to come that could free a unique value.
		final := w.part.Count == 1 && !w.gaps.unswept && watermark != 0 && watermark >= w.gaps.aheadTS && waiter.refusal.Fault == replica.InRival
		switch {
		case err != nil:
		case final || tso.Time(reached).Sub(waiter.since) > constraintPatience:
			w.gaps.stopWaiting(string(waiter.Key))
			err = w.leaveOut(waiter.Change)
		default:
			w.nextSettling = began.Add(5 * time.Since(began)) // Tries that fail are slow, so they get a fifth of the time.
			w.report(waiter)
		}
	}
	return err
}

// report names a change that has waited longer than a swap takes. One stands for all.
func (w *writer) report(waiter *waiter) {
	if time.Since(waiter.since) > 2*swapPatience && time.Since(w.lastReport) > constraintPatience {
		w.lastReport = time.Now()
		w.part.Report(w.explain(fmt.Errorf("%s waits for a constraint: %w", destination.NameRow(waiter.Change), waiter.refusal)))
	}
}

// retry writes the waiting changes that now fit.
func (w *writer) retry() error {
	waiters := w.gaps.waiters()
	changes := make([]*change.Change, len(waiters))
	for i, waiter := range waiters {
		changes[i], waiter.refusal = waiter.Change, nil
	}
	if err := w.applyByHalves(changes); err != nil {
		return err
	}
	for key, waiter := range w.gaps.waiting {
		if waiter.refusal == nil {
			w.gaps.stopWaiting(key)
		}
	}
	return nil
}

// vacate deletes the old rows of the keys that wait for a unique value, without which no two rows could swap theirs.
func (w *writer) vacate() error {
	var doomed [][]byte
	for _, waiter := range w.gaps.waiting {
		if waiter.refusal.Fault == replica.InRival && (w.part.Count == 1 || time.Since(waiter.since) > swapPatience) {
			doomed, waiter.vacated = append(doomed, waiter.Key), true
		}
		waiter.vacated = waiter.vacated || waiter.refusal.Fault != replica.InRival
	}
	if refused, err := w.try(deletesOf(doomed), nil); len(doomed) == 0 || refused != nil || err != nil {
		return err
	}
	return w.retry()
}

func (g *gaps) wait(w *waiter) {
	g.waiting[string(w.Key)], g.waitingBytes, g.unstored = w, g.waitingBytes+w.size(), true
}

func (g *gaps) stopWaiting(key string) {
	if waiter := g.waiting[key]; waiter != nil {
		delete(g.waiting, key)
		g.waitingBytes, g.unstored = g.waitingBytes-waiter.size(), true
	}
}

func (g *gaps) waiters() []*waiter {
	return slices.SortedFunc(maps.Values(g.waiting), func(a, b *waiter) int { return bytes.Compare(a.Key, b.Key) })
}
