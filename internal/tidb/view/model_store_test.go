package view

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// The model's store. It knows nothing of the rules: the oracle hears of its writes and moves.

var (
	modelTables  = []string{"a", "b", "c", "cards", "users", "_a_new", "_users_gho", "_users_del", "_own"}
	modelColumns = []string{"p", "q", "s", "t"}
)

// Every table has the columns id, which is always 1, and tenant. DDLs may only swap their names. Each value in the others is a number of its own.
const tenantID, firstColumnID = 2, 3

type modelRow struct {
	tenant int64
	values map[int64]int64 // by column id
}

// modelTable never changes once it is committed.
type modelTable struct {
	*fairfeedv1.Table
	// life is the same through its DDLs.
	life       int64
	lastColumn int64
	// name is set once it is committed.
	name string
	rows map[int64][]modelRow // by physical id
}

func (t *modelTable) clone() *modelTable {
	return &modelTable{proto.CloneOf(t.Table), t.life, t.lastColumn, "", maps.Clone(t.rows)}
}

func (t *modelTable) fullName() string {
	if t.name != "" {
		return t.name
	}
	return t.Database + "." + t.Name
}

// generatedName is that of a stored column which repeats the values of another. It is a table's last.
const generatedName = "g"

func (t *modelTable) ownColumns() []*fairfeedv1.Column {
	if last := len(t.Columns) - 1; t.Columns[last].Name == generatedName {
		return t.Columns[firstColumnID-1 : last]
	}
	return t.Columns[firstColumnID-1:]
}

// addColumn gives it a comment that no other column has, and that stays through a rename or a conversion.
func (t *modelTable) addColumn(name string, ts uint64) *fairfeedv1.Column {
	t.lastColumn++
	column := &fairfeedv1.Column{Id: t.lastColumn, Name: name, Position: uint32(len(t.Columns)), Type: fairfeedv1.Column_INT, Nullable: true}
	column.Comment = strconv.FormatUint(ts<<16+uint64(t.lastColumn), 36)
	if t.Columns = append(t.Columns, column); len(t.Columns) > 1 && t.Columns[len(t.Columns)-2].Name == generatedName {
		slices.Reverse(t.Columns[len(t.Columns)-2:])
	}
	return column
}

func (t *modelTable) column(name string) *fairfeedv1.Column {
	if i := slices.IndexFunc(t.Columns, func(c *fairfeedv1.Column) bool { return c.Name == name }); i >= 0 {
		return t.Columns[i]
	}
	return nil
}

// tenantOf returns a row's value in the column that has that name now.
func (t *modelTable) tenantOf(r modelRow) int64 {
	if t.column("tenant").Id != tenantID {
		return 1
	}
	return r.tenant
}

// cells calls use with each value.
func (t *modelTable) cells(use func(column string, tenant, value int64)) {
	for _, id := range schema.PhysicalIDs(t.Table) {
		for _, r := range t.rows[id] {
			for _, column := range t.ownColumns() {
				if value := r.values[column.Id]; value != 0 {
					use(column.Name, t.tenantOf(r), value)
				}
			}
		}
	}
}

func (t *modelTable) has(value int64) (has bool) {
	t.cells(func(_ string, _, other int64) { has = has || other == value })
	return has
}

// rewrite gives each row's values other column ids. Those that ids lacks go.
func (t *modelTable) rewrite(ids map[int64]int64) {
	for id, rows := range t.rows {
		t.rows[id] = nil
		for _, r := range rows {
			next := modelRow{r.tenant, make(map[int64]int64)}
			for from, to := range ids {
				next.values[to] = r.values[from]
			}
			t.rows[id] = append(t.rows[id], next)
		}
	}
}

// modelState is the store after one commit. The state at index i has the timestamp i.
type modelState struct {
	tables []*modelTable
	step   Step
	// what is the kind of commit, as the log has it.
	what string
}

type modelStore struct {
	*rand.Rand
	states  []modelState
	dropped []*modelTable
	lastID  int64
	log     []string
	// The last flashback came at flashbackTS, and went to restoredTS. flashbacks has the times of all.
	flashbackTS, restoredTS uint64
	flashbacks              map[uint64]bool
	// undone has by life the times between which it was a table that a flashback has dropped, with neither the id nor the name that came back.
	undone map[int64][][2]uint64
	// By life: when a table last had a DDL that moves values to other names or tables, or drops it, and when it last lost a column.
	oddTS, droppedColumnTS map[int64]uint64
	// movesTenant lets DDLs give that name to another column.
	movesTenant, isRich, staysClose bool
	// leftOut has a bit for each kind of step, DDL and rule that this history seldom has.
	leftOut [3]uint64
}

