package tables

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

var sqlFiles = flag.String("sql", "testdata/sql/*.sql", "a pattern for the files to play through the SQL front")

func TestCopiesEqualMySQLsOwnSelect(t *testing.T) {
	t.Parallel()
	files := must(filepath.Glob(*sqlFiles))
	if len(files) == 0 {
		t.Fatal("no file matches ", *sqlFiles)
	}
	for _, format := range []string{"1", "2"} {
		t.Run("format"+format, func(t *testing.T) {
			t.Parallel()
			f := startFront(t, "--row-format", format)
			var playing errgroup.Group
			playing.SetLimit(8) // they mostly wait
			for _, file := range files {
				name := strings.TrimSuffix(filepath.Base(file), ".sql")
				playing.Go(func() error {
					t.Run(name, func(t *testing.T) { f.play(t, name, string(must(os.ReadFile(file)))) })
					return nil
				})
			}
			check(t, playing.Wait())
		})
	}
}

// play compares a copy that follows the script after each of its paragraphs, and at the end a replay and a new snapshot.
func (f *front) play(t *testing.T, name, script string) {
	s := f.createDatabase(t, name)
	f.subscribe(t, name+"-live", name)
	f.subscribe(t, name+"-replay", name)
	live := f.openCopy(t, name+"-live", client.Options{})
	for paragraph := range strings.SplitSeq(script, "\n\n") {
		t.Logf("playing %.60q", paragraph)
		s.run(paragraph)
		live.mustEqual(s)
	}
	if len(live.rows) == 0 {
		t.Error("no row was compared")
	}
	f.subscribe(t, name+"-snapshot", name)
	f.openCopy(t, name+"-replay", client.Options{Gateway: true}).mustEqual(s)
	f.openCopy(t, name+"-snapshot", client.Options{}).mustEqual(s)
}

// The parts share a front, which takes seconds to start.
func TestTablesInUse(t *testing.T) {
	t.Parallel()
	f := startFront(t, "--row-format", "mixed")
	t.Run("a row written while its column is dropped", f.writeDuringDropColumn)
	t.Run("transfers are whole at every watermark", f.transfer)
	t.Run("sysbench with DDL", f.sysbenchWithDDL)
	t.Run("the first trial's check", f.firstTrial)
}

// Such rows lack the column, and must not arrive with a made-up value for it.
func (f *front) writeDuringDropColumn(t *testing.T) {
	s := f.createDatabase(t, "dropping")
	s.run("CREATE TABLE t (id INT PRIMARY KEY, st ENUM('new', 'paid') NOT NULL DEFAULT 'paid')")
	f.subscribe(t, "dropping", "dropping")
	f.runAhead(s, `INSERT INTO t (id) VALUES (1); ALTER TABLE t DROP st; INSERT INTO t VALUES (2); INSERT INTO t VALUES (3); DELETE FROM t WHERE id = 1`)
	f.expect(t, "fairfeed consume dropping --until now | sort -k2 | cut -f3,5", `insert	{"id":1,"st":"paid"}
schema_change	altered
insert	{"id":2}
insert	{"id":3}
delete	{"id":1}`)
}

func (f *front) transfer(t *testing.T) {
	const accounts, clients, transfersEach = 16, 8, 60
	s := f.createDatabase(t, "bank")
	s.run("CREATE TABLE account (id INT PRIMARY KEY AUTO_INCREMENT, balance INT) PARTITION BY HASH (id) PARTITIONS 4;" +
		"INSERT INTO account (balance) VALUES (0)" + strings.Repeat(", (0)", accounts-1))
	f.subscribe(t, "bank", "bank")
	c := f.openCopy(t, "bank", client.Options{})
	c.atWatermark = func() {
		sum := 0
		for _, rows := range c.rows {
			for _, row := range rows {
				sum += must(strconv.Atoi(row[2]))
			}
		}
		if sum != 0 {
			t.Errorf("at %d the balances add up to %d", c.watermark, sum)
		}
	}
	var transferring errgroup.Group
	for i := range clients {
		random, script := rand.New(rand.NewPCG(*seed, uint64(i))), ""
		for range transfersEach {
			from := 1 + random.IntN(accounts-1)
			script += fmt.Sprintf("UPDATE bank.account SET balance = balance + IF(id = %[1]d, -%[2]d, %[2]d) WHERE id IN (%[1]d, %[1]d + 1);", from, 1+random.IntN(1000))
		}
		transferring.Go(func() error {
			_, err := f.db.Exec(script)
			return err
		})
	}
	c.followDuring(s, transferring.Wait)
}

