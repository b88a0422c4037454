package backfill

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// Two snapshots are said to share until sharedLately after their last common page. A job names at most maxSharedWith.
const sharedLately, maxSharedWith = 10 * time.Second, 20

// scans is a puller's running snapshots. Each asks for its own pages in its own turn, and a page goes
// to every other that lacks those keys and can take it. So no scan leads, and none waits for another.
// See journal/shared-scans.md.
type scans struct {
	// sharedPages and sharedBytes count what scans have taken of others' reads.
	sharedPages, sharedBytes atomic.Uint64

	mu sync.Mutex
	// all is oldest first.
	all []*scan
	// reading has the reads that have had a slot and are not over, by shard.
	reading map[uint64][]*read
}

// scan is the part of a snapshot's job that other jobs use. The mutex of scans guards it.
type scan struct {
	*scans
	job    *Job
	source *Snapshot
	// arrived is raised when inbox gets a page.
	arrived wait.Signal

	// unread outlines the job's keys for which it has no page. Each is in a task's span, or still fresh.
	unread keys.Set
	// origin is the key at which it began. It comes to the keys before that last.
	origin string
	// floor is the oldest timestamp that its next page may have. The newest is its source's.
	floor uint64
	// others is the scans that have some of its keys, oldest first.
	others []*scan
	// inbox has the pages of others' reads, until its job collects them.
	inbox []*read
	// space is as its job last gave it, but that heldBytes includes the inbox.
	space      space
	sharedWith map[string]time.Time
}

// space is how much of others' pages a job can take, and the lane in which its own wait.
type space struct {
	// maxBytes is 0 while its receiver is stalled.
	heldBytes, maxBytes int64
	maxHoles            int
	lane                queue.Lane
}

func newScan(job *Job, source *Snapshot) *scan {
	return &scan{
		scans: &job.pool.scans, job: job, source: source, arrived: wait.NewSignal(),
		unread: keys.NewSet(job.request.Ranges.Span()), sharedWith: make(map[string]time.Time),
	}
}

// join lets s share, and returns the key at which to begin: the next of the oldest scan that it can go along with.
func (s *scan) join() (origin string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.floor = s.source.TS()
	if s.job.request.Lane.Class != queue.Page { // a newcomer must not hold the memory that is kept for repairs
		return ""
	}
	ranges, found := s.job.request.Ranges, false
	for _, other := range s.all {
		if !other.unread.Overlaps(ranges.Span()) {
			continue
		}
		s.others, other.others = append(s.others, other), append(other.others, s)
		if found || !s.mayAgree(other) {
			continue
		}
		if common := other.unread.Intersect(ranges).Intersect(other.job.request.Ranges); len(common) > 0 {
			s.origin, found = slices.Concat(common.After(other.origin), common[:1])[0].Start, true
		}
	}
	s.all = append(s.all, s)
	return s.origin
}

// leave returns the pages that the job has not collected. It gets no more.
func (s *scan) leave() (inbox []*read) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isThis := func(other *scan) bool { return other == s }
	s.all = slices.DeleteFunc(s.all, isThis)
	for _, other := range s.others {
		other.others = slices.DeleteFunc(other.others, isThis)
	}
	inbox, s.inbox, s.others = s.inbox, nil, nil
	return inbox
}

// mayAgree reports whether some timestamp suits both scans, or will once their changes have come further.
func (s *scan) mayAgree(other *scan) bool {
	reaches := func(a, b *scan) bool { return a.source.Rolling || a.source.TS() >= b.floor }
	return reaches(s, other) && reaches(other, s)
}

// collect returns the pages that others have read for s, and notes how much its job can take beside them.
func (s *scan) collect(free space) (inbox []*read) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.inbox {
		free.heldBytes += r.result.memory
	}
	inbox, s.inbox, s.space = s.inbox, nil, free
	return inbox
}

// collected reports whether the inbox is empty.
func (s *scan) collected() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.inbox) == 0
}

// unreadSpan returns the smallest range that covers the unread keys in span.
func (s *scan) unreadSpan(span keys.Range) keys.Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.job.request.Ranges.SpanIn(s.unread.SpanIn(span))
}

func (s *scan) unreadOf(set keys.Set) keys.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	return set.Intersect(slices.Clone(s.unread)) // which changes in place
}

// putBack makes the keys of a page unread again, since it has been dropped.
func (s *scan) putBack(r *read) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unread = s.job.request.Ranges.Outline(s.unread.Union(keys.NewSet(r.part)))
}

// wantedByOthers reports whether a page from key on would probably serve another scan too.
func (s *scan) wantedByOthers(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.others, func(other *scan) bool {
		return other.space.maxBytes > 0 && other.unread.Contains(key) && s.mayAgree(other)
	})
}

// RaiseFloor makes a snapshot's job take no more pages as of before ts, or before its source's timestamp if that is lower.
// It returns the timestamp that no page which is still to be sent is older than.
func (j *Job) RaiseFloor(ts uint64) uint64 {
	s := j.scan
	s.mu.Lock()
	defer s.mu.Unlock()
	s.floor = max(s.floor, min(ts, s.source.TS()))
	return min(s.floor, j.OldestTS())
}

// SharedFloor returns how far the floor of a snapshot's job may rise if it is to go on sharing.
func (j *Job) SharedFloor() uint64 {
	s := j.scan
	s.mu.Lock()
	defer s.mu.Unlock()
	floor := uint64(math.MaxUint64)
	for _, other := range s.others {
		if other.space.maxBytes > 0 && s.mayAgree(other) && s.unread.Overlaps(other.unread.Span()) {
			floor = min(floor, other.source.TS(), other.job.OldestTS())
		}
	}
	return floor
}

// SharedWith returns the first few names, but its own, with which a snapshot's job has lately shared a page.
func (j *Job) SharedWith() (names []string) {
	s := j.scan
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, at := range s.sharedWith {
		if time.Since(at) < sharedLately && name != s.source.Name {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names[:min(len(names), maxSharedWith)]
}

// SharedPages counts those that snapshots have taken of others' reads.
func (p *Pool) SharedPages() uint64 { return p.scans.sharedPages.Load() }

// SharedBytes sums the rows of those pages.
func (p *Pool) SharedBytes() uint64 { return p.scans.sharedBytes.Load() }
