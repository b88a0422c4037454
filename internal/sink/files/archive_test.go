package files

import (
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func truncation(before, after *fairfeedv1.Table) *fairfeedv1.TableChange {
	return &fairfeedv1.TableChange{Before: before, After: after, Emptied: true, Removal: fairfeedv1.TableChange_TRUNCATE}
}

func drop(table *fairfeedv1.Table) *fairfeedv1.TableChange {
	return &fairfeedv1.TableChange{Before: table, Emptied: true, Removal: fairfeedv1.TableChange_DROP}
}

// The partition's files have its former table's column ids.
func TestAnArchivesExchangedRowsStayWithTheirTable(t *testing.T) {
	partitioned := func(id int64) *fairfeedv1.Table {
		table := sinktest.Table(1, "t")
		table.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: id}}}
		return table
	}
	f, part := parquetFixture(t, ""), tablesPart(t, 1, 1<<30)
	part.Skips.Delete = true
	w := f.openTables(part, partitioned(2), sinktest.Table(3, "stage"))
	must(t, w.writeRows(sinktest.Row(2, 1, "left", 2), sinktest.Row(3, 2, "came", 2)), w.Flush(whole))
	changes := []*fairfeedv1.TableChange{
		{Before: partitioned(2), After: partitioned(3), Snapshot: true}, {Before: sinktest.Table(3, "stage"), After: sinktest.Table(2, "stage"), Snapshot: true},
	}
	must(t, w.Define(destination.Schema{TS: 3, Changes: changes, Decoder: sinktest.Listing(changes[0].After, changes[1].After).Decoder}), w.Flush(whole))
	must(t, w.writeRows(sinktest.Row(3, 2, "came", 3)), w.Flush(whole))
	f.expectFromDuckDB("FROM table_rows('shop', 't') ORDER BY ALL; FROM table_rows('shop', 'stage')", "1|left 2|came 2|came")
}

func TestReadersGiveTheRowsThatAnArchiveKeeps(t *testing.T) {
	t.Parallel()
	keyless := func(id int64) *fairfeedv1.Table {
		table := sinktest.Table(id, "keyless")
		table.Indexes, table.Handle, table.Columns = nil, fairfeedv1.Table_ROW_ID, table.Columns[1:]
		return table
	}
	other := sinktest.Table(8, "again")
	other.Columns[1].Name = "remark"
	tables := []*fairfeedv1.Table{sinktest.Table(1, "t"), sinktest.Table(2, "gone"), keyless(3), sinktest.Table(4, "again")}
	for name, test := range map[string]struct {
		skips           sinkkind.Skips
		duckDB, inSpark string
	}{
		"both": {
			sinkkind.Skips{Truncate: true, Drop: true},
			"again gone keyless t 1|kept 2|new 1|dropped first second 1|NULL|former 2|latter|NULL",
			"again=1|None|former,2|latter|None gone=1|dropped keyless=first,second t=1|kept,2|new",
		},
		"drop": {sinkkind.Skips{Drop: true}, "again gone keyless t 2|new 1|dropped second 1|NULL|former 2|latter|NULL", ""},
	} {
		t.Run(name, func(t *testing.T) {
			f, part := parquetFixture(t, ""), tablesPart(t, 1, 1<<30)
			part.Skips = test.skips
			w := f.openTables(part, tables...)
			must(t, w.writeRows(sinktest.Row(1, 1, "kept", 2), sinktest.Row(1, 2, "old", 2), sinktest.Row(2, 1, "dropped", 2),
				sinktest.Row(3, 1, "first", 2), sinktest.Row(4, 1, "former", 2)), w.Flush(whole))
			var tracker row.Tracker
			tracker.List(tables, true)
			for i, c := range []*fairfeedv1.TableChange{
				truncation(tables[0], sinktest.Table(5, "t")), drop(tables[1]), truncation(tables[2], keyless(7)), drop(tables[3]), {After: other},
			} {
				changes := []*fairfeedv1.TableChange{c}
				tracker.Change(changes)
				must(t, w.Define(destination.Schema{TS: uint64(3 + i), Changes: changes, Decoder: tracker.Current()}), w.Flush(whole))
			}
			must(t, w.writeRows(sinktest.Row(5, 2, "new", 20), sinktest.Row(7, 1, "second", 20), sinktest.Row(8, 2, "latter", 20)), w.Flush(whole))
			query := "SELECT name FROM tables ORDER BY ALL;"
			for _, table := range []string{"t", "gone", "keyless", "again"} {
				query += "FROM table_rows('shop', '" + table + "') ORDER BY ALL;"
			}
			f.expectFromDuckDB(query, test.duckDB)
			if test.inSpark == "" {
				return
			}
			if output, err := f.spark("all_rows.py"); err != nil || !strings.Contains(output, test.inSpark+"\n") {
				t.Errorf("Spark ended with %v, and printed:\n%s", err, output[max(0, len(output)-3000):])
			}
		})
	}
}
