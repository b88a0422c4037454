package schema

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

func TestAnIndexFindsWhatAPassOverAllTablesDoes(t *testing.T) {
	random, h := rand.New(rand.NewPCG(1, 63)), NewHistory(1, nil)
	rules, _ := filter.Parse([]string{"d0.*", "!d0.t1", "D1.t2", "d[23].t[01]", "*.t3"})
	tables := make(map[int64]*Definition)
	var checks []func()
	for ts := uint64(2); ts < 500; ts++ {
		id := 10 * (1 + random.Int64N(30))
		change := Change{Before: tables[id]}
		if delete(tables, id); change.Before == nil || random.IntN(3) > 0 {
			table := &fairfeedv1.Table{Id: id, Database: fmt.Sprint("d", random.IntN(5)), Name: strings.TrimSuffix(fmt.Sprint("t", random.IntN(9)), "t8")}
			if random.IntN(3) == 0 {
				table.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: 1 + random.Int64N(300)}}}
			}
			change.After = &Definition{Table: table}
			tables[id] = change.After
		}
		h.Extend([]Commit{{TS: ts, Changes: []Change{change}}}, ts)
		h.Forget(ts)
		then, all := *h, slices.SortedFunc(maps.Values(tables), func(a, b *Definition) int { return cmp.Compare(a.Id, b.Id) })
		first := random.Int64N(300)
		set := keys.Set{{Start: rowsPrefix(first), End: string(idPrefix(first + 40))}}
		checks = append(checks, func() {
			named := slices.DeleteFunc(slices.Clone(all), func(d *Definition) bool { return !Wanted(rules.Matches).Has(d) })
			within := slices.DeleteFunc(all, func(d *Definition) bool {
				return d.Name != "" && !slices.ContainsFunc(d.ids(), func(id int64) bool { return set.Overlaps(IDKeys(id, id)) })
			})
			if !slices.Equal(then.At(ts, Picked(rules)), named) || !slices.Equal(then.At(ts, Scope{Wanted: All, Keys: set}), within) {
				t.Fatalf("at %d it finds other tables than %v by name, or than %v by id", ts, named, within)
			}
		})
	}
	for _, check := range checks { // Each copy must have stayed as it was.
		check()
	}
}

func TestAScopeLooksAtNoOtherTables(t *testing.T) {
	var tables []*Definition
	for id := range int64(10_000) {
		tables = append(tables, &Definition{Table: &fairfeedv1.Table{Id: id + 1, Database: fmt.Sprint("tenant", id/100), Name: fmt.Sprint("t", id%100)}})
	}
	h := NewHistory(1, tables)
	for rule, want := range map[string]int{"tenant7.*": 100, "*.t7": 100, "tenant7.t7": 1, "tenant7.t7*": 11} {
		rules, _ := filter.Parse([]string{rule})
		looks := 0
		h.At(1, Scope{Prefixes: rules.Prefixes(), Wanted: func(_, _ string) bool { looks++; return true }})
		if looks != want {
			t.Errorf("%s looks at %d tables, and has %d", rule, looks, want)
		}
	}
}

func TestAKnownShapeChangesNothingOfADefinition(t *testing.T) {
	random, known := rand.New(rand.NewPCG(1, 63)), make(shapes)
	edits := [][2]string{
		{`"id":7`, `"id":70`}, {`"id":7`, `"id":0`}, {"Orders", `\"cols\":[`}, {`"state":5`, `"state":3`}, {`"pk_is_handle":true`, `"is_common_handle":true`},
		{`"view":null`, `"view":{"cols":[1]}`}, {`"view":null`, `"COLS":[{"id":9,"state":5}]`}, {`"view":null`, `"cols":[]`}, {`"enable":true`, `"enable":false`},
		{`"view":null`, `"mode":1,"update_timestamp":9,"comment":"]\\"`}, {`"definitions":[`, `"x":[`}, {`"Flen":9`, `"Flen":8`}, {`"is_unique"`, `"is_global"`},
		{`"cols":[`, `"cols": [`}, {`"cols":[`, `"cols":[[`}, {`"partition":`, `"partition"`}, {`"offset":2,"length"`, `"offset":20,"length"`},
	}
	shared := 0
	for range 3000 {
		text := busyTable
		for range random.IntN(4) {
			edit := edits[random.IntN(len(edits))]
			text = strings.Replace(text, edit[0], edit[1], 1)
		}
		got, want := known.parse([]byte(text)), parseDefinition([]byte(text))
		if got == nil && want == nil {
			continue
		}
		rest := func(d Definition) string {
			return fmt.Sprint(d.Err, d.keysUnknown, d.indexIDs, d.globalIndexIDs, d.addingIDs, d.mode, d.updateTS)
		}
		if got == nil || want == nil || !proto.Equal(got.Table, want.Table) || rest(*got) != rest(*want) {
			t.Fatalf("%s\ngives %v, want %v", text, got, want)
		}
		if again := known.parse([]byte(text)); len(got.Columns) > 0 && again.Columns[0] == got.Columns[0] {
			shared++
		}
	}
	if shared < 1000 {
		t.Errorf("only %d tables have shared their columns", shared)
	}
}

func TestSharedTablesOfOneShapeHaveOneCopyOfIt(t *testing.T) {
	share := func(edits ...string) *fairfeedv1.Table {
		table, _ := ParseTable([]byte(strings.NewReplacer(edits...).Replace(busyTable)))
		want := proto.CloneOf(table)
		if table = Share(table, nil); !proto.Equal(table, want) {
			t.Errorf("with %q it has become %v", edits, table)
		}
		return table
	}
	first := share()
	if twin := share("Orders", "Twin", `"less_than":["10"]`, `"less_than":["20"]`); twin.Columns[0] != first.Columns[0] || twin.Indexes[0] != first.Indexes[0] {
		t.Error("a twin has columns or indexes of its own")
	}
	share(`"Flen":9`, `"Flen":8`)
	share("id + 3", "id + 4")
	share(`"is_unique":true`, `"is_unique":false`)
	runtime.KeepAlive(first)
}
