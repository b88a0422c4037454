package schema

import (
	"maps"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// History has the tables as of every timestamp from From to To. A copy of it stays as it is while the original goes on.
type History struct {
	From, To uint64
	// first is as of From, by id.
	first   map[int64]*Definition
	commits []Commit
}

// NewHistory keeps tables, which are as of ts.
func NewHistory(ts uint64, tables map[int64]*Definition) *History {
	return &History{From: ts, To: ts, first: tables}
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

// At returns the wanted tables as of ts, by id.
func (h *History) At(ts uint64, wanted Wanted) []*Definition {
	tables := make(map[int64]*Definition)
	for id, table := range h.first {
		if wanted.Has(table) {
			tables[id] = table
		}
	}
	h.replay(tables, ts, wanted)
	list := make([]*Definition, 0, len(tables))
	for _, id := range slices.Sorted(maps.Keys(tables)) {
		list = append(list, tables[id])
	}
	return list
}

// List returns a commit that would create the wanted tables as they are at ts.
func (h *History) List(ts uint64, wanted Wanted) Commit {
	list := Commit{TS: ts, listing: true}
	for _, table := range h.At(ts, wanted) {
		list.Changes = append(list.Changes, Change{After: table})
	}
	return list
}

// UsedKeys returns the keys of those ids among set that a table has had at any time from ts on, or was about to.
func (h *History) UsedKeys(set keys.Set, ts uint64) keys.Set {
	tables := h.At(ts, All)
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

// Forget raises From to ts, or to To if that is lower.
func (h *History) Forget(ts uint64) {
	if ts = min(ts, h.To); ts <= h.From {
		return
	}
	if len(h.After(ts)) < len(h.commits) {
		h.first = maps.Clone(h.first)
		h.replay(h.first, ts, All)
	}
	h.commits, h.From = slices.Clone(h.After(ts)), ts
}

func (h *History) replay(tables map[int64]*Definition, ts uint64, wanted Wanted) {
	for _, commit := range h.commits[:len(h.commits)-len(h.After(ts))] {
		for _, change := range commit.Changes {
			if change.Before != nil {
				delete(tables, change.Before.Id)
			}
		}
		for _, change := range commit.Changes {
			if wanted.Has(change.After) {
				tables[change.After.Id] = change.After
			}
		}
	}
}
