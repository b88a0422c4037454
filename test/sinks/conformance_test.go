package sinks

import (
	"bufio"
	"context"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// subject is one sink under test.
type subject struct {
	name, params string
	to           destination
	// once says that a reader sees no change twice.
	once bool
	// flags go to create.
	flags []string
}

// have reports whether tools are installed. Without them a subtest is skipped, or in CI fails.
func have(t *testing.T, tools ...string) (found bool) {
	t.Run("needs "+strings.Join(tools, " and "), func(t *testing.T) {
		for _, tool := range tools {
			testtool.Find(t, tool)
		}
		found = true
	})
	return found
}

// startDestinations returns a subject for each kind of sink and of encoding that this machine can read back.
func startDestinations(t *testing.T, r *rig) (subjects []subject, kafka *brokers) {
	const (
		files    = "key-format=text&flush-interval=300ms&file-size=16KiB"
		streamed = "key-format=text&watermarks=true"
		previous = "--previous-values"
	)
	hook := startReceiver(r, r.expose)
	subjects = []subject{{name: "webhook", to: hook, params: streamed + "&batch-rows=20&concurrency=4&timeout=3s", flags: []string{previous}}}
	if have(t, "kcat") {
		kafka = startFakeKafka(r, r.expose)
		subjects = append(subjects,
			subject{name: "kafka-raw", to: kafka, params: streamed + "&write-timeout=3s", flags: []string{"--snapshot"}},
			subject{name: "kafka-debezium", to: kafka, params: streamed + "&write-timeout=3s&protocol=debezium", flags: []string{previous}})
	}
	if have(t, "kcat", kafkaserver.Program) {
		three := startKafkaWith(r, kafkaserver.Config{Brokers: 3, Route: r.expose})
		subjects = append(subjects,
			subject{name: "real-kafka-raw", to: three, params: streamed + "&write-timeout=3s", flags: []string{"--snapshot"}},
			subject{name: "real-kafka-debezium", to: three, params: streamed + "&write-timeout=3s&protocol=debezium", flags: []string{previous}})
	}
	if have(t, "duckdb") {
		subjects = append(subjects, subject{name: "directory-ndjson", to: directory{r.fileDir}, params: files, once: true, flags: []string{"--snapshot"}})
	}
	if have(t, "duckdb", "minio") {
		subjects = append(subjects, subject{name: "s3-parquet", to: startMinIO(r, r.expose), params: files + "&format=parquet", once: true, flags: []string{previous}})
	}
	if db := startPostgres(r, r.expose); db != nil {
		subjects = append(subjects, subject{name: "postgres-rolling", to: db, params: "key-format=text"}, subject{name: "postgres-exact", to: db, flags: []string{"--snapshot"}})
	}
	return subjects, kafka
}

// Every kind of sink goes through the same faults at once, and is held to the same audit.
func TestConformance(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", nil)
	// Two are pullers, so that the sinks lose their sources too.
	hosts := []*child{r.addHost(), r.addHost(), r.addHost("--sinks=only")}
	subjects, kafka := startDestinations(t, r)
	var names []string
	audits, releases := map[string]func(*testing.T){}, map[string]func(){}
	for _, s := range subjects {
		names = append(names, s.name)
		r.run(append([]string{"subscription", "create", s.name, "--range", "k..l", "--parts", "3", "--scan-rate", "100", "--sink", s.to.uri(s.name, s.params)}, s.flags...)...)
		releases[s.name] = holdSnapshot(r, s.name)
		audits[s.name] = beginAudit(r, s)
	}
	subjects[0].to.(*receiver).flaky.Store(true)
	spread := func() {
		t.Helper()
		for _, host := range hosts {
			r.awaitStatus("run on "+host.address, anyPart(func(s *fairfeedv1.SinkStatus) bool {
				return s.Runner == host.address && s.State == fairfeedv1.SinkStatus_DELIVERING
			}), names...)
		}
	}
	// without keeps a host away until others have delivered more of its parts than it could have had in hand.
	without := func(away func() (back func())) {
		t.Helper()
		back := away()
		r.awaitDelivery(names...)
		back()
		spread()
		r.awaitDelivery(names...)
		if kafka != nil {
			kafka.upset()
		}
	}

	t.Log("a process is killed in the middle of the snapshot")
	spread()
	r.awaitStatus("be part-way through its snapshot", func(sub *fairfeedv1.Subscription) bool { return sub.Scan.GetShardsDone() > 0 }, names...)
	without(func() func() {
		hosts[0].process().Kill()
		for _, name := range names {
			releases[name]()
		}
		return hosts[0].start
	})
	for _, host := range hosts[1:] {
		t.Log("a process is frozen, and then cut off:", host.address)
		without(func() func() {
			host.process().Pause()
			return host.process().Resume
		})
		without(func() func() { return r.cutOff(host) })
	}
	t.Log("a process leaves")
	without(func() func() {
		hosts[2].process().Terminate()
		<-hosts[2].process().Done()
		return hosts[2].start
	})
	t.Log("the destinations fail, and meanwhile a process is killed")
	failDestinations(r, subjects, func() {
		hosts[2].process().Kill()
		hosts[2].start()
	})
	r.awaitDelivery(names...)

	for _, s := range subjects {
		t.Run(s.name, audits[s.name])
	}
	if kafka != nil {
		t.Run("Java's partitioner", func(t *testing.T) { comparePartitioners(t, kafka, "kafka-raw") })
	}
}

// holdSnapshot keeps a snapshot of 100 rows a second from ending before release, however long the other sinks take to
// begin theirs. It leaves the first third alone, which is all that the test needs on an idle machine.
func holdSnapshot(r *rig, name string) (release func()) {
	ctx, stop := context.WithCancel(r.Context())
	var holding sync.WaitGroup
	holding.Go(func() {
		for delay := 13 * time.Second; wait.Sleep(ctx, delay); delay = 500 * time.Millisecond {
			sub, err := r.tryDescribe(name)
			rate := uint64(10)
			if sub.GetScan().GetShardsDone() > 0 {
				rate = 1
			}
			if err == nil && sub.Spec.ScanRowsPerSecond > rate {
				// One that fails is repeated. It is not cancelled, or it might take effect after the release.
				_, _ = r.api.UpdateSubscription(r.Context(), &fairfeedv1.UpdateSubscriptionRequest{Name: name, ScanRowsPerSecond: &rate})
			}
		}
	})
	r.Cleanup(holding.Wait)
	return func() {
		stop()
		holding.Wait()
		r.run("subscription", "update", name, "--scan-rate", "0")
	}
}

// failDestinations breaks them all until every sink says so, and until a subscription without one has gone on.
func failDestinations(r *rig, subjects []subject, meanwhile func()) {
	heals := map[destination]func(){}
	for _, s := range subjects {
		if heals[s.to] == nil {
			heals[s.to] = s.to.fail()
		}
	}
	for _, s := range subjects {
		r.awaitStatus("report its failure", func(sub *fairfeedv1.Subscription) bool {
			return strings.Contains(sub.StateReason, "sink is retrying: ")
		}, s.name)
	}
	meanwhile()
	r.awaitDelivery("bystander")
	for _, heal := range heals {
		heal()
	}
}

// beginAudit returns the test that judges a subject in the end. A table keeps no history, so it is also read all along.
func beginAudit(r *rig, s subject) func(*testing.T) {
	if db, isTable := s.to.(*database); isTable {
		return db.keepComparing(s.name)
	}
	return func(t *testing.T) { auditSubject(t, r, s) }
}

func auditSubject(t *testing.T, r *rig, s subject) {
	r.run("subscription", "pause", s.name)
	r.awaitStopped(s.name)
	sub := r.describe(s.name)
	a := &audit{truth: r.truth, start: sub.StartTs, end: sub.CheckpointTs, once: s.once, previous: sub.Spec.PreviousValues, keys: map[string]*keyAudit{}}
	a.rolling = sub.Spec.Start == fairfeedv1.SubscriptionSpec_ROLLING
	s.to.read(s.name, a.begin)
	a.finish()
	t.Logf("%d records, of which %d repeat a change", a.records, a.repeats)
	if len(a.faults) > 0 {
		t.Errorf("%d faults:\n%s", len(a.faults), strings.Join(a.faults[:min(len(a.faults), 10)], "\n"))
	}
}

// comparePartitioners has librdkafka's copy of Java's partitioner place a topic's keys again.
func comparePartitioners(t *testing.T, kafka *brokers, topic string) {
	ours := map[string]int{}
	var lines strings.Builder
	for partition := range partitions {
		kafka.consume(topic, partition, func(m message) {
			if m.headers["op"] == "snapshot" {
				ours[string(m.key)] = partition
				lines.WriteString(string(m.key) + "=librdkafka\n")
			}
		})
	}
	keys, again := len(ours), topic+"-again"
	must(kafka.admin.CreateTopic(t.Context(), partitions, -1, nil, again))
	produce := exec.Command("kcat", "-P", "-b", kafka.address, "-t", again, "-K", "=", "-X", "partitioner=murmur2_random")
	produce.Stdin = strings.NewReader(lines.String())
	readOutput(produce, func(*bufio.Reader) {})
	for partition := range partitions {
		kafka.consume(again, partition, func(m message) {
			if string(m.value) == "librdkafka" && ours[string(m.key)] == partition {
				delete(ours, string(m.key))
			}
		})
	}
	if keys == 0 || len(ours) > 0 {
		t.Errorf("librdkafka puts %d of %d keys in other partitions", len(ours), keys)
	}
}
