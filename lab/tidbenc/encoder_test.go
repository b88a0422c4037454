package tidbenc

import (
	"encoding/hex"
	"math"
	"strings"
	"testing"
	"time"
)

func newTable(types ...FieldType) *Table {
	t := &Table{}
	for i, tp := range types {
		t.Columns = append(t.Columns, Column{ID: int64(i + 1), Offset: i, Type: tp, State: StatePublic})
	}
	return t
}

func clustered(t *Table, parts ...IndexColumn) *Encoder {
	t.IsCommonHandle, t.Indexes = true, []Index{{ID: 1, Primary: true, Unique: true, State: StatePublic, Columns: parts}}
	return NewEncoder(t, func(_, text string) string { return strings.ToUpper(text) })
}

var (
	integer = FieldType{Tp: TypeInt, Collate: "binary"}
	varchar = FieldType{Tp: TypeVarchar, Collate: "utf8mb4_bin"}
)

type sample struct {
	name string
	got  []byte
	want string
}

func check(t *testing.T, samples []sample) {
	t.Helper()
	for _, s := range samples {
		if got, want := hex.EncodeToString(s.got), strings.ReplaceAll(s.want, " ", ""); got != want {
			t.Errorf("%s:\n got %s\nwant %s", s.name, got, want)
		}
	}
}

// These are from TiDB's manual and issues, and from the tests of TiKV and TiSpark.
func TestPublishedBytes(t *testing.T) {
	e := clustered(newTable(varchar, FieldType{Tp: TypeDatetime}, varchar), IndexColumn{Offset: 0}, IndexColumn{Offset: 1})
	row := Row{String("aaa"), DateTime{Year: 2020, Month: 1, Day: 1}.Value(), String("d")}
	check(t, []sample{
		{"integer handle", AppendIntHandle(AppendRecordPrefix(nil, 132), 1), "7480000000000000845f728000000000000001"},
		{"clustered key", e.AppendHandle(AppendRecordPrefix(nil, 54), row, 0), "7480000000000000365f72016161610000000000fa0419a5420000000000"},
		{"its value", e.AppendValue(nil, Format2, row, nil), "80000200000001030300040061616164"},
		{
			"format 1", appendFormat1(nil, []cell{{1, Int(1)}, {2, String("哈哈 hello")}, {3, Null()}, {4, DateTime{2019, 3, 28, 5, 35, 30, 0}.Value()}}),
			"0802080208040218e59388e593882068656c6c6f080600080809808080f08d8baed119",
		},
		{"decimal", appendFormat2(nil, []cell{{1, Decimal("11.99", 6, 4)}}), "80000100000001050006048b26ac"},
		{"datetime", appendFormat2(nil, []cell{{1, At(time.Date(2020, 5, 20, 20, 53, 5, 0, time.UTC)).Value()}}), "800001000000010800000000454d69a619"},
		{"large id", appendFormat2(nil, []cell{{300, String("")}}), "8001010000002c01000000000000"},
		{"integers", appendFormat2(nil, []cell{{1, Uint(math.MaxUint64)}, {2, Int(-1)}}), "800002000000010208000900ffffffffffffffffff"},
		{"negative decimal", Decimal("-1234567890.1234", 14, 4).appendBare(nil)[2:], "7ef204c72dfb2d"},
		{"negative integer", Int(-2051270087).appendBare(nil), "391abc85"},
		{"NextGlobalID", NextGlobalIDKey(), "6d4e657874476c6f62ff616c494400000000fb0000000000000073"},
	})
}

