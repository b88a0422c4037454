package iceberg

import (
	"fmt"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestNewDecimalsAreStoredAsSpecifiedAndOldOnesAsTheyWere(t *testing.T) {
	for digits, want := range map[uint32]string{1: "INT32 32", 9: "INT32 32", 10: "INT64 64", 18: "INT64 64", 19: "9", 21: "9", 22: "10", 33: "14", 34: "15", 38: "16"} {
		column := &fairfeedv1.Column{Id: 1, Name: "d", Type: fairfeedv1.Column_DECIMAL, Length: &digits, Scale: new(uint32(0))}
		table := &fairfeedv1.Table{Columns: []*fairfeedv1.Column{column}}
		fresh, _ := layout{}.evolve(table)
		stored := fresh.columns(table)[0].Node.Type()
		if got := fmt.Sprint(stored.Kind(), " ", stored.Length()); got != want && got != fmt.Sprint(parquet.FixedLenByteArray, " ", want) {
			t.Errorf("%d digits are stored as %s", digits, got)
		}
		released := layout{Fields: slices.Clone(fresh.Fields), LastID: fresh.LastID}
		released.Fields[0].Digits = 0
		for _, l := range []layout{fresh, released} {
			if next, fits := l.evolve(table); !fits || !slices.Equal(next.Fields, l.Fields) {
				t.Errorf("%v becomes %v", l, next)
			}
		}
		digests := map[any]bool{}
		for _, sign := range []string{"", "-"} {
			column.OriginalDefault = new(sign + "99999999999999999999999999999999999999"[:digits])
			value, err := row.Added(column)
			must(t, err)
			for _, l := range []layout{fresh, released} {
				digests[entryOf(table, newRowConverter(table, l).convert(nil, []row.Value{value}), new([]byte)).Digest] = true
			}
		}
		if len(digests) != 2 {
			t.Errorf("two values of %d digits have %d digests", digits, len(digests))
		}
	}
}
