package kafka

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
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
	w.ends.raise(w.topics[f.prefix+"t"].endKey(0), 4) // The batch that finds the gap also fills it.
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
	w.ends = ends{} // as if another part had written the row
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

func TestEveryPartitionsEndOutlastsAProcess(t *testing.T) {
	former, next := &writer{kafka: new(kafka), part: sinktest.Part(1)}, ends{}
	for key := range uint64(storedEnds + 1) {
		former.ends.raise(key, 1)
	}
	var forgotten error
	if next.load(former.Ends()); len(next.byKey) < storedEnds {
		t.Errorf("only %d ends were stored", len(next.byKey))
	} else if len(next.byKey) == storedEnds {
		forgotten = errors.New("the partition that was written first could lose its records unnoticed")
	}
	testtool.KnownIssue(t, "older-partitions-go-back-unnoticed", forgotten)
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
	leader.ends.raise(leader.topics[f.prefix+"t"].endKey(0), 4)
	sinktest.Stops(t, f.openTables("{table}?", secondOfTwo, succeeding(leader.writer)).followList(table), "has lost records")
}

// loseBesideAnotherPart returns two running parts, of which the second alone has had records confirmed that the topic lacks.
func (f fixture) loseBesideAnotherPart(table *fairfeedv1.Table) (leader, loser *tableWriter) {
	leader = f.openTables("{table}?")
	must(f, leader.list(table), leader.deliver(edit(5, 1, "", "1=a")))
	loser = f.openTables("{table}?", secondOfTwo, succeeding(leader.writer))
	must(f, loser.followList(table))
	loser.ends.raise(loser.topics[f.prefix+"t"].endKey(0), 4)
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

func TestARunningPartDoesNotHideAnothersLoss(t *testing.T) {
	leader, loser := newFixture(t).loseBesideAnotherPart(keylessTable())
	var hidden error
	if errors.Join(leader.deliver(edit(5, 2, "", "2=b"), edit(5, 3, "", "3=c"), edit(5, 4, "", "4=d")), loser.Flush(nowhere)) == nil {
		hidden = errors.New("both parts go on over the gap")
	}
	testtool.KnownIssue(t, "running-part-hides-lost-records", hidden)
}
