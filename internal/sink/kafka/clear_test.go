package kafka

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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
)

const debezium = "protocol=debezium&key-format=text&value-format=text"

func prefix(text string) keys.Share {
	return keys.Share{Ranges: keys.NewSet(keys.Prefix([]byte(text)))}
}

// begin opens a writer as a new process would, with nothing kept from earlier ones. The subscription's id is 7.
func (f fixture) begin(params string, epoch uint64, amend ...func(*destination.Part)) *writer {
	part := sinktest.Part(1)
	for _, change := range amend {
		change(&part)
	}
	w := sinktest.Open(f, f.sink(params), noEnv, part)
	w.Begin(epoch)
	return w.(*writer)
}

func withID(id uint64) func(*destination.Part) { return func(part *destination.Part) { part.ID = id } }

func following(own, others string) func(*destination.Part) {
	return func(part *destination.Part) {
		withScope(part, func(s *destination.Scope) { s.Followed, s.Others = prefix(own).Ranges, prefix(others).Ranges })
	}
}

// records returns all that is committed, with each partition's in order. No transaction may be open.
func (f fixture) records() (all []*kgo.Record) {
	client := f.client(kgo.ConsumeTopics(f.orders), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(), kgo.FetchMaxWait(10*time.Millisecond))
	starts, startsErr := kadm.NewClient(client).ListStartOffsets(f.Context(), f.orders)
	listed, err := kadm.NewClient(client).ListEndOffsets(f.Context(), f.orders)
	must(f, startsErr, err)
	ends := listed[f.orders]
	maps.DeleteFunc(ends, func(partition int32, end kadm.ListedOffset) bool {
		return end.Offset == starts[f.orders][partition].Offset
	})
	for len(ends) > 0 {
		for record := range client.PollFetches(f.Context()).RecordsAll() {
			if !record.Attrs.IsControl() {
				all = append(all, record)
			}
			if record.Offset >= ends[record.Partition].Offset-1 {
				delete(ends, record.Partition)
			}
		}
	}
	return all
}

// expectRows checks the record keys that compaction would leave in any partition, and those that have a row as their highest version.
func (f fixture) expectRows(want ...string) {
	f.Helper()
	type placed struct {
		partition int32
		key       string
	}
	last, highest := map[placed]bool{}, map[string]headers{}
	for _, record := range f.records() {
		if h, key := readHeaders(record), string(record.Key); h.isChange() {
			last[placed{record.Partition, key}] = record.Value != nil && (h.op != deleteOp || h.writtenAs == nil)
			if !h.version.Below(highest[key].version) {
				highest[key] = h
			}
		}
	}
	var compacted []string
	for at, live := range last {
		if live {
			compacted = append(compacted, at.key)
		}
	}
	maps.DeleteFunc(highest, func(_ string, h headers) bool { return h.op == deleteOp })
	slices.Sort(compacted)
	slices.Sort(want)
	if byVersion := slices.Sorted(maps.Keys(highest)); !slices.Equal(compacted, want) || !slices.Equal(byVersion, want) {
		f.Errorf("compaction leaves %d rows and versions %d, want %d: %.200s", len(compacted), len(byVersion), len(want), fmt.Sprint(compacted, byVersion, want))
	}
}

func (f fixture) ops() (ops []string) {
	for _, record := range f.records() {
		ops = append(ops, readHeaders(record).op)
	}
	return ops
}

func (f fixture) expectOps(want ...string) {
	f.Helper()
	if got := f.ops(); !slices.Equal(got, want) {
		f.Errorf("the topic holds %q, want %q", got, want)
	}
}

func numbered(format string, count int) (texts []string) {
	for i := range count {
		texts = append(texts, fmt.Sprintf(format, i))
	}
	return texts
}

