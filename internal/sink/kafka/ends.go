package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A topic keeps its id when Kafka is restored, elects an unclean leader or loses an only replica. So the sink remembers its last batch
// in each partition. A partition that is shorter has lost that batch. So has one with another batch in its place, as when other parts
// or other producers have written since. To see that takes a fetch, which the sink makes once the partition has had an election.

const (
	// lostEnd marks a partition whose gap may have been filled, by an aborted batch that landed there or by a part that goes on.
	lostEnd = math.MaxInt64
	// recheckInterval is how often a writer looks at the settings and ends of some of its topics.
	recheckInterval = 10 * time.Second
	// verifyTries outlasts an ordinary election.
	verifyTries = 12
	// markerSearchBatches is how many of other producers may lie between a batch and its marker, for a loss of that to be seen.
	markerSearchBatches = 16
	controlBatch        = 1 << 5
)

var errUnmarked = errors.New("a transaction's marker is yet to come")

func (w *writer) knowsNoEnd(topic *description) bool {
	for partition := range int32(topic.allPartitions) {
		if w.ends.byKey[topic.endKey(partition)] != nil {
			return false
		}
	}
	return true
}

// noteEnds takes the open transaction's topics as they are now, by name. None has been made again, which also takes a topic back.
func (w *writer) noteEnds(now map[string]*description) error {
	for name, took := range w.producer.taken {
		topic, e := w.topics[name.topic], &w.ends
		key := topic.endKey(name.number)
		if took.hasGoneBack || took.first < e.highest(key).offset {
			return w.markLost(topic, name.number)
		}
		if err := w.verifyEnds(w.ctx, topic, name.number, now[name.topic].leaderEpochs[name.number]); err != nil {
			return err
		}
		rank := e.recent[key]
		e.put(key, end{offset: took.end, batch: took.last, leaderEpoch: topic.leaderEpochs[name.number]}) // An election since then may have come after the batch.
		if !w.transaction.topics[name.topic] {
			e.recent[key] = rank
		} else if !w.part.Tables || name.topic != w.topic {
			e.latest = key
		}
		delete(w.producer.taken, name)
	}
	for name, found := range now {
		w.topics[name].leaderEpochs = found.leaderEpochs
	}
	return nil
}

// verifyEnds fails if another batch has taken the place of one that a partition had confirmed. It is as long as those were.
func (w *writer) verifyEnds(ctx context.Context, topic *description, partition, leaderEpoch int32) error {
	key, elected, unmarked := topic.endKey(partition), false, false
	for i, at := range w.ends.byKey[key] {
		if at.leaderEpoch == leaderEpoch {
			continue
		}
		switch replaced, err := w.isReplaced(ctx, topic, partition, leaderEpoch, at); {
		case errors.Is(err, errUnmarked):
			unmarked, w.ends.byKey[key][i].unmarkedSince = true, cmp.Or(at.unmarkedSince, time.Now())
			if time.Since(w.ends.byKey[key][i].unmarkedSince) > transactionTimeout { // It may still come, so this stop is not stored.
				return w.errLostRecords(topic.name, partition)
			}
		case err != nil:
			return fmt.Errorf("looking for the last records that partition %d of topic %s has confirmed: %w", partition, topic.name, err)
		case replaced:
			return w.markLost(topic, partition)
		}
		elected = true
	}
	if highest := w.ends.highest(key); elected && !unmarked {
		highest.leaderEpoch = leaderEpoch
		w.ends.put(key, highest)
	}
	return nil
}

