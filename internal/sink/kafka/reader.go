package kafka

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	fetchBytes      = 2 << 20
	glanceBytes     = 128 << 10
	readUncommitted = 0
	readCommitted   = 1
	lastFetchByName = 12
	// glanceFetches bounds the search of a partition that begins with notices or aborted records.
	glanceFetches = 64
	// longestRequest is the most that the client allows. The writer's deadline is the one that counts.
	longestRequest = 15 * time.Minute
)

// reader reads a topic back, within one call of withTimeout. It makes its own fetches, since the
// client's consumer unpacks a whole answer at once, and says nothing while it passes aborted records.
type reader struct {
	*fetcher
	ctx          context.Context
	w            *writer
	topic        *description
	decompressor kgo.Decompressor
	// starts and ends bound each partition's records, as of when the reader was opened.
	starts, ends []int64
	leaders      map[int32]int32
	// glances says that only a few records are wanted.
	glances   bool
	isolation int8
	// stable is where the oldest open transaction begins in the partition last fetched, or else its end.
	stable int64
	// inConvoy says that it shares its fetches, the last of which are in trail.
	inConvoy bool
	trail    []fetchPoint
	// afterFetch may be nil.
	afterFetch func()
}

// fetcher is the client that all of a writer's readers share, since managed brokers ration new connections.
type fetcher struct {
	client  *kgo.Client
	timeout time.Duration

	mu sync.Mutex
	// deadline is the writer's. It counts only while readers are open.
	deadline *time.Timer
	readers  int
}

func (w *writer) newFetcher() (_ *fetcher, err error) {
	f := &fetcher{timeout: w.timeout}
	// A broker sends at least a whole batch, however large, so every byte that arrives renews the deadline.
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := w.dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, f}, nil
	}
	options := append(slices.Clone(w.connection), kgo.MetadataMinAge(metadataAge), kgo.RequestTimeoutOverhead(longestRequest), kgo.Dialer(dial))
	if !w.hasID() {
		// Brokers that keep an older protocol among themselves offer later fetches, which name a topic only by its id.
		versions := kversion.Stable()
		versions.SetMaxKeyVersion(kmsg.Fetch.Int16(), lastFetchByName)
		options = append(options, kgo.MaxVersions(versions))
	}
	f.client, err = kgo.NewClient(options...)
	return f, err
}

// openReader is for reading all that a topic has confirmed. It commits the open transaction.
func (w *writer) openReader(topic *description) (*reader, error) {
	r, err := w.openGlancer(topic)
	if err != nil {
		return nil, err
	}
	if r.glances = false; w.env.Dry { // It may write nothing, and deletes nothing by what it reads.
		return r, nil
	}
	if r.ends, err = w.proveEnds(topic, len(r.ends)); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (w *writer) newReader(ctx context.Context, topic *description) *reader {
	r := &reader{fetcher: w.fetcher, ctx: ctx, w: w, topic: topic, decompressor: kgo.DefaultDecompressor(), isolation: readCommitted, glances: true}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.deadline, r.readers = w.deadline, r.readers+1
	return r
}

// openGlancer is for a few of a topic's first records. It writes nothing, so its ends may be too low.
func (w *writer) openGlancer(topic *description) (*reader, error) {
	r := w.newReader(w.ctx, topic)
	first, firstErr := kadm.NewClient(r.client).ListStartOffsets(w.ctx, topic.name)
	last, lastErr := w.listEnds(w.ctx, topic)
	if err := cmp.Or(firstErr, lastErr, first.Error()); err != nil {
		r.close()
		return nil, err
	}
	r.ends = last[topic.name]
	for partition := range int32(len(r.ends)) {
		r.starts = append(r.starts, first[topic.name][partition].Offset)
	}
	return r, nil
}

func (r *reader) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.readers--
}

type watchedConn struct {
	net.Conn
	fetcher *fetcher
}

func (c watchedConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	if n > 0 {
		c.fetcher.renewDeadline()
	}
	return n, err
}

func (f *fetcher) renewDeadline() { f.postponeDeadline(0) }

func (f *fetcher) postponeDeadline(by time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.readers > 0 {
		f.deadline.Reset(by + f.timeout)
	}
}

// read visits a partition's committed records from next to its end, and moves next along.
func (r *reader) read(partition int32, next *int64, visit func(*kgo.Record)) error {
	r.joinConvoy()
	defer r.leaveConvoy()
	return r.readUntil(partition, next, r.ends[partition], visit)
}

// readUntil is read for only the fetches that it takes to reach an offset.
func (r *reader) readUntil(partition int32, next *int64, offset int64, visit func(*kgo.Record)) error {
	for advanced := time.Now(); *next < offset; {
		before := *next
		err := r.readSome(partition, next, visit)
		if r.afterFetch != nil {
			r.afterFetch()
		}
		switch {
		case err != nil && !kerr.IsRetriable(err):
			return err
		case *next > before:
			advanced = time.Now()
		// The last records may be in another part's transaction, which stays open for a flush interval.
		case time.Since(advanced) > r.w.timeout+r.w.flushInterval:
			return cmp.Or(err, fmt.Errorf("a clear is waiting for an open transaction at offset %d of partition %d", *next, partition))
		case err != nil && !wait.Sleep(r.ctx, metadataAge):
			return err
		}
	}
	return nil
}

