package row

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// firstRow is table 132, handle 1.
const firstRow = "7480000000000000845f728000000000000001"

// define makes a table of columns in protobuf's text format. They are named c1, c2 and so on, and have those ids by default.
func define(t testing.TB, rest string, columns ...string) *fairfeedv1.Table {
	t.Helper()
	table := new(fairfeedv1.Table)
	text := `database: "d" name: "t" ` + rest + " columns: [{" + strings.Join(columns, "}, {") + "}]"
	if err := prototext.Unmarshal([]byte(text), table); err != nil {
		t.Fatal(err)
	}
	for i, c := range table.Columns {
		if c.Name = fmt.Sprint("c", i+1); c.Id == 0 {
			c.Id = int64(i + 1)
		}
	}
	return table
}

func keyed(handle string, parts ...string) string {
	return "handle: " + handle + " indexes: {primary: true parts: [{column: " + strings.Join(parts, "}, {column: ") + "}]}"
}

func unhex(t testing.TB, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func decode(table *fairfeedv1.Table, key, value []byte) (string, error) {
	d, err := NewDecoder(table)
	if err != nil {
		return "", err
	}
	values, err := d.Decode(new(Buffer), key, value)
	var texts []string
	for _, v := range values {
		texts = append(texts, v.String())
	}
	return strings.Join(texts, "|"), err
}

type sample struct {
	table            *fairfeedv1.Table
	key, value, want string
}

func check(t *testing.T, samples []sample) {
	t.Helper()
	for _, s := range samples {
		if got, err := decode(s.table, unhex(t, s.key), unhex(t, s.value)); err != nil || got != s.want {
			t.Errorf("%s: got %q (error: %v), want %q", s.value, got, err, s.want)
		}
	}
}

// These bytes are published in TiDB's manual, and in the tests of TiKV, TiFlash and TiSpark.
func TestPublishedRows(t *testing.T) {
	check(t, []sample{
		{
			define(t, keyed("COMMON", `"c1"`, `"c2"`), "type: VARCHAR", "type: DATETIME", "type: INT"),
			"7480000000000000365f72016161610000000000fa0419a5420000000000", "80000200000001030300040061616164", "aaa|2020-01-01 00:00:00|100",
		},
		{
			define(t, "", "type: INT", "type: VARCHAR", "type: DATETIME nullable: true", "type: TIMESTAMP"),
			firstRow, "0802080208040218e59388e593882068656c6c6f080600080809808080f08d8baed119", "1|哈哈 hello|NULL|2019-03-28 05:35:30",
		},
		{define(t, "", "type: DECIMAL"), firstRow, "80000100000001050006048b26ac", "11.9900"},
		{define(t, "", "type: DECIMAL"), firstRow, "8000010000000109000e04 7ef204c72dfb2d", "-1234567890.1234"},
		{define(t, "", "type: DATETIME"), firstRow, "800001000000010800000000454d69a619", "2020-05-20 20:53:05"},
		{define(t, keyed("INTEGER", `"c1"`), "type: INT", "type: VARCHAR id: 300 nullable: true"), firstRow, "8001010000002c01000000000000", "1|"},
		{define(t, "", "type: BIGINT unsigned: true", "type: BIGINT"), firstRow, "800002000000010208000900ffffffffffffffffff", "18446744073709551615|-1"},
		{
			define(t, "", "type: INT id: 7"),
			firstRow, "8000040000000405060708000f0016001a00bfdc4011a00000000a008033e04d600a008000003ca3391abc85", "-2051270087",
		},
	})
}

func TestKeys(t *testing.T) {
	key := unhex(t, firstRow)
	if id, handle, ok := SplitKey(key); !ok || id != 132 || orderedInt(handle) != 1 {
		t.Errorf("split into %d, %x, %v", id, handle, ok)
	}
	index := unhex(t, "7480000000000000845f698000000000000001")
	if _, _, ok := SplitKey(index); ok || Range(132).Contains(string(index)) || !Range(132).Contains(string(key)) || Range(131).Contains(string(key)) {
		t.Error("a table's range must have its rows, and no index")
	}
	const prefix = "7480000000000000845f72"
	check(t, []sample{
		{define(t, keyed("INTEGER", `"c1"`), "type: BIGINT unsigned: true"), prefix + "7fffffffffffffff", "00", "18446744073709551615"},
		{define(t, keyed("COMMON", `"c1"`), "type: DECIMAL"), prefix + "0602018105 00000000", "800000000000", "1.5"},
		// The key has the collation's weights, and the value the text.
		{define(t, keyed("COMMON", `"c1"`), "type: VARCHAR"), prefix + "010041000000000000f9", "800001000000 01 0100 61", "a"},
	})
}

func TestRowsFromBeforeAColumnWasAdded(t *testing.T) {
	for column, want := range map[string]string{
		`type: BIT original_default: "1" default_value: "2"`:                   "1",
		`type: INT nullable: true default_value: "7"`:                          "NULL",
		`type: INT original_default: "-2.5"`:                                   "-3",
		`type: BIGINT unsigned: true original_default: "18446744073709551615"`: "18446744073709551615",
		`type: DECIMAL scale: 2 original_default: "1.5"`:                       "1.50",
		`type: DECIMAL scale: 2 original_default: "-0.001"`:                    "0.00",
		`type: FLOAT original_default: "0.1"`:                                  "0.1",
		`type: DOUBLE scale: 1 original_default: "1.25"`:                       "1.3",
		`type: YEAR original_default: "69"`:                                    "2069",
		`type: YEAR original_default: "70"`:                                    "1970",
		`type: BINARY length: 4 original_default: "a"`:                         "a\x00\x00\x00",
		`type: CHAR original_default: "a "`:                                    "a",
		`type: VARCHAR nullable: true original_default: ""`:                    "",
		`type: TIMESTAMP scale: 3 original_default: "2020-01-02 03:04:05.6"`:   "2020-01-02 03:04:05.600",
		`type: DATETIME original_default: "2020-00-00"`:                        "2020-00-00 00:00:00",
		`type: TIME scale: 1 original_default: "-838:59:58.5"`:                 "-838:59:58.5",
		`type: SET members: ["a", "b", "c"] original_default: "c,a"`:           "a,c",
		`type: ENUM members: ["new", "paid"] original_default: "paid"`:         "paid",
		`type: ENUM members: ["new", "paid"]`:                                  "new",
		`type: DECIMAL scale: 1`:                                               "0.0", `type: YEAR`: "0", `type: DATE`: "0000-00-00", `type: JSON`: "null", `type: VECTOR`: "[]",
	} {
		table := define(t, "", column)
		check(t, []sample{{table, firstRow, "00", want}, {table, firstRow, "800000000000", want}})
	}
}

func TestAStoredNullIsNotTheDefault(t *testing.T) {
	table := define(t, "", `type: INT nullable: true original_default: "7"`)
	check(t, []sample{{table, firstRow, "080200", "NULL"}, {table, firstRow, "800000000100 01", "NULL"}})
}

func TestValuesInTheAPI(t *testing.T) {
	d, _ := NewDecoder(define(t, "", "type: TEXT", `type: INT original_default: "42"`, "type: BIT", `type: FLOAT original_default: "3.402823e38"`,
		"type: DOUBLE", "type: TIME", "type: BLOB", "type: INT nullable: true"))
	values, err := d.Decode(new(Buffer), unhex(t, firstRow), unhex(t, "800001000000 01 0100 e9"))
	got, want := new(fairfeedv1.Row), new(fairfeedv1.Row)
	for _, v := range values {
		got.Values = append(got.Values, v.Proto())
	}
	text := `values: [{binary: "\xe9"}, {int: 42}, {uint: 0}, {float: 3.402823e38}, {double: 0}, {text: "00:00:00"}, {binary: ""}, {}]`
	if err := errors.Join(err, prototext.Unmarshal([]byte(text), want)); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v (error: %v)", got, err)
	}
}

