package kafka

import (
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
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
			f := newFake(t)
			fault.Count = -1
			f.fake.Fault(fault)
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
	f := newFake(t)
	w := f.begin("", 8)
	w.timeout = 3 * time.Second
	f.fake.Close()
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
	f, part := newFake(t), sinktest.Part(1)
	must(t, f.createTopic("orders", 1, map[string]string{"max.message.bytes": "20000"}))
	f.fake.ControlKey(kmsg.DescribeConfigs.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.fake.KeepControl()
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
	f := newFake(t, kfake.MaxVersions(versions))
	must(t, deliver(f.begin("", 8), "a=1"))
	w := f.begin("", 9)
	must(t, w.Clear(prefix("a"), 0))
	// The put, the delete and the notice each have a commit's record, and the proof of each of three readings an abort's.
	if ends, err := kadm.NewClient(f.client()).ListEndOffsets(t.Context(), f.orders); err != nil || ends[f.orders][0].Offset != 12 {
		t.Errorf("the topic ends at %d: %v", ends[f.orders][0].Offset, err)
	}
}

func TestATopicIsMadeAtBrokersThatBoundTheLagOfCompaction(t *testing.T) {
	f, lag := newFake(t), make(chan string, 1)
	f.fake.ControlKey(kmsg.CreateTopics.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.fake.KeepControl()
		create, response := request.(*kmsg.CreateTopicsRequest), request.ResponseKind().(*kmsg.CreateTopicsResponse)
		for _, config := range create.Topics[0].Configs {
			if config.Name == "min.compaction.lag.ms" {
				lag <- *config.Value
			}
		}
		response.Topics = []kmsg.CreateTopicsResponseTopic{{Topic: f.orders, Configs: []kmsg.CreateTopicsResponseTopicConfig{{Name: "max.compaction.lag.ms", Value: new("60000")}}}}
		return response, nil, create.ValidateOnly
	})
	f.begin(debezium, 8)
	if got := <-lag; got != "60000" {
		t.Errorf("its min.compaction.lag.ms is %s", got)
	}
}

func TestARequestIsLittleLargerThanTheTopicsLimit(t *testing.T) {
	f := newFake(t, kfake.NumBrokers(1))
	must(t, f.createTopic("orders", 12, nil))
	f.fake.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if size := len(request.AppendTo(nil)); size > 1<<20+32<<10 {
			t.Errorf("a request has %d bytes", size)
		}
		time.Sleep(50 * time.Millisecond) // Batches gather behind a distant broker.
		return nil, nil, false
	})
	w := f.begin("compression=none", 8, func(part *destination.Part) { part.Pace.Start(8<<20, 8<<20) })
	must(t, deliver(w, numbered("k%d="+strings.Repeat("x", 10_000), 600)...))
}

// refuseCreation has the brokers answer with an error whatever request refuses picks.
func (f fixture) refuseCreation(refuses func(*kmsg.CreateTopicsRequest) bool) {
	f.fake.ControlKey(kmsg.CreateTopics.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.fake.KeepControl()
		create, response := request.(*kmsg.CreateTopicsRequest), request.ResponseKind().(*kmsg.CreateTopicsResponse)
		for _, topic := range create.Topics {
			response.Topics = append(response.Topics, kmsg.CreateTopicsResponseTopic{Topic: topic.Topic, ErrorCode: kerr.PolicyViolation.Code})
		}
		return response, nil, refuses(create)
	})
}

func TestTombstonesAreKeptForAsLongAsTheBrokersAllow(t *testing.T) {
	for name, test := range map[string]struct {
		params      string
		limit, want time.Duration
	}{
		"Confluent Cloud":   {"", 60_566_400 * time.Second, 90 * day},
		"two weeks":         {"", 14 * day, 7 * day},
		"an hour":           {"", time.Hour, 0},
		"as the URI asks":   {"&delete-retention=8760h", 1000 * day, 365 * day},
		"no less than that": {"&delete-retention=8760h", 100 * day, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t)
			f.refuseCreation(func(create *kmsg.CreateTopicsRequest) bool {
				return slices.ContainsFunc(create.Topics[0].Configs, func(c kmsg.CreateTopicsRequestTopicConfig) bool {
					millis, _ := strconv.ParseInt(*c.Value, 10, 64)
					return c.Name == "delete.retention.ms" && millis > test.limit.Milliseconds()
				})
			})
			if test.want == 0 {
				sinktest.Fails(t, sinktest.Check(t, f.sink(debezium+test.params), noEnv, sinktest.Source), "POLICY_VIOLATION")
			} else if got := f.begin(debezium+test.params, 8).deleteRetention; got != fmt.Sprint(test.want.Milliseconds()) {
				t.Errorf("its delete.retention.ms is %s, want %s", got, test.want)
			}
		})
	}
}

func TestNoRequestCreatesMorePartitionsThanAControllerTakes(t *testing.T) {
	f := newFake(t, kfake.NumBrokers(1))
	f.refuseCreation(func(create *kmsg.CreateTopicsRequest) bool {
		return len(create.Topics)*int(create.Topics[0].NumPartitions) > entriesPerRequest
	})
	w := f.openTables("{table}?")
	w.partitions = entriesPerRequest / 3
	must(t, w.list(newDefinition(5, "a"), newDefinition(6, "b"), newDefinition(7, "c"), newDefinition(8, "d")))
}

func TestManyTopicsShareTheirConnections(t *testing.T) {
	var accepted atomic.Int32
	f := newFake(t, kfake.NumBrokers(1), kfake.ListenFn(func(network, address string) (net.Listener, error) {
		listener, err := net.Listen(network, address)
		return countingListener{listener, &accepted}, err
	}))
	var tables []*fairfeedv1.Table
	var inserts []change.Change
	for id := range int64(100) {
		tables, inserts = append(tables, newDefinition(id+1, fmt.Sprint("t", id))), append(inserts, edit(id+1, 1, "", "1=a"))
	}
	w := f.openTables("{table}?")
	if must(t, w.list(tables...), w.deliver(inserts...)); accepted.Load() > 20 {
		t.Errorf("the first rows of 100 topics took %d connections", accepted.Load())
	}
}

type countingListener struct {
	net.Listener
	accepted *atomic.Int32
}

func (l countingListener) Accept() (net.Conn, error) {
	defer l.accepted.Add(1)
	return l.Listener.Accept()
}

func TestAPrefixBeginsEveryNameThatTheSinkChooses(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("{table}?")
	must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a")))
	if !strings.HasPrefix(w.topic, f.prefix) || !strings.HasPrefix(w.transactionalID, f.prefix) {
		t.Errorf("it has the register %s and the transactional id %s", w.topic, w.transactionalID)
	}
	plain := sinktest.Parse(t, Parse, "kafka://"+f.address+"/"+f.prefix+"{table}")
	other := sinktest.Open(t, plain, noEnv, w.part).(*tableWriter)
	other.Begin(9)
	sinktest.Stops(t, other.list(newDefinition(5, "t")), "name-prefix="+f.prefix)
}
