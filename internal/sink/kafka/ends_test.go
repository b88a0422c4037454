package kafka

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// intercept lets answer stand in for the brokers whenever it returns a response.
func (f fixture) intercept(key kmsg.Key, answer func(kmsg.Request) kmsg.Response) {
	f.fake.ControlKey(key.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.fake.KeepControl()
		response := answer(request)
		return response, nil, response != nil
	})
}

// listEndsAsZero has the brokers say that every partition is empty, for as long as lying returns true.
func (f fixture) listEndsAsZero(lying func() bool) {
	f.intercept(kmsg.ListOffsets, func(request kmsg.Request) kmsg.Response {
		if !lying() {
			return nil
		}
		response := request.ResponseKind().(*kmsg.ListOffsetsResponse)
		for _, topic := range request.(*kmsg.ListOffsetsRequest).Topics {
			answer := kmsg.ListOffsetsResponseTopic{Topic: topic.Topic}
			for _, partition := range topic.Partitions {
				answer.Partitions = append(answer.Partitions, kmsg.ListOffsetsResponseTopicPartition{Partition: partition.Partition})
			}
			response.Topics = append(response.Topics, answer)
		}
		return response
	})
}

// succeeding gives a part what the catalog would have stored of an earlier writer.
func succeeding(former *writer) func(*destination.Part) {
	return func(part *destination.Part) { part.Identity, part.AckedEnds = former.identity, former.Ends() }
}

func TestAPartitionThatHasGoneBackStopsTheSink(t *testing.T) {
	f, lost := newFake(t), new(atomic.Bool)
	f.listEndsAsZero(lost.Load)
	w := f.begin("", 8)
	must(t, deliver(w, "k=1"))
	part := sinktest.Part(2)
	succeeding(w)(&part)
	open := func() error {
		opened, err := f.sink("").Open(t.Context(), noEnv, part)
		if err == nil {
			opened.Close()
		}
		return err
	}
	w.recheckInterval = 0
	must(t, w.Flush(nowhere), open())
	lost.Store(true)
	sinktest.Stops(t, open(), "has lost records")
	sinktest.Stops(t, w.Flush(nowhere), "has lost records")
}

func TestABatchThatLandsBelowTheLastStopsTheSinkForGood(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("{table}?")
	must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a")))
	w.ends.put(w.topics[f.prefix+"t"].endKey(0), end{offset: 4}) // The batch that finds the gap also fills it.
	sinktest.Stops(t, w.deliver(edit(5, 2, "", "2=b"), edit(5, 3, "", "3=c"), edit(5, 4, "", "4=d")), "has lost records")
	w.Close()
	sinktest.Stops(t, f.openTables("{table}?", succeeding(w.writer)).list(newDefinition(5, "t")), "has lost records")
	f.expectMessages("t", "INSERT t 1=a")
}

func TestRowsAreFoundInAPartitionThatBeganAgain(t *testing.T) {
	f, table := newFixture(t), newDefinition(5, "t")
	w := f.openTables("all?")
	must(t, w.list(table))
	entry := w.register.tables[5]
	entry.From = []int64{1000}
	w.putTable(5, entry)
	must(t, w.commit())
	w = f.openTables("all?")
	must(t, w.list(table), w.deliver(edit(5, 1, "", "1=a")), w.replace(table, nil))
	f.expectMessages("all", "INSERT t 1=a", "DELETE t 1=a")
}

func TestAClearTakesNoDeposedLeadersWordForTheEnd(t *testing.T) {
	f := newFake(t)
	must(t, deliver(f.begin("", 8), "k=1"))
	f.listEndsAsZero(func() bool { return true })
	w := f.begin("", 9)
	w.ends = newEnds() // as if another part had written the row
	w.ours.Store(f.orders, w.topicID)
	must(t, w.Clear(prefix("k"), 0), deliver(w, "k=end"))
	f.expect("k=1", "k=", "clear", "k=end")
}

