package encoding

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

var (
	storeKey  = []byte(row.Range(5).Start + "\x80\x00\x00\x00\x00\x00\x00\x07")
	protocols = []string{"", "protocol=debezium", "protocol=debezium&schemas=false", "protocol=debezium&debezium-disable-schema=true"}
)

func protocolOf(query string) Protocol {
	params := destination.NewParams(query)
	_, _, protocol := ParseBoth(params, true)
	if err := params.Err(); err != nil {
		panic(err)
	}
	return protocol
}

// rowOf returns the insert of a row in which each column has its original default.
func rowOf(table *fairfeedv1.Table) *row.Row {
	for i, column := range table.Columns {
		column.Id = int64(i + 1)
	}
	decoder, err := row.NewDecoder(table)
	if err != nil {
		panic(err)
	}
	values, err := decoder.Decode(new(row.Buffer), storeKey, []byte{128, 0, 0, 0, 0, 0})
	if err != nil {
		panic(err)
	}
	return &row.Row{Op: fairfeedv1.Row_INSERT, CommitTS: ts, Values: values, PreviousValues: values}
}

// columnOf takes a type's name, perhaps with "unsigned" or one digit for both its length and its scale.
func columnOf(sqlType, value string) *fairfeedv1.Column {
	name, detail, _ := strings.Cut(sqlType, " ")
	c := &fairfeedv1.Column{Name: "c", Type: fairfeedv1.Column_Type(fairfeedv1.Column_Type_value[name]), OriginalDefault: &value, Members: []string{"a", "b"}}
	if c.Unsigned = detail == "unsigned"; !c.Unsigned && detail != "" {
		c.Length, c.Scale = new(uint32(detail[0]-'0')), new(uint32(detail[0]-'0'))
	}
	return c
}

func TestEachTypeIsWrittenAsTiCDCsReadersExpect(t *testing.T) {
	for _, test := range []struct{ sqlType, value, jdbc, canal, connect, debezium string }{
		{"TINYINT", "-128", "-6", `"-128"`, "int16", "-128"},
		{"TINYINT unsigned", "127", "-6", `"127"`, "int16", "127"},
		{"TINYINT unsigned", "128", "5", `"128"`, "int16", "128"},
		{"SMALLINT unsigned", "65535", "4", `"65535"`, "int32", "65535"},
		{"MEDIUMINT unsigned", "16777215", "4", `"16777215"`, "int32", "16777215"},
		{"INT unsigned", "4294967295", "-5", `"4294967295"`, "int64", "4294967295"},
		{"BIGINT unsigned", "18446744073709551615", "3", `"18446744073709551615"`, `bytes","name":"org.apache.kafka.connect.data.Decimal`, "18446744073709551615"},
		{"FLOAT", "0.1", "7", `"0.1"`, "float", "0.1"},
		{"DOUBLE", "1e21", "8", `"1000000000000000000000"`, "double", "1e21"},
		{"DECIMAL 2", "-12345678901234567890.5", "3", `"-12345678901234567890.50"`, `bytes","name":"org.apache.kafka.connect.data.Decimal`, "-12345678901234567890.50"},
		{"BIT 1", "1", "-7", `"1"`, "boolean", "true"},
		{"BIT 9", "258", "-7", `"258"`, `bytes","name":"io.debezium.data.Bits`, `"AgE="`},
		{"YEAR", "2023", "12", `"2023"`, `int32","name":"io.debezium.time.Year`, "2023"},
		{"DATE", "1969-12-30", "91", `"1969-12-30"`, `int32","name":"io.debezium.time.Date`, "-2"},
		{"DATE", "0000-00-00", "91", `"0000-00-00"`, "int32", "0"},
		{"DATETIME 3", "1969-12-31 23:59:59.5", "93", `"1969-12-31 23:59:59.500"`, `int64","name":"io.debezium.time.Timestamp`, "-500"},
		{"DATETIME 4", "1970-01-01 00:00:01", "93", `"1970-01-01 00:00:01.0000"`, `int64","name":"io.debezium.time.MicroTimestamp`, "1000000"},
		{"TIMESTAMP 2", "2001-09-09 01:46:40.5", "93", `"2001-09-09 01:46:40.50"`, `string","name":"io.debezium.time.ZonedTimestamp`, `"2001-09-09T01:46:40.50Z"`},
		{"TIMESTAMP", "0000-00-00", "93", `"0000-00-00 00:00:00"`, "string", `"1970-01-01T00:00:00Z"`},
		{"TIME", "-100:00:00", "92", `"-100:00:00"`, `int64","name":"io.debezium.time.MicroTime`, "-360000000000"},
		{"CHAR", "é\"\n", "1", `"é\"\n"`, "string", `"é\"\n"`},
		{"TEXT", "caf\xe9", "2005", `"café"`, "string", `"café"`},
		{"BLOB", "\x00\xff\"", "2004", `"\u0000ÿ\""`, "string", `"AP8i"`},
		{"ENUM", "b", "4", `"2"`, `string","name":"io.debezium.data.Enum`, `"b"`},
		{"SET", "a,b", "-7", `"3"`, `string","name":"io.debezium.data.EnumSet`, `"a,b"`},
		{"JSON", `["a"]`, "12", `"[\"a\"]"`, `string","name":"io.debezium.data.Json`, `"[\"a\"]"`},
		{"VECTOR", "[1,2]", "12", `"[1,2]"`, "string", `"[1,2]"`},
	} {
		c, name := columnOf(test.sqlType, test.value), strings.TrimRight(test.sqlType, " 0123456789")
		table := &fairfeedv1.Table{Database: "shop", Name: "t", Columns: []*fairfeedv1.Column{c}}
		for query, wanted := range map[string][]string{
			"": {fmt.Sprintf(`{"id":0,"database":"shop","table":"t","pkNames":null,"isDdl":false,"type":"INSERT","es":1000,"ts":2000,"sql":"",`+
				`"sqlType":{"c":%s},"mysqlType":{"c":%q},"old":null,"data":[{"c":%s}],"_tidb":{"commitTs":262144001}}`, test.jdbc, strings.ToLower(name), test.canal)},
			"protocol=debezium": {`"field":"after","optional":true,"fields":[{"type":"` + test.connect + `"`, `"payload":{"before":null,"after":{"c":` + test.debezium + "}"},
		} {
			encoder, r := protocolOf(query).Table(table), rowOf(table)
			got := encoder.AppendValue(nil, r, 2000)
			for _, want := range wanted {
				if !strings.Contains(string(got), want) || !json.Valid(got) {
					t.Errorf("%s lacks %s", got, want)
				}
			}
			if n := testing.AllocsPerRun(100, func() { encoder.AppendKey(encoder.AppendValue(got[:0], r, 2000)[:0], storeKey, r.Values) }); n > 0 {
				t.Errorf("%q allocates %v times for a %s", query, n, test.sqlType)
			}
		}
	}
}

