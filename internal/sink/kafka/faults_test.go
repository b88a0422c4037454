package kafka

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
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

func TestARunningWriterCommitsNothingToATopicThatIsMadeAgain(t *testing.T) {
	for _, release := range []string{"v2.7", "v3.9", "the present"} {
		t.Run(release, func(t *testing.T) {
			var f fixture
			if versions := kversion.FromString(release); versions != nil {
				f = newFake(t, kfake.MaxVersions(versions))
			} else {
				f = newFixture(t)
			}
			w := f.begin("", 8)
			must(t, deliver(w, "k=1"), f.deleteTopic("orders"), f.createTopic("orders", 1, nil))
			// A topic with no id is known by its first record's millisecond. Only kfake can make one again within that.
			time.Sleep(time.Millisecond)
			if deliver(w, "k=2") == nil {
				t.Error("the new topic took a row")
			}
			w.Close()
			must(t, deliver(f.begin("", 9), "k=end"))
			f.expect("k=end")
		})
	}
}

func TestAHungBrokerInTheURIIsPassedOver(t *testing.T) {
	f := newFixture(t)
	hung, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer hung.Close()
	brokers := []string{hung.Addr().String(), f.address}
	for range 2 {
		slices.Reverse(brokers)
		sink := sinktest.Parse(t, Parse, "kafka://"+brokers[0]+"/"+f.orders+"?name-prefix="+f.prefix).(*kafka)
		sink.brokers = brokers
		w := sinktest.Open(t, sink, noEnv, sinktest.Part(1))
		must(t, sinktest.Check(t, sink, noEnv, sinktest.Source), deliver(w, "k=1"), w.Clear(prefix("k"), 0))
	}
}

func TestNoTransactionIsOpenWhileARowIsPutOnRecord(t *testing.T) {
	f := newFixture(t)
	var w *writer
	w = f.begin("value-format=json", 8, func(part *destination.Part) {
		part.Refuse = func(*change.Change, error) error {
			if w.transaction != nil {
				return errors.New("a transaction is open, and may expire meanwhile")
			}
			return nil
		}
	})
	must(t, deliver(w, "a=1", "b=not JSON", "c=1"))
	f.expectRows("a", "c")
}

func TestALimitThatTheUserMayNotReadIsLearned(t *testing.T) {
	row := func(key string, size int) string { return key + "=" + strings.Repeat("x", size) }
	for limit, refused := range map[string][]string{"200000": {"huge", "large"}, "3000000": {"huge"}} {
		t.Run(limit, func(t *testing.T) {
			f, part := newFake(t), sinktest.Part(1)
			must(t, f.createTopic("orders", 1, map[string]string{"max.message.bytes": limit}))
			f.fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.DescribeConfigs}, Err: kerr.TopicAuthorizationFailed, Count: -1})
			rows := slices.Concat(numbered(row("k%d", 1000), 6000), []string{row("huge", 4_000_000), row("large", 2_000_000)})
			sink, err := f.sink("compression=none"), errors.New("it has yet to try")
			var passed func() []string
			for tries := 0; err != nil && tries < 10; tries++ {
				passed = sinktest.PassRefused(&part)
				w := sinktest.Open(t, sink, noEnv, part)
				err = deliver(w, rows...)
				w.Close()
			}
			must(t, err)
			if !slices.Equal(passed(), refused) {
				t.Errorf("%q were refused, want %q", passed(), refused)
			}
		})
	}
}

func TestNoRowIsLeftOutForALimitThatHasRisen(t *testing.T) {
	for name, mayRead := range map[string]bool{"read": true, "learned": false} {
		t.Run(name, func(t *testing.T) {
			f, part := newFake(t), sinktest.Part(1)
			must(t, f.createTopic("orders", 1, map[string]string{"max.message.bytes": "2000"}))
			if !mayRead {
				f.fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.DescribeConfigs}, Err: kerr.TopicAuthorizationFailed, Count: -1})
			}
			passed, sink := sinktest.PassRefused(&part), f.sink("compression=none").(*kafka)
			w := sinktest.Open(t, sink, noEnv, part)
			// The second try is the one that a part makes after any failure.
			send := func(key string, watermark uint64) {
				try := func() error {
					return cmp.Or(w.Write(changes(key+"="+strings.Repeat("x", 3000))), w.Flush(destination.Checkpoint{Watermark: watermark}))
				}
				if err := try(); err != nil && !destination.IsPermanent(err) {
					w.Close()
					w = sinktest.Open(t, sink, noEnv, part)
					must(t, w.Flush(destination.Checkpoint{Watermark: watermark - 1}), try())
				}
			}
			must(t, w.Flush(destination.Checkpoint{Watermark: 1}))
			send("early", 2)
			must(t, f.alter("orders", "max.message.bytes", "5000"))
			send("later", 3)
			if got := passed(); !slices.Equal(got, []string{"early"}) {
				t.Errorf("%q were left out", got)
			}
			f.expectRows("later")
		})
	}
}

