package sinks

import (
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kversion"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

func startTopics(t *testing.T) (*rig, *brokers) {
	t.Parallel()
	if !have(t, "kcat", kafkaserver.Program) {
		t.Skip("kcat is not installed")
	}
	r := startQuietRig(t)
	return r, startKafka(r, direct)
}

func TestEachKeyOfATopicHasOneOwner(t *testing.T) {
	r, kafka := startTopics(t)
	uri := kafka.uri("shared", quickFiles)
	r.put("moved/1", "v")
	r.create("former", uri, "--prefix", "moved/")
	r.create("heir", uri)
	r.create("apart", kafka.uri("apart", quickFiles), "--prefix", "moved/")
	r.awaitDelivery("former", "heir", "apart")
	add := []string{"subscription", "change", "heir", "--add-prefix", "moved/", "--timeout", "1m"}
	const overlap = `subscription "former" delivers the keys from "moved/"`
	r.fails(overlap, add...)
	r.fails(overlap, "subscription", "create", "third", "--prefix", "moved/", "--sink", uri)
	r.fails(overlap, "subscription", "update", "apart", "--sink", uri)

	r.run("subscription", "pause", "former")
	r.awaitStopped("former")
	r.run("subscription", "change", "former", "--remove-prefix", "moved/", "--force")
	r.fails(`subscription "former" has yet to delete its rows`, add...)
	r.run("subscription", "resume", "former")
	r.awaitDelivery("former")
	r.run(add...)
	r.awaitDelivery("former", "heir")
	expectCopy(t, kafka, "shared", table{"moved/1": "v"})
}

func TestAPausedSinkKeepsNoOtherKeysOutOfItsTopic(t *testing.T) {
	r, kafka := startTopics(t)
	uri := kafka.uri("shared", quickFiles)
	r.put("paused/1", "v")
	r.put("newcomer/1", "v")
	r.create("paused", kafka.uri("earlier", quickFiles))
	r.awaitDelivery("paused")
	r.run("subscription", "pause", "paused")
	r.awaitStopped("paused")
	r.run("subscription", "update", "paused", "--sink", uri)
	r.create("newcomer", uri)
	r.awaitDelivery("newcomer")
	r.run("subscription", "resume", "paused")
	r.awaitDelivery("paused")
	expectCopy(t, kafka, "shared", table{"paused/1": "v", "newcomer/1": "v"})
}

func TestAReturnToATopicInAnotherShapeIsRefused(t *testing.T) {
	r, kafka := startTopics(t)
	r.create("shop", kafka.uri("first", quickFiles))
	r.awaitDelivery("shop")
	r.run("subscription", "update", "shop", "--sink", kafka.uri("second", quickFiles))
	r.awaitDelivery("shop")
	r.fails("could not tell them", "subscription", "update", "shop", "--sink", kafka.uri("first", quickFiles+"&value-format=base64"))
	r.run("subscription", "update", "shop", "--sink", kafka.uri("first", quickFiles))
	r.awaitDelivery("shop")
}

func TestATopicWithNoIDThatIsMadeAgainIsFilledByAnUpdate(t *testing.T) {
	t.Parallel()
	if !have(t, "kcat") {
		t.Skip("kcat is not installed")
	}
	r, cluster := startQuietRig(t), kfake.MustCluster(kfake.MaxVersions(kversion.FromString("v2.7")))
	t.Cleanup(cluster.Close)
	kafka := newBrokers(r, cluster.ListenAddrs()[:1])
	uri := kafka.uri("shop", quickFiles+"&watermarks=true")
	r.put("shop/1", "v")
	r.create("shop", uri)
	r.awaitDelivery("shop")
	check(errors.Join(cluster.DeleteTopic("shop"), cluster.CreateTopic("shop", partitions, nil)))
	r.awaitReason("shop", fairfeedv1.Subscription_RUNNING, "finds another of that name")
	if got := kafka.deliveries("shop"); len(got) > 0 {
		t.Errorf("the new topic has %v", got)
	}
	r.run("subscription", "update", "shop", "--sink", uri)
	r.awaitDelivery("shop")
	expectCopy(t, kafka, "shop", table{"shop/1": "v"})
}

func TestASuccessorKeepsItsTopicsSchemaNameAcrossARestartAndAnImport(t *testing.T) {
	r, kafka := startTopics(t)
	uri, backup := kafka.uri("shop", quickFiles+"&protocol=debezium&schemas=true"), filepath.Join(t.TempDir(), "backup.json")
	r.put("first/1", "v")
	r.create("first", uri)
	r.awaitDelivery("first")
	r.run("subscription", "delete", "first", "--force")
	r.create("second", uri, "--prefix", "first/")
	r.awaitDelivery("second")
	r.run("subscription", "export", backup)
	r.run("subscription", "delete", "second", "--force")
	r.run("subscription", "import", backup)
	r.put("second/1", "v")
	r.awaitDelivery("second")
	names := string(must(exec.Command("kcat", "-C", "-b", kafka.address, "-t", "shop", "-e", "-q", "-X", "isolation.level=read_committed", "-f", `%k\n`).Output()))
	if !strings.Contains(names, "second/1") || strings.Contains(names, "second.Key") {
		t.Errorf("the records' keys are\n%s", names)
	}
}

func TestASinkStopsAtAnotherNamesRowsOfKeysThatAreAddedWithNoScan(t *testing.T) {
	r, kafka := startTopics(t)
	uri := kafka.uri("shop", quickFiles+"&protocol=debezium&schemas=true&readers=events")
	r.put("first/1", "v")
	r.create("first", uri)
	r.create("second", uri)
	r.awaitDelivery("first", "second")
	r.run("subscription", "delete", "first", "--force")
	r.run("subscription", "change", "second", "--add-prefix", "unused/", "--changes-only")
	r.awaitDelivery("second")
	r.run("subscription", "change", "second", "--add-prefix", "first/", "--changes-only")
	r.awaitReason("second", fairfeedv1.Subscription_FAILED, "several schemas' names")
	r.run("subscription", "seek", "second", "--to", "now", "--snapshot=rolling", "--force")
	r.awaitDelivery("second")
	read := exec.Command("kcat", "-C", "-b", kafka.address, "-t", "shop", "-e", "-q", "-X", "isolation.level=read_committed", "-f", `%S %k\n`)
	sizes := map[string]string{}
	for line := range strings.Lines(string(must(read.Output()))) {
		size, key, _ := strings.Cut(line, " ")
		sizes[key] = size
	}
	maps.DeleteFunc(sizes, func(_, size string) bool { return size == "-1" })
	if live := fmt.Sprint(sizes); len(sizes) != 1 || !strings.Contains(live, "second.Key") {
		t.Errorf("compaction leaves %s", live)
	}
}
