package view

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const usersText = `id: 7 database: "Shop" name: "users" handle: INTEGER
	columns {id: 1 name: "id" type: INT}
	columns {id: 2 name: "SSN" position: 1 type: ENUM members: "a" nullable: true}
	columns {id: 3 name: "age" position: 3 type: INT nullable: true}
	virtual_columns {id: 4 name: "area" position: 2 type: INT generated_expression: "left(` + "`ssn`" + `, 3)"}
	indexes {primary: true parts {column: "id"}} indexes {parts {column: "age"} parts {column: "SSN"}} indexes {parts {expression: "area + 1"}}`

// users has each pair of edits made to its text.
func users(t testing.TB, edits ...string) *fairfeedv1.Table {
	table := new(fairfeedv1.Table)
	if err := prototext.Unmarshal([]byte(strings.NewReplacer(edits...).Replace(usersText)), table); err != nil {
		t.Fatal(err)
	}
	return table
}

// specOf takes "COLUMNS; COLUMNS | CONDITION; CONDITION | TABLES; TABLES | NEW TABLES", where the tables follow shop.*.
func specOf(text string) Spec {
	parts := append(strings.SplitN(text, "|", 4), "", "", "")
	split := func(s string) []string { return strings.FieldsFunc(s, func(r rune) bool { return r == ';' }) }
	return Spec{Columns: split(parts[0]), Where: split(parts[1]), Tables: split("shop.*;" + parts[2]), NewTables: split(parts[3])}
}

// resolve returns the rules that a command sets at the end of some steps. former is nil for a create.
func resolve(spec Spec, command Command, steps ...Step) (*Rules, error) {
	rules, err := Propose(spec)
	if err != nil {
		return nil, err
	}
	if command.Former == nil {
		command.Given = spec
	}
	resolved, err := rules.Resolve(TrailOf(append(slices.Clip(steps), Step{TS: steps[len(steps)-1].TS})...), command)
	if spec.List = resolved.List; err != nil {
		return nil, err
	}
	return Parse(spec)
}

// listing returns the first step of a trail.
func listing(tables ...*fairfeedv1.Table) Step {
	step := Step{TS: 1}
	for _, table := range tables {
		step.Changes = append(step.Changes, &fairfeedv1.TableChange{After: table})
	}
	return step
}

func open(t testing.TB, text string, table *fairfeedv1.Table) (*Stream, *fairfeedv1.Table) {
	spec := specOf(text)
	spec.NewTables = []string{"*.*"}
	rules, err := Propose(spec)
	if err != nil {
		t.Fatal(err)
	}
	s := NewStream(rules, false)
	created, err := s.Alter(1, listing(table).Changes)
	if err != nil {
		t.Fatal(err)
	}
	return s, created[0].After
}

func TestNothingInADefinitionRefersToAColumnThatIsLeftOut(t *testing.T) {
	whole := users(t, "handle:", `partitioning {method: LIST columns: "SSN" partitions {id: 8 name: "p_a" values: "IN ('a')"}} handle:`, "position: 3", `position: 3 generated_expression: "ssn"`)
	want := users(t, "handle:", `partitioning {partitions {id: 8}} handle:`, "position: 3", "position: 1")
	want.Columns, want.VirtualColumns, want.Indexes = append(want.Columns[:1], want.Columns[2]), nil, want.Indexes[:1]
	for _, text := range []string{"*, age, !ssn", "id, AGE", "id;age", "shop.users: *, age, !s?n", "!/^s/;*, age, ssn", "`shop`.u*:`id`,a*,age;other.users: !age"} {
		if _, got := open(t, text, whole); !proto.Equal(got, want) {
			t.Errorf("%s gave %v", text, got)
		}
	}
}

func TestRulesThatAreWrongOrDoNotSuitAreRefused(t *testing.T) {
	former, _ := Propose(specOf("shop.gone: !old;!old|||shop.*"))
	for text, want := range map[string]string{
		"!sn": `no table of theirs has a column "sn"`, "shop.user: !ssn": "names no table", "!sn*;shop.user*: !x*;!old;shop.gone: a": "<nil>",
		"shpo.*: !ssn": "names no table", "*.usres: !ssn": "names no table", "|shpo.*: age = 1": "names no table", "shpo.u*: id": "names no table",
		"shop./^user$/: id": "names no table", "!*_ssn": `has a column "*_ssn"`, "shop.users: !old": `has a column "old"`, "later*.t*: !x": "<nil>",
		"age": "clustered primary key", "id,": "expected a name", "id age": "expected a comma", "shop.users.id": "DATABASE.TABLE and a colon", "\xff": "UTF-8",
		"|": "<nil>", "| ": "at the end", "|age": "expected a comparison", "|age + 1 > 2": `at "+ 1 > 2"`, "|ssn REGEXP 'a'": `at "REGEXP`,
		"|age LIKE '1%'": "only strings", "|ssn LIKE ssn": "a pattern in quotes", "|age BETWEEN 1": "expected AND", "|age BETWEEN 1 AND 2e0": "an exponent",
		"|abs(age) = 1": `at "(age)`, "|age IN (SELECT 1)": "expected )", "|age IN ()": "a column or a constant", "|(age = 1": "expected )", "|age = 1 -- x": "or the end",
		"|ssn = 'a": `at "'a"`, "|age IS TRUE": "expected NULL", `|"age" = 1`: "backticks", "|ssn = paid": `no stored column "paid"`, "|area = 1": "no stored column",
		"|age = 'x'": "takes a number", "|ssn = 1": "takes a string", "|ssn = age": "differ in type",
		"|" + strings.Repeat("(", 100_000): "limit of 100", strings.Repeat("a", MaxBytes+1): "over the limit", strings.Repeat("a*,", MaxPatterns) + "id": "at most",
	} {
		_, err := resolve(specOf(text), Command{Former: former, CheckedTS: 1, PositionTS: 1}, listing(users(t)))
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.50s: got %v, want %s", text, err, want)
		}
	}
}

