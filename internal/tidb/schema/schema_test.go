package schema

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// busyTable has a virtual column before its key, an index of an expression, and a column and an index that are being added.
const busyTable = `{"id":7,"name":{"O":"Orders","L":"orders"},"state":5,"pk_is_handle":true,"view":null,"cols":[
	{"id":2,"name":{"O":"id"},"offset":1,"state":5,"type":{"Tp":8,"Flag":547,"Flen":20,"Decimal":0,"Charset":"binary"}},
	{"id":1,"name":{"O":"g"},"offset":0,"state":5,"generated_expr_string":"id + 3","type":{"Tp":3,"Flen":-1,"Decimal":-1}},
	{"id":3,"name":{"O":"_V$_i_0"},"offset":2,"state":5,"hidden":true,"generated_expr_string":"lower(s)","type":{"Tp":15}},
	{"id":4,"name":{"O":"s"},"offset":3,"state":5,"default":"CURRENT_TIMESTAMP","type":{"Tp":15,"Flen":9,"Decimal":-1,"Charset":"binary"}},
	{"id":5,"name":{"O":"f"},"offset":4,"state":5,"default":"\u0002","origin_default":"\u0001\ufffd","origin_default_bit":"Af8=","type":{"Tp":16,"Flen":9,"Decimal":-1}},
	{"id":6,"name":{"O":"at"},"offset":5,"state":5,"version":2,"default":"CURRENT_TIMESTAMP","origin_default":null,"type":{"Tp":7,"Flag":8192,"Flen":-1,"Decimal":3}},
	{"id":7,"name":{"O":"n"},"offset":6,"state":5,"origin_default":9007199254740993,"generated_expr_string":"id * 2","generated_stored":true,"type":{"Tp":8,"Flen":-1,"Decimal":-1}},
	{"id":8,"name":{"O":"half"},"offset":7,"state":2,"type":{"Tp":3}}],
	"index_info":[
	{"idx_name":{"O":"i"},"state":5,"is_unique":true,"idx_cols":[{"offset":2,"length":-1},{"offset":3,"length":4}]},
	{"idx_name":{"O":"half"},"state":3,"idx_cols":[{"offset":1,"length":-1}]}],
	"partition":{"type":1,"enable":true,"expr":"id","adding_definitions":[{"id":10}],"definitions":[
	{"id":8,"name":{"O":"p0"},"less_than":["10"]},{"id":9,"name":{"O":"p1"},"in_values":[["1","'a'"],["2","'b'"]]}]}}`

func TestATableShowsOnlyWhatSQLSees(t *testing.T) {
	want := new(fairfeedv1.Table)
	err := prototext.Unmarshal([]byte(`id: 7 name: "Orders" handle: INTEGER
		virtual_columns: {id: 1 name: "g" type: INT nullable: true generated_expression: "id + 3"}
		columns: [
			{id: 2 name: "id" position: 1 type: BIGINT unsigned: true auto_increment: true length: 20 scale: 0 charset: "binary"},
			{id: 4 name: "s" position: 2 type: VARBINARY nullable: true length: 9 charset: "binary" default_value: "CURRENT_TIMESTAMP"},
			{id: 5 name: "f" position: 3 type: BIT nullable: true length: 9 default_value: "2" original_default: "511"},
			{id: 6 name: "at" position: 4 type: TIMESTAMP nullable: true scale: 3 default_expression: "CURRENT_TIMESTAMP" on_update_current_timestamp: true},
			{id: 7 name: "n" position: 5 type: BIGINT nullable: true original_default: "9007199254740993" generated_expression: "id * 2"}]
		indexes: [
			{name: "PRIMARY" primary: true unique: true parts: {column: "id"}},
			{name: "i" unique: true parts: [{expression: "lower(s)"}, {column: "s" prefix_length: 4}]}]
		partitioning: {method: RANGE expression: "id" partitions: [
			{id: 8 name: "p0" values: "LESS THAN (10)"}, {id: 9 name: "p1" values: "IN ((1, 'a'), (2, 'b'))"}]}`), want)
	if err != nil {
		t.Fatal(err)
	}
	got, err := ParseTable([]byte(busyTable))
	if err != nil || !proto.Equal(got, want) || !slices.Equal(PhysicalIDs(got), []int64{8, 9}) {
		t.Errorf("got %v (error: %v)", got, err)
	}
}

