package kafka

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// newDefinition has a primary key id that is not clustered, and a column v. Both are text.
func newDefinition(id int64, name string) *fairfeedv1.Table {
	return &fairfeedv1.Table{
		Id: id, Database: "shop", Name: name,
		Columns: []*fairfeedv1.Column{{Id: 1, Name: "id", Type: fairfeedv1.Column_VARCHAR}, {Id: 2, Name: "v", Type: fairfeedv1.Column_TEXT}},
		Indexes: []*fairfeedv1.Index{{Primary: true, Unique: true, Parts: []*fairfeedv1.Index_Part{{Column: "id"}}}},
	}
}

func rowKey(table int64, handle int) []byte {
	return binary.BigEndian.AppendUint64([]byte(row.Range(table).Start), uint64(handle)|1<<63)
}

// stored returns a row in TiDB's second format, whose columns' ids count from first.
func stored(first byte, cells ...string) []byte {
	value, end := []byte{128, 0, byte(len(cells)), 0, 0, 0}, 0
	for i := range cells {
		value = append(value, first+byte(i))
	}
	for _, cell := range cells {
		end += len(cell)
		value = binary.LittleEndian.AppendUint16(value, uint16(end))
	}
	return append(value, strings.Join(cells, "")...)
}

// edit changes a row from one ID=V to another. Either may be empty.
func edit(table int64, handle int, before, after string) change.Change {
	c := change.Change{Key: rowKey(table, handle), StartTS: 1, CommitTS: 2, Op: fairfeedv1.Change_DELETE}
	if before != "" {
		c.PreviousValue = stored(1, strings.Split(before, "=")...)
	}
	if after != "" {
		c.Op, c.Value = fairfeedv1.Change_PUT, stored(1, strings.Split(after, "=")...)
	}
	return c
}

func (f fixture) openTables(rest string, adjust ...func(*destination.Part)) *tableWriter {
	part := sinktest.Part(1)
	part.Tables, part.Disk = true, scratch.Open(f.TempDir(), 1<<30)
	for _, a := range adjust {
		a(&part)
	}
	w := sinktest.Open(f, f.tableSink(rest), noEnv, part).(*tableWriter)
	w.Begin(8)
	return w
}

func (w *tableWriter) list(tables ...*fairfeedv1.Table) error {
	return w.Define(destination.Schema{TS: 1, Lead: true, Listed: append([]*fairfeedv1.Table{}, tables...)})
}

func (w *tableWriter) replace(before, after *fairfeedv1.Table) error {
	return w.Define(destination.Schema{TS: 9, Lead: true, Changes: []*fairfeedv1.TableChange{{Before: before, After: after, Emptied: before != nil}}})
}

func (w *tableWriter) deliver(changes ...change.Change) error {
	return cmp.Or(w.Write(slices.Values(changes)), w.Flush(nowhere))
}

// messages returns each record of canal-json in a topic's first partition as "TYPE TABLE ID=V".
func (f fixture) messages(topic string) (all []string) {
	topic = f.prefix + topic
	client := f.client(kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords())
	defer client.Close()
	ends, err := kadm.NewClient(client).ListEndOffsets(f.Context(), topic)
	must(f, err)
	for next := int64(0); next < ends[topic][0].Offset; {
		for record := range client.PollFetches(f.Context()).RecordsAll() {
			m := struct {
				Type, Table string
				Data        [1]struct{ ID, V string }
			}{Type: "tombstone"}
			if next = record.Offset + 1; !record.Attrs.IsControl() {
				_ = json.Unmarshal(record.Value, &m)
				all = append(all, fmt.Sprintf("%s %s %s=%.3s", m.Type, m.Table, m.Data[0].ID, m.Data[0].V))
			}
		}
	}
	return all
}

func (f fixture) expectMessages(topic string, want ...string) {
	f.Helper()
	if got := f.messages(topic); !slices.Equal(got, want) {
		f.Errorf("%s holds %d records, %.400s, want %d, %.400s", topic, len(got), fmt.Sprintf("%q", got), len(want), fmt.Sprintf("%q", want))
	}
}

func TestATransactionsDeletesPrecedeItsInsertsHoweverLargeItIs(t *testing.T) {
	f, value := newFixture(t), strings.Repeat("x", 10_000)
	w := f.openTables("{table}?")
	var shifts []change.Change
	var deletes, inserts []string
	for i := range 3 * postponedBytes / len(value) {
		shifts = append(shifts, edit(5, i, fmt.Sprint(i, "=old"), fmt.Sprint(i+1, "=", value)))
		deletes, inserts = append(deletes, fmt.Sprint("DELETE t ", i, "=old")), append(inserts, fmt.Sprint("INSERT t ", i+1, "=xxx"))
	}
	later := edit(5, 0, "1="+value, "1=new")
	later.CommitTS++
	must(t, w.list(newDefinition(5, "t")), w.deliver(append(shifts, later)...))
	f.expectMessages("t", slices.Concat(deletes, inserts, []string{"UPDATE t 1=new"})...)
}

