package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
)

// convincingKeys is so many that they would not all agree with a wrong number of partitions.
const convincingKeys = 64

// spreadFetches bounds the search for them in one partition, which may begin with notices or aborted records.
const spreadFetches = 64

// findSpread returns the number of partitions by which the topic's rows were hashed, for a sink that is new to it. The topic may
// have grown since, and a key must stay where its rows are. If the rows allow several numbers it takes the highest, and if none, all.
func findSpread(r *reader) (int, error) {
	all := len(r.ends)
	possible := countsUpTo(all)
	java, seen := javaPartitioner(r.topic.name), map[string]bool{}
	for partition, next := range r.starts {
		if len(possible) == 0 || slices.Max(possible) == all && len(seen) >= convincingKeys {
			break
		}
		enough := len(seen) + convincingKeys
		for fetches := 0; fetches < spreadFetches && len(seen) < enough && next < r.ends[partition]; fetches++ {
			before := next
			err := r.readSome(int32(partition), &next, func(record *kgo.Record) {
				if len(seen) < enough && readHeaders(record).isChange() {
					seen[string(record.Key)] = true
					possible = slices.DeleteFunc(possible, func(count int) bool { return java.Partition(record, count) != partition })
				}
			})
			if err != nil {
				return 0, err
			}
			if next == before || len(seen) >= convincingKeys {
				break
			}
		}
	}
	if len(possible) == 0 {
		return all, nil
	}
	return slices.Max(possible), nil
}

func countsUpTo(most int) (counts []int) {
	for count := range most {
		counts = append(counts, count+1)
	}
	return counts
}

func javaPartitioner(topic string) kgo.TopicPartitioner {
	return kgo.StickyKeyPartitioner(nil).ForTopic(topic)
}

// partitioner hashes keys as Java's producer does, unless a record names its partition. Partitions that were added
// later get no keys: a key that moved would leave its old rows where neither order nor compaction reaches them.
func (w *writer) partitioner(topic string) func(*kgo.Record, int) int {
	java := javaPartitioner(topic)
	return func(record *kgo.Record, partitions int) int {
		if int32(partitions) > w.partitionCount.Load() {
			w.partitionCount.Store(int32(partitions))
		}
		if record.Partition != byKey {
			return int(record.Partition)
		}
		return java.Partition(record, w.identity.Partitions)
	}
}
