package backfill

import (
	"slices"
	"sync"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// sharedReads finds the reads of history that can share a slot. What puts one subscription
// behind the log, such as a restart, usually puts the others on those keys there too.
//
// Jobs go in key order, and one that is served refills its queue. So the job that
// has the slots takes along every other whose queue it passes, from there on.
type sharedReads struct {
	mu      sync.Mutex
	waiting map[keys.Range][]*historyReader
}

func (s *sharedReads) add(r *historyReader) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		s.waiting = make(map[keys.Range][]*historyReader)
	}
	s.waiting[r.task.span] = append(s.waiting[r.task.span], r)
}

// remove reports false if r has been taken along.
func (s *sharedReads) remove(r *historyReader) bool {
	return len(s.take(r.task.span, func(other *historyReader) bool { return other == r })) > 0
}

// takeAlong returns the readers that can share first's slot, and ends their own waits.
func (s *sharedReads) takeAlong(first *historyReader) []*historyReader {
	// Another may at most double what first has to wait for.
	floor := first.oldest - min(first.task.history.newest-first.oldest, first.oldest)
	others := s.take(first.task.span, func(r *historyReader) bool { return r.task.route == first.task.route && r.oldest >= floor })
	for _, r := range others {
		r.stopWaiting()
	}
	return others
}

func (s *sharedReads) take(span keys.Range, wanted func(*historyReader) bool) (taken []*historyReader) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting[span] = slices.DeleteFunc(s.waiting[span], func(r *historyReader) bool {
		if !wanted(r) {
			return false
		}
		taken = append(taken, r)
		return true
	})
	if len(s.waiting[span]) == 0 {
		delete(s.waiting, span)
	}
	return taken
}
