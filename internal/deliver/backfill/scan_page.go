package backfill

import (
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// errReadByAnother ends a read whose keys have come, or are about to, in another scan's page.
var errReadByAnother = errors.New("another snapshot reads those keys")

// begin follows the grant of a slot to r. It narrows r.wanted to the first unread keys of its task, and chooses its timestamp.
func (s *scan) begin(r *read) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	span := s.nextLocked(r.task)
	if span.Empty() {
		return errReadByAnother
	}
	r.wanted = s.job.request.Ranges.Clip(span)
	r.keysOnly, r.oldest = s.source.needsNoValues(r.wanted), s.chooseTSLocked(span)
	s.job.status.begin(r)
	if s.reading == nil {
		s.reading = make(map[uint64][]*read)
	}
	s.reading[r.task.route.Shard] = append(s.reading[r.task.route.Shard], r)
	return nil
}

// awaitsAnother reports whether the next keys of t are being read by another scan.
func (s *scan) awaitsAnother(t *task) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nextLocked(t).Empty()
}

// nextLocked returns the first run of unread keys in t, up to any read of another's whose page s expects to take.
func (s *scan) nextLocked(t *task) keys.Range {
	span := s.firstUnreadLocked(t.span)
	for _, r := range s.reading[t.route.Shard] {
		if start := r.wanted[0].Start; span.Contains(start) && slices.Contains(s.others, r.job.scan) && s.takesLocked(r, r.wanted).Contains(start) {
			span.End = start
		}
	}
	return s.job.request.Ranges.SpanIn(span)
}

func (s *scan) firstUnreadLocked(span keys.Range) keys.Range {
	for _, unread := range s.unread.Meeting(span) {
		if first := s.job.request.Ranges.SpanIn(unread.Intersect(span)); !first.Empty() {
			return first
		}
	}
	return keys.Range{}
}

// ceiling returns the newest timestamp that a page of span may have. An open transaction elsewhere in the job's keys does not lower it.
func (s *scan) ceiling(span keys.Range) uint64 {
	if s.source.Ahead == nil {
		return s.source.TS()
	}
	return max(s.source.TS(), s.source.Ahead(s.job.request.Ranges.Clip(span)))
}

// chooseTSLocked returns a timestamp that suits s and the most others that lack keys of span. Of those it is the nearest to its source's.
func (s *scan) chooseTSLocked(span keys.Range) uint64 {
	usual, newest := s.source.TS(), s.ceiling(span)
	var floors, ceilings []uint64
	for _, other := range s.others {
		if other.space.maxBytes == 0 || other.firstUnreadLocked(span).Empty() {
			continue
		}
		if floor, ceiling := max(s.floor, other.floor), min(newest, other.ceiling(span)); floor <= ceiling {
			floors, ceilings = append(floors, floor), append(ceilings, ceiling)
		}
	}
	slices.Sort(floors)
	slices.Sort(ceilings)
	best, most := usual, 0
	for below, ts := range ceilings {
		if reached := sort.Search(len(floors), func(i int) bool { return floors[i] > ts }); reached-below >= most {
			best, most = max(min(ts, usual), floors[reached-1]), reached-below
		}
	}
	return best
}

// end follows every read of s. If that has a page, s takes what it still lacks of it, and so does every other scan that can.
func (s *scan) end(r *read) {
	s.mu.Lock()
	defer s.mu.Unlock()
	shard := r.task.route.Shard
	if rest := slices.DeleteFunc(s.reading[shard], func(other *read) bool { return other == r }); len(rest) > 0 {
		s.reading[shard] = rest
	} else {
		delete(s.reading, shard)
	}
	if r.err != nil || len(r.result.pages) == 0 {
		return
	}
	covered := r.wanted.Clip(r.result.pages[0].Range)
	r.part = s.lacksLocked(covered)
	s.markReadLocked(r.part)
	takers, now := 0, time.Now()
	for _, other := range s.others {
		if part := other.takesLocked(r, covered); !part.Empty() {
			other.deliverLocked(r, part)
			takers, s.sharedWith[other.source.Name], other.sharedWith[s.source.Name] = takers+1, now, now
		}
	}
	r.result.setReaders(1 + takers)
}

// lacksLocked returns the first run of unread keys that are all among covered.
func (s *scan) lacksLocked(covered keys.Set) keys.Range {
	for _, unread := range s.unread.Meeting(covered.Span()) {
		own := s.job.request.Ranges.Clip(unread.Intersect(covered.Span()))
		if runs := own.Outline(own.Intersect(covered)); len(runs) > 0 {
			return runs[0]
		}
	}
	return keys.Range{}
}

// takesLocked returns the keys that s would take of another's read, if its page had the rows of covered.
//
// A page in the midst of unread keys is one more hole in the stream's position. The more there are, the less
// memory such a page may find in use. A slow receiver thus keeps to some of the shards, and leaves the others whole.
func (s *scan) takesLocked(r *read, covered keys.Set) keys.Range {
	part := s.lacksLocked(covered)
	if part.Empty() || r.oldest < s.floor || r.oldest > s.ceiling(part) || r.keysOnly && !s.source.needsNoValues(s.job.request.Ranges.Clip(part)) {
		return keys.Range{}
	}
	maxBytes := s.space.maxBytes
	if _, rest := s.aroundLocked(part); len(rest) > 1 {
		maxBytes -= maxBytes * int64(max(len(s.unread), s.source.holes())) / int64(max(s.space.maxHoles, 1))
	}
	if s.space.heldBytes >= maxBytes {
		return keys.Range{}
	}
	return part
}

// deliverLocked gives s a part of another's page, with a task of its own from which to read that again if it is dropped.
func (s *scan) deliverLocked(from *read, part keys.Range) {
	r := &read{job: s.job, task: &task{span: part, route: from.task.route}, wanted: from.wanted, part: part, borrowed: true}
	r.oldest, r.slotTime, r.result = from.oldest, from.slotTime, from.result
	s.markReadLocked(part)
	s.job.status.hold(r)
	s.inbox, s.space.heldBytes = append(s.inbox, r), s.space.heldBytes+r.result.memory
	s.arrived.Raise()
}

// aroundLocked returns the place of the unread range that has part, and what is left of that without it.
func (s *scan) aroundLocked(part keys.Range) (at int, rest keys.Set) {
	at = len(s.unread) - len(s.unread.From(part.Start))
	ranges, whole := s.job.request.Ranges, s.unread[at]
	return at, keys.NewSet(ranges.SpanIn(keys.Range{Start: whole.Start, End: part.Start}), ranges.SpanIn(keys.Range{Start: part.End, End: whole.End}))
}

func (s *scan) markReadLocked(part keys.Range) {
	if !part.Empty() {
		at, rest := s.aroundLocked(part)
		s.unread = slices.Replace(s.unread, at, at+1, rest...)
	}
}