func TestAPurgeTakesNoLaggingBrokersWordThatATopicIsGone(t *testing.T) {
	f, table := newFake(t), newDefinition(5, "t")
	w := f.openTables("{table}?")
	must(t, w.list(table), w.deliver(edit(5, 1, "", "1=a")))
	var lags atomic.Bool
	lags.Store(true)
	f.intercept(kmsg.Metadata, func(request kmsg.Request) kmsg.Response {
		asked := request.(*kmsg.MetadataRequest).Topics
		if len(asked) != 1 || asked[0].Topic == nil || *asked[0].Topic != f.prefix+"t" || !lags.Swap(false) {
			return nil
		}
		response := request.ResponseKind().(*kmsg.MetadataResponse)
		response.Topics = []kmsg.MetadataResponseTopic{{Topic: asked[0].Topic, ErrorCode: kerr.UnknownTopicOrPartition.Code}}
		for node, address := range f.fake.ListenAddrs() {
			at := netip.MustParseAddrPort(address)
			response.Brokers = append(response.Brokers, kmsg.MetadataResponseBroker{NodeID: int32(node), Host: at.Addr().String(), Port: int32(at.Port())})
		}
		return response
	})
	must(t, w.replace(table, nil))
	f.expectMessages("t", "INSERT t 1=a", "DELETE t 1=a")
}

func TestAThrottledFetchIsNoEmptyPartition(t *testing.T) {
	f := newFake(t)
	must(t, deliver(f.begin("", 8), "k=1"))
	var fetches atomic.Int32
	f.intercept(kmsg.Fetch, func(request kmsg.Request) kmsg.Response {
		if fetches.Add(1) > 4 {
			return nil
		}
		response := request.ResponseKind().(*kmsg.FetchResponse)
		response.ThrottleMillis = 1
		return response
	})
	sinktest.Fails(t, sinktest.Check(t, f.tableSink("orders?"), noEnv, destination.Source{Name: "other", Tables: true}), "another encoding")
}

func TestAnUnansweredEndIsFencedBeforeTheNextTransaction(t *testing.T) {
	f := newFake(t)
	w := f.begin("", 8)
	epoch := w.producer.epoch
	f.fake.ControlKey(kmsg.EndTxn.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) { return nil, context.Canceled, true })
	if must(t, deliver(w, "k=1"), deliver(w, "k=end")); w.producer.epoch == epoch {
		t.Error("the request that got no answer could end the second transaction")
	}
	f.expect("k=1", "k=end")
}

func TestAPartitionThatIsAddedGetsWatermarks(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("orders?watermarks=true")
	must(t, w.list(newDefinition(5, "t")), f.grow("orders", 2))
	must(t, w.Flush(destination.Checkpoint{Watermark: 10}), w.Flush(destination.Checkpoint{Watermark: 11}))
	partitions := map[int32]bool{}
	for _, record := range f.records() {
		partitions[record.Partition] = true
	}
	if len(partitions) != 2 {
		t.Errorf("only %v have watermarks", partitions)
	}
}

func TestARetentionThatIsLoweredStopsARunningSink(t *testing.T) {
	f := newFixture(t)
	w := f.begin(debezium, 8)
	w.recheckInterval = 0
	must(t, deliver(w, "k=1"), f.alter("orders", "delete.retention.ms", "1000"))
	sinktest.Stops(t, deliver(w, "k=2"), "delete.retention.ms=1000")
}

func TestATopicIsMadeUnderABoundThatTheUserMayNotRead(t *testing.T) {
	f := newFake(t, kfake.NumBrokers(1))
	f.intercept(kmsg.CreateTopics, func(request kmsg.Request) kmsg.Response {
		create, response := request.(*kmsg.CreateTopicsRequest), request.ResponseKind().(*kmsg.CreateTopicsResponse)
		response.Topics = []kmsg.CreateTopicsResponseTopic{{Topic: f.orders}}
		for _, config := range create.Topics[0].Configs {
			if config.Name == "min.compaction.lag.ms" && len(*config.Value) > len("86400000") {
				response.Topics[0].ErrorCode = kerr.InvalidConfig.Code
				return response
			}
		}
		if create.ValidateOnly {
			return response
		}
		return nil
	})
	must(t, deliver(f.begin(debezium, 8), "k=1"))
}

