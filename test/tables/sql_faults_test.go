package tables

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// userDDL matches a statement that changes a table of the replica, and not one of the sink's own.
var userDDL = regexp.MustCompile(`(?:(?:CREATE|ALTER|DROP|TRUNCATE) TABLE (?:IF EXISTS )?|INDEX \S+ ON |RENAME TABLE .*).crashes.\..*`)

// cutter ends the sink's connection twice for each DDL: before the server gets it, and before the sink hears that it is done.
type cutter struct {
	target string
	mu     sync.Mutex
	// sent counts the tries at each statement, and done the times that MySQL said it had succeeded.
	sent, done map[string]int
}

func (c *cutter) count(statement []byte) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A new table has another serial at each try.
	text := regexp.MustCompile(`_\w{10}"`).ReplaceAllString(string(statement), "")
	c.sent[text]++
	return c.sent[text]
}

func (c *cutter) serve(ctx context.Context, sink net.Conn) {
	defer sink.Close()
	server, err := new(net.Dialer).DialContext(ctx, "tcp", c.target)
	if err != nil {
		return
	}
	defer server.Close()
	var deaf atomic.Bool
	var running atomic.Pointer[string]
	go func() {
		defer sink.Close()
		_, _ = io.Copy(writerFunc(func(reply []byte) (int, error) {
			if statement := running.Swap(nil); statement != nil && len(reply) > 4 && reply[4] == 0 {
				c.mu.Lock()
				c.done[*statement]++
				c.mu.Unlock()
			}
			if deaf.Load() {
				return 0, io.EOF
			}
			return sink.Write(reply)
		}), server)
	}()
	var uncommitted bool
	_, _ = io.Copy(writerFunc(func(request []byte) (int, error) {
		if statement := userDDL.Find(request); statement != nil && !bytes.Contains(request, []byte("SHOW ")) {
			tries := c.count(statement)
			if tries == 1 {
				return 0, io.EOF
			}
			running.Store(new(string(statement)))
			uncommitted = tries == 2 && bytes.Contains(statement, []byte(`"crashes"`)) // In PostgreSQL it is done only with the commit.
			deaf.Store(tries == 2 && !uncommitted)
		} else if uncommitted && bytes.Contains(request, []byte("COMMIT")) {
			deaf.Store(true)
		}
		return server.Write(request)
	}), sink)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func (g replicaRig) crashAroundEachDDL(t *testing.T) {
	c, listener := &cutter{target: g.target.address, sent: map[string]int{}, done: map[string]int{}}, testtool.Listen(t)
	go func() {
		for sink, err := listener.Accept(); err == nil; sink, err = listener.Accept() {
			go c.serve(t.Context(), sink)
		}
	}()
	s, r := g.start(t, "crashes", "DO 0")
	r.create(g.target.uri(listener.Addr().String(), "parts=2"), "").mustEqual()
	s.run(`CREATE TABLE a (id INT PRIMARY KEY, n INT); CREATE TABLE b LIKE a; INSERT a VALUES (1, 1); INSERT b VALUES (2, 2);
		RENAME TABLE a TO aside, b TO a, aside TO b; INSERT a VALUES (3, 3);
		ALTER TABLE a ADD INDEX (n); ALTER TABLE a ADD at DATETIME(6) DEFAULT CURRENT_TIMESTAMP(6), ADD m INT DEFAULT 5;
		ALTER TABLE a RENAME COLUMN n TO m, RENAME COLUMN m TO n; UPDATE a SET n = 9 WHERE id = 3;
		TRUNCATE b; INSERT b VALUES (4, 4); ALTER TABLE b MODIFY n VARCHAR(9); INSERT b VALUES (5, 'five');
		CREATE TABLE gone (n INT); DROP TABLE gone`)
	r.mustEqual()
	r.command("delete", "--force")
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.sent) < 10 || len(c.done) == 0 && g.target.kind != postgreSQL {
		t.Errorf("only %d statements were cut off, and %d seen to succeed", len(c.sent), len(c.done))
	}
	// PostgreSQL rolls back those that share a transaction with one that is cut off, and emptying a table twice does no harm.
	for statement, times := range c.done {
		if times > 1 && g.target.kind != postgreSQL && !strings.HasPrefix(statement, "TRUNCATE") {
			t.Errorf("the server ran this %d times: %s", times, statement)
		}
	}
}

