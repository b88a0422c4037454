package tables

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// The oracle of these tests is a reader who has its copy from other topics, as after TiCDC, and goes on with the sink's.
// Whenever the sink has acknowledged all changes, that copy equals the database. A request may be refused and the
// sink may stop, but only with a remedy that works as it is printed. No old row comes before somebody has asked for it.

// takeover is a subscription with such a reader.
type takeover struct {
	refillCase
	earlier []kafkaRecord
	// checkpoint is where the reader's copy stands.
	checkpoint uint64
}

// readElsewhere fills a database, and the reader's copy of it.
func (k topics) readElsewhere(t *testing.T, name, rest, flags string) takeover {
	s := k.createDatabase(t, name)
	s.run("CREATE TABLE a (id INT PRIMARY KEY, n INT); INSERT a" + thirtyRows + `CREATE TABLE keyless SELECT * FROM a;
		CREATE TABLE b LIKE a; INSERT b SELECT * FROM a; CREATE TABLE c LIKE a; INSERT c SELECT * FROM a;
		CREATE TABLE p (id INT PRIMARY KEY, n INT) PARTITION BY RANGE (id)
			(PARTITION p0 VALUES LESS THAN (10), PARTITION p1 VALUES LESS THAN (20), PARTITION p2 VALUES LESS THAN (99));
		INSERT p SELECT * FROM a`)
	checkpoint := s.landed()
	k.create(s, "before-"+name, rest, flags)
	k.awaitSink(t, "before-"+name, checkpoint)
	k.expect(t, "fairfeed subscription delete --timeout 2m --force before-"+name)
	c := takeover{refillCase{k, s}, k.records(t, "before-"+name+"."), checkpoint}
	for i := range c.earlier {
		c.earlier[i].Topic = strings.TrimPrefix(c.earlier[i].Topic, "before-")
	}
	// The topics show some of these rows, and the store no longer shows others.
	s.run("UPDATE a SET n = 0 WHERE id < 4; DELETE FROM a WHERE id = 5; INSERT a VALUES (31, 31); UPDATE keyless SET n = 0 WHERE id < 4")
	return c
}

func (k topics) takeOver(t *testing.T, name, rest, flags string) takeover {
	c := k.readElsewhere(t, name, rest, flags)
	k.create(c.session, name, rest, flags, fmt.Sprint("--snapshot --start-ts ", c.checkpoint))
	k.awaitSink(t, name, c.landed())
	return c
}

// takeOverAsReleased begins with no scan, as only an earlier release's subscription can.
func (k topics) takeOverAsReleased(t *testing.T, name, rest, flags string) takeover {
	c := k.readElsewhere(t, name, rest, flags)
	k.expect(t, fmt.Sprintf("fairfeed subscription create %s --timeout 2m --table '%[1]s.*' --start-ts %d %s", name, c.checkpoint, flags))
	export := must(exportOf(t.Context(), k.api, name))
	c.ask("delete", "--force")
	exported := export.Subscriptions[0]
	export.FormatVersion, exported.UnseenRows, exported.Spec.Sink = 5, 0, strings.Trim(k.uri(name+"."+rest), "'")
	must(k.api.ImportSubscriptions(t.Context(), export))
	k.awaitSink(t, name, c.landed())
	return c
}

// has compares the copy with the database, and returns the records since the takeover.
func (c takeover) has(what string) []kafkaRecord {
	c.t.Helper()
	c.landed()
	c.awaitSink(c.t, c.database, must(c.store.GetTimestamp(c.t.Context())))
	records := c.records(c.t, c.database+".")
	compareLines(c.t, what, canalCopy(c.t, slices.Concat(c.earlier, records)), c.canalRows())
	return records
}

func (c refillCase) describe() *fairfeedv1.Subscription {
	return must(c.api.DescribeSubscription(c.t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: c.database}))
}

// stopOrDelivery returns why the sink has stopped, or "" once it has acknowledged all changes.
func (c refillCase) stopOrDelivery() (stop string) {
	c.landed()
	now := must(c.store.GetTimestamp(c.t.Context()))
	await(c.t, "the sink stops or delivers", func() bool {
		sub := c.describe()
		if sink := sub.Parts[0].Sink; sink.GetState() == fairfeedv1.SinkStatus_STOPPED {
			stop = sink.LastError
		}
		return stop != "" || sub.State == fairfeedv1.Subscription_RUNNING && sub.CheckpointTs >= now
	})
	return stop
}

