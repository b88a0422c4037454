package tables

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func (g replicaRig) meetAnAddedUniqueIndex(t *testing.T) {
	s, r := g.start(t, "strict", "CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, s VARCHAR(9)); INSERT t VALUES (1, 'private'), (2, 'b')")
	r.create(g.uri(""), "").mustEqual()
	r.run("CREATE UNIQUE INDEX not_fairfeeds ON strict.t (s)")
	s.run("UPDATE t SET s = 'private' WHERE id = 2")
	reason := r.mustStop("strict.t", "subscription pass")
	if rows := fmt.Sprint(r.query("SELECT * FROM strict.t ORDER BY id")); rows != "[[1 private] [2 b]]" || strings.Contains(reason, "private") {
		t.Fatalf("the replica has %s, and the status says: %s", rows, reason)
	}
	r.command("pass", "'"+regexp.MustCompile(`key "(.*?)"`).FindStringSubmatch(reason)[1]+"'")
	if r.reach("resume_ts"); r.watermark() != 0 || len(r.query("SELECT * FROM strict.t")) != 1 {
		t.Error("the replica shows a watermark, or the old version of the row that it left out")
	}
	s.run("UPDATE t SET s = 'c' WHERE id = 2")
	r.mustEqual()
}

func (g replicaRig) meetObstacles(t *testing.T) {
	s, r := g.start(t, "blocked", "CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)")
	r.create(g.uri(""), "").mustEqual()
	r.run("ALTER TABLE blocked.t ADD n INT; CREATE TABLE blocked.theirs (id INT PRIMARY KEY); INSERT INTO blocked.theirs VALUES (7)")
	s.run("ALTER TABLE t ADD n INT DEFAULT 5; INSERT t VALUES (2, 2); CREATE TABLE theirs (id INT PRIMARY KEY)")
	if r.mustStop("blocked.t cannot be made", "resume"); r.watermark() != 0 {
		t.Error("the replica shows a watermark within a schema change")
	}
	r.run("ALTER TABLE blocked.t DROP n")
	r.command("resume", "")
	r.mustStop("blocked.theirs already has rows", "adopt=true")
	r.command("change", "--remove-table blocked.theirs --force")
	r.command("resume", "")
	if r.reach("watermark"); len(r.query("SELECT * FROM blocked.theirs")) != 1 {
		t.Fatal("the sink has emptied a table that is not its own")
	}
	s.run("DROP TABLE theirs")
	r.run("DROP TABLE blocked.theirs")
	r.mustEqual()

	r.pause()
	r.run("DROP TABLE blocked.t")
	r.command("resume", "")
	r.mustStop("blocked.t is gone", "--snapshot")
	r.command("seek", "--to now --snapshot --force")
	r.mustEqual()
}

func (g replicaRig) shareAServer(t *testing.T) {
	s, r := g.start(t, "owned", "CREATE TABLE t (n INT); INSERT t VALUES (1), (2)")
	r.create(g.uri(""), "").mustEqual()
	rival := g.newReplica(s, g.target, "rival").create(g.uri(""), "")
	rival.mustStop(`the subscription "owned", which still exists`)
	r.mustEqual()
	r.pause()
	rival.command("update", "--sink '"+g.uri("adopt=true")+"'")
	rival.expected = ""
	rival.mustStop(`the subscription "owned", which still exists`)
	r.command("resume", "")
	r.mustEqual()

	r.command("delete", "--force")
	s.run("DELETE FROM t WHERE n = 1")
	rival.command("resume", "")
	if rival.mustEqual(); r.watermark() != 0 {
		t.Error("a subscription that has lost its table shows a watermark")
	}
}

func (g replicaRig) cascade(t *testing.T) {
	s, r := g.start(t, "linked", `CREATE TABLE parent (id INT PRIMARY KEY, u INT UNIQUE); CREATE TABLE child (id INT PRIMARY KEY, parent INT, KEY (parent));
		INSERT parent VALUES (1, 1); INSERT child VALUES (1, 1)`)
	r.create(g.uri(""), "").mustEqual()
	r.run("ALTER TABLE linked.child ADD FOREIGN KEY (parent) REFERENCES linked.parent (id) ON DELETE CASCADE")
	s.run("UPDATE parent SET u = 2; INSERT child VALUES (2, 2); INSERT parent VALUES (2, 1)")
	r.mustEqual()
}

