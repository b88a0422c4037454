package kafka

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// keyedBy returns the table orders with a key of some of its columns. A capital V makes that column a VARCHAR.
func keyedBy(id int64, columns string) *fairfeedv1.Table {
	table, key := newDefinition(id, "orders"), &fairfeedv1.Index{Primary: true}
	table.Indexes = nil
	for name := range strings.FieldsSeq(columns) {
		if table.Indexes, key.Parts = []*fairfeedv1.Index{key}, append(key.Parts, &fairfeedv1.Index_Part{Column: strings.ToLower(name)}); name == "V" {
			table.Columns[1].Type = fairfeedv1.Column_VARCHAR
		}
	}
	return table
}

func TestEveryPartitionEndsWithARowsLastValuesWhateverItsKeys(t *testing.T) {
	const rows, partitions = 12, 3
	// Each history has the table's keys in turn. A star gives it another id, and the last number is how many partitions get a row.
	for history, copies := range map[string]int{
		"v,V": 1, "v,*V": 1, "id,id v": 1, "id,v id,*id": 1, ",*": 1,
		"id,v": partitions, "id v,id": partitions, ",id": partitions, "id,,id": partitions, "id,*v,*v": partitions,
	} {
		t.Run(history, func(t *testing.T) {
			f := newFixture(t)
			must(t, f.createTopic("orders", partitions, nil))
			table := keyedBy(5, "V id") // It has no rows, and so leaves no trace.
			var want []string
			for step, columns := range strings.Split(history, ",") {
				w := f.openTables("orders?protocol=debezium" + map[int]string{partitions: "&replaced-key=broadcast"}[copies])
				next := keyedBy(table.Id+int64(strings.Count(columns, "*")), strings.TrimPrefix(columns, "*"))
				must(t, w.list(table), w.replace(table, next), w.list(next))
				table, want = next, nil
				var inserts []change.Change
				for i := range rows {
					if history == ",*" { // No reader takes rows without a key for the same.
						i += step * rows
					}
					want = append(want, fmt.Sprint(i, "=", -i))
					inserts = append(inserts, edit(table.Id, i, "", want[len(want)-1]))
				}
				must(t, w.deliver(inserts...))
			}
			last := map[string]map[int32]string{}
			for _, record := range f.records() {
				var value struct {
					Payload struct {
						Op            string
						Before, After struct{ ID, V string }
					}
				}
				must(t, json.Unmarshal(record.Value, &value))
				p := value.Payload
				row := p.Before.ID + p.After.ID + "=" + p.Before.V + p.After.V
				if last[row] == nil {
					last[row] = map[int32]string{}
				}
				last[row][record.Partition] = p.Op
			}
			for _, row := range want {
				if got := strings.Join(slices.Collect(maps.Values(last[row])), ""); got != strings.Repeat("c", copies) {
					t.Errorf("by partition, the last records of %s are %v", row, last[row])
				}
			}
		})
	}
}

func TestAReplacedKeyStopsTheSinkBeforeItDeletesAnything(t *testing.T) {
	before := keyedBy(5, "id")
	for name, step := range map[string]func(*tableWriter, *fairfeedv1.Table) error{
		"at its DDL":   func(w *tableWriter, after *fairfeedv1.Table) error { return w.replace(before, after) },
		"after a seek": func(w *tableWriter, after *fairfeedv1.Table) error { return w.list(after) },
	} {
		for _, after := range []*fairfeedv1.Table{keyedBy(5, "v"), keyedBy(6, "v"), keyedBy(5, "")} {
			t.Run(name, func(t *testing.T) {
				f := newFixture(t)
				must(t, f.createTopic("orders", 3, nil))
				w := f.openTables("orders?", owing(5))
				must(t, w.list(before), w.deliver(edit(5, 1, "", "1=a")))
				sinktest.Stops(t, step(w, after), "replaced-key=broadcast")
				f.expectOps("put")

				w = f.openTables("orders?replaced-key=broadcast", owing(5))
				must(t, w.list(before), step(w, after))
				w = f.openTables("orders?") // The topic keeps to that, as an earlier release's does.
				must(t, w.list(after), w.deliver(edit(after.Id, 2, "", "2=b")))
				if got := len(f.records()); got != 2+3 {
					t.Errorf("a row, its delete and a row for 3 partitions took %d records", got)
				}
			})
		}
	}
}

