package tables

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// addAcrossDDL adds tables to a subscription to the table "kept", once they have had DDLs that only the stalled part has not passed.
func (f *front) addAcrossDDL(s *session, stalled int, stall *atomic.Bool) {
	name := s.database
	const rows = " WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 30) SELECT i + %d, i FROM r;"
	fill := func(offset int, tables ...string) {
		for _, table := range tables {
			s.run(fmt.Sprintf("INSERT "+table+" (id, n)"+rows, offset))
		}
	}
	stall.Store(true)
	fill(0, "kept", "widened", "emptied", "renamed", "dropped")
	s.run("ALTER TABLE widened ADD m INT; TRUNCATE emptied; RENAME TABLE renamed TO other; DROP TABLE dropped; CREATE TABLE created LIKE kept")
	fill(100, "kept", "widened", "emptied", "other", "created")
	ts := s.landed()
	await(s.t, "the other parts are past the DDLs", func() bool {
		parts := must(f.api.DescribeSubscription(s.t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: name})).Parts
		return min(parts[(stalled+1)%3].CheckpointTs, parts[(stalled+2)%3].CheckpointTs) >= ts
	})
	f.expect(s.t, fmt.Sprintf("fairfeed subscription --timeout 2m change %s --add-table '%s.*'", name, s.database))
	// The pause ends the stalled part's stream, which would otherwise catch up under the old rules.
	f.expect(s.t, "fairfeed subscription --timeout 2m pause "+name)
	stall.Store(false)
	f.expect(s.t, "fairfeed subscription --timeout 2m resume "+name)
	fill(200, "kept", "widened", "emptied", "other", "created")
}

const tablesToAdd = `CREATE TABLE kept (id INT PRIMARY KEY, n INT); CREATE TABLE widened LIKE kept; CREATE TABLE emptied LIKE kept;
	CREATE TABLE renamed LIKE kept; CREATE TABLE dropped LIKE kept; INSERT kept VALUES (-1, 1), (-2, 2), (-3, 3), (-4, 4), (-5, 5), (-6, 6), (-7, 7), (-8, 8);
	INSERT widened SELECT * FROM kept; INSERT emptied SELECT * FROM kept; INSERT renamed SELECT * FROM kept`

func TestTablesAreAddedWhileAPartIsBehindTheirDDLs(t *testing.T) {
	t.Parallel()
	k := startTopicsOn(t, startFakeBrokers(t))
	create := func(t *testing.T, name, uri string) *session {
		s := k.createDatabase(t, name)
		s.run(tablesToAdd)
		s.landed()
		k.expect(t, fmt.Sprintf("fairfeed subscription create %s --timeout 2m --table %[1]s.kept --parts 3 --sink %s", name, uri))
		return s
	}
	for stalled, name := range []string{"leader", "follower", "scanning"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hook := newTableHook(t)
			hook.stalled[stalled].Store(name == "scanning")
			s := create(t, name, "'"+hook.url+"&receiver="+name+"'")
			if name != "scanning" {
				k.awaitSink(t, name, s.landed())
			}
			k.addAcrossDDL(s, stalled, &hook.stalled[stalled])
			hook.mustEqualAt(s.landed(), "the receiver", s.selectWhere("table_schema = DATABASE()"))
		})
	}
	t.Run("Kafka", func(t *testing.T) {
		t.Parallel()
		var stall atomic.Bool
		k.fake.ControlKey(kmsg.EndTxn.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
			if !stall.Load() || !strings.HasSuffix(request.(*kmsg.EndTxnRequest).TransactionalID, "-1") {
				return nil, nil, false
			}
			k.fake.KeepControl()
			return nil, net.ErrClosed, true
		})
		s := create(t, "topic", k.uri("topic.all"))
		k.awaitSink(t, "topic", s.landed())
		k.addAcrossDDL(s, 1, &stall)
		k.mustEqual(s, "topic")
	})
}

func TestAnAddedTableShowsItsScanAtOnce(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "jq")
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run("CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b LIKE a; INSERT INTO b VALUES (1)")
	s.landed()
	f.expect(t, `fairfeed subscription create s --table shop.a; fairfeed consume s --ack --until now; fairfeed subscription change s --add-table shop.b`)
	f.expect(t, `fairfeed subscription describe s --json | jq -e .scan; fairfeed consume s --ack --until now; fairfeed subscription describe s --json | jq -e ".scan == null"`)
}
