package tables

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
)

var operations = flag.Int("operations", 4, "on a replica that is being written and repaired")

func (g replicaRig) repairSwappedValues(t *testing.T) {
	_, r := g.start(t, "swapped", `CREATE TABLE t (id INT PRIMARY KEY, u INT UNIQUE); INSERT t VALUES (1, 1), (2, 2), (3, 3);
		CREATE TABLE keyless (u INT UNIQUE); INSERT keyless VALUES (1), (2), (3)`)
	r.create(g.uri(""), "").mustEqual()
	for _, table := range []string{"t", "keyless"} {
		r.run(fmt.Sprintf("UPDATE swapped.%[1]s SET u = -u WHERE u < 3; UPDATE swapped.%[1]s SET u = 3 + u WHERE u < 0", table))
	}
	r.command("verify", "--repair "+patiently, "equals the store")
	r.mustEqual()
}

func (g replicaRig) repairADroppedTable(t *testing.T) {
	_, r := g.start(t, "robbed", "CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)")
	r.create(g.uri(""), "").mustEqual()
	r.run("DROP TABLE robbed.t")
	r.command("verify", "--repair "+patiently+" 2>&1 || true", "has stopped: robbed.t", "--snapshot")
}

// churn deletes rows, brings them back, and hands their unique values to others.
const churn = `USE churned; SET @a = FLOOR(RAND() * 20), @b = FLOOR(RAND() * 20); BEGIN;
	DELETE FROM t WHERE id % 20 = @a; INSERT IGNORE t SELECT n, n, 0 FROM every WHERE n % 20 = @b;
	UPDATE t SET u = -1 - (u + 20) % 600 WHERE u % 20 = (@a + 1) % 20; UPDATE t SET u = -1 - u WHERE u < 0;
	DELETE FROM plain WHERE id % 20 = @a; REPLACE plain SELECT n, @a FROM every WHERE n % 20 = @b;
	DELETE FROM bag WHERE id % 20 IN (@a, @b); INSERT bag SELECT n, @a FROM every WHERE n % 20 = @b; COMMIT`

func (g replicaRig) operateAmidChanges(t *testing.T) {
	s, r := g.start(t, "churned", thousands+`CREATE TABLE every (n INT PRIMARY KEY) SELECT n - 1 AS n FROM numbers WHERE n <= 600;
		CREATE TABLE t (id INT PRIMARY KEY, u INT UNIQUE, n INT); INSERT t SELECT n, n, 0 FROM every;
		CREATE TABLE plain (id INT PRIMARY KEY, n INT) SELECT id, n FROM t; CREATE TABLE bag (id INT, n INT) PARTITION BY HASH (id) PARTITIONS 2 SELECT id, n FROM t`)
	r.create(g.uri("parts=3"), "").mustEqual()
	stop := g.keepWriting(t, churn)
	defer stop()
	random := rand.New(rand.NewPCG(*seed, 2))
	for range *operations {
		r.reach("watermark")
		earlier := r.progress("resume_ts")
		for _, table := range []string{"t", "plain", "bag"} { // It may lose a deadlock with the sink.
			_, _ = r.conn.ExecContext(t.Context(), fmt.Sprintf("UPDATE churned.%s SET n = -1 WHERE id %% 3 = %d", table, random.IntN(3)))
		}
		r.command("verify", "--repair "+patiently, "equals the store")
		requests := [][2]string{
			{"change", fmt.Sprint("--force --parts ", 1+random.IntN(4))}, {"change", "--force --rescan-table churned.t"},
			{"seek", fmt.Sprint("--force --to ", earlier)}, {"seek", "--force --to now --snapshot=rolling"}, {"seek", "--force --to now --snapshot"},
			{"describe", "; fairfeed subscription export saved.json; sleep 1; fairfeed subscription delete churned --force; fairfeed subscription import saved.json"},
		}
		request := requests[random.IntN(len(requests))]
		t.Log(request)
		r.command(request[0], request[1])
		r.command("verify", patiently, "equals the store")
	}
	stop()
	s.landed()
	r.mustEqual()
}