// awkwardText is made of the very marks by which a value is cut.
var awkwardText = rapid.Map(rapid.SliceOfN(rapid.SampledFrom(strings.Fields(
	`" \ , : { } [ ] . `+"`"+` old data sql isDdl before after source ts_ms },"old": ,"data":[ {"before": ,"after":{ ,"source":{ ,"ts_ms": ,"isDdl":false,"type":"`,
)), 1, 3), func(pieces []string) string { return strings.Join(pieces, "") })

func drawTable(t *rapid.T) *fairfeedv1.Table {
	table := &fairfeedv1.Table{Database: awkwardText.Draw(t, "database"), Name: awkwardText.Draw(t, "table")}
	for _, name := range rapid.SliceOfNDistinct(awkwardText, 0, 3, rapid.ID).Draw(t, "columns") {
		value := rapid.Ptr(awkwardText, true).Draw(t, "value")
		table.Columns = append(table.Columns, &fairfeedv1.Column{Name: name, Type: fairfeedv1.Column_TEXT, Nullable: true, OriginalDefault: value})
		table.Indexes = []*fairfeedv1.Index{{Primary: true, Parts: []*fairfeedv1.Index_Part{{Column: name}}}}
	}
	return table
}

func TestTheDeleteOfAWrittenRowIsThatWhichTheRowWouldGet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := drawTable(t)
		for _, query := range protocols {
			protocol, r := protocolOf(query), rowOf(table)
			r.Op = rapid.SampledFrom([]fairfeedv1.Row_Op{fairfeedv1.Row_INSERT, fairfeedv1.Row_UPDATE, fairfeedv1.Row_SNAPSHOT}).Draw(t, "op")
			got, ok := protocol.AppendDeleteOf(nil, protocol.Table(table).AppendValue(nil, r, 1), 2*ts, 2)
			r.Op, r.CommitTS = fairfeedv1.Row_DELETE, 2*ts
			if want := protocol.Table(table).AppendValue(nil, r, 2); !ok || string(got) != string(want) || !json.Valid(got) {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	})
}

func TestEachProtocolKnowsItsOwnRecordsAndKeepsTablesKeysApart(t *testing.T) {
	for _, query := range protocols {
		protocol, seen := protocolOf(query), map[string]bool{}
		key, value := protocol.Watermark(ts, 1)
		for _, names := range [][2]string{{"a.b", "c"}, {"a", "b.c"}, {"a", "b_c"}} {
			table := &fairfeedv1.Table{Database: names[0], Name: names[1]}
			if seen[string(key)] = true; !json.Valid(key) {
				t.Errorf("%s is no JSON", key)
			}
			for _, other := range protocols {
				if protocolOf(other).Resembles(value) != (other == query) || (protocolOf(other).Shape() == protocol.Shape()) != (other == query) {
					t.Errorf("%q is wrong about %s", other, value)
				}
			}
			if key, value = protocol.Table(table).AppendKey(nil, storeKey, nil), protocol.Table(table).AppendValue(nil, rowOf(table), 1); seen[string(key)] {
				t.Errorf("two tables have the key %s", key)
			}
		}
	}
}