// These were worked out from the format's description.
func TestDescribedBytes(t *testing.T) {
	check(t, []sample{
		{"127", Int(127).appendBare(nil), "7f"},
		{"128", Int(128).appendBare(nil), "8000"},
		{"-128", Int(-128).appendBare(nil), "80"},
		{"-32769", Int(-32769).appendBare(nil), "ff7fffff"},
		{"unsigned 255", Uint(255).appendBare(nil), "ff"},
		{"1.0", Float(1).appendBare(nil), "bff0000000000000"},
		{"-1.0", Float(-1).appendBare(nil), "400fffffffffffff"},
		{"no whole digits", Decimal("-0.1", 1, 1).appendBare(nil), "0101 7e"},
		{"negative zero", Decimal("-0.0", 10, 1).appendBare(nil), "0a01 80000000 00"},
		{"TIME in a key", Duration(-1).appendKeyDatum(nil), "07 7fffffffffffffff"},
		{"TIME in format 1", Duration(-1).appendDatum(nil), "08 01"},
		{"vector", Vector(1).appendDatum(nil), "14 01000000 0000803f"},
		{"eight bytes in a key", String("12345678").appendKeyDatum(nil), "01 3132333435363738ff 0000000000000000f7"},
		{"empty row", appendFormat1(nil, nil), "00"},
		{"NULLs come last", appendFormat2(nil, []cell{{1, Null()}, {2, Int(5)}}), "8000 0100 0100 02 01 0100 05"},
		{"large data", appendFormat2(nil, []cell{{1, String(strings.Repeat("x", 1<<16))}})[:14], "8001 0100 0000 01000000 00000100"},
		{"checksum", appendChecksum(appendFormat2(nil, nil), 0, nil)[:7], "8002 0000 0000 02"},
		{
			"JSON", JSON(map[string]any{"b": true, "a": []any{"x"}}).appendBare(nil),
			"01 02000000 2f000000 1e000000 0100 1f000000 0100 03 20000000 04 01000000 6162 01000000 0f000000 0c 0d000000 0178",
		},
		{"definition", TableKey(2, 9), "6d 44423a3200000000fb 0000000000000068 5461626c653a3900fe"},
	})
}

func TestWhichColumnsAreStored(t *testing.T) {
	table := newTable(integer, integer, integer, integer, integer, integer, integer)
	table.PKIsHandle, table.Columns[0].Type.Flag = true, FlagPrimaryKey
	table.Columns[1].Generated = "1"
	table.Columns[2].State = StateDeleteOnly
	table.Columns[3].State = StateWriteOnly
	table.Columns[4].Default = "7"
	row := Row{Int(1), Int(2), Int(3), Int(4), Null(), Null()}

	name := Row{String("ab ")}
	ofChar := clustered(newTable(FieldType{Tp: TypeChar, Collate: "utf8mb4_bin"}), IndexColumn{Length: -1})
	byPrefix := clustered(newTable(FieldType{Tp: TypeVarchar, Collate: "binary"}), IndexColumn{Length: 1})
	byWeight := clustered(newTable(FieldType{Tp: TypeChar, Collate: "utf8mb4_general_ci"}), IndexColumn{Length: -1})
	short := clustered(newTable(FieldType{Tp: TypeDecimal}), IndexColumn{Length: -1})
	check(t, []sample{
		{"states and defaults", NewEncoder(table, nil).AppendValue(nil, Format1, row, nil), "0808 0808 080a 00"},
		{"a CHAR key's value", ofChar.AppendValue(nil, Format1, name, nil), "00"},
		{"a prefix's key", byPrefix.AppendHandle(nil, name, 0), "01 6100000000000000f8"},
		{"a prefix's value", byPrefix.AppendValue(nil, Format1, name, nil), "0802 0206 616220"},
		{"a collated key", byWeight.AppendHandle(nil, name, 0), "01 4142000000000000f9"},
		{"a collated key's value", byWeight.AppendValue(nil, Format1, name, nil), "0802 0206 616220"},
		{"a short key", short.AppendHandle(nil, Row{Decimal("1", 1, 0)}, 0), "06 0100 81 0000000000"},
	})
}

func TestIndexEntries(t *testing.T) {
	table := newTable(integer)
	table.Indexes = []Index{{ID: 2, Unique: true, State: StatePublic, Columns: []IndexColumn{{Length: -1}}}}
	e, handle := NewEncoder(table, nil), AppendIntHandle(nil, 3)
	distinct, repeatable := e.IndexEntries(1, Row{Int(4)}, handle)[0], e.IndexEntries(1, Row{Null()}, handle)[0]
	const prefix = "74 8000000000000001 5f69 8000000000000002"
	check(t, []sample{
		{"unique key", distinct.Key, prefix + "03 8000000000000004"},
		{"unique value", distinct.Value, "0000000000000003"},
		{"NULL's key", repeatable.Key, prefix + "00 03 8000000000000003"},
		{"NULL's value", repeatable.Value, "30"},
	})
}

func BenchmarkRow(b *testing.B) {
	e := NewEncoder(newTable(integer, integer, varchar, FieldType{Tp: TypeDecimal}, FieldType{Tp: TypeDatetime}, varchar), nil)
	note, buffer := strings.Repeat("x", 150), []byte(nil)
	b.ReportAllocs()
	for b.Loop() {
		row := Row{Int(1 << 40), Int(7), String("paid"), Decimal("19.99", 12, 2), DateTime{2025, 1, 2, 3, 4, 5, 0}.Value(), String(note)}
		buffer = e.AppendValue(e.AppendHandle(AppendRecordPrefix(buffer[:0], 100), row, 1), Format2, row, nil)
	}
}
