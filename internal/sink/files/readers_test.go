package files

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func parquetFixture(t *testing.T, params string) fixture {
	return fixture{t, sinktest.Environment(t, nil), sinktest.Parse(t, Parse, "file:orders?format=parquet&"+params).(*files)}
}

// duckDB runs a query after the manual's rows.sql. Like a shell's user, it goes on after errors.
func (f fixture) duckDB(query string) (string, error) {
	const script = ".bail off\nSET threads = 2; SET memory_limit = '2GB'; SET temp_directory = ''; SET VARIABLE place = '%s/orders';\n.read ../../../examples/duckdb/rows.sql\n%s;"
	duckdb := exec.Command(testtool.Find(f.T, "duckdb"), "-list", "-noheader")
	duckdb.Stdin = strings.NewReader(fmt.Sprintf(script, f.env.FileDir, query))
	out, err := duckdb.CombinedOutput()
	return strings.Join(strings.Fields(string(out)), " "), err
}

func (f fixture) expectFromDuckDB(query, want string) {
	f.Helper()
	if got, err := f.duckDB(query); err != nil || got != want {
		f.Errorf("DuckDB gives %q and %v, want %q", got, err, want)
	}
}

var whole = destination.Checkpoint{Watermark: 1}

// Spark skips a page whose bounds say that it cannot have the value.
func TestAPagesBoundsHoldForBytesThatCannotBeRoundedUp(t *testing.T) {
	f, ones := parquetFixture(t, ""), append(bytes.Repeat([]byte{0xff}, 40), 1)
	w := f.open(1)
	must(t, w.Write(slices.Values([]change.Change{{Key: ones, Value: ones, PreviousValue: ones}})), w.Flush(whole))
	data, err := os.ReadFile(filepath.Join(f.env.FileDir, "orders", w.last.Files[0].Path))
	must(t, err)
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	must(t, err)
	for _, column := range []int{keyColumn, valueColumn, previousColumn} {
		if column != keyColumn && file.Metadata().RowGroups[0].Columns[column].ColumnIndexOffset == 0 {
			continue // With no index at all, no page is skipped.
		}
		if index := file.ColumnIndexes()[column]; bytes.Compare(index.MinValues[0], ones) > 0 || bytes.Compare(index.MaxValues[0], ones) < 0 {
			t.Errorf("column %d is said to lie between %x and %x", column, index.MinValues[0], index.MaxValues[0])
		}
	}
}

func TestNoJSONMakesAPlaceUnreadable(t *testing.T) {
	f, part := parquetFixture(t, "key-format=json&value-format=json"), sinktest.Part(1)
	refused := sinktest.PassRefused(&part)
	w := sinktest.Open(t, f.sink, f.env, part)
	must(t, w.Write(sinktest.Changes(
		`1="\ud83d\ude00"`, `2="\\ud83d"`, `3=[1e999,"\u0000","\"\uffff"]`, "4="+strings.Repeat("[", 9000)+strings.Repeat("]", 9000),
		`5="\ud83d"`, `6="\ude00\ud83d"`, `7="\ud83d\u0041"`, `8={"\uD83D\\ude00":1}`, `"\ud83d"=9`)))
	mend := change.Change{Key: []byte("5"), Value: []byte("5"), PreviousValue: []byte(`"\ud83d"`), CommitTS: 20}
	must(t, w.Write(slices.Values([]change.Change{mend})), w.Flush(whole))
	if got := strings.Join(refused(), " "); got != `"\ud83d" 5 6 7 8` {
		t.Errorf("%s were refused", got)
	}
	f.expectFromDuckDB("SELECT key FROM partial_rows WHERE length(value) > 0 ORDER BY key; SELECT max(previous_value) IS NULL FROM changes", "1 2 3 4 5 true")
}

func TestDuckDBReadsPastAClearOfVeryManyRanges(t *testing.T) {
	f := parquetFixture(t, "key-format=text")
	var ranges []keys.Range
	for i := range 200_000 {
		ranges = append(ranges, keys.Prefix(fmt.Appendf(nil, "%s/%06d/", strings.Repeat("t", 50), i)))
	}
	w := f.open(1)
	w.Begin(1)
	must(t, w.Write(sinktest.Changes("kept=1", ranges[7].Start+"=1")), w.Flush(whole))
	w.Begin(2)
	must(t, w.Clear(keys.Share{Ranges: keys.NewSet(ranges...)}, 0), w.Flush(whole))
	f.expectFromDuckDB("SELECT key FROM rows", "kept")
}

func TestAReaderLearnsWhichKeysWereLeftOut(t *testing.T) {
	f, part := parquetFixture(t, "key-format=text&value-format=json"), sinktest.Part(1)
	sinktest.PassRefused(&part)
	w := sinktest.Open(t, f.sink, f.env, part)
	w.Begin(1)
	must(t, w.Write(sinktest.Changes("a=1", "b=1", "c=1", "a={", "b={", "b=2", "d={", "d")), w.Flush(whole))
	const query = "SELECT key || '=' || value::VARCHAR FROM rows ORDER BY key; FROM left_out; SELECT DISTINCT typeof(value) FROM rows"
	f.expectFromDuckDB(strings.ReplaceAll(query, "rows", "partial_rows"), "b=2 c=1 a JSON")
	if got, err := f.duckDB("FROM rows"); err == nil || !strings.Contains(got, "view left_out") {
		t.Errorf("without a row, DuckDB gives %q and %v", got, err)
	}
	w.Begin(2)
	must(t, w.Clear(keys.Share{Ranges: keys.NewSet(keys.Prefix([]byte("a")))}, 0), w.Flush(whole))
	f.expectFromDuckDB(query, "b=2 c=1 JSON")
}

func TestDuckDBFindsTheRowsHoweverThePlaceIsSpelled(t *testing.T) {
	f := parquetFixture(t, "key-format=text")
	f.env.FileDir = filepath.Join(f.env.FileDir, "key=7", "epoch=x")
	must(t, os.MkdirAll(f.env.FileDir, 0o700))
	w := f.open(1)
	must(t, w.Write(sinktest.Changes("k=1")), w.Flush(whole))
	for _, scheme := range []string{"", "file://"} {
		f.env.FileDir = scheme + f.env.FileDir
		f.expectFromDuckDB("SELECT key FROM rows", "k")
	}
}
