package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/fairfeed/fairfeed/internal/base/contain"
)

// A round's batches all go out at once, each partition's in order. After a failure, a partition's go again from the first that
// was not confirmed. Their sequence numbers let the brokers confirm a repeat without storing it, and refuse one that is out of turn.

// produceRequest has at most one batch of each partition.
type produceRequest struct {
	*kmsg.ProduceRequest
	batches map[partitionName]*batch
	bytes   int
	// written is called once a later request can no longer overtake it.
	written func()

	response *kmsg.ProduceResponse
	err      error
}

// AppendTo is called by the client, in the order in which it writes to a connection.
func (r *produceRequest) AppendTo(dst []byte) []byte {
	defer r.written()
	return r.ProduceRequest.AppendTo(dst)
}

// send returns once the brokers have confirmed every batch. They hang up on a request that is over their limit, and never say why.
func (p *producer) send(round []*batch, requestBytes int) error {
	if err := p.retry(p.ctx, func() error { return p.addPartitions(round) }); err != nil {
		return err
	}
	return p.retry(p.ctx, func() error {
		requests, err := p.divide(round, requestBytes)
		if err != nil {
			return err
		}
		var sending contain.Group
		for leader, queue := range requests {
			sending.Go(func() error { return p.pipeline(p.client.Broker(int(leader)), queue) })
		}
		if err := sending.Wait(); err != nil {
			return err
		}
		err = p.confirm(requests)
		round = slices.DeleteFunc(round, func(b *batch) bool { return b.encoded == nil })
		p.inDoubt = p.inDoubt && err != nil
		return err
	})
}

func (p *producer) addPartitions(round []*batch) error {
	request, byTopic := kmsg.NewPtrAddPartitionsToTxnRequest(), map[string][]int32{}
	request.TransactionalID, request.ProducerID, request.ProducerEpoch = p.transactionalID, p.id, p.epoch
	for _, b := range round {
		if !p.added[b.to.partitionName] {
			byTopic[b.to.topic] = append(byTopic[b.to.topic], b.to.number)
		}
	}
	for topic, numbers := range byTopic {
		request.Topics = append(request.Topics, kmsg.AddPartitionsToTxnRequestTopic{Topic: topic, Partitions: slices.Compact(slices.Sorted(slices.Values(numbers)))})
	}
	if len(byTopic) == 0 {
		return nil
	}
	if p.added == nil {
		p.added = map[partitionName]bool{}
	}
	response, err := request.RequestWith(p.ctx, p.client)
	if err != nil {
		return err
	}
	for _, topic := range response.Topics {
		for _, answer := range topic.Partitions {
			if answer.ErrorCode == 0 {
				p.added[partitionName{topic.Topic, answer.Partition}] = true
			} else if answer.ErrorCode != kerr.OperationNotAttempted.Code {
				err = cmp.Or(err, fmt.Errorf("writing to %s: %w", topic.Topic, kerr.ErrorForCode(answer.ErrorCode)))
			}
		}
	}
	if err == nil && slices.ContainsFunc(round, func(b *batch) bool { return !p.added[b.to.partitionName] }) {
		err = errUnanswered
	}
	return err
}

var errUnanswered = errors.New("a broker's answer left out a partition")

// divide returns each leader's requests, in order.
func (p *producer) divide(round []*batch, requestBytes int) (map[int32][]*produceRequest, error) {
	if err := p.findLeaders(round); err != nil {
		return nil, err
	}
	requests := map[int32][]*produceRequest{}
	for _, b := range round {
		leader := p.leaders[b.to.topic].leaders[b.to.number]
		queue := requests[leader]
		if last := len(queue) - 1; last < 0 || queue[last].batches[b.to.partitionName] != nil || queue[last].bytes+len(b.encoded) > requestBytes {
			queue = append(queue, &produceRequest{ProduceRequest: kmsg.NewPtrProduceRequest(), batches: map[partitionName]*batch{}})
		}
		queue[len(queue)-1].add(b)
		requests[leader] = queue
	}
	return requests, nil
}

