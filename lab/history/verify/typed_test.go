package verify_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

// The events of a typedPlay's first stream.
const (
	listing = iota + 1
	firstSnapshot
	_
	update
	beforeAddColumn
	addColumn
	insertAndDelete
	beforeRename
	renameIn
	renamedRows
	_
	_
	truncate
	beforeImport
	duringImport
	importEnds
	importedRows
)

// typedPlay follows shop.* while a column is added, a table is renamed into it, and one is truncated and then imported into.
// Its second stream resumes from before the rename, and gets the same events again.
type typedPlay struct{ *play }

func newTypedPlay() typedPlay {
	type cells = map[int64]record.Value
	id, note := record.Column{ID: 1, Name: "id", Type: "INT"}, record.Column{ID: 2, Name: "note", Type: "VARCHAR", Added: "none"}
	table := func(id int64, name string, columns ...record.Column) *record.Definition {
		database, name, _ := strings.Cut(name, ".")
		return &record.Definition{ID: id, Database: database, Name: name, Columns: columns}
	}
	row := func(op record.Op, table int64, key string, ts uint64, values ...record.Value) record.TypedRow {
		return record.TypedRow{Op: op, TableID: table, Key: []byte(key), StartTS: ts - 1, TS: ts, Values: values}
	}
	typed := func(rows ...record.TypedRow) record.Event { return record.Event{Kind: record.Rows, TypedRows: rows} }
	ddl := func(ts uint64, c record.TableChange) record.Event {
		return record.Event{Kind: record.SchemaChange, TS: ts, TableChanges: []record.TableChange{c}}
	}
	events := func() []record.Event {
		updated := row(record.Update, 7, "a", 20, "2")
		updated.Previous = []record.Value{"1"}
		return []record.Event{
			{Kind: record.Opened, TS: 10, Snapshot: true},
			{Kind: record.Tables, Tables: []*record.Definition{table(7, "shop.orders", id)}},
			typed(row(record.Snapshot, 7, "a", 10, "1"), row(record.Snapshot, 7, "cold", 10, "9")),
			{Kind: record.SnapshotFinished},
			typed(updated),
			watermark(29),
			ddl(30, record.TableChange{Before: table(7, "shop.orders", id), After: table(7, "shop.orders", id, note)}),
			typed(row(record.Insert, 7, "b", 35, "3", "new"), row(record.Delete, 7, "a", 35, "2", "none")),
			watermark(39),
			ddl(40, record.TableChange{After: table(8, "shop.items", id), Snapshot: true}),
			typed(row(record.Snapshot, 8, "c", 42, "4")),
			{Kind: record.SnapshotFinished},
			watermark(49),
			ddl(50, record.TableChange{Before: table(7, "shop.orders", id, note), After: table(9, "shop.orders", id, note), Emptied: true}),
			watermark(59),
			{Kind: record.Checkpoint, TS: 69},
			ddl(70, record.TableChange{Before: table(9, "shop.orders", id, note), After: table(9, "shop.orders", id, note), Emptied: true, Snapshot: true}),
			typed(row(record.Snapshot, 9, "d", 72, "5", "ingested")),
			{Kind: record.SnapshotFinished},
			watermark(80),
		}
	}
	p := &play{first: &record.Stream{Via: record.Direct, Began: 100, Ended: 150, Events: events()}}
	p.second = &record.Stream{
		Via: record.Direct, Began: 200, Ended: 250, From: &record.Place{Event: beforeRename}, LastWatermark: 39,
		Events: append([]record.Event{
			{Kind: record.Opened, TS: 39}, {Kind: record.Tables, Tables: []*record.Definition{table(7, "shop.orders", id, note)}},
		}, events()[renameIn:]...),
	}
	p.g = &record.Generation{
		Subscription: "s", Tables: []string{"*.*", "-attic.*"}, Snapshot: true, PreviousValues: true, EarliestTS: 9, LatestTS: 11,
		Number: 1, StartTS: 10, Parts: []record.Share{{Whole: record.Ranges{{}}}}, Streams: []*record.Stream{p.first, p.second},
	}
	orders, outside, items, truncated := table(7, "shop.orders", id, note), table(8, "attic.items", id), table(8, "shop.items", id), table(9, "shop.orders", id, note)
	write := func(id int64, key string, ts uint64, c cells) record.RowWrite {
		return record.RowWrite{ID: id, Key: []byte(key), StartTS: ts - 1, CommitTS: ts, Cells: c, Unfed: id == 9}
	}
	p.History = &record.History{
		Generations: []*record.Generation{p.g}, EndTS: 75,
		Schemas: []record.Schema{
			{TS: 2, Tables: []*record.Definition{table(7, "shop.orders", id), outside}},
			{TS: 30, Tables: []*record.Definition{orders, outside}},
			{TS: 40, Tables: []*record.Definition{orders, items}},
			{TS: 50, Tables: []*record.Definition{truncated, items}},
			{TS: 60, Tables: []*record.Definition{truncated, items}, Importing: []int64{9}},
			{TS: 70, Tables: []*record.Definition{truncated, items}, Refilled: []int64{9}},
		},
		RowWrites: []record.RowWrite{
			write(7, "a", 5, cells{1: "1"}), write(7, "cold", 5, cells{1: "9"}), write(7, "a", 20, cells{1: "2"}), write(8, "c", 25, cells{1: "4"}),
			write(7, "b", 35, cells{1: "3", 2: "new"}), write(7, "a", 35, nil), write(7, "b", 55, cells{1: "3", 2: "late"}), write(9, "d", 65, cells{1: "5", 2: "ingested"}),
		},
	}
	return typedPlay{p}
}

