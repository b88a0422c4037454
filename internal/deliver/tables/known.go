package tables

import (
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// known is what a follower had at one moment. It never changes, so it is used without Service.mu.
type known struct {
	follower  *follower
	history   schema.History
	importing importing
	highestID int64
	// from and to are the part of history that a caller is given in this step.
	from, to uint64
}

func (f *follower) knownLocked() *known {
	return &known{follower: f, history: *f.history, importing: f.importing, highestID: f.highestID}
}

// selector keeps the selection of one list of rules. Only those who ask for the same rules wait for each other.
type selector struct {
	filter func() *filter.Filter
	// used is under Service.mu.
	used time.Time

	mu   sync.Mutex
	last *selection
}

func (f *follower) selector(rules []string) *selector {
	key := keyOf(rules)
	f.service.mu.Lock()
	defer f.service.mu.Unlock()
	if f.selectors[key] == nil {
		f.selectors[key] = &selector{filter: sync.OnceValue(func() *filter.Filter {
			if parsed, err := filter.Parse(rules); err == nil { // The catalog holds no others.
				return parsed
			}
			return new(filter.Filter)
		})}
	}
	f.selectors[key].used = time.Now()
	return f.selectors[key]
}

// selection returns one that covers the history.
func (k *known) selection(rules []string) *selection {
	s := k.follower.selector(rules)
	s.mu.Lock()
	defer s.mu.Unlock()
	if from := k.history.From; s.last == nil || from < s.last.history.From || from > s.last.history.To {
		k.follower.service.walk(func() { s.last = newSelection(&k.history, s.filter()) })
	}
	s.last = s.last.following(&k.history)
	return s.last
}

// list is History.List for the tables that rules pick, or for all if there are no rules.
func (k *known) list(rules []string, ts uint64) (list schema.Commit) {
	if len(rules) > 0 {
		s := k.selection(rules)
		return s.history.List(ts, s.wanted)
	}
	k.follower.service.walk(func() { list = k.history.List(ts, schema.All) })
	return list
}

// walk runs a pass over all of the store's tables in its turn. Streams that open together would otherwise take every core from those that run.
func (s *Service) walk(pass func()) {
	s.walks <- struct{}{}
	defer func() { <-s.walks }()
	pass()
}