func inEpoch(epoch uint64) func(*destination.Part) {
	return func(part *destination.Part) {
		former := part.Scope
		part.Scope = func() destination.Scope {
			scope := former()
			scope.Epoch = epoch
			return scope
		}
	}
}

func TestEveryPartitionsEndOutlastsAProcess(t *testing.T) {
	f, short := newFake(t, kfake.NumBrokers(1)), new(atomic.Pointer[string])
	f.intercept(kmsg.ListOffsets, func(request kmsg.Request) kmsg.Response {
		if short.Load() == nil {
			return nil
		}
		return listEndsWith(request, *short.Load())
	})
	var tables []*fairfeedv1.Table
	for id := range int64(3 * leastAckedEnds) {
		tables = append(tables, newDefinition(id+1, fmt.Sprint("t", id+1)))
	}
	w := f.openTables("{table}?watermarks=true", inEpoch(8))
	w.ackedEnds = 0
	must(t, w.list(tables...))
	for round := range 2 * pagesSlack { // The first table is written only once.
		for _, table := range tables[min(round, 1):] {
			must(t, w.Write(slices.Values([]change.Change{edit(table.Id, round, "", fmt.Sprint(round, "=a"))})))
		}
		must(t, w.Flush(destination.Checkpoint{Watermark: uint64(10 + round)}))
	}
	pages := slices.Clone(w.pages)
	must(t, w.Flush(destination.Checkpoint{Watermark: 100}))
	if len(w.ends.recent) > leastAckedEnds || len(pages) > pagesSlack+1 || !slices.Equal(pages, w.pages) {
		t.Errorf("an acknowledgement has %d ends, and the pages are %q after rows, and %q after a watermark", len(w.ends.recent), pages, w.pages)
	}
	must(t, f.openTables("{table}?", inEpoch(9), succeeding(w.writer)).list(tables...))
	for _, table := range tables {
		short.Store(new(f.prefix + table.Name))
		sinktest.Stops(t, f.openTables("{table}?", inEpoch(9), succeeding(w.writer)).list(tables...), "topic "+*short.Load()+" has lost records")
	}
	sought := f.openTables("{table}?", inEpoch(9), succeeding(w.writer), func(part *destination.Part) { part.AckedEnds = nil })
	must(t, sought.list(tables...))
}

// listEndsWith answers for a topic that is empty, and others that are longer than any test makes them.
func listEndsWith(request kmsg.Request, empty string) kmsg.Response {
	response := request.ResponseKind().(*kmsg.ListOffsetsResponse)
	for _, topic := range request.(*kmsg.ListOffsetsRequest).Topics {
		answer := kmsg.ListOffsetsResponseTopicPartition{Offset: 1 << 20}
		if topic.Topic == empty || topic.Partitions[0].Timestamp != -1 {
			answer.Offset = 0
		}
		response.Topics = append(response.Topics, kmsg.ListOffsetsResponseTopic{Topic: topic.Topic, Partitions: []kmsg.ListOffsetsResponseTopicPartition{answer}})
	}
	return response
}

// keylessTable is one that several parts may share.
func keylessTable() *fairfeedv1.Table {
	table := newDefinition(5, "t")
	table.Indexes = nil
	return table
}

func secondOfTwo(part *destination.Part) { part.Number, part.Count = 1, 2 }

func (w *tableWriter) followList(table *fairfeedv1.Table) error {
	return w.Define(destination.Schema{TS: 1, Listed: []*fairfeedv1.Table{table}})
}

func TestAPartThatDoesNotLeadStopsBeforeItWritesOverALoss(t *testing.T) {
	f, table := newFixture(t), keylessTable()
	leader := f.openTables("{table}?")
	must(t, leader.list(table), leader.deliver(edit(5, 1, "", "1=a")))
	must(t, f.openTables("{table}?", secondOfTwo, succeeding(leader.writer)).followList(table))
	leader.ends.put(leader.topics[f.prefix+"t"].endKey(0), end{offset: 4})
	sinktest.Stops(t, f.openTables("{table}?", secondOfTwo, succeeding(leader.writer)).followList(table), "has lost records")
}

