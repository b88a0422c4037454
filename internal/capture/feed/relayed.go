package feed

import (
	"errors"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/keyspace"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

var errTakenOver = errors.New("the keys are no longer relayed")

// Relay brings some keys' changes from their owner, in place of the store. It logs a change only once
// the owner has resolved it, so registrations can take over from there with nothing to remember.
type Relay struct {
	feed    *Feed
	Ranges  keys.Set
	entries []*shard
	// Since is the timestamp above which the changes are wanted.
	Since    uint64
	resolved uint64
	pending  []byte
}

// StartRelay claims the keys of set that are not followed yet, or returns nil if there are none.
func (f *Feed) StartRelay(set keys.Set, ts uint64) *Relay {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := &Relay{feed: f, Since: max(min(ts, f.Now()), f.log.Floor(), f.forgottenTS), Ranges: f.holesLocked(set)}
	if len(r.Ranges) == 0 {
		return nil
	}
	for _, hole := range r.Ranges {
		s := f.isolateLocked(hole)[0]
		s.start = r.Since
		s.SetSince(r.Since)
		s.setResolved(0)
		s.SetState(relayed)
		r.entries = append(r.entries, s)
	}
	f.retractLocked(r.Since)
	return r
}

// Append takes the owner's next message, which has every change above since.
func (r *Relay) Append(encoded []byte, since, resolved uint64) error {
	r.Since = max(r.Since, since)
	r.pending = append(r.pending, encoded...)
	if resolved <= max(r.resolved, r.Since) {
		return nil
	}
	var ready []byte
	var c change.Change
	later, count := r.pending[:0], 0
	for rest, n := r.pending, change.Next(r.pending, &c); n > 0; n = change.Next(rest, &c) {
		if c.CommitTS > resolved {
			later = append(later, rest[:n]...)
		} else if c.CommitTS > r.Since {
			ready, count = append(ready, rest[:n]...), count+1
		}
		rest = rest[n:]
	}
	r.pending, r.resolved = later, resolved

	f, o := r.feed, &r.feed.output
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, s := range r.entries {
		if s.State() != relayed || s.Span() != r.Ranges[i] {
			return errTakenOver
		}
	}
	o.encoded, o.changes, o.highTS = append(o.encoded, ready...), o.changes+count, max(o.highTS, resolved)
	o.previousSince, o.advanced = max(o.previousSince, resolved), true // previous values are not relayed
	f.warnLocked(resolved, func(w *Watch) bool { return w.previousValues })
	for _, s := range r.entries {
		s.SetSince(r.Since)
		s.setResolved(resolved)
	}
	f.awaitLogLocked()
	return nil
}

// TakeOver follows the keys at the store, from where the owner had resolved them.
func (r *Relay) TakeOver() {
	r.feed.mu.Lock()
	defer r.feed.mu.Unlock()
	r.feed.takeOverLocked(r.Ranges)
	// Streams are about to come.
	r.feed.setStandbyLocked(r.feed.standby.Load().Subtract(r.Ranges))
}

func (f *Feed) takeOverLocked(set keys.Set) {
	for _, s := range f.table.Find(set, func(leaf *keyspace.Summary) bool { return leaf.States[relayed] > 0 }) {
		if s.State() == relayed {
			s.attempt = &attempt{began: time.Now(), cause: "its owner stopped relaying it"}
			f.backOffLocked(s, time.Now())
		}
	}
}

// Relayed reports whether any of set comes from its owner.
func (f *Feed) Relayed(set keys.Set) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.table.CountStates(set)[relayed] > 0
}
