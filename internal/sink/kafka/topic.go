package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	// metadataAge is how soon the client asks again after a leader has moved, or for a new topic.
	metadataAge = 100 * time.Millisecond
	// topicsPerRequest keeps each request about many topics within the writer's deadline.
	topicsPerRequest = 100
)

// description is what a producer must know of a topic.
type description struct {
	name string
	// topicID changes when the topic is made again. Brokers before Kafka 2.8 have none, and it is then zero.
	topicID kadm.TopicID
	cluster string
	// allPartitions is 0 if there is no such topic.
	allPartitions int
	leaders       map[int32]int32
	// leaderEpochs rise with each election.
	leaderEpochs map[int32]int32
	// topicLimit is its max.message.bytes, or 0 if the user may not read that.
	topicLimit int
	// policy and deleteRetention are its cleanup.policy and delete.retention.ms, or likewise empty.
	policy, deleteRetention string
	// inUse says that the writer may produce to it, and checked is when recheck last looked at it.
	inUse   bool
	checked time.Time
}

// refusedName says that Kafka will have no topic of some name.
type refusedName struct {
	error
	name string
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
	w.name = w.topic
	w.topics = map[string]*description{w.topic: &w.description}
	return w.findTopics(client, create, &w.description)
}

// findTopics brings descriptions up to date, with their limits. It fails for a topic that is missing, unless it may create that.
func (w *writer) findTopics(client *kgo.Client, create bool, topics ...*description) error {
	admin := kadm.NewClient(client)
	for some := range slices.Chunk(topics, topicsPerRequest) {
		err := describe(w.ctx, client, some...)
		if errors.Is(err, kerr.UnknownTopicOrPartition) && create {
			if w.env.Dry {
				return uncreated{some[0].name, some[0].cluster}
			}
			if err := w.createAll(admin, namesOf(slices.DeleteFunc(slices.Clone(some), (*description).exists))); err != nil {
				return err
			}
			// Brokers learn of a new topic a moment later.
			for err = describe(w.ctx, client, some...); kerr.IsRetriable(err) && wait.Sleep(w.ctx, metadataAge); {
				err = describe(w.ctx, client, some...)
			}
		}
		if err != nil {
			return err
		}
		w.deadline.Reset(w.timeout)
		if err := w.readLimits(w.ctx, admin, namesOf(some)...); err != nil {
			return err
		}
		for _, topic := range some {
			topic.inUse = true
		}
		w.deadline.Reset(w.timeout)
	}
	return nil
}

func (d *description) exists() bool { return d.allPartitions > 0 }

func (d *description) hasID() bool { return d.topicID != kadm.TopicID{} }

func namesOf(topics []*description) []string {
	names := make([]string, len(topics))
	for i, topic := range topics {
		names[i] = topic.name
	}
	return names
}

// describe asks a broker, and never a cache. It fills in all but the limits, even if some topics are missing.
func describe(ctx context.Context, broker kmsg.Requestor, topics ...*description) error {
	request, byName := kmsg.NewPtrMetadataRequest(), map[string]*description{}
	for _, d := range topics {
		request.Topics, byName[d.name] = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &d.name}), d
	}
	response, err := request.RequestWith(ctx, broker)
	if err != nil {
		return err
	}
	if len(response.Topics) != len(topics) {
		return kerr.LeaderNotAvailable
	}
	for _, topic := range response.Topics {
		name := *cmp.Or(topic.Topic, new(""))
		d, failure := byName[name], kerr.ErrorForCode(topic.ErrorCode)
		if d == nil {
			return kerr.LeaderNotAvailable
		}
		if failure != nil {
			if err = fmt.Errorf("looking for %s: %w", name, failure); !errors.Is(failure, kerr.UnknownTopicOrPartition) {
				return err
			}
		}
		d.topicID, d.cluster, d.allPartitions, d.leaders = topic.TopicID, *cmp.Or(response.ClusterID, new("")), len(topic.Partitions), map[int32]int32{}
		d.leaderEpochs = map[int32]int32{}
		for _, partition := range topic.Partitions {
			d.leaders[partition.Partition], d.leaderEpochs[partition.Partition] = partition.Leader, partition.LeaderEpoch
		}
	}
	return err
}

func (w *writer) readLimits(ctx context.Context, admin *kadm.Client, names ...string) error {
	described, err := admin.DescribeTopicConfigs(ctx, names...)
	if _, denied := errors.AsType[*kadm.AuthError](err); denied {
		w.unreadSettings.Do(func() {
			slog.Warn("a Kafka sink may not describe its topics' settings, so it cannot tell whether retention would hide deletes "+
				"from readers; allow its user DescribeConfigs", "subscription", w.part.Name, "topic", names[0])
		})
		return nil
	}
	for _, resource := range described {
		for _, config := range resource.Configs {
			switch topic := w.topics[resource.Name]; {
			case topic == nil:
			case config.Key == "max.message.bytes":
				topic.topicLimit, _ = strconv.Atoi(config.MaybeValue()) // One that cannot be read is learned.
				w.leastLimit = min(cmp.Or(w.leastLimit, topic.topicLimit), cmp.Or(topic.topicLimit, w.leastLimit))
			case config.Key == "cleanup.policy":
				topic.policy = config.MaybeValue()
			case config.Key == "delete.retention.ms":
				topic.deleteRetention = config.MaybeValue()
			}
		}
	}
	return err
}

// checkSettings refuses a topic that would drop, with no error, what the sink or its readers need.
func (w *writer) checkSettings(topic *description) error {
	isRegister := w.part.Tables && topic.name == w.topic
	switch millis, err := strconv.ParseInt(topic.deleteRetention, 10, 64); {
	case isRegister && strings.Contains(topic.policy, "delete"):
		return destination.Permanentf("retention would drop records from its register, topic %s; set cleanup.policy=compact there", topic.name)
	case isRegister, w.eventsOnly, w.part.Tables && !w.tombstones && w.registry == nil:
	case err == nil && millis < leastDeleteRetention.Milliseconds() && strings.Contains(topic.policy, "compact"):
		return destination.Permanentf("topic %s has delete.retention.ms=%d, so a reader who is further behind would miss deletes, and get no error; "+
			"set it well over your readers' longest absence, and to at least %d, or add readers=events to the URI if no reader keeps a copy",
			topic.name, millis, leastDeleteRetention.Milliseconds())
	}
	return nil
}
