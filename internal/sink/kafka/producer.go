package kafka

import (
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	// A part has the memory for three rounds of roundBytes. A small record counts for what it takes of memory.
	roundBytes, leastRecordBytes = 3 << 20, 512
	// rememberedBatches is how many of a producer's batches a partition can tell for repeats.
	rememberedBatches = 5
	mostEncoders      = 8
	// produceTimeout is how long a leader waits for its replicas.
	produceTimeout = 10 * time.Second
)

var retries = wait.Backoff{First: 5 * time.Millisecond, Max: 4 * metadataAge}

// producer writes transactions, in rounds: the writer's goroutine sorts records into batches, while workers encode those
// of the last round, and one sends the round before. The client's own producer encodes all of a broker's on one goroutine.
//
// A transaction commits only once the brokers have confirmed each of its batches. After a failed round it can only be aborted.
type producer struct {
	client          *kgo.Client
	transactionalID string
	compressor      kgo.Compressor
	retried         *retriedErrors
	// ctx ends its work. A request under way has grace, since a transaction that is in doubt holds up readers until it times out.
	ctx, grace context.Context
	id         int64
	epoch      int16

	partitions   map[partitionName]*partition
	filling      []*batch
	fillingBytes int
	// last and earlier are the open transaction's latest rounds, or nil. What follows belongs to the one that is being sent.
	last, earlier *outcome

	// added has the open transaction's partitions. It is nil unless the coordinator may know of one.
	added   map[partitionName]bool
	leaders map[string]*description
	// lastBroker is the last to have taken a batch. inDoubt says that a batch may yet reach one.
	lastBroker *kgo.Broker
	inDoubt    bool
	// taken has where the partitions have put the open transaction's batches.
	taken map[partitionName]offsets
	// endUnanswered says that a request to end a transaction may yet reach the coordinator.
	endUnanswered atomic.Bool
}

// offsets bounds some batches of one partition. hasGoneBack says that one was put below the end of an earlier one.
type offsets struct {
	first, end  int64
	hasGoneBack bool
	last        batchID
}

// outcome is a round's. It has the failure of any earlier one.
type outcome struct {
	done chan struct{}
	err  error
}

type partitionName struct {
	topic  string
	number int32
}

type partition struct {
	partitionName
	// open is the last of its batches in the round that is filling.
	open    *batch
	batches int
	// These are the sequence numbers of the next round's first record, and of the first that the brokers have not confirmed.
	next, unconfirmed int32
}

// producerVersions are the last in which the client adds partitions to a transaction, and names topics.
func producerVersions() *kversion.Versions {
	versions := kversion.Stable()
	for key, last := range map[kmsg.Key]int16{kmsg.Produce: 11, kmsg.AddPartitionsToTxn: 3, kmsg.EndTxn: 4} {
		versions.SetMaxKeyVersion(key.Int16(), last)
	}
	return versions
}

// start fences the earlier producers that have its transactional id.
func (p *producer) start() error {
	grace, cancel := context.WithCancel(context.WithoutCancel(p.ctx))
	context.AfterFunc(p.ctx, func() { time.AfterFunc(abortTimeout, cancel) })
	p.grace, p.leaders, p.taken = grace, map[string]*description{}, map[partitionName]offsets{}
	return p.beginEpoch(kmsg.NewPtrInitProducerIDRequest())
}

// OnBrokerE2E implements kgo.HookBrokerE2E, since the client repeats a request without a word.
func (p *producer) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, exchange kgo.BrokerE2E) {
	if key == kmsg.EndTxn.Int16() && exchange.Err() != nil {
		p.endUnanswered.Store(true)
	}
}

// fenceOwnEnds comes before a transaction. Within an epoch, the coordinator would take a late end of the last one for this one's.
func (p *producer) fenceOwnEnds() error {
	if !p.endUnanswered.Swap(false) {
		return nil
	}
	request := kmsg.NewPtrInitProducerIDRequest()
	request.ProducerID, request.ProducerEpoch = p.id, p.epoch // A former owner then fences no later one.
	return p.beginEpoch(request)
}

func (p *producer) beginEpoch(request *kmsg.InitProducerIDRequest) error {
	p.partitions = map[partitionName]*partition{}
	request.TransactionalID, request.TransactionTimeoutMillis = &p.transactionalID, int32(transactionTimeout.Milliseconds())
	return p.retry(p.ctx, func() error {
		response, err := request.RequestWith(p.ctx, p.client)
		if err != nil {
			return err
		}
		p.id, p.epoch = response.ProducerID, response.ProducerEpoch
		return kerr.ErrorForCode(response.ErrorCode)
	})
}