// followDuring reads while work runs, and then compares the copy with MySQL's tables.
func (c *typedCopy) followDuring(s *session, work func() error) {
	done := make(chan error, 1)
	go func() {
		err := work()
		if err == nil {
			_, err = s.conn.ExecContext(c.t.Context(), "CALL sys.landed()")
		}
		done <- err
	}()
	for len(done) == 0 {
		c.readTo(c.watermark + 1)
	}
	check(c.t, <-done)
	c.mustEqual(s)
}

func (f *front) sysbenchWithDDL(t *testing.T) {
	program := testtool.Find(t, "sysbench")
	sysbench := func(arguments ...string) error {
		output, err := exec.CommandContext(t.Context(), program, append([]string{
			"oltp_write_only", "--mysql-host=" + f.host, "--mysql-port=" + f.port, "--mysql-user=root", "--mysql-ignore-errors=all",
			"--tables=2", "--table-size=1000", fmt.Sprint("--rand-seed=", *seed),
		}, arguments...)...).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	s := f.createDatabase(t, "sbtest")
	check(t, sysbench("prepare"))
	f.subscribe(t, "sysbench", "sbtest")
	var working errgroup.Group
	working.Go(func() error { return sysbench("--threads=8", "--rate=300", "--events=1200", "--time=0", "run") })
	working.Go(func() error {
		_, err := f.db.Exec(strings.Join([]string{
			"USE sbtest", "ALTER TABLE sbtest1 ADD note INT DEFAULT 7", "ALTER TABLE sbtest2 MODIFY k DECIMAL(12,1) NOT NULL",
			"ALTER TABLE sbtest1 PARTITION BY HASH (id) PARTITIONS 3", "RENAME TABLE sbtest1 TO aside, sbtest2 TO sbtest1, aside TO sbtest2",
			"ALTER TABLE sbtest2 DROP note", "ALTER TABLE sbtest2 TRUNCATE PARTITION p1",
		}, "; DO SLEEP(0.4); "))
		return err
	})
	f.openCopy(t, "sysbench", client.Options{}).followDuring(s, working.Wait)
}

func (f *front) firstTrial(t *testing.T) {
	testtool.Find(t, "mysql")
	testtool.Find(t, "jq")
	s := f.createDatabase(t, "shop")
	// Unlike TiDB, MySQL prints six digits of a FLOAT, and puts an object's shorter keys first.
	s.run(string(must(os.ReadFile("testdata/sql/every-type.sql"))) + `RENAME TABLE p28 TO orders; UPDATE orders SET f = 0.1, j = '{"a": [1, "é"]}' WHERE f > 0`)
	s.landed()
	block := regexp.MustCompile("(?s)against the SQL front -->\n```sh\n(.*?)\n```").FindSubmatch(must(os.ReadFile("../../docs/first-trial.md")))[1]
	script := strings.Replace(string(block), "-h 127.0.0.1 -P 4000", "--no-defaults -h "+f.host+" -P "+f.port, 1)
	if script == string(block) {
		t.Fatal("the page has another address, which may be that of a real database")
	}
	f.expect(t, script, "11 rows agree")
	f.expect(t, strings.Replace(script, ".row'", ".row | .d9 = null'", 1)+" || echo they differ", `"d9":"-12.000000345"`, "they differ")
}
