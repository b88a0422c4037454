package tables

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kmsg"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// numbered returns SQL that gives the rows from one id to another the value of an expression.
func numbered(table string, from, to int, value string) string {
	return fmt.Sprintf(`REPLACE %s WITH RECURSIVE r (i) AS (SELECT %d UNION ALL SELECT i + 1 FROM r WHERE i < %d)
		SELECT i, %s FROM r;`, table, from, to, value)
}

func TestCopiesStayRightWhileTheBrokerCompacts(t *testing.T) {
	t.Parallel()
	k := startTopicsOn(t, startBrokersWith(t, kafkaserver.Config{Settings: map[string]string{
		"log.roll.ms": "100", "log.cleaner.backoff.ms": "100", "log.cleaner.min.cleanable.ratio": "0",
		"log.retention.ms": "1", // The sink's topics are not compacted for as long as others would be kept.
	}}))
	s := k.createDatabase(t, "shop")
	s.run("CREATE TABLE a (id INT PRIMARY KEY, n INT); CREATE TABLE b LIKE a; CREATE TABLE busy LIKE a")
	names := []string{"canal", "debezium"}
	k.create(s, "canal", "all")
	k.create(s, "debezium", "all?protocol=debezium")
	round := 0
	// compact writes until the first version of some row has gone from every topic. Only a write ends a segment.
	compact := func() {
		round++
		first := fmt.Sprint(round, "00700")
		s.run(numbered("busy", 1, 30, first))
		for _, name := range names {
			k.awaitSink(t, name, s.landed())
		}
		s.run("UPDATE busy SET n = 0")
		await(t, "the topics are compacted", func() bool {
			s.run("UPDATE busy SET n = n + 1")
			k.mustEqual(s, names...)
			return t.Failed() || !strings.Contains(fmt.Sprint(k.records(t, "canal."), k.records(t, "debezium.")), first)
		})
	}
	for _, statements := range []string{
		numbered("a", 1, 40, "1") + numbered("b", 20, 60, "2") + "DELETE FROM a WHERE id < 5",
		"TRUNCATE a;" + numbered("a", 30, 50, "3") + "DELETE FROM b WHERE id > 55",
		"RENAME TABLE a TO aside, b TO a, aside TO b",
		"DROP TABLE b; ALTER TABLE a ADD m INT DEFAULT 7",
	} {
		t.Log(statements)
		// A sink that starts again must find its register, and its rows, in what compaction has left.
		k.expect(t, "for name in canal debezium; do fairfeed subscription pause $name; fairfeed subscription resume $name; done")
		s.run(statements)
		compact()
	}
}

func TestASinkNeedsOnlyTheRightsThatTheManualLists(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	brokers := startBrokersWith(t, kafkaserver.Config{Passwords: map[string]string{"feed": "hunter2"}})
	secrets := t.TempDir()
	check(t, os.WriteFile(filepath.Join(secrets, "kafka"), []byte("hunter2"), 0o600))
	k := topics{startLab(t, "--set", fmt.Sprintf("pullers.flags=[--sink-secrets, %s]", secrets)).addFront(t), brokers}
	s := k.createDatabase(t, "shop")
	s.run("CREATE TABLE a (id INT PRIMARY KEY, n INT);" + numbered("a", 1, 40, "1"))
	rule := func(operations ...kadm.ACLOperation) *kadm.ACLBuilder {
		return kadm.NewACLs().ResourcePatternType(kadm.ACLPatternPrefixed).Operations(operations...)
	}
	add := func(rules *kadm.ACLBuilder) {
		for _, added := range must(k.kafka.Admin.CreateACLs(t.Context(), rules)) {
			check(t, added.Err)
		}
	}
	const rest = "{table}?name-prefix=team-&sasl-mechanism=plain&sasl-user=feed&sasl-password=secret:kafka"
	create := "fairfeed subscription create team --table 'shop.*' --sink " + k.uri("team."+rest)
	k.expect(t, "! "+create, "AUTHORIZATION_FAILED")

	add(rule(kadm.OpWrite, kadm.OpRead, kadm.OpDescribe, kadm.OpCreate).Topics("team").Allow("User:feed"))
	add(rule(kadm.OpWrite, kadm.OpDescribe).TransactionalIDs("team").Allow("User:feed"))
	k.expect(t, "until "+create+"; do sleep 0.2; done") // A broker learns of a right a moment later.
	k.mustEqual(s, "team")
	s.run("TRUNCATE a; CREATE TABLE b LIKE a;" + numbered("a", 30, 50, "2") + numbered("b", 1, 9, "3"))
	k.mustEqual(s, "team")

	t.Log("a right is taken away, and given back")
	denial := rule(kadm.OpWrite).Topics("team.a").Deny("User:feed").DenyHosts("*")
	add(denial)
	await(t, "the status names the missing right", func() bool {
		s.run("UPDATE a SET n = n + 1; UPDATE b SET n = n + 1")
		sub := must(k.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "team"}))
		return strings.Contains(sub.Parts[0].Sink.GetLastError(), "TOPIC_AUTHORIZATION_FAILED")
	})
	must(k.kafka.Admin.DeleteACLs(t.Context(), denial))
	k.mustEqual(s, "team")
}