// isReplaced is false if retention or compaction has left no batch at that offset. The batch was the last of its transaction there.
// If its producer's next is no marker, that was lost, and the batch shares the fate of a later transaction, which may be aborted.
func (w *writer) isReplaced(ctx context.Context, topic *description, partition, leaderEpoch int32, at end) (bool, error) {
	r := w.newReader(ctx, topic)
	defer r.close()
	r.isolation = readUncommitted
	own, err := r.findBatch(partition, leaderEpoch, at.offset-1, at.offset)
	if own == nil || own.FirstOffset >= at.offset {
		return false, err
	}
	if newBatchID(own.ProducerID, own.ProducerEpoch, own.FirstSequence) != at.batch {
		return true, nil
	}
	for next, passed := at.offset, 0; passed < markerSearchBatches; passed++ {
		later, err := r.findBatch(partition, leaderEpoch, next, at.offset)
		switch {
		case err != nil:
			return false, err
		case later == nil:
			return false, errUnmarked
		case later.ProducerID == own.ProducerID:
			return later.Attributes&controlBatch == 0, nil
		}
		next = later.FirstOffset + int64(later.LastOffsetDelta) + 1
	}
	return false, nil
}

// findBatch returns the first that has an offset or follows it, or nil. It waits until the partition shows all below known.
func (r *reader) findBatch(partition, leaderEpoch int32, offset, known int64) (*kmsg.RecordBatch, error) {
	for failures := 1; ; failures++ {
		request, leader, err := r.prepareFetch(partition, offset)
		var answer kmsg.FetchResponseTopicPartition
		if err == nil {
			wanted := &request.Topics[0].Partitions[0]
			wanted.PartitionMaxBytes, wanted.CurrentLeaderEpoch, request.MinBytes = 1, leaderEpoch, 0
			answer, err = r.fetch(leader, request)
		}
		switch found := new(kmsg.RecordBatch); {
		case err == nil && found.ReadFrom(answer.RecordBatches) == nil:
			return found, nil
		case errors.Is(err, kerr.OffsetOutOfRange), err == nil && answer.HighWatermark >= known:
			return nil, nil
		case errors.Is(err, kerr.FencedLeaderEpoch): // There has been another election.
			now := description{name: r.topic.name}
			if describe(r.ctx, r.client, &now) == nil {
				leaderEpoch = max(leaderEpoch, now.leaderEpochs[partition])
			}
		case isFinal(err):
			return nil, err
		}
		if r.leaders = nil; failures == verifyTries || !retries.Sleep(r.ctx, failures) {
			return nil, cmp.Or(err, error(kerr.OffsetNotAvailable))
		}
	}
}

func (w *writer) markLost(topic *description, partition int32) error {
	w.ends.put(topic.endKey(partition), end{offset: lostEnd})
	return w.errLostRecords(topic.name, partition)
}

func (w *writer) errLostRecords(topic string, partition int32) error {
	remedy := "`fairfeed subscription seek` with --snapshot fills it again"
	if w.ddl { // Rows that follow a lost message may remain, and no reader could take those.
		remedy = "pause it, give it new topics, since DDL messages may be lost too, and `seek --to now --snapshot`"
	}
	return destination.Permanentf("partition %d of topic %s has lost records that Kafka had confirmed, as by a restore from a backup, an unclean election "+
		"or an empty disk; if a restore is under way, `resume` the subscription after it; otherwise %s, and its readers must then begin anew", partition, topic, remedy)
}

// listEnds returns each partition's end, and fails if that has gone back. A deposed leader may give one that is too low.
func (w *writer) listEnds(ctx context.Context, topics ...*description) (map[string][]int64, error) {
	listed, err := kadm.NewClient(w.fetcher.client).ListEndOffsets(ctx, namesOf(topics)...)
	if err = cmp.Or(err, listed.Error()); err != nil {
		return nil, err
	}
	all := map[string][]int64{}
	for _, topic := range topics {
		for partition := range int32(len(listed[topic.name])) {
			found := end{offset: listed[topic.name][partition].Offset, leaderEpoch: listed[topic.name][partition].LeaderEpoch}
			if known := w.ends.highest(topic.endKey(partition)).offset; found.offset < known {
				found, err = w.findEndAbove(ctx, topic, partition, known)
			}
			if err == nil {
				err = w.verifyEnds(ctx, topic, partition, found.leaderEpoch)
			}
			if err != nil {
				return nil, err
			}
			all[topic.name] = append(all[topic.name], found.offset)
		}
	}
	return all, nil
}