func (r *produceRequest) add(b *batch) {
	at := slices.IndexFunc(r.Topics, func(topic kmsg.ProduceRequestTopic) bool { return topic.Topic == b.to.topic })
	if at < 0 {
		at, r.Topics = len(r.Topics), append(r.Topics, kmsg.ProduceRequestTopic{Topic: b.to.topic})
	}
	r.Topics[at].Partitions = append(r.Topics[at].Partitions, kmsg.ProduceRequestTopicPartition{Partition: b.to.number, Records: b.encoded})
	r.batches[b.to.partitionName], r.bytes = b, r.bytes+len(b.encoded)+len(b.to.topic)
}

func (p *producer) findLeaders(round []*batch) error {
	isKnown := func(b *batch) bool {
		leader, known := cmp.Or(p.leaders[b.to.topic], new(description)).leaders[b.to.number]
		return known && leader >= 0
	}
	unknown := map[string]*description{}
	for _, b := range round {
		if !isKnown(b) {
			unknown[b.to.topic] = &description{name: b.to.topic}
		}
	}
	for some := range slices.Chunk(slices.Collect(maps.Values(unknown)), topicsPerRequest) {
		if err := describe(p.ctx, p.client, some...); err != nil {
			return err
		}
	}
	if maps.Copy(p.leaders, unknown); slices.ContainsFunc(round, func(b *batch) bool { return !isKnown(b) }) {
		return kerr.LeaderNotAvailable
	}
	return nil
}

// pipeline sends each request without waiting for the answer to the last.
func (p *producer) pipeline(leader *kgo.Broker, queue []*produceRequest) error {
	var answering contain.Group
	for _, r := range queue {
		written := make(chan struct{})
		r.TransactionID, r.Acks, r.TimeoutMillis, r.written = &p.transactionalID, -1, int32(produceTimeout.Milliseconds()), sync.OnceFunc(func() { close(written) })
		answering.Go(func() error {
			defer r.written()
			var response kmsg.Response
			if response, r.err = leader.Request(p.grace, r); r.err == nil {
				r.response = response.(*kmsg.ProduceResponse)
			}
			return nil
		})
		<-written
	}
	return answering.Wait()
}

// confirm frees the batches that the brokers have taken, up to each partition's first failure. It returns the worst of those.
func (p *producer) confirm(requests map[int32][]*produceRequest) (worst error) {
	failed := map[*partition]bool{}
	for leader, queue := range requests {
		for _, r := range queue {
			answers := r.answers()
			for name, b := range r.batches {
				answer, answered := answers[name]
				err := kerr.ErrorForCode(answer.ErrorCode)
				if !answered {
					err, p.inDoubt = cmp.Or(r.err, errUnanswered), true
				}
				switch {
				case failed[b.to]:
				case err == nil:
					b.encoded, b.to.unconfirmed, p.lastBroker = nil, b.sequence+b.count, p.client.Broker(int(leader))
					p.noteTaken(b, answer.BaseOffset)
				default:
					if failed[b.to], p.leaders[name.topic] = true, nil; !isFinal(worst) {
						worst = err
					}
				}
			}
		}
	}
	return worst
}

func (p *producer) noteTaken(b *batch, base int64) {
	took, earlier := p.taken[b.to.partitionName]
	if !earlier {
		took.first = base
	}
	took.end, took.hasGoneBack, took.last = base+int64(b.count), took.hasGoneBack || base < took.end, newBatchID(p.id, p.epoch, b.sequence)
	p.taken[b.to.partitionName] = took
}

func (r *produceRequest) answers() map[partitionName]kmsg.ProduceResponseTopicPartition {
	answers := map[partitionName]kmsg.ProduceResponseTopicPartition{}
	for _, topic := range cmp.Or(r.response, new(kmsg.ProduceResponse)).Topics {
		for _, answer := range topic.Partitions {
			answers[partitionName{topic.Topic, answer.Partition}] = answer
		}
	}
	return answers
}
