package tables

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// The conformance suite has the rest.
func TestIceberg(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	dir := t.TempDir()
	f, s := startLab(t, "--set", fmt.Sprintf("pullers.flags=[--sink-dir, %q]", dir)).addFront(t), startSpark(t)
	each := sideBySide{t: t}
	defer each.Wait()
	for name, play := range map[string]func(icebergCase){
		"types": icebergCase.readEveryType, "commits": icebergCase.readEveryCommit, "columns": icebergCase.evolve,
		"verified": icebergCase.verifyAndRepair, "others": icebergCase.meetOtherWriters,
	} {
		each.run(name, func(t *testing.T) {
			play(icebergCase{refillCase{topics{front: f}, f.createDatabase(t, name)}, s.inFolder(t, filepath.Join(dir, name)), filepath.Join(dir, name)})
		})
	}
}

type icebergCase struct {
	refillCase
	lake lake
	dir  string
}

func (c icebergCase) start(statements string) {
	c.run(statements)
	c.ask("create", fmt.Sprintf("--table '%s.*' --sink 'file:%[1]s?%s&file-size=1KiB'", c.database, lakeOptions))
	c.catchUp()
}

func (c icebergCase) catchUp() {
	c.t.Helper()
	ts := max(c.landed(), must(c.store.GetTimestamp(c.t.Context())))
	await(c.t, "the lake has a watermark", func() bool { return c.lake.watermark(c.database) >= ts })
}

func (c icebergCase) mustEqual() {
	c.t.Helper()
	c.catchUp()
	if got, want := slices.Sorted(slices.Values(c.lake.lines(c.database))), slices.Sorted(slices.Values(c.lines())); !slices.Equal(got, want) {
		c.t.Errorf("Spark reads\n%q, want\n%q", got, want)
	}
}

// python returns the rows that PyIceberg reads under the tag, once that is the table's current snapshot.
func (c icebergCase) python(table string) string {
	c.t.Helper()
	await(c.t, "the table is compacted", func() bool {
		_, current := c.lake.snapshots(c.database, table)
		return strings.Contains(string(c.lake.metadata(c.database, table)), fmt.Sprintf(`"compacted":{"snapshot-id":%d,`, current.ID))
	})
	output, err := exec.Command(testtool.Find(c.t, "pyiceberg-python"), "-c", `import sys
from pyiceberg.table import StaticTable
for row in StaticTable.from_metadata(sys.argv[1]).scan().to_arrow().drop_columns("_fairfeed_key").sort_by("id").to_pylist():
    print(*row.values(), sep="|")`, filepath.Join(c.dir, c.database, table)).CombinedOutput()
	if err != nil {
		c.t.Fatalf("%v: %s", err, output)
	}
	return string(output)
}

