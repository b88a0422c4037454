package tables

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	driver "github.com/go-sql-driver/mysql"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"
)

// topics is a front whose tables go to Kafka. Each subscription's topics begin with its name and a dot.
type topics struct {
	*front
	*brokers
}

func startTopics(t *testing.T) topics { return startTopicsOn(t, startBrokers(t)) }

func startTopicsOn(t *testing.T, brokers *brokers) topics {
	return topics{startFront(t, "--row-format", "mixed"), brokers}
}

func (k topics) create(s *session, name, rest string, flags ...string) {
	s.t.Helper()
	k.expect(s.t, fmt.Sprintf("fairfeed subscription create %s --timeout 2m --table '%s.*' --sink %s %s", name, quote(s.database), k.uri(name+"."+rest), strings.Join(flags, " ")))
}

func (k topics) mustEqual(s *session, names ...string) {
	s.t.Helper()
	for _, name := range names {
		k.awaitSink(s.t, name, s.landed())
		compareLines(s.t, name, canalCopy(s.t, k.records(s.t, name+".")), s.canalRows())
	}
}

// Only the files of SQL that would meet a default stop are played without it.
var (
	flagsForFile = map[string]string{"other-databases": "--renames=drop"}
	replacesKeys = []string{"added-defaults", "key-gained-later", "odd-keys", "other-databases", "other-ddl"}
)

func TestTopicsEqualMySQLsOwnSelect(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	var playing errgroup.Group
	playing.SetLimit(8)
	for i, file := range must(filepath.Glob(*sqlFiles)) {
		name := strings.TrimSuffix(filepath.Base(file), ".sql")
		playing.Go(func() error {
			t.Run(name, func(t *testing.T) {
				s := k.createDatabase(t, name)
				rest := []string{"all", "{schema}.{table}"}[i%2] + "?protocol=canal-json"
				if slices.Contains(replacesKeys, name) {
					rest += "&replaced-key=broadcast"
				}
				k.create(s, name, rest, flagsForFile[name])
				for paragraph := range strings.SplitSeq(string(must(os.ReadFile(file))), "\n\n") {
					t.Logf("playing %.60q", paragraph)
					s.run(paragraph)
					k.mustEqual(s, name)
				}
				k.expect(t, "fairfeed subscription delete --force "+name)
			})
			return nil
		})
	}
	check(t, playing.Wait())
}

func TestTopicsEqualMySQLAfterRandomSQLAndFailures(t *testing.T) {
	t.Parallel()
	const betweenComparisons, betweenFailures = 50, 20
	k := startTopicsOn(t, startFakeBrokers(t))
	s, random := k.createDatabase(t, "shop"), rand.New(rand.NewPCG(*seed, 1))
	s.run("CREATE DATABASE elsewhere; SET sql_mode = ''")
	s.run("CREATE TABLE t (id INT PRIMARY KEY, a INT) SELECT 1 AS id; CREATE TABLE u SELECT * FROM t; CREATE TABLE elsewhere.v LIKE t")
	k.create(s, "each", "{table}?replaced-key=broadcast", "--renames=drop")
	k.create(s, "one", "topic?replaced-key=broadcast", "--renames=drop")
	k.create(s, "hashed", "{table}?replaced-key=broadcast&partition=index-value&matcher.1=*.u&partition.1=table", "--renames=drop")
	for i := 1; i <= *statements && !t.Failed(); i++ {
		statement := expand("{statement}", random)
		_, err := s.conn.ExecContext(t.Context(), statement)
		if t.Logf("%s -- %v", statement, err); err != nil && !errors.As(err, new(*driver.MySQLError)) {
			t.FailNow()
		}
		if s.run("COMMIT"); i%betweenFailures == 0 {
			k.fake.Fault(kfake.Fault{Keys: []kmsg.Key{[]kmsg.Key{kmsg.Produce, kmsg.EndTxn}[random.IntN(2)]}, Err: kerr.InvalidTxnState, Count: 1})
		}
		if i%betweenComparisons == 0 {
			k.mustEqual(s, "each", "one", "hashed")
		}
	}
}

