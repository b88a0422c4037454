package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

var allKeys = keys.Share{Ranges: keys.Set{keys.Everything}}

// openAt opens a writer of one store. Every store's subscription has the same name.
func (f fixture) openAt(store uint64, rest string) *tableWriter {
	part := sinktest.Part(1)
	part.Tables, part.ID = true, 100+store
	w := sinktest.Open(f, f.tableSink(rest), destination.Environment{StoreID: store}, part).(*tableWriter)
	w.Begin(8)
	return w
}

// debts stands in for the catalog's record of the rows that are owed.
type debts struct {
	owed    keys.Set
	failure error
}

func (d *debts) keep(part *destination.Part) {
	sinktest.Owe(part, func() keys.Set { return d.owed })
	part.Rescan = func(_ context.Context, set keys.Set) error {
		if d.failure == nil {
			d.owed = d.owed.Union(set)
		}
		return d.failure
	}
}

// owing has a part's streams bring the rows of some ids.
func owing(ids ...int64) func(*destination.Part) { return (&debts{owed: row.Ranges(ids)}).keep }

// endsTurn demands the error of a writer that has asked for rows, and must wait for their epoch.
func endsTurn(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, destination.ErrChanged) {
		t.Fatalf("got %v, want the turn to end", err)
	}
}

func (d *debts) expect(t *testing.T, ids ...int64) {
	t.Helper()
	if !slices.Equal(d.owed, row.Ranges(ids)) {
		t.Errorf("%q are owed, want the ids %d", d.owed, ids)
	}
}

func TestTwoStoresShareAPatternAndNoTopic(t *testing.T) {
	f := newFixture(t)
	one, two := f.openAt(1, "{table}?"), f.openAt(2, "{table}?")
	must(t, one.list(newDefinition(5, "a"), newDefinition(6, "b")), one.deliver(edit(5, 1, "", "1=a"), edit(6, 1, "", "1=b")))
	must(t, two.list(newDefinition(5, "c")), two.ClearTables(allKeys, nil, 0), two.deliver(edit(5, 1, "", "1=c")))
	must(t, one.list(newDefinition(5, "a"), newDefinition(6, "b"), newDefinition(7, "empty")))
	for _, taken := range []string{"b", "empty"} {
		sinktest.Stops(t, f.openAt(2, "{table}?").list(newDefinition(5, "c"), newDefinition(6, taken)), "another store, whose cluster id is 1")
	}
	for _, name := range []string{"a", "b", "c"} {
		f.expectMessages(name, fmt.Sprintf("INSERT %s 1=%[1]s", name))
	}

	must(t, f.deleteTopic("b"))
	two = f.openAt(2, "{table}?")
	must(t, two.list(newDefinition(6, "b")), two.deliver(edit(6, 1, "", "1=two")), f.openAt(1, "{table}?").list())
	f.expectMessages("b", "INSERT b 1=two")
}

// writeFirstRegister leaves a topic, and its entries as the first format has them.
func (f fixture) writeFirstRegister(shape string, id int64, name, key string, subscription uint64) {
	must(f, f.createTopic(name, 1, nil))
	topic := &description{name: f.prefix + name}
	must(f, describe(f.Context(), f.client(), topic))
	for key, value := range map[string]string{
		"topic/" + topic.name: fmt.Sprintf(`{"format":1,"id":%q,"shape":%q,"partitions":1}`, topic.topicID.String(), shape),
		fmt.Sprint("table/", id): fmt.Sprintf(`{"format":1,"database":"shop","table":%q,"address":%q,"subscription":"orders","subscription_id":"%d","topic":%q}`,
			name, fmt.Sprintf(`"shop".%q "id" %s`, name, key), subscription, topic.name),
	} {
		must(f, f.client().ProduceSync(f.Context(), &kgo.Record{Topic: f.prefix + f.register("{table}"), Key: []byte(key), Value: []byte(value)}).FirstErr())
	}
}