// loseBesideAnotherPart returns two running parts, of which the second alone has had records confirmed that the topic lacks.
func (f fixture) loseBesideAnotherPart(table *fairfeedv1.Table) (leader, loser *tableWriter) {
	leader = f.openTables("{table}?")
	must(f, leader.list(table), leader.deliver(edit(5, 1, "", "1=a")))
	loser = f.openTables("{table}?", secondOfTwo, succeeding(leader.writer))
	must(f, loser.followList(table))
	loser.ends.put(loser.topics[f.prefix+"t"].endKey(0), end{offset: 4})
	loser.recheckInterval = 0
	return leader, loser
}

func TestALossThatOnePartHasFoundOutlastsAnothersWrites(t *testing.T) {
	f, table := newFixture(t), keylessTable()
	leader, loser := f.loseBesideAnotherPart(table)
	sinktest.Stops(t, loser.Flush(nowhere), "has lost records")
	must(t, leader.deliver(edit(5, 2, "", "2=b"), edit(5, 3, "", "3=c"), edit(5, 4, "", "4=d")))
	sinktest.Stops(t, f.openTables("{table}?", succeeding(loser.writer)).list(table), "has lost records")
}

// copyQuietPartition begins again if a file has vanished, since a broker writes its checkpoints later, under temporary names.
func copyQuietPartition(to, from string) (err error) {
	for range 10 {
		if err = errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from))); !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	return err
}

func TestARunningPartDoesNotHideAnothersLoss(t *testing.T) {
	t.Parallel()
	cluster := kafkaserver.StartFor(t, kafkaserver.Config{})
	f, table := fixtureAt(t, cluster.Addrs[0]), keylessTable()
	// Each pair has a topic of its own, in which the second part's row is lost, unless it is the last.
	names := []string{"looks", "writes", "restarts", "whole"}
	leaders, seconds := map[string]*tableWriter{}, map[string]*tableWriter{}
	backup := t.TempDir()
	for id, name := range names {
		own := func(part *destination.Part) { part.ID += uint64(id) }
		leaders[name] = f.openTables(name+"?", own)
		must(t, leaders[name].list(table), leaders[name].deliver(edit(5, 1, "", "1=a")))
		seconds[name] = f.openTables(name+"?", own, secondOfTwo, succeeding(leaders[name].writer))
		must(t, seconds[name].followList(table), f.awaitMarkers(name))
		must(t, copyQuietPartition(filepath.Join(backup, name), cluster.PartitionDir(0, f.prefix+name, 0)))
		must(t, seconds[name].deliver(edit(5, 2, "", "2=b")), f.awaitMarkers(name))
		leaders[name].recheckInterval, seconds[name].recheckInterval = time.Hour, time.Hour
	}
	cluster.Kill(0)
	for _, name := range names[:3] {
		dir := cluster.PartitionDir(0, f.prefix+name, 0)
		must(t, os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(filepath.Join(backup, name))))
	}
	must(t, cluster.Restart(t.Context(), 0))
	for _, name := range names {
		must(t, f.awaitPartitions(kadm.NewClient(f.client()), name, 1), leaders[name].deliver(edit(5, 3, "", "3=c"), edit(5, 4, "", "4=d")))
	}

	seconds["looks"].recheckInterval, seconds["whole"].recheckInterval = 0, 0
	sinktest.Stops(t, seconds["looks"].Flush(nowhere), "has lost records")
	sinktest.Stops(t, seconds["writes"].deliver(edit(5, 5, "", "5=e")), "has lost records")
	heir := f.openTables("restarts?", func(part *destination.Part) {
		*part = seconds["restarts"].part
		part.Identity, part.AckedEnds = leaders["restarts"].identity, append(seconds["restarts"].Ends(), leaders["restarts"].Ends()...)
	})
	sinktest.Stops(t, heir.followList(table), "has lost records")
	must(t, seconds["whole"].Flush(nowhere), seconds["whole"].deliver(edit(5, 5, "", "5=e")))
}

