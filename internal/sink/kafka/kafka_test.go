package kafka

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

var (
	must    = sinktest.Must
	changes = sinktest.Changes
	noEnv   destination.Environment
	nowhere destination.Checkpoint
)

func (f fixture) open(part destination.Part) destination.Writer {
	return sinktest.Open(f, f.sink(""), noEnv, part)
}

// read visits what is committed, for as long as visit returns true.
func (f fixture) read(visit func(*kgo.Record) (more bool)) {
	client, err := kgo.NewClient(kgo.SeedBrokers(f.address), kgo.ConsumeTopics(f.orders), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	must(f, err)
	defer client.Close()
	for {
		for record := range client.PollFetches(f.Context()).RecordsAll() {
			if !visit(record) {
				return
			}
		}
	}
}

// expect reads up to the value "end".
func (f fixture) expect(want ...string) {
	f.Helper()
	var got []string
	f.read(func(r *kgo.Record) bool {
		text := string(r.Key) + "=" + string(r.Value)
		if string(r.Headers[0].Value) == "clear" {
			text = "clear"
		}
		got = append(got, text)
		return text != "k=end"
	})
	if !slices.Equal(got, want) {
		f.Errorf("the topic holds %.40q, want %.40q", got, want)
	}
}

func deliver(w destination.Writer, texts ...string) error {
	if err := w.Write(changes(texts...)); err != nil {
		return err
	}
	return w.Flush(nowhere)
}

func TestKafkaFencesAFormerOwnerWhoHasNotHeard(t *testing.T) {
	f := newFixture(t)
	former := f.open(sinktest.Part(1))
	must(t, deliver(former, "k=1"))
	successor := f.open(sinktest.Part(2))
	must(t, deliver(successor, "k=2", "k=3"))
	if deliver(former, "k=2") == nil {
		t.Error("the former owner could write")
	}
	must(t, deliver(successor, "k=end"))
	f.expect("k=1", "k=2", "k=3", "k=end")
}

func TestAFormerOwnerWhoStartsLastWritesNothing(t *testing.T) {
	f := newFixture(t)
	stale := sinktest.Part(1)
	stale.Confirm = func(context.Context) error { return errors.New("another owner") }
	_, err := f.sink("").Open(t.Context(), noEnv, stale)
	sinktest.Fails(t, err, "another owner")
}

// A change of parts gives a key to a producer with another transactional id.
func TestAFormerOwnerWithAnotherIDCannotCommit(t *testing.T) {
	f := newFixture(t)
	var displaced error
	part := sinktest.Part(1)
	part.Number, part.Confirm = 1, func(context.Context) error { return displaced }
	former := f.open(part)
	displaced = errors.New("another owner")
	successor := f.open(sinktest.Part(2))
	must(t, deliver(successor, "k=2"))
	sinktest.Fails(t, deliver(former, "k=1"), "another owner")
	former.Close()
	must(t, deliver(successor, "k=end"))
	f.expect("k=2", "k=end")
}

func TestARowOverTheTopicsLimitStopsTheSink(t *testing.T) {
	f := newFixture(t)
	must(t, f.createTopic("orders", 1, map[string]string{"max.message.bytes": "2000000"}))
	fits := "k=" + strings.Repeat("x", 2_000_000-framingBytes-1)
	w := sinktest.Open(t, f.sink("compression=none"), noEnv, sinktest.Part(1))
	must(t, deliver(w, fits))
	sinktest.Stops(t, deliver(w, "a=1", fits+"x", "k=later"), `key "k" at 2: it takes 2000001 bytes, over the limit of 2000000`)
	must(t, deliver(f.open(sinktest.Part(2)), "k=end"))
	f.expect(fits, "a=1", "k=end")

	w = sinktest.Open(t, f.sink("max-message-bytes=2048"), noEnv, sinktest.Part(3))
	sinktest.Stops(t, deliver(w, fits), "over the limit of 2048")
}

func TestARefusedRecordFailsTheFlush(t *testing.T) {
	f := newFake(t)
	w := f.open(sinktest.Part(1))
	f.fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Err: kerr.TopicAuthorizationFailed, Count: -1})
	sinktest.Fails(t, deliver(w, "k=1"), "TOPIC_AUTHORIZATION_FAILED")
	sinktest.Fails(t, sinktest.Check(t, f.sink(""), noEnv, sinktest.Source), "TOPIC_AUTHORIZATION_FAILED")
}

func TestACheckLeavesNoRecord(t *testing.T) {
	f := newFixture(t)
	must(t, sinktest.Check(t, f.sink(""), noEnv, sinktest.Source), deliver(f.open(sinktest.Part(1)), "k=end"))
	f.expect("k=end")
}

func TestAClearDeletesTheKeysThatTheTopicHolds(t *testing.T) {
	f := newFixture(t)
	aborted := f.open(sinktest.Part(1))
	must(t, deliver(aborted, "a1=1", "a1=2", "a2=1", "a2", "b=1"), aborted.Write(changes("a1", "a3=1")), aborted.(*writer).client.Flush(t.Context()))
	w := f.open(sinktest.Part(2))
	w.Begin(2)
	must(t, w.Clear(keys.Share{Ranges: keys.NewSet(keys.Prefix([]byte("a")))}, 0), deliver(w, "k=end"))
	f.expect("a1=1", "a1=2", "a2=1", "a2=", "b=1", "a1=", "clear", "k=end")
}