func TestLeftoversAreJudgedByTheirLastRecordHoweverMany(t *testing.T) {
	for name, diskBytes := range map[string]int64{"on disk": 1 << 30, "with a full disk": 0} {
		t.Run(name, func(t *testing.T) {
			f, padding := newFixture(t), strings.Repeat("k", 2000)
			must(t, deliver(f.begin("compression=none", 8), numbered("m/%d"+padding+"=ours", 6000)...))
			must(t, deliver(f.begin("compression=none", 9, withID(9)), numbered("m/%d"+padding+"=theirs", 5000)...))
			disk := scratch.Open(t.TempDir(), diskBytes)
			must(t, f.begin("", 10, func(part *destination.Part) { part.Disk = disk }).ClearOwn(prefix("m/")))
			f.expectRows(numbered("m/%d"+padding, 5000)...)
			if disk.Used() != 0 {
				t.Errorf("%d bytes are left on disk", disk.Used())
			}
		})
	}
}

func TestARemovalSparesTheKeysThatAnotherSinkFollows(t *testing.T) {
	f := newFixture(t)
	must(t, deliver(f.begin("", 8), "m/ours=1", "m/shared=1"))
	w := f.begin("", 9, following("a/", "m/s"))
	must(t, w.Clear(prefix("m/"), 0))
	f.expectRows("m/shared")
	for _, record := range f.records()[3:] {
		notice, _ := w.records.encoder.ReadMessage(record.Value)
		for _, r := range notice.Clear {
			if keys.NewRange(r.Start, r.End).Contains("m/shared") {
				t.Errorf("the notice clears %v", r)
			}
		}
	}
}

// The subscription with the id 9 is in another cluster, or has lost its sink.
func TestARemovalDeletesItsPredecessorsRowsAndSparesItsHeirs(t *testing.T) {
	f := newFixture(t)
	must(t, deliver(f.begin("", 3, withID(3)), "m/inherited=1"), deliver(f.begin("", 8), "m/own=1", "m/handed=1"))
	must(t, f.client().ProduceSync(t.Context(), &kgo.Record{
		Topic: f.orders, Key: []byte("m/without id"), Value: []byte("1"), Headers: []kgo.RecordHeader{{Key: opHeader, Value: []byte("put")}},
	}).FirstErr())
	must(t, deliver(f.begin("", 10, withID(9)), "m/handed=2"))
	must(t, f.begin("", 11, following("a/", "z/")).Clear(prefix("m/"), 0))
	f.expectRows("m/handed")
	if slices.Contains(f.ops(), clearOp) {
		t.Error("a notice voids the heir's row")
	}
	must(t, f.begin("", 12, following("m/", "z/")).Clear(prefix("m/"), 0))
	f.expectRows()
}

func TestAClearDeletesRowsInThePartitionThatHasThem(t *testing.T) {
	f := newFixture(t)
	must(t, deliver(f.begin("", 8), numbered("k%d=1", 20)...))
	err := f.grow("orders", 5)
	must(t, err)
	spread := func(part *destination.Part) { part.Identity.Partitions = 5 }
	must(t, deliver(f.begin("", 9, spread), numbered("k%d=2", 20)...), f.begin("", 10, spread).Clear(prefix("k"), 0))
	f.expectRows()
}

func TestASinkThatIsNewToAGrownTopicLeavesKeysWhereTheyAre(t *testing.T) {
	f := newFixture(t)
	must(t, f.createTopic("orders", 3, nil), deliver(f.begin("", 8), numbered("k%d=1", 100)...))
	if got := f.begin("", 9).Identity().Partitions; got != 3 {
		t.Errorf("keys are hashed over %d partitions of 3", got)
	}
	err := f.grow("orders", 6)
	must(t, err)
	must(t, deliver(f.begin("", 10, withID(10)), numbered("k%d", 100)...))
	f.expectRows()
}

