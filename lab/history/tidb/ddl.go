package tidb

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// statements has each kind of DDL, in the steps that TiDB takes.
var statements = map[string]func(*session){
	"create table":         func(s *session) { s.create(s.random.IntN(3) == 0) },
	"drop table":           (*session).drop,
	"recover table":        (*session).recover,
	"truncate table":       func(s *session) { s.refill(s.truncate(s.anyTable())) },
	"rename table":         (*session).rename,
	"swap names":           (*session).swapNames,
	"add column":           func(s *session) { s.addColumn(s.anyTable(), chance.Pick(s.random, kinds...)) },
	"drop column":          (*session).dropColumn,
	"widen column":         (*session).widenColumn,
	"convert column":       (*session).convertColumn,
	"add partition":        (*session).addPartition,
	"drop partition":       func(s *session) { s.emptyPartition(false) },
	"truncate partition":   func(s *session) { s.emptyPartition(true) },
	"exchange partition":   (*session).exchangePartition,
	"reorganize partition": (*session).reorganize,
	"import into":          func(s *session) { s.importInto(false) },
	"restore table":        func(s *session) { s.importInto(true) },
	labelledImport:         (*session).importLabelled,
}

const (
	labelledImport   = "import under a label"
	rowsPerPartition = 12
	// fromRewrite is the txn_source of a column's rewrite.
	fromRewrite = 1 << 8
)

// The states between none and public.
var (
	arriving = []tidbenc.State{tidbenc.StateDeleteOnly, tidbenc.StateWriteOnly, tidbenc.StateWriteReorganization}
	leaving  = []tidbenc.State{tidbenc.StateWriteOnly, tidbenc.StateDeleteOnly}
)

func (s *session) anyTable() *table { return chance.Pick(s.random, s.tables...) }

func (s *session) drawName(t *table) {
	t.database, t.name = chance.Pick(s.random, shop, shop, attic), fmt.Sprint(chance.Pick(s.random, stems...), s.newID())
}

func (s *session) drawTable(partitioned bool) *table {
	t := &table{handle: chance.Pick(s.random, hiddenRowID, integerKey, commonKey), high: 3 * rowsPerPartition}
	t.addColumn(column{name: "id", kind: bigintKind, isKey: true})
	if t.handle == commonKey {
		t.addColumn(column{name: "code", kind: varcharKind, isKey: true})
	}
	t.addColumn(column{kind: intKind})
	for range 1 + s.random.IntN(5) {
		t.addColumn(column{kind: chance.Pick(s.random, kinds...)})
	}
	for _, c := range t.columns {
		c.state, c.added = tidbenc.StatePublic, null
	}
	for bound := int64(rowsPerPartition); partitioned && bound <= t.high; bound += rowsPerPartition {
		t.partitions = append(t.partitions, s.newPartition(bound))
	}
	return t
}

func (s *session) create(partitioned bool) *table {
	return s.refill(s.createEmpty(s.drawTable(partitioned)))
}

// createEmpty returns as soon as the definition has committed, so that the first rows follow it closely.
func (s *session) createEmpty(t *table) *table {
	t.id, t.state, t.rows = s.newID(), tidbenc.StatePublic, map[int64]row{}
	s.drawName(t)
	s.reserveIDs()
	s.tables = append(s.tables, t)
	s.define(nil, nil, t)
	s.perhapsSplit(t)
	return t
}

func (s *session) refill(t *table) *table {
	s.write(s.fill(t, t.low, t.bound()), 0)
	return t
}

// perhapsSplit leaves some tables in their neighbours' shards.
func (s *session) perhapsSplit(t *table) {
	if s.random.IntN(2) == 0 {
		s.Rig.SplitTables(s.ctx, t.ids())
	}
}

