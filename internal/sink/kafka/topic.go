package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	// metadataAge is how soon the client asks again after a leader has moved, or for a new topic.
	metadataAge = 100 * time.Millisecond
	// defaultRetention is Kafka's.
	defaultRetention = 7 * 24 * time.Hour
	// tombstoneRetention is for good. Kafka adds it to the time, so the largest number would overflow.
	tombstoneRetention = 100 * 365 * 24 * time.Hour
)

// description is what a producer must know of its topic.
type description struct {
	// topicID changes when the topic is made again. Brokers before Kafka 2.8 have none, and it is then zero.
	topicID       kadm.TopicID
	cluster       string
	allPartitions int
	// topicLimit is its max.message.bytes, or 0 if the user may not read that.
	topicLimit int
}

// findBroker asks all the URI's brokers at once, and returns the first that answers. A client that
// is given them all asks one at a time, and waits for a hung one for longer than the writer does.
func (w *writer) findBroker() (string, error) {
	type answer struct {
		broker string
		err    error
	}
	answers := make(chan answer, len(w.brokers))
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	for _, broker := range w.brokers {
		asking.Go(func() {
			client, err := kgo.NewClient(append(w.connection, kgo.SeedBrokers(broker), kgo.RequestRetries(1), kgo.RequestTimeoutOverhead(longestRequest))...)
			if err == nil {
				defer client.Close()
				_, err = kadm.NewClient(client).BrokerMetadata(ctx)
			}
			answers <- answer{broker, err}
		})
	}
	var first error
	for range w.brokers {
		a := <-answers
		if a.err == nil {
			return a.broker, nil
		}
		first = cmp.Or(first, a.err)
	}
	return "", first
}

func (w *writer) describeTopic(create bool) error {
	// Retrying is left to the caller, who can meanwhile say what is wrong.
	client, err := kgo.NewClient(append(w.connection,
		kgo.RequestRetries(len(w.brokers)), kgo.MetadataMinAge(metadataAge), kgo.RequestTimeoutOverhead(longestRequest))...)
	if err != nil {
		return err
	}
	defer client.Close()
	admin := kadm.NewClient(client)
	detail, cluster, err := w.describe(w.ctx, client)
	if errors.Is(err, kerr.UnknownTopicOrPartition) && create {
		if err := w.create(admin); err != nil {
			return fmt.Errorf("creating it: %w", err)
		}
		// Brokers learn of a new topic a moment later.
		for detail, cluster, err = w.describe(w.ctx, client); kerr.IsRetriable(err) && wait.Sleep(w.ctx, metadataAge); {
			detail, cluster, err = w.describe(w.ctx, client)
		}
	}
	if err != nil {
		return err
	}
	w.description = description{topicID: detail.ID, cluster: cluster, allPartitions: len(detail.Partitions)}
	w.deadline.Reset(w.timeout)
	return w.readLimit(admin)
}

// describe asks a broker, and never a cache. It gives only the topic's id and its partitions' leaders.
func (k *kafka) describe(ctx context.Context, broker kmsg.Requestor) (detail kadm.TopicDetail, cluster string, _ error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &k.topic}}
	response, err := request.RequestWith(ctx, broker)
	if err != nil {
		return detail, "", err
	}
	if len(response.Topics) != 1 {
		return detail, "", kerr.UnknownTopicOrPartition
	}
	topic := response.Topics[0]
	detail = kadm.TopicDetail{ID: topic.TopicID, Partitions: kadm.PartitionDetails{}}
	for _, partition := range topic.Partitions {
		detail.Partitions[partition.Partition] = kadm.PartitionDetail{Leader: partition.Leader}
	}
	return detail, *cmp.Or(response.ClusterID, new("")), kerr.ErrorForCode(topic.ErrorCode)
}

// create makes a topic for Debezium's encoding a compacted one. Its readers take no notices, so a clear reaches only the keys
// that the topic still has. Every record stays for as long as the brokers' retention would have kept it, and each key's last for good.
// That includes a tombstone, or a reader who is further behind would miss the delete, and get no error.
func (w *writer) create(admin *kadm.Client) error {
	var settings map[string]*string
	if w.encoding.Debezium {
		// Whatever fails here fails again below.
		tried, _ := admin.ValidateCreateTopics(w.ctx, int32(w.partitions), int16(w.replicas), nil, w.topic)
		millis := func(name string, fallback int64) int64 {
			setting := tried[w.topic].Configs[name]
			switch value, err := strconv.ParseInt(setting.MaybeValue(), 10, 64); {
			case err != nil:
				return fallback
			case value < 0:
				return math.MaxInt64
			default:
				return value
			}
		}
		lag := min(millis("retention.ms", defaultRetention.Milliseconds()), millis("max.compaction.lag.ms", math.MaxInt64))
		settings = map[string]*string{
			"cleanup.policy": new("compact"), "min.compaction.lag.ms": new(fmt.Sprint(lag)), "delete.retention.ms": new(fmt.Sprint(tombstoneRetention.Milliseconds())),
		}
	}
	created, err := admin.CreateTopic(w.ctx, int32(w.partitions), int16(w.replicas), settings, w.topic)
	if errors.Is(err, kerr.TopicAlreadyExists) {
		return nil
	}
	if err != nil && created.ErrMessage != "" {
		return fmt.Errorf("%w %s", err, created.ErrMessage)
	}
	return err
}

func (w *writer) readLimit(admin *kadm.Client) error {
	described, err := admin.DescribeTopicConfigs(w.ctx, w.topic)
	if _, denied := errors.AsType[*kadm.AuthError](err); denied {
		return nil
	}
	for _, resource := range described {
		for _, config := range resource.Configs {
			if config.Key == "max.message.bytes" {
				w.topicLimit, _ = strconv.Atoi(config.MaybeValue()) // One that cannot be read is learned.
			}
		}
	}
	return err
}
