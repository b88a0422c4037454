package verify

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"sort"
	"strings"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// sql is what a SELECT would have shown at each timestamp.
type sql struct {
	// schemas ascend, from an empty one at timestamp 0.
	schemas []record.Schema
	// versions ascend, and are by key. keys has those that ever had one, by id.
	versions map[string][]record.RowWrite
	keys     map[int64][]string
	// changes ascend by timestamp.
	changes []record.RowWrite
}

func newSQL(h *record.History, result *Result) *sql {
	q := &sql{schemas: append([]record.Schema{{}}, h.Schemas...), versions: map[string][]record.RowWrite{}, keys: map[int64][]string{}}
	for _, w := range slices.SortedStableFunc(slices.Values(h.RowWrites), func(a, b record.RowWrite) int { return cmp.Compare(a.CommitTS, b.CommitTS) }) {
		key := string(w.Key)
		if q.versions[key] == nil {
			q.keys[w.ID] = append(q.keys[w.ID], key)
		}
		if q.versions[key] = append(q.versions[key], w); !w.Unfed {
			q.changes = append(q.changes, w)
		}
	}
	result.Counts.RowChanges = len(q.changes)
	return q
}

// schemasTo returns those up to the one that is in force at ts.
func (q *sql) schemasTo(ts uint64) []record.Schema {
	return q.schemas[:sort.Search(len(q.schemas), func(i int) bool { return q.schemas[i].TS > ts })]
}

func (q *sql) schema(ts uint64) record.Schema { return q.schemas[len(q.schemasTo(ts))-1] }

// at returns a key's last version at or below ts.
func (q *sql) at(key string, ts uint64) record.RowWrite {
	versions := q.versions[key]
	if n := sort.Search(len(versions), func(i int) bool { return versions[i].CommitTS > ts }); n > 0 {
		return versions[n-1]
	}
	return record.RowWrite{}
}

func (q *sql) changesAbove(ts uint64) []record.RowWrite {
	return q.changes[sort.Search(len(q.changes), func(i int) bool { return q.changes[i].CommitTS > ts }):]
}

// arrival returns when an id that the rules follow at ts last began to be followed, or was refilled.
func (q *sql) arrival(id int64, rules []string, ts uint64) (arrived uint64) {
	for _, schema := range slices.Backward(q.schemasTo(ts)) {
		if pick(schema, rules).owner(id) == nil {
			break
		}
		if arrived = schema.TS; slices.Contains(schema.Refilled, id) {
			break
		}
	}
	return arrived
}

// definitions is some tables, by id.
type definitions map[int64]*record.Definition

// pick returns the tables that rules follow. The last rule to match decides.
func pick(schema record.Schema, rules []string) definitions {
	picked := definitions{}
	for _, d := range schema.Tables {
		for _, rule := range slices.Backward(rules) {
			pattern, leavesOut := strings.CutPrefix(rule, "-")
			if matches, _ := path.Match(pattern, d.Database+"."+d.Name); matches {
				if !leavesOut {
					picked[d.ID] = d
				}
				break
			}
		}
	}
	return picked
}

func listed(tables []*record.Definition) definitions {
	return pick(record.Schema{Tables: tables}, []string{"*"})
}

// owner returns the table whose rows lie under an id, or nil.
func (ds definitions) owner(id int64) *record.Definition {
	for _, d := range ds {
		if slices.Contains(d.IDs(), id) {
			return d
		}
	}
	return nil
}

// after returns them as a schema change leaves them.
func (ds definitions) after(changes []record.TableChange) definitions {
	next := definitions{}
	maps.Copy(next, ds)
	for _, c := range changes {
		if c.Before != nil {
			delete(next, c.Before.ID)
		}
	}
	for _, c := range changes {
		if c.After != nil {
			next[c.After.ID] = c.After
		}
	}
	return next
}

// flaw says how they differ from those that are wanted, if they do.
func (ds definitions) flaw(want definitions) string {
	for _, id := range slices.Concat(slices.Sorted(maps.Keys(ds)), slices.Sorted(maps.Keys(want))) {
		if !sameDefinition(ds[id], want[id]) {
			return "it has " + ds[id].String() + " in place of " + want[id].String()
		}
	}
	return ""
}

func sameDefinition(a, b *record.Definition) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.ID == b.ID && a.Database == b.Database && a.Name == b.Name && slices.Equal(a.Partitions, b.Partitions) &&
		slices.EqualFunc(a.Columns, b.Columns, func(a, b record.Column) bool { return a.ID == b.ID && a.Name == b.Name && a.Type == b.Type })
}

// selectRow returns a version's columns as a definition shows them, or nil for a delete.
func selectRow(d *record.Definition, w record.RowWrite) (values []record.Value) {
	if w.Cells == nil {
		return nil
	}
	for _, c := range d.Columns {
		values = append(values, cmp.Or(w.Cells[c.ID], c.Added))
	}
	return values
}