func (s *session) drop() {
	if len(s.tables) < 4 {
		s.create(false)
	}
	t := s.anyTable()
	s.tables, s.dropped = slices.DeleteFunc(s.tables, func(other *table) bool { return other == t }), append(s.dropped, t)
	t.state = tidbenc.StateWriteOnly
	s.step(t)
	s.transact(t) // from a server that is one step behind
	for _, t.state = range []tidbenc.State{tidbenc.StateDeleteOnly, tidbenc.StateNone} {
		s.step(t)
	}
}

func (s *session) recover() {
	if len(s.dropped) == 0 {
		s.drop()
	}
	t := s.dropped[0]
	s.tables, s.dropped, t.state = append(s.tables, t), s.dropped[1:], tidbenc.StatePublic
	s.step(t)
}

func (s *session) truncate(t *table) *table {
	old := *t
	t.id, t.rows, t.partitions = s.newID(), map[int64]row{}, slices.Clone(t.partitions)
	for i := range t.partitions {
		t.partitions[i].id = s.newID()
	}
	s.reserveIDs()
	s.define(nil, nil, t)
	s.transact(&old) // from a server that is one step behind
	s.perhapsSplit(t)
	return t
}

func (s *session) rename() {
	t := s.anyTable()
	database, stem := t.database, strings.TrimRight(t.name, "0123456789")
	if s.drawName(t); s.RenamesStay {
		t.database, t.name = database, fmt.Sprint(stem, s.newID())
	}
	s.step(t)
}

func (s *session) swapNames() {
	order := s.random.Perm(len(s.tables))
	a, b := s.tables[order[0]], s.tables[order[1]]
	a.database, a.name, b.database, b.name = b.database, b.name, a.database, a.name
	s.step(a, b)
}

func (s *session) addColumn(t *table, k *kind) *column {
	c := t.addColumn(column{kind: k, added: null})
	if k.hasDefaults && s.random.IntN(4) > 0 {
		c.added = k.draw(s.random)
	}
	for _, c.state = range append(slices.Clip(arriving), tidbenc.StatePublic) {
		s.step(t)
	}
	return c
}

// anyColumn returns one that is not in the key, and is an INT if that is asked for. It adds one if need be.
func (s *session) anyColumn(t *table, onlyInts bool) *column {
	choices := slices.DeleteFunc(slices.Clone(t.columns), func(c *column) bool { return c.isKey || onlyInts && c.kind != intKind })
	if len(choices) == 0 {
		return s.addColumn(t, intKind)
	}
	return chance.Pick(s.random, choices...)
}

func (s *session) dropColumn() {
	t := s.anyTable()
	s.retire(t, s.anyColumn(t, false), nil)
}

// retire moves a column behind the others, and takes it through the steps of being dropped.
func (s *session) retire(t *table, c *column, refilled []int64) {
	t.columns = append(slices.DeleteFunc(t.columns, func(other *column) bool { return other == c }), c)
	for _, c.state = range leaving {
		s.define(nil, refilled, t)
		s.transact(t)
		refilled = nil
	}
	t.columns = t.columns[:len(t.columns)-1]
	s.step(t)
}

// widenColumn renames it too. Neither touches a row.
func (s *session) widenColumn() {
	t := s.anyTable()
	c := s.anyColumn(t, true)
	c.kind, c.name = bigintKind, c.name+"_wide"
	s.step(t)
}

// convertColumn fills a hidden DECIMAL from an INT, and then puts it in that one's place.
func (s *session) convertColumn() {
	t := s.anyTable()
	old := s.anyColumn(t, true)
	next := t.addColumn(column{name: "_Col$_" + old.name + "_0", kind: decimalKind, added: converted(old.added), source: old.id})
	for _, next.state = range arriving {
		s.step(t)
	}
	s.backfill(t, fromRewrite, func(b *batch, number int64, r row) {
		r[next.id] = converted(cmp.Or(r[old.id], old.added))
		s.put(b, t, number, r)
	})
	next.name, next.state, next.source, old.name = old.name, tidbenc.StatePublic, 0, "_Tombstone$_"+old.name
	t.columns[slices.Index(t.columns, old)], t.columns[len(t.columns)-1] = next, old
	s.retire(t, old, t.ids())
}
