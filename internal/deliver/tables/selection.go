package tables

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const forever = math.MaxUint64

// selection is the tables that one list of rules picks, over a history. It spares each leg a look at every table, and never changes.
type selection struct {
	wanted schema.Wanted
	// history has only what concerns those tables.
	history schema.History
	// terms ascend by id, and then by time.
	terms []term
	// latest is their keys at the end of history. tables counts them.
	latest keys.Set
	tables int
}

// term says that an id is picked from one timestamp on, and no longer at another.
type term struct {
	id          int64
	keys        keys.Range
	from, until uint64
}

// newSelection returns one as of the start of a history.
func newSelection(all *schema.History, rules *filter.Filter) *selection {
	s, first := &selection{wanted: rules.Matches}, make(map[int64]*schema.Definition)
	for _, table := range all.At(all.From, rules.Matcher()) {
		first[table.Id] = table
		for _, id := range schema.PhysicalIDs(table.Table) {
			s.terms = append(s.terms, term{id, row.Range(id), 0, forever})
		}
	}
	slices.SortFunc(s.terms, func(a, b term) int { return cmp.Compare(a.id, b.id) })
	s.history, s.tables, s.latest = *schema.NewHistory(all.From, first), len(first), s.during(all.From, all.From, keys.Everything)
	return s
}

// following returns a selection that begins where a history does, which must be within s, and reaches at least as far.
func (s *selection) following(all *schema.History) *selection {
	var commits []schema.Commit
	for _, commit := range all.After(s.history.To) {
		own := schema.Commit{TS: commit.TS}
		for _, change := range commit.Changes {
			if s.wanted.Has(change.Before) || s.wanted.Has(change.After) {
				own.Changes = append(own.Changes, change)
			}
		}
		if len(own.Changes) > 0 {
			commits = append(commits, own)
		}
	}
	next := *s
	next.history.Extend(commits, all.To)
	if len(commits) == 0 && all.From == s.history.From {
		return &next
	}
	next.history.Forget(all.From)
	next.terms = slices.DeleteFunc(slices.Clone(s.terms), func(t term) bool { return t.until <= all.From })
	for _, commit := range commits {
		next.apply(commit)
	}
	next.latest = next.during(next.history.To, next.history.To, keys.Everything)
	return &next
}

func (s *selection) at(ts uint64) []*schema.Definition { return s.history.At(ts, s.wanted) }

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
			s.terms = slices.Insert(s.terms, next, term{id, row.Range(id), commit.TS, forever})
		} else if steps[id] < 0 && next > 0 && s.terms[next-1].id == id {
			s.terms[next-1].until = commit.TS
		}
	}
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
