package files

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// history drives a writer as the pump does, and so flushes only for a DDL that does not pass.
type history struct {
	fixture
	w        *tableWriter
	tracker  row.Tracker
	ts       uint64
	departed map[int64]bool
}

func newHistory(t *testing.T, skips sinkkind.Skips, tables ...*fairfeedv1.Table) *history {
	h, part := &history{fixture: parquetFixture(t, ""), ts: 1}, tablesPart(t, 1, 1<<30)
	part.Skips = skips
	h.w = h.openTables(part, tables...)
	h.tracker.List(tables, true)
	h.flush()
	return h
}

func (h *history) flush() { must(h.T, h.w.Flush(whole)) }

func (h *history) write(rows ...change.Change) {
	h.ts += 2
	for i := range rows {
		rows[i].StartTS, rows[i].CommitTS = h.ts-1, h.ts
	}
	must(h.T, h.w.writeRows(rows...))
}

func (h *history) ddl(changes ...*fairfeedv1.TableChange) {
	if !h.w.Passes(changes) {
		h.flush()
	}
	h.ts++
	h.tracker.Change(changes)
	must(h.T, h.w.Define(destination.Schema{TS: h.ts, Changes: changes, Decoder: h.tracker.Current(), Departed: h.departed}))
}

// expectFromBoth takes each table as all_rows.py prints it.
func (h *history) expectFromBoth(want ...string) {
	h.Helper()
	h.flush()
	var names []string
	for _, table := range want {
		name, rows, _ := strings.Cut(table, "=")
		names = append(names, name)
		h.expectFromDuckDB("FROM table_rows('shop', '"+name+"') ORDER BY ALL", strings.NewReplacer(",", " ", "None", "NULL").Replace(rows))
	}
	h.expectFromDuckDB("SELECT name FROM tables ORDER BY ALL", strings.Join(names, " "))
	if output, err := h.spark("all_rows.py"); err != nil || !strings.Contains(output, strings.Join(want, " ")+"\n") {
		h.Errorf("Spark ended with %v, and printed:\n%s", err, output[max(0, len(output)-3000):])
	}
}

func edited(table *fairfeedv1.Table, edit func(*fairfeedv1.Table)) *fairfeedv1.Table {
	table = proto.CloneOf(table)
	edit(table)
	return table
}

func rename(table *fairfeedv1.Table, name string) *fairfeedv1.TableChange {
	return &fairfeedv1.TableChange{Before: table, After: edited(table, func(t *fairfeedv1.Table) { t.Name = name })}
}

func noted(table, id int64, note string) change.Change { return sinktest.Row(table, id, note, 2) }

// inColumn moves a row's note to the column with another id.
func inColumn(id byte, c change.Change) change.Change {
	c.Value = slices.Concat(c.Value[:1], []byte{2 * id}, c.Value[2:])
	return c
}

