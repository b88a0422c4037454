package tables

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestATopicThatHadNoSnapshotStaysRightThroughChangesOfColumns(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	s := k.createDatabase(t, "shop")
	s.run("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT); CREATE TABLE keyless (a INT, b INT)")
	s.run("CREATE TABLE inherited LIKE t; INSERT INTO inherited VALUES (1, 2, 3)")
	s.landed()
	k.create(s, "copies", "{table}", "--snapshot=no")
	k.create(s, "events", "{table}?readers=events", "--snapshot=no")

	s.run("TRUNCATE inherited")
	k.awaitSink(t, "copies", s.landed())
	if records := k.records(t, "copies.inherited"); len(records) != 1 {
		t.Errorf("a row from before the subscription got %d deletes", len(records))
	}

	s.run("INSERT INTO t VALUES (1, 2, 3); INSERT INTO keyless VALUES (2, 3)")
	for _, ddl := range []string{"ADD c INT DEFAULT 7", "RENAME COLUMN a TO d", "DROP b"} {
		t.Log(ddl)
		s.run("ALTER TABLE t " + ddl + "; ALTER TABLE keyless " + ddl)
		k.mustEqual(s, "copies")
	}

	k.expect(t, "fairfeed subscription --timeout 2m pause copies")
	s.run("ALTER TABLE t ADD e INT DEFAULT 8")
	s.landed()
	k.expect(t, "fairfeed subscription --timeout 2m seek copies --force --to now")
	k.expect(t, "fairfeed subscription --timeout 2m resume copies")
	k.mustEqual(s, "copies")

	k.awaitSink(t, "events", s.landed())
	if records := k.records(t, "events."); len(records) != 2 {
		t.Errorf("readers of events got %d records for 2 inserts", len(records))
	}
}

// takeover is a subscription whose readers have their copy from other topics, as after TiCDC.
type takeover struct {
	refillCase
	earlier []kafkaRecord
}

func (k topics) takeOver(t *testing.T, name, rest, flags string) takeover {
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
	c := takeover{refillCase{k, s}, k.records(t, "before-"+name+".")}
	for i := range c.earlier {
		c.earlier[i].Topic = strings.TrimPrefix(c.earlier[i].Topic, "before-")
	}
	k.create(s, name, rest, flags, fmt.Sprint("--start-ts ", checkpoint))
	s.run("UPDATE a SET n = 0 WHERE id < 4; DELETE FROM a WHERE id = 5; INSERT a VALUES (31, 31); UPDATE keyless SET n = 0 WHERE id < 4")
	k.awaitSink(t, name, s.landed())
	return c
}

// has compares the copy with the database, and returns the records since the takeover.
func (c takeover) has(what string, rows []string) []kafkaRecord {
	c.t.Helper()
	c.landed()
	c.awaitSink(c.t, c.database, must(c.store.GetTimestamp(c.t.Context())))
	records := c.records(c.t, c.database+".")
	compareLines(c.t, what, canalCopy(c.t, slices.Concat(c.earlier, records)), rows)
	return records
}

const takingRowsAway = `TRUNCATE a; RENAME TABLE b TO d; ALTER TABLE c RENAME COLUMN id TO number;
	ALTER TABLE keyless ADD m INT DEFAULT 7; ALTER TABLE p TRUNCATE PARTITION p0; ALTER TABLE p DROP PARTITION p1`

