package view

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// tablesOf reads "ID NAME COLUMN=ID ...; ...". A column's id is by default its place.
func tablesOf(text string) (tables []*fairfeedv1.Table) {
	for one := range strings.SplitSeq(text, ";") {
		words := strings.Fields(one)
		table := &fairfeedv1.Table{Database: "shop", Name: words[1]}
		table.Id, _ = strconv.ParseInt(words[0], 10, 64)
		for i, word := range words[2:] {
			name, id, given := strings.Cut(word, "=")
			column := &fairfeedv1.Column{Id: int64(i + 1), Name: name, Position: uint32(i), Type: fairfeedv1.Column_INT}
			if table.Columns = append(table.Columns, column); given {
				column.Id, _ = strconv.ParseInt(id, 10, 64)
			}
		}
		tables = append(tables, table)
	}
	return tables
}

// reopened returns the rules as another stream finds them.
func reopened(t *testing.T, text string, rules *Rules) *Rules {
	t.Helper()
	stored, err := rules.Lineage()
	if err != nil {
		t.Fatal(err)
	}
	again, _ := parse(text)
	if again.lineage, err = decodeLineage(stored); err != nil {
		t.Fatal(err)
	}
	return again
}

func shown(rules *Rules, table *fairfeedv1.Table) string {
	if !rules.Sends(table) {
		return "nothing"
	}
	var words []string
	for _, column := range rules.Narrowed(table).Columns {
		words = append(words, column.Name)
	}
	if len(rules.of(table).conditions()) > 0 {
		words = append(words, "where")
	}
	return strings.Join(words, " ")
}

const tracedRules = "!ssn|shop.users: age > 1"

func TestATableThatBecameAPartitionInLostHistoryKeepsItsRules(t *testing.T) {
	const text = "shop.users: !ssn|shop.users: age > 1|!shop.*;shop.users;shop.history"
	rules, now := acceptedAt(t, text, trailOf("> 1 users id ssn age")), stepOf(9, "> 3 users id ssn age, > 2 history id ssn age")
	history := now.Changes[1].After
	history.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: 1}}}
	if rules.Follow(TrailOf([]Step{now})); shown(rules, history) != "id age where" {
		t.Errorf("it shows %s", shown(rules, history))
	}
}

func TestRulesOutlastDDLsWhoseHistoryIsGone(t *testing.T) {
	for after, want := range map[string]string{
		"7 people id tax age":                          "id age where",
		"7 users id tax=9 age":                         "id age where",
		"7 users id ssn=9 age note=10":                 "id age note where",
		"9 users id tax age":                           "id age where",
		"9 next id ssn age note; 7 users id ssn age":   "nothing",
		"9 next id tax age; 7 people id tax age":       "nothing",
		"9 notes id text age; 7 users id ssn age":      "id text age",
		"8 twin id ssn age note=9; 7 users id ssn age": "id age note",
	} {
		rules, _ := parse(tracedRules)
		if err := rules.Accept(TrailOf([]Step{listing(tablesOf("7 users id ssn age; 8 twin id ssn age")...)}), nil, new(Rules)); err != nil {
			t.Fatal(err)
		}
		rules, tables := reopened(t, tracedRules, rules), tablesOf(after)
		rules.Retrace(TrailOf([]Step{{TS: 5, Changes: listing(tables...).Changes}}))
		if got := shown(rules.At(5), tables[0]); got != want {
			t.Errorf("%s shows %s, want %s", after, got, want)
		}
		if NewTracer(reopened(t, tracedRules, rules), 6).Take(Step{TS: 6, Changes: listing(tables...).Changes}) {
			t.Errorf("with %s, every stream would store the lineage", after)
		}
	}
}

func TestAnExchangedPartitionKeepsItsRules(t *testing.T) {
	rules, _ := parse(tracedRules)
	before, after := tablesOf("7 users id ssn age; 8 old id ssn age"), tablesOf("7 users id ssn age; 9 old id ssn age")
	before[0].Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: 9}}}
	after[0].Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: 8}}}
	rules.Retrace(TrailOf([]Step{listing(before...), {TS: 2, Changes: []*fairfeedv1.TableChange{{Before: before[0], After: after[0]}, {Before: before[1], After: after[1]}}}}))
	if was, is := shown(rules.At(1), before[1]), shown(rules.At(2), after[1]); was != "id age" || is != "id age where" {
		t.Errorf("it showed %s, and shows %s", was, is)
	}
}

func TestTablesShareALongCondition(t *testing.T) {
	var list, tables []string
	for i := range 15_000 {
		list = append(list, strconv.Itoa(100_000+i))
	}
	for i := range 500 {
		tables = append(tables, fmt.Sprintf("%d t%[1]d c%[1]d id", i+1))
	}
	rules, _ := parse("|id NOT IN (" + strings.Join(list, ",") + ")")
	created, s := listing(tablesOf(strings.Join(tables, ";"))...), NewStream(rules, false)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := rules.Accept(TrailOf([]Step{created}), nil, rules)
	for i := 0; i < len(tables) && err == nil; i++ {
		_, err = rules.of(created.Changes[i].After).rows(&s.binder)
	}
	if runtime.ReadMemStats(&after); err != nil || after.TotalAlloc-before.TotalAlloc > 64<<20 {
		t.Errorf("they took %d MiB (error: %v)", (after.TotalAlloc-before.TotalAlloc)>>20, err)
	}
}

func TestTheLineageOfManyTablesFits(t *testing.T) {
	var tables []string
	for i := range 50_000 {
		tables = append(tables, fmt.Sprintf("%d tenant_%d_users id ssn age", 2*i+1, i))
	}
	for _, partitions := range []int64{0, 16} {
		rules, _ := parse("shop.*: !ssn")
		all := tablesOf(strings.Join(tables, ";"))
		for i := 0; i < len(all) && partitions > 0; i++ {
			all[i].Id, all[i].Partitioning = all[i].Id*partitions, new(fairfeedv1.Partitioning)
			for n := range partitions {
				all[i].Partitioning.Partitions = append(all[i].Partitioning.Partitions, &fairfeedv1.Partitioning_Partition{Id: all[i].Id + n + 1})
			}
		}
		rules.Retrace(TrailOf([]Step{listing(all...)}))
		stored, err := rules.Lineage()
		if t.Log(len(stored), "bytes"); err != nil {
			t.Error(err)
		}
	}
}