const (
	ofStep = iota
	ofDDL
	ofRule
)

func (s *modelStore) drawKind(of, kinds int) int {
	kind := s.IntN(kinds)
	for tries := 0; s.leftOut[of]>>kind&1 == 1 && tries < 4; tries++ {
		kind = s.IntN(kinds)
	}
	return kind
}

func pick[T any](s *modelStore, all []T) T { return all[s.IntN(len(all))] }

func (s *modelStore) now() uint64 { return uint64(len(s.states) - 1) }

func (s *modelStore) tables() []*modelTable { return s.states[s.now()].tables }

func (s *modelStore) pickTable() *modelTable {
	var recent []*modelTable
	for ts := s.now(); s.staysClose && ts > 0 && len(recent) < 3; ts-- {
		for _, c := range s.states[ts].step.Changes {
			if t := s.find(c.After.GetDatabase() + "." + c.After.GetName()); t != nil {
				recent = append(recent, t)
			}
		}
	}
	if len(recent) == 0 || s.IntN(4) == 0 {
		recent = s.tables()
	}
	return pick(s, recent)
}

func (s *modelStore) newID() int64 {
	s.lastID++
	return s.lastID
}

func (s *modelStore) find(name string) *modelTable {
	if i := slices.IndexFunc(s.tables(), func(t *modelTable) bool { return t.fullName() == name }); i >= 0 {
		return s.tables()[i]
	}
	return nil
}

func (s *modelStore) findLife(ts uint64, life int64) *modelTable {
	if i := slices.IndexFunc(s.states[ts].tables, func(t *modelTable) bool { return t.life == life }); i >= 0 {
		return s.states[ts].tables[i]
	}
	return nil
}

// drawName gives a table a name, and reports whether that is free.
func (s *modelStore) drawName(t *modelTable) bool {
	t.Database, t.Name = pick(s, []string{"shop", "shop", "shop", "yard"}), pick(s, modelTables)
	return s.find(t.fullName()) == nil
}

func (s *modelStore) newTable(columns []string, partitioned bool) *modelTable {
	t := &modelTable{Table: &fairfeedv1.Table{Id: s.newID()}, life: s.lastID, rows: make(map[int64][]modelRow)}
	for _, name := range append([]string{"id", "tenant"}, columns...) {
		t.addColumn(name, s.now())
	}
	if partitioned {
		t.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: s.newID()}}}
	}
	return t
}

// commit replaces the tables of the same lives, and removes those of gone.
func (s *modelStore) commit(what string, gone *modelTable, changed ...*modelTable) {
	tables := slices.DeleteFunc(slices.Clone(s.tables()), func(t *modelTable) bool {
		return t == gone || slices.ContainsFunc(changed, func(c *modelTable) bool { return c.life == t.life })
	})
	s.commitAll(what, append(tables, changed...))
}

// commitAll pairs tables as package schema does: by id, and the rest by name.
func (s *modelStore) commitAll(what string, tables []*modelTable) {
	step, went := Step{TS: s.now() + 1}, slices.Clone(s.tables())
	slices.SortFunc(tables, func(a, b *modelTable) int { return int(a.Id - b.Id) })
	for _, t := range tables {
		c := &fairfeedv1.TableChange{After: t.Table}
		t.name = t.fullName()
		i := slices.IndexFunc(went, func(old *modelTable) bool { return old.Id == t.Id })
		if i < 0 {
			i = slices.IndexFunc(went, func(old *modelTable) bool {
				return old.fullName() == t.fullName() && !slices.ContainsFunc(tables, func(other *modelTable) bool { return other.Id == old.Id })
			})
		}
		if i >= 0 {
			c.Before, c.Replaced = went[i].Table, what == "flashback"
			went = slices.Delete(went, i, i+1)
		}
		if c.Snapshot = i < 0 && what != "create"; c.Before != c.After && !proto.Equal(c.Before, c.After) {
			step.Changes = append(step.Changes, c)
		}
	}
	for _, t := range went {
		step.Changes = append(step.Changes, &fairfeedv1.TableChange{Before: t.Table})
	}
	for _, c := range step.Changes {
		s.noteKind(what, c, slices.Concat(tables, s.tables()))
	}
	s.states = append(s.states, modelState{tables, step, what})
	for _, c := range step.Changes {
		what += fmt.Sprintf("; %s > %s", sketchOf(c.Before), sketchOf(c.After))
	}
	s.log = append(s.log, fmt.Sprint(step.TS, " ", what))
}