func TestATruncationDeletesJustItsTablesRowsInAnyMemory(t *testing.T) {
	for _, diskBytes := range []int64{0, 64 << 10, 1 << 30} {
		t.Run(fmt.Sprint(diskBytes), func(t *testing.T) {
			f := newFixture(t)
			w := f.openTables("all?", func(part *destination.Part) { part.Disk = scratch.Open(t.TempDir(), diskBytes) })
			w.tallyBytes = 4 << 10
			var changes []change.Change
			want := map[string]int{}
			for i := range 900 {
				id := fmt.Sprint(i, "=")
				changes = append(changes, edit(5, i, "", id+"old"), edit(6, i, "", id+"u"), edit(5, i, id+"old", []string{"", id + "new", id + "end"}[i%3]))
				if i%3 > 0 {
					want["DELETE t "+id+[]string{"", "new", "end"}[i%3]]++
				}
			}
			for i := range changes {
				changes[i].CommitTS = uint64(i)
			}
			must(t, w.list(newDefinition(5, "t"), newDefinition(6, "u")), w.deliver(changes...), w.replace(newDefinition(5, "t"), newDefinition(7, "t")))
			got := map[string]int{}
			for _, message := range f.messages("all")[len(changes):] {
				got[message]++
			}
			if !maps.Equal(got, want) {
				t.Errorf("it wrote %.400s", fmt.Sprint(len(got), got))
			}
		})
	}
}

func TestADropReadsNothingFromBeforeItsTable(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("all?")
	must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a")), f.awaitMarkers("all"))
	must(t, w.replace(nil, newDefinition(6, "u")), w.deliver(edit(6, 1, "", "1=b")))
	f.expireBelow("all", 2)
	must(t, w.replace(newDefinition(6, "u"), nil))
	f.expectMessages("all", "INSERT u 1=b", "DELETE u 1=b")

	sinktest.Stops(t, w.replace(newDefinition(5, "t"), nil), "retention has dropped records from topic "+f.prefix+"all")
	must(t, f.openTables("all?readers=events").list())
}

func TestASuccessorDeletesOnlyTheRowsThatItsTablesDisplace(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("all?")
	must(t, w.list(newDefinition(5, "t"), newDefinition(6, "u")), w.deliver(edit(5, 1, "", "1=a"), edit(6, 1, "", "1=b")))
	heir := f.openTables("all?tombstones=true", owing(7), func(part *destination.Part) { part.Name, part.ID = "heir", 9 })
	must(t, heir.list(newDefinition(7, "t")), heir.ClearTables(keys.Share{Ranges: keys.Set{keys.Everything}}, nil, 0))
	f.expectMessages("all", "INSERT t 1=a", "INSERT u 1=b", "DELETE t 1=a", "tombstone  =")
}

func TestNoChangeIsRefusedForTheSizeOfItsOldRow(t *testing.T) {
	f, large, huge := newFixture(t), "1="+strings.Repeat("l", 3000), "1="+strings.Repeat("h", 5000)
	var refused func() []string
	w := f.openTables("all?max-message-bytes=4KiB", func(part *destination.Part) { refused = sinktest.PassRefused(part) })
	must(t, w.list(newDefinition(5, "t")))
	for _, rows := range [][2]string{{large, large + "!"}, {large, huge}, {huge, "1=ok"}} {
		must(t, w.deliver(edit(5, 1, rows[0], rows[1])))
	}
	if f.expectMessages("all", "DELETE t 1=lll", "INSERT t 1=lll", "DELETE t 1=", "INSERT t 1=ok"); len(refused()) != 1 {
		t.Errorf("%q were refused", refused())
	}
}

func TestATopicOfAnotherEncodingIsRefused(t *testing.T) {
	f, tables := newFixture(t), destination.Source{Name: "other", Tables: true}
	must(t, deliver(f.begin(debezium, 8), "k=1"))
	w := f.openTables("t?")
	must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a")))
	for topic, value := range map[string]string{"ticdc": `{"id":0,"isDdl":true}`, "logs": "GET /"} {
		must(t, f.createTopic(topic, 1, nil), f.client().ProduceSync(t.Context(), &kgo.Record{Topic: f.prefix + topic, Value: []byte(value)}).FirstErr())
	}
	for rest, want := range map[string]string{
		"orders?protocol=debezium&schemas=false": "another encoding", "logs?": "another encoding", "ticdc?protocol=debezium": "another encoding",
		"t?protocol=debezium": `written as "` + f.prefix + "t?protocol=canal-json",
	} {
		sinktest.Fails(t, sinktest.Check(t, f.tableSink(rest), noEnv, tables), want)
	}
	sinktest.Fails(t, sinktest.Check(t, f.tableSink("t?"), noEnv, sinktest.Source), "it holds tables' rows")
	must(t, sinktest.Check(t, f.tableSink("ticdc?"), noEnv, tables), sinktest.Check(t, f.tableSink("t?protocol=canal-json"), noEnv, tables))
	for name, want := range map[string]string{"logs": "another encoding", "t": "written as", f.register("{table}"): "the sink's own use"} {
		sinktest.Stops(t, f.openTables("{table}?").list(newDefinition(6, name)), want)
	}
}

