package feed

import (
	"slices"
	"sort"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// entriesPerLock keeps a very large subscription from holding up the rows as it comes and goes.
const entriesPerLock = 1024

// Follow starts following the keys of set that are not followed yet, from ts.
// A feed that is already running never moves back.
func (f *Feed) Follow(set keys.Set, ts uint64) {
	for some := range slices.Chunk(set, entriesPerLock) {
		f.mu.Lock()
		f.followLocked(some, ts)
		f.mu.Unlock()
	}
}

// FollowNewTable is Follow for keys that a DDL has just given to running streams.
func (f *Feed) FollowNewTable(set keys.Set, ts uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.followLocked(set, ts)
	for _, s := range f.table.InState(set, backingOff) {
		s.attempt.isNewTable = true
	}
}

func (f *Feed) followLocked(set keys.Set, ts uint64) {
	ts = max(min(ts, f.Now()), f.log.Floor())
	holes, now := f.unfollowedLocked(set), time.Now()
	for _, hole := range holes {
		s := f.isolateLocked(hole, f.table.Find(keys.Set{hole}, nil))[0]
		s.attempt, s.start = &attempt{began: now}, max(ts, f.forgotten.Clip(hole).Max())
		s.SetSince(s.start)
		s.setResolved(0)
		f.backOffLocked(s, now)
	}
	if len(holes) > 0 {
		f.wakeLister.Raise()
		f.retractLocked(keys.Set(holes).Span(), ts)
	}
}

// Unfollowed returns the keys of set that are not followed.
func (f *Feed) Unfollowed(set keys.Set) keys.Set {
	var holes []keys.Range
	for some := range slices.Chunk(set, entriesPerLock) {
		f.mu.Lock()
		holes = append(holes, f.unfollowedLocked(some)...)
		f.mu.Unlock()
	}
	return keys.NewSet(holes...)
}

// unfollowedLocked returns a range for each entry, so neighbours may touch.
func (f *Feed) unfollowedLocked(set keys.Set) (holes []keys.Range) {
	for _, s := range f.table.InState(set, unfollowed) {
		holes = append(holes, set.Clip(s.Span())...)
	}
	return holes
}

// retractLocked lowers the log's stamps to ts where new keys start there, since those stamps vouched only for the keys followed before.
func (f *Feed) retractLocked(span keys.Range, ts uint64) {
	f.output.stampLimit = min(f.output.stampLimit, ts)
	if f.retractions != nil {
		f.retractions[ts] = append(f.retractions[ts], span)
	} else {
		f.log.Retract(keys.Set{span}, ts)
	}
}

// Retain stops following the shards that overlap neither set nor a watch. It leaves for a later
// call those that could not be registered again at once, since a stream may come back for them at any moment.
func (f *Feed) Retain(set keys.Set) {
	var spans []keys.Range
	f.mu.Lock()
	unwanted := f.unwantedLocked(set, keys.Everything)
	for i := 0; i < len(unwanted); i += entriesPerLock {
		// The spans overlap by one entry, so that the ranges which they free are merged into one.
		last := unwanted[min(i+entriesPerLock, len(unwanted)-1)]
		spans = append(spans, keys.Range{Start: unwanted[i].Span().Start, End: last.Span().End})
	}
	f.mu.Unlock()
	for _, span := range spans {
		f.drop(set, span)
	}
}

// drop does the work of Retain within span.
func (f *Feed) drop(set keys.Set, span keys.Range) {
	defer f.lockEverything()()
	f.forgotten.Forget(f.log.Floor())
	var freed []keys.Range
	dropped := slices.DeleteFunc(f.unwantedLocked(set, span), func(s *shard) bool { return !f.mayRegisterAgain(s) })
	f.rememberLocked(dropped)
	for _, s := range dropped {
		if s.State() != unfollowed {
			f.forgotten.Raise(s.Span(), f.output.highTS)
		}
		f.interruptLocked(s)
		f.forgetLocked(s)
		if s.attempt != nil {
			s.attempt.abandoned = true
		}
		freed = append(freed, s.Span())
	}
	for _, r := range keys.NewSet(freed...) {
		s := f.table.At(r.Start)
		*s = shard{Place: s.Place, route: tikv.Route{Range: r}}
		f.table.Absorb(s)
		s.SetState(unfollowed)
		s.SetSince(never)
		s.setResolved(never)
	}
}

func (f *Feed) unwantedLocked(set keys.Set, span keys.Range) []*shard {
	followed := func(s *shard) bool { return s.State() != unfollowed }
	unwanted := f.table.Outside(set, span)
	if !slices.ContainsFunc(unwanted, followed) {
		return nil
	}
	var watched []keys.Range
	for w := range f.watches {
		from := sort.Search(len(unwanted), func(i int) bool { return unwanted[i].Span().End > w.span.Start })
		to := sort.Search(len(unwanted), func(i int) bool { return unwanted[i].Span().Start >= w.span.End })
		if from < to {
			watched = append(watched, w.ranges.Meeting(keys.Range{Start: unwanted[from].Span().Start, End: unwanted[to-1].Span().End})...)
		}
	}
	kept := keys.NewSet(watched...)
	unwanted = slices.DeleteFunc(unwanted, func(s *shard) bool { return kept.Overlaps(s.Span()) })
	if !slices.ContainsFunc(unwanted, followed) {
		return nil
	}
	return unwanted
}

// adoptLocked makes route one entry of the table and returns it, unregistered.
// It returns nil if the table has a newer route, if nobody wants those keys, or while some of them are still queued or registered.
func (f *Feed) adoptLocked(route tikv.Route) *shard {
	overlapped := f.table.Find(keys.Set{route.Range}, nil)
	wanted := false
	for _, s := range overlapped {
		if s.route.Version > route.Version || s.State() != unfollowed && f.isNewlyRebuiltLocked(route) {
			f.suspectLossLocked(s, route)
			return nil
		}
		if s.State() >= queued {
			return nil
		}
		wanted = wanted || s.State() != unfollowed
	}
	if !wanted {
		return nil
	}
	for _, s := range overlapped {
		if s.State() != unfollowed && s.State() != lookingUp {
			// What lies outside route must find its own.
			f.interruptLocked(s)
			f.backOffLocked(s, time.Now())
		}
	}
	s := f.mergeLocked(f.isolateLocked(route.Range, overlapped))
	s.route = route
	s.SetState(lookingUp)
	return s
}

// isolateLocked takes the entries that overlap r, which must not be registered. It cuts them at both ends of r, and returns those inside.
func (f *Feed) isolateLocked(r keys.Range, parts []*shard) []*shard {
	if last := parts[len(parts)-1]; last.Span().End > r.End {
		f.splitLocked(last, r.End)
	}
	if parts[0].Span().Start < r.Start {
		parts[0] = f.splitLocked(parts[0], r.Start)
	}
	return parts
}

// splitLocked gives both halves the same history, the same clock and no route.
func (f *Feed) splitLocked(s *shard, key string) *shard {
	version := s.route.Version
	right := &shard{resolved: s.resolved, start: s.start, group: s.group, route: tikv.Route{Range: keys.Range{Start: key, End: s.Span().End}, Version: version}}
	s.route = tikv.Route{Range: keys.Range{Start: s.Span().Start, End: key}, Version: version}
	f.table.Split(s, right)
	right.rows.Inherit(&s.rows, right.Span())
	f.recountLocked(right)
	if s.attempt != nil {
		s.attempt.hinted = false
		right.attempt = new(*s.attempt)
	}
	if s.State() == backingOff {
		f.backOffLocked(right, s.attempt.due)
	}
	return right
}

// mergeLocked joins neighbours into one entry, which resumes from the lowest of their checkpoints.
func (f *Feed) mergeLocked(parts []*shard) *shard {
	s := parts[0]
	if len(parts) == 1 {
		return s
	}
	var floors keys.Timeline
	start, resolved, since := uint64(never), uint64(never), uint64(0)
	for _, part := range parts {
		start, resolved = min(start, part.checkpoint()), min(resolved, part.resolved)
	}
	for _, part := range parts {
		if part.State() == unfollowed {
			forgottenTS := f.forgotten.Clip(part.Span()).Max()
			resolved, since = 0, max(since, start, forgottenTS)
			f.retractLocked(part.Span(), start)
			if forgottenTS > start {
				floors.Raise(part.Span(), forgottenTS)
			}
			continue
		}
		since = max(since, part.Since())
		if part.checkpoint() > start {
			floors.Raise(part.Span(), part.checkpoint())
		}
		if s.attempt == nil || part.attempt.began.Before(s.attempt.began) {
			s.attempt = part.attempt
		}
	}
	s.route.Range.End = parts[len(parts)-1].Span().End
	f.table.Absorb(s)
	s.start = start
	s.SetSince(since)
	s.setResolved(resolved)
	for _, floor := range floors {
		s.rows.Skip(floor.Range, floor.TS)
	}
	for _, part := range parts[1:] {
		s.group = max(s.group, part.group)
		s.rows.Inherit(&part.rows, s.Span())
		f.forgetLocked(part)
	}
	f.recountLocked(s)
	return s
}