func (p typedPlay) event(i int) *record.Event        { return &p.first.Events[i] }
func (p typedPlay) row(i int) *record.TypedRow       { return &p.event(i).TypedRows[0] }
func (p typedPlay) change(i int) *record.TableChange { return &p.event(i).TableChanges[0] }
func (p typedPlay) lose(i int)                       { *p.event(i) = record.Event{Kind: record.Heartbeat} }
func (p typedPlay) swap(i, j int)                    { *p.event(i), *p.event(j) = *p.event(j), *p.event(i) }

func TestCorrectTablesPass(t *testing.T) {
	for _, v := range newTypedPlay().check() {
		t.Error(v)
	}
}

func TestPlantedFaultsOfTablesAreFound(t *testing.T) {
	for name, c := range map[string]struct {
		want  verify.Promise
		plant func(typedPlay)
	}{
		"no list of tables":                 {verify.Schemas, func(p typedPlay) { p.lose(listing) }},
		"a list with a wrong type":          {verify.Schemas, func(p typedPlay) { p.event(listing).Tables[0].Columns[0].Type = "BIGINT" }},
		"a replay under the latest schema":  {verify.Schemas, func(p typedPlay) { p.second.Events[listing].Tables[0].ID = 9 }},
		"a lost schema change":              {verify.Schemas, func(p typedPlay) { p.lose(truncate) }},
		"a row ahead of its schema":         {verify.Schemas, func(p typedPlay) { p.swap(addColumn, insertAndDelete) }},
		"no checkpoint before a DDL":        {verify.Schemas, func(p typedPlay) { p.lose(beforeAddColumn) }},
		"a scan for an added column":        {verify.Schemas, func(p typedPlay) { p.change(addColumn).Snapshot = true }},
		"a wrong definition before":         {verify.Schemas, func(p typedPlay) { p.change(addColumn).Before.Name = "items" }},
		"a wrong column":                    {verify.Genuine, func(p typedPlay) { p.row(insertAndDelete).Values[1] = record.Null }},
		"an old row with no default":        {verify.Genuine, func(p typedPlay) { p.event(insertAndDelete).TypedRows[1].Values[1] = record.Null }},
		"an insert as an update":            {verify.Genuine, func(p typedPlay) { p.row(insertAndDelete).Op = record.Update }},
		"a wrong start_ts":                  {verify.Genuine, func(p typedPlay) { p.row(update).StartTS-- }},
		"a row of a table that is left out": {verify.Genuine, func(p typedPlay) { p.swap(insertAndDelete, renamedRows) }},
		"a wrong old row":                   {verify.Previous, func(p typedPlay) { p.row(update).Previous[0] = "2" }},
		"a lost change":                     {verify.Complete, func(p typedPlay) { p.lose(update) }},
		"a change before its snapshot row":  {verify.Ordered, func(p typedPlay) { p.swap(firstSnapshot, update) }},
		"a repeat":                          {verify.Replay, func(p typedPlay) { p.event(update).TypedRows = slices.Repeat(p.event(update).TypedRows, 2) }},
		"an unannounced scan":               {verify.Snapshot, func(p typedPlay) { p.change(renameIn).Snapshot = false }},
		"a lost snapshot row":               {verify.Replica, func(p typedPlay) { p.event(firstSnapshot).TypedRows = p.event(firstSnapshot).TypedRows[:1] }},
		"a wrong added value":               {verify.Replica, func(p typedPlay) { p.change(addColumn).After.Columns[1].Added = record.Null }},
		"a rename that brings no rows":      {verify.Replica, func(p typedPlay) { p.lose(renamedRows) }},
		"a replay that brings no rows":      {verify.Replica, func(p typedPlay) { p.second.Events[3].TypedRows = nil }},
		"a truncate that empties nothing":   {verify.Replica, func(p typedPlay) { p.change(truncate).Emptied = false }},
		"an import that brings no rows":     {verify.Replica, func(p typedPlay) { p.lose(importedRows) }},
		"a watermark during an import":      {verify.Unfed, func(p typedPlay) { p.event(duringImport).Watermark = 69 }},
		"a late import that is never mended": {verify.Replica, func(p typedPlay) {
			p.Labelled, p.Schemas = []int64{9}, p.Schemas[:4]
			p.lose(importEnds)
			p.lose(importedRows)
		}},
		"a clear that lists too many ids": {verify.Replica, func(p typedPlay) {
			*p.event(beforeImport) = record.Event{Kind: record.Clear, Keys: new(record.Share), IDs: []int64{8}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTypedPlay()
			c.plant(p)
			if found := p.check(); !slices.ContainsFunc(found, func(v verify.Violation) bool { return v.Promise == c.want }) {
				t.Errorf("want a violation of %s, got %v", c.want, found)
			}
		})
	}
}

func TestARefillOwesANewCopyOfTablesItsOlderRowsToo(t *testing.T) {
	refilled := func() *play {
		p := newTypedPlay()
		p.g.Deleted, p.g.LostEtcd, p.g.Keys = true, true, record.Ranges{{}}
		p.g.Acks = []record.Ack{{Place: record.Place{Stream: 1, Event: len(p.second.Events) - 1}, Began: 260, Ended: 270, Confirmed: true}}
		g := p.follow(10, record.Event{Kind: record.Opened, TS: 80, Edition: 86, Snapshot: true},
			record.Event{Kind: record.Tables, Tables: []*record.Definition{p.change(renameIn).After, p.change(importEnds).After}},
			*p.event(renamedRows), *p.event(importedRows), record.Event{Kind: record.SnapshotFinished}, watermark(90))
		g.Number, g.Edition, g.LostTS, g.Snapshot, g.Tables = 1, 86, 85, true, p.g.Tables
		g.Restores = &record.Export{Period: record.Period{Began: 300, Ended: 310}}
		return p.play
	}
	checkVariations(t, refilled, []variation{
		{"the row comes", "", func(*play) {}},
		{"it does not", verify.Replica, func(p *play) { p.Generations[1].Streams[0].Events[2].TypedRows = nil }},
	})
}
