package backfill

import (
	"slices"
	"sync"
)

// sharedReads finds the reads of history that can share a slot. What puts one subscription
// behind the log, such as a restart, usually puts the others on those keys there too.
//
// When a read gets its slot, it also serves the other jobs' reads that wait for the same shard. All jobs
// go in key order, so once they have shared one shard they tend to wait for the next ones together.
type sharedReads struct {
	mu      sync.Mutex
	waiting map[uint64][]*historyReader // by shard
}

func (s *sharedReads) add(r *historyReader) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		s.waiting = make(map[uint64][]*historyReader)
	}
	s.waiting[r.shard] = append(s.waiting[r.shard], r)
}

// remove reports false if r has been taken along.
func (s *sharedReads) remove(r *historyReader) bool {
	return len(s.take(r.shard, func(other *historyReader) bool { return other == r })) > 0
}

// takeAlong returns the readers that can share first's slot. A run that has lost all of its readers waits no longer.
func (s *sharedReads) takeAlong(first *historyReader) []*historyReader {
	route := first.task.route
	span, _ := first.span()
	// A reader that is further behind may at most double the span of time that first has to wait for.
	floor := first.oldest - min(first.task.history.newest-first.oldest, first.oldest)
	others := s.take(route.Shard, func(r *historyReader) bool {
		// Only equal spans of a fragile shard are shared. Its read resumes after the last row that it took, and a reader
		// of fewer keys could raise the read's end so far that a live row, which comes out of key order, counted as that row.
		onTheWay := span.Contains(r.task.span.Start) && (!route.Fragile() || r.task.span == first.task.span)
		return onTheWay && r.task.route == route && r.oldest >= floor
	})
	for _, r := range others {
		if r.run.untaken.Add(-1) == 0 {
			r.run.stopWaiting()
		}
	}
	return others
}

func (s *sharedReads) take(shard uint64, wanted func(*historyReader) bool) (taken []*historyReader) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting[shard] = slices.DeleteFunc(s.waiting[shard], func(r *historyReader) bool {
		if !wanted(r) {
			return false
		}
		taken = append(taken, r)
		return true
	})
	if len(s.waiting[shard]) == 0 {
		delete(s.waiting, shard)
	}
	return taken
}