func TestTheSpreadOfAGrownTopicIsFoundBehindOtherRecords(t *testing.T) {
	f := newFixture(t)
	must(t, f.createTopic("orders", 3, nil))
	other := f.client()
	for i := range 3 * 8 {
		record := &kgo.Record{Topic: f.orders, Key: fmt.Append(nil, i), Value: make([]byte, fetchBytes/4), Headers: []kgo.RecordHeader{{Key: "op", Value: []byte("watermark")}}}
		_, _ = rand.Read(record.Value)
		for range 2 {
			must(t, other.ProduceSync(t.Context(), new(*record)).FirstErr())
		}
	}
	must(t, deliver(f.begin("", 8), numbered("k%d=1", 100)...))
	err := f.grow("orders", 6)
	must(t, err)
	if got := f.begin("", 10, withID(10)).Identity().Partitions; got != 3 {
		t.Errorf("keys are hashed over %d partitions, and their rows over 3", got)
	}
}

// Earlier releases repeated a clear's delete after a put of a higher version.
func TestAClearDeletesARowThatOutlivedAnOlderDelete(t *testing.T) {
	f := newFixture(t)
	w := f.begin(debezium, 8)
	must(t, w.Write(slices.Values([]change.Change{
		{Key: []byte("k"), Value: []byte("v"), Op: fairfeedv1.Change_PUT, CommitTS: 50}, {Key: []byte("k"), Op: fairfeedv1.Change_DELETE, CommitTS: 39},
	})), w.Flush(nowhere))
	must(t, f.begin(debezium, 9).Clear(prefix("k"), 0))
	f.expectRows()
}

func TestAClearThatANewProcessRepeatsTakesNothingBack(t *testing.T) {
	for _, params := range []string{"", debezium + "&watermarks=true", debezium + "&watermarks=true&schemas=true"} {
		t.Run(params, func(t *testing.T) {
			f := newFixture(t)
			must(t, deliver(f.begin(params, 8), "k1=old", "k2=old"))
			w := f.begin(params, 9)
			// The first change is from before the clear, and every try replays it.
			must(t, deliver(w, "k1=replayed"), w.Clear(prefix("k"), 2), deliver(w, "z=1", "k1=new"))
			want := f.ops()
			if w = f.begin(params, 9); w.watermarks {
				want = append(want, slices.Repeat([]string{clearOp}, w.allPartitions)...) // Each writer announces its epoch.
			}
			must(t, deliver(w, "k1=replayed"), w.Clear(prefix("k"), 2))
			f.expectOps(append(want, "put")...)
		})
	}
}

func TestANoticeOfTheNewEpochComesBeforeEachPartitionsDeletes(t *testing.T) {
	f := newFixture(t)
	must(t, f.createTopic("orders", 3, nil), deliver(f.begin("watermarks=true", 8), numbered("k%d=1", 30)...))
	w := f.begin("watermarks=true", 9)
	must(t, w.Clear(prefix("k"), 0))
	f.expectRows()
	told := map[int32]bool{}
	for _, record := range f.records() {
		switch readHeaders(record).op {
		case clearOp:
			notice, _ := w.records.encoder.ReadMessage(record.Value)
			told[record.Partition] = notice.Epoch == 9
		case deleteOp:
			if !told[record.Partition] {
				t.Fatalf("%s is deleted under the last epoch's notices", record.Key)
			}
		}
	}
}

func TestAClearFindsKeysInJSONByTheirOwnBytes(t *testing.T) {
	for want, age := range map[string]func(*destination.Part){`{"key":{"t":"kept"}}`: fromEarlierRelease, `{"key":{"t": "kept"}}`: withID(7)} {
		t.Run(want, func(t *testing.T) {
			f := newFixture(t)
			must(t, f.createTopic("orders", 3, nil), deliver(f.begin(jsonKeys, 8, age), `{"t": "gone"}=1`, `{"t": "kept"}=1`))
			must(t, f.begin(jsonKeys, 9).Clear(prefix(`{"t": "g`), 0), f.begin(jsonKeys, 9).ClearOwn(prefix(`{"t":"`)))
			f.expectRows(want)
		})
	}
}