// retry stops at a refusal by the brokers that would only be repeated.
func (p *producer) retry(ctx context.Context, try func() error) error {
	for failures := 1; ; failures++ {
		err := try()
		if err == nil || isFinal(err) {
			return err
		}
		if p.retried.note(err); !retries.Sleep(ctx, failures) {
			return context.Cause(ctx)
		}
	}
}

func isFinal(err error) bool {
	refusal, refused := errors.AsType[*kerr.Error](err)
	return refused && !refusal.Retriable && !errors.Is(err, kerr.ConcurrentTransactions) || errors.Is(err, contain.ErrPanic)
}

// produce keeps a record, which has its topic and partition and takes size. A batch of several is within batchBytes.
func (p *producer) produce(record *kgo.Record, size, batchBytes int) error {
	name := partitionName{record.Topic, record.Partition}
	to := p.partitions[name]
	if to == nil {
		to = &partition{partitionName: name}
		p.partitions[name] = to
	}
	fits := to.open != nil && to.open.bytes+size <= batchBytes
	if p.fillingBytes >= roundBytes || !fits && to.batches == rememberedBatches {
		if err := p.submit(batchBytes); err != nil {
			return err
		}
	}
	if to.open == nil || !fits {
		to.open = &batch{to: to, bytes: recordsAt}
		to.batches, p.filling = to.batches+1, append(p.filling, to.open)
	}
	to.open.records, to.open.bytes, p.fillingBytes = append(to.open.records, record), to.open.bytes+size, p.fillingBytes+max(size, leastRecordBytes)
	return nil
}

// submit begins a round of the batches that were filling, once at most one other is under way.
func (p *producer) submit(batchBytes int) error {
	if err := p.await(p.earlier); err != nil || len(p.filling) == 0 {
		return err
	}
	round, previous, result := p.filling, p.last, &outcome{done: make(chan struct{})}
	p.filling, p.fillingBytes, p.earlier, p.last = nil, 0, previous, result
	for _, b := range round {
		b.sequence, b.count = b.to.next&math.MaxInt32, int32(len(b.records))
		b.to.open, b.to.batches, b.to.next = nil, 0, b.sequence+b.count
	}
	go func() {
		defer close(result.done)
		var encoding contain.Group
		encoding.SetLimit(min(runtime.GOMAXPROCS(0), mostEncoders))
		for _, b := range round {
			encoding.Go(func() error { p.encode(b); return nil })
		}
		if result.err = cmp.Or(encoding.Wait(), previous.wait()); result.err == nil {
			result.err = contain.Run(func() error { return p.send(round, max(batchBytes, defaultBatchBytes)) })
		}
	}()
	return nil
}

func (o *outcome) wait() error {
	if o == nil {
		return nil
	}
	<-o.done
	return o.err
}

// await is wait until ctx ends.
func (p *producer) await(o *outcome) error {
	if o != nil {
		select {
		case <-o.done:
		case <-p.ctx.Done():
		}
	}
	if p.ctx.Err() != nil {
		return context.Cause(p.ctx)
	}
	return o.wait()
}

// flush returns once the brokers have every record.
func (p *producer) flush(batchBytes int) error {
	if err := p.submit(batchBytes); err != nil {
		return err
	}
	return p.await(p.last)
}

// end commits or aborts. It follows a flush.
func (p *producer) end(ctx context.Context, commit bool) error {
	if p.last.wait() != nil {
		for _, to := range p.partitions {
			to.next = to.unconfirmed
		}
	}
	clear(p.taken)
	if p.last, p.earlier = nil, nil; p.added == nil {
		return nil
	}
	request := kmsg.NewPtrEndTxnRequest()
	request.TransactionalID, request.ProducerID, request.ProducerEpoch, request.Commit, p.added = p.transactionalID, p.id, p.epoch, commit, nil
	return p.retry(ctx, func() error {
		response, err := request.RequestWith(ctx, p.client)
		if err != nil {
			return err
		}
		return kerr.ErrorForCode(response.ErrorCode)
	})
}

// close follows the end of ctx. It tries to abort an open transaction, which otherwise holds up its partitions' readers until the
// part's next producer starts. A batch that came after the abort would hang for good at older brokers, so it leaves one in doubt.
func (p *producer) close() {
	defer p.client.Close()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(p.ctx), abortTimeout)
	defer cancel()
	if _ = p.last.wait(); !p.inDoubt {
		_ = p.end(ctx, false)
	}
}