// TiCDC's tables have none of the sink's own columns, and some changes from after its checkpoint.
func (g replicaRig) adopt(t *testing.T) {
	const rows = "INSERT INTO adopted.t VALUES ('a', 1), ('b', 2); INSERT INTO adopted.p VALUES (1), (11);"
	const ahead = "UPDATE adopted.t SET u = 3 WHERE k = 'a'; UPDATE adopted.t SET k = 'c', u = 1 WHERE k = 'b';"
	tables := "CREATE TABLE adopted.t (k VARCHAR(9), u INT UNIQUE, PRIMARY KEY (k) /*T![clustered_index] NONCLUSTERED */); CREATE TABLE adopted.p (id INT PRIMARY KEY)"
	later := "UPDATE t SET k = 'b' WHERE k = 'a'; ALTER TABLE t ADD n INT DEFAULT 4; INSERT p VALUES (12);"
	if g.target.kind != postgreSQL {
		tables += " PARTITION BY RANGE (id) (PARTITION low VALUES LESS THAN (10), PARTITION high VALUES LESS THAN (20))"
		later += "ALTER TABLE p DROP PARTITION low; ALTER TABLE p ADD PARTITION (PARTITION top VALUES LESS THAN (30)); INSERT p VALUES (21)"
	}
	s, r := g.start(t, "adopted", tables+";"+rows)
	checkpoint := s.landed()
	r.run("CREATE SCHEMA adopted;" + strings.Replace(tables, "u INT", "u SMALLINT", 1) + ";" + rows + ahead)
	s.run(ahead + later)
	r.create(g.uri("adopt=true"), fmt.Sprint("--start-ts ", checkpoint)).mustStop("adopted.t cannot be adopted", "the column u")
	if g.target.kind == postgreSQL {
		r.run("ALTER TABLE adopted.t ALTER u TYPE INT")
	} else {
		r.run("ALTER TABLE adopted.t MODIFY u INT, MODIFY k VARCHAR(9) COLLATE utf8mb4_bin")
	}
	r.command("resume", "")
	r.mustEqual()
	r.run("UPDATE adopted.t SET u = u + 7; DELETE FROM adopted.p WHERE id = 11; INSERT INTO adopted.t (k) VALUES ('planted')")
	r.command("verify", "--repair "+patiently, "was missing", "was extra", "was changed", "equals the store")
	r.mustEqual()
	before := r.watermark()
	s.run("UPDATE t SET k = 'd' WHERE k = 'b'; UPDATE t SET k = 'b' WHERE k = 'c'")
	r.mustEqual()
	r.seek(fmt.Sprint("--to ", before))
	r.mustEqual()
	r.skip()
	if r.reach("resume_ts"); r.watermark() != 0 {
		t.Error("a replica that has skipped changes shows a watermark")
	}
	s.run("ALTER TABLE t DROP PRIMARY KEY")
	r.mustStop("adopted.t needs its rows again", "--snapshot")
	r.command("seek", "--to now --snapshot --force")
	r.mustEqual()
}

func (g replicaRig) meetWhatPostgreSQLCannotHold(t *testing.T) {
	long := strings.Repeat("é", 40)
	s, r := g.start(t, "misfits", "SET sql_mode = ''; CREATE TABLE t (id INT PRIMARY KEY, day DATE); INSERT t VALUES (1, '0000-00-00')")
	r.create(g.uri(""), "").mustStop(`misfits.t: column "day"`, "substitute=true")
	r.command("update", "--sink '"+g.uri("substitute=true")+"'")
	r.mustEqual()
	s.run(fmt.Sprintf("ALTER TABLE t ADD xmin INT DEFAULT 1, ADD %[1]sa INT DEFAULT 2, ADD %[1]sb INT DEFAULT 3; CREATE TABLE %[1]sa LIKE t; CREATE TABLE %[1]sb LIKE t", long))
	r.reach("watermark")
	if rows := fmt.Sprint(r.query("SELECT *, (SELECT count(*) FROM pg_tables WHERE schemaname = 'misfits') FROM misfits.t")); rows != "[[1 -infinity 1 2 3 3]]" {
		t.Errorf("the replica has %s", rows)
	}
}

// Such a user cannot switch foreign keys off.
func (g replicaRig) cascadeAsAnOrdinaryUser(t *testing.T) {
	s, admin := g.start(t, "ordinary", "CREATE TABLE t (id INT PRIMARY KEY, u INT UNIQUE); INSERT t VALUES (1, 1)")
	admin.run("CREATE USER ordinary")
	admin.run("CREATE DATABASE ordinary OWNER ordinary")
	admin.run("ALTER DATABASE ordinary SET role = ordinary")
	uri := "postgres://fairfeed@" + g.target.address + "/ordinary"
	r := g.newReplica(s, &database{kind: postgreSQL, db: openPostgreSQL(t, uri)}, "ordinary").create(uri, "")
	r.mustEqual()
	r.run("CREATE TABLE notes (id INT REFERENCES ordinary.t ON DELETE CASCADE); INSERT INTO notes VALUES (1)")
	s.run("UPDATE t SET u = 2")
	if r.mustStop("would cascade"); len(r.query("SELECT * FROM notes")) != 1 {
		t.Error("a delete has cascaded")
	}
}

