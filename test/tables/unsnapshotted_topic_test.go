package tables

import (
	"errors"
	"testing"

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

	t.Run("earlier rows", func(t *testing.T) {
		s.run("TRUNCATE inherited")
		k.awaitSink(t, "copies", s.landed())
		var wrong error
		if len(k.records(t, "copies.inherited")) == 0 {
			wrong = errors.New("a row from before the subscription got no delete")
		}
		testtool.KnownIssue(t, "unsnapshotted-topic-keeps-truncated-rows", wrong)
	})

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