func TestAClearDeletesItsOwnRowsOfAnotherShape(t *testing.T) {
	f := newFixture(t)
	must(t, deliver(f.begin("", 8), "m/ours=1"), deliver(f.begin("", 9, withID(9)), "m/theirs=1"))
	must(t, f.begin(debezium, 10).Clear(prefix("m/"), 0))
	f.expectRows("m/theirs")
}

func TestATopicThatIsMadeForDebeziumKeepsItsKeysForAClear(t *testing.T) {
	f, got := newFixture(t), map[string]string{}
	f.begin(debezium, 8)
	described, err := kadm.NewClient(f.client()).DescribeTopicConfigs(t.Context(), f.orders)
	must(t, err)
	for _, config := range described[0].Configs {
		got[config.Key] = config.MaybeValue()
	}
	if got["cleanup.policy"] != "compact" || got["min.compaction.lag.ms"] != got["retention.ms"] || got["delete.retention.ms"] != "7776000000" {
		t.Errorf("the topic's settings are %v", got)
	}
}

func TestLeftoversThatRetentionHasDroppedGetANotice(t *testing.T) {
	f := newFixture(t)
	must(t, deliver(f.begin("", 8), "k=1"), deliver(f.begin("", 9, withID(9)), "k2=theirs"))
	rows := f.records()
	f.expireBelow("orders", -1)
	must(t, f.begin("", 10).ClearOwn(prefix("k")))
	got := f.records()
	if len(got) != 1 || !strings.Contains(string(got[0].Value), `"clear_own":[{"start":"aw=="`) {
		t.Fatalf("the topic holds %q", f.ops())
	}
	// A raw row has no subscription's name, so readers go by this header.
	source := func(record *kgo.Record) string { return string(readHeaders(record).source) }
	if notice := source(got[0]); notice != source(rows[0]) || notice == source(rows[1]) {
		t.Errorf("the notice has the id %s, its own row %s and another's %s", notice, source(rows[0]), source(rows[1]))
	}
}

func TestAClearStopsIfNothingCouldTellReadersOfKeysThatHaveExpired(t *testing.T) {
	f := newFixture(t)
	must(t, f.createTopic("orders", 1, nil), deliver(f.begin(debezium, 8), "k1=1"))
	f.expireBelow("orders", -1)
	must(t, deliver(f.begin(debezium, 8), "k2=1"))
	sinktest.Stops(t, f.begin(debezium, 9).Clear(prefix("k"), 0), "cleanup.policy=compact")
	sinktest.Stops(t, f.begin(debezium, 9).ClearOwn(prefix("k")), "readers=events")
	f.expectOps("put")
	must(t, f.begin(debezium+"&readers=events", 9).Clear(prefix("k"), 0))
	f.expectOps("put", "delete", "delete")
	must(t, f.begin(debezium+"&watermarks=true", 9).Clear(prefix("k"), 0))
	f.expectOps("put", "delete", "delete", "clear")
}

// onDisk gives a part the data directory that an earlier process had.
func onDisk(dir string) func(*destination.Part) {
	return func(part *destination.Part) { part.Disk = scratch.Open(dir, 1<<30) }
}

func TestAClearThatANewProcessRepeatsReadsOnlyWhatIsNew(t *testing.T) {
	f, dir := newFake(t), t.TempDir()
	must(t, deliver(f.begin("", 8), "k=1"), f.begin("", 9, onDisk(dir)).Clear(prefix("k"), 0))
	var fromStart atomic.Bool
	w := f.begin("", 9, onDisk(dir))
	f.fake.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.fake.KeepControl()
		if topics := request.(*kmsg.FetchRequest).Topics; len(topics) > 0 && topics[0].Partitions[0].FetchOffset == 0 {
			fromStart.Store(true)
		}
		return nil, nil, false
	})
	w.ours.Store(f.orders, w.topicID) // A first commit would glance at the first record.
	if must(t, w.Clear(prefix("k"), 0)); fromStart.Load() {
		t.Error("the topic was read from its start again")
	}
}