// Some tables were made by hand, and have none of the sink's columns.
func (g replicaRig) adoptWithASnapshot(t *testing.T) {
	const tables = `CREATE TABLE filled.keyless (n INT); CREATE TABLE filled.bag (n INT);
		CREATE TABLE filled.t (id INT PRIMARY KEY, u INT UNIQUE); CREATE TABLE filled.blank (id INT PRIMARY KEY);`
	s, r := g.start(t, "filled", "CREATE TABLE absent SELECT 1 AS n;"+tables+"INSERT keyless VALUES (1); INSERT t VALUES (1, 1), (2, 2); INSERT blank VALUES (1)")
	r.run("CREATE SCHEMA filled;" + tables + "INSERT INTO filled.bag VALUES (9); INSERT INTO filled.t VALUES (1, 2), (3, 1), (4, 4)")
	r.create(g.uri("adopt=true"), fmt.Sprint("--start-ts ", s.landed())).mustStop("filled.absent is not there to adopt")
	r.command("change", "--remove-table filled.absent --force")
	r.command("resume", "")
	r.mustStop("filled.keyless has no key")
	s.run("DROP TABLE absent")
	s.landed()
	r.command("seek", "--to now --snapshot --force")
	r.mustEqual()
}

func (g replicaRig) adoptBeforeAConversion(t *testing.T) {
	table := "CREATE TABLE converted.t (id INT PRIMARY KEY, n INT); INSERT INTO converted.t VALUES (-1, 2);"
	if g.target.kind != postgreSQL {
		table += "CREATE TABLE converted.g (id INT PRIMARY KEY, size INT AS (ABS(id)) STORED); INSERT converted.g (id) VALUES (-1);"
	}
	s, r := g.start(t, "converted", table+"CREATE TABLE blank (id INT PRIMARY KEY, n INT)")
	checkpoint := s.landed()
	r.run("CREATE SCHEMA converted;" + table + "CREATE TABLE converted.blank (id INT PRIMARY KEY, n INT)")
	s.run("ALTER TABLE blank MODIFY n TEXT; ALTER TABLE t MODIFY n TEXT")
	r.create(g.uri("adopt=true"), fmt.Sprint("--start-ts ", checkpoint)).mustEqual()
}

func (g replicaRig) meetWhatPostgreSQLCanHold(t *testing.T) {
	s, r := g.start(t, "fitting", "CREATE TABLE excluded (id INT PRIMARY KEY)")
	r.create(g.uri(""), "").mustEqual()
	s.run("ALTER TABLE excluded ADD day DATE NOT NULL; INSERT excluded VALUES (1, '2024-01-01'); UPDATE excluded SET day = '2024-01-02'")
	r.mustEqual()
	s.run("ALTER TABLE excluded ADD xmin INT DEFAULT 1, ADD xmin_ INT DEFAULT 2")
	r.reach("watermark")
	if rows := fmt.Sprint(r.query("SELECT xmin_, xmin__ FROM fitting.excluded")); rows != "[[1 2]]" {
		t.Errorf("the replica has %s", rows)
	}
}

func (g replicaRig) deleteAnInvalidMember(t *testing.T) {
	for name, removal := range map[string]string{"members": "DELETE FROM t WHERE n = 2", "rekeyed": "UPDATE t SET e = 'a' WHERE n = 2"} {
		s, r := g.start(t, name, "CREATE TABLE t (e ENUM('', 'a') PRIMARY KEY, n INT); INSERT IGNORE t VALUES ('', 1), ('unknown', 2)")
		r.create(g.uri(""), "")
		if g.target.kind == postgreSQL {
			reason := r.mustStop("cannot tell an ENUM's invalid value", "subscription pass")
			r.command("pass", "'"+regexp.MustCompile(`key "(.*?)" at `).FindStringSubmatch(reason)[1]+"'")
			r.reach("resume_ts")
		} else {
			r.mustEqual()
		}
		s.run(removal)
		r.mustEqual()
	}
}

func (g replicaRig) renameOutOfTheRules(t *testing.T) {
	s, r := g.start(t, "renamed", "CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1), (2)")
	s.landed()
	r.command("create", "--table renamed.t --sink '"+g.uri("")+"'")
	r.mustEqual()
	r.run("ALTER TABLE renamed.t ADD mine INT; UPDATE renamed.t SET mine = id")
	s.run("RENAME TABLE t TO u; INSERT u VALUES (3)")
	await(t, "the stream stops", func() bool { return strings.Contains(r.describe().StateReason, "--add-table") })
	if rows := r.query("SELECT * FROM renamed.t"); len(rows) != 2 {
		t.Fatalf("the replica has %s", rows)
	}
	r.command("change", "--add-table renamed.u --force")
	r.reach("watermark")
	if rows := fmt.Sprint(r.query("SELECT id, coalesce(mine, 0) FROM renamed.u ORDER BY id")); rows != "[[1 1] [2 2] [3 0]]" {
		t.Errorf("the renamed table has %s", rows)
	}
	r.command("delete", "--force")
}
