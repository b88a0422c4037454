package kafka

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

const byV = "orders?partition=columns&columns=V&readers=partitions"

func (w *tableWriter) alter(before, after *fairfeedv1.Table, overwritten bool) error {
	c := &fairfeedv1.TableChange{Before: before, After: after, Emptied: overwritten, Snapshot: overwritten, Overwritten: overwritten}
	return w.Define(destination.Schema{TS: 9, Lead: true, Changes: []*fairfeedv1.TableChange{c}})
}

// rowsLeft counts the keys whose last record in some partition is a row, once for each such partition.
func (f fixture) rowsLeft() int {
	last := map[string]*kgo.Record{}
	for _, record := range f.records() {
		last[fmt.Sprint(record.Partition, string(record.Key))] = record
	}
	maps.DeleteFunc(last, func(_ string, record *kgo.Record) bool { return readHeaders(record).op == deleteOp })
	return len(last)
}

func TestARowLeavesItsPartitionWhenAHashedColumnChanges(t *testing.T) {
	f := newFixture(t)
	must(t, f.createTopic("orders", 7, nil))
	var refused func() []string
	w := f.openTables(byV+"&max-message-bytes=8KiB", func(part *destination.Part) { refused = sinktest.PassRefused(part) })
	must(t, w.list(newDefinition(5, "orders")))
	for id := range 20 {
		must(t, w.deliver(edit(5, id, "", fmt.Sprint(id, "=a"))))
	}
	if all := f.records(); slices.ContainsFunc(all, func(r *kgo.Record) bool { return r.Partition != all[0].Partition }) {
		t.Error("one value's rows are in several partitions")
	}
	for id := range 20 {
		must(t, w.deliver(edit(5, id, fmt.Sprint(id, "=a"), fmt.Sprint(id, "=b", id))))
	}
	// The second update would not know where readers have the row, if the first had left it there.
	large := "0=" + strings.Repeat("x", 9000)
	must(t, w.deliver(edit(5, 0, "0=b0", large)))
	if left := f.rowsLeft(); left != 19 || len(refused()) != 1 {
		t.Errorf("the partitions have %d rows, and %q were refused", left, refused())
	}
	if must(t, w.replace(newDefinition(5, "orders"), nil)); f.rowsLeft() != 0 {
		t.Errorf("a drop leaves %d rows", f.rowsLeft())
	}
}

func TestHashedColumnsAreFollowedThroughDDLs(t *testing.T) {
	f, before, renamed, readded := newFixture(t), newDefinition(5, "orders"), newDefinition(5, "orders"), newDefinition(5, "orders")
	renamed.Columns[1].Name, readded.Columns[1].Name, readded.Columns[1].Id, readded.Columns[1].Nullable = "w", "w", 3, true
	must(t, f.createTopic("orders", 7, nil))
	w := f.openTables(byV)
	must(t, w.list(before), w.deliver(edit(5, 1, "", "1=a")), w.alter(before, renamed, true), w.deliver(edit(5, 1, "", "1=a")))
	w = f.openTables("orders?partition=columns&columns=w&readers=partitions")
	if must(t, w.list(renamed), w.deliver(edit(5, 1, "", "1=a"))); f.rowsLeft() != 1 {
		t.Errorf("after a rename the partitions have %d rows", f.rowsLeft())
	}
	if must(t, w.alter(renamed, readded, true)); f.rowsLeft() != 0 {
		t.Error("the row stays where its dropped column put it")
	}
	dropped := newDefinition(5, "orders")
	dropped.Columns = dropped.Columns[:1]
	sinktest.Stops(t, w.alter(readded, dropped, true), `by column "w", which it lacks`)
}

func TestATableKeepsItsTopicAndPartitioningUnlessItsReadersKeepNoCopy(t *testing.T) {
	for query, want := range map[string]string{
		"partition=table":              "another key or partitioning",
		"partition=index-value":        "another key or partitioning",
		"partition=columns&columns=id": "another key or partitioning",
		"":                             "another key or partitioning",
		"matcher.1=shop.orders&topic.1={prefix}else": "put its dispatcher back",
	} {
		t.Run(query, func(t *testing.T) {
			f, table := newFixture(t), newDefinition(5, "orders")
			must(t, f.createTopic("orders", 3, nil))
			w := f.openTables(byV)
			must(t, w.list(table), w.deliver(edit(5, 1, "", "1=a")))
			query = "orders?" + strings.ReplaceAll(query, "{prefix}", f.prefix)
			sinktest.Stops(t, f.openTables(query).list(table), want)
			must(t, f.openTables(byV).list(table))
			f.expectOps("put")
			w = f.openTables(query + "&readers=events")
			must(t, w.list(table), w.deliver(edit(5, 2, "", "2=b")))
		})
	}
}