func (s *modelStore) noteKind(what string, c *fairfeedv1.TableChange, tables []*modelTable) {
	lacks := func(a, b *fairfeedv1.Table) bool {
		return slices.ContainsFunc(a.Columns, func(column *fairfeedv1.Column) bool { return !hasColumn(b, column, asRestored) })
	}
	for _, t := range tables {
		switch {
		case t.Table != c.Before && t.Table != c.After:
		case slices.Contains([]string{"create", "truncate", "repartition", "add partition"}, what), what == "alter" && !lacks(c.Before, c.After):
		case what == "alter" && !lacks(c.After, c.Before):
			s.droppedColumnTS[t.life] = s.now() + 1
		default:
			s.oddTS[t.life] = s.now() + 1
		}
	}
}

func sketchOf(t *fairfeedv1.Table) (text string) {
	if t == nil {
		return "none"
	}
	if t.Columns[0].Name == "tenant" {
		text = " tenant=1"
	}
	for _, column := range t.Columns[firstColumnID-1:] {
		text += fmt.Sprintf(" %s=%d", column.Name, column.Id) + column.GeneratedExpression
	}
	return fmt.Sprint(t.Database, ".", t.Name, schema.PhysicalIDs(t), text)
}

func (s *modelStore) trail(from, to uint64) Trail {
	steps := []Step{{TS: from}}
	for _, t := range s.states[from].tables {
		steps[0].Changes = append(steps[0].Changes, &fairfeedv1.TableChange{After: t.Table})
	}
	for _, state := range s.states[from+1 : to+1] {
		steps = append(steps, state.step)
	}
	return TrailOf(append(steps, Step{TS: to})...)
}

// alter makes a random change of a table's columns.
func (s *modelStore) alter(t *modelTable) {
	t = t.clone()
	if own := t.ownColumns(); s.isRich && s.IntN(4) == 0 { // One statement drops a column and adds another.
		dropped, name := pick(s, own), pick(s, modelColumns)
		if t.column(name) == nil && !t.generatesFrom(dropped) {
			t.addColumn(name, s.now())
			t.Columns = slices.DeleteFunc(t.Columns, func(c *fairfeedv1.Column) bool { return c == dropped })
		}
	} else {
		s.alterColumn(t)
	}
	for i, column := range t.Columns {
		column.Position = uint32(i)
	}
	if !proto.Equal(t.Table, s.findLife(s.now(), t.life).Table) || !s.isRich {
		s.commit("alter", nil, t)
	}
}

func (t *modelTable) generatesFrom(column *fairfeedv1.Column) bool {
	return column != nil && t.column(generatedName).GetGeneratedExpression() == column.Name
}

func (s *modelStore) alterColumn(t *modelTable) {
	own, name := t.ownColumns(), pick(s, modelColumns)
	column := pick(s, own)
	switch taken, kind := t.column(name), s.IntN(5); {
	case t.generatesFrom(column) || t.generatesFrom(taken): // TiDB would refuse to alter that one.
		t.Columns = t.Columns[:len(t.Columns)-1]
	case s.movesTenant && s.IntN(2) == 0:
		t.Columns[0].Name, t.Columns[1].Name = t.Columns[1].Name, t.Columns[0].Name
	case kind == 0 && len(own) > 1:
		t.Columns = slices.DeleteFunc(t.Columns, func(c *fairfeedv1.Column) bool { return c == column })
	case kind == 1: // A conversion, which may rename it too.
		ids := make(map[int64]int64)
		for _, c := range own {
			ids[c.Id] = c.Id
		}
		t.lastColumn++
		if ids[column.Id], column.Id = t.lastColumn, t.lastColumn; taken == nil {
			column.Name = name
		}
		t.rewrite(ids)
	case taken != nil:
		taken.Name, column.Name = column.Name, name
	case kind == 2:
		column.Name = name
	default:
		t.addColumn(name, s.now())
	}
}

