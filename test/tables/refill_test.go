package tables

import (
	"fmt"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

const thirtyRows = " WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 30) SELECT i, i FROM r;"

// refillCase is a subscription of two parts to the tables a and b of one database, whose name it has.
type refillCase struct {
	topics
	*session
}

func (c refillCase) ask(verb, flags string) {
	c.t.Helper()
	c.landed()
	c.expect(c.t, fmt.Sprint("fairfeed subscription --timeout 2m ", verb, " ", c.database, " ", flags))
}

func (c refillCase) begin(rest string) {
	c.create(c.session, c.database, rest, "--parts 2")
	c.same()
}

func (c refillCase) same() { c.mustEqual(c.session, c.database) }

func TestNoPurgeGoesWithoutItsScan(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	for name, play := range map[string]func(*testing.T, refillCase){
		"seek": func(_ *testing.T, c refillCase) {
			c.begin("{table}")
			c.ask("pause", "")
			c.run("ALTER TABLE a MODIFY id BIGINT; RENAME TABLE b TO c")
			c.ask("seek", "--force --to now")
			c.ask("resume", "")
			c.same()
		},
		"successor": func(_ *testing.T, c refillCase) {
			c.begin("{table}")
			c.ask("delete", "--force")
			c.run("ALTER TABLE a PARTITION BY HASH (id) PARTITIONS 2; RENAME TABLE b TO c")
			c.landed()
			c.create(c.session, c.database, "{table}", "--parts 2")
			c.same()
		},
		"events": func(_ *testing.T, c refillCase) {
			c.begin("{table}?readers=events")
			c.run("TRUNCATE a; INSERT a VALUES (40, 1); RENAME TABLE b TO c")
			c.awaitSink(c.t, c.database, c.landed())
			c.ask("update", "--sink "+c.uri("events.{table}"))
			c.same()
		},
		"lost": func(t *testing.T, c refillCase) {
			c.begin("all")
			c.ask("change", "--add-table lost.b") // It looks like a copy of a. No remedy may name it.
			c.same()
			for _, remedy := range [][]string{{"--rescan-table lost.a"}, {"--remove-table lost.a", "--add-table lost.a"}} {
				c.ask("pause", "")
				c.deleteTopic(t, "lost.all")
				for _, flags := range remedy {
					c.ask("change", "--force "+flags)
				}
				c.ask("resume", "")
				c.same()
			}
		},
		"webhook": removeTableFromStalledPart,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := k.createDatabase(t, name)
			s.run("CREATE TABLE a (id INT PRIMARY KEY, n INT); CREATE TABLE b LIKE a; INSERT a" + thirtyRows + "INSERT b SELECT * FROM a")
			s.landed()
			play(t, refillCase{k, s})
		})
	}
}

func removeTableFromStalledPart(t *testing.T, c refillCase) {
	hook := newTableHook(t)
	c.ask("create", fmt.Sprintf("--table 'webhook.*' --parts 2 --sink '%s'", hook.url))
	c.awaitSink(t, c.database, c.landed())
	hook.stalled[1].Store(true)
	c.run("UPDATE b SET n = 0")
	hook.mu.Lock()
	epoch := hook.epoch
	hook.mu.Unlock()
	await(t, "part 1 has a request to repeat", func() bool {
		sub := must(c.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: c.database}))
		return sub.Parts[1].Sink.GetState() == fairfeedv1.SinkStatus_RETRYING
	})
	c.ask("change", "--force --remove-table webhook.b")
	hook.awaitEpoch(epoch)
	hook.stalled[1].Store(false)
	hook.mustEqualAt(c.landed(), "the receiver", c.selectWhere("table_schema = DATABASE() AND table_name = 'a'"))
	hook.mu.Lock()
	defer hook.mu.Unlock()
	if hook.lateRows > 0 {
		t.Errorf("%d rows came after the schema that drops their table", hook.lateRows)
	}
}