func (c icebergCase) readEveryType() {
	c.start(`SET sql_mode = '', time_zone = '+00:00';
		CREATE TABLE t (id INT PRIMARY KEY, tiny TINYINT, u INT UNSIGNED, big BIGINT UNSIGNED, bits BIT(64), f FLOAT, d DOUBLE, cents DECIMAL(5,2), price DECIMAL(12,2),
			wide DECIMAL(30,4), widest DECIMAL(60,1), day DATE, at DATETIME(6), stamp TIMESTAMP(3) NULL, span TIME, y YEAR, s TEXT, b BLOB, e ENUM('x'), j JSON);
		INSERT t VALUES (1, -1, 4294967295, 18446744073709551615, 5, 1.5, -2.25, -1.01, -1234567890.12, -12345678901234567890.1234, 7, '1969-12-31',
			'2024-02-29 01:02:03.000004', '2024-01-01 00:00:00.5', '-800:00:01', 2024, 'größe', 'ab', 'x', '{"a": 1}');
		INSERT t (id, day) VALUES (2, '0000-00-00'), (3, NULL), (4, NULL), (5, NULL), (6, NULL), (7, NULL)`)
	c.run("UPDATE t SET tiny = -2 WHERE id = 1; DELETE FROM t WHERE id = 3")
	c.catchUp()
	const first = `at:2024-02-29 01:02:03.000004 b:ab big:18446744073709551615 bits:5 cents:-1.01 d:-2.25 day:1969-12-31 e:x f:1.5 id:1 j:{"a": 1} ` +
		`price:-1234567890.12 s:größe span:-800:00:01 stamp:2024-01-01 00:00:00.5 tiny:-2 u:4294967295 wide:-12345678901234567890.1234 widest:7.0 y:2024`
	const query = "SELECT * EXCEPT (_fairfeed_key) FROM %s.types.t WHERE id < 4 AND (day < '1970-01-01' AND price < 0 AND u > 9 OR tiny IS NULL) ORDER BY id"
	bySpark := func() {
		if got := fmt.Sprint(c.lake.sql(query, c.lake.name)); got != `[map[`+first+`] map[_fairfeed_exact:{"day":"0000-00-00"} id:2]]` {
			c.t.Error("Spark reads", got)
		}
	}
	bySpark()
	const want = `1|-2|4294967295|18446744073709551615|5|1.5|-2.25|-1.01|-1234567890.12|-12345678901234567890.1234|7.0|1969-12-31|` +
		`2024-02-29 01:02:03.000004|2024-01-01 00:00:00.500000+00:00|-800:00:01|2024|größe|b'ab'|x|{"a": 1}|None` + "\n2|"
	if got := c.python("t"); !strings.HasPrefix(got, want) || strings.Count(got, "\n") != 6 {
		c.t.Error("PyIceberg reads", got)
	}
	bySpark()
	c.ask("verify", "")
}

// Each transfer keeps the sum, and counts itself. So a snapshot must have the count that the source had at its watermark.
func (c icebergCase) readEveryCommit() {
	c.start("CREATE TABLE a (id INT PRIMARY KEY, n INT, pad TEXT); INSERT a (id, n)" + thirtyRows + "UPDATE a SET n = 0")
	landings := []uint64{c.landed()}
	for i := range 12 {
		c.run(fmt.Sprintf("BEGIN; UPDATE a SET n = n + 1 WHERE id = 1; UPDATE a SET n = n - 1 WHERE id = %d; COMMIT", 2+i%3))
		if landings = append(landings, c.landed()); i%2 == 0 {
			c.catchUp()
		}
	}
	c.catchUp()
	if got := c.python("a"); !strings.HasPrefix(got, "1|12|None|None\n2|-4|") || strings.Count(got, "\n") != rowsOfA {
		c.t.Error("PyIceberg reads", got)
	}
	if len(c.lake.sql("SELECT 1 FROM %s.commits.a.position_deletes", c.lake.name)) == 0 {
		c.t.Error("the readers have met no position deletes")
	}
	all, _ := c.lake.snapshots(c.database, "a")
	stream := must(c.api.Subscribe(c.t.Context(), c.database, client.Options{Peek: true}))
	defer stream.Close()
	var tables []*fairfeedv1.Table
	for tables == nil {
		tables = must(stream.Next(c.t.Context())).Tables
	}
	counterAt := func(ts uint64) string {
		return string(must(c.store.GetSnapshot(ts).Get(c.t.Context(), []byte(rowKey([2]int64{tables[0].Id, 1})))).Value)
	}
	for _, s := range all {
		// A landing is some time after its commit, and a watermark may lie between the two. So the store says which transfer it covers.
		covered := max(s.Summary.Watermark, landings[0]) // The first snapshot may have none.
		count := slices.IndexFunc(landings, func(ts uint64) bool { return counterAt(ts) == counterAt(covered) })
		got := c.lake.sql("SELECT count(*) c, sum(n) s, max(n) m FROM %s.commits.a VERSION AS OF %d", c.lake.name, s.ID)
		if want := fmt.Sprintf("[map[c:%d m:%d s:0]]", rowsOfA, count); fmt.Sprint(got) != want {
			c.t.Errorf("the snapshot at %d has %v, want %s", s.Summary.Watermark, got, want)
		}
	}
}

