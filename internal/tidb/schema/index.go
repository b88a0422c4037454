package schema

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// Scope is some tables, with the places to look for them. Nobody need then pass over all of the store's.
type Scope struct {
	Wanted Wanted
	// Each of the tables has a filter.Keys that begins with one of Prefixes, or an id under which Keys has some.
	Prefixes []string
	Keys     keys.Set
}

// Everything has every table, TiDB's own too.
var Everything = Scope{Wanted: All, Prefixes: []string{filter.EveryKey}}

// Picked returns the tables that a filter accepts.
func Picked(rules *filter.Filter) Scope {
	return Scope{Wanted: rules.Matches, Prefixes: rules.Prefixes()}
}

// Named returns the tables of one name, in whatever case.
func Named(database, table string) Scope {
	key := filter.Keys(database, table)[0]
	isNamed := func(d, t string) bool {
		return filter.Fold(t) == filter.Fold(table) && filter.Fold(d) == filter.Fold(database)
	}
	return Scope{Wanted: isNamed, Prefixes: []string{key}}
}

// nameless is the key of the tables whose names cannot be read, which every scope has.
const nameless = "?"

// index has the tables of one moment. A copy shares its nodes, and either may be read while the other is changed.
type index struct {
	byName *btree.BTreeG[indexed[string]]
	byID   *btree.BTreeG[indexed[int64]]
}

// indexed has no table if it stands for the start of its key.
type indexed[K cmp.Ordered] struct {
	key   K
	table *Definition
}

func (a indexed[K]) compare(b indexed[K]) int {
	if order := cmp.Compare(a.key, b.key); order != 0 {
		return order
	}
	return cmp.Compare(a.id(), b.id())
}

func (a indexed[K]) id() int64 {
	if a.table == nil {
		return math.MinInt64
	}
	return a.table.Id
}

func newTree[K cmp.Ordered](items []indexed[K]) *btree.BTreeG[indexed[K]] {
	tree := btree.NewBTreeGOptions(func(a, b indexed[K]) bool { return a.compare(b) < 0 }, btree.Options{NoLocks: true})
	slices.SortFunc(items, indexed[K].compare)
	for _, item := range items {
		tree.Load(item)
	}
	return tree
}

func newIndex(tables []*Definition) index {
	names, ids := make([]indexed[string], 0, 2*len(tables)), make([]indexed[int64], 0, len(tables))
	for _, d := range tables {
		names, ids = d.appendEntries(names, ids)
	}
	return index{newTree(names), newTree(ids)}
}

func (d *Definition) appendEntries(names []indexed[string], ids []indexed[int64]) ([]indexed[string], []indexed[int64]) {
	nameKeys := filter.Keys(d.Database, d.Name)
	if d.Database == "" || d.Name == "" {
		nameKeys[1] = nameless
	}
	for _, id := range append(d.ids(), d.addingIDs...) {
		ids = append(ids, indexed[int64]{id, d})
	}
	return append(names, indexed[string]{nameKeys[0], d}, indexed[string]{nameKeys[1], d}), ids
}

// after returns a copy that has taken some commits. Only one goroutine at a time may call it.
func (x index) after(commits []Commit) index {
	x = index{x.byName.Copy(), x.byID.Copy()}
	for _, commit := range commits {
		for _, change := range commit.Changes {
			update(change.Before, x.byName.Delete, x.byID.Delete)
		}
		for _, change := range commit.Changes {
			update(change.After, x.byName.Set, x.byID.Set)
		}
	}
	return x
}

func update(d *Definition, byName func(indexed[string]) (indexed[string], bool), byID func(indexed[int64]) (indexed[int64], bool)) {
	if d == nil {
		return
	}
	names, ids := d.appendEntries(nil, nil)
	for _, entry := range names {
		byName(entry)
	}
	for _, entry := range ids {
		byID(entry)
	}
}

// find returns a scope's tables by id.
func (x index) find(scope Scope) map[int64]*Definition {
	found, last := make(map[int64]*Definition), nameless
	take := func(table *Definition) bool {
		if scope.Wanted.Has(table) {
			found[table.Id] = table
		}
		return true
	}
	for i, prefix := range slices.Sorted(slices.Values(append(slices.Clip(scope.Prefixes), nameless))) {
		if i == 0 || !strings.HasPrefix(prefix, last) {
			last = prefix
			x.byName.Ascend(indexed[string]{key: prefix}, func(e indexed[string]) bool { return strings.HasPrefix(e.key, prefix) && take(e.table) })
		}
	}
	for _, r := range scope.Keys.Clip(TableKeys) {
		_, first := PrefixOf(append([]byte(r.Start), make([]byte, rowsPrefixEnd)...)) // A short key has an id too.
		x.byID.Ascend(indexed[int64]{key: first}, func(e indexed[int64]) bool { return string(idPrefix(e.key)) < r.End && take(e.table) })
	}
	return found
}