func TestACopyFromBeforeItsTopicLosesTheRowsThatGo(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	ddl := func(c takeover) {
		c.run(takingRowsAway + "; INSERT a VALUES (7, 1)")
		c.has("the copy", c.canalRows())
		c.run("DROP TABLE p")
		c.has("the copy after a drop", c.canalRows())
	}
	seek := func(statements, flags string) func(takeover) {
		return func(c takeover) {
			c.ask("pause", "")
			c.run(statements)
			c.ask("seek", "--force --to now "+flags)
			c.ask("seek", "--force --to now")
			c.ask("resume", "")
			c.has("the copy", c.canalRows())
		}
	}
	removal := func(further ...string) func(takeover) {
		return func(c takeover) {
			c.ask("pause", "")
			c.run("DELETE FROM b WHERE id < 9")
			c.ask("change", "--force --remove-table '*.b' --remove-table '*.keyless' --add-table "+c.database+".c --add-table "+c.database+".p")
			for _, flags := range further {
				c.ask("seek", flags)
			}
			c.ask("resume", "")
			c.run("DROP TABLE b, keyless")
			for _, record := range c.has("the copy", c.canalRows()) {
				if strings.HasSuffix(record.Topic, ".b") && !strings.Contains(record.Payload, `"n":null`) {
					c.t.Errorf("a removed table's values were sent: %s", record.Payload)
				}
			}
		}
	}
	for name, test := range map[string]struct {
		rest, flags string
		play        func(takeover)
	}{
		"whole":    {"{table}", "", ddl},
		"thirds":   {"all?protocol=debezium", "--parts 3", ddl},
		"skipped":  {"{table}", "--parts 2", seek(takingRowsAway, "")},
		"snapshot": {"{table}", "--parts 2", seek("DELETE FROM a WHERE id > 9; DELETE FROM keyless WHERE id > 9; DROP TABLE b", "--snapshot")},
		"removed":  {"{table}", "--parts 2", removal()},
		"sought":   {"{table}", "", removal("--force --to now")},
		"narrowed": {"{table}", "--parts 2 --where 'n < 20'", func(c takeover) {
			c.run("TRUNCATE a; RENAME TABLE b TO d")
			c.ask("change", "--force --where 'n < 10'")
			c.run("DELETE FROM c WHERE n > 9; DELETE FROM d WHERE n > 9; DELETE FROM p WHERE n > 9; DELETE FROM keyless WHERE n > 9")
			for _, record := range c.has("the copy", c.canalRows()) {
				if strings.Contains(record.Payload, `"id":"25"`) {
					c.t.Errorf("a row that no condition has picked was sent: %s", record.Payload)
				}
			}
		}},
		"untestable": {"{table}", "--where '*.b: n > 0' --where '*.*: TRUE'", func(c takeover) {
			c.run("ALTER TABLE b DROP n")
			c.expect(c.t, "until fairfeed subscription describe untestable | grep -q 'does not suit'; do sleep 0.2; done")
			c.ask("change", "--force --where '*.b: id < 9' --where '*.*: TRUE'")
			c.run("DELETE FROM b WHERE id >= 9")
			c.has("the copy", c.canalRows())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.play(k.takeOver(t, name, test.rest, test.flags))
		})
	}
}

func TestATruncationDeletesInheritedRowsThatTheStoreNoLongerShows(t *testing.T) {
	t.Parallel()
	const hiding = `DELETE FROM b WHERE n > 9; UPDATE c SET id = id + 100 WHERE n > 9; DELETE FROM p WHERE n > 4;
		UPDATE keyless SET n = n + 100 WHERE id > 1; DELETE FROM keyless WHERE id > 19; INSERT b VALUES (77, 77); DELETE FROM b WHERE id = 77`
	k := startTopics(t)
	skip := func(c takeover, flags string) {
		c.ask("pause", "")
		c.run(hiding)
		c.ask("seek", "--force --to now "+flags)
	}
	imported := func(flags string) func(takeover) {
		return func(c takeover) {
			skip(c, flags)
			export := must(exportOf(c.t.Context(), c.api, c.database))
			c.ask("delete", "--force")
			must(c.api.ImportSubscriptions(c.t.Context(), export))
			c.ask("resume", "")
		}
	}
	succeeded := func(flags string) func(takeover) {
		return func(c takeover) {
			c.ask("delete", "--force")
			c.run(hiding + "; DROP TABLE a")
			c.landed()
			c.create(c.session, c.database, "{table}", flags)
		}
	}
	for name, test := range map[string]struct {
		rest, flags string
		hide        func(takeover)
	}{
		"skipped":   {"{table}", "", func(c takeover) { skip(c, ""); c.ask("resume", "") }},
		"thirds":    {"all?protocol=debezium", "--parts 3", func(c takeover) { skip(c, ""); c.ask("resume", "") }},
		"imported":  {"{table}", "", imported("--snapshot")},
		"carried":   {"{table}", "", imported("")},
		"succeeded": {"{table}", "", succeeded("")},
		"relieved":  {"{table}", "", succeeded("--snapshot=no")},
		"confined":  {"{table}", "", func(c takeover) { c.ask("change", "--force --changes-only --where 'n <= 9'") }},
		"narrowed": {"{table}", "", func(c takeover) {
			c.ask("change", "--force --changes-only --where '*.b: n <= 9' --where '*.*: TRUE'")
			c.acknowledgesNow()
			c.run("DELETE FROM b WHERE n > 19")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := k.takeOver(t, name, test.rest, test.flags)
			before := len(c.records(t, name+"."))
			test.hide(c)
			c.acknowledgesNow()
			if sent := len(c.records(t, name+".")) - before; sent > 0 && slices.Contains([]string{"skipped", "thirds", "carried", "confined", "narrowed"}, name) {
				t.Errorf("what was to be skipped has brought %d records", sent)
			}
			c.run("TRUNCATE b; DROP TABLE c; TRUNCATE keyless; ALTER TABLE p TRUNCATE PARTITION p0, p1; ALTER TABLE p DROP PARTITION p2")
			for _, record := range c.has("the copy", c.canalRows()) {
				if strings.Contains(record.Key, "77") && strings.HasSuffix(record.Topic, ".b") {
					t.Errorf("a row that no reader had was sent: %s", record.Key)
				}
			}
		})
	}
}

