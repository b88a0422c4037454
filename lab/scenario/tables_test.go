package scenario

import (
	"strings"
	"testing"
)

func TestBadTablesAreRefused(t *testing.T) {
	for set, want := range map[string]string{
		"tables.1.name=orders":         "not DATABASE.TABLE",
		"tables.1.name=shop.items_3":   "is taken",
		"tables.1.range=[2402, 2501]":  "should start at 2401",
		"tables.0.count=7":             "whole shards",
		"tables.0.count=1000000000000": "limited to",
		"store.data.0={range: [0, 1], rows_per_shard: 1, value_bytes: [[1, 1]]}":   "holds their definitions",
		"store.data.1.value_bytes=[[70000, 1]]":                                    "at most 60000 bytes",
		"writes.0.clients=1":                                                       "clients cannot write",
		"timeline.3.table=shop.none":                                               "there is no table",
		"timeline.3.at_s=5":                                                        "after the one before",
		"timeline.3.every_s=0.01":                                                  "after its table's last",
		"tables.4.name=shop.items":                                                 "is taken",
		"timeline.5.table=shop.visits":                                             "truncate_table for the others",
		"timeline.9.range=[4975, 4999]":                                            "must take the last",
		"subscriptions.3.range=[2501, 2502]":                                       "only a subscription with by_name",
		"subscriptions.1.range=[2, 50]":                                            "no table begins",
		"timeline.4={at_s: 1, do: transaction, range: [1, 2], rows: 1}":            "transaction cannot write",
		"timeline.4={at_s: 1, do: change_subscription, subs: [billing], parts: 2}": "has by_name",
	} {
		if _, err := Load("../../scenarios/small-tables.yaml", set); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: want %q, got %v", set, want, err)
		}
	}
}