func TestReadersLoseNoRowOrValueOfAnArchive(t *testing.T) {
	t.Parallel()
	byNote := edited(sinktest.Table(7, "exact"), func(t *fairfeedv1.Table) {
		t.Handle, t.Columns, t.Indexes[0].Parts[0].Column = fairfeedv1.Table_ROW_ID, t.Columns[1:], "note"
	})
	keyless := edited(byNote, func(t *fairfeedv1.Table) {
		t.Id, t.Name, t.Indexes = 8, "keyless", nil
		t.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: 9}}}
	})
	tables := []*fairfeedv1.Table{
		sinktest.Table(1, "replaced"), sinktest.Table(2, "next"), sinktest.Table(3, "swapped"), sinktest.Table(4, "shadow"),
		sinktest.Table(5, "converted"), sinktest.Table(6, "withheld"), byNote, keyless, sinktest.Table(11, "undone"),
	}
	h := newHistory(t, sinkkind.Skips{Truncate: true, Drop: true}, tables...)
	h.write(noted(2, 1, "new"), noted(2, 2, "new"), noted(4, 1, "new"), noted(5, 1, "kept"), noted(5, 2, "old"), noted(6, 1, "kept"), noted(6, 2, "old"),
		noted(7, 1, "é"), noted(7, 2, "\xe9"), noted(9, 1, "moved"))
	h.write(noted(1, 1, "late"), noted(1, 3, "kept"), noted(3, 1, "late"),
		change.Change{Op: fairfeedv1.Change_DELETE, Key: noted(1, 2, "").Key, PreviousValue: noted(1, 2, "late").Value})
	h.flush()

	out := rename(tables[2], "swapped_old")
	h.ddl(out, rename(tables[3], "swapped"))
	h.ddl(drop(out.After))
	h.ddl(drop(tables[0]))
	h.ddl(rename(tables[1], "replaced"))

	converted := edited(tables[4], func(t *fairfeedv1.Table) { t.Columns[1].Id = 3 })
	h.ddl(&fairfeedv1.TableChange{Before: tables[4], After: converted, Emptied: true, Snapshot: true})
	h.write(inColumn(3, noted(5, 2, "new")))
	split := edited(keyless, func(t *fairfeedv1.Table) { t.Partitioning.Partitions[0].Id = 10 })
	h.ddl(&fairfeedv1.TableChange{Before: keyless, After: split, Emptied: true, Snapshot: true})
	h.write(noted(10, 1, "moved"))
	h.ddl(&fairfeedv1.TableChange{Before: tables[8], After: edited(tables[8], func(t *fairfeedv1.Table) { t.Columns[1].Id = 3 }), Emptied: true, Snapshot: true})
	h.write(inColumn(3, noted(11, 1, "later")))
	h.flush()

	h.w.Begin(2)
	listing := sinktest.Listing(rename(tables[1], "replaced").After, rename(tables[3], "swapped").After, converted, byNote, split, tables[8],
		edited(tables[5], func(t *fairfeedv1.Table) { t.Columns = t.Columns[:1] }))
	listing.TS = h.ts - 3 // It goes back to before the last conversion.
	must(t, h.w.Define(listing), h.w.ClearTables(keys.Share{Ranges: row.Ranges([]int64{6})}, []int64{6}, h.ts))
	h.write(noted(6, 2, "secret"))
	h.expectFromBoth("converted=1|kept,2|new", "exact=é,é", "keyless=moved", "keyless_archived=moved", "replaced=1|new,2|new,3|kept",
		"swapped=1|new", "swapped_old=1|late", "undone=1|later", "withheld=1|kept,2|None")
}

func TestTheRowsOfATablesFormerIDOutlastTheNextTableOfItsName(t *testing.T) {
	t.Parallel()
	first, truncated, again := sinktest.Table(1, "log"), sinktest.Table(2, "log"), sinktest.Table(6, "rotated")
	left, skipped := sinktest.Table(4, "out"), sinktest.Table(7, "skipped")
	h := newHistory(t, sinkkind.Skips{Truncate: true}, first, left, skipped)
	h.write(noted(1, 1, "kept"), noted(4, 1, "left"), noted(7, 1, "passed"))
	h.flush()
	h.ddl(truncation(first, truncated))
	h.ddl(rename(truncated, "rotated"))
	h.ddl(&fairfeedv1.TableChange{After: sinktest.Table(3, "log")})
	h.write(noted(3, 1, "new"), noted(2, 2, "later"))
	h.ddl(truncation(rename(truncated, "rotated").After, again))
	h.ddl(rename(again, "older"), rename(sinktest.Table(3, "log"), "rotated"))
	h.departed = map[int64]bool{4: true}
	h.ddl(&fairfeedv1.TableChange{Before: left, Emptied: true}, &fairfeedv1.TableChange{After: sinktest.Table(5, "out")})
	h.write(noted(5, 1, "new"))
	h.flush()

	h.w.Begin(2)
	listing := sinktest.Listing(sinktest.Table(6, "older"), sinktest.Table(3, "rotated"), sinktest.Table(5, "out"), sinktest.Table(8, "skipped"))
	listing.TS, listing.Departed = h.ts+1, map[int64]bool{4: true, 7: true}
	must(t, h.w.Define(listing))
	h.write(noted(8, 1, "new"))
	h.flush()

	h.w.Begin(3)
	listing = sinktest.Listing(sinktest.Table(6, "older"), sinktest.Table(3, "rotated"), sinktest.Table(9, "out"), sinktest.Table(8, "skipped"))
	listing.TS, listing.Unseen = h.ts+1, true
	must(t, h.w.Define(listing))
	h.write(noted(9, 1, "last"))
	h.expectFromBoth("older=1|kept,2|later", "out=1|last", "out_archived_4=1|left", "out_archived_5=1|new", "rotated=1|new", "skipped=1|new", "skipped_archived_7=1|passed")
}

