package tables

import (
	"context"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

const patiently = "--timeout 5m"

// keepWriting runs a statement over and over, until stop.
func (f *front) keepWriting(t *testing.T, statement string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writing errgroup.Group
	writing.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			_, err = f.db.Exec(statement + "; DO SLEEP(0.05)")
		}
		return err
	})
	return func() {
		cancel()
		check(t, writing.Wait())
	}
}

func (g replicaRig) verifyAndRepair(t *testing.T) {
	_, r := g.start(t, "verified", `
		CREATE TABLE a (id INT PRIMARY KEY, n INT, s TEXT); INSERT INTO a VALUES (1, 1, ''), (2, 2, 'x'), (3, 3, 'x'), (4, 4, 'x'), (5, 5, 'x');
		CREATE TABLE b (name VARCHAR(9), bin VARBINARY(2), u INT UNIQUE, PRIMARY KEY (name, bin)); INSERT INTO b VALUES ('a', 'x', 1), ('b', x'ff', 2);
		CREATE TABLE c (n INT) PARTITION BY HASH (n) PARTITIONS 2; INSERT INTO c VALUES (7), (7), (8)`)
	r.create(g.uri("parts=2"), "").mustEqual()
	stop := g.keepWriting(t, "UPDATE verified.a SET n = n + 1 WHERE id = 5")
	defer stop()
	r.command("verify", patiently, "equals the store: 10 rows in the store, 10 in the copy")
	r.run(`UPDATE verified.a SET s = NULL WHERE id = 1; UPDATE verified.a SET n = 5 - n WHERE id IN (2, 3); UPDATE verified.a SET id = 9 WHERE id = 4;
		UPDATE verified.b SET name = 'it''s' WHERE u = 2; DELETE FROM verified.c WHERE n = 7`)
	r.command("verify", patiently+` | tr -s ' '; echo "status ${PIPESTATUS[0]}"`, `extra verified.a id=9
changed verified.a id=1
changed verified.a id=2
changed verified.a id=3
missing verified.a id=4
extra verified.b name="it's", bin=`, `missing verified.b name="b"`, "missing verified.c", "missing verified.c", "10 rows in the store, 8 in the copy", "status 1")
	r.command("verify", "--repair "+patiently, "was extra", "equals the store: 10 rows")
	stop()
	r.mustEqual()
}

// A seek past some changes leaves the files wrong in every way.
func TestVerifyMendsTablesInFiles(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	f := startLab(t, "--set", fmt.Sprintf("pullers.flags=[--sink-dir, %q]", t.TempDir())).addFront(t)
	s := f.createDatabase(t, "shop")
	s.run("CREATE TABLE t (id INT PRIMARY KEY, n INT, at DATETIME); INSERT INTO t VALUES (1, 1, NOW()), (2, 2, NOW()), (3, -3, NOW())")
	s.run(`SET sql_mode = ''; CREATE TABLE odd (id INT PRIMARY KEY, born DATETIME, wakes TIME);
		INSERT INTO odd VALUES (1, '1970-01-00', '08:30'), (2, NULL, '08:30'), (3, '1970-01-00', '08:30')`)
	s.landed()
	each := func(command string, wants ...string) {
		t.Helper()
		for _, name := range []string{"ndjson", "parquet"} {
			f.expect(t, fmt.Sprintf("name=%s; fairfeed subscription %s %s", name, patiently, command), wants...)
		}
	}
	each(`create $name --table 'shop.*' --parts 2 --sink "file:$name?format=$name&flush-interval=200ms"`)
	delivered := func() {
		f.awaitSink(t, "ndjson", s.landed())
		f.awaitSink(t, "parquet", s.landed())
	}
	delivered()
	s.run("ALTER TABLE t ADD d DECIMAL(5,2) DEFAULT 1.5; ALTER TABLE t CHANGE n m BIGINT; ALTER TABLE t MODIFY at DATETIME(3); RENAME TABLE t TO u")
	s.run("ALTER TABLE odd MODIFY wakes TIME(3); ALTER TABLE odd CHANGE born began DATETIME(3); ALTER TABLE odd ADD ends DATE NOT NULL")
	delivered()
	each(`pause $name; while fairfeed subscription describe $name --json | grep '"runner": "[^"]'; do sleep 0.1; done`)
	s.run("DELETE FROM u WHERE id = 1; UPDATE u SET d = NULL WHERE id = 2; INSERT INTO u (id) VALUES (4); UPDATE odd SET began = '1984-05-00' WHERE id < 3")
	s.landed()
	each("seek $name --to now --force; fairfeed subscription resume $name")
	each(`verify $name | tr -s ' '`, "changed shop.odd id=1\nchanged shop.odd id=2\nextra shop.u id=1\nchanged shop.u id=2\nmissing shop.u id=4\nAs of")
	each("verify $name --repair", "equals the store: 6 rows")
}
