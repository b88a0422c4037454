package kafka

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// The tests share one of Apache's brokers. kfake is for answers, versions and links that such a broker cannot be made to give.
var (
	brokerDir string
	broker    *kafkaserver.Cluster
	// Its cleaner is prompt, and takes only the topics that a test has given small segments.
	startBroker = sync.OnceValue(func() (err error) {
		if brokerDir, err = os.MkdirTemp("", "kafka-"); err == nil {
			broker, err = kafkaserver.Start(context.Background(), brokerDir, kafkaserver.Config{Settings: map[string]string{
				"log.cleaner.backoff.ms": "100", "auto.create.topics.enable": "false",
			}})
		}
		return err
	})
	fixtures atomic.Int32
)

func TestMain(m *testing.M) {
	if m.Run(); broker != nil {
		broker.Close()
	}
	_ = os.RemoveAll(brokerDir)
}

// fixture has its own topics and transactional ids, which begin with prefix. Its methods take names without that.
type fixture struct {
	*testing.T
	address, prefix string
	// orders is the whole name of the usual topic.
	orders string
	// fake is nil on the real broker.
	fake *kfake.Cluster
}

func fixtureAt(t *testing.T, address string) fixture {
	prefix := fmt.Sprint("f", fixtures.Add(1), "-")
	return fixture{T: t, address: address, prefix: prefix, orders: prefix + "orders"}
}

func onBroker(t *testing.T) fixture {
	testtool.Find(t, kafkaserver.Program)
	must(t, startBroker())
	return fixtureAt(t, broker.Addrs[0])
}

func newFixture(t *testing.T) fixture {
	t.Parallel()
	return onBroker(t)
}

func newFake(t *testing.T, options ...kfake.Opt) fixture {
	t.Parallel()
	cluster := kfake.MustCluster(options...)
	t.Cleanup(cluster.Close)
	f := fixtureAt(t, cluster.ListenAddrs()[0])
	f.fake = cluster
	return f
}

func (f fixture) sink(params string) destination.Destination { return f.tableSink("orders?" + params) }

func (f fixture) tableSink(rest string) destination.Destination {
	sink := sinktest.Parse(f, Parse, "kafka://"+f.address+"/"+f.prefix+rest+"&write-timeout=20s&name-prefix="+f.prefix).(*kafka)
	sink.partitions = 1
	return sink
}

func (f fixture) register(path string) string {
	return strings.TrimPrefix(registerName(f.prefix, f.prefix+path), f.prefix)
}

func (f fixture) client(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(f.address), kgo.MetadataMinAge(metadataAge))...)
	must(f, err)
	f.Cleanup(client.Close)
	return client
}

// await polls, since a broker learns of a change a moment after its controller has answered.
func (f fixture) await(done func() bool) error {
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	for !done() && wait.Sleep(ctx, 20*time.Millisecond) {
	}
	return ctx.Err()
}

func (f fixture) awaitPartitions(admin *kadm.Client, topic string, count int) error {
	return f.await(func() bool {
		ends, err := admin.ListEndOffsets(f.Context(), f.prefix+topic)
		if count == 0 {
			return errors.Is(ends.Error(), kerr.UnknownTopicOrPartition)
		}
		return err == nil && ends.Error() == nil && len(ends[f.prefix+topic]) == count
	})
}

func (f fixture) createTopic(topic string, partitions int, settings map[string]string) error {
	admin, configs := kadm.NewClient(f.client()), map[string]*string{}
	for name, value := range settings {
		configs[name] = &value
	}
	if _, err := admin.CreateTopic(f.Context(), int32(partitions), -1, configs, f.prefix+topic); err != nil {
		return err
	}
	return f.awaitPartitions(admin, topic, partitions)
}

func (f fixture) deleteTopic(topic string) error {
	admin := kadm.NewClient(f.client())
	if _, err := admin.DeleteTopic(f.Context(), f.prefix+topic); err != nil {
		return err
	}
	return f.awaitPartitions(admin, topic, 0)
}

func (f fixture) grow(topic string, partitions int) error {
	admin := kadm.NewClient(f.client())
	if _, err := admin.UpdatePartitions(f.Context(), partitions, f.prefix+topic); err != nil {
		return err
	}
	return f.awaitPartitions(admin, topic, partitions)
}

func (f fixture) alter(topic, name, value string) error {
	admin := kadm.NewClient(f.client())
	if _, err := admin.AlterTopicConfigs(f.Context(), []kadm.AlterConfig{{Name: name, Value: &value}}, f.prefix+topic); err != nil || f.fake != nil {
		return err
	}
	return f.await(func() bool { return f.settings(admin, topic)[name] == value })
}

func (f fixture) settings(admin *kadm.Client, topic string) map[string]string {
	described, err := admin.DescribeTopicConfigs(f.Context(), f.prefix+topic)
	must(f, err)
	all := map[string]string{}
	for _, config := range described[0].Configs {
		all[config.Key] = config.MaybeValue()
	}
	return all
}

// awaitMarkers is for a test that counts offsets. A broker answers a commit before it has written the marker.
func (f fixture) awaitMarkers(topic string) error {
	admin := kadm.NewClient(f.client())
	return f.await(func() bool {
		stable, _ := admin.ListCommittedOffsets(f.Context(), f.prefix+topic)
		ends, err := admin.ListEndOffsets(f.Context(), f.prefix+topic)
		return err == nil && stable[f.prefix+topic][0].Offset == ends[f.prefix+topic][0].Offset
	})
}

// expireBelow does to a topic's first partition what retention would, even if the topic is compacted.
func (f fixture) expireBelow(topic string, below int64) {
	admin := kadm.NewClient(f.client())
	policy := f.settings(admin, topic)["cleanup.policy"]
	must(f, f.awaitMarkers(topic), f.alter(topic, "cleanup.policy", "delete"), f.await(func() bool {
		var expired kadm.Offsets
		expired.AddOffset(f.prefix+topic, 0, below, -1)
		deleted, err := admin.DeleteRecords(f.Context(), expired)
		return err == nil && deleted.Error() == nil
	}), f.alter(topic, "cleanup.policy", policy))
}
