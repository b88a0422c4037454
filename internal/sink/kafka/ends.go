package kafka

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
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

// A topic keeps its id when Kafka is restored, elects an unclean leader or loses an only replica. Only its offsets show that
// records are gone. So the sink remembers where its last batch ended in each partition, and its acknowledgements store that.

const (
	// storedEnds is how many ends the parts' acknowledgements hold between them. Each part's has at least leastStoredEnds.
	storedEnds, leastStoredEnds = 256, 4
	// lostEnd marks a partition whose gap may have been filled, by an aborted batch that landed there or by a part that goes on.
	lostEnd = math.MaxInt64
	// recheckInterval is how often a writer looks at the settings and ends of some of its topics.
	recheckInterval = 10 * time.Second
)

// ends has the offset that each partition is known to have reached, by endKey.
type ends struct {
	byKey map[uint64]end
	// writes counts the batches that were noted.
	writes int
}

type end struct {
	offset    int64
	lastWrite int
}

// endKey is stored. A topic that is made again has other keys.
func (d *description) endKey(partition int32) uint64 {
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, d.topicID, "/", d.name, "/", partition)
	return hash.Sum64()
}

func (e *ends) raise(key uint64, offset int64) {
	if e.byKey == nil {
		e.byKey = map[uint64]end{}
	}
	if offset > e.byKey[key].offset {
		e.writes++
		e.byKey[key] = end{offset, e.writes}
	}
}

// load takes what Ends has returned.
func (e *ends) load(stored []byte) {
	for len(stored) > 8 {
		offset, size := binary.Varint(stored[8:])
		if size <= 0 {
			return
		}
		e.raise(binary.BigEndian.Uint64(stored), offset)
		stored = stored[8+size:]
	}
}

// Ends implements destination.Log. It has the partitions that were written last, with the latest at the end.
func (w *writer) Ends() (stored []byte) {
	known := w.ends.byKey
	keys := slices.SortedFunc(maps.Keys(known), func(a, b uint64) int { return cmp.Compare(known[a].lastWrite, known[b].lastWrite) })
	for _, key := range keys[max(0, len(keys)-max(storedEnds/w.part.Count, leastStoredEnds)):] {
		stored = binary.AppendVarint(binary.BigEndian.AppendUint64(stored, key), known[key].offset)
	}
	return stored
}

func (w *writer) knowsNoEnd(topic *description) bool {
	for partition := range int32(topic.allPartitions) {
		if w.ends.byKey[topic.endKey(partition)].offset > 0 {
			return false
		}
	}
	return true
}

// noteEnds follows confirmTopic, since a topic that was made again has gone back too.
func (w *writer) noteEnds() (err error) {
	for name, took := range w.producer.taken {
		topic := w.topics[name.topic]
		key := topic.endKey(name.number)
		if took.hasGoneBack || took.first < w.ends.byKey[key].offset {
			took.end, err = lostEnd, errLostRecords(topic.name, name.number)
		}
		w.ends.raise(key, took.end)
	}
	clear(w.producer.taken)
	return err
}

func errLostRecords(topic string, partition int32) error {
	return destination.Permanentf("partition %d of topic %s has lost records that Kafka had confirmed, as by a restore from a backup, an unclean election "+
		"or an empty disk; if a restore is under way, `resume` the subscription after it; otherwise `fairfeed subscription seek` with --snapshot "+
		"fills it again, and its readers must then begin anew", partition, topic)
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
			offset := listed[topic.name][partition].Offset
			if known := w.ends.byKey[topic.endKey(partition)].offset; offset < known {
				if offset, err = w.findEndAbove(ctx, topic, partition, known); err != nil {
					return nil, err
				}
			}
			all[topic.name] = append(all[topic.name], offset)
		}
	}
	return all, nil
}

// findEndAbove asks every broker, since any one may be out of date. It writes nothing, which would cover up a small loss.
func (w *writer) findEndAbove(ctx context.Context, topic *description, partition int32, known int64) (int64, error) {
	type answer struct {
		offset int64
		err    error
	}
	brokers := w.fetcher.client.DiscoveredBrokers()
	answers := make(chan answer, len(brokers))
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, broker := range brokers {
		asking.Go(func() {
			offset, err := askEnd(ctx, broker, topic.name, partition)
			answers <- answer{offset, err}
		})
	}
	var doubt error
	for range brokers {
		switch a := <-answers; {
		case a.err == nil && a.offset >= known:
			return a.offset, nil
		case !errors.Is(a.err, kerr.NotLeaderForPartition) && !errors.Is(a.err, kerr.UnknownTopicOrPartition):
			doubt = cmp.Or(doubt, a.err)
		}
	}
	if doubt != nil {
		return 0, fmt.Errorf("no broker shows all that partition %d of topic %s has confirmed: %w", partition, topic.name, doubt)
	}
	found := description{name: topic.name}
	if err := describe(ctx, w.fetcher.client, &found); err != nil || found.topicID != topic.topicID {
		return 0, cmp.Or(err, errMadeAgain)
	}
	if w.part.Count > 1 {
		w.ends.raise(topic.endKey(partition), lostEnd)
	}
	return 0, errLostRecords(topic.name, partition)
}

func askEnd(ctx context.Context, broker *kgo.Broker, topic string, partition int32) (int64, error) {
	wanted, request := kmsg.NewListOffsetsRequestTopicPartition(), kmsg.NewPtrListOffsetsRequest()
	wanted.Partition, wanted.Timestamp = partition, -1
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{wanted}}}
	response, err := request.RequestWith(ctx, broker)
	if err != nil {
		return 0, err
	}
	for _, topic := range response.Topics {
		for _, answer := range topic.Partitions {
			return answer.Offset, kerr.ErrorForCode(answer.ErrorCode)
		}
	}
	return 0, errUnanswered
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
	if _, err := w.listEnds(ctx, topics...); destination.IsPermanent(err) {
		return err
	}
	return nil
}