func TestEachStoreMigratesItsOwnEntriesOfTheFirstFormat(t *testing.T) {
	f := newFixture(t)
	one, two, heir := f.openAt(1, "{table}?"), f.openAt(2, "{table}?"), f.openAt(3, "{table}?")
	heir.part.Knows = func(_ context.Context, _ string, id uint64) (bool, error) { return id == 50, nil }
	for id, subscription := range []uint64{101, 101, 102, 102, 50} {
		name := fmt.Sprint("t", id)
		f.writeFirstRegister("protocol=canal-json", int64(id), name, "VARCHAR", subscription)
		value := `{"id":0,"database":"shop","table":"t","pkNames":["id"],"isDdl":false,"type":"INSERT","es":0,"ts":1,"sql":"",` +
			`"sqlType":{"id":12,"v":2005},"mysqlType":{"id":"varchar","v":"text"},"old":null,"data":[{"id":"1","v":"a"}]}`
		must(t, f.client().ProduceSync(t.Context(), &kgo.Record{Topic: f.prefix + name, Key: []byte(`{"database":"shop","table":"t","key":{"id":"1"}}`), Value: []byte(value), Headers: []kgo.RecordHeader{
			{Key: "op", Value: []byte("put")}, {Key: "key_bytes", Value: rowKey(int64(id), 1)}, {Key: "written_as", Value: one.records.writtenAs},
		}}).FirstErr())
	}
	expectDeleted := func(ids ...int) {
		t.Helper()
		for id := range 5 {
			want := []string{"INSERT t 1=a"}
			if slices.Contains(ids, id) {
				want = append(want, "DELETE t 1=a")
			}
			f.expectMessages(fmt.Sprint("t", id), want...)
		}
	}
	must(t, one.list(newDefinition(0, "t0"), newDefinition(2, "new")))
	expectDeleted(1)
	sinktest.Stops(t, one.replace(nil, newDefinition(9, "t2")), "may be another store's")
	must(t, two.list(newDefinition(2, "t2")), f.openAt(1, "{table}?").list(), heir.list(newDefinition(4, "t4")), heir.ClearTables(allKeys, nil, 0))
	expectDeleted(0, 1, 3, 4)
}

func TestATopicOfTheFirstFormatKeepsItsKeys(t *testing.T) {
	f := newFixture(t)
	w := f.openAt(1, "{table}?protocol=debezium")
	f.writeFirstRegister("protocol=debezium", 5, "orders", "BIGINT UNSIGNED", 101)
	table, c := newDefinition(5, "orders"), edit(5, 1, "", "1=a")
	table.Handle, table.Columns[0].Type, table.Columns[0].Unsigned, c.Value = fairfeedv1.Table_INTEGER, fairfeedv1.Column_BIGINT, true, stored(2, "a")
	must(t, w.list(table), w.deliver(c), w.list(table), w.deliver(c))
	const want = `{"schema":{"type":"struct","name":"default.shop.orders.Key","optional":false,"fields":[{"type":"int64","field":"id","optional":false}]},"payload":{"id":1}}`
	if all := f.records(); len(all) != 2 || string(all[0].Key) != want || string(all[1].Key) != want {
		t.Errorf("of %d records, the last has the key %s", len(all), all[len(all)-1].Key)
	}
}

func TestAListOfTablesDeletesRowsOnlyOnceTheyAreOwed(t *testing.T) {
	f, catalog := newFixture(t), &debts{failure: errors.New("etcd is away")}
	w := f.openTables("all?", catalog.keep)
	must(t, w.list(newDefinition(5, "t"), newDefinition(6, "u")), w.deliver(edit(5, 1, "", "1=a")))
	sinktest.Fails(t, w.list(newDefinition(5, "renamed"), newDefinition(6, "u")), "etcd is away")
	f.expectMessages("all", "INSERT t 1=a")

	catalog.failure = nil
	endsTurn(t, f.openTables("all?", catalog.keep).list(newDefinition(5, "renamed"), newDefinition(6, "u")))
	f.expectMessages("all", "INSERT t 1=a")
	w = f.openTables("all?", catalog.keep)
	must(t, w.list(newDefinition(5, "renamed"), newDefinition(6, "u")))
	f.expectMessages("all", "INSERT t 1=a", "DELETE t 1=a")
	catalog.expect(t, 5)

	// Nothing says that the stream will repeat whatever made an entry that is ahead of it.
	must(t, w.replace(newDefinition(6, "u"), newDefinition(6, "v")))
	endsTurn(t, w.list(newDefinition(5, "renamed"), newDefinition(6, "u")))
	catalog.expect(t, 5, 6)
	endsTurn(t, f.openTables("all?", catalog.keep, withID(9)).list(newDefinition(7, "v")))
	catalog.expect(t, 5, 6, 7)
}

