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
	"strconv"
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

	dir       string
	options   []kgo.Opt
	processes []*proc.Process
}

const superuser = "admin"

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
	}
	if c.Admin, err = kadm.NewOptClient(c.options...); err != nil {
		return nil, err
	}
	return c, c.awaitReady(ctx)
}

// configure chooses the addresses, and returns each broker's settings.
func (c *Cluster) configure(config Config) []map[string]string {
	replicas := min(len(c.processes), 3)
	copies, quorum := strconv.Itoa(replicas), strconv.Itoa(replicas/2+1)
	all, voters := make([]map[string]string, len(c.processes)), make([]string, len(c.processes))
	for id := range all {
		clients, peers, controller := proc.NewAddress(), proc.NewAddress(), proc.NewAddress()
		advertised := clients
		if config.Route != nil {
			advertised = config.Route(clients)
		}
		c.Addrs, voters[id] = append(c.Addrs, advertised), fmt.Sprint(id, "@", controller)
		all[id] = map[string]string{
			"node.id":                        strconv.Itoa(id),
			"process.roles":                  "broker,controller",
			"log.dirs":                       c.path(id, "data"),
			"listeners":                      fmt.Sprintf("CLIENTS://%s,PEERS://%s,CONTROLLER://%s", clients, peers, controller),
			"advertised.listeners":           fmt.Sprintf("CLIENTS://%s,PEERS://%s", advertised, peers),
			"listener.security.protocol.map": "CLIENTS:PLAINTEXT,PEERS:PLAINTEXT,CONTROLLER:PLAINTEXT",
			"inter.broker.listener.name":     "PEERS",
			"controller.listener.names":      "CONTROLLER",

			"default.replication.factor":               copies,
			"offsets.topic.replication.factor":         copies,
			"transaction.state.log.replication.factor": copies,
			"min.insync.replicas":                      quorum,
			"transaction.state.log.min.isr":            quorum,

			// These only save memory and time at the start.
			"offsets.topic.num.partitions":         "3",
			"transaction.state.log.num.partitions": "3",
			"log.cleaner.dedupe.buffer.size":       "16777216",
		}
	}
	for _, settings := range all {
		settings["controller.quorum.voters"] = strings.Join(voters, ",")
		if config.Passwords != nil {
			maps.Copy(settings, secured(config.Passwords))
		}
		maps.Copy(settings, config.Settings)
	}
	return all
}

// secured returns the settings for SASL and ACLs. The brokers call each other anonymously, on other ports.
func secured(passwords map[string]string) map[string]string {
	login := fmt.Sprintf("org.apache.kafka.common.security.plain.PlainLoginModule required user_%s=%[1]q", superuser)
	for user, password := range passwords {
		login += fmt.Sprintf(" user_%s=%q", user, password)
	}
	return map[string]string{
		"listener.security.protocol.map":                "CLIENTS:SASL_PLAINTEXT,PEERS:PLAINTEXT,CONTROLLER:PLAINTEXT",
		"listener.name.clients.sasl.enabled.mechanisms": "PLAIN",
		"listener.name.clients.plain.sasl.jaas.config":  login + ";",
		"authorizer.class.name":                         "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
		"super.users":                                   "User:ANONYMOUS;User:" + superuser,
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
	format := java(ctx, "kafka.tools.StorageTool", "format", "--cluster-id", c.id(), "--config", file)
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
func java(ctx context.Context, arguments ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, Program, arguments...)
	cmd.Env = append(os.Environ(), "KAFKA_HEAP_OPTS=-Xms64m -Xmx1g",
		"KAFKA_JVM_PERFORMANCE_OPTS=-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData")
	return cmd
}

func (c *Cluster) launch(id int) (err error) {
	broker := java(context.Background(), "kafka.Kafka", c.path(id, "properties"))
	c.processes[id], err = proc.StartLogged(broker, c.path(id, "log"))
	return err
}

// awaitReady returns once each broker answers, and lists all the others.
func (c *Cluster) awaitReady(ctx context.Context) error {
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

// Kill ends a broker with SIGKILL.
func (c *Cluster) Kill(id int) { c.processes[id].Kill() }

// Restart starts a killed broker on its disk, and returns once all the brokers are ready.
func (c *Cluster) Restart(ctx context.Context, id int) error {
	if err := c.launch(id); err != nil {
		return err
	}
	return c.awaitReady(ctx)
}

// Pause freezes a broker for a while.
func (c *Cluster) Pause(id int, d time.Duration) {
	c.processes[id].Pause()
	time.Sleep(d)
	c.processes[id].Resume()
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
