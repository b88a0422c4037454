package kafka

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

func TestEventsThatWereHashedTwoWaysServeNoCopies(t *testing.T) {
	for name, steps := range map[string]struct {
		first, second string
		after         *fairfeedv1.Table
	}{
		"another partitioning": {"partition=table", "partition=index-value", keyedBy(5, "id")},
		"another key":          {"", "", keyedBy(5, "v")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			must(t, f.createTopic("orders", 3, nil))
			open := func(params string) *tableWriter { return f.openTables("{table}?"+params, owing(5)) }
			w := open("readers=events&" + steps.first)
			must(t, w.list(keyedBy(5, "id")), w.deliver(edit(5, 1, "", "1=a")), open("readers=events&"+steps.second).list(steps.after))
			sinktest.Stops(t, open(steps.second).list(steps.after), "another key or partitioning")
			f.expectOps("put")
			must(t, open("replaced-key=broadcast&"+steps.second).list(steps.after))
		})
	}
}

func TestCopiesGetTheRowsThatEventsWereLetOff(t *testing.T) {
	t.Run("a table that no writer has seen", func(t *testing.T) {
		f, catalog := newFixture(t), new(debts)
		unseen := func(part *destination.Part) { withScope(part, func(s *destination.Scope) { s.UnseenRemedy = "none" }) }
		must(t, f.openTables("{table}?readers=events").list(newDefinition(6, "u")))
		endsTurn(t, f.openTables("{table}?", catalog.keep, unseen).list(newDefinition(5, "t")))
		catalog.expect(t, 5)
	})
	t.Run("a writer of events that has had no table", func(t *testing.T) {
		f, catalog := newFixture(t), new(debts)
		unseen := func(part *destination.Part) { withScope(part, func(s *destination.Scope) { s.UnseenRemedy = "none" }) }
		f.openTables("{table}?readers=events").Close()
		endsTurn(t, f.openTables("{table}?", catalog.keep, unseen).list(newDefinition(5, "t")))
		catalog.expect(t, 5)
	})
	t.Run("an archive", func(t *testing.T) {
		f, catalog, asArchive := newFixture(t), new(debts), func(part *destination.Part) { part.Skips.Drop = true }
		w := f.openTables("{table}?readers=events", asArchive)
		must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a")))
		endsTurn(t, f.openTables("{table}?", catalog.keep, asArchive).list(newDefinition(5, "t")))
		must(t, f.openTables("{table}?", catalog.keep, asArchive).list(newDefinition(5, "t")))
		f.expectMessages("t", "INSERT t 1=a")
	})
	t.Run("a table that a writer of events has only removed", func(t *testing.T) {
		f := newFixture(t)
		w := f.openTables("{table}?")
		must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a")), f.openTables("{table}?readers=events").list())
		must(t, f.openTables("{table}?", owing(5)).list(newDefinition(5, "t")))
		f.expectMessages("t", "INSERT t 1=a", "DELETE t 1=")
	})
}

func TestAnArchivesTopicTakesNoMirror(t *testing.T) {
	f := newFixture(t)
	must(t, f.openTables("{table}?", func(part *destination.Part) { part.Skips.Drop = true }).list(newDefinition(5, "t")))
	sinktest.Stops(t, f.openTables("{table}?").list(), "--skip drop")
}