func TestWhatADDLDoesToAView(t *testing.T) {
	for _, c := range []struct {
		rules, want string
		edits       []string
	}{
		{"!ssn", "no longer be left out", []string{"SSN", "tax"}},
		{"!ssn", "no longer be left out", []string{"SSN", "tax", "id: 2", "id: 9"}},
		{"shop.users: !ssn", "it was shop.users, so the columns SSN would no longer be left out", []string{"users", "old"}},
		{"id, age", "left out from now on", []string{"age", "years"}},
		{"id, age, years", "altered", []string{"age", "years"}},
		{"id, age, !years", "altered", []string{"age", "years"}},
		{"id, age", "unseen", []string{"SSN", "tax"}},
		{"id, age, tax", "no longer be left out", []string{"SSN", "tax"}},
		{"|shop.users: age > 1", `the rows that do not meet "age > 1" would no longer be left out`, []string{"users", "old"}},
		{"|shop.new: age > 1", "scanned", []string{"users", "new"}},
		{"shop.new: id", "altered", []string{"users", "new"}},
		{"id;shop.new: *", "no longer be left out", []string{"users", "new"}},
		{"|age > 1", "altered", []string{"users", "old"}},
		{"|age > 1", "a name that --where tests", []string{`"age"`, `"id"`, `"id"`, `"age"`}},
		{"|ssn = 'A'", "scanned", []string{"ENUM", `ENUM collation: "utf8_general_ci"`}},
	} {
		s, _ := open(t, c.rules, users(t))
		ddl := &fairfeedv1.TableChange{Before: users(t), After: users(t, c.edits...)}
		stop := s.rules.Check(Step{TS: 2, Changes: []*fairfeedv1.TableChange{ddl}})
		s.rules.At(2).Amend(ddl)
		got := "unseen"
		if changes, err := s.Alter(2, []*fairfeedv1.TableChange{ddl}); cmp.Or(stop, err) != nil {
			got = cmp.Or(stop, err).Error()
		} else if len(changes) > 0 {
			got = map[bool]string{true: "scanned", false: "altered"}[changes[0].Emptied && changes[0].Snapshot]
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s with %q: got %s, want %s", c.rules, c.edits, got, c.want)
		}
	}
}

func put(ssn, age int64) []byte {
	value := binary.AppendVarint(append(binary.AppendVarint([]byte{8, 4, 8}, ssn), 8, 6, 8), age)
	return change.Append(nil, &change.Change{Key: []byte(row.Range(7).Start + "\x80\x00\x00\x00\x00\x00\x00\x01"), Value: value, Op: fairfeedv1.Change_PUT})
}

func TestAnErrorHasNoValueOfAColumnThatIsLeftOut(t *testing.T) {
	s, _ := open(t, "!ssn|ssn = 'a'", users(t))
	if _, err := s.Narrow(put(123456789, 1)); err == nil || strings.Contains(err.Error(), "123456789") || !strings.Contains(err.Error(), `column "SSN"`) {
		t.Errorf("got %v", err)
	}
}

func TestARowMustMeetEveryCondition(t *testing.T) {
	s, _ := open(t, "|age > 1;shop.users: age < 3", users(t))
	for age := range int64(4) {
		if sent := len(must(s.Narrow(put(1, age)))) > 0; sent != (age == 2) {
			t.Errorf("with the age %d, sent is %t", age, sent)
		}
	}
}

func FuzzRules(f *testing.F) {
	f.Add("shop.users: id, !s*|age IN (1, '2', NULL) AND NOT (ssn <=> x'61' OR id >= -1.5e3)")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := resolve(specOf(text), Command{}, listing(users(t))); err == nil {
			s, _ := open(t, text, users(t))
			if _, err := s.Narrow(put(1, 2)); err != nil {
				t.Error(err)
			}
		}
	})
}

func BenchmarkNarrow(b *testing.B) {
	var encoded []byte
	for age := range int64(1000) {
		encoded = append(encoded, put(1, age)...)
	}
	for _, text := range []string{"!ssn", "|age > 500 AND ssn = 'a'"} {
		b.Run(text, func(b *testing.B) {
			for s, _ := open(b, text, users(b)); b.Loop(); {
				if _, err := s.Narrow(encoded); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/1000, "ns/row")
		})
	}
}

func TestAChangeNamesOnlyTheDroppedColumnsThatWereSent(t *testing.T) {
	before := tableOf("1 t a x c")
	s, _ := open(t, "!x", before)
	changes := must(s.Alter(2, []*fairfeedv1.TableChange{{Before: before, After: tableOf("1 t a"), DroppedColumns: []int64{2, 3}}}))
	if got := changes[0].DroppedColumns; !slices.Equal(got, []int64{3}) {
		t.Errorf("it names %v", got)
	}
}
