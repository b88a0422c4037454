package tables

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	driver "github.com/go-sql-driver/mysql"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// eagerly has the audit run all the time.
const eagerly = "audit-interval=10ms&audit-rate=1GiB"

// awaitProof returns once a pass that began after now has found every row right.
func (r *sqlReplica) awaitProof() {
	r.t.Helper()
	ts := max(r.source.landed(), must(r.front.store.GetTimestamp(r.t.Context())))
	for deadline := time.Now().Add(patience); r.status().GetProvedTs() < ts; time.Sleep(100 * time.Millisecond) {
		if r.mustBeRunning(); time.Now().After(deadline) {
			r.t.Fatalf("%s is not proved: %v", r.name, r.status())
		}
	}
}

func (r *sqlReplica) awaitLack(want string) {
	r.t.Helper()
	for deadline := time.Now().Add(patience); !strings.Contains(r.status().GetLacks(), want); time.Sleep(100 * time.Millisecond) {
		if r.mustBeRunning(); time.Now().After(deadline) {
			r.t.Fatalf("%s does not say %q: %v", r.name, want, r.status())
		}
	}
}

// forbidAlarms fails the test if the audit reports any difference, until the result is called.
func (r *sqlReplica) forbidAlarms() (end func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var watching sync.WaitGroup
	watching.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			sub, err := r.front.api.DescribeSubscription(ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: r.name})
			if err == nil && (sub.Parts[0].Sink.GetMendedRows() > 0 || strings.Contains(sub.Parts[0].Sink.GetLacks(), "differs")) {
				r.t.Errorf("a false alarm: %v", sub.Parts[0].Sink)
				return
			}
		}
	})
	end = func() {
		cancel()
		watching.Wait()
	}
	r.t.Cleanup(end)
	return end
}

// Nobody else writes to this replica, and SQL finds it equal. So any alarm is false.
func (g replicaRig) auditAmidChanges(t *testing.T) {
	s, r := g.start(t, "audited", `SET sql_mode = ''; CREATE TABLE t (id INT PRIMARY KEY, a INT) SELECT 1 AS id; CREATE TABLE u SELECT * FROM t;
		CREATE TABLE busy (id INT PRIMARY KEY, n INT); INSERT busy VALUES (1, 0), (2, 0)`)
	r.create(g.lenientURI("parts=2&"+eagerly), "")
	defer r.forbidAlarms()()
	stop := g.keepWriting(t, "UPDATE audited.busy SET n = n + 1, id = id + 2 ORDER BY id LIMIT 1")
	defer stop()
	random := rand.New(rand.NewPCG(*seed, 2))
	for _, operate := range []func(){
		func() {},
		func() { r.command("change", "--rescan-table audited.busy --force") },
		func() { r.seek("--to now --snapshot") },
	} {
		for range *statements / 4 {
			statement := expand("{statement}", random)
			if strings.Contains(statement, "elsewhere") {
				continue
			}
			_, err := s.conn.ExecContext(t.Context(), statement)
			if t.Logf("%s -- %v", statement, err); err != nil && !errors.As(err, new(*driver.MySQLError)) {
				t.FailNow()
			}
			s.run("COMMIT; DO SLEEP(0.05)")
		}
		operate()
		r.awaitProof()
	}
	before := s.landed()
	s.run("DELETE FROM busy WHERE id % 2 = 0")
	r.reach("watermark")
	r.seek(fmt.Sprint("--to ", before))
	r.awaitProof()
	stop()
	r.mustEqual()
}