func TestADeleteRepeatsNoValueThatIsNowWithheld(t *testing.T) {
	for _, params := range []string{"", "protocol=debezium", "protocol=debezium&schemas=false"} {
		t.Run(params, func(t *testing.T) {
			f, narrowed := newFixture(t), row.Ranges([]int64{5, 6})
			w := f.openTables("orders?" + params)
			must(t, w.list(newDefinition(5, "users"), newDefinition(6, "cards")), w.deliver(edit(5, 1, "1=x", "1=secret"), edit(6, 1, "", "2=secret")))
			w = f.openTables("orders?"+params, owing(5), func(part *destination.Part) { withScope(part, func(s *destination.Scope) { s.Narrowed = narrowed }) })
			must(t, w.list(newDefinition(5, "users")), w.ClearTables(keys.Share{Ranges: narrowed}, nil, 9))
			deletes := f.records()[2:]
			for i, record := range deletes {
				if text := string(record.Value); strings.Contains(text, "secret") || !strings.Contains(text, fmt.Sprintf(`{"id":"%d","v":null}`, 2-i)) ||
					strings.Contains(text, `"field":"v","optional":false`) || !json.Valid(record.Value) {
					t.Errorf("got %s", text)
				}
			}
			if len(deletes) != 2 {
				t.Errorf("got %d deletes", len(deletes))
			}
		})
	}
}

func TestAValueThatWouldBecomeAnotherIsRefusedUnlessTheURIAllowsThat(t *testing.T) {
	f, table := newFixture(t), newDefinition(6, "dates")
	table.Columns[1].Type = fairfeedv1.Column_DATE
	for params, want := range map[string]int{"strict?": 2, "lenient?substitute=true": 0} {
		var refused func() []string
		w := f.openTables(params+"&protocol=debezium", func(part *destination.Part) { refused = sinktest.PassRefused(part) })
		must(t, w.list(newDefinition(5, "t"), table), w.deliver(edit(5, 1, "", "1=\xe9"), edit(6, 1, "", "1=\x00"), edit(5, 1, "1=\xe9", "1=mended")))
		if len(refused()) != want {
			t.Errorf("with %s %q were refused", params, refused())
		}
	}
}

func TestTiCDCsPartitionsAndKeysAreKept(t *testing.T) {
	f, table := newFixture(t), newDefinition(5, "t")
	table.Indexes = []*fairfeedv1.Index{
		{Name: "both", Unique: true, Parts: []*fairfeedv1.Index_Part{{Column: "id"}, {Column: "v"}}},
		{Name: "one", Unique: true, Parts: []*fairfeedv1.Index_Part{{Column: "v"}}},
	}
	must(t, f.createTopic("orders", 8, nil))
	for i := range 5 { // Each writer must choose as the first has.
		w := f.openTables("orders?readers=events&partition=index-value&partition-num=1")
		must(t, w.list(table), w.deliver(edit(5, i, "", fmt.Sprint(i, "=", i))))
	}
	for _, record := range f.records() {
		if record.Partition != 0 || bytes.Contains(record.Key, []byte(`"id"`)) {
			t.Errorf("with partition-num=1, partition %d has %s", record.Partition, record.Key)
		}
	}
}

func inAvro(registry string) string { return "{table}?protocol=avro&schema-registry=" + registry }

func TestAListThatTheRegistryRefusesDeletesNothing(t *testing.T) {
	f, registry, after := newFixture(t), kafkaserver.StartRegistry(t, ""), newDefinition(6, "orders")
	after.Columns[1].Type = fairfeedv1.Column_INT
	w := f.openTables(inAvro(registry.URL))
	must(t, w.list(newDefinition(5, "orders")), w.deliver(edit(5, 1, "", "1=a")))
	sinktest.Stops(t, f.openTables(inAvro(registry.URL), owing(6)).list(after), "incompatible")
	f.expectOps("put")
}

func TestARegistryWithOtherIDsIsRefused(t *testing.T) {
	f, first, second := newFixture(t), kafkaserver.StartRegistry(t, ""), kafkaserver.StartRegistry(t, "")
	deliver := func(registry *kafkaserver.Registry, tables ...int64) error {
		w := f.openTables(inAvro(registry.URL))
		must(t, w.list(newDefinition(5, "t"), newDefinition(6, "u")))
		return w.deliver(edit(tables[0], 1, "", "1=a"), edit(tables[1], 1, "", "1=a"))
	}
	must(t, deliver(first, 5, 6), deliver(first, 6, 5))
	sinktest.Stops(t, deliver(second, 6, 5), "put back the former registry")
}

