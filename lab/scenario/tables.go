package scenario

import (
	"fmt"
	"math"
	"regexp"
	"slices"
)

// Table makes some shards one of TiDB's tables, or with Count several of equal size.
type Table struct {
	// Name is DATABASE.TABLE.
	Name       string `yaml:"name"`
	Range      Range  `yaml:"range"`
	Count      int    `yaml:"count"`
	Partitions int    `yaml:"partitions"`
	Line       int    `yaml:"-"`
}

// The values of Event.Do that change a table.
const (
	AddColumn     = "add_column"
	TruncateTable = "truncate_table"
	AddPartition  = "add_partition"
)

// Within these limits a row's header has one byte for each column's id and two for its offset, so its size is known without encoding it.
const (
	MaxAddedColumns    = 100
	maxTableValueBytes = 60_000
)

// minDDLGap keeps one DDL's locks clear of the last one's commit.
const minDDLGap = 0.05

// Piece returns the i-th of n equal parts of r.
func (r Range) Piece(i, n int) Range {
	return Range{r[0] + r.Width()*float64(i)/float64(n), r[0] + r.Width()*float64(i+1)/float64(n)}
}

func (r Range) overlaps(other Range) bool { return max(r[0], other[0]) < min(r[1], other[1]) }

// EachTable expands the groups of tables.
func (s *Scenario) EachTable() (tables []Table) {
	for _, t := range s.Tables {
		if t.Count == 0 {
			tables = append(tables, t)
		}
		for i := range t.Count {
			tables = append(tables, Table{Name: fmt.Sprintf("%s_%d", t.Name, i), Range: t.Range.Piece(i, t.Count), Partitions: t.Partitions, Line: t.Line})
		}
	}
	return tables
}

// DDL returns the occurrences that change a table.
func (s *Scenario) DDL() []Event {
	only := Scenario{Timeline: slices.DeleteFunc(slices.Clone(s.Timeline), func(e Event) bool {
		return e.Do != AddColumn && e.Do != TruncateTable && e.Do != AddPartition
	})}
	return only.Occurrences()
}

// DefinitionsShard returns the one that holds the tables' definitions, or an empty range if there are no tables.
func (s *Scenario) DefinitionsShard() Range {
	if len(s.Tables) == 0 {
		return Range{}
	}
	return Range{s.Tables[0].Range[0] - 1, s.Tables[0].Range[0]}
}

var tableName = regexp.MustCompile(`^[a-z][a-z0-9_]*\.[a-z][a-z0-9_]*$`)

// tables is for a scenario that is otherwise valid.
func (v *validator) tables() {
	end, total := v.DefinitionsShard()[1], 0.0
	take := func(r Range, pieces float64) {
		v.keyRange(r)
		v.require(r[0] == end, "range %v should start at %v: the tables, and then the ranges that DDL brings into use, follow each other", r, end)
		v.require(math.Mod(r.Width(), pieces) == 0, "range %v does not give each table and partition whole shards", r)
		end, total = r[1], total+pieces
	}
	for _, t := range v.Tables {
		v.place = where(t.Line)
		v.require(tableName.MatchString(t.Name), "name is %q, not DATABASE.TABLE in lower-case letters, digits and underscores", t.Name)
		take(t.Range, float64(max(t.Count, 1))*float64(max(t.Partitions, 1)))
	}
	if !v.require(total <= maxExpansion, "a scenario is limited to %d tables and partitions", maxExpansion) {
		return
	}
	switched := v.ddl(take)
	if len(v.Tables) > 0 {
		v.place = "tables"
		v.require(end == float64(v.Store.Shards), "they and the ranges of DDL end at %v, but must take the last of the store's %d shards", end, v.Store.Shards)
		v.tableKeys()
	}
	v.tableSubscriptions(switched)
}

