package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
)

// convincingKeys is so many that they would not all agree with a wrong number of partitions.
const convincingKeys = 64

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
		err := r.glance(int32(partition), &next, func(record *kgo.Record) bool {
			if len(seen) < enough && readHeaders(record).isChange() {
				seen[string(record.Key)] = true
				possible = slices.DeleteFunc(possible, func(count int) bool { return java.Partition(record, count) != partition })
			}
			return len(seen) >= convincingKeys
		})
		if err != nil {
			return 0, err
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