// Each process lasts for three fetches, and the topic takes many more. The third may find its disk damaged.
func TestAClearEndsThoughNoProcessLastsForAPartition(t *testing.T) {
	const rows, fetches = 3000, 3
	noise := func(i int) string { return fmt.Sprint(i, "=", strings.Repeat("x", 8000)) }
	for name, clear := range map[string]func(f fixture, amend ...func(*destination.Part)) (*writer, func() error){
		"keys": func(f fixture, amend ...func(*destination.Part)) (*writer, func() error) {
			w := f.begin("", 9, amend...)
			return w, func() error { return w.ClearOwn(prefix("")) }
		},
		"tables": func(f fixture, amend ...func(*destination.Part)) (*writer, func() error) {
			w := f.openTables("orders?", amend...)
			w.Begin(9)
			return w.writer, func() error { return w.list(newDefinition(6, "u")) }
		},
	} {
		for _, damaged := range []string{"none", "*.checkpoint", "*.checkpoint-data", "every disk"} {
			if damaged == "every disk" && name == "keys" { // TestAClearGoesOnFromAnEmptyDisk has that.
				continue
			}
			t.Run(name+"/"+damaged, func(t *testing.T) {
				f, dir := newFake(t), t.TempDir()
				var want []string
				if name == "keys" {
					var texts []string
					for i := range rows {
						texts = append(texts, noise(i))
					}
					must(t, deliver(f.begin("compression=none", 8), texts...), deliver(f.begin("", 9, withID(9)), "0=theirs"))
					want = []string{"0"}
				} else {
					var inserts []change.Change
					for i := range rows {
						inserts = append(inserts, edit(5, i, "", noise(i)))
					}
					w := f.openTables("orders?compression=none")
					must(t, w.list(newDefinition(5, "t"), newDefinition(6, "u")), w.deliver(append(inserts, edit(6, 1, "", "1=stays"))...))
					want = []string{`{"database":"shop","table":"u","key":{"id":"1"}}`}
				}
				var living atomic.Pointer[writer]
				var left atomic.Int32
				f.fake.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
					f.fake.KeepControl()
					w, topic := living.Load(), request.(*kmsg.FetchRequest).Topics
					if w != nil && len(topic) > 0 && topic[0].Partitions[0].PartitionMaxBytes == fetchBytes && topic[0].Partitions[0].FetchOffset > 0 {
						if left.Add(-1) < 0 {
							w.fail(errors.New("killed"))
						}
					}
					return nil, nil, false
				})
				processes := 0
				for err := errors.New("not begun"); err != nil; processes++ {
					if processes == 60 {
						t.Fatalf("it makes no progress: %v", err)
					}
					if files, _ := filepath.Glob(filepath.Join(dir, damaged)); processes == 2 && len(files) > 0 {
						must(t, os.WriteFile(files[0], make([]byte, 1<<20), 0o600))
					}
					tallyBytes := 16 << 10
					if damaged == "every disk" {
						dir, tallyBytes = t.TempDir(), 320<<10 // The register then has room for most of the keys.
					}
					w, run := clear(f, onDisk(dir))
					w.tallyBytes, w.checkpointInterval = tallyBytes, 0
					left.Store(fetches)
					living.Store(w)
					err = run()
					living.Store(nil)
					w.Close()
				}
				if processes < 3 {
					t.Errorf("it took only %d processes", processes)
				}
				f.expectRows(want...)
			})
		}
	}
}

func TestNoticesAreCutToTheTopicsLimit(t *testing.T) {
	f := newFixture(t)
	var cleared keys.Share
	for _, text := range numbered("%02d"+strings.Repeat("k", 200), 16) {
		cleared.Ranges = cleared.Ranges.Union(prefix(text).Ranges)
	}
	w := f.begin("max-message-bytes=2048", 8)
	must(t, w.Clear(cleared, 0))
	ranges := 0
	for _, record := range f.records() {
		notice, _ := w.records.encoder.ReadMessage(record.Value)
		ranges += len(notice.Clear)
	}
	if ranges != 16 {
		t.Errorf("the notices have %d ranges of 16", ranges)
	}
	sinktest.Stops(t, w.Clear(prefix(strings.Repeat("z", 2000)), 0), "raise that limit")
}

