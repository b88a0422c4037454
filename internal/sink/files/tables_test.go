package files

import (
	"fmt"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func tablesPart(t testing.TB, session uint64, diskBytes int64) destination.Part {
	part := sinktest.Part(session)
	part.Tables, part.Disk = true, scratch.Open(t.TempDir(), diskBytes)
	return part
}

func (f fixture) openTables(part destination.Part, tables ...*fairfeedv1.Table) *tableWriter {
	w := sinktest.Open(f, f.sink, f.env, part).(*tableWriter)
	w.Begin(1)
	must(f, w.Define(sinktest.Listing(tables...)))
	return w
}

func (t *tableWriter) writeRows(rows ...change.Change) error { return t.Write(slices.Values(rows)) }

func TestMixedRowsOfManyTablesMakeOneFileForEach(t *testing.T) {
	const tableCount, rowsEach = 50, 200
	var tables []*fairfeedv1.Table
	var rows []change.Change
	for i := range int64(tableCount) {
		tables = append(tables, sinktest.Table(i+1, fmt.Sprint("t", i+1)))
	}
	for i := range int64(tableCount * rowsEach) {
		rows = append(rows, sinktest.Row(i%tableCount+1, i/tableCount%100, fmt.Sprintf("%01000d", i), uint64(i+2)))
	}
	for _, diskBytes := range []int64{1 << 30, 0} {
		f, part := parquetFixture(t, ""), tablesPart(t, 1, diskBytes)
		w := f.openTables(part, tables...)
		must(t, w.writeRows(rows...), w.Flush(whole))
		if files := len(w.last.Files); diskBytes > 0 && files != tableCount {
			t.Errorf("%d tables have %d files", tableCount, files)
		}
		f.expectFromDuckDB("SELECT count(*), min(note::INT), max(note::INT) FROM table_rows('shop', 't7')", "100|5006|9956")
	}
}

func TestNoNameOrTextMakesATableUnreadable(t *testing.T) {
	names := []string{"../../up", "_hidden", "a*[b]?", "x=1", "it's 100%", strings.Repeat("𠀀", 64)}
	f, query := parquetFixture(t, ""), ""
	var tables []*fairfeedv1.Table
	var rows []change.Change
	for i, name := range names {
		table := sinktest.Table(int64(i+1), name)
		table.Columns[1].Name = []string{"_fairfeed_op", "filename", "path", "epoch", "version", `a "b".c`}[i]
		tables, rows = append(tables, table), append(rows, sinktest.Row(table.Id, 1, "caf\xe9", 2))
		query += fmt.Sprintf("FROM table_rows('shop', '%s');", strings.ReplaceAll(name, "'", "''"))
	}
	w := f.openTables(tablesPart(t, 1, 1<<30), tables...)
	must(t, w.writeRows(rows...), w.Flush(whole))
	f.expectFromDuckDB(query, strings.TrimSpace(strings.Repeat("1|café ", len(names))))
	f.expectFromDuckDB("SELECT _fairfeed_exact FROM read_parquet(getvariable('place') || '/tables/shop/~5fhidden/*/*/*')", `{"filename":{"base64":"Y2Fm6Q=="}}`)
}

func TestARowThatCannotBeDecodedIsLeftOutUntilItIsWrittenAgain(t *testing.T) {
	f, part := parquetFixture(t, ""), tablesPart(t, 1, 1<<30)
	sinktest.PassRefused(&part)
	w, damaged := f.openTables(part, sinktest.Table(1, "t")), sinktest.Row(1, 1, "second", 3)
	damaged.Value = damaged.Value[:5]
	must(t, w.writeRows(sinktest.Row(1, 1, "first", 2), damaged), w.Flush(whole))
	if got, err := f.duckDB("FROM table_rows('shop', 't')"); err == nil || !strings.Contains(got, "view left_out") {
		t.Errorf("without a row, DuckDB gives %q and %v", got, err)
	}
	must(t, w.writeRows(sinktest.Row(1, 1, "third", 4)), w.Flush(whole))
	f.expectFromDuckDB("FROM table_rows('shop', 't')", "1|third")
}

func TestASuccessorRemovesTheUnlistedFilesOfEveryTable(t *testing.T) {
	f, tables := parquetFixture(t, ""), []*fairfeedv1.Table{sinktest.Table(1, "a"), sinktest.Table(2, "b")}
	dead := f.openTables(tablesPart(t, 1, 1<<30), tables...)
	must(t, dead.writeRows(sinktest.Row(1, 1, "lost", 2)), dead.collect(), dead.finishing.Wait())
	unlisted := filepath.Join(f.env.FileDir, "orders", dead.next.Files[0].Path)
	next := f.openTables(tablesPart(t, 2, 1<<30), tables...)
	must(t, next.writeRows(sinktest.Row(2, 1, "kept", 2)), next.Flush(whole))
	if _, err := os.Stat(unlisted); err == nil {
		t.Error(unlisted, "is still there")
	}
	sinktest.Fails(t, dead.Flush(whole), "files for marker 1 are gone")
	f.expectFromDuckDB("FROM table_rows('shop', 'a'); FROM table_rows('shop', 'b')", "1|kept")
}

func TestDecimalsKeepEveryDigit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text, scale := rapid.StringMatching(`-?[0-9]{1,30}(\.[0-9]{1,8})?`).Draw(t, "text"), rapid.IntRange(0, 8).Draw(t, "scale")
		digits := rapid.IntRange(1, digitsIn128Bits).Draw(t, "digits")
		want, _ := new(big.Rat).SetString(fmt.Sprint(text, "e", scale))
		fits := want.IsInt() && len(strings.TrimPrefix(want.Num().String(), "-")) <= digits
		high, low, ok := unscaled([]byte(text), digits, scale)
		got := new(big.Int).Lsh(big.NewInt(int64(high)), 64)
		if got.Add(got, new(big.Int).SetUint64(low)); ok != fits || ok && got.Cmp(want.Num()) != 0 {
			t.Fatalf("got %v and %t", got, ok)
		}
	})
}

