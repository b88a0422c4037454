package feed

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// standbyHistory is the most that a standby's first catch-up brings. It covers a stream that is up to date.
const standbyHistory = 2 * time.Second

// SetStandby says which keys' recovery yields to all others'.
func (f *Feed) SetStandby(set keys.Set) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var read []keys.Range
	for w := range f.watches {
		if set.Overlaps(w.span) {
			read = append(read, w.span)
		}
	}
	f.setStandbyLocked(set.Subtract(keys.NewSet(read...)))
}

// promoteLocked takes the keys that w reads off standby.
func (f *Feed) promoteLocked(w *Watch) {
	if standby := *f.standby.Load(); standby.Overlaps(w.span) {
		f.setStandbyLocked(standby.Subtract(keys.Set{w.span}))
	}
}

// setStandbyLocked also moves the queued registrations whose urgency that changes.
func (f *Feed) setStandbyLocked(set keys.Set) {
	old := *f.standby.Swap(&set)
	for _, s := range f.waitingLocked(old.Subtract(set).Union(set.Subtract(old))) {
		f.reclassifyLocked(s)
	}
}

// Standby returns the keys that are followed only in case their owner fails.
func (f *Feed) Standby() keys.Set { return *f.standby.Load() }

func (f *Feed) onStandby(s *shard) bool {
	rest := f.standby.Load().From(s.Span().Start)
	return len(rest) > 0 && rest[0].Intersect(s.Span()) == s.Span()
}

// skipWaitLocked begins a standby's first registration near the present, however long it has waited for its turn.
// Nobody reads it here, and minutes of changes would come in a burst that passes no gate.
func (n *node) skipWaitLocked(s *shard) {
	if ts := tso.Add(n.feed.Now(), -standbyHistory); s.start < ts && s.resolved == 0 && s.attempt.cause == "" && n.feed.onStandby(s) {
		s.start, n.effects.skipped = ts, append(n.effects.skipped, s)
	}
}

// publishSkipLocked shows that the log lacks the changes of s up to its start.
func (f *Feed) publishSkipLocked(s *shard) {
	s.SetSince(max(s.Since(), s.start))
	if !f.onStandby(s) { // a reader has come meanwhile
		f.warnLocked(s.start, func(w *Watch) bool { return w.ranges.Overlaps(s.Span()) })
	}
}
