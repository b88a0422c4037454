// Package start decides from where a feed follows keys that are new to it.
//
// A registration's catch-up reads a shard's history once for all of its readers. So each key starts
// at the oldest timestamp that any of them still needs: the progress that its stream has reported, or else
// its acknowledged position. That catch-up waits at no gate, so it serves only those who would be owed the
// link anyway. A newcomer that is behind is left out and reads its own history. So is a reader that is far behind most others, or
// behind one that would have to wait for its catch-up. What another puller's log has is left out too.
package start

import (
	"context"
	"slices"
	"sync"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// A slice starts early enough for about three quarters of its readers, and for any
	// within spread of those, but no more than maxAge ago. The keys of its freshest readers start within spread of those.
	spread, maxAge = 10 * time.Second, 3 * time.Minute
	// A position that is older than staleAfter may be held back by a few shards alone. Its stream
	// knows which, and is given gatherFor to say so.
	staleAfter, gatherFor, gatherPoll = 4 * time.Second, time.Second, 100 * time.Millisecond
)

// Feed is the part of feed.Feed that a Starter uses.
type Feed interface {
	Now() uint64
	Unfollowed(set keys.Set) keys.Set
	Follow(set keys.Set, ts uint64)
	Hot() keys.Set
}

// Catalog is the part of catalog.Catalog that a Starter uses.
type Catalog interface {
	All() []*catalog.Subscription
	Progress(sub *catalog.Subscription) catalog.Progress
	FirstCohortEnd() time.Time
}

// Starter is safe for concurrent use.
type Starter struct {
	// Tables, if set, returns keys that include those of a subscription's tables, and no others that are followed.
	Tables func(*catalog.Subscription) keys.Set

	// Logged, if set, returns how far other pullers' logs can bring a reader that has come to from.
	Logged func(ctx context.Context, from keys.Timeline) keys.Timeline

	feed    Feed
	catalog Catalog
	layout  func() *pullerv1.Layout
	// starting is held by the caller that starts the keys of all who wait.
	starting chan struct{}

	mu     sync.Mutex
	wanted []keys.Range
	// heard is what streams have lately said, oldest first.
	heard []report
}

type report struct {
	leg *pullerv1.Leg
	at  time.Time
}

// New returns a Starter for a feed.
func New(feed Feed, catalog Catalog, layout func() *pullerv1.Layout) *Starter {
	return &Starter{feed: feed, catalog: catalog, layout: layout, starting: make(chan struct{}, 1)}
}

// Hear notes a stream's progress, in case its keys are started soon.
func (s *Starter) Hear(leg *pullerv1.Leg) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetLocked()
	s.heard = append(s.heard, report{leg, time.Now()})
}

func (s *Starter) forgetLocked() {
	for len(s.heard) > 0 && time.Since(s.heard[0].at) > staleAfter {
		s.heard[0], s.heard = report{}, s.heard[1:]
	}
}

// FollowFor is Follow for the keys of a leg that is opening.
func (s *Starter) FollowFor(ctx context.Context, leg *pullerv1.Leg, set keys.Set) {
	if set = s.feed.Unfollowed(set); len(set) > 0 {
		s.Hear(leg)
		s.Follow(ctx, set)
	}
}