func TestTheFirstDispatcherThatMatchesDecides(t *testing.T) {
	f := newFixture(t)
	w := f.openTables(fmt.Sprintf("rest?matcher.1=shop.a*&matcher.1=!shop.ab&topic.1=%s{table}&matcher.2=shop.a*&topic.2=%[1]ssecond", f.prefix))
	must(t, w.list(newDefinition(5, "aa"), newDefinition(6, "ab"), newDefinition(7, "b")), w.deliver(edit(5, 1, "", "1=a"), edit(6, 1, "", "2=a"), edit(7, 1, "", "3=a")))
	f.expectMessages("aa", "INSERT aa 1=a")
	f.expectMessages("second", "INSERT ab 2=a")
	f.expectMessages("rest", "INSERT b 3=a")
}

func TestBadDispatchersAndFormatsAreRefused(t *testing.T) {
	for query, want := range map[string]string{
		"partition=ts":                      "partition must be one of",
		"partition=columns":                 "go together",
		"matcher.1=*.*&columns.1=a":         "go together",
		"index=a":                           "needs partition=index-value",
		"matcher.1=shop":                    "DATABASE.TABLE",
		"matcher.2=*.*":                     "unknown parameter",
		"matcher.1=*.*&topic.1={Table}":     "topic.1 must be",
		"protocol=avro":                     "go together",
		"schema-registry=http://r":          "go together",
		"time-zone=Local":                   "time-zone must be",
		"protocol=debezium&time-zone=CET":   "time-zone is for",
		"avro-decimal-handling-mode=string": "need protocol=avro",
		"sasl-mechanism=oauthbearer":        "needs sasl-oauth-client-id",

		"protocol=avro&schema-registry=http://u:p@r":      "no user or password",
		"protocol=avro&schema-registry=http://r&ddl=true": "cannot go with protocol=avro",
	} {
		params := destination.NewParams(query)
		_, err := Parse(&url.URL{Host: "broker", Path: "/t"}, params)
		must(t, err)
		sinktest.Fails(t, params.Err(), want)
	}
}

func TestAnIncompatibleSchemaStopsTheSinkBeforeItDeletesAnything(t *testing.T) {
	f, registry := newFixture(t), kafkaserver.StartRegistry(t, "")
	before, after := newDefinition(5, "orders"), newDefinition(5, "orders")
	after.Columns[1].Type = fairfeedv1.Column_INT
	uri := "{table}?protocol=avro&schema-registry=" + registry.URL
	w := f.openTables(uri)
	must(t, w.list(before), w.deliver(edit(5, 1, "", "1=a")))
	sinktest.Stops(t, w.replace(before, after), "incompatible with the earlier ones of subject "+f.orders+"-value")
	f.expectOps("put")

	registry.AllowAnySchema()
	w = f.openTables(uri)
	must(t, w.list(before), w.replace(before, after))
	if all := f.records(); len(all) != 2 || all[1].Value != nil || !slices.Equal(all[0].Key, all[1].Key) {
		t.Errorf("the row has no tombstone: %v", all)
	}
}

func TestAvroRefusesTwoFieldsOfOneName(t *testing.T) {
	f, registry := newFixture(t), kafkaserver.StartRegistry(t, "")
	for i, names := range [][2]string{{"größe", "grüße"}, {"id", "_tidb_op"}} {
		table := newDefinition(5, "t")
		table.Columns[0].Name, table.Columns[1].Name, table.Indexes = names[0], names[1], nil
		w := f.openTables(fmt.Sprint(i, "{table}?protocol=avro&enable-tidb-extension=true&schema-registry=", registry.URL))
		must(t, w.list(table))
		sinktest.Stops(t, w.deliver(edit(5, 1, "", "1=a")), "would share the name")
	}
}

func TestAvroRefusesTwoTablesInOneTopic(t *testing.T) {
	w := newFixture(t).openTables("{table}?protocol=avro&schema-registry=" + kafkaserver.StartRegistry(t, "").URL)
	sinktest.Stops(t, w.list(newDefinition(5, "用户"), newDefinition(6, "订单")), "a topic takes one table")
}