func TestWhatIsNotRecognisedIsNamed(t *testing.T) {
	const one, named = "800001000000 01 ", `table "d"."t", column "c1", key hex:` + firstRow
	integer := define(t, "", "type: INT")
	for _, s := range []sample{
		{integer, firstRow, one + "0300 010203", named + ": an integer of 3 bytes"},
		{integer, firstRow, "0802 020261", named + ": its datum is of another type"},
		{integer, firstRow, "0802 0802 0802 0804", named + ": the row has it twice"},
		{integer, firstRow, "0802 fa", named + ": a datum has the unknown flag"},
		{integer, firstRow, "800400000000", "unknown flags"},
		{integer, firstRow, "810000000000", "neither of TiDB's formats"},
		{integer, firstRow, "", "cut short"},
		{integer, firstRow, one + "0100 0102", "take 1 bytes, and it has 2"},
		{integer, firstRow, "800002000000 0201 01000200 0102", "out of order"},
		{integer, firstRow + "00", "00", "the key is not of the table's kind"},
		{define(t, "", "type: INT unsigned: true"), firstRow, "0802 0801", named},
		{define(t, "", `type: ENUM members: "a"`), firstRow, one + "0100 02", named},
		{define(t, "", `type: SET members: "a"`), firstRow, one + "0100 02", named},
		{define(t, "", "type: DATETIME"), firstRow, one + "0400 ffffff00", named},
		{define(t, "", "type: FLOAT"), firstRow, one + "0800 ffe0000000000000", named},
		{define(t, "", "type: DECIMAL"), firstRow, one + "0300 0200ff", named},
		// Both of the array's entries point at one string.
		{define(t, "", "type: JSON"), firstRow, one + "1500 03 02000000 14000000 0c12000000 0c12000000 0161", named},
		{define(t, "", `type: INT original_default: "12abc"`), firstRow, "00", named},
		{define(t, "", `type: DATETIME original_default: "2020-01-02 03:04:05.6"`), firstRow, "00", named},
		{define(t, "", `type: TIMESTAMP local_defaults: true original_default: "2018-01-02 03:04:05"`), firstRow, "00", "unknown time zone"},
		{define(t, "", "type: TYPE_UNSPECIFIED"), firstRow, "00", `column "c1": its type is not known`},
		{define(t, keyed("COMMON", `"c1" prefix_length: 1`), "type: VARCHAR"), firstRow[:22] + "016100000000000000f8", "00", "only its prefix"},
	} {
		if got, err := decode(s.table, unhex(t, s.key), unhex(t, s.value)); !errors.As(err, new(*Error)) || !strings.Contains(err.Error(), s.want) {
			t.Errorf("%s: got %q and the error %v, want %q", s.value, got, err, s.want)
		}
	}
}
