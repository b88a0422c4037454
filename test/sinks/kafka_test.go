package sinks

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// brokersVariable makes the test's own program a Kafka cluster. It lists LISTEN=ADVERTISE for each broker.
const brokersVariable = "SINKS_TEST_BROKERS"

const partitions = 6

// serveKafka runs kfake, on files because it copies a log in memory whenever that grows.
// Each SIGUSR1 moves its leaders, and makes it report some appends as failed that were not.
func serveKafka(brokers []string) {
	upsets := make(chan os.Signal, 1)
	signal.Notify(upsets, syscall.SIGUSR1)
	cluster := kfake.MustCluster(kfake.NumBrokers(len(brokers)), kfake.DataDir(os.Args[1]), kfake.ListenFn(func(network, _ string) (net.Listener, error) {
		listen, advertise, _ := strings.Cut(brokers[0], "=")
		brokers = brokers[1:]
		return advertising{must(net.Listen(network, listen)), must(net.ResolveTCPAddr(network, advertise))}, nil
	}))
	fmt.Println("ready")
	for range upsets {
		cluster.ShufflePartitionLeaders()
		cluster.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Err: kerr.RequestTimedOut, Count: 5})
	}
}

type advertising struct {
	net.Listener
	address net.Addr
}

func (a advertising) Addr() net.Addr { return a.address }

// brokers is a cluster of Kafka. kcat reads it back, with librdkafka.
type brokers struct {
	address string
	// Only one of these is set.
	kafka *kafkaserver.Cluster
	fake  *child

	rig   *rig
	admin *kadm.Client
	// debezium has the topics that hold that encoding.
	debezium map[string]bool
}

// startKafka starts one real broker. The route gives the address at which others reach it.
func startKafka(r *rig, route func(string) string) *brokers {
	return startKafkaWith(r, kafkaserver.Config{Route: route})
}

func startKafkaWith(r *rig, config kafkaserver.Config) *brokers {
	cluster := kafkaserver.StartFor(r, config)
	b := newBrokers(r, cluster.Addrs)
	b.kafka = cluster
	return b
}

// startFakeKafka runs kfake in a process of its own, for the faults of upset, which a real broker cannot be made to show.
func startFakeKafka(r *rig, route func(string) string) *brokers {
	var pairs, advertised []string
	for range 3 {
		listen := proc.NewAddress()
		advertised = append(advertised, route(listen))
		pairs = append(pairs, listen+"="+advertised[len(advertised)-1])
	}
	process := r.spawn("kafka", []string{brokersVariable + "=" + strings.Join(pairs, " ")}, must(os.Executable()), r.TempDir())
	r.await("Kafka", func() bool { return strings.Contains(process.log(), "ready") })
	b := newBrokers(r, advertised)
	b.fake = process
	return b
}

func newBrokers(r *rig, addresses []string) *brokers {
	b := &brokers{rig: r, admin: must(kadm.NewOptClient(kgo.SeedBrokers(addresses...))), debezium: map[string]bool{}}
	b.address = strings.Join(addresses, ",")
	r.Cleanup(b.admin.Close)
	return b
}

func (b *brokers) uri(topic, params string) string {
	b.debezium[topic] = strings.Contains(params, "debezium")
	return fmt.Sprintf("kafka://%s/%s?partition-num=%d&%s", b.address, topic, partitions, params)
}

func (b *brokers) upset() { check(syscall.Kill(b.fake.pid, syscall.SIGUSR1)) }

// fail freezes the brokers, but kills the first of several real ones.
func (b *brokers) fail() func() {
	if b.fake != nil {
		b.upset()
		b.fake.process().Pause()
		return b.fake.process().Resume
	}
	if len(b.kafka.Addrs) == 1 {
		return b.kafka.Pause(0)
	}
	b.kafka.Kill(0)
	resumeSecond, resumeThird := b.kafka.Pause(1), b.kafka.Pause(2)
	return func() {
		resumeSecond()
		resumeThird()
		check(b.kafka.Restart(b.rig.Context(), 0))
	}
}

// message is a record as kcat prints it. A tombstone's value is nil.
type message struct {
	headers    map[string]string
	key, value []byte
}

