package schema

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// History has the tables as of every timestamp from From to To. A copy of it stays as it is while the original goes on.
type History struct {
	From, To uint64
	// first is as of From.
	first   index
	commits []Commit
}

// NewHistory keeps tables, which are as of ts.
func NewHistory(ts uint64, tables []*Definition) *History {
	return &History{From: ts, To: ts, first: newIndex(tables)}
}

// Extend takes all the commits that are above To, and at or below ts.
func (h *History) Extend(commits []Commit, ts uint64) {
	h.commits, h.To = append(h.commits, commits...), max(h.To, ts)
}

// After returns the commits above ts. Later calls do not change the result.
func (h *History) After(ts uint64) []Commit {
	return slices.Clip(h.commits[sort.Search(len(h.commits), func(i int) bool { return h.commits[i].TS > ts }):])
}

// Until returns a history that ends at ts, which must be within h. Either can be extended without harm to the other.
func (h *History) Until(ts uint64) History {
	return History{h.From, ts, h.first, slices.Clip(h.commits[:len(h.commits)-len(h.After(ts))])}
}

// Since returns a history that begins where another does, which must be within h. It has no more commits than h.
func (h *History) Since(other *History) History {
	return History{other.From, h.To, other.first, slices.Clone(h.After(other.From))}
}

// At returns a scope's tables as of ts, by id. It may have other wanted ones too, if a commit has changed them.
func (h *History) At(ts uint64, scope Scope) []*Definition {
	tables := h.first.find(scope)
	for _, commit := range h.Until(ts).commits {
		for _, change := range commit.Changes {
			if change.Before != nil {
				delete(tables, change.Before.Id)
			}
		}
		for _, change := range commit.Changes {
			if scope.Wanted.Has(change.After) {
				tables[change.After.Id] = change.After
			}
		}
	}
	return slices.SortedFunc(maps.Values(tables), func(a, b *Definition) int { return cmp.Compare(a.Id, b.Id) })
}

// List returns a commit that would create the tables that At returns.
func (h *History) List(ts uint64, scope Scope) Commit {
	list := Commit{TS: ts, listing: true}
	for _, table := range h.At(ts, scope) {
		list.Changes = append(list.Changes, Change{After: table})
	}
	return list
}

// UsedKeys returns the keys of those ids among set that a table has had at any time from ts on, or was about to.
func (h *History) UsedKeys(set keys.Set, ts uint64) keys.Set {
	tables := h.At(ts, Scope{Wanted: All, Keys: set})
	for _, commit := range h.After(ts) {
		for _, change := range commit.Changes {
			tables = append(tables, change.After)
		}
	}
	var used []keys.Range
	for _, d := range slices.DeleteFunc(tables, func(d *Definition) bool { return d == nil }) {
		for _, id := range append(d.ids(), d.addingIDs...) {
			if r := IDKeys(id, id); set.Overlaps(r) {
				used = append(used, r)
			}
		}
	}
	return keys.NewSet(used...)
}

// Forget raises From to ts, or to To if that is lower. It is for the original alone, and for no copy.
func (h *History) Forget(ts uint64) {
	if ts = min(ts, h.To); ts > h.From {
		h.first, h.commits, h.From = h.first.after(h.Until(ts).commits), slices.Clone(h.After(ts)), ts
	}
}
