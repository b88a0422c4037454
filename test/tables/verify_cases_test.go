package tables

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// Wherever a repair may be cut short, readers have all the rows or no watermark.
func (g replicaRig) repairMoreThanIsListed(t *testing.T) {
	const rows = 12_000
	_, r := g.start(t, "shifted", thousands+`CREATE TABLE t (id INT PRIMARY KEY, u INT UNIQUE);
		INSERT t SELECT n, n FROM numbers; INSERT t SELECT n + 6000, n + 6000 FROM numbers`)
	r.create(g.uri(""), "").reach("watermark")
	r.run("UPDATE shifted.t SET u = -u; UPDATE shifted.t SET u = -u - 1")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var reading errgroup.Group
	reading.Go(func() error {
		const query = "SELECT (SELECT count(*) FROM shifted.t), count(watermark) FROM fairfeed.replicas WHERE subscription = 'shifted'"
		for count, whole := 0, 0; wait.Sleep(ctx, 50*time.Millisecond); {
			if err := r.conn.QueryRowContext(t.Context(), query).Scan(&count, &whole); err != nil || whole == 1 && count != rows {
				return fmt.Errorf("a reader finds %d rows under a watermark, and the error %w", count, err)
			}
		}
		return nil
	})
	r.command("verify", "--repair "+patiently+" | tail -n 1", "equals the store")
	stop()
	check(t, reading.Wait())
	r.mustEqual()
}

func (g replicaRig) repairAStoppedSink(t *testing.T) {
	s, r := g.start(t, "halted", "CREATE TABLE t (id INT PRIMARY KEY, u INT UNIQUE, n INT); INSERT t VALUES (1, 1, 1)")
	r.create(g.uri(""), "").mustEqual()
	for i, remedy := range []func(){
		func() { r.command("seek", "--to now --snapshot --force") },
		func() {
			r.run("DELETE FROM halted.t WHERE id = 9")
			r.command("resume", "")
			if r.kind == postgreSQL { // That delete has taken the watermark away.
				r.reach("resume_ts")
			} else {
				r.reach("watermark")
			}
			r.command("verify", "--repair "+patiently, "was changed", "equals the store")
		},
	} {
		r.run(fmt.Sprintf("UPDATE halted.t SET n = 0; INSERT INTO halted.t VALUES (9, %d, 0)", i+2))
		s.run(fmt.Sprintf("INSERT t VALUES (%[1]d, %[1]d, 1)", i+2))
		r.mustStop("id=9")
		r.command("verify", "--repair "+patiently+" 2>&1 || true", "`resume` it first", "seek halted --to now --snapshot --force")
		if left := r.query("SELECT id FROM halted.t"); len(left) != i+2 {
			t.Fatalf("the repair has left the rows %s", left)
		}
		remedy()
		r.mustEqual()
	}
}

func (g replicaRig) repairAnEmptiedTable(t *testing.T) {
	_, r := g.start(t, "drained", "CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1), (2)")
	r.create(g.uri(""), "").mustEqual()
	await(t, "the sink has seen rows there", func() bool {
		return len(r.query("SELECT 1 FROM fairfeed.parts WHERE subscription = 'drained' AND progress LIKE '%Filled%'")) > 0
	})
	r.run("DELETE FROM drained.t")
	await(t, "the sink misses them", func() bool { return r.watermark() == 0 })
	r.command("verify", "--repair "+patiently, "was missing", "equals the store")
	r.mustEqual()
}

func (g replicaRig) verifyWhatReadersSee(t *testing.T) {
	s, r := g.start(t, "seen", "CREATE TABLE t (id INT PRIMARY KEY, e ENUM('a', 'b'), s SET('a', 'b')); INSERT t VALUES (1, 'a', NULL), (2, NULL, 'a')")
	r.create(g.uri(""), "").mustEqual()
	s.run("ALTER TABLE t ADD rate DOUBLE(10,2) NOT NULL DEFAULT 1.14") // The front's own MySQL would round a value that is written.
	r.reach("watermark")
	r.command("verify", patiently, "equals the store")
	r.run("ALTER TABLE seen.t MODIFY e ENUM('first', 'a', 'b'), MODIFY s SET('first', 'a', 'b')")
	r.command("verify", patiently, "equals the store")
	r.run("UPDATE seen.t SET e = 'first' WHERE id = 1; UPDATE seen.t SET s = 'first' WHERE id = 2")
	r.command("verify", patiently+" | tr -s ' '", "changed seen.t id=1\nchanged seen.t id=2")
	r.run("UPDATE seen.t SET e = 'a', rate = 1.15 WHERE id = 1; UPDATE seen.t SET s = 'a' WHERE id = 2")
	r.command("verify", patiently+" | tr -s ' '", "changed seen.t id=1\nAs of")
}

func (g replicaRig) seekToTheWatermark(t *testing.T) {
	_, r := g.start(t, "reached", "CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)")
	r.create(g.uri(""), "").reach("watermark")
	r.command("seek", fmt.Sprint("--force --to ", r.watermark()))
	r.mustEqual()
}