// ddl returns the ranges that come into use, or go out of it.
func (v *validator) ddl(take func(r Range, pieces float64)) (switched []Range) {
	tables, added, last := map[string]Table{}, map[string]int{}, Seconds(0)
	for _, t := range v.EachTable() {
		v.place = where(t.Line)
		v.require(tables[t.Name].Name == "", "the name %q is taken", t.Name)
		tables[t.Name] = t
	}
	for _, e := range v.DDL() {
		const rounding = 1e-9
		v.place = where(e.Line)
		t, known := tables[e.Table]
		v.require(known, "there is no table %q", e.Table)
		v.require(e.At-last >= minDDLGap-rounding, "a DDL must come at least %v s after time 0, and after the one before", minDDLGap)
		if last = e.At; e.Do == AddColumn {
			added[e.Table]++
			v.require(added[e.Table] <= MaxAddedColumns, "a table can gain at most %d columns", MaxAddedColumns)
		} else {
			v.require(!known || (t.Partitions > 0) == (e.Do == AddPartition), "add_partition is for tables with partitions, and truncate_table for the others")
			take(e.Range, 1)
			switched = append(switched, e.Range)
		}
		if e.Do == TruncateTable {
			switched = append(switched, t.Range)
		}
		if len(v.problems) > 0 { // Each repetition would say the same.
			break
		}
	}
	return switched
}

// tableKeys refuses whatever would put a key among the tables that is no row of theirs.
func (v *validator) tableKeys() {
	definitions := v.DefinitionsShard()
	taken := Range{definitions[0], float64(v.Store.Shards)}
	v.require(slices.ContainsFunc(v.Store.Data, func(d Data) bool { return d.Range == definitions && d.RowsPerShard == 0 }),
		"the shard before the first holds their definitions, so store.data needs an entry for it alone, with rows_per_shard: 0")
	v.require(v.Store.RKeys == Range{}, "they cannot be combined with store.r_keys")
	for _, d := range v.Store.Data {
		large := slices.ContainsFunc(d.ValueBytes, func(size [2]float64) bool { return size[0] > maxTableValueBytes })
		v.require(!large || !d.Range.overlaps(taken), "their values have at most %d bytes", maxTableValueBytes)
	}
	for _, w := range v.Writes {
		v.place = where(w.Line)
		v.require(w.Clients == 0 || !w.Range.overlaps(taken), "clients cannot write in %v, where the tables are", taken)
	}
	for _, e := range v.Timeline {
		v.place = where(e.Line)
		v.require(e.Do != Transaction && e.Do != Ingest || !e.Range.overlaps(taken), "%s cannot write in %v, where the tables are", e.Do, taken)
	}
}

// Picks reports whether a subscription by name follows the table that begins at a position.
func (m Member) Picks(position float64) bool {
	const rounding = 1e-6
	return slices.ContainsFunc(m.Ranges, func(r Range) bool { return r[0] <= position+rounding && position+rounding < r[1] })
}

// tableSubscriptions refuses those that the checker cannot follow.
func (v *validator) tableSubscriptions(switched []Range) {
	tables := v.EachTable()
	steady := func(ranges []Range) {
		v.require(!slices.ContainsFunc(ranges, func(r Range) bool { return slices.ContainsFunc(switched, r.overlaps) }),
			"only a subscription with by_name can follow a table that is truncated, or a range that a DDL brings into use")
	}
	vet := func(sub Subscription, standing bool) {
		v.place = where(sub.Line)
		for _, m := range sub.Members() {
			if !m.ByName {
				steady(m.Ranges)
				continue
			}
			v.require(slices.ContainsFunc(tables, func(t Table) bool { return m.Picks(t.Range[0]) }), "no table begins in the range of %s", m.ID)
			v.require(!slices.ContainsFunc(v.Timeline, func(e Event) bool { return e.Do == ChangeSubscription && e.Subs.Matches(m, standing) }),
				"change_subscription cannot change %s, which has by_name", m.ID)
		}
	}
	for _, sub := range v.Subscriptions {
		vet(sub, true)
	}
	for _, e := range v.Timeline {
		v.place = where(e.Line)
		if steady(e.Add); e.Do == CreateSubscription {
			vet(e.Subscription, false)
		}
	}
}
