// Package kafkaserver runs throwaway clusters of Apache Kafka, in KRaft mode on loopback.
// It needs Program on PATH, which Apache's archive has in bin. No broker outlives this process.
package kafkaserver

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/lab/proc"
)

// Program runs one of Kafka's classes.
const Program = "kafka-run-class.sh"

// Config is a cluster's shape. The zero value is one broker that lets anybody do anything.
type Config struct {
	// Brokers are controllers too. With three, topics have three replicas and need two.
	Brokers int
	// Settings override the brokers' own.
	Settings map[string]string
	// Passwords, by user, turn on SASL/PLAIN and ACLs. Only the cluster's Admin begins with any right.
	Passwords map[string]string
	// Route gives the address that a broker advertises in place of its own, such as a proxy's.
	Route func(address string) string
}

// Cluster is running brokers.
type Cluster struct {
	// Addrs has the address that each broker advertises, by its id.
	Addrs []string
	// Admin may do anything.
	Admin *kadm.Client
	// Properties sign librdkafka in as the Admin.
	Properties []string

	dir       string
	options   []kgo.Opt
	processes []*proc.Process
}

const (
	superuser = "admin"
	// patience only ends a hang.
	patience = 3 * time.Minute
)

// Start returns a cluster whose brokers are all ready. Their data and logs go in dir, which the caller removes.
func Start(ctx context.Context, dir string, config Config) (_ *Cluster, err error) {
	c := &Cluster{dir: dir, processes: make([]*proc.Process, max(config.Brokers, 1))}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	var starting errgroup.Group
	for id, settings := range c.configure(config) {
		starting.Go(func() error {
			if err := c.format(ctx, id, settings); err != nil {
				return err
			}
			return c.launch(id)
		})
	}
	if err := starting.Wait(); err != nil {
		return nil, err
	}
	c.options = []kgo.Opt{kgo.SeedBrokers(c.Addrs...), kgo.MetadataMinAge(50 * time.Millisecond)}
	if config.Passwords != nil {
		c.options = append(c.options, kgo.SASL(plain.Auth{User: superuser, Pass: superuser}.AsMechanism()))
		c.Properties = []string{
			"security.protocol=SASL_PLAINTEXT", "sasl.mechanism=PLAIN", "sasl.username=" + superuser, "sasl.password=" + superuser,
		}
	}
	if c.Admin, err = kadm.NewOptClient(c.options...); err != nil {
		return nil, err
	}
	if err := c.awaitReady(ctx); err != nil {
		return nil, err
	}
	return c, c.awaitCoordinator(ctx)
}

// awaitCoordinator has the brokers make their topic of transactions, which they otherwise do for the first sink.
func (c *Cluster) awaitCoordinator(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		client, err := c.Client(kgo.TransactionalID("first"))
		if err != nil {
			return err
		}
		_, _, err = client.ProducerID(ctx)
		if client.Close(); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (c *Cluster) path(id int, name string) string {
	return filepath.Join(c.dir, fmt.Sprint(id, ".", name))
}

func (c *Cluster) format(ctx context.Context, id int, settings map[string]string) error {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		fmt.Fprintf(&text, "%s=%s\n", name, settings[name])
	}
	file := c.path(id, "properties")
	if err := os.WriteFile(file, []byte(text.String()), 0o600); err != nil {
		return err
	}
	format := c.java(ctx, "kafka.tools.StorageTool", "format", "--cluster-id", c.id(), "--config", file)
	if output, err := format.CombinedOutput(); err != nil {
		return fmt.Errorf("formatting a broker's disk: %w: %s", err, output)
	}
	return nil
}

// id differs between clusters, as real ones' do.
func (c *Cluster) id() string {
	sum := sha256.Sum256([]byte(c.dir))
	return "k" + base64.RawURLEncoding.EncodeToString(sum[:16])[1:]
}