// awaitReadable waits for the transactions that are open in a partition. Each hides what others have committed behind it.
func (b *brokers) awaitReadable(topic string, partition int) {
	offset := func(listed kadm.ListedOffsets, err error) (int64, bool) {
		at, found := listed.Lookup(topic, int32(partition))
		return at.Offset, err == nil && found && at.Err == nil
	}
	var end int64
	b.rig.await("the end of "+topic, func() (known bool) {
		end, known = offset(b.admin.ListEndOffsets(b.rig.Context(), topic))
		return known
	})
	b.rig.await("the open transactions of "+topic, func() bool {
		readable, known := offset(b.admin.ListCommittedOffsets(b.rig.Context(), topic))
		return known && readable >= end
	})
}

func (b *brokers) consume(topic string, partition int, visit func(message)) {
	b.awaitReadable(topic, partition)
	kcat := exec.Command("kcat", "-C", "-b", b.address, "-t", topic, "-p", strconv.Itoa(partition), "-o", "beginning", "-e", "-q",
		"-X", "isolation.level=read_committed", "-X", "fetch.wait.max.ms=10", "-f", `%K %S %h\n%k%s`)
	readOutput(kcat, func(out *bufio.Reader) {
		field := func(size string) []byte {
			if size == "-1" {
				return nil
			}
			data := make([]byte, must(strconv.Atoi(size)))
			must(io.ReadFull(out, data))
			return data
		}
		m := message{headers: map[string]string{}}
		for line, err := out.ReadString('\n'); err == nil; line, err = out.ReadString('\n') {
			words := strings.Fields(line)
			clear(m.headers)
			for header := range strings.SplitSeq(strings.Join(words[2:], " "), ",") {
				name, value, _ := strings.Cut(header, "=")
				m.headers[name] = value
			}
			m.key, m.value = field(words[0]), field(words[1])
			visit(m)
		}
	})
}

func (b *brokers) read(topic string, begin func() func(record)) {
	var reading sync.WaitGroup
	defer reading.Wait()
	for partition := range partitions {
		p := &partitionReader{debezium: b.debezium[topic], visit: begin()}
		reading.Go(func() { b.consume(topic, partition, p.take) })
	}
}

type partitionReader struct {
	debezium   bool
	visit      func(record)
	watermarks watermarks
	// deleted is the record key of a Debezium delete whose tombstone is still to come, for each such key.
	deleted [][]byte
}

func (p *partitionReader) take(m message) {
	r := record{op: m.headers["op"], key: m.key, value: m.value, commitTS: must(strconv.ParseUint(m.headers["commit_ts"], 10, 64))}
	switch {
	case r.op == "watermark" || r.op == "clear":
		n := parseChange(m.value).Message
		if !p.debezium {
			check(json.Unmarshal(m.value, &n))
		}
		p.watermarks.add(n)
		return
	case p.debezium && m.value == nil:
		i := slices.IndexFunc(p.deleted, func(key []byte) bool { return bytes.Equal(key, m.key) })
		p.deleted = slices.Delete(p.deleted, i, i+1) // It panics if no delete came first.
		return
	case p.debezium:
		r = p.open(m, r)
	case (m.value == nil) != (r.op == "delete"):
		panic(fmt.Sprintf("key %q: a %s with the value %q", m.key, r.op, m.value))
	}
	r.watermark = p.watermarks.lowest
	p.visit(r)
}

// open returns an envelope's change, which must agree with the record's key and headers.
func (p *partitionReader) open(m message, outer record) record {
	r := parseChange(m.value).record()
	if r.op != outer.op || r.commitTS != outer.commitTS || string(m.key) != `{"key":"`+string(r.key)+`"}` {
		panic(fmt.Sprintf("key %s with headers %v holds %s", m.key, m.headers, m.value))
	}
	if slices.ContainsFunc(p.deleted, func(key []byte) bool { return bytes.Equal(key, m.key) }) {
		panic(fmt.Sprintf("no tombstone followed the delete of %s", m.key))
	}
	if r.op == "delete" {
		p.deleted = append(p.deleted, m.key)
	}
	return r
}

// readOutput runs a program, which must succeed.
func readOutput(cmd *exec.Cmd, read func(*bufio.Reader)) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out := must(cmd.StdoutPipe())
	check(cmd.Start())
	read(bufio.NewReaderSize(out, 1<<20))
	if err := cmd.Wait(); err != nil {
		panic(fmt.Sprintf("%s: %v\n%s", cmd, err, &stderr))
	}
}