func (g replicaRig) auditWhatOthersWrote(t *testing.T) {
	s, r := g.start(t, "tampered", `CREATE TABLE a (id INT PRIMARY KEY, u INT UNIQUE, hidden INT); INSERT a VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0), (4, 4, 0);
		CREATE TABLE many (name VARCHAR(9) COLLATE utf8mb4_bin PRIMARY KEY, n INT); SET cte_max_recursion_depth = 12000;
		INSERT many WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 12000) SELECT concat('k', i), i FROM n`)
	r.create(g.uri(eagerly), "--where 'tampered.many: n >= 0' --where 'tampered.a: id > 0' --columns 'tampered.a: !hidden'").awaitProof()
	r.command("describe", "", "Proved:", "Audit:")

	r.run("UPDATE tampered.a SET u = u + 10 WHERE id < 3; UPDATE tampered.a SET u = 13 - u WHERE id < 3; DELETE FROM tampered.a WHERE id = 3")
	r.awaitProof()
	if got := fmt.Sprint(r.query("SELECT * FROM tampered.a ORDER BY id")); got != "[[1 1] [2 2] [3 3] [4 4]]" || r.status().GetMendedRows() < 3 || r.watermark() == 0 {
		t.Errorf("after a repair the replica has %s, and the status is %v", got, r.status())
	}

	// Too many rows differ to be sent one by one, and an extra one has the unique value of a missing one.
	r.run("BEGIN; UPDATE tampered.many SET n = 0; INSERT INTO tampered.many VALUES ('mine', 1); UPDATE tampered.a SET id = 9 WHERE id = 4; COMMIT")
	r.awaitLack("tampered.a differs from the store by 1 missing and 1 extra rows; `fairfeed subscription verify tampered` lists the rows, and with --repair deletes the extra ones (it is the first of 2")
	r.command("describe", "", "incomplete")
	s.run("INSERT a VALUES (5, 5, 0)")
	r.reach("resume_ts")
	const survey = "SELECT (SELECT sum(id) FROM tampered.a), (SELECT sum(n) FROM tampered.many), (SELECT count(*) FROM tampered.many)"
	if got := fmt.Sprint(r.query(survey)); got != "[[20 72006001 12001]]" || r.watermark() != 0 {
		t.Errorf("with extra rows the replica has %s, under the watermark %d", got, r.watermark())
	}
	r.command("verify", "--repair "+patiently, "was extra", "equals the store")
	r.awaitProof()
}

func (g replicaRig) lackAVirtualColumn(t *testing.T) {
	_, r := g.start(t, "uncomputed", "CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(20), n INT AS (json_extract(s, '$.a') = 10) VIRTUAL)")
	r.create(g.uri(""), "").awaitLack("uncomputed.t lacks the virtual column n")
	r.command("verify", patiently+" || echo status $?", "incomplete", "status 1")
	r.command("pause", "")
	await(t, "no process runs the sink", func() bool { return r.status().GetRunner() == "" })
	r.command("describe", "", "paused, incomplete", "lacks the virtual column n")
	r.command("resume", "")
	r.command("change", "--columns 'uncomputed.t: !n' --force")
	r.awaitNewGeneration()
	r.command("verify", patiently, "equals the store")
}

// An ingest and a range delete go around the store's transactions.
func TestTheAuditMendsWritesThatNoFeedCarries(t *testing.T) {
	im, d := startTiDB(t), startDatabase(t, postgreSQL)
	im.define(busy, "busy", `,"index_info":[]`)
	spec := &fairfeedv1.SubscriptionSpec{Name: "shop", Tables: []string{"shop.busy"}, Sink: d.uri(d.address, eagerly)}
	must(im.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec}))
	status := func() *fairfeedv1.SinkStatus {
		return must(im.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "shop"})).Parts[0].Sink
	}
	expect := func(want int, whole bool) {
		t.Helper()
		var rows int
		var shown bool
		check(t, d.db.QueryRowContext(t.Context(), "SELECT (SELECT count(*) FROM shop.busy), watermark IS NOT NULL FROM fairfeed.replicas").Scan(&rows, &shown))
		if rows != want || shown != whole {
			t.Fatalf("the replica has %d rows, and a watermark: %t", rows, shown)
		}
	}
	await(t, "the first proof", func() bool { return status().GetProvedTs() != 0 })
	expect(1, true)

	im.ingest(status().GetProvedTs(), busy, 7, 8)
	ingested := im.now()
	await(t, "the rows are mended", func() bool { return status().GetProvedTs() > ingested })
	if expect(3, true); status().GetMendedRows() != 2 {
		t.Errorf("the status is %v", status())
	}

	must(im.store.DeleteRange(t.Context(), []byte(rowKey([2]int64{busy, 7})), []byte(rowKey([2]int64{busy, 9})), 1))
	await(t, "the extra rows are found", func() bool {
		return strings.Contains(status().GetLacks(), "shop.busy differs from the store by 2 extra rows")
	})
	expect(3, false)
}