// Follow returns once the feed follows all of set, or ctx has ended. That may take a second.
func (s *Starter) Follow(ctx context.Context, set keys.Set) {
	if set = s.feed.Unfollowed(set); len(set) == 0 {
		return
	}
	s.mu.Lock()
	s.wanted = append(s.wanted, set...)
	s.mu.Unlock()
	select {
	case s.starting <- struct{}{}:
		defer func() { <-s.starting }()
	case <-ctx.Done():
		return
	}
	for deadline := time.Now().Add(gatherFor); ; {
		s.mu.Lock()
		s.forgetLocked()
		taken, wanted, heard := len(s.wanted), keys.NewSet(s.wanted...), slices.Clone(s.heard)
		s.mu.Unlock()
		starts, awaited := s.plan(wanted, heard)
		if awaited && time.Now().Before(deadline) {
			if !wait.Sleep(ctx, gatherPoll) {
				return
			}
			continue
		}
		for ts, set := range s.skipLogged(ctx, starts).ByTS() {
			s.feed.Follow(set, ts)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.wanted = slices.Delete(s.wanted, 0, taken)
		return
	}
}

// skipLogged moves the starts that are long ago past what other pullers have. It leaves the last seconds, for the readers that keep up.
func (s *Starter) skipLogged(ctx context.Context, starts keys.Timeline) keys.Timeline {
	now := s.feed.Now()
	old := slices.DeleteFunc(slices.Clone(starts), func(step keys.Step) bool { return tso.Sub(now, step.TS) <= spread })
	if len(old) == 0 || s.Logged == nil {
		return starts
	}
	return starts.Join(s.Logged(ctx, old).AtMost(tso.Add(now, -staleAfter)))
}

// need is how far one reader has come in some keys.
type need struct {
	ranges             keys.Set
	progress           keys.Progress
	heard, established bool
	// isFirst says that it is one of a cluster's first subscriptions, and has yet to get anywhere. Making those may take minutes.
	isFirst bool
}

func (n need) stale(now uint64) bool { return tso.Sub(now, n.progress.TS) > staleAfter }

// plan returns where each wanted key should start, and whether some stream's report could still change that much.
func (s *Starter) plan(wanted keys.Set, heard []report) (starts keys.Timeline, awaited bool) {
	if len(wanted) == 0 {
		return nil, false
	}
	now := s.feed.Now()
	// A subscription gets its start before the catalog has it. If keys began a moment after that, it would read every shard again.
	// A hot shard is not worth that: each second is held in memory several times over, and stalls its node's stream.
	latest := keys.Timeline{{Range: keys.Everything, TS: now}}.Only(s.feed.Hot()).Join(keys.Timeline{{Range: keys.Everything, TS: tso.Add(now, -gatherFor)}})
	all := slices.DeleteFunc(s.needs(wanted, heard), func(n need) bool { return !n.established && n.stale(now) })
	for _, slice := range s.layout().Slices {
		span := keys.FromProto(slice.Range)
		within := wanted.Clip(span)
		if len(within) == 0 {
			continue
		}
		needs := slices.DeleteFunc(slices.Clone(all), func(n need) bool { return !n.ranges.Overlaps(span) })
		floor := stragglersBelow(needs, now)
		awaited = awaited || slices.ContainsFunc(needs, func(n need) bool { return !n.heard && n.progress.TS > floor && n.stale(now) })
		span = within.Span() // A new table costs nothing for the others in its slice.
		meeting := func(set keys.Set, floor uint64) keys.Timeline {
			timelines := []keys.Timeline{latest}
			for _, n := range needs {
				timeline := n.progress.Within(span).Only(n.ranges.Meeting(span))
				if !n.isFirst || tso.Sub(now, n.progress.TS) > maxAge {
					timeline.Forget(floor)
				}
				timelines = append(timelines, timeline)
			}
			return keys.Earliest(timelines).Only(set)
		}
		fresh, freshTS := freshest(needs, span)
		starts = append(starts, meeting(within, floor).Join(meeting(within.Intersect(fresh), max(floor, tso.Add(freshTS, -spread))))...)
	}
	return starts, awaited
}

// freshest returns how far the furthest established reader has come, and the keys in span of all that are about as far.
func freshest(needs []need, span keys.Range) (_ keys.Set, ts uint64) {
	for _, n := range needs {
		if n.established {
			ts = max(ts, n.progress.TS)
		}
	}
	var ranges []keys.Range
	for _, n := range needs {
		if n.established && !n.stale(ts) {
			ranges = append(ranges, n.ranges.Meeting(span)...)
		}
	}
	return keys.NewSet(ranges...), ts
}

// needs lists the readers of the subscriptions that have keys near wanted.
func (s *Starter) needs(wanted keys.Set, heard []report) (needs []need) {
	type part struct {
		subscription uint64
		number       uint32
	}
	latestFirst := make(map[part][]*pullerv1.Leg)
	for _, r := range slices.Backward(heard) {
		p := part{r.leg.Reader.SubscriptionId, r.leg.Reader.Part}
		latestFirst[p] = append(latestFirst[p], r.leg)
	}
	for _, sub := range s.catalog.All() {
		if !wanted.Overlaps(sub.Ranges.Span()) {
			continue
		}
		for i, acked := range s.catalog.Progress(sub) {
			all := sub.Parts[i].Ranges
			unheard := all
			for _, leg := range latestFirst[part{sub.ID, uint32(i)}] {
				ranges, progress := all, keys.ProgressOf(leg)
				if peek := leg.Reader.Session == 0; !peek {
					ranges, unheard = unheard, unheard.Subtract(keys.SpansOf(leg))
					// A fault often makes the consumer open a new stream, from a moment earlier. That would read every shard again.
					if len(progress.Ahead) == 0 && tso.Sub(progress.TS, acked.TS) < staleAfter {
						progress.TS = min(progress.TS, acked.TS)
					}
				}
				needs = append(needs, need{ranges: ranges.OfLeg(leg), progress: progress, heard: true, established: leg.Established, isFirst: leg.Established && progress.TS == sub.StartTS})
			}
			if len(sub.Tables) > 0 && s.Tables != nil {
				unheard = unheard.Intersect(s.Tables(sub))
			}
			established := s.Established(sub, position.Position{TS: acked.TS, Unscanned: acked.Owed})
			needs = append(needs, need{ranges: unheard, progress: keys.Progress{TS: acked.TS}, established: established, isFirst: established && acked.TS == sub.StartTS})
		}
	}
	return needs
}

// stragglersBelow returns the timestamp at or below which a need is not met by the shared catch-up.
func stragglersBelow(needs []need, now uint64) uint64 {
	oldest := tso.Add(now, -maxAge)
	var recent []uint64
	for _, n := range needs {
		if n.progress.TS > oldest {
			recent = append(recent, n.progress.TS)
		}
	}
	if len(recent) == 0 {
		return oldest
	}
	slices.Sort(recent)
	return tso.Add(recent[(len(recent)+2)/4], -spread)
}