func TestWhatSeveralPartsCannotKeepInOrderIsRefused(t *testing.T) {
	f, two := newFixture(t), func(part *destination.Part) { part.Count = 2 }
	sinktest.Stops(t, f.openTables("all?", two).list(newDefinition(5, "t")), `the key of table "shop"."t" is not clustered`)
	sinktest.Stops(t, f.openTables("all?enable-tidb-extension=true", two).list(), "watermarks name no part")
}

func TestWatermarksComeOnlyOnRequestAndReachADroppedTablesDeletes(t *testing.T) {
	f := newFixture(t)
	for name, params := range map[string]string{"plain": "", "extended": "enable-tidb-extension=true"} {
		w := f.openTables(name+".{table}?max-message-bytes=4KiB&"+params, func(part *destination.Part) { sinktest.PassRefused(part) })
		must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a"), edit(5, 2, "", "2="+strings.Repeat("x", 5000))), w.replace(newDefinition(5, "t"), nil))
		must(t, w.Flush(destination.Checkpoint{Watermark: 10}), w.Flush(destination.Checkpoint{Watermark: 11}))
		must(t, f.openTables(name+".{table}?"+params).list())
	}
	f.expectMessages("plain.t", "INSERT t 1=a", "DELETE t 1=a")
	f.expectMessages("extended.t", "INSERT t 1=a", "DELETE t 1=a", "TIDB_WATERMARK  =")
}

func TestARowStaysInItsPartitionWhenTheTopicGrows(t *testing.T) {
	f := newFixture(t)
	must(t, f.openTables("{table}?").list(newDefinition(5, "t")))
	err := f.grow("t", 50)
	w := f.openTables("{table}?")
	must(t, err, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a"), edit(5, 2, "", "2=b")))
	f.expectMessages("t", "INSERT t 1=a", "INSERT t 2=b")
}

func TestManyTablesTakeFewRequests(t *testing.T) {
	f := newFake(t)
	var requests atomic.Int32
	f.fake.ControlKey(kmsg.CreateTopics.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		requests.Add(1)
		return nil, nil, false
	})
	var tables []*fairfeedv1.Table
	for id := range int64(250) {
		tables = append(tables, newDefinition(id+1, fmt.Sprint("é ", id)))
	}
	w := f.openTables("{schema}-{table}?")
	must(t, w.list(tables...), w.deliver(edit(250, 1, "", "1=a")))
	if f.expectMessages("shop-__249", "INSERT é 249 1=a"); requests.Load() > 10 {
		t.Errorf("it made %d requests to create topics", requests.Load())
	}
}

func TestARegisterOfALaterFormatIsRefused(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("all?")
	must(t, f.client().ProduceSync(t.Context(), &kgo.Record{Topic: w.topic, Key: []byte("table/5"), Value: []byte(`{"format":3}`)}).FirstErr())
	sinktest.Stops(t, w.list(), "a later release")
}

// BenchmarkTables is one part's ceiling for sysbench's rows, with brokers in the same process that discard what they get.
func BenchmarkTables(b *testing.B) {
	definition := newDefinition(5, "sbtest1")
	definition.Handle, definition.Columns = fairfeedv1.Table_INTEGER, []*fairfeedv1.Column{
		{Id: 1, Name: "id", Type: fairfeedv1.Column_INT}, {Id: 2, Name: "k", Type: fairfeedv1.Column_INT},
		{Id: 3, Name: "c", Type: fairfeedv1.Column_CHAR}, {Id: 4, Name: "pad", Type: fairfeedv1.Column_CHAR},
	}
	digits := func(groups int) (text string) {
		for range groups {
			text += fmt.Sprintf("-%011d", rand.Int64N(1e11))
		}
		return text[1:]
	}
	rows := make([]change.Change, 1<<16)
	for i := range rows {
		value := stored(2, string(binary.LittleEndian.AppendUint32(nil, rand.Uint32N(1e7))), digits(10), digits(5))
		rows[i] = change.Change{Key: rowKey(5, rand.IntN(1e7)), Value: value, CommitTS: 1<<58 + uint64(i)<<12, Op: fairfeedv1.Change_PUT}
	}
	for _, name := range []string{"canal-json/insert", "canal-json/update", "debezium/insert", "debezium&schemas=false/insert"} {
		b.Run(name, func(b *testing.B) {
			cluster, part := kfake.MustCluster(kfake.BlackholeProduce()), sinktest.Part(1)
			defer cluster.Close()
			protocol, op, _ := strings.Cut(name, "/")
			part.Tables = true
			w := sinktest.Open(b, sinktest.Parse(b, Parse, "kafka://"+cluster.ListenAddrs()[0]+"/all?protocol="+protocol), noEnv, part).(*tableWriter)
			w.Begin(1 << 58)
			must(b, w.list(definition))
			b.ResetTimer()
			must(b, w.Write(func(yield func(change.Change) bool) {
				for i := range b.N {
					c := rows[i%len(rows)]
					if op == "update" {
						c.PreviousValue = c.Value
					}
					if !yield(c) {
						return
					}
				}
			}), w.Flush(nowhere))
		})
	}
}