// A broker enforces a quota by muting the connection, here for longer than the sink gives a transaction.
func TestASinkGetsThroughTheBrokersQuotas(t *testing.T) {
	t.Parallel()
	k := startTopicsOn(t, startBrokersWith(t, kafkaserver.Config{Settings: map[string]string{"quota.window.num": "2"}}))
	const bytesPerSecond = 150_000
	for _, altered := range must(k.kafka.Admin.AlterClientQuotas(t.Context(), []kadm.AlterClientQuotaEntry{{
		Entity: kadm.ClientQuotaEntity{{Type: "client-id", Name: new("fairfeed")}},
		Ops: []kadm.AlterClientQuotaOp{
			{Key: "producer_byte_rate", Value: bytesPerSecond}, {Key: "consumer_byte_rate", Value: bytesPerSecond},
		},
	}})) {
		check(t, altered.Err)
	}
	s := k.createDatabase(t, "shop")
	s.run("CREATE TABLE a (id INT PRIMARY KEY, note TEXT);" + numbered("a", 1, 900, "REPEAT(MD5(i), 20)"))
	k.create(s, "slow", "{table}?compression=none&write-timeout=3s")
	k.mustEqual(s, "slow")
	s.run("TRUNCATE a;" + numbered("a", 890, 910, "'later'"))
	k.mustEqual(s, "slow")
}

func TestARestoredBrokerStopsTheSinkUntilItIsFilledAgain(t *testing.T) {
	t.Parallel()
	k := startTopicsOn(t, startFakeBrokers(t))
	s := k.createDatabase(t, "shop")
	s.run("CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)")
	k.create(s, "feed", "all?partition-num=1")
	k.mustEqual(s, "feed")
	k.expect(t, "fairfeed subscription pause feed && fairfeed subscription change feed --force --add-table 'other.*' --snapshot")
	var restored atomic.Bool
	restored.Store(true)
	k.fake.ControlKey(kmsg.ListOffsets.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		k.fake.KeepControl()
		topic, response := request.(*kmsg.ListOffsetsRequest).Topics[0].Topic, request.ResponseKind().(*kmsg.ListOffsetsResponse)
		response.Topics = []kmsg.ListOffsetsResponseTopic{{Topic: topic, Partitions: make([]kmsg.ListOffsetsResponseTopicPartition, 1)}}
		return response, nil, restored.Load() && topic == "feed.all"
	})
	k.expect(t, "fairfeed subscription resume feed")
	await(t, "the sink has stopped", func() bool {
		sub := must(k.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "feed"}))
		return sub.Parts[0].Sink.GetState() == fairfeedv1.SinkStatus_STOPPED && strings.Contains(sub.Parts[0].Sink.LastError, "has lost records")
	})
	k.expect(t, "fairfeed subscription export before.json && grep '\"ends\": \"[^\"]' before.json")
	k.expect(t, "fairfeed subscription pause feed && fairfeed subscription seek feed --force --to now --snapshot")
	k.expect(t, "fairfeed subscription export after.json && ! grep '\"ends\": \"[^\"]' after.json")
	restored.Store(false)
	k.expect(t, "fairfeed subscription resume feed")
	s.run("INSERT t VALUES (2)")
	k.mustEqual(s, "feed")
}