var scanRemedy = regexp.MustCompile("`(fairfeed subscription seek .*? --snapshot)`")

// scanAsTold runs the command in a refusal or a stop.
func (c takeover) scanAsTold(message string) {
	c.t.Helper()
	command := scanRemedy.FindStringSubmatch(message)
	if command == nil || !strings.Contains(message, "readers=events") {
		c.t.Fatalf("it offers no choice: %s", message)
	}
	c.expect(c.t, command[1]+" --force --timeout 2m")
}

// takingRowsAway has DDLs that are independent of each other.
var takingRowsAway = []string{
	"TRUNCATE a", "RENAME TABLE b TO d", "ALTER TABLE c RENAME COLUMN id TO number", "ALTER TABLE keyless ADD m INT DEFAULT 7",
	"ALTER TABLE p TRUNCATE PARTITION p0", "ALTER TABLE p DROP PARTITION p1", "ALTER TABLE a ADD m INT DEFAULT 7",
}

func TestANewTopicWithNoSnapshotNeedsAChoice(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	c := refillCase{k, k.createDatabase(t, "shop")}
	c.run("CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b LIKE a; INSERT a VALUES (1); INSERT b VALUES (2)")
	refuses := func(request string) {
		k.expect(t, "! fairfeed subscription --timeout 2m "+request, "--snapshot", "readers=events")
	}
	for _, start := range []string{"--snapshot=no", "--start now", fmt.Sprint("--start-ts ", c.landed())} {
		refuses("create shop --table shop.a " + start + " --sink " + k.uri("shop.{table}"))
	}
	refuses("create shop --prefix k --snapshot=no --sink " + k.uri("keys?protocol=debezium"))
	k.expect(t, "fairfeed subscription create shop --timeout 2m --table shop.a --sink "+k.uri("shop.{table}"))
	refuses("change shop --changes-only --add-table shop.b")
	refuses("update shop --changes-only --sink " + k.uri("moved.{table}"))

	k.expect(t, "fairfeed subscription create consumed --timeout 2m --table 'shop.*' --snapshot=no")
	refuses("update consumed --sink " + k.uri("consumed.{table}"))
	k.expect(t, "fairfeed subscription --timeout 2m update consumed --snapshot --sink "+k.uri("consumed.{table}"))
	k.mustEqual(c.session, "consumed")
}

func TestACopyFromBeforeItsTopicLosesTheRowsThatGo(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	ddl := func(c takeover) {
		c.run(strings.Join(takingRowsAway, ";") + "; INSERT a VALUES (7, 1, 1)")
		c.has("the copy")
		c.run("DROP TABLE p")
	}
	const hiding = `DELETE FROM b WHERE n > 9; UPDATE c SET id = id + 100 WHERE n > 9; DELETE FROM p WHERE n > 4;
		UPDATE keyless SET n = n + 100 WHERE id > 1; DELETE FROM keyless WHERE id > 19`
	const emptying = "TRUNCATE b; DROP TABLE c; TRUNCATE keyless; ALTER TABLE p TRUNCATE PARTITION p0, p1; ALTER TABLE p DROP PARTITION p2"
	seek := func(before, flags, after string) func(takeover) {
		return func(c takeover) {
			c.ask("pause", "")
			c.run(before)
			c.ask("seek", "--force --to now "+flags)
			c.ask("resume", "")
			c.run(after)
		}
	}
	for name, test := range map[string]struct {
		rest, flags string
		play        func(takeover)
	}{
		"whole":    {"{table}", "", ddl},
		"thirds":   {"all?protocol=debezium", "--parts 3", ddl},
		"skipped":  {"{table}", "--parts 2", seek(strings.Join(takingRowsAway, ";"), "", "DO 0")},
		"hidden":   {"{table}", "", seek(hiding, "", emptying)},
		"snapshot": {"{table}", "--parts 2", seek(hiding+"; DROP TABLE a", "--snapshot", "DO 0")},
		"removed": {"{table}", "", func(c takeover) {
			c.ask("change", "--force --remove-table 'removed.b*' --remove-table 'removed.keyless*'")
			c.run("DROP TABLE b, keyless")
		}},
		"narrowed": {"{table}", "", func(c takeover) {
			c.ask("change", "--force --changes-only --where 'n <= 9'")
			c.run(hiding + "; TRUNCATE a;" + emptying)
		}},
		"imported": {"{table}", "", func(c takeover) {
			c.ask("pause", "")
			c.run(hiding)
			c.ask("seek", "--force --to now")
			export := must(exportOf(c.t.Context(), c.api, c.database))
			c.ask("delete", "--force")
			must(c.api.ImportSubscriptions(c.t.Context(), export))
			c.ask("resume", "")
			c.run(emptying)
		}},
		"untestable": {"{table}", "--where '*.b: n > 0' --where 'untestable.*: TRUE'", func(c takeover) {
			c.run("ALTER TABLE b DROP n")
			c.expect(c.t, "until fairfeed subscription describe untestable | grep -q 'does not suit'; do sleep 0.2; done")
			c.ask("change", "--force --where '*.b: id < 9'")
			c.run("DELETE FROM b WHERE id >= 9")
		}},
		"succeeded": {"{table}", "", func(c takeover) {
			c.ask("delete", "--force")
			c.run(hiding + "; DROP TABLE a")
			c.landed()
			c.create(c.session, c.database, "{table}")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := k.takeOver(t, name, test.rest, test.flags)
			test.play(c)
			c.has("the copy at the end")
		})
	}
}

