package run

import (
	"path"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/workload"
)

func TestPatternsNameJustASubscriptionsTables(t *testing.T) {
	s, err := scenario.Parse([]byte(`
duration_s: 1
store: {nodes: 1, shards: 13001, data: [{range: [0, 1], rows_per_shard: 0}, {range: [1, 13001], rows_per_shard: 1, value_bytes: [[70, 1]]}]}
tables: [{name: shop.a, range: [1, 1501], count: 1500}, {name: shop.b, range: [1501, 13001], count: 11500}]`))
	if err != nil {
		t.Fatal(err)
	}
	m := &machine{scenario: s, workload: workload.New(s, 1e9*workload.Second)}
	selected := m.selectionOf(scenario.Member{ByName: true, Ranges: []scenario.Range{{8, 1234}, {1240, 12345}}})
	rules := selected.rules()
	if len(selected.tables) != 12331 || len(selected.keys) != 2 || len(rules) > 150 {
		t.Fatalf("%d tables have %d ranges and %d rules", len(selected.tables), len(selected.keys), len(rules))
	}
	followed := map[*workload.Table]bool{}
	for _, table := range selected.tables {
		followed[table] = true
	}
	for _, table := range m.workload.Tables() {
		name := table.String()
		if slices.ContainsFunc(rules, func(rule string) bool { ok, _ := path.Match(rule, name); return ok }) != followed[table] {
			t.Fatalf("the rules are wrong about %s", name)
		}
	}
}
