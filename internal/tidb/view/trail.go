package view

import (
	"iter"
	"maps"
	"slices"
	"sort"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// Step is what one commit does to the store's tables, followed or not. A table that comes has Snapshot set unless
// it is new. One that a flashback or a restore puts in another's place has Replaced.
type Step struct {
	TS      uint64
	Changes []*fairfeedv1.TableChange
}

// Trail makes each of its steps on demand, since all of them may not fit in memory.
// The first creates the tables that it begins with, and the last only says where it ends.
type Trail []func() Step

// TrailOf returns one of steps that do fit.
func TrailOf(steps ...Step) (trail Trail) {
	for _, step := range steps {
		trail = append(trail, func() Step { return step })
	}
	return trail
}

// Steps yields them in order of time.
func (t Trail) Steps() iter.Seq[Step] {
	return func(yield func(Step) bool) {
		for _, step := range t {
			if !yield(step()) {
				return
			}
		}
	}
}

// until returns the part of t that ends at ts.
func (t Trail) until(ts uint64) Trail {
	steps := sort.Search(len(t), func(i int) bool { return t[i]().TS > ts })
	return append(slices.Clip(t[:steps]), func() Step { return Step{TS: ts} })
}

// Reach returns where to find the tables that a trail must begin with for r: those that the rules may allow or exclude,
// and those that the list has. Of the others, it needs only the ones that its steps change.
func (r *Rules) Reach() (prefixes []string, ids []int64) {
	if len(r.spec.Lineage) > 0 {
		return []string{filter.EveryKey}, nil
	}
	prefixes = slices.Concat(r.tables().Prefixes(), r.barred().Prefixes(), r.newOutsiders().Prefixes(), []string{filter.UnderscoredKey})
	for _, rule := range r.all {
		if rule.takesAllRows() && !rule.coversAll() {
			prefixes = append(prefixes, filter.Prefix(rule.database, rule.table))
		}
	}
	for _, f := range r.list.former {
		prefixes = slices.Concat(prefixes, lazyFilter(filter.Reversed(slices.Concat(f.Tables, f.NewTables)))().Prefixes())
	}
	for name := range r.list.byName {
		prefixes = append(prefixes, filter.Keys(splitName(name))[0])
	}
	ids = slices.AppendSeq(slices.Collect(maps.Keys(r.list.byID)), maps.Keys(r.list.verdicts))
	return prefixes, slices.AppendSeq(slices.AppendSeq(ids, maps.Keys(r.list.past)), maps.Keys(r.list.gone))
}