func TestReadersWhoFollowAMoveLoseTheRowsThatGo(t *testing.T) {
	t.Parallel()
	c := startTopics(t).takeOver(t, "shop", "{table}", "--parts 2")
	c.ask("pause", "")
	c.run("DELETE FROM b WHERE n > 9; TRUNCATE keyless; DROP TABLE c; RENAME TABLE a TO d")
	other := startBrokers(t)
	c.ask("update", "--snapshot --sink "+other.uri("shop.{table}"))
	for _, request := range []string{"seek shop --force --to now --snapshot", "change shop --force --remove-table 'shop.b*'"} {
		c.expect(t, "! fairfeed subscription --timeout 2m "+request, "wait until its snapshot is delivered")
	}
	c.ask("resume", "")
	c.earlier, c.brokers = slices.Concat(c.earlier, c.records(t, "shop.")), other
	c.has("the copy")
}

func TestAnEarlierReleasesTopicAsksWhenUnseenRowsFirstMatter(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	for i, first := range takingRowsAway {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(*seed, uint64(i)))
			rest := []string{"{table}", "all?protocol=debezium"}[random.IntN(2)]
			c := k.takeOverAsReleased(t, fmt.Sprint("shop", i), rest, fmt.Sprint("--parts ", 1+random.IntN(2)))
			c.run("CREATE TABLE fresh LIKE a; INSERT fresh VALUES (1, 1); TRUNCATE fresh; ALTER TABLE b ADD INDEX (n)")
			const changes = 10
			if sent := len(c.has("the copy")); sent != changes {
				t.Fatalf("%d changes have brought %d records", changes, sent)
			}
			c.run(first)
			stop := c.stopOrDelivery()
			if sent := len(c.records(t, c.database+".")); sent != changes {
				t.Errorf("%d records came before the question", sent-changes)
			}
			for _, j := range random.Perm(len(takingRowsAway)) {
				if j != i {
					c.run(takingRowsAway[j])
				}
			}
			c.scanAsTold(stop)
			c.has("the copy after the scan")
		})
	}
	t.Run("requests", func(t *testing.T) {
		t.Parallel()
		c := k.takeOverAsReleased(t, "asked", "{table}", "")
		c.ask("pause", "")
		c.run("DELETE FROM b WHERE n > 9")
		for _, flags := range []string{"--remove-table 'asked.b*'", "--where 'n < 9'", "--columns '!n'", "--rescan-table asked.b"} {
			k.expect(t, "! fairfeed subscription --timeout 2m change asked --force "+flags, "--snapshot", "readers=events")
		}
		skip := &fairfeedv1.SeekSubscriptionRequest{Name: "asked", Snapshot: true}
		_, refusal := k.api.SeekSubscription(t.Context(), skip)
		c.scanAsTold(status.Convert(refusal).Message())
		c.ask("resume", "")
		c.has("the copy after the scan")
		c.ask("pause", "")
		c.run("DELETE FROM c WHERE n > 9")
		c.ask("seek", "--force --to now --snapshot")
		c.ask("resume", "")
		c.has("the copy after the seek")
	})
	t.Run("events", func(t *testing.T) {
		t.Parallel()
		c := k.takeOverAsReleased(t, "events", "{table}", "")
		before := len(c.records(t, "events."))
		c.run("ALTER TABLE a ADD m INT DEFAULT 7; TRUNCATE b; INSERT a VALUES (40, 1, 1)")
		if stop := c.stopOrDelivery(); !strings.Contains(stop, "readers=events") {
			t.Fatalf("it says %q", stop)
		}
		c.ask("update", "--sink "+k.uri("events.{table}?readers=events"))
		k.awaitSink(t, "events", c.landed())
		if sent := len(c.records(t, "events.")) - before; sent != 1 {
			t.Errorf("one insert has brought %d records", sent)
		}
	})
}

