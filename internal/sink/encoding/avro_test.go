package encoding

import (
	"fmt"
	"math/big"
	"strings"
	"testing"

	hamba "github.com/hamba/avro/v2"
	"github.com/linkedin/goavro/v2"
	"pgregory.net/rapid"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// readAvro returns the field c of a value, as each of two libraries reads it.
func readAvro(t rapid.TB, query string, c *fairfeedv1.Column) (schema string, read [2]string) {
	table := &fairfeedv1.Table{Database: "shop", Name: "t", Columns: []*fairfeedv1.Column{c}}
	encoder := protocolOf("protocol=avro&" + query).Table(table).(*avroTable)
	schema = string(marshal(encoder.valueSchema))
	datum := encoder.AppendValue(nil, rowOf(table), 0)[avroHeadBytes:]
	parsed, err := hamba.ParseWithCache(schema, "", new(hamba.SchemaCache))
	var first map[string]any
	if err != nil || hamba.Unmarshal(parsed, datum, &first) != nil {
		t.Fatalf("hamba cannot read %q with %s: %v", datum, schema, err)
	}
	codec, err := goavro.NewCodec(schema)
	if err != nil {
		t.Fatalf("goavro refuses %s: %v", schema, err)
	}
	second, rest, err := codec.NativeFromBinary(datum)
	if err != nil || len(rest) > 0 {
		t.Fatalf("goavro cannot read %q with %s: %v", datum, schema, err)
	}
	for i, fields := range []map[string]any{first, second.(map[string]any)} {
		if got := fmt.Sprint(fields["_tidb_op"], " ", fields["_tidb_commit_ts"], " ", fields["_tidb_commit_physical_time"]); got != fmt.Sprint("c ", ts, " 1000") {
			t.Errorf("the extension has %s", got)
		}
		value := fields["c"]
		if union, ok := value.(map[string]any); ok {
			for _, value = range union {
			}
		}
		if exact, ok := value.(*big.Rat); ok {
			value = exact.FloatString(int(c.GetScale()))
		}
		read[i] = fmt.Sprint(value)
	}
	return schema, read
}

func TestTwoLibrariesReadEachTypeInAvro(t *testing.T) {
	for _, test := range []struct{ sqlType, query, value, avroType, tidbType, want string }{
		{"TINYINT", "", "-128", "int", "INT", "-128"},
		{"MEDIUMINT unsigned", "", "16777215", "int", "INT UNSIGNED", "16777215"},
		{"INT unsigned", "", "4294967295", "long", "INT UNSIGNED", "4294967295"},
		{"BIGINT", "", "-9223372036854775808", "long", "BIGINT", "-9223372036854775808"},
		{"BIGINT unsigned", "", "18446744073709551615", "string", "BIGINT UNSIGNED", "18446744073709551615"},
		{"BIGINT unsigned", "avro-bigint-unsigned-handling-mode=long", "18446744073709551615", "long", "BIGINT UNSIGNED", "-1"},
		{"FLOAT", "", "0.1", "float", "FLOAT", "0.1"},
		{"DOUBLE", "", "1e21", "double", "DOUBLE", "1e+21"},
		{"DECIMAL 2", "", "-0.5", "bytes", "DECIMAL", "-0.50"},
		{"DECIMAL 2", "avro-decimal-handling-mode=string", "-0.5", "string", "DECIMAL", "-0.50"},
		{"BIT 1", "", "0", "bytes", "BIT", "[0]"},
		{"BIT 9", "", "258", "bytes", "BIT", "[1 2]"},
		{"YEAR", "", "2023", "int", "YEAR", "2023"},
		{"DATE", "", "0000-00-00", "string", "DATE", "0000-00-00"},
		{"DATETIME 3", "time-zone=Asia/Tokyo", "1969-12-31 23:59:59.5", "string", "DATETIME", "1969-12-31 23:59:59.500"},
		{"TIMESTAMP 2", "time-zone=Asia/Tokyo", "2001-09-09 21:46:40.5", "string", "TIMESTAMP", "2001-09-10 06:46:40.50"},
		{"TIMESTAMP", "time-zone=Asia/Tokyo", "0000-00-00", "string", "TIMESTAMP", "0000-00-00 00:00:00"},
		{"TIME", "", "-100:00:00", "string", "TIME", "-100:00:00"},
		{"TEXT", "", "caf\xe9", "string", "TEXT", "café"},
		{"BLOB", "", "\x00\x7f", "bytes", "BLOB", "[0 127]"},
		{"ENUM", "", "b", "string", "ENUM", "b"},
		{"SET", "", "a,b", "string", "SET", "a,b"},
		{"JSON", "", `["a"]`, "string", "JSON", `["a"]`},
		{"VECTOR", "", "[1,2]", "string", "TiDBVECTORFloat32", "[1,2]"},
	} {
		for _, nullable := range []bool{false, true} {
			for _, fallback := range []*string{nil, &test.value} {
				c := columnOf(test.sqlType, test.value)
				c.Nullable, c.DefaultValue = nullable, fallback
				schema, read := readAvro(t, test.query, c)
				if read != [2]string{test.want, test.want} || !strings.Contains(schema, `{"type":"`+test.avroType+`","connect.parameters":{`) ||
					!strings.Contains(schema, `"tidb_type":"`+test.tidbType+`"`) {
					t.Errorf("the %s %q is read as %q, with %s", test.sqlType, test.value, read, schema)
				}
				if c.OriginalDefault = nil; nullable {
					if _, read := readAvro(t, test.query, c); read != [2]string{"<nil>", "<nil>"} {
						t.Errorf("NULL is read as %q, with %s", read, schema)
					}
				}
			}
		}
	}
}

func TestEveryDecimalKeepsItsDigitsInAvro(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		power := new(big.Int).Lsh(big.NewInt(rapid.Int64().Draw(t, "digits")), uint(rapid.IntRange(0, 140).Draw(t, "shift")))
		scale := rapid.IntRange(0, 30).Draw(t, "scale")
		text := new(big.Rat).SetFrac(power, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)).FloatString(scale)
		c := &fairfeedv1.Column{Name: "c", Type: fairfeedv1.Column_DECIMAL, Length: new(uint32(65)), Scale: new(uint32(scale)), OriginalDefault: &text}
		if _, read := readAvro(t, "", c); read != [2]string{text, text} {
			t.Fatalf("%s is read as %s", text, read)
		}
	})
}

func TestAvrosSchemasAreTiCDCsButThatACopysKeyStaysTheSame(t *testing.T) {
	table := &fairfeedv1.Table{
		Database: "my-shop", Name: "1t", Indexes: []*fairfeedv1.Index{{Primary: true, Parts: []*fairfeedv1.Index_Part{{Column: "b b"}, {Column: "a"}}}},
		Columns: []*fairfeedv1.Column{{Name: "a", Type: fairfeedv1.Column_INT, DefaultValue: new("7")}, {Name: "b b", Type: fairfeedv1.Column_INT}},
	}
	const opening, integer = `{"type":"record","name":"_1t","namespace":"default.my_shop","fields":[`, `"type":{"type":"int","connect.parameters":{"tidb_type":"INT"}}}`
	for readers, want := range map[string]string{
		"events": opening + `{"default":7,"name":"a",` + integer + `,{"name":"b_b",` + integer + "]}",
		"copies": opening + `{"name":"b_b",` + integer + `,{"name":"a",` + integer + "]}",
	} {
		if got := marshal(protocolOf("protocol=avro&readers=" + readers).Table(table).(*avroTable).keySchema); string(got) != want {
			t.Errorf("readers of %s get %s", readers, got)
		}
	}
}