// slowAnswers is a listener whose connections send 400 KB a second each.
type slowAnswers struct{ net.Listener }

func (l slowAnswers) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowAnswersConn{conn}, err
}

type slowAnswersConn struct{ net.Conn }

func (c slowAnswersConn) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, 16<<10) {
		time.Sleep(time.Duration(len(piece)) * time.Second / 400_000)
		if _, err := c.Conn.Write(piece); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// The aborted records take twice the timeout to read, and so does the one that follows them.
func TestAClearGetsPastWhatTakesLongerThanTheTimeoutToRead(t *testing.T) {
	f := newFake(t, kfake.ListenFn(func(network, address string) (net.Listener, error) {
		listener, err := net.Listen(network, address)
		return slowAnswers{listener}, err
	}))
	must(t, f.createTopic("orders", 1, map[string]string{"max.message.bytes": "4000000"}))
	producer := f.client(kgo.TransactionalID("other"), kgo.ProducerBatchCompression(kgo.NoCompression()))
	must(t, producer.BeginTransaction())
	for range 32 {
		must(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: f.orders, Value: make([]byte, 100_000)}).FirstErr())
	}
	must(t, producer.EndTransaction(t.Context(), kgo.TryAbort), deliver(f.begin("compression=none", 8), "k="+strings.Repeat("x", 3_200_000)))
	sink := sinktest.Parse(t, Parse, "kafka://"+f.address+"/"+f.orders+"?write-timeout=4s")
	w := sinktest.Open(t, sink, noEnv, sinktest.Part(2))
	w.Begin(9)
	must(t, w.Clear(prefix("k"), 0))
}

// It runs alone, to measure the heap.
func TestAClearUnpacksOneBatchAtATime(t *testing.T) {
	f := onBroker(t)
	w := f.begin("compression=zstd", 8)
	must(t, deliver(w, slices.Repeat([]string{"k=" + rand.Text() + strings.Repeat(" ", 100_000)}, 2000)...))
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, peak, seen := heap(), int64(0), 0
	must(t, w.withTimeout(func() error {
		r, err := w.openReader(&w.description)
		must(t, err)
		defer r.close()
		return r.read(0, new(int64), func(*kgo.Record) {
			if seen++; seen%500 == 1 {
				peak = max(peak, heap())
			}
		})
	}))
	if seen != 2000 || peak-before > 32<<20 {
		t.Errorf("reading %d rows of 2000 took %d bytes", seen, peak-before)
	}
}

func TestANoticeOfTheNewEpochComesBeforeItsRows(t *testing.T) {
	f, rows := newFixture(t), numbered("k%d=1", 30)
	must(t, f.createTopic("orders", 3, nil), deliver(f.begin("watermarks=true", 8), rows...))
	w := f.begin("watermarks=true", 9)
	must(t, deliver(w, rows...), deliver(w, rows...))
	w.Begin(10)
	must(t, deliver(w, rows...))
	told, notices := map[int32]uint64{}, map[string]int{}
	for _, record := range f.records() {
		if h := readHeaders(record); !h.isChange() {
			notice, _ := w.records.encoder.ReadMessage(record.Value)
			told[record.Partition] = notice.Epoch
			notices[string(record.Key)]++
		} else if h.version.Epoch != told[record.Partition] {
			t.Fatalf("a row of epoch %d comes under the notices of epoch %d", h.version.Epoch, told[record.Partition])
		}
	}
	// Every restart writes them, so compaction must be able to drop them.
	if want := map[string]int{"fairfeed/clear/orders/0": 3 * 3}; !maps.Equal(notices, want) {
		t.Errorf("the notices have the keys %v, want %v", notices, want)
	}
}