func field(hash, name string) []byte {
	return codec.EncodeBytes(codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte(hash)), 'h'), []byte(name))
}

func databaseRow(id int, name string, state int) (key, value []byte) {
	return field("DBs", fmt.Sprint("DB:", id)), fmt.Appendf(nil, `{"id":%d,"db_name":{"O":%q},"state":%d}`, id, name, state)
}

// tableRow's more comes last, and so overrides the other fields.
func tableRow(database, id int, name, more string) (key, value []byte) {
	return field(fmt.Sprint("DB:", database), fmt.Sprint("Table:", id)),
		fmt.Appendf(nil, `{"id":%d,"name":{"O":%q},"state":5,"cols":[{"id":1,"name":{"O":"c"},"state":5,"type":{"Tp":3}}]%s}`, id, name, more)
}

func TestOnlyTablesWithRowsAreListed(t *testing.T) {
	s := New()
	s.Load(tableRow(1, 11, "b", `,"partition":{"enable":false}`))
	s.Load(tableRow(1, 12, "a", ""))
	s.Load(tableRow(1, 13, "view", `,"view":{"view_select":"SELECT 1"}`))
	s.Load(tableRow(1, 14, "dropped", `,"state":2`))
	s.Load(tableRow(1, 15, "odd", `,"cols":{}`))
	s.Load(tableRow(2, 16, "of a dropped database", ""))
	s.Load(databaseRow(1, "shop", public))
	s.Load(databaseRow(2, "attic", 2))
	s.Load(field("DB:1", "TID:11"), []byte("30000"))
	nextGlobalID, _ := hex.DecodeString("6d4e657874476c6f62ff616c494400000000fb0000000000000073")
	s.Load(nextGlobalID, []byte("16"))

	var names []string
	for _, table := range NewHistory(1, s.Loaded()).At(1, Everything) {
		names = append(names, fmt.Sprint(table.Database, ".", table.Name, PhysicalIDs(table.Table), table.Err != nil))
	}
	if want := []string{"shop.b[11] false", "shop.a[12] false", "shop.odd[15] true"}; !slices.Equal(names, want) {
		t.Errorf("got %q, want %q", names, want)
	}
}

func put(key, value []byte) change.Change { return change.Change{Key: key, Value: value} }

func drop(database, id int) change.Change {
	key, _ := tableRow(database, id, "", "")
	return change.Change{Key: key}
}

func partitions(ids ...int) string {
	var definitions []string
	for i, id := range ids {
		definitions = append(definitions, fmt.Sprintf(`{"id":%d,"name":{"O":"p%d"}}`, id, i))
	}
	return `,"partition":{"type":2,"enable":true,"definitions":[` + strings.Join(definitions, ",") + "]}"
}

func columns(ids ...int) string {
	var definitions []string
	for i, id := range ids {
		definitions = append(definitions, fmt.Sprintf(`{"id":%d,"offset":%d,"name":{"O":"c%[2]d"},"state":5,"type":{"Tp":3}}`, id, i))
	}
	return `,"cols":[` + strings.Join(definitions, ",") + "]"
}