// glance is read until the end of a fetch in which visit has had enough. It waits for no open transaction.
func (r *reader) glance(partition int32, next *int64, visit func(*kgo.Record) (enough bool)) (err error) {
	enough, before := false, int64(-1)
	for fetches := 0; fetches < glanceFetches && !enough && err == nil && before < *next && *next < r.ends[partition]; fetches++ {
		before = *next
		err = r.readSome(partition, next, func(record *kgo.Record) { enough = visit(record) })
	}
	return err
}

// readSome is read for one fetch. It unpacks one batch at a time.
func (r *reader) readSome(partition int32, next *int64, visit func(*kgo.Record)) error {
	answer, err := r.fetchAbreast(partition, *next)
	if errors.Is(err, kerr.TopicAuthorizationFailed) {
		return fmt.Errorf("the user must be allowed to read the topic: %w", err)
	}
	if err != nil {
		r.leaders = nil
		return err
	}
	if r.stable = answer.LastStableOffset; len(answer.RecordBatches) == 0 && !r.glances && answer.HighWatermark <= *next {
		r.leaders = nil // The partition has a later record, so this leader may have been deposed.
	}
	aborted, end := newAborts(answer.AbortedTransactions), r.ends[partition]
	for rest := answer.RecordBatches; len(rest) >= batchHeadBytes && *next < end; {
		size := batchHeadBytes + int(binary.BigEndian.Uint32(rest[batchLengthAt:]))
		if size > len(rest) {
			break // The broker has cut it off at the fetch's size.
		}
		options := kgo.ProcessFetchPartitionOpts{KeepControlRecords: true, Offset: *next}
		batch, after := kgo.ProcessFetchPartition(options, &kmsg.FetchResponseTopicPartition{RecordBatches: rest[:size]}, r.decompressor, nil)
		if batch.Err != nil {
			return batch.Err
		}
		for _, record := range batch.Records {
			if aborted.spares(record) && record.Offset < end {
				visit(record)
			}
		}
		rest, *next = rest[size:], min(after, end)
		r.renewDeadline()
	}
	return nil
}

func (r *reader) prepareFetch(partition int32, offset int64) (*kmsg.FetchRequest, *kgo.Broker, error) {
	if r.leaders == nil {
		found := description{name: r.topic.name}
		if err := describe(r.ctx, r.client, &found); err != nil {
			return nil, nil, err
		}
		r.leaders = found.leaders
	}
	leader, known := r.leaders[partition]
	if !known || leader < 0 {
		return nil, nil, kerr.LeaderNotAvailable
	}
	wanted := kmsg.NewFetchRequestTopicPartition()
	wanted.Partition, wanted.FetchOffset, wanted.PartitionMaxBytes = partition, offset, fetchBytes
	if r.glances {
		wanted.PartitionMaxBytes = glanceBytes
	}
	request := kmsg.NewPtrFetchRequest()
	request.IsolationLevel, request.MinBytes, request.MaxBytes, request.MaxWaitMillis = r.isolation, 1, math.MaxInt32, int32(metadataAge.Milliseconds())
	request.Topics = []kmsg.FetchRequestTopic{{Topic: r.topic.name, TopicID: r.topic.topicID, Partitions: []kmsg.FetchRequestTopicPartition{wanted}}}
	return request, r.client.Broker(int(leader)), nil
}

// fetch asks again for as long as the broker throttles its client, since such an answer has no partition.
func (r *reader) fetch(leader *kgo.Broker, request *kmsg.FetchRequest) (answer kmsg.FetchResponseTopicPartition, _ error) {
	for began := time.Now(); ; {
		response, err := request.RequestWith(r.ctx, leader)
		if err != nil {
			return answer, err
		}
		for _, topic := range response.Topics {
			for _, answer = range topic.Partitions {
				return answer, kerr.ErrorForCode(answer.ErrorCode)
			}
		}
		if err := kerr.ErrorForCode(response.ErrorCode); err != nil || response.ThrottleMillis == 0 {
			return answer, cmp.Or(err, errUnanswered)
		}
		throttle := time.Duration(response.ThrottleMillis) * time.Millisecond
		request.Topics[0].Partitions[0].PartitionMaxBytes = 1 // The quota must have room for the whole answer, which is then one batch.
		err = fmt.Errorf("reading %s within the user's consumer_byte_rate: %w", r.topic.name, kerr.ThrottlingQuotaExceeded)
		if r.w.retried.note(err); time.Since(began) > r.w.timeout {
			r.w.part.Report(err)
			began = time.Now()
		}
		if r.postponeDeadline(throttle); !wait.Sleep(r.ctx, throttle) {
			return answer, context.Cause(r.ctx)
		}
	}
}

// aborts has, for each producer, the first offsets of its aborted transactions whose ends are still to come, in order.
type aborts map[int64][]int64

func newAborts(transactions []kmsg.FetchResponseTopicPartitionAbortedTransaction) aborts {
	a := aborts{}
	for _, transaction := range transactions {
		a[transaction.ProducerID] = append(a[transaction.ProducerID], transaction.FirstOffset)
	}
	for _, offsets := range a {
		slices.Sort(offsets)
	}
	return a
}

// spares is shown every record in order, and reports whether it is committed data.
func (a aborts) spares(record *kgo.Record) bool {
	pending := a[record.ProducerID]
	inAborted := record.Attrs.IsTransactional() && len(pending) > 0 && pending[0] <= record.Offset
	if inAborted && record.Attrs.IsControl() {
		a[record.ProducerID] = pending[1:]
	}
	return !inAborted && !record.Attrs.IsControl()
}
