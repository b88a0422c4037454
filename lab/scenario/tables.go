package scenario

import (
	"math"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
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

const (
	// minTableDDLGap keeps a DDL's locks clear of the last commit to the same table.
	minTableDDLGap = 0.05
	// minDDLGap gives each DDL a commit timestamp of its own.
	minDDLGap = 0.001
	maxTables = 10_000_000
)

// Piece returns the i-th of n equal parts of r.
func (r Range) Piece(i, n int) Range {
	return Range{r[0] + r.Width()*float64(i)/float64(n), r[0] + r.Width()*float64(i+1)/float64(n)}
}

func (r Range) overlaps(other Range) bool { return max(r[0], other[0]) < min(r[1], other[1]) }

// Members returns the number of tables that t stands for.
func (t Table) Members() int { return max(t.Count, 1) }

// Member returns the i-th of those tables.
func (t Table) Member(i int) Table {
	if t.Count > 0 {
		t.Name, t.Range, t.Count = t.Name+"_"+strconv.Itoa(i), t.Range.Piece(i, t.Count), 0
	}
	return t
}

// FindTable returns the entry of s.Tables, and the member of that entry, that has a name.
func (s *Scenario) FindTable(name string) (entry, member int, found bool) {
	if entry = slices.IndexFunc(s.Tables, func(t Table) bool { return t.Count == 0 && t.Name == name }); entry >= 0 {
		return entry, 0, true
	}
	return s.findMember(name)
}

func (s *Scenario) findMember(name string) (entry, member int, found bool) {
	cut := strings.LastIndexByte(name, '_')
	member, err := strconv.Atoi(name[cut+1:])
	if cut < 0 || err != nil || member < 0 {
		return 0, 0, false
	}
	entry = s.findGroup(name[:cut])
	return entry, member, entry >= 0 && member < s.Tables[entry].Count && s.Tables[entry].Member(member).Name == name
}

func (s *Scenario) findGroup(name string) int {
	return slices.IndexFunc(s.Tables, func(t Table) bool { return t.Count > 0 && t.Name == name })
}

// walk returns the i-th repetition of an event. A DDL that names a group takes another member each time,
// scattered over the group, and the next piece of its range.
func (s *Scenario) walk(e Event, i int) Event {
	if !e.IsDDL() {
		return e
	}
	entry := s.findGroup(e.Table)
	if _, _, single := s.FindTable(e.Table); entry < 0 || single {
		return e
	}
	group := s.Tables[entry]
	// A step with no factor in common with the count visits every member before any comes again.
	step := int(float64(group.Count) / math.Phi)
	for greatestCommonDivisor(step, group.Count) != 1 {
		step++
	}
	e.Table, e.Range = group.Member((int(s.Seed%uint64(group.Count))+i*step)%group.Count).Name, e.Range.Piece(i, e.Times)
	return e
}

func greatestCommonDivisor(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// IsDDL reports whether e changes a table.
func (e Event) IsDDL() bool {
	return e.Do == AddColumn || e.Do == TruncateTable || e.Do == AddPartition
}

// DDL returns the occurrences that change a table.
func (s *Scenario) DDL() []Event {
	only := *s
	only.Timeline = slices.DeleteFunc(slices.Clone(s.Timeline), func(e Event) bool { return !e.IsDDL() })
	return only.Occurrences()
}

// DefinitionShards returns those that hold the tables' definitions, or an empty range if there are no tables.
func (s *Scenario) DefinitionShards() Range {
	if len(s.Tables) == 0 {
		return Range{}
	}
	end := s.Tables[0].Range[0]
	for _, d := range s.Store.Data {
		if d.Range[1] == end {
			return d.Range
		}
	}
	return Range{end - 1, end}
}

var tableName = regexp.MustCompile(`^[a-z][a-z0-9_]*\.[a-z][a-z0-9_]*$`)

// tables is for a scenario that is otherwise valid.
func (v *validator) tables() {
	end, total := v.DefinitionShards()[1], 0.0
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
	if !v.require(total <= maxTables, "a scenario is limited to %d tables and partitions", maxTables) {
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
	for i, t := range v.Tables {
		v.place = where(t.Line)
		first := t.Member(0).Name
		entry, _, _ := v.FindTable(first)
		_, _, inGroup := v.findMember(first)
		v.require(entry == i && inGroup == (t.Count > 0), "the name %q is taken", first)
	}
	added, altered, last := map[string]int{}, map[string]Seconds{}, Seconds(0)
	for _, e := range v.DDL() {
		const rounding = 1e-9
		v.place = where(e.Line)
		entry, member, known := v.FindTable(e.Table)
		if !v.require(known, "there is no table %q", e.Table) {
			break
		}
		t := v.Tables[entry].Member(member)
		v.require(e.At-last >= minDDLGap-rounding, "a DDL must come at least %v s after the one before", minDDLGap)
		v.require(e.At-altered[e.Table] >= minTableDDLGap-rounding,
			"a DDL must come at least %v s after time 0, and after its table's last", minTableDDLGap)
		if last, altered[e.Table] = e.At, e.At; e.Do == AddColumn {
			added[e.Table]++
			v.require(added[e.Table] <= MaxAddedColumns, "a table can gain at most %d columns", MaxAddedColumns)
		} else {
			v.require((t.Partitions > 0) == (e.Do == AddPartition), "add_partition is for tables with partitions, and truncate_table for the others")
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
	definitions := v.DefinitionShards()
	taken := Range{definitions[0], float64(v.Store.Shards)}
	v.require(slices.ContainsFunc(v.Store.Data, func(d Data) bool { return d.Range == definitions && d.RowsPerShard == 0 }),
		"what comes before the first holds their definitions, so store.data needs an entry that ends there, with rows_per_shard: 0")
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

const positionRounding = 1e-6

// BeginsFrom reports whether a table begins at or after a position. A subscription by name follows those that begin in its ranges.
func BeginsFrom(table Range, position float64) bool { return table[0]+positionRounding >= position }

func (m Member) picksAny(t Table) bool {
	return slices.ContainsFunc(m.Ranges, func(r Range) bool {
		begins := func(i int) float64 { return t.Range.Piece(i, t.Members())[0] + positionRounding }
		first := sort.Search(t.Members(), func(i int) bool { return begins(i) >= r[0] })
		return first < t.Members() && begins(first) < r[1]
	})
}

// tableSubscriptions refuses those that the checker cannot follow.
func (v *validator) tableSubscriptions(switched []Range) {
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
			v.require(slices.ContainsFunc(v.Tables, m.picksAny), "no table begins in the range of %s", m.ID)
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