func (g replicaRig) readTotalsDuringTransfers(t *testing.T) {
	const accounts, transfers = 16, 300
	for _, parts := range []int{1, 4} {
		name := fmt.Sprint("bank", parts)
		s, r := g.start(t, name, "CREATE TABLE debit (id INT PRIMARY KEY, n INT); CREATE TABLE credit LIKE debit")
		r.create(g.uri("flush-interval=10ms"), fmt.Sprint("--parts ", parts)).mustEqual()
		var script string
		for i := range transfers {
			script += fmt.Sprintf(`BEGIN; INSERT debit VALUES (%[1]d000, 0) ON DUPLICATE KEY UPDATE n = n; UPDATE debit SET n = n - %[2]d WHERE id = %[1]d000;
				INSERT credit VALUES (%[2]d000, %[2]d); COMMIT; DO SLEEP(0.01);`, i%accounts, i)
		}
		done := make(chan error, 1)
		go func() {
			_, err := s.conn.ExecContext(t.Context(), script)
			done <- err
		}()
		for seen := ""; seen != fmt.Sprint(transfers); {
			read := r.query(fmt.Sprintf(`SELECT coalesce((SELECT sum(n) FROM %[1]s.debit), 0) + coalesce((SELECT sum(n) FROM %[1]s.credit), 0),
				(SELECT count(*) FROM %[1]s.credit), watermark FROM fairfeed.replicas WHERE subscription = '%[1]s'`, name))[0]
			if seen = read[1]; read[0] != "0" && (parts == 1 || read[2] != null) {
				t.Fatalf("with %d parts the total is %s at the watermark %q", parts, read[0], read[2])
			}
			r.mustBeRunning()
		}
		check(t, <-done)
		if r.mustEqual(); parts > 1 {
			r.command("describe", "", "transactions may be split")
			r.command("change", "--parts 2 --force")
			s.run("UPDATE credit SET n = 0")
			r.mustEqual()
			await(t, "it has two parts", func() bool {
				return r.query("SELECT count(*) FROM fairfeed.parts WHERE subscription = '" + name + "'")[0][0] == "2"
			})
		}
		r.command("delete", "--force")
	}
}

const thousands = `CREATE TEMPORARY TABLE numbers SELECT n FROM JSON_TABLE(CONCAT('[', REPEAT('0,', 5999), '0]'), '$[*]' COLUMNS (n FOR ORDINALITY)) AS n;`

// The transactions take several statements each, and every value moves to a row at the other end.
func (g replicaRig) reverseUniqueValues(t *testing.T) {
	s, r := g.start(t, "reversed", thousands+`CREATE TABLE t (id INT PRIMARY KEY, u INT UNIQUE, pad TEXT); INSERT t SELECT n, n, REPEAT('x', 300) FROM numbers`)
	r.create(g.uri("parts=2"), "").mustEqual()
	s.run("BEGIN; UPDATE t SET u = -u; UPDATE t SET u = 6001 + u; DELETE FROM t WHERE id % 7 = 0; COMMIT; UPDATE t SET id = -id")
	r.mustEqual()
}