func TestAnEmptyTopicGoesToTheFirstEncodingThatCommits(t *testing.T) {
	for _, names := range [][2]string{{"pattern", "debezium"}, {"keys", "pattern"}, {"debezium", "keys"}} {
		t.Run(names[0]+" before "+names[1], func(t *testing.T) {
			f := newFixture(t)
			open := func(which, number int) destination.Writer {
				asOwn := func(part *destination.Part) { part.Name = fmt.Sprint("sink", number) }
				rest := map[string]string{"pattern": "{table}?", "debezium": "orders?protocol=debezium"}[names[which]]
				if rest == "" {
					part := sinktest.Part(1)
					asOwn(&part)
					return f.open(part)
				}
				w := f.openTables(rest, asOwn)
				must(t, w.list(newDefinition(5, "orders")))
				return w
			}
			snapshot := edit(5, 1, "", "1=a")
			snapshot.Op = fairfeedv1.Change_SNAPSHOT
			rows := slices.Values([]change.Change{snapshot})

			first, second, idle := open(0, 0), open(1, 1), open(1, 2)
			must(t, first.Write(rows), first.(interface{ send() error }).send(), second.Write(rows))
			if err := second.Flush(nowhere); err == nil || destination.IsPermanent(err) {
				t.Fatalf("beside an open transaction, which may yet be aborted, got %v", err)
			}
			second.Close()
			must(t, first.Flush(nowhere))
			sinktest.Stops(t, cmp.Or(idle.Write(rows), idle.Flush(nowhere)), "choose an empty topic")
			idle.Close()
			must(t, first.Write(rows), first.Flush(nowhere))
		})
	}
}

func TestAnArchiveKeepsTheTopicOfATableThatWentWhileItWasAway(t *testing.T) {
	f, asArchive := newFixture(t), func(part *destination.Part) { part.Skips.Drop = true }
	w := f.openTables("{table}?", asArchive)
	must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a")))
	must(t, f.openTables("{table}?", asArchive).list(newDefinition(6, "u")))
	f.expectMessages("t", "INSERT t 1=a")
}

func TestOnlyADDLThatConcernsNoRecordPassesWithoutACommit(t *testing.T) {
	f, before, wider, renamed := newFixture(t), newDefinition(5, "t"), newDefinition(5, "t"), newDefinition(5, "u")
	wider.Columns = append(wider.Columns, &fairfeedv1.Column{Id: 3, Name: "added", Type: fairfeedv1.Column_INT, Nullable: true})
	added := []*fairfeedv1.TableChange{{Before: before, After: wider}}
	for _, query := range []string{"ddl=true", "partition=columns&columns=v"} {
		if f.openTables("other?" + query).Passes(added) {
			t.Errorf("a DDL passes with %s", query)
		}
	}
	w := f.openTables("orders?")
	for _, c := range []*fairfeedv1.TableChange{{After: before}, {Before: before}, {Before: before, After: renamed}, {Before: before, After: wider, Snapshot: true}} {
		if w.Passes([]*fairfeedv1.TableChange{c}) {
			t.Errorf("%v passes", c)
		}
	}
	must(t, w.list(before), w.Write(slices.Values([]change.Change{edit(5, 1, "", "1=a")})), w.alter(before, wider, false))
	if !w.Passes(added) || w.transaction == nil {
		t.Error("an added column has ended the transaction")
	}
	must(t, w.deliver(edit(5, 2, "", "2=b")))
	if all := f.records(); strings.Contains(string(all[0].Value), "added") || !strings.Contains(string(all[1].Value), "added") {
		t.Errorf("got %s and %s", all[0].Value, all[1].Value)
	}
}