// renumber truncates or repartitions a table.
func (s *modelStore) renumber(t *modelTable, keepsRows bool) {
	next := t.clone()
	next.Id, next.rows = s.newID(), make(map[int64][]modelRow)
	if next.Partitioning = nil; t.Partitioning != nil != keepsRows {
		next.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: s.newID()}}}
	}
	for _, id := range schema.PhysicalIDs(t.Table) {
		if to := schema.PhysicalIDs(next.Table)[0]; keepsRows {
			next.rows[to] = slices.Concat(next.rows[to], t.rows[id])
		}
	}
	s.commit(map[bool]string{true: "repartition", false: "truncate"}[keepsRows], nil, next)
}

// exchange does nothing unless TiDB would allow it.
func (s *modelStore) exchange(partitioned, whole *modelTable) {
	sameColumn := func(a, b *fairfeedv1.Column) bool {
		return a.Id == b.Id && a.Name == b.Name && a.GeneratedExpression == b.GeneratedExpression
	}
	if partitioned.Partitioning == nil || whole.Partitioning != nil || !slices.EqualFunc(partitioned.Columns, whole.Columns, sameColumn) {
		return
	}
	a, b := partitioned.clone(), whole.clone()
	partition := pick(s, a.Partitioning.Partitions)
	a.rows[b.Id], b.rows[partition.Id] = b.rows[b.Id], a.rows[partition.Id]
	partition.Id, b.Id = b.Id, partition.Id
	a.lastColumn = max(a.lastColumn, b.lastColumn)
	b.lastColumn = a.lastColumn
	s.commit("exchange", nil, a, b)
}

// ddl makes one that copies no value.
func (s *modelStore) ddl() {
	t, other := s.pickTable(), pick(s, s.tables())
	a, b := t.clone(), other.clone()
	switch s.drawKind(ofDDL, 16) {
	case 0:
		if len(s.tables()) > 2 {
			s.dropped = append(s.dropped, t)
			s.commit("drop", t)
		}
	case 1:
		if len(s.dropped) > 0 {
			a, s.dropped = s.dropped[0].clone(), s.dropped[1:]
			if (s.IntN(2) == 0 && s.find(a.fullName()) == nil || s.drawName(a)) && !slices.ContainsFunc(s.tables(), a.overlaps) {
				s.commit("recover", nil, a)
			}
		}
	case 2, 3, 4:
		if s.drawName(a) {
			s.commit("rename", nil, a)
		}
	case 5:
		if a.Database, a.Name, b.Database, b.Name = b.Database, b.Name, a.Database, a.Name; t != other && (s.IntN(2) == 0 || s.drawName(b)) {
			s.commit("swap", nil, a, b)
		}
	case 6, 7, 8:
		s.alter(t)
	case 9:
		s.renumber(t, s.IntN(2) == 0)
	case 10:
		if a.Partitioning != nil {
			a.Partitioning.Partitions = append(a.Partitioning.Partitions, &fairfeedv1.Partitioning_Partition{Id: s.newID()})
			s.commit("add partition", nil, a)
		}
	case 11:
		s.flashback(uint64(max(int(s.now())-1-s.IntN(6), 1)))
	default:
		for _, other := range s.tables() {
			if now := s.now(); s.IntN(4) > 0 {
				if s.exchange(t, other); s.now() == now {
					s.exchange(other, t)
				}
				if s.now() > now {
					return
				}
			}
		}
	}
}

func (s *modelStore) flashback(ts uint64) {
	s.flashbackTS, s.restoredTS, s.flashbacks[s.now()+1] = s.now()+1, ts, true
	before := s.tables()
	s.commitAll("flashback", slices.Clone(s.states[ts].tables))
	for _, t := range before {
		now := s.findLife(s.now(), t.life)
		if now != nil && now.Id != t.Id && !slices.ContainsFunc(s.states[s.now()].step.Changes, func(c *fairfeedv1.TableChange) bool { return c.Before == t.Table && c.After == now.Table }) {
			s.undone[t.life] = append(s.undone[t.life], [2]uint64{ts, s.now()})
		}
	}
}

func (t *modelTable) overlaps(other *modelTable) bool {
	ids := append(schema.PhysicalIDs(other.Table), other.Id)
	return t.life == other.life || slices.ContainsFunc(append(schema.PhysicalIDs(t.Table), t.Id), func(id int64) bool { return slices.Contains(ids, id) })
}