func TestReadersOfEventsGetNoOldRowAsANewOne(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	for name, flags := range map[string]string{
		"changes": "--snapshot=no", "rows": "", "parts": "--parts 2",
		"picked": "--where 'picked.a: n >= 0' --table picked.keyless --table picked.p --new-tables 'picked.*' --new-tables 'picked_out.*'",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := refillCase{k, k.createDatabase(t, name)}
			c.run("CREATE TABLE a (id INT PRIMARY KEY, n INT); INSERT a" + thirtyRows + `CREATE TABLE keyless SELECT * FROM a;
				CREATE TABLE p LIKE a; ALTER TABLE p PARTITION BY HASH (id) PARTITIONS 2; INSERT p SELECT * FROM a;` +
				fmt.Sprintf("CREATE DATABASE %s_out; CREATE TABLE %[1]s_out.x LIKE a; INSERT %[1]s_out.x SELECT * FROM a", name))
			c.landed()
			k.create(c.session, name, "{table}?readers=events", flags)
			k.awaitSink(t, name, must(k.store.GetTimestamp(t.Context())))
			want := len(k.records(t, name+"."))
			step := func(what string) {
				c.run(fmt.Sprintf("INSERT a (id, n) VALUES (%d, 1)", 100+want))
				k.awaitSink(t, name, c.landed())
				got := len(k.records(t, name+"."))
				if got != want+1 {
					t.Errorf("after %s, one insert has brought %d records", what, got-want)
				}
				want = got
			}
			for _, ddl := range []string{
				"ALTER TABLE a ADD m INT DEFAULT 7", "ALTER TABLE a MODIFY n SMALLINT", "RENAME TABLE keyless TO renamed",
				"ALTER TABLE p ADD PARTITION PARTITIONS 1", "RENAME TABLE " + name + "_out.x TO x",
			} {
				c.run(ddl)
				step(ddl)
			}
			c.ask("pause", "")
			c.run("ALTER TABLE a MODIFY n INT")
			for _, request := range [][2]string{{"seek", "--force --to now"}, {"change", "--force --where 'id > 0'"}, {"change", "--force --parts 3"}} {
				c.ask(request[0], request[1])
				c.ask("resume", "")
				step(request[1])
			}
		})
	}
}

// The rules are compared through the DDL. No part has acknowledged them by then, so none can tell whether another still owes rows.
func TestReadersOfEventsGetNoOldRowFromADDLBesideAChange(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	for name, test := range map[string]struct{ ddl, flags string }{
		"moved": {"ADD PARTITION PARTITIONS 1", "--parts 2"}, "halves": {"ADD m INT DEFAULT 7", "--parts 2"},
		"whole": {"ADD PARTITION PARTITIONS 1", ""}, "widened": {"ADD m INT DEFAULT 7", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := refillCase{k, k.createDatabase(t, name)}
			c.run("CREATE TABLE a (id INT PRIMARY KEY, n INT) PARTITION BY HASH (id) PARTITIONS 2; INSERT a" + thirtyRows)
			c.landed()
			k.create(c.session, name, "{table}?readers=events", test.flags)
			c.same()
			c.ask("pause", "")
			c.run("ALTER TABLE a " + test.ddl)
			landed := c.landed()
			c.ask("change", "--force --where 'id > 0'")
			c.ask("resume", "")
			k.awaitSink(t, name, max(landed, must(k.store.GetTimestamp(t.Context()))))
			if got := len(k.records(t, name+".")); got != 30 {
				t.Errorf("30 rows have brought %d records", got)
			}
		})
	}
}

