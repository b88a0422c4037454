package tables

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const forever = math.MaxUint64

// selection is the tables that one list of rules picks, over a history. It never changes.
type selection struct {
	scope schema.Scope
	// history has only the commits that concern those tables.
	history schema.History
	// terms ascend by id, and then by time.
	terms []term
	// latest returns their keys at the end of history. It is replaced only when those change. tables counts them.
	latest func() keys.Set
	tables int
}

// term says that an id is picked from one timestamp on, and no longer at another.
type term struct {
	id          int64
	keys        keys.Range
	from, until uint64
}

func (t term) overlaps(from, to uint64) bool { return t.from <= to && t.until > from }

// newSelection returns one as of the start of a history.
func newSelection(all *schema.History, scope schema.Scope) *selection {
	s := &selection{scope: scope, history: all.Until(all.From)}
	for _, table := range s.at(all.From) {
		s.tables++
		for _, id := range schema.PhysicalIDs(table.Table) {
			s.terms = append(s.terms, term{id, row.Range(id), 0, forever})
		}
	}
	slices.SortFunc(s.terms, func(a, b term) int { return cmp.Compare(a.id, b.id) })
	s.renewLatest()
	return s
}

func (s *selection) renewLatest() {
	terms := s.terms // The function must not keep s, and its history, alive.
	s.latest = sync.OnceValue(func() keys.Set { return keysDuring(terms, forever-1, forever-1) })
}

// following returns a selection that begins where a history does, which must be within s, and reaches at least as far.
func (s *selection) following(all *schema.History) *selection {
	if all.To <= s.history.To && all.From == s.history.From {
		return s
	}
	var commits []schema.Commit
	for _, commit := range all.After(s.history.To) {
		if commit.Whole || slices.ContainsFunc(commit.Changes, s.concerns) {
			commits = append(commits, commit)
		}
	}
	next := *s
	if next.history.Extend(commits, all.To); all.From > s.history.From {
		next.history = next.history.Since(all)
	}
	hasEnded := func(t term) bool { return t.until <= all.From }
	moves := slices.ContainsFunc(commits, movesKeys)
	if moves || all.From > s.history.From && slices.ContainsFunc(s.terms, hasEnded) {
		next.terms = slices.DeleteFunc(append(make([]term, 0, len(s.terms)+len(commits)), s.terms...), hasEnded)
	}
	if moves {
		for _, commit := range commits {
			next.apply(commit)
		}
		next.renewLatest()
	}
	return &next
}

func (s *selection) concerns(change schema.Change) bool {
	return s.scope.Wanted.Has(change.Before) || movesName(change) && s.scope.Wanted.Has(change.After)
}

func movesName(c schema.Change) bool {
	return c.Before == nil || c.After == nil || c.Before.Name != c.After.Name || c.Before.Database != c.After.Database
}

// movesKeys reports whether a commit may give some rules other keys, or another number of tables.
func movesKeys(commit schema.Commit) bool {
	return slices.ContainsFunc(commit.Changes, func(c schema.Change) bool {
		return movesName(c) || !slices.Equal(schema.PhysicalIDs(c.Before.Table), schema.PhysicalIDs(c.After.Table))
	})
}

func (s *selection) at(ts uint64) []*schema.Definition { return s.history.At(ts, s.scope) }

func (s *selection) apply(commit schema.Commit) {
	steps := make(map[int64]int)
	count := func(table *schema.Definition, step int) {
		if s.scope.Wanted.Has(table) {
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
func (s *selection) during(from, to uint64, span keys.Range) keys.Set {
	near := s.terms[sort.Search(len(s.terms), func(i int) bool { return s.terms[i].keys.End > span.Start }):]
	near = near[:sort.Search(len(near), func(i int) bool { return near[i].keys.Start >= span.End })]
	if slices.ContainsFunc(near, func(t term) bool { return t.overlaps(from, to) != (t.until == forever) }) {
		return keysDuring(near, from, to)
	}
	return s.latest().Meeting(span) // Each probe asks, so these are not copied.
}

func keysDuring(terms []term, from, to uint64) keys.Set {
	set := make(keys.Set, 0, len(terms))
	for i, t := range terms {
		isRepeat := i > 0 && terms[i-1].id == t.id && len(set) > 0 && set[len(set)-1] == t.keys
		if t.overlaps(from, to) && !isRepeat {
			set = append(set, t.keys)
		}
	}
	return set
}