func TestAReplayLeavesADepartedTablesFilesAside(t *testing.T) {
	t.Parallel()
	first, truncated, next := sinktest.Table(1, "log"), sinktest.Table(2, "log"), sinktest.Table(3, "log")
	h := newHistory(t, sinkkind.Skips{Truncate: true}, first)
	h.write(noted(1, 1, "kept"))
	h.ddl(truncation(first, truncated))
	before := h.ts
	for epoch := range uint64(2) {
		h.departed = map[int64]bool{2: true}
		h.ddl(&fairfeedv1.TableChange{Before: truncated, Emptied: true}, &fairfeedv1.TableChange{After: next})
		h.write(noted(3, 1, "new"))
		h.flush()
		if h.ddl(rename(next, "renamed")); epoch == 0 {
			h.flush()
			h.w.Begin(2)
			listing := sinktest.Listing(truncated)
			listing.TS, h.ts = before, before
			h.tracker.List(listing.Listed, true)
			must(t, h.w.Define(listing))
		}
	}
	h.expectFromBoth("log_archived_2=1|kept", "renamed=1|new")
}

func TestRowsWithNoKeyThatASkippedDDLHasMovedAreReadApart(t *testing.T) {
	t.Parallel()
	keyless := func(id int64, name string) *fairfeedv1.Table {
		return edited(sinktest.Table(id, name), func(t *fairfeedv1.Table) {
			t.Handle, t.Columns, t.Indexes = fairfeedv1.Table_ROW_ID, t.Columns[1:], nil
		})
	}
	h := newHistory(t, sinkkind.Skips{Truncate: true}, keyless(1, "moved"), keyless(2, "seen"))
	h.write(noted(1, 1, "live"), noted(2, 1, "kept"))
	h.ddl(truncation(keyless(2, "seen"), keyless(3, "seen")))
	h.flush()
	h.w.Begin(2)
	listing := sinktest.Listing(keyless(4, "moved"), keyless(3, "seen"))
	listing.TS = h.ts + 1
	must(t, h.w.Define(listing))
	h.write(noted(4, 1, "live"))
	h.expectFromBoth("moved=live", "moved_archived=live", "seen=kept")
}

func TestTheRowsOfAFormerKeyAreReadApart(t *testing.T) {
	t.Parallel()
	first, truncated := sinktest.Table(1, "t"), sinktest.Table(2, "t")
	h := newHistory(t, sinkkind.Skips{Truncate: true}, first)
	h.write(noted(1, 1, "kept"))
	h.ddl(truncation(first, truncated))
	h.write(noted(2, 1, "live"))
	h.ddl(&fairfeedv1.TableChange{Before: truncated, After: edited(truncated, func(t *fairfeedv1.Table) {
		t.Columns[0].Name, t.Indexes[0].Parts[0].Column = "code", "code"
	})})
	h.expectFromBoth("t=1|live", "t_archived=1|kept")
}

func TestReadersGiveAnAddedColumnsDefaultToTheRowsOfItsOwnMarker(t *testing.T) {
	t.Parallel()
	table := sinktest.Table(1, "t")
	h := newHistory(t, sinkkind.Skips{}, table)
	h.write(noted(1, 1, "before"))
	h.ddl(&fairfeedv1.TableChange{Before: table, After: edited(table, func(t *fairfeedv1.Table) {
		t.Columns = append(t.Columns, &fairfeedv1.Column{Id: 3, Name: "currency", Type: fairfeedv1.Column_VARCHAR, OriginalDefault: new("EUR")})
	})})
	h.expectFromBoth("t=1|before|EUR")
}

func TestATableThatThePartsDefineDifferentlyIsListedAndNotRead(t *testing.T) {
	t.Parallel()
	f, table := parquetFixture(t, ""), sinktest.Table(1, "t")
	for number, defined := range []*fairfeedv1.Table{table, edited(table, func(t *fairfeedv1.Table) { t.Columns = t.Columns[:1] })} {
		part := tablesPart(t, 1, 1<<30)
		part.Number, part.Count = number, 2
		must(t, f.openTables(part, defined).Flush(whole))
	}
	f.expectFromDuckDB("SELECT name FROM tables", "t")
	const why = "some parts have yet to store"
	if got, err := f.duckDB("FROM table_rows('shop', 't')"); err == nil || !strings.Contains(got, why) {
		t.Errorf("DuckDB gives %q and %v", got, err)
	}
	f.expectErrorFromSpark(why)
}

func TestAPlaceStaysAnArchiveWhateverItsURISays(t *testing.T) {
	h := newHistory(t, sinkkind.Skips{Delete: true}, sinktest.Table(1, "t"))
	for number := range 2 {
		part := tablesPart(t, 2, 1<<30)
		part.Number, part.Count = number, 2
		_, err := h.sink.Open(t.Context(), h.env, part)
		sinktest.Stops(t, err, "--skip delete")
	}
}
