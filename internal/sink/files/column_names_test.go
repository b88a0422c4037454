package files

import (
	"encoding/binary"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// madeUpNames are those that the readers and their engines make up, and that no word of a reader spells.
const madeUpNames = `c1 c2 c3 c2000000001 c2000000002 c2000000004 _fairfeed_1 _fairfeed_2 _fairfeed_1_ _fairfeed_2000000002 _fairfeed_op_
	_c0 col1 column0 _metadata _tmp_metadata_row_index _corrupt_record rowid file_row_number file_index a.b #1 0 1`

// placeWithNames has the tables lower and upper, with columns of those names in that case. It returns the row whose id is 1.
func placeWithNames(t *testing.T, names []string) (_ fixture, want string) {
	const integer, text = 8, 2 // in TiDB's first row format
	f, lower, upper := parquetFixture(t, ""), sinktest.Table(1, "lower"), sinktest.Table(2, "upper")
	lower.Columns, upper.Columns, want = lower.Columns[:1], upper.Columns[:1], "1"
	var value []byte
	for i, name := range names {
		// No column has its name's number for an id, and only the key is a number.
		id, cell := int64(100+i), fmt.Sprint("v", i)
		lower.Columns = append(lower.Columns, &fairfeedv1.Column{Id: id, Name: name, Type: fairfeedv1.Column_TEXT})
		upper.Columns = append(upper.Columns, &fairfeedv1.Column{Id: id, Name: strings.ToUpper(name), Type: fairfeedv1.Column_TEXT})
		value = append(binary.AppendVarint(append(binary.AppendVarint(append(value, integer), id), text), int64(len(cell))), cell...)
		want += "|" + cell
	}
	var rows []change.Change
	for _, table := range []int64{1, 2} {
		for _, id := range []int64{1, 2, 3} {
			row := sinktest.Row(table, id, "", uint64(5-id))
			row.Value = value
			rows = append(rows, row)
		}
	}
	w := f.openTables(tablesPart(t, 1, 1<<30), lower, upper)
	// The clear has the readers hash each key. It spares the newest row.
	must(t, w.ClearTables(keys.Share{HashedRanges: keys.Set{keys.Everything}, Parts: 1}, nil, 4), w.writeRows(rows...), w.Flush(whole))
	return f, want
}

func TestNoColumnsNameMisleadsDuckDB(t *testing.T) {
	t.Parallel()
	reader, err := os.ReadFile("../../../examples/duckdb/rows.sql")
	must(t, err)
	words := append(regexp.MustCompile(`\w+`).FindAllString(strings.ToLower(string(reader)), -1), strings.Fields(madeUpNames)...)
	slices.Sort(words)
	f, want := placeWithNames(t, slices.DeleteFunc(slices.Compact(words), func(word string) bool { return word == "id" }))
	f.expectFromDuckDB("FROM table_rows('shop', 'lower'); FROM table_rows('shop', 'upper') ORDER BY id LIMIT 2", want+" "+want)
}

func TestNoColumnsNameMisleadsSpark(t *testing.T) {
	t.Parallel()
	f, want := placeWithNames(t, strings.Fields(madeUpNames+" _fairfeed_op _fairfeed_key epoch rank first last part parts clear_epoch before_ts"))
	output, err := f.spark("print_rows.py")
	if err != nil || !strings.Contains(output, "lower "+want+" .") || !strings.Contains(output, "upper "+want+" .") {
		t.Errorf("Spark ended with %v, and printed:\n%s", err, output[max(0, len(output)-3000):])
	}
}