func (g replicaRig) seek(t *testing.T) {
	s, r := g.start(t, "sought", `CREATE TABLE t (id INT PRIMARY KEY, u VARCHAR(9) UNIQUE); CREATE TABLE keyless (n INT);
		INSERT t VALUES (1, 'a'), (2, 'b'), (3, 'c'); INSERT keyless VALUES (1), (1), (2)`)
	r.create(g.uri(""), "").mustEqual()
	before := r.watermark()
	// The replay meets later rows that have its unique values.
	s.run(`UPDATE t SET u = 'x' WHERE id = 1; ALTER TABLE t ADD n INT DEFAULT 7; UPDATE t SET u = 'y', n = 8 WHERE id = 1; UPDATE t SET u = 'x' WHERE id = 2;
		INSERT keyless VALUES (3); RENAME TABLE keyless TO bag; CREATE TABLE late SELECT 1 AS n`)
	r.mustEqual()
	r.seek(fmt.Sprint("--to ", before))
	r.mustEqual()

	r.pause()
	s.run("DELETE FROM t WHERE id = 3; UPDATE t SET u = 'c' WHERE id = 1; DELETE FROM bag WHERE n = 1 LIMIT 1")
	s.landed()
	r.command("seek", "--force --to now")
	r.command("resume", "")
	if r.reach("resume_ts"); r.watermark() != 0 {
		t.Error("a replica that has skipped changes shows a watermark")
	}
	r.command("seek", "--force --to now --snapshot=rolling")
	r.mustEqual()

	r.run("INSERT INTO sought.t VALUES (9, 'planted', 0)")
	r.command("change", "--rescan-table sought.t --force")
	await(t, "the planted row is swept", func() bool { return len(r.query("SELECT 1 FROM sought.t WHERE id = 9")) == 0 })
	r.mustEqual()
}

func (g replicaRig) reloadUnderReaders(t *testing.T) {
	_, r := g.start(t, "reloaded", thousands+"CREATE TABLE t (id INT PRIMARY KEY) SELECT n AS id FROM numbers")
	r.create(g.uri(""), "").mustEqual()
	r.run("INSERT INTO reloaded.t VALUES (0)")
	r.command("update", "--scan-rate 2000")
	r.command("seek", "--force --to now --snapshot")
	await(t, "the planted row is swept", func() bool {
		count := r.query("SELECT count(*) FROM reloaded.t")[0][0]
		if count != "6000" && count != "6001" {
			t.Fatalf("a reader finds %s rows", count)
		}
		return count == "6000"
	})
	r.mustEqual()
}

// The lock might be another part's, which would never let go.
func (g replicaRig) deleteBesideALock(t *testing.T) {
	s, r := g.start(t, "locked", "CREATE TABLE t (a INT, b INT, n INT, PRIMARY KEY (a, b)); INSERT t VALUES (1, 1, 0), (2, 1, 0), (3, 1, 0), (4, 1, 0), (5, 1, 0)")
	r.create(g.uri(""), "").mustEqual()
	other := g.newReplica(s, g.target, "")
	other.run("BEGIN; UPDATE locked.t SET n = 1 WHERE a = 3 AND b = 1")
	defer other.run("ROLLBACK")
	s.run("DELETE FROM t WHERE a <> 3")
	r.mustEqual()
}

func (g replicaRig) restoreUnderTheSink(t *testing.T) {
	s, r := g.start(t, "restored", thousands+"CREATE TABLE t (id INT PRIMARY KEY, n INT) SELECT n AS id, 0 AS n FROM numbers WHERE n < 2000")
	r.create(g.uri("parts=3"), "").mustEqual()
	const its = " FROM fairfeed.parts WHERE subscription = 'restored'"
	r.pause()
	r.run("CREATE SCHEMA saved; CREATE TABLE saved.t AS SELECT * FROM restored.t; CREATE TABLE saved.parts AS SELECT *" + its)
	r.command("resume", "")
	s.run("DELETE FROM t WHERE id % 3 = 0; UPDATE t SET n = id")
	r.mustEqual()
	await(t, "the backup is restored", func() bool { // It may lose a deadlock with the sink.
		_, err := r.conn.ExecContext(t.Context(), "BEGIN; DELETE"+its+`; INSERT INTO fairfeed.parts SELECT * FROM saved.parts;
			DELETE FROM restored.t; INSERT INTO restored.t SELECT * FROM saved.t; COMMIT`)
		r.run("ROLLBACK")
		return err == nil
	})
	r.mustEqual()
}