func TestAKeyMayBeReplacedIfNoRowCanBeInTwoPartitions(t *testing.T) {
	f, before, after := newFixture(t), keyedBy(5, "id"), keyedBy(5, "v")
	must(t, f.createTopic("events", 3, nil))
	for _, rest := range []string{"single?", "events?readers=events"} {
		w := f.openTables(rest)
		must(t, w.list(before), w.deliver(edit(5, 1, "", "1=a")), w.replace(before, after), w.deliver(edit(5, 2, "", "2=b")))
	}
}

func TestATableThatReturnsWithAnotherKeyStopsTheSink(t *testing.T) {
	f, before := newFixture(t), keyedBy(5, "id")
	must(t, f.createTopic("orders", 3, nil))
	w := f.openTables("orders?")
	must(t, w.list(before), w.deliver(edit(5, 1, "", "1=a")), w.replace(before, nil))
	sinktest.Stops(t, w.replace(nil, keyedBy(6, "v")), "replaced-key=broadcast")
}

func TestAnUpdateThatOnlyTheBrokersRefuseDeletesNothing(t *testing.T) {
	f := newFake(t)
	must(t, f.createTopic("all", 1, map[string]string{"max.message.bytes": "20000"}))
	f.fake.ControlKey(kmsg.DescribeConfigs.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.fake.KeepControl()
		return request.ResponseKind(), nil, true
	})
	var refused func() []string
	w := f.openTables("all?compression=none", func(part *destination.Part) { refused = sinktest.PassRefused(part) })
	w.leastLimit = 10_000
	large, huge := strings.Repeat("l", 15_000), strings.Repeat("h", 30_000)
	must(t, w.list(newDefinition(5, "t")))
	for _, rows := range [][2]string{{"", "1=a"}, {"1=a", "1=" + huge}, {"1=a", "2=" + huge}, {"1=a", "2=" + large}} {
		must(t, w.deliver(edit(5, 1, rows[0], rows[1])))
	}
	if f.expectMessages("all", "INSERT t 1=a", "DELETE t 1=a", "INSERT t 2=lll"); len(refused()) != 2 {
		t.Errorf("%q were refused", refused())
	}
}

func TestTheDeleteOfALargeRowFitsItsSchema(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("orders?protocol=debezium&max-message-bytes=8KiB")
	must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "1=a", ""), edit(5, 1, "1="+strings.Repeat(rand.Text(), 400), "")))
	all := f.records()
	if bare := all[1]; !bytes.Equal(bare.Key, all[0].Key) || !bytes.Contains(bare.Value, []byte(`"v":null`)) || bytes.Contains(bare.Value, []byte(`"field":"v","optional":false`)) {
		t.Errorf("got %s: %s", bare.Key, bare.Value)
	}
}

func TestARowWhoseKeyWouldBeAnothersIsRefusedUntilItIsMended(t *testing.T) {
	f := newFixture(t)
	var refused func() []string
	w := f.openTables("all?", func(part *destination.Part) { refused = sinktest.PassRefused(part) })
	must(t, w.list(newDefinition(5, "t")))
	for _, rows := range [][2]string{{"", "é=a"}, {"", "\xe9=b"}, {"\xe9=b", ""}, {"\xe9=b", "e=b"}} {
		must(t, w.deliver(edit(5, 1, rows[0], rows[1])))
	}
	if f.expectMessages("all", "INSERT t é=a", "INSERT t e=b"); len(refused()) != 3 {
		t.Errorf("%q were refused", refused())
	}
}
