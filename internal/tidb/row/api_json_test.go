package row

import (
	"bytes"
	"encoding/json"
	"math"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// The library writes every field, so this also fails if Row gains one.
func TestRowsAreWrittenAsTheLibraryWould(t *testing.T) {
	float := func(kind Kind, f float64) Value { return Value{kind: kind, number: math.Float64bits(f)} }
	values := []Value{
		{}, {kind: Int, number: 1<<64 - 5}, {kind: Uint, number: math.MaxUint64}, {kind: Bit, number: 3},
		float(Float, float64(float32(0.1))), float(Float, float64(float32(3.4e38))), float(Double, 1e20), float(Double, -1e-300), float(Double, 0),
		{kind: Date, number: 2026 * 13 << 46}, {kind: DateTime, scale: 2, number: 2026 * 13 << 46}, {kind: Time, number: 1e9},
	}
	texts := []Value{
		{kind: Text, text: []byte("\"é<\n\001\\")}, {kind: Text}, {kind: Text, text: []byte("\377")}, {kind: Binary, text: []byte("a")},
		{kind: Decimal, text: []byte("-1.50")}, {kind: Enum, number: 1, text: []byte("x")},
	}
	compact := func(text []byte) string {
		var out, escaped bytes.Buffer
		if err := json.Compact(&out, text); err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		json.HTMLEscape(&escaped, out.Bytes())
		return escaped.String()
	}
	for _, r := range []*Row{
		{Table: &fairfeedv1.Table{Id: 7}, Key: []byte("k"), Op: fairfeedv1.Row_UPDATE, CommitTS: 9, Values: values, PreviousValues: texts},
		{Table: new(fairfeedv1.Table), PartitionID: 8, StartTS: 1, Op: fairfeedv1.Row_SNAPSHOT},
	} {
		var rows fairfeedv1.Rows
		if err := proto.Unmarshal(AppendField(nil, 1, r), &rows); err != nil {
			t.Fatal(err)
		}
		want, _ := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(rows.Rows[0])
		if got := AppendAPIJSON(nil, r); compact(got) != compact(want) {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}
