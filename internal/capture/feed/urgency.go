package feed

import (
	"slices"
	"sort"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/keyspace"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

const (
	// A registration is passed by those of a lower rank that come up to rankDelay later for each rank between them. So none starves.
	rankDelay = 5 * time.Second
	// A standby's first registration waits standbyDelay more before it is as urgent as a start. That makes up to the eight minutes of a page.
	// One that it has lost waits lostStandbyDelay: its catch-up grows meanwhile, and one failure is often followed by another.
	standbyDelay, lostStandbyDelay = 4 * time.Minute, 5 * time.Second
	// standbyRankDelay is short, since it also puts that off.
	standbyRankDelay = 100 * time.Millisecond
)

// SetRanks orders the registrations of each class, lowest rank first. The timeline has ranks in place of timestamps.
func (f *Feed) SetRanks(ranks keys.Timeline) {
	old := *f.ranks.Swap(&ranks)
	if slices.Equal(old, ranks) {
		return
	}
	f.reclassify(keys.Set{keys.Everything}, func(s *shard) bool { return rankOf(old, s.Span()) != rankOf(ranks, s.Span()) })
}

// reclassify moves the queued registrations of set, or those that affected picks, to where they now belong. There may be millions, so it lets the rows through meanwhile.
func (f *Feed) reclassify(set keys.Set, affected func(*shard) bool) {
	if len(set) == 0 {
		return
	}
	f.mu.Lock()
	waiting := f.table.Find(set, func(leaf *keyspace.Summary) bool { return leaf.States[queued]+leaf.States[polled] > 0 })
	f.mu.Unlock()
	for some := range slices.Chunk(waiting, entriesPerLock) {
		f.mu.Lock()
		for _, s := range some {
			if affected == nil || affected(s) {
				f.reclassifyLocked(s)
			}
		}
		f.mu.Unlock()
	}
}

// rankOf returns the lowest rank in span. It is 0 for keys that are not ranked yet.
func rankOf(ranks keys.Timeline, span keys.Range) (rank uint64) {
	for _, step := range ranks[sort.Search(len(ranks), func(i int) bool { return ranks[i].End > span.Start }):] {
		if step.Start >= span.End {
			break
		}
		if rank == 0 || step.TS < rank {
			rank = step.TS
		}
	}
	return rank
}

func (f *Feed) urgency(s *shard) (_ queue.Class, due time.Time) {
	now, rank := time.Now(), rankOf(*f.ranks.Load(), s.Span())
	ranked := now.Add(time.Duration(rank) * rankDelay)
	first := s.attempt.cause == "" && s.State() != polled
	switch standby := f.onStandby(s); {
	case standby && first:
		return queue.Standby, ranked.Add(standbyDelay)
	case first:
		return queue.Start, ranked
	case standby || f.unread(s) && !f.duties.Load().awaited.Overlaps(s.Span()):
		return queue.Standby, now.Add(lostStandbyDelay + time.Duration(rank)*standbyRankDelay)
	case s.polls() || s.flapping: // these never end, so those of one rank would keep the next minutes behind
		return queue.Recovery, now
	case f.unread(s): // only a hand-over waits for it
		return queue.Start, ranked
	default:
		return queue.Recovery, ranked
	}
}

// wakes reports whether a registration of s is paced, since it may wake a hibernated shard. One that recovers from a failure is not.
func (f *Feed) wakes(s *shard) bool {
	d := f.duties.Load()
	inherited := time.Now().Before(d.inheritedUntil) && d.inherited.Overlaps(s.Span())
	return s.attempt.cause == "" && s.State() != polled && !s.polls() && !inherited
}

func (f *Feed) reclassifyLocked(s *shard) {
	if (s.State() == queued || s.State() == polled) && s.attempt.ticket != nil {
		class, due := f.urgency(s)
		f.slots.Reclassify(s.attempt.ticket, class, due, f.wakes(s))
	}
}
