package tables

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const forever = math.MaxUint64

// selection is the ids that one list of rules picks, over a history. It spares each leg a look at every table.
type selection struct {
	wanted schema.Wanted
	// terms ascend by id, and then by time. They are complete up to ts.
	terms []term
	ts    uint64
	// latest is the keys as of ts, if known. tables counts them.
	latest keys.Set
	tables int
	used   time.Time
}

// term says that an id is picked from one timestamp on, and no longer at another.
type term struct {
	id          int64
	keys        keys.Range
	from, until uint64
}

// selection returns one that is as far as the history.
func (f *follower) selection(rules []string) *selection {
	key := fmt.Sprintf("%q", rules)
	s := f.selections[key]
	if s == nil || s.ts < f.history.From {
		s = &selection{wanted: func(_, _ string) bool { return false }, ts: f.history.From}
		if parsed, err := filter.Parse(rules); err == nil { // The catalog holds no others.
			s.wanted = parsed.Matches
		}
		for _, table := range f.history.At(s.ts, s.wanted) {
			s.tables++
			for _, id := range schema.PhysicalIDs(table.Table) {
				s.terms = append(s.terms, term{id, row.Range(id), 0, forever})
			}
		}
		slices.SortFunc(s.terms, func(a, b term) int { return cmp.Compare(a.id, b.id) })
		f.selections[key] = s
	}
	for _, commit := range f.history.After(s.ts) {
		s.apply(commit)
	}
	s.ts, s.used = f.history.To, time.Now()
	return s
}

func (s *selection) apply(commit schema.Commit) {
	steps := make(map[int64]int)
	count := func(table *schema.Definition, step int) {
		if s.wanted.Has(table) {
			s.tables += step
			for _, id := range schema.PhysicalIDs(table.Table) {
				steps[id] += step
			}
		}
	}
	for _, change := range commit.Changes {
		count(change.Before, -1)
		count(change.After, 1)
	}
	for _, id := range slices.Sorted(maps.Keys(steps)) {
		next := sort.Search(len(s.terms), func(i int) bool { return s.terms[i].id > id })
		if steps[id] > 0 {
			s.terms, s.latest = slices.Insert(s.terms, next, term{id, row.Range(id), commit.TS, forever}), nil
		} else if steps[id] < 0 && next > 0 && s.terms[next-1].id == id {
			s.terms[next-1].until, s.latest = commit.TS, nil
		}
	}
}

func (s *selection) forget(ts uint64) {
	s.terms = slices.DeleteFunc(s.terms, func(t term) bool { return t.until <= ts })
}

// during returns the keys near span that are picked at any time from from to to.
func (s *selection) during(from, to uint64, span keys.Range) (set keys.Set) {
	first := sort.Search(len(s.terms), func(i int) bool { return s.terms[i].keys.End > span.Start })
	near := s.terms[first:]
	near = near[:sort.Search(len(near), func(i int) bool { return near[i].keys.Start >= span.End })]
	set = make(keys.Set, 0, len(near))
	for _, t := range near {
		if t.from <= to && t.until > from && (len(set) == 0 || set[len(set)-1] != t.keys) {
			set = append(set, t.keys)
		}
	}
	return set
}

func (s *selection) current() keys.Set {
	if s.latest == nil {
		s.latest = s.during(s.ts, s.ts, keys.Everything)
	}
	return s.latest
}