// A broker whose log has no batch at or after an offset answers with none, until another is written.
func TestAClearEndsThoughCompactionHasRemovedThePartitionsEnd(t *testing.T) {
	f := newFake(t)
	must(t, deliver(f.begin("", 8), "a=1"))
	w := f.begin("", 9)
	var written atomic.Bool
	f.fake.ControlKey(kmsg.Produce.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		written.Store(true)
		return nil, nil, false
	})
	f.fake.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.fake.KeepControl()
		response := request.ResponseKind().(*kmsg.FetchResponse)
		response.Topics = []kmsg.FetchResponseTopic{{Partitions: []kmsg.FetchResponseTopicPartition{{HighWatermark: 2, LastStableOffset: 2}}}}
		return response, nil, !written.Load()
	})
	must(t, w.Clear(prefix("a"), 0), deliver(w, "k=end"))
	// An empty answer is no proof that nothing is there, so the row must still be found.
	f.expect("a=1", "a=", "clear", "k=end")
}

func TestARowIsNotRefusedForItsPreviousValue(t *testing.T) {
	for _, params := range []string{"value-format=json", "protocol=debezium&value-format=json"} {
		t.Run(params, func(t *testing.T) {
			f := newFixture(t)
			w := f.begin(params+"&max-message-bytes=2048", 8, func(part *destination.Part) { part.PreviousValues = true })
			for _, previous := range []string{"not JSON", strings.Repeat("1", 3000)} {
				must(t, w.Write(slices.Values([]change.Change{
					{Key: []byte("mended"), Value: []byte("1"), PreviousValue: []byte(previous), Op: fairfeedv1.Change_PUT},
					{Key: []byte("deleted"), PreviousValue: []byte(previous), Op: fairfeedv1.Change_DELETE},
				})), w.Flush(nowhere))
			}
			records := f.records()
			if len(records) < 4 {
				t.Errorf("the topic holds %q", f.ops())
			}
			for _, record := range records {
				if mark := record.Headers[len(record.Headers)-1].Key; !w.encoding.Debezium && mark != omittedHeader {
					t.Errorf("the last header of %s is %s", record.Key, mark)
				}
			}
		})
	}
}

func TestAWatermarkForManyPartitionsIsCutIntoTransactions(t *testing.T) {
	f, commits := newFixture(t), 0
	must(t, f.createTopic("orders", 100, nil))
	w := f.begin("watermarks=true", 8, func(part *destination.Part) {
		part.Pace.Start(2000, 2000)
		part.Confirm = func(context.Context) error {
			commits++
			return nil
		}
	})
	must(t, w.Flush(destination.Checkpoint{Watermark: 9}))
	if got := len(f.records()); got != 100 || commits < 8 {
		t.Errorf("%d partitions of 100 got it, in %d transactions", got, commits)
	}
}

func TestATopicWithNoIDKeepsItsMarkWhenItsRecordsExpire(t *testing.T) {
	f := newFake(t, kfake.MaxVersions(kversion.FromString("v2.7")))
	must(t, sinktest.Check(t, f.sink(""), noEnv, sinktest.Source))
	w := f.begin("", 8)
	known := w.Identity()
	f.expireBelow("orders", -1)
	must(t, deliver(w, "k=1"))
	if found := f.begin("", 8, func(part *destination.Part) { part.Identity = known }).Identity(); known.Mark == "" || found != known {
		t.Errorf("%+v became %+v", known, found)
	}
	if found, err := f.sink("").Check(t.Context(), noEnv, sinktest.Source); err != nil || found.Mark != "" {
		t.Errorf("a check finds %+v, %v", found, err)
	}
}

func TestAPartThatStopsAsItCommitsLeavesNoTransactionOpen(t *testing.T) {
	f, part := newFixture(t), sinktest.Part(1)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	opened, err := f.sink("").Open(ctx, noEnv, part)
	must(t, err)
	w := opened.(*writer)
	w.part.Confirm = func(context.Context) error {
		stop()
		return nil
	}
	sinktest.Fails(t, deliver(w, "k=1"), "canceled")
	w.Close()
	admin := kadm.NewClient(f.client())
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		readable, err := admin.ListCommittedOffsets(t.Context(), f.orders)
		must(t, err)
		if readable[f.orders][0].Offset > 0 {
			return
		}
		if time.Since(began) > transactionTimeout/2 {
			t.Fatal("the transaction is left to time out")
		}
	}
}