func TestATopicForEventsIsRebuiltForCopies(t *testing.T) {
	f, catalog := newFixture(t), new(debts)
	w := f.openTables("{table}?readers=events")
	must(t, w.list(newDefinition(5, "t"), newDefinition(6, "u")), w.deliver(edit(5, 1, "", "1=a"), edit(6, 1, "", "1=b")))
	must(t, w.replace(newDefinition(5, "t"), newDefinition(7, "t")), w.replace(newDefinition(6, "u"), nil))
	endsTurn(t, f.openTables("{table}?", catalog.keep).list(newDefinition(7, "t")))
	w = f.openTables("{table}?", catalog.keep)
	must(t, w.list(newDefinition(7, "t")), w.deliver(edit(7, 1, "", "2=c")), w.list(newDefinition(7, "t")))
	f.expectMessages("t", "INSERT t 1=a", "DELETE t 1=", "INSERT t 2=c")
	f.expectMessages("u", "INSERT u 1=b", "DELETE u 1=")
	catalog.expect(t, 7)
}

func TestALostTopicIsFilledOnceOneOfItsTablesIsAskedFor(t *testing.T) {
	for _, request := range []string{"a rescan", "an addition"} {
		t.Run(request, func(t *testing.T) {
			f, catalog := newFixture(t), new(debts)
			tables := []*fairfeedv1.Table{newDefinition(5, "t!"), newDefinition(6, "t?"), newDefinition(7, "u")}
			w := f.openTables("{table}?", catalog.keep)
			must(t, w.list(tables...), f.deleteTopic("t_"), w.list(tables...), w.ClearTables(keys.Share{Ranges: keys.Set{row.Range(7)}}, nil, 0))
			sinktest.Fails(t, w.deliver(), "was deleted; to fill it again")
			if w = f.openTables("{table}?", catalog.keep); request == "a rescan" {
				catalog.owed = keys.Set{row.Range(5)}
				endsTurn(t, w.list(tables...))
			} else {
				must(t, w.list(tables...))
				endsTurn(t, w.ClearTables(keys.Share{Ranges: keys.Set{row.Range(5)}}, nil, 0))
			}
			w = f.openTables("{table}?", catalog.keep)
			must(t, w.list(tables...), w.deliver(edit(5, 1, "", "1=a")))
			f.expectMessages("t_", "INSERT t! 1=a")
			catalog.expect(t, 5, 6)
		})
	}
}

func TestAPartCommitsNoRowsOfAnEpochThatTheLeaderMayHavePurged(t *testing.T) {
	f, epoch, table := newFixture(t), uint64(8), newDefinition(5, "t")
	table.Indexes = nil
	leader := f.openTables("all?")
	other := f.openTables("all?", func(part *destination.Part) {
		part.Number, part.Epoch = 1, func() (uint64, error) { return epoch, nil }
	})
	must(t, leader.list(table), other.Define(destination.Schema{Listed: []*fairfeedv1.Table{table}}), other.deliver(edit(5, 1, "", "1=a")))
	epoch++
	must(t, leader.list())
	if err := other.deliver(edit(5, 2, "", "2=b")); !errors.Is(err, destination.ErrChanged) {
		t.Errorf("got %v", err)
	}
	other.Close()
	f.expectMessages("all", "INSERT t 1=a", "DELETE t 1=a")
}

func TestATopicWhoseNameCollidesGetsASecond(t *testing.T) {
	f, tables := newFixture(t), []*fairfeedv1.Table{newDefinition(5, "a.b"), newDefinition(6, "a_b")}
	w := f.openTables("{table}?")
	must(t, w.list(tables[0]), w.replace(nil, tables[1]), w.deliver(edit(5, 1, "", "1=a"), edit(6, 1, "", "1=b")))
	f.expectMessages("a.b", "INSERT a.b 1=a")
	must(t, w.replace(tables[0], nil), f.deleteTopic("a.b"), w.list(tables[1]), w.deliver(edit(6, 2, "", "2=b")))
	f.expectMessages(strings.TrimPrefix(secondName(f.prefix+"a_b"), f.prefix), "INSERT a_b 1=b", "INSERT a_b 2=b")
}

