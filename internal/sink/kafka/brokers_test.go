package kafka

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestAnErrorThatTheClientRetriesIsNamed(t *testing.T) {
	for _, fault := range []kfake.Fault{
		{Keys: []kmsg.Key{kmsg.Produce}, Err: kerr.NotEnoughReplicas},
		{Keys: []kmsg.Key{kmsg.Produce}, Err: kerr.NotEnoughReplicasAfterAppend},
		{Keys: []kmsg.Key{kmsg.Produce}, Err: kerr.KafkaStorageError},
		{Keys: []kmsg.Key{kmsg.FindCoordinator}, Err: kerr.CoordinatorNotAvailable},
		{Keys: []kmsg.Key{kmsg.InitProducerID}, Err: kerr.CoordinatorLoadInProgress},
		{Keys: []kmsg.Key{kmsg.EndTxn}, Err: kerr.CoordinatorNotAvailable},
	} {
		t.Run(fault.Keys[0].Name(), func(t *testing.T) {
			f := newFixture(t)
			fault.Count = -1
			f.Fault(fault)
			sink := f.sink("").(*kafka)
			sink.timeout = 4 * time.Second
			w, err := sink.Open(t.Context(), noEnv, sinktest.Part(1))
			if err == nil {
				defer w.Close()
				err = deliver(w, "k=1")
			}
			sinktest.Fails(t, err, fault.Err.Message)
		})
	}
}

func TestBrokersThatAreGoneAreNamed(t *testing.T) {
	f := newFixture(t)
	w := f.begin("", 8)
	w.timeout = 3 * time.Second
	f.Close()
	sinktest.Fails(t, deliver(w, "k=1"), "connection refused")
}

func TestARowThatFitsOnceItIsCompressedIsDelivered(t *testing.T) {
	for _, codec := range []string{"snappy", "gzip", "lz4", "zstd"} {
		t.Run(codec, func(t *testing.T) {
			f, noise := newFixture(t), make([]byte, 2<<20)
			_, _ = rand.Read(noise)
			var refused func() []string
			w := f.begin("compression="+codec, 8, func(part *destination.Part) { refused = sinktest.PassRefused(part) })
			fits := "k=" + strings.Repeat("x", 3<<20)
			after := slices.Repeat([]string{"k=" + string(noise[:100_000]), "k=" + string(noise[1<<20:][:900_000])}, 3)
			must(t, deliver(w, slices.Concat([]string{"k=1", fits, "noise=" + string(noise)}, after, []string{"k=end"})...))
			f.expect(slices.Concat([]string{"k=1", fits}, after, []string{"k=end"})...)
			if !slices.Equal(refused(), []string{"noise"}) {
				t.Errorf("%q were refused", refused())
			}
		})
	}
}

func TestALimitBelowTheTopicsOwnIsLearned(t *testing.T) {
	f, part := newFixture(t), sinktest.Part(1)
	must(t, f.CreateTopic("orders", 1, map[string]string{"max.message.bytes": "20000"}))
	f.ControlKey(kmsg.DescribeConfigs.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.KeepControl()
		response := request.ResponseKind().(*kmsg.DescribeConfigsResponse)
		response.Resources = []kmsg.DescribeConfigsResponseResource{{Configs: []kmsg.DescribeConfigsResponseResourceConfig{{Name: "max.message.bytes", Value: new("1000000")}}}}
		return response, nil, true
	})
	sink, rows := f.sink("compression=none"), append(numbered("k%d="+strings.Repeat("x", 1000), 200), "k=end")
	for range 10 {
		refused := sinktest.PassRefused(&part)
		w := sinktest.Open(t, sink, noEnv, part)
		if deliver(w, slices.Insert(slices.Clone(rows), 100, "large="+strings.Repeat("x", 30_000))...) == nil {
			if f.expect(rows...); !slices.Equal(refused(), []string{"large"}) {
				t.Errorf("%q were refused", refused())
			}
			return
		}
		w.Close()
	}
	t.Error("the batches never fit")
}

func TestATopicWithNoIDIsReadByNameFromBrokersThatOfferFetchesByID(t *testing.T) {
	versions := kversion.FromString("v3.3")
	versions.SetMaxKeyVersion(kmsg.Metadata.Int16(), 9) // The next has ids.
	f := newFixture(t, kfake.MaxVersions(versions))
	must(t, deliver(f.begin("", 8), "a=1"))
	w := f.begin("", 9)
	must(t, w.Clear(prefix("a"), 0))
	// The put, the delete and the notice each have a commit's record.
	if end, err := w.findOffset(endOfPartition); err != nil || end.Offset != 6 {
		t.Errorf("the topic ends at %d: %v", end.Offset, err)
	}
}

func TestATopicIsMadeAtBrokersThatBoundTheLagOfCompaction(t *testing.T) {
	f, lag := newFixture(t), make(chan string, 1)
	f.ControlKey(kmsg.CreateTopics.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.KeepControl()
		create, response := request.(*kmsg.CreateTopicsRequest), request.ResponseKind().(*kmsg.CreateTopicsResponse)
		for _, config := range create.Topics[0].Configs {
			if config.Name == "min.compaction.lag.ms" {
				lag <- *config.Value
			}
		}
		response.Topics = []kmsg.CreateTopicsResponseTopic{{Topic: "orders", Configs: []kmsg.CreateTopicsResponseTopicConfig{{Name: "max.compaction.lag.ms", Value: new("60000")}}}}
		return response, nil, create.ValidateOnly
	})
	f.begin(debezium, 8)
	if got := <-lag; got != "60000" {
		t.Errorf("its min.compaction.lag.ms is %s", got)
	}
}

func TestARequestIsLittleLargerThanTheTopicsLimit(t *testing.T) {
	f := newFixture(t, kfake.NumBrokers(1))
	must(t, f.CreateTopic("orders", 12, nil))
	f.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if size := len(request.AppendTo(nil)); size > 1<<20+2*requestSlackBytes {
			t.Errorf("a request has %d bytes", size)
		}
		time.Sleep(50 * time.Millisecond) // Batches gather behind a distant broker.
		return nil, nil, false
	})
	w := f.begin("compression=none", 8, func(part *destination.Part) { part.Pace.Start(bufferedBytes, bufferedBytes) })
	must(t, deliver(w, numbered("k%d="+strings.Repeat("x", 10_000), 600)...))
}