// The DDL comes before any row is read, and may give the rows to another part.
func TestReadersOfEventsGetAllOfTheSnapshotThatTheyAskedFor(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	const moving = "ALTER TABLE a ADD PARTITION PARTITIONS 1"
	seek := func(c refillCase) { c.ask("seek", "--force --to now --snapshot=rolling") }
	add := func(c refillCase) { c.ask("change", "--force --snapshot --add-table "+c.database+".a") }
	ddl := func(c refillCase) { c.run(moving); c.landed() }
	narrow := func(c refillCase) { c.ask("change", "--force --where 'id > 0'") }
	for name, test := range map[string]struct {
		parts  int
		tables string
		steps  []func(refillCase)
	}{
		"whole": {1, "*", []func(refillCase){seek, ddl}}, "thirds": {3, "*", []func(refillCase){seek, ddl}},
		"twice": {2, "*", []func(refillCase){seek, ddl, ddl}}, "changed": {2, "*", []func(refillCase){seek, ddl, narrow}},
		"added": {2, "b", []func(refillCase){add, ddl}}, "late": {2, "b", []func(refillCase){ddl, add}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := refillCase{k, k.createDatabase(t, name)}
			c.run("CREATE TABLE a (id INT PRIMARY KEY, n INT) PARTITION BY HASH (id) PARTITIONS 2; INSERT a" + thirtyRows + `
				CREATE TABLE b (id INT PRIMARY KEY, n INT); INSERT b SELECT * FROM a`)
			c.landed()
			k.expect(t, fmt.Sprintf("fairfeed subscription create %s --timeout 2m --table '%[1]s.%s' --snapshot=no --parts %d --sink %s",
				name, test.tables, test.parts, k.uri(name+".{table}?readers=events")))
			c.ask("pause", "")
			for _, step := range test.steps {
				step(c)
			}
			c.ask("resume", "")
			k.awaitSink(t, name, must(k.store.GetTimestamp(t.Context())))
			if test.tables == "*" {
				c.same()
			}
			if records := k.records(t, name+".a"); len(records) != 30 || len(canalCopy(t, records)) != 30 {
				t.Errorf("30 rows have brought %d records, of %d rows", len(records), len(canalCopy(t, records)))
			}
		})
	}
}

func TestRowsFromBeforeTheTopicGoThroughFailuresAndACrash(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	k := topics{brokers: startFakeBrokers(t), front: startLab(t, "--set", "pullers.flags=[--sinks, none]").addFront(t)}
	host := k.startSinks(t, t.TempDir())
	c := k.takeOver(t, "shop", "{table}", "--parts 2")
	commits := 0
	k.fake.ControlKey(int16(kmsg.EndTxn), func(kmsg.Request) (kmsg.Response, error, bool) {
		if commits++; commits == 2 { // The first had deletes, and the register does not say so yet.
			host.Kill()
		}
		return nil, nil, false
	})
	c.run(strings.Join(takingRowsAway, ";") + "; INSERT a VALUES (7, 1, 1)")
	await(t, "the process is killed", func() bool { return !host.Running() })
	k.fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Err: kerr.InvalidTxnState, Count: 2})
	k.startSinks(t, t.TempDir())
	c.has("the copy")
}

func TestAMoveThatReadersFollowKeepsTheDigitsThatTheyHave(t *testing.T) {
	t.Parallel()
	const exact, long = "{table}?protocol=debezium", "&debezium-bigint-unsigned-handling-mode=long"
	k := startTopics(t)
	c := refillCase{k, k.createDatabase(t, "shop")}
	c.run("CREATE TABLE t (id BIGINT UNSIGNED PRIMARY KEY); INSERT t VALUES (18446744073709551615)")
	k.create(c.session, "shop", exact)
	k.awaitSink(t, "shop", c.landed())
	c.ask("update", "--sink "+k.uri("shop."+exact+long))
	k.expect(t, "! fairfeed subscription --timeout 2m update shop --snapshot --sink "+k.uri("new."+exact+long), "add it again")

	c.ask("update", "--snapshot --sink "+k.uri("new."+exact))
	k.awaitSink(t, "shop", must(k.store.GetTimestamp(t.Context())))
	c.ask("update", "--sink "+k.uri("new."+exact+long))
	c.run("DELETE FROM t")
	k.awaitSink(t, "shop", c.landed())
	if old, moved := k.records(t, "shop."), k.records(t, "new."); len(moved) == 0 || moved[len(moved)-1].Key != old[0].Key {
		t.Errorf("the row of %s is deleted by %v", old[0].Key, moved)
	}
}
