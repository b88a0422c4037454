package kafka

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// smallBatches gives each partition several in a round.
const smallBatches = "max-message-bytes=4096&compression=none"

// expectEachOnceInOrder writes numbered values of a few keys, in several transactions, and reads them back.
func (f fixture) expectEachOnceInOrder(w *writer) {
	const transactions, each, keys = 4, 300, 10
	padding := strings.Repeat("x", 500)
	for n := 0; n < transactions*each; {
		var texts []string
		for ; len(texts) < each; n++ {
			texts = append(texts, fmt.Sprintf("%d=%d %s", n%keys, n/keys, padding))
		}
		must(f, deliver(w, texts...))
	}
	must(f, f.awaitMarkers("orders"))
	next, all := map[string]int{}, slices.DeleteFunc(f.records(), func(r *kgo.Record) bool { return r.Value == nil })
	for _, record := range all {
		if want := fmt.Sprint(next[string(record.Key)], " ", padding); string(record.Value) != want {
			f.Fatalf("key %s has %.8q where %.8q is due", record.Key, record.Value, want)
		}
		next[string(record.Key)]++
	}
	if len(all) != transactions*each {
		f.Errorf("the topic has %d records", len(all))
	}
}

// deafConn hangs up at every seventh large request, once that is on its way.
type deafConn struct {
	net.Conn
	requests *atomic.Int32
}

func (c deafConn) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	if len(data) > 1000 && c.requests.Add(1)%7 == 0 {
		_ = c.Close()
	}
	return n, err
}

func TestBatchesWhoseAnswersAreLostAreStoredOnce(t *testing.T) {
	f, requests := newFixture(t), new(atomic.Int32)
	must(t, f.createTopic("orders", 1, nil))
	w := f.begin(smallBatches, 8)
	w.producer.client = f.client(kgo.MaxVersions(producerVersions()), kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return deafConn{conn, requests}, err
	}))
	defer w.client.Close()
	if f.expectEachOnceInOrder(w); requests.Load() < 70 {
		t.Errorf("only %d requests were sent", requests.Load())
	}
}

func TestBatchesKeepTheirOrderWhileLeadersMoveAndRefuseSome(t *testing.T) {
	f, requests := newFake(t, kfake.NumBrokers(3)), 0
	must(t, f.createTopic("orders", 3, nil))
	w := f.begin(smallBatches, 8)
	must(t, deliver(w, numbered("%d", 30)...)) // A partition that has had no batch of a producer takes any as its first.
	f.fake.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.fake.KeepControl()
		if requests++; requests%13 == 0 {
			go f.fake.ShufflePartitionLeaders()
		}
		response := request.ResponseKind().(*kmsg.ProduceResponse)
		for _, topic := range request.(*kmsg.ProduceRequest).Topics {
			answer := kmsg.ProduceResponseTopic{Topic: topic.Topic}
			for _, p := range topic.Partitions {
				answer.Partitions = append(answer.Partitions, kmsg.ProduceResponseTopicPartition{Partition: p.Partition, ErrorCode: kerr.NotEnoughReplicas.Code})
			}
			response.Topics = append(response.Topics, answer)
		}
		return response, nil, requests%11 == 0
	})
	f.expectEachOnceInOrder(w)
}

func TestEachCodecIsReadBack(t *testing.T) {
	for codec := range codecs {
		t.Run(codec, func(t *testing.T) {
			f := newFixture(t)
			f.expectEachOnceInOrder(f.begin("compression="+codec, 8))
		})
	}
}