// java leaves out the optimizing compiler, which would cost a short test more than it saves.
func (c *Cluster) java(ctx context.Context, arguments ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, Program, arguments...)
	cmd.Dir = c.dir
	cmd.Env = append(cmd.Environ(), "KAFKA_HEAP_OPTS=-Xms64m -Xmx1g",
		"KAFKA_JVM_PERFORMANCE_OPTS=-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData")
	return cmd
}

func (c *Cluster) launch(id int) (err error) {
	broker := c.java(context.Background(), "kafka.Kafka", c.path(id, "properties"))
	c.processes[id], err = proc.StartLogged(broker, c.path(id, "log"))
	return err
}

// awaitReady returns once each broker answers, and lists all the others.
func (c *Cluster) awaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for id := 0; id < len(c.Addrs); {
		if c.isReady(ctx, id) {
			id++
			continue
		}
		if err := errors.Join(context.Cause(ctx), c.Err()); err != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

func (c *Cluster) isReady(ctx context.Context, id int) bool {
	client, err := c.Client(kgo.SeedBrokers(c.Addrs[id]), kgo.RequestRetries(0))
	if err != nil {
		return false
	}
	defer client.Close()
	listed, err := kadm.NewClient(client).BrokerMetadata(ctx)
	return err == nil && len(listed.Brokers) == len(c.Addrs)
}

// Client returns a new client that may do anything.
func (c *Cluster) Client(options ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(slices.Concat(c.options, options)...)
}

// AwaitMarkers returns once a reader of committed records can read all that the topics have now.
// A broker answers a commit before it has marked the partitions, so a reader that stops at the end could miss the last.
func (c *Cluster) AwaitMarkers(ctx context.Context, topics ...string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var ends kadm.ListedOffsets
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if ends == nil {
			if listed, err := c.Admin.ListEndOffsets(ctx, topics...); err == nil && listed.Error() == nil {
				ends = listed
			}
			continue
		}
		stable, err := c.Admin.ListCommittedOffsets(ctx, topics...)
		isReadable := err == nil
		ends.Each(func(end kadm.ListedOffset) {
			at, found := stable.Lookup(end.Topic, end.Partition)
			isReadable = isReadable && found && at.Err == nil && at.Offset >= end.Offset
		})
		if isReadable {
			return nil
		}
	}
	return fmt.Errorf("waiting for the open transactions of %v: %w", topics, context.Cause(ctx))
}

// AwaitReplicas returns once every replica is in sync, so that the cluster can lose another broker.
func (c *Cluster) AwaitReplicas(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		topics, err := c.Admin.ListTopicsWithInternal(ctx)
		isInSync := err == nil
		topics.EachPartition(func(p kadm.PartitionDetail) { isInSync = isInSync && len(p.ISR) == len(p.Replicas) })
		if isInSync {
			return nil
		}
	}
	return fmt.Errorf("waiting for the replicas: %w", context.Cause(ctx))
}

// PartitionDir returns the folder in which a broker keeps a partition.
func (c *Cluster) PartitionDir(id int, topic string, partition int32) string {
	return filepath.Join(c.path(id, "data"), fmt.Sprint(topic, "-", partition))
}

// Kill ends a broker with SIGKILL.
func (c *Cluster) Kill(id int) { c.processes[id].Kill() }

// Restart starts a killed broker on its disk, and returns once all the brokers are ready.
func (c *Cluster) Restart(ctx context.Context, id int) error {
	if err := c.launch(id); err != nil {
		return err
	}
	return c.awaitReady(ctx)
}

// Pause freezes a broker until resume is called.
func (c *Cluster) Pause(id int) (resume func()) {
	c.processes[id].Pause()
	return c.processes[id].Resume
}

// Err says why a broker has ended by itself, if one has.
func (c *Cluster) Err() error {
	for id, process := range c.processes {
		if err := process.Unprompted(); err != nil {
			return fmt.Errorf("broker %d ended with %w:\n%s", id, err, proc.LogTail(c.path(id, "log")))
		}
	}
	return nil
}

// Close kills the brokers.
func (c *Cluster) Close() {
	if c.Admin != nil {
		c.Admin.Close()
	}
	for _, process := range c.processes {
		if process != nil {
			process.Kill()
		}
	}
}