func TestTheLatestBatchIsVerifiedUnderTheSameLeader(t *testing.T) {
	f := newFixture(t)
	w := f.begin("", 8)
	must(t, deliver(w, "k=1"))
	w.recheckInterval = 0
	must(t, w.Flush(nowhere))
	w.ends.byKey[w.endKey(0)][0].batch++ // as after a restore of the controllers too
	sinktest.Stops(t, w.Flush(nowhere), "has lost records")
}

func TestABatchThatHasExpiredIsNotLost(t *testing.T) {
	f := newFixture(t)
	w := f.begin("", 8)
	must(t, deliver(w, "k=1"))
	f.expireBelow("orders", w.ends.highest(w.endKey(0)).offset)
	w.recheckInterval = 0
	must(t, w.Flush(nowhere), deliver(w, "k=2"))
}

func TestATopicOfKeysIsRefusedIfItsEndsCouldNotBeStored(t *testing.T) {
	f, part := newFake(t, kfake.NumBrokers(1)), sinktest.Part(1)
	part.Count = 100
	must(t, f.createTopic("orders", mostAckedEnds/part.Count+1, nil))
	_, err := f.sink("").Open(t.Context(), noEnv, part)
	sinktest.Stops(t, err, "fewer parts")
}

func TestALossOfJustATransactionsMarkerStopsTheSink(t *testing.T) {
	f, losing := newFake(t), new(atomic.Bool)
	f.intercept(kmsg.EndTxn, func(request kmsg.Request) kmsg.Response {
		if !losing.Swap(false) {
			return nil
		}
		return request.ResponseKind()
	})
	w := f.begin("", 8)
	must(t, deliver(w, "k=1"))
	losing.Store(true)
	w.recheckInterval = 0
	must(t, deliver(w, "k=2"), w.Flush(nowhere))
	w.ends.doubtLatest()                     // as an election would
	_, err := w.proveEnds(&w.description, 1) // Its abort takes the confirmed row along.
	sinktest.Stops(t, err, "has lost records")
}

func TestASeekWithASnapshotDeletesTheRowsWhoseDeletesWereLost(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("{table}?")
	must(t, w.list(newDefinition(5, "t"), newDefinition(6, "dropped"), newDefinition(4, "live")))
	must(t, w.deliver(edit(5, 1, "", "1=a"), edit(6, 1, "", "1=b"), edit(4, 1, "", "1=c")))
	w.removeTable(5) // The register is as after a truncation and a drop.
	w.removeTable(6)
	must(t, w.commit())
	must(t, f.openTables("{table}?", owing(4, 7), func(part *destination.Part) { part.Generation++ }).list(newDefinition(7, "t"), newDefinition(4, "live")))
	f.expectMessages("live", "INSERT live 1=c") // That is for its own clear.
	if left := f.compacted("t", "dropped"); len(left) > 0 {
		t.Errorf("%d rows are left", len(left))
	}
}

func TestATransactionThatNeverGetsItsMarkerStopsAnIdleSink(t *testing.T) {
	f := newFake(t)
	w := f.begin("", 8)
	must(t, deliver(w, "k=1"))
	f.intercept(kmsg.EndTxn, kmsg.Request.ResponseKind)
	w.recheckInterval = 0
	must(t, deliver(w, "k=2"), w.Flush(nowhere))
	waiting := &w.ends.byKey[w.endKey(0)][0]
	waiting.unmarkedSince = waiting.unmarkedSince.Add(-time.Hour)
	sinktest.Stops(t, w.Flush(nowhere), "has lost records")
}

func TestAReplayedTruncationDeletesTheRowsWhoseDeletesWereLost(t *testing.T) {
	f, table := newFixture(t), newDefinition(5, "t")
	w := f.openTables("t?")
	must(t, w.list(table), w.deliver(edit(5, 1, "", "1=a")))
	w.removeTable(5)
	must(t, w.commit())
	w = f.openTables("t?ddl=true")
	if must(t, w.list(table), w.replace(table, newDefinition(6, "t"))); !slices.Contains(f.messages("t"), "DELETE t 1=a") {
		t.Errorf("the topic has %q", f.messages("t"))
	}
	sinktest.Stops(t, w.errLostRecords("t", 0), "new topics")
}