func TestARegistryThatLimitsItsRateOnlySlowsTheSink(t *testing.T) {
	f, requests := newFixture(t), new(atomic.Int32)
	address, err := url.Parse(kafkaserver.StartRegistry(t, "").URL)
	must(t, err)
	limited := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if requests.Add(1)%2 == 0 {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		httputil.NewSingleHostReverseProxy(address).ServeHTTP(w, request)
	}))
	defer limited.Close()
	w := f.openTables(inAvro(limited.URL))
	must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a")))
	made := requests.Load()
	if must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 2, "", "2=a"))); requests.Load() != made {
		t.Error("the schemas were registered again")
	}
}

func TestTopicsThatWouldShareASubjectAreToldApart(t *testing.T) {
	f, registry := newFixture(t), kafkaserver.StartRegistry(t, "")
	tables := []*fairfeedv1.Table{newDefinition(5, "a.b.c"), newDefinition(6, "a_b.c"), newDefinition(7, "a_b_c")}
	w := f.openTables(inAvro(registry.URL))
	must(t, w.list(tables[:2]...), w.replace(nil, tables[2]), w.deliver(edit(5, 1, "", "1=a"), edit(6, 1, "", "1=a"), edit(7, 1, "", "1=a")))
	topics := []string{w.tables.ByID[5].topic, w.tables.ByID[6].topic, w.tables.ByID[7].topic}
	if want := []string{f.prefix + "a.b.c", secondName(f.prefix + "a_b.c"), secondName(f.prefix + "a_b_c")}; !slices.Equal(topics, want) {
		t.Errorf("the topics are %q", topics)
	}
}

func TestRowsMoveBetweenPartitionsOnlyForReadersThatCanFollow(t *testing.T) {
	const moving, remedy = "orders?partition=columns&columns=v", "readers=partitions"
	f, table := newFixture(t), newDefinition(5, "orders")
	must(t, f.createTopic("orders", 7, nil), f.createTopic("keyed", 7, nil), f.createTopic("events", 7, nil))
	must(t, f.openTables("keyed?partition=columns&columns=id").list(table), f.openTables("single?partition=columns&columns=v").list(table))
	must(t, f.openTables("events?partition=columns&columns=v&readers=events").list(table))
	sinktest.Stops(t, f.openTables("events?partition=columns&columns=v", owing(5)).list(table), remedy)

	sinktest.Stops(t, f.openTables(moving).list(table), remedy)
	w := f.openTables(moving + "&" + remedy)
	must(t, w.list(table), w.deliver(edit(5, 1, "", "1=a")))
	sinktest.Stops(t, f.openTables(moving).list(table), remedy)

	w = f.openTables(moving + "&" + remedy)
	must(t, w.list(table))
	released := w.register.spreads[nameOf(table)]
	released.Checked = false
	w.putSpread(nameOf(table), released)
	must(t, w.commit())
	w = f.openTables(moving)
	must(t, w.list(table), w.replace(nil, newDefinition(6, "_t_gho")), w.replace(table, newDefinition(table.Id, "renamed")))
}

func TestAClearGoesOnFromAnEmptyDisk(t *testing.T) {
	f := newFake(t)
	must(t, deliver(f.begin("", 8), "k=1"), f.begin("", 9, onDisk(t.TempDir())).Clear(prefix("k"), 0))
	w, again := f.begin("", 9, onDisk(t.TempDir())), make(chan error, 1)
	f.intercept(kmsg.Fetch, func(request kmsg.Request) kmsg.Response {
		if topics := request.(*kmsg.FetchRequest).Topics; len(topics) > 0 && topics[0].Partitions[0].FetchOffset == 0 && len(again) == 0 {
			again <- errors.New("the topic was read from its start again")
		}
		return nil
	})
	w.ours.Store(f.orders, w.topicID) // A first commit would glance at the first record.
	must(t, w.Clear(prefix("k"), 0))
	close(again)
	testtool.KnownIssue(t, "clear-starts-over-on-an-empty-disk", <-again)
}
