package tables

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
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
	scope func() schema.Scope
	// used is under Service.mu.
	used time.Time

	mu   sync.Mutex
	last *selection
}

// rulesID stands for one list of rules in memory, which nobody changes. To spell out thousands for each call would cost far more.
type rulesID struct {
	first *string
	count int
}

// selector takes at least one rule.
func (f *follower) selector(rules []string) *selector {
	id := rulesID{&rules[0], len(rules)}
	f.service.mu.Lock()
	defer f.service.mu.Unlock()
	if f.selectorsByID[id] == nil {
		key := keyOf(rules)
		if f.selectors[key] == nil {
			f.selectors[key] = &selector{scope: sync.OnceValue(func() schema.Scope {
				parsed, _ := filter.ParseSome(rules) // The catalog holds none that are wrong.
				return schema.Picked(cmp.Or(parsed, new(filter.Filter)))
			})}
		}
		f.selectorsByID[id] = f.selectors[key]
	}
	f.selectorsByID[id].used = time.Now()
	return f.selectorsByID[id]
}

// dropSelectors drops those that have not been used since some time.
func (f *follower) dropSelectors(since time.Time) {
	maps.DeleteFunc(f.selectors, func(_ string, s *selector) bool { return !s.used.After(since) })
	clear(f.selectorsByID)
}

// noRules picks only the tables whose names cannot be read.
var noRules = []string{""}

// selection returns one that covers the history.
func (k *known) selection(rules []string) *selection {
	if len(rules) == 0 {
		rules = noRules
	}
	s := k.follower.selector(rules)
	s.mu.Lock()
	defer s.mu.Unlock()
	if from := k.history.From; s.last == nil || from < s.last.history.From || from > s.last.history.To {
		s.last = newSelection(&k.history, s.scope())
	}
	s.last = s.last.following(&k.history)
	return s.last
}

// concerning returns the part of the history that concerns sub's tables, or else those among some of its keys.
func (k *known) concerning(sub *catalog.Subscription, set keys.Set) (*schema.History, schema.Scope) {
	if len(sub.Tables) == 0 {
		return &k.history, schema.Scope{Wanted: schema.All, Keys: set}
	}
	s := k.selection(sub.Tables)
	return new(s.history.Until(k.history.To)), s.scope
}