func (c refillCase) acknowledgesNow() {
	now := must(c.store.GetTimestamp(c.t.Context()))
	await(c.t, "the sink acknowledges that", func() bool {
		return must(c.api.DescribeSubscription(c.t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: c.database})).CheckpointTs >= now
	})
}

func TestASnapshotMendsReadersOfASinkThatHasYetToRun(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	c := k.takeOver(t, "shop", "{table}", "--parts 2")
	c.earlier = slices.Concat(c.earlier, c.records(t, "shop."))
	c.ask("pause", "")
	c.ask("update", "--changes-only --sink "+k.uri("moved.{table}"))
	c.run("DELETE FROM b WHERE n > 9; DELETE FROM keyless WHERE n > 9; DROP TABLE c; RENAME TABLE a TO d")
	c.ask("seek", "--force --to now --snapshot")
	c.ask("resume", "")
	c.landed()
	c.awaitSink(t, "shop", must(c.store.GetTimestamp(t.Context())))
	records := c.records(t, "moved.")
	for i := range records {
		records[i].Topic = "shop" + strings.TrimPrefix(records[i].Topic, "moved")
	}
	compareLines(t, "the copy", canalCopy(t, slices.Concat(c.earlier, records)), c.canalRows())
}

func TestInheritedRowsGoThroughFailuresAndACrash(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	k := topics{brokers: startBrokers(t), front: startLab(t, "--set", "pullers.flags=[--sinks, none]").addFront(t)}
	host := k.startSinks(t, t.TempDir())
	c := k.takeOver(t, "shop", "{table}", "--parts 2")
	commits := 0
	k.ControlKey(int16(kmsg.EndTxn), func(kmsg.Request) (kmsg.Response, error, bool) {
		if commits++; commits == 2 { // The first had deletes, and the register does not say so yet.
			host.Kill()
		}
		return nil, nil, false
	})
	c.run(takingRowsAway + "; INSERT a VALUES (7, 1)")
	await(t, "the process is killed", func() bool { return !host.Running() })
	k.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Err: kerr.InvalidTxnState, Count: 2})
	k.startSinks(t, t.TempDir())
	c.has("the copy", c.canalRows())
}

func TestAMoveWithNoRowsKeepsTheDigitsThatReadersHave(t *testing.T) {
	t.Parallel()
	const exact, long = "{table}?protocol=debezium", "&debezium-bigint-unsigned-handling-mode=long"
	k := startTopics(t)
	c := refillCase{k, k.createDatabase(t, "shop")}
	c.run("CREATE TABLE t (id BIGINT UNSIGNED PRIMARY KEY); INSERT t VALUES (18446744073709551615)")
	k.create(c.session, "shop", exact)
	k.awaitSink(t, "shop", c.landed())
	c.ask("update", "--sink "+k.uri("shop."+exact+long))
	k.expect(t, "! fairfeed subscription --timeout 2m update shop --changes-only --sink "+k.uri("new."+exact+long), "add it again")

	c.ask("update", "--changes-only --sink "+k.uri("new."+exact))
	k.awaitSink(t, "shop", must(k.store.GetTimestamp(t.Context())))
	c.ask("update", "--sink "+k.uri("new."+exact+long))
	c.run("DELETE FROM t")
	k.awaitSink(t, "shop", c.landed())
	if old, moved := k.records(t, "shop."), k.records(t, "new."); len(moved) == 0 || moved[len(moved)-1].Key != old[0].Key {
		t.Errorf("the row of %s is deleted by %v", old[0].Key, moved)
	}
}