func TestDebeziumsHandlingModes(t *testing.T) {
	table := &fairfeedv1.Table{Columns: []*fairfeedv1.Column{
		{Name: "u", Type: fairfeedv1.Column_BIGINT, Unsigned: true, OriginalDefault: new("18446744073709551615")},
		{Name: "d", Type: fairfeedv1.Column_DECIMAL, OriginalDefault: new("12")},
	}}
	for query, want := range map[string]string{
		"debezium-bigint-unsigned-handling-mode=long":                                         `{"u":-1,"d":12}`,
		"debezium-bigint-unsigned-handling-mode=string&debezium-decimal-handling-mode=string": `{"u":"18446744073709551615","d":"12"}`,
	} {
		if got := protocolOf("protocol=debezium&"+query).Table(table).AppendValue(nil, rowOf(table), 1); !strings.Contains(string(got), want) {
			t.Errorf("%s lacks %s", got, want)
		}
	}
}

func TestADateThatIsReplacedIsNoKey(t *testing.T) {
	for _, kind := range []fairfeedv1.Column_Type{fairfeedv1.Column_DATE, fairfeedv1.Column_DATETIME, fairfeedv1.Column_TIMESTAMP} {
		for date, valid := range map[string]bool{"0000-00-00": false, "2024-04-01": true} {
			table := &fairfeedv1.Table{
				Columns: []*fairfeedv1.Column{{Name: "day", Type: kind, OriginalDefault: &date}},
				Indexes: []*fairfeedv1.Index{{Primary: true, Parts: []*fairfeedv1.Index_Part{{Column: "day"}}}},
			}
			for _, query := range protocols {
				if err := protocolOf(query).Table(table).CheckKey(rowOf(table).Values); (err == nil) != (valid || query == "") {
					t.Errorf("%q says of the %s %s: %v", query, kind, date, err)
				}
			}
		}
	}
}

func TestATimestampHasItsZonesClockAndIsNoKeyWhenThatRepeats(t *testing.T) {
	for _, test := range []struct {
		utc, berlin string
		unique      bool
	}{
		{"2024-03-31 01:00:00", "2024-03-31 03:00:00", true},
		{"2024-10-27 00:59:59", "2024-10-27 02:59:59", true},
		{"2024-10-27 01:00:00", "2024-10-27 02:00:00", false},
		{"2024-10-27 01:59:59", "2024-10-27 02:59:59", false},
		{"2024-10-27 02:00:00", "2024-10-27 03:00:00", true},
	} {
		table := &fairfeedv1.Table{
			Columns: []*fairfeedv1.Column{columnOf("TIMESTAMP", test.utc)},
			Indexes: []*fairfeedv1.Index{{Primary: true, Parts: []*fairfeedv1.Index_Part{{Column: "c"}}}},
		}
		for readers, isKey := range map[string]bool{"copies": test.unique, "events": true} {
			encoder, r := protocolOf("time-zone=Europe/Berlin&readers="+readers).Table(table), rowOf(table)
			if got, err := encoder.AppendValue(nil, r, 0), encoder.CheckKey(r.Values); !strings.Contains(string(got), test.berlin) || (err == nil) != isKey {
				t.Errorf("%s is written as %s for %s: %v", test.utc, got, readers, err)
			}
		}
	}
}

// The partitions, of 16, are those that TiCDC's own tests expect.
func TestRowsAreHashedAsByTiCDC(t *testing.T) {
	for text, want := range map[string]uint32{"t1": 15, "t2": 5, "t3": 3, "t1 col2=22 col1=11": 15, "t1 COL2=22 Col1=11": 5} {
		words := strings.Fields(text)
		table := &fairfeedv1.Table{Database: "test", Name: words[0]}
		for _, word := range words[1:] {
			name, value, _ := strings.Cut(word, "=")
			table.Columns = append(table.Columns, &fairfeedv1.Column{Name: name, Type: fairfeedv1.Column_INT, OriginalDefault: &value})
		}
		if got := protocolOf("").Hasher(table).Sum(nil, rowOf(table).Values, []int{0, 1}) % 16; got != want {
			t.Errorf("%s goes to partition %d, want %d", text, got, want)
		}
	}
}

func TestADDLIsAMessageOfItsProtocolWithAKeyOfItsOwn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, sql := drawTable(t), awkwardText.Draw(t, "sql")
		for _, query := range protocols {
			protocol, seen := protocolOf(query), map[string]bool{}
			for number, ddl := range []DDL{{Kind: Create, After: table}, {Kind: Drop, Before: table}, {Kind: Rename, Before: table, After: table}} {
				ddl.SQL, ddl.Number = sql, number
				key, value, _ := protocol.DDL(ddl, 1)
				var m struct {
					SQL, DDL string
					Payload  struct{ DDL string }
				}
				if json.Unmarshal(value, &m) != nil || m.SQL+m.DDL+m.Payload.DDL != sql || !protocol.Resembles(value) || !json.Valid(key) || seen[string(key)] {
					t.Fatalf("got %s: %s", key, value)
				}
				seen[string(key)] = true
			}
		}
	})
}