// The last step of ALTER TABLE ... PARTITION BY does that.
func TestATableKeepsItsRowsWhenOnlyItsIDChanges(t *testing.T) {
	before, after := sinktest.Table(1, "t"), sinktest.Table(2, "t")
	before.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: 5}}}
	after.Partitioning = before.Partitioning
	f := parquetFixture(t, "")
	w := f.openTables(tablesPart(t, 1, 1<<30), before)
	must(t, w.writeRows(sinktest.Row(5, 1, "kept", 2)), w.Flush(whole))
	must(t, w.Define(destination.Schema{TS: 3, Changes: []*fairfeedv1.TableChange{{Before: before, After: after}}}), w.Flush(whole))
	f.expectFromDuckDB("FROM table_rows('shop', 't')", "1|kept")
}

func TestTablesAndTheirDefinitionsFitABucketsLimit(t *testing.T) {
	f := bucketFixture(t, "", func(_ string, size int) (int, bool) {
		if size > 20<<10 {
			return http.StatusRequestEntityTooLarge, false
		}
		return 0, false
	})
	var tables []*fairfeedv1.Table
	rows := []change.Change{sinktest.Row(1, -1, strings.Repeat("x", 40<<10), 2)}
	for id := range int64(200) {
		tables, rows = append(tables, sinktest.Table(id+1, fmt.Sprint("t", id))), append(rows, sinktest.Row(id%3+1, id, strings.Repeat("x", 500), 2))
	}
	for part := tablesPart(t, 1, 1<<30); part.Session < 20; part.Session++ {
		sinktest.PassRefused(&part)
		w := f.openTables(part, tables...)
		if w.writeRows(rows...) != nil || w.Flush(whole) != nil {
			continue
		}
		lines := 0
		for _, file := range w.last.allFiles() {
			lines += int(file.Rows)
		}
		if lines != 2*len(tables) || len(w.last.LeftOut) != 1 {
			t.Errorf("the files have %d lines, and %d rows were left out", lines, len(w.last.LeftOut))
		}
		return
	}
	t.Error("the files never fit")
}