func TestReadersOfASinkThatHasYetToRunLoseTheRowsThatGo(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	for name, leave := range map[string]func(takeover){
		"narrowed": func(c takeover) {
			c.ask("change", "--force --snapshot --where 'n < 10'")
			c.run("DELETE FROM a WHERE n > 9; DELETE FROM b WHERE n > 9; DELETE FROM c WHERE n > 9; DELETE FROM p WHERE n > 9")
			c.ask("resume", "")
		},
		"removed": func(c takeover) {
			c.ask("change", "--force --remove-table removed.b --add-table removed.a --add-table removed.c --add-table removed.p")
			c.run("DROP TABLE b")
			c.ask("resume", "")
		},
		"succeeded": func(c takeover) {
			c.ask("delete", "--force")
			c.run("DELETE FROM b WHERE n > 9")
			c.landed()
			c.expect(c.t, "fairfeed subscription create --timeout 2m succeeded --snapshot=no --table 'succeeded.*' --sink "+k.uri("moved-succeeded.{table}"))
			c.acknowledgesNow()
			c.run("TRUNCATE b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := k.takeOver(t, name, "{table}", "")
			c.run("DROP TABLE keyless")
			c.awaitSink(t, name, c.landed())
			c.ask("pause", "")
			c.ask("update", "--changes-only --sink "+k.uri("moved-"+name+".{table}"))
			for _, table := range []string{"a", "b", "c", "p"} {
				if err := k.CreateTopic("moved-"+name+"."+table, 1, map[string]string{"cleanup.policy": "compact"}); err != nil {
					t.Fatal(err)
				}
			}
			leave(c)
			c.hasAfterMove()
		})
	}
}

func TestReadersWhoFollowAMoveLoseTheRowsWhoseDeletesWereSkipped(t *testing.T) {
	t.Parallel()
	c := startTopics(t).takeOver(t, "shop", "{table}", "")
	c.ask("pause", "")
	c.run("DELETE FROM b WHERE n > 9; DELETE FROM keyless WHERE id > 9")
	c.ask("seek", "--force --to now")
	c.ask("resume", "")
	c.acknowledgesNow()
	c.ask("update", "--changes-only --sink "+c.uri("moved-shop.{table}"))
	c.acknowledgesNow()
	c.run("TRUNCATE b; DROP TABLE keyless")
	c.hasAfterMove()
}

// hasAfterMove compares the database with the copy of a reader who has followed the sink to other topics.
func (c takeover) hasAfterMove() {
	c.landed()
	c.awaitSink(c.t, c.database, must(c.store.GetTimestamp(c.t.Context())))
	moved := c.records(c.t, "moved-"+c.database+".")
	for i := range moved {
		moved[i].Topic = strings.TrimPrefix(moved[i].Topic, "moved-")
	}
	compareLines(c.t, "the copy", canalCopy(c.t, slices.Concat(c.earlier, c.records(c.t, c.database+"."), moved)), c.canalRows())
}

func TestATableThatIsRemovedBeforeItsTopicExistsSendsNoKeys(t *testing.T) {
	t.Parallel()
	c := startTopics(t).takeOver(t, "shop", "{table}", "")
	c.ask("pause", "")
	c.ask("update", "--changes-only --sink "+c.uri("moved.{table}"))
	c.ask("change", "--force --remove-table shop.b --add-table shop.a --add-table shop.c --add-table shop.p --add-table shop.keyless")
	c.ask("resume", "")
	c.acknowledgesNow()
	if records := c.records(t, "moved.b"); len(records) > 0 {
		t.Errorf("%d keys of a removed table were sent", len(records))
	}
}