func TestSettingsThatWouldDropWhatIsNeededAreRefused(t *testing.T) {
	f, tables := newFixture(t), destination.Source{Name: "s", Tables: true}
	must(t, f.createTopic("brief", 1, map[string]string{"cleanup.policy": "compact", "delete.retention.ms": "1000"}), f.createTopic(f.register("plain"), 1, nil))
	sinktest.Fails(t, sinktest.Check(t, f.tableSink("brief?"), noEnv, sinktest.Source), "delete.retention.ms=1000")
	sinktest.Stops(t, f.openTables("{table}?tombstones=true").list(newDefinition(5, "brief")), "delete.retention.ms=1000")
	sinktest.Fails(t, sinktest.Check(t, f.tableSink("plain?"), noEnv, tables), "set cleanup.policy=compact")
	must(t, sinktest.Check(t, f.tableSink("brief?readers=events"), noEnv, sinktest.Source), sinktest.Check(t, f.tableSink("brief?"), noEnv, tables))
	must(t, f.alter("brief", "delete.retention.ms", "86400000"), f.alter(f.register("plain"), "cleanup.policy", "compact"))
	must(t, sinktest.Check(t, f.tableSink("brief?"), noEnv, sinktest.Source), f.openTables("plain?").list(newDefinition(5, "t")))

	f.expireBelow(f.register("plain"), 1)
	sinktest.Stops(t, f.openTables("plain?").list(), "retention has dropped records from its register")
	must(t, f.deleteTopic(f.register("plain")), f.openTables("plain?").list(newDefinition(5, "t")))
}

func TestOnlyItsOwnRecordsMustHaveOutlastedRetention(t *testing.T) {
	f := newFixture(t)
	must(t, f.createTopic("t", 1, nil))
	for range 3 {
		must(t, f.client().ProduceSync(t.Context(), &kgo.Record{Topic: f.prefix + "t", Value: []byte(`{"isDdl":true}`)}).FirstErr())
	}
	f.expireBelow("t", 1)
	w := f.openTables("t?")
	must(t, w.list(newDefinition(5, "t")), w.ClearTables(allKeys, nil, 0), w.deliver(edit(5, 1, "", "1=a")))
	f.expireBelow("t", 3)
	must(t, w.replace(newDefinition(5, "t"), nil))
	f.expectMessages("t", "INSERT t 1=a", "DELETE t 1=a")
}

func TestRowsAreStillFoundOnceTheRegisterIsLost(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("t?")
	must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a")), f.deleteTopic(f.register("t")))
	w = f.openTables("t?")
	must(t, w.list(newDefinition(5, "t")), w.ClearTables(allKeys, nil, 0))
	f.expectMessages("t", "INSERT t 1=a", "DELETE t 1=a")
}

func TestAChangeOfATableThatWasNeverListedDefinesIt(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("t?")
	must(t, w.list(), w.replace(newDefinition(5, "t"), newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a")))
	f.expectMessages("t", "INSERT t 1=a")
}

func TestRawKeysThatAnotherShapeOrStoreHasLeftAreRefused(t *testing.T) {
	for _, c := range []struct {
		first, second string
		store         uint64
	}{
		{"protocol=debezium", "protocol=debezium&schemas=true", 0}, {"protocol=debezium&schemas=true", debezium, 0},
		{"key-format=base64", "", 0}, {debezium, "", 0}, {"", debezium, 0}, {debezium, debezium, 1},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			f := newFixture(t)
			open := func(own string) (destination.Writer, error) {
				part := sinktest.Part(1)
				withID(9)(&part)
				following(own, "-")(&part)
				withScope(&part, func(s *destination.Scope) { s.Skipped = true })
				return f.sink(c.second).Open(t.Context(), destination.Environment{StoreID: c.store}, part)
			}
			early, err := open("order/")
			must(t, err, deliver(f.begin(c.first, 8), "order/1=a"))
			defer early.Close()
			early.Begin(9)
			sinktest.Stops(t, early.Clear(prefix("order/"), 0), "choose an empty topic")
			_, err = open("order/")
			sinktest.Stops(t, err, "choose an empty topic")
			neighbour, err := open("cart/")
			must(t, err)
			defer neighbour.Close()
			must(t, neighbour.Clear(prefix("cart/"), 0))
		})
	}
}