func TestTopicsStayRightThroughEveryOperation(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	for name, parts := range map[string]int{"whole": 1, "thirds": 3, "debezium": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topic := "{table}" + map[string]string{"debezium": "?protocol=debezium"}[name]
			s := k.createDatabase(t, name)
			fill := func(table string, from, to int) string {
				return fmt.Sprintf("REPLACE %s (id, n) WITH RECURSIVE r (i) AS (SELECT %d UNION ALL SELECT i + 1 FROM r WHERE i < %d) SELECT i, %[3]d FROM r;", table, from, to)
			}
			ask := func(verb, flags string) {
				k.expect(t, fmt.Sprint("fairfeed subscription --timeout 2m ", verb, " ", name, " ", flags))
			}
			step := func(what, statements string, requests ...[2]string) {
				t.Log(what)
				s.run(statements + "DO 0")
				s.landed()
				for _, request := range requests {
					ask(request[0], request[1])
				}
				k.mustEqual(s, name)
			}
			s.run("CREATE TABLE a (id INT PRIMARY KEY, n INT); CREATE TABLE b LIKE a; CREATE TABLE c LIKE a; ALTER TABLE c PARTITION BY HASH (id) PARTITIONS 2;" +
				fill("a", 1, 40) + fill("b", 20, 60) + fill("c", 1, 30))
			k.create(s, name, topic, fmt.Sprint("--parts ", parts))
			step("the snapshot", "")
			step("truncations", "TRUNCATE a; ALTER TABLE c TRUNCATE PARTITION p1;"+fill("a", 30, 50)+fill("c", 1, 5))
			step("a swap of names", "RENAME TABLE a TO aside, b TO a, aside TO b;"+fill("a", 1, 3))
			step("new columns and a wider key", "ALTER TABLE a ADD m INT DEFAULT 7; ALTER TABLE b MODIFY id BIGINT; DELETE FROM a WHERE id < 25;")
			if parts == 1 {
				s.run("CREATE TABLE loose (id INT, n INT, PRIMARY KEY (id) /*T![clustered_index] NONCLUSTERED */);" + fill("loose", 1, 9))
				k.runAhead(s, `UPDATE loose SET id = id + 1 ORDER BY id DESC; DELETE FROM loose WHERE id = 10; UPDATE loose SET id = 10 WHERE id = 2;
					DELETE FROM loose WHERE id = 9; UPDATE loose SET id = 9 WHERE id = 3; DELETE FROM loose WHERE id = 8; UPDATE loose SET id = 8 WHERE id = 4`)
				step("keys that move between row ids", "")
				s.run("DROP TABLE loose")
			}
			before := s.landed()
			step("more DDL", "CREATE TABLE d LIKE b; RENAME TABLE a TO e; TRUNCATE b;"+fill("d", 1, 9)+fill("b", 45, 55))
			step("a seek back over that", "", [2]string{"seek", fmt.Sprint("--force --to ", before)})

			ask("pause", "")
			step("a seek with a snapshot past DDL", "DROP TABLE d; RENAME TABLE e TO a; TRUNCATE b; DELETE FROM c WHERE id > 20;"+fill("b", 50, 70),
				[2]string{"seek", "--force --to now --snapshot"}, [2]string{"resume"})
			ask("pause", "")
			step("a rescan of changes that were skipped", "DELETE FROM c WHERE id > 10;",
				[2]string{"seek", "--force --to now"}, [2]string{"change", "--force --rescan-table " + name + ".c"}, [2]string{"resume"})
			step("other parts", "", [2]string{"change", "--force --snapshot --parts 2"})

			ask("change", "--force --remove-table "+name+".b")
			k.awaitSink(t, name, must(k.store.GetTimestamp(t.Context())))
			compareLines(t, "the removed table", canalCopy(t, k.records(t, name+".b")), nil)
			step("the table's return", "DELETE FROM b WHERE id > 60;", [2]string{"change", "--add-table " + name + ".b"})

			k.deleteTopic(t, name+".c")
			s.run(fill("c", 1, 2))
			k.expect(t, fmt.Sprintf("until fairfeed subscription describe %s | grep -q 'was deleted; to fill it again'; do sleep 0.2; done", name))
			step("a topic that was deleted", "", [2]string{"seek", "--force --to now --snapshot=rolling"})

			ask("delete", "--force")
			s.run("TRUNCATE a; DELETE FROM b WHERE id > 55;" + fill("a", 55, 65))
			s.landed()
			k.expect(t, fmt.Sprintf("fairfeed subscription create heir-%[1]s --timeout 2m --table '%[1]s.*' --sink %s", name, k.uri(name+"."+topic)))
			k.awaitSink(t, "heir-"+name, s.landed())
			compareLines(t, "the successor", canalCopy(t, k.records(t, name+".")), s.canalRows())
			k.expect(t, fmt.Sprintf("! fairfeed subscription create rival --timeout 2m --table '%s.a' --sink %s", name, k.uri(name+"."+topic)), "heir-"+name)
		})
	}
}

func TestNewTopicsTakeATableWhoseKeyWasReplaced(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	c := refillCase{k, k.createDatabase(t, "shop")}
	c.run("CREATE TABLE a (id INT NOT NULL, n INT); INSERT a" + thirtyRows)
	k.create(c.session, "shop", "{table}")
	c.same()
	c.run("ALTER TABLE a ADD UNIQUE (id)")
	if stop := c.stopOrDelivery(); !strings.Contains(stop, "give it new topics") {
		t.Fatalf("it says %q", stop)
	}
	c.ask("pause", "")
	c.ask("update", "--sink "+k.uri("new.{table}"))
	c.ask("seek", "--force --to now --snapshot")
	c.ask("resume", "")
	k.awaitSink(t, "shop", must(k.store.GetTimestamp(t.Context())))
	records := k.records(t, "new.")
	if compareLines(t, "the new topic", canalCopy(t, records), c.canalRows()); len(records) != 30 {
		t.Errorf("30 rows took %d records", len(records))
	}
}
