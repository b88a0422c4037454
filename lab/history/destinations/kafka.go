package destinations

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

const (
	topic      = "history"
	partitions = 3
	// messageBytes holds the writers' largest value, and its previous one.
	messageBytes = 16 << 20
)

// OpenKafka runs a stand-in broker, and reads what is committed to its topic.
func OpenKafka() (*Destination, error) {
	broker, err := kfake.NewCluster(kfake.NumBrokers(1))
	if err != nil {
		return nil, err
	}
	// Where a response reaches its limit, kfake leaves out that partition's aborted transactions, and a reader takes them
	// for committed. A real broker does not. So only each partition's own limit is left in force.
	broker.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		broker.KeepControl()
		request.(*kmsg.FetchRequest).MaxBytes = math.MaxInt32
		return nil, nil, false
	})
	if err := broker.CreateTopic(topic, partitions, map[string]string{"max.message.bytes": strconv.Itoa(messageBytes)}); err != nil {
		broker.Close()
		return nil, err
	}
	reader, err := kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords())
	if err != nil {
		broker.Close()
		return nil, err
	}
	d := newDestination()
	d.partitions = partitions
	var reading sync.WaitGroup
	var next [partitions]atomic.Int64
	reading.Go(func() { d.readTopic(reader, &next) })
	d.URI = fmt.Sprintf("kafka://%s/%s?watermarks=true", broker.ListenAddrs()[0], topic)
	d.stop = func() {
		if d.left {
			d.awaitEnd(reader, &next)
		}
		reader.Close()
		reading.Wait()
		broker.Close()
	}
	return d, nil
}

// awaitEnd is for a topic that its sink has left. A killed runner's transaction hides all later records
// of its partitions, and there nobody fences it, so it lasts until the broker's timeout of a minute.
func (d *Destination) awaitEnd(reader *kgo.Client, next *[partitions]atomic.Int64) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	ends, err := kadm.NewClient(reader).ListEndOffsets(ctx, topic)
	for partition, end := range ends[topic] {
		for next[partition].Load() < end.Offset && chance.Sleep(ctx, 50*time.Millisecond) {
		}
	}
	if err := cmp.Or(err, ctx.Err()); err != nil {
		d.reject(fmt.Errorf("reading to the end of a former topic: %w", err))
	}
}

func (d *Destination) readTopic(reader *kgo.Client, next *[partitions]atomic.Int64) {
	for {
		fetches := reader.PollFetches(context.Background())
		if fetches.IsClientClosed() {
			return
		}
		for r := range fetches.RecordsAll() {
			if next[r.Partition].Store(r.Offset + 1); r.Attrs.IsControl() {
				continue
			}
			delivery, err := deliveryOf(r)
			if err != nil {
				d.reject(fmt.Errorf("offset %d: %w", r.Offset, err))
			}
			delivery.Partition = int(r.Partition)
			d.add(delivery)
		}
	}
}

func deliveryOf(r *kgo.Record) (record.Delivery, error) {
	headers := map[string][]byte{}
	for _, header := range r.Headers {
		headers[header.Key] = header.Value
	}
	op := string(headers["op"])
	if op == "watermark" || op == "clear" {
		var n notice
		err := json.Unmarshal(r.Value, &n)
		return n.delivery(), err
	}
	ts, tsErr := strconv.ParseUint(string(headers["commit_ts"]), 10, 64)
	epoch, epochErr := strconv.ParseUint(cmp.Or(string(headers["epoch"]), "0"), 10, 64) // the last release wrote none
	row, rowErr := rowOf(op, ts, r.Key, r.Value, headers["previous_value"])
	return record.Delivery{Epoch: epoch, Rows: []record.Row{row}}, errors.Join(tsErr, epochErr, rowErr)
}