// findEndAbove asks every broker, since any one may be out of date. It writes nothing, which would cover up a small loss.
func (w *writer) findEndAbove(ctx context.Context, topic *description, partition int32, known int64) (end, error) {
	type answer struct {
		end
		err error
	}
	brokers := w.fetcher.client.DiscoveredBrokers()
	answers := make(chan answer, len(brokers))
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, broker := range brokers {
		asking.Go(func() {
			found, err := askEnd(ctx, broker, topic.name, partition)
			answers <- answer{found, err}
		})
	}
	var doubt error
	for range brokers {
		switch a := <-answers; {
		case a.err == nil && a.offset >= known:
			return a.end, nil
		case !errors.Is(a.err, kerr.NotLeaderForPartition) && !errors.Is(a.err, kerr.UnknownTopicOrPartition):
			doubt = cmp.Or(doubt, a.err)
		}
	}
	if doubt != nil {
		return end{}, fmt.Errorf("no broker shows all that partition %d of topic %s has confirmed: %w", partition, topic.name, doubt)
	}
	found := description{name: topic.name}
	if err := describe(ctx, w.fetcher.client, &found); err != nil || found.topicID != topic.topicID {
		return end{}, cmp.Or(err, errMadeAgain)
	}
	if w.part.Count > 1 {
		return end{}, w.markLost(topic, partition)
	}
	return end{}, w.errLostRecords(topic.name, partition)
}

func askEnd(ctx context.Context, broker *kgo.Broker, topic string, partition int32) (end, error) {
	wanted, request := kmsg.NewListOffsetsRequestTopicPartition(), kmsg.NewPtrListOffsetsRequest()
	wanted.Partition, wanted.Timestamp = partition, -1
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{wanted}}}
	response, err := request.RequestWith(ctx, broker)
	if err != nil {
		return end{}, err
	}
	for _, topic := range response.Topics {
		for _, answer := range topic.Partitions {
			return end{offset: answer.Offset, leaderEpoch: answer.LeaderEpoch}, kerr.ErrorForCode(answer.ErrorCode)
		}
	}
	return end{}, errUnanswered
}

// proveEnds gives each partition of a topic a record that is aborted, and returns their offsets. A broker that is cut off from
// its cluster still gives its last end as the present one, and only a write that the replicas confirm can tell.
// Compaction may also have removed a partition's last records, and only a later batch shows that to a fetch.
func (w *writer) proveEnds(topic *description, partitions int) (proved []int64, err error) {
	if err = w.commit(); err == nil {
		err = w.probe(topic.name, partitions)
	}
	for partition := 0; partition < partitions && err == nil; partition++ {
		proved = append(proved, w.producer.taken[partitionName{topic.name, int32(partition)}].first)
	}
	if err == nil {
		err = cmp.Or(w.confirmTopic(), w.abort())
	}
	if err != nil {
		w.fail(err) // Reading must not go on beside a transaction in doubt.
		return nil, context.Cause(w.ctx)
	}
	w.deadline.Reset(w.timeout)
	return proved, nil
}

// recheck finds what has happened to the topics that it has left alone for longest. A broker that does not answer holds up nothing.
func (w *writer) recheck() error {
	if time.Since(w.rechecked) < w.recheckInterval {
		return nil
	}
	w.rechecked = time.Now()
	topics := slices.SortedFunc(maps.Values(w.topics), func(a, b *description) int { return a.checked.Compare(b.checked) })
	topics = slices.DeleteFunc(topics, func(topic *description) bool { return !topic.inUse })
	topics = topics[:min(len(topics), topicsPerRequest)]
	if len(topics) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(w.ctx, w.timeout/4)
	defer cancel()
	_ = w.readLimits(ctx, kadm.NewClient(w.fetcher.client), namesOf(topics)...) // The former settings then stay.
	for _, topic := range topics {
		if topic.checked = w.rechecked; w.part.Tables && topic.name == w.topic {
			continue
		}
		if err := w.checkSettings(topic); err != nil {
			return err
		}
	}
	w.ends.doubtLatest()
	if _, err := w.listEnds(ctx, topics...); destination.IsPermanent(err) {
		return err
	}
	return nil
}