// The first try reads the topic and cannot commit. The second owes fewer keys, as when some rows of the snapshot have come.
func TestAClearThatComesAgainReadsOnlyWhatIsNew(t *testing.T) {
	f, part := newFake(t), sinktest.Part(2)
	must(t, deliver(f.open(sinktest.Part(1)), "a1=1", "a2=1", "b=1"))
	sink, failing := f.sink(""), part
	failing.Confirm = func(context.Context) error { return errors.New("etcd is away") }
	w := sinktest.Open(t, sink, noEnv, part).(*writer)
	w.Begin(2)
	w.part = failing
	sinktest.Fails(t, w.Clear(prefix("a"), 0), "etcd is away")
	w.Close()

	var fromStart atomic.Int32
	f.fake.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.fake.KeepControl()
		for _, topic := range request.(*kmsg.FetchRequest).Topics {
			if len(topic.Partitions) > 0 && topic.Partitions[0].FetchOffset == 0 {
				fromStart.Add(1)
			}
		}
		return nil, nil, false
	})
	next := sinktest.Open(t, sink, noEnv, part)
	next.Begin(2)
	must(t, next.Clear(prefix("a2"), 0), deliver(next, "a2=2"), next.Clear(prefix("a2"), 0))
	if fromStart.Load() > 0 {
		t.Error("the topic was read from its start again")
	}
	must(t, next.Clear(prefix("a1"), 0), deliver(next, "k=end"))
	f.expect("a1=1", "a2=1", "b=1", "a2=", "clear", "a2=2", "a1=", "clear", "k=end")
}

func TestATopicThatGrowsKeepsEachKeysPartition(t *testing.T) {
	f := newFixture(t)
	sink, part := f.sink("watermarks=true"), sinktest.Part(1)
	first := sinktest.Open(t, sink, noEnv, part)
	err := f.grow("orders", 4)
	must(t, err)
	part.Identity = first.Identity()
	w := sinktest.Open(t, sink, noEnv, part)
	must(t, w.Write(changes("a=1", "b=1", "c=1", "d=1", "e=1")), w.Flush(destination.Checkpoint{Watermark: 9}))
	watermarks := 0
	f.read(func(r *kgo.Record) bool {
		if string(r.Headers[0].Value) == "watermark" {
			watermarks++
		} else if r.Partition != 0 {
			t.Errorf("key %s has moved to partition %d", r.Key, r.Partition)
		}
		return watermarks < 4
	})
	if w.Identity() != part.Identity {
		t.Errorf("%v became %v", part.Identity, w.Identity())
	}
}

func TestATopicThatIsMadeAgainIsAnother(t *testing.T) {
	f, part := newFixture(t), sinktest.Part(1)
	part.Identity = f.open(part).Identity()
	must(t, f.deleteTopic("orders"))
	_, err := f.sink("").Open(t.Context(), noEnv, part)
	sinktest.Fails(t, err, "UNKNOWN_TOPIC")
	must(t, f.createTopic("orders", 1, nil))
	if found := f.open(part).Identity(); found.Place == part.Identity.Place {
		t.Errorf("it is still %v", found)
	}
}

// slowLink is a listener whose connections read 400 KB a second each.
type slowLink struct{ net.Listener }

func (l slowLink) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowConn{conn}, err
}

type slowConn struct{ net.Conn }

func (c slowConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data[:min(len(data), 16<<10)])
	time.Sleep(time.Duration(n) * time.Second / 400_000)
	return n, err
}

// The rows take twice the timeout, and come in one write.
func TestASlowBrokerIsNotTakenForDead(t *testing.T) {
	f := newFake(t, kfake.ListenFn(func(network, address string) (net.Listener, error) {
		listener, err := net.Listen(network, address)
		return slowLink{listener}, err
	}))
	sink := sinktest.Parse(t, Parse, "kafka://"+f.address+"/"+f.orders+"?partition-num=1&write-timeout=4s&compression=none")
	rows := append(slices.Repeat([]string{"k=" + strings.Repeat("x", 1000)}, 3200), "k=end")
	must(t, deliver(sinktest.Open(t, sink, noEnv, sinktest.Part(1)), rows...))
	f.expect(rows...)
}

func TestCheckSaysWhatIsWrong(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	certified.TLS.NextProtos = nil
	f := newFake(t, kfake.TLS(certified.TLS), kfake.EnableSASL(),
		kfake.Superuser("PLAIN", "feed", "right"), kfake.Superuser("SCRAM-SHA-256", "feed", "right"), kfake.Superuser("SCRAM-SHA-512", "feed", "right"))
	env := sinktest.Environment(t, map[string]string{"ca": sinktest.Authority(certified), "right": "right", "wrong": "hunter2"})
	check := func(params string) error { return sinktest.Check(t, f.sink(params), env, sinktest.Source) }
	login := func(mechanism, password string) string {
		return "ca=secret:ca&sasl-user=feed&sasl-password=secret:" + password + "&sasl-mechanism=" + cmp.Or(mechanism, "plain")
	}
	sinktest.Fails(t, check("enable-tls=true"), "certificate signed by unknown authority")
	sinktest.Fails(t, check(""), "TLS")
	sinktest.Fails(t, check("ca=secret:ca"), "SASL")
	sinktest.Fails(t, check(login("", "wrong")), "SASL")
	sinktest.Fails(t, check(login("", "right")+"&auto-create-topic=false"), "UNKNOWN_TOPIC")
	sinktest.Fails(t, check(login("", "right")+"&replication-factor=9"), "INVALID_REPLICATION_FACTOR")
	for _, mechanism := range []string{"plain", "scram-sha-256", "SCRAM-SHA-512"} {
		must(t, check(login(mechanism, "right")))
		must(t, deliver(sinktest.Open(t, f.sink(login(mechanism, "right")), env, sinktest.Part(1)), "k=1"))
	}
}