// The database shop is followed, and attic is not. Ids up to 99 are in use.
func TestWhatEachDDLDoesToACopy(t *testing.T) {
	type writes = []change.Change
	for name, c := range map[string]struct {
		commits []writes
		want    string
	}{
		"create":                 {[]writes{{put(tableRow(1, 100, "new", ""))}}, ">new"},
		"create elsewhere":       {[]writes{{put(tableRow(2, 100, "new", ""))}}, ""},
		"a step that SQL misses": {[]writes{{put(tableRow(1, 10, "a", `,"update_timestamp":7`))}}, ""},
		"add a column":           {[]writes{{put(tableRow(1, 10, "a", columns(1, 2)))}}, "a>a"},
		"convert a column":       {[]writes{{put(tableRow(1, 10, "a", columns(2)))}}, "a>a emptied scan[10]"},
		"drop":                   {[]writes{{put(tableRow(1, 10, "a", `,"state":2`))}, {drop(1, 10)}}, "a> emptied"},
		"drop the database":      {[]writes{{put(databaseRow(1, "shop", 2))}}, "a> emptied; p> emptied"},
		"recover":                {[]writes{{put(tableRow(1, 50, "old", ""))}}, ">old scan[50]"},
		"recover a recent one":   {[]writes{{put(tableRow(1, 100, "n", ""))}, {drop(1, 100)}, {put(tableRow(1, 100, "n", ""))}}, ">n; n> emptied; >n scan[100]"},
		"truncate":               {[]writes{{drop(1, 20), put(tableRow(1, 100, "p", partitions(101, 102)))}}, "p>p emptied"},
		"rename in":              {[]writes{{drop(2, 30), put(tableRow(1, 30, "z", ""))}}, ">z scan[30]"},
		"rename out":             {[]writes{{put(tableRow(2, 10, "a", "")), drop(1, 10)}}, "a> emptied"},
		"swap names":             {[]writes{{put(tableRow(1, 10, "p", "")), put(tableRow(1, 20, "a", partitions(21, 22)))}}, "a>p; p>a"},
		"add a partition":        {[]writes{{put(tableRow(1, 20, "p", partitions(21, 22, 100)))}}, "p>p"},
		"drop a partition":       {[]writes{{put(tableRow(1, 20, "p", partitions(22)))}}, "p>p without[21]"},
		"reorganize":             {[]writes{{put(tableRow(1, 20, "p", partitions(21, 100)))}}, "p>p without[22] scan[100]"},
		"partition a table":      {[]writes{{drop(1, 10), put(tableRow(1, 100, "a", partitions(101)))}}, "a>a emptied scan[101]"},
		"an unreadable one":      {[]writes{{put(tableRow(2, 100, "x", `,"cols":1`))}, {put(tableRow(1, 10, "a", `,"cols":[]`))}}, "error"},
		"exchange": {
			[]writes{{drop(1, 10), put(tableRow(1, 21, "a", "")), put(tableRow(1, 20, "p", partitions(10, 22)))}},
			"p>p without[21] scan[10]; a>a emptied scan[21]",
		},
	} {
		s := New()
		s.Load(databaseRow(1, "shop", public))
		s.Load(databaseRow(2, "attic", public))
		s.Load(tableRow(1, 10, "a", ""))
		s.Load(tableRow(1, 20, "p", partitions(21, 22)))
		s.Load(tableRow(2, 30, "z", ""))
		s.Load(lastIDKey, []byte("99"))
		s.Loaded()
		var got []string
		for _, commit := range c.commits {
			effects, err := s.Apply(Update{Writes: commit}).Effect(func(database, _ string) bool { return database == "shop" })
			if err != nil {
				got, effects = append(got, "error"), nil
			}
			for _, e := range effects {
				text := fmt.Sprintf("%s>%s %v without%v scan%v", e.Before.GetName(), e.After.GetName(), e.Emptied, e.EmptiedPartitions, Scanned(e))
				got = append(got, strings.NewReplacer(" false", "", " true", " emptied", " without[]", "", " scan[]", "").Replace(text))
			}
		}
		if strings.Join(got, "; ") != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func FuzzParseTable(f *testing.F) {
	f.Add([]byte(busyTable))
	f.Fuzz(func(t *testing.T, definition []byte) {
		table, err := ParseTable(definition)
		if table == nil || err != nil {
			return
		}
		if _, err := proto.Marshal(table); err != nil {
			t.Fatal(err)
		}
	})
}