func (c icebergCase) evolve() {
	c.start("CREATE TABLE a (id INT PRIMARY KEY, n INT, gone INT, secret TEXT); INSERT a (id, n)" + thirtyRows + "UPDATE a SET gone = 1, secret = 'hush'")
	epoch := c.epoch()
	c.run("ALTER TABLE a RENAME COLUMN n TO m; ALTER TABLE a DROP gone; ALTER TABLE a ADD gone INT; ALTER TABLE a ADD INDEX (m); UPDATE a SET gone = 2 WHERE id = 1")
	c.mustEqual()
	if c.epoch() != epoch {
		c.t.Error("a change that Iceberg's metadata can say has begun a rescan")
	}
	c.run("ALTER TABLE a MODIFY m BIGINT; UPDATE a SET m = 1 << 40 WHERE id = 2; CREATE TABLE `b c` (`p.q` INT, _file INT, _file_ INT, _deleted INT, _fairfeed_exact INT)")
	c.run("INSERT `b c` VALUES (1, 2, 3, 4, 5)")
	c.catchUp()
	if got := fmt.Sprint(c.lake.linesOf("columns", "b@0020c", "")); got != `[b@0020c map["_deleted_":"4" "_fairfeed_exact_":"5" "_file_":"2" "_file__":"3" "p.q":"1"]]` {
		c.t.Error("Spark reads", got)
	}
	c.run("DROP TABLE `b c`; ALTER TABLE a ADD d INT NOT NULL DEFAULT 7")
	c.mustEqual()
	c.ask("change", "--force --columns '!secret'")
	c.catchUp()
	for _, file := range c.lake.sql("SELECT file_path p FROM %s.columns.a.files", c.lake.name) {
		if strings.Contains(string(must(os.ReadFile(strings.TrimPrefix(file["p"], "file:")))), "hush") {
			c.t.Error("a current file has a withheld value")
		}
	}
}

func (c icebergCase) epoch() uint64 {
	stream := must(c.api.Subscribe(c.t.Context(), c.database, client.Options{Peek: true}))
	defer stream.Close()
	return must(stream.Next(c.t.Context())).Epoch
}

func (c icebergCase) verifyAndRepair() {
	c.start("CREATE TABLE a (id INT PRIMARY KEY, n INT); INSERT a" + thirtyRows + "CREATE TABLE keyless (n INT); INSERT keyless VALUES (1), (1)")
	c.expect(c.t, "fairfeed subscription verify verified "+patiently, "equals the store: 32 rows")
	(&trial{refillCase: c.refillCase}).pause()
	c.run("UPDATE a SET n = -1 WHERE id = 1; DELETE FROM a WHERE id = 2; INSERT a VALUES (99, 0)")
	c.ask("seek", "--force --to now")
	c.ask("resume", "")
	c.expect(c.t, "fairfeed subscription verify verified "+patiently+" | tr -s ' '", "changed verified.a id=1", "extra verified.a id=2", "missing verified.a id=99")
	c.expect(c.t, "fairfeed subscription verify verified --repair "+patiently, "equals the store: 32 rows")
}

func (c icebergCase) meetOtherWriters() {
	c.start("CREATE TABLE a (id INT PRIMARY KEY, n INT); INSERT a" + thirtyRows)
	c.lake.sql("DELETE FROM %s.others.a", c.lake.name)
	await(c.t, "the idle table is filled again", func() bool { return len(c.lake.lines("others")) == rowsOfA })
	c.mustEqual()
	c.lake.sql("CREATE TABLE %s.others.theirs USING iceberg AS SELECT 1 id", c.lake.name)
	c.run("CREATE TABLE theirs (id INT PRIMARY KEY)")
	c.expect(c.t, "until fairfeed subscription describe others | grep -q 'that this sink has not created'; do sleep 0.2; done")
	if rows := c.lake.sql("SELECT * FROM %s.others.theirs", c.lake.name); len(rows) != 1 {
		c.t.Errorf("their table has %v", rows)
	}
}
