package tables

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	driver "github.com/go-sql-driver/mysql"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

var ddls = flag.Int("ddls", 24, "random ones whose messages a MySQL runs")

// messageReader is a MySQL that runs a topic's DDL messages and applies its rows.
type messageReader struct {
	*session
	source *session
	client *kgo.Client
	ran    map[string]bool
	// kinds counts the messages by their types.
	kinds    map[string]int
	afterDDL func()
}

// newMessageReader creates a subscription of a new database, which always has a table so that its topic gets watermarks.
func (k topics) newMessageReader(t *testing.T, target *database, name, params string, flags ...string) *messageReader {
	s := k.createDatabase(t, name)
	r := &messageReader{session: k.newReplica(s, target, name).session, source: s, ran: map[string]bool{}, kinds: map[string]int{}}
	r.run(fmt.Sprintf("SET sql_mode = '', time_zone = '+00:00'; CREATE DATABASE %s; USE %[1]s", name))
	k.create(s, name, "all?ddl=true&watermarks=true&partition-num=1&write-timeout=20s&"+params, append(flags, "--timeout 2m")...)
	r.client = must(kgo.NewClient(kgo.SeedBrokers(k.addresses), kgo.ConsumeTopics(name+".all"), kgo.FetchIsolationLevel(kgo.ReadCommitted())))
	t.Cleanup(r.client.Close)
	s.run("SET sql_mode = '', time_zone = '+00:00'; CREATE TABLE anchor (id INT PRIMARY KEY)")
	return r
}

// follow reads up to a watermark that has all that the source has committed.
func (r *messageReader) follow(k topics) {
	r.t.Helper()
	ts, began := r.source.landed(), time.Now()
	for watermark := uint64(0); watermark < ts && !r.t.Failed(); {
		if k.mustNotHaveStopped(r.t, r.source.database); time.Since(began) > patience {
			r.t.Fatalf("no watermark has reached %d", ts)
		}
		for record := range pollBriefly(r.t, r.client).RecordsAll() {
			var m struct {
				canalMessage
				SQL  string
				Old  []map[string]*string
				TiDB struct{ WatermarkTS uint64 } `json:"_tidb"`
			}
			check(r.t, json.Unmarshal(record.Value, &m))
			r.kinds[m.Type]++
			switch watermark = max(watermark, m.TiDB.WatermarkTS); {
			case m.SQL != "" && !r.ran[string(record.Key)]:
				r.t.Log("  ", m.SQL)
				r.ran[string(record.Key)] = true
				if r.run(m.SQL); r.afterDDL != nil {
					r.afterDDL()
				}
			case m.Type == "INSERT":
				r.run(m.insert())
			case m.Type == "UPDATE":
				r.run(m.delete(m.Old[0]) + "; " + m.insert())
			case m.Type == "DELETE":
				r.run(m.delete(m.Data[0]))
			}
		}
	}
}

func (r *messageReader) mustEqual(k topics) {
	r.t.Helper()
	r.follow(k)
	compareLines(r.t, "the reader", r.canalRows(), r.source.canalRows())
}

func (r *messageReader) allRows() (all []string) {
	for _, table := range r.query("SHOW TABLES") {
		for _, cells := range r.query("SELECT * FROM " + table[0]) {
			all = append(all, strings.Join(cells, ":"))
		}
	}
	return slices.Sorted(slices.Values(all))
}

func (m canalMessage) insert() string {
	var cells []string
	for name, value := range m.Data[0] {
		cells = append(cells, quote(name)+" = "+m.literal(name, value))
	}
	return fmt.Sprintf("REPLACE %s SET %s", quote(m.Table), strings.Join(cells, ", "))
}

func (m canalMessage) delete(row map[string]*string) string {
	var conditions []string
	for name, value := range row {
		if m.PKNames != nil && !slices.Contains(m.PKNames, name) {
			continue
		}
		column := quote(name)
		switch kind := m.MySQLType[name]; {
		case kind == "enum" || kind == "set":
			column += " + 0"
		case strings.HasSuffix(kind, "char") || strings.HasSuffix(kind, "text"):
			column = "CONVERT(" + column + " USING utf8mb4) COLLATE utf8mb4_0900_bin"
		}
		conditions = append(conditions, column+" <=> "+m.literal(name, value))
	}
	return fmt.Sprintf("DELETE FROM %s WHERE %s LIMIT 1", quote(m.Table), strings.Join(conditions, " AND "))
}

func (m canalMessage) literal(name string, value *string) string {
	kind, _, _ := strings.Cut(m.MySQLType[name], " ")
	switch {
	case value == nil:
		return "NULL"
	case kind == "float":
		return "CAST(" + *value + " AS FLOAT)"
	case kind == "json":
		return "CAST(_utf8mb4 X'" + hex.EncodeToString([]byte(*value)) + "' AS JSON)"
	case strings.HasSuffix(kind, "int") || slices.Contains([]string{"bit", "enum", "set", "year", "decimal", "double"}, kind):
		return *value
	case strings.HasSuffix(kind, "blob") || strings.HasSuffix(kind, "binary"):
		var data []byte
		for _, character := range *value {
			data = append(data, byte(character))
		}
		return "X'" + hex.EncodeToString(data) + "'"
	}
	return "_utf8mb4 X'" + hex.EncodeToString([]byte(*value)) + "'"
}

func pollBriefly(t *testing.T, client *kgo.Client) kgo.Fetches {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	return client.PollFetches(ctx)
}

func (l *lab) mustNotHaveStopped(t *testing.T, name string) {
	t.Helper()
	for _, part := range must(l.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: name})).Parts {
		if part.Sink.GetState() == fairfeedv1.SinkStatus_STOPPED {
			t.Fatalf("%s has stopped: %s", name, part.Sink.LastError)
		}
	}
}

func TestAReaderWhoRunsTheMessagesHasTheSourcesRows(t *testing.T) {
	t.Parallel()
	const readers = 8
	testtool.Find(t, "mysqld")
	roomy := startLab(t, "--set", "pullers.flags=[--memory-limit, 8GiB]") // Each reader has a sink.
	k, target := topics{roomy.addFront(t, "--row-format", "mixed"), startBrokers(t)}, startDatabase(t, mySQL)
	var playing errgroup.Group
	play := func(name string, test func(*testing.T, string)) {
		playing.Go(func() error {
			t.Run(name, func(t *testing.T) { test(t, name) })
			return nil
		})
	}
	for i := range readers {
		kind := []string{"events", "events", "events", "copies"}[i%4]
		play(fmt.Sprint(kind, i), func(t *testing.T, name string) {
			k.newMessageReader(t, target, name, "readers="+kind, "--renames=drop").playRandomly(k, rand.New(rand.NewPCG(*seed, uint64(i))), *ddls/readers)
		})
	}
	play("chosen", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "readers=events&time-zone=Asia/Shanghai", "--table='-chosen._*' --renames=drop")
		r.run("SET time_zone = '+08:00'")
		r.source.run(`SET time_zone = '+08:00'; CREATE TABLE t (id INT PRIMARY KEY, weight INT, zip INT); INSERT t VALUES (1, 750, 12345), (11, 1, 2);
			ALTER TABLE t CHANGE zip code VARCHAR(9) AFTER id; ALTER TABLE t ADD noon TIMESTAMP DEFAULT '2020-02-03 12:00:00', ADD made DATETIME(6) DEFAULT NOW(6);
			ALTER TABLE t PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN (9), PARTITION q VALUES LESS THAN (99))`)
		if r.mustEqual(k); r.kinds["INSERT"] != 2 {
			t.Errorf("rows that the messages could make have come again: %v", r.kinds)
		}
		for _, step := range []string{
			"ALTER TABLE t DROP weight, ADD refund INT DEFAULT 0",
			"ALTER TABLE t DROP code, ADD code INT",
			"ALTER TABLE t TRUNCATE PARTITION p",
			"CREATE TABLE _t_gho LIKE t; INSERT _t_gho SELECT * FROM t; RENAME TABLE t TO _t_del, _t_gho TO t; DROP TABLE _t_del",
			"CREATE TABLE u LIKE t; ALTER TABLE u REMOVE PARTITIONING; INSERT u (id) VALUES (12); ALTER TABLE t EXCHANGE PARTITION q WITH TABLE u",
			"ALTER TABLE t TRUNCATE PARTITION ALL",
		} {
			t.Log(step)
			r.source.run(step)
			r.mustEqual(k)
		}
		k.expect(t, "fairfeed subscription update chosen --route chosen.u=chosen.sales")
		r.source.run("INSERT u (id) VALUES (13)")
		if r.follow(k); fmt.Sprint(r.query("SELECT id FROM sales")) != "[[11] [13]]" {
			t.Errorf("under its new route the table has %v", r.query("SELECT id FROM sales"))
		}
	})
	for _, name := range []string{"copies", "events"} {
		for i, flag := range []string{"", "--snapshot"} {
			play(fmt.Sprint("rewound_", name, i), func(t *testing.T, database string) {
				k.newMessageReader(t, target, database, "readers="+name, "--renames=drop").playRewound(k, flag, rand.New(rand.NewPCG(*seed, uint64(i))))
			})
		}
	}
	play("widened", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "readers=events", "--columns 'widened.t: id'")
		r.source.run("CREATE TABLE t (id INT PRIMARY KEY, a INT); INSERT t VALUES (1, 10)")
		r.follow(k)
		k.expect(t, "fairfeed subscription change widened --force --columns 'widened.t: id, a'")
		r.source.run("INSERT t VALUES (2, 20)")
		r.mustEqual(k)
	})
	play("widened_keyless", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "readers=events", "--columns 'widened_keyless.t: id'")
		r.source.run("CREATE TABLE t (id INT, a INT); INSERT t VALUES (1, 10)")
		r.follow(k)
		k.expect(t, "fairfeed subscription change widened_keyless --force --columns 'widened_keyless.t: id, a'")
		r.mustEqual(k)
		k.expect(t, "fairfeed subscription change widened_keyless --force --rescan-table widened_keyless.t")
		r.mustEqual(k)
	})
	play("keyless_archive", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "", "--skip delete")
		before := r.source.landed()
		r.source.run("CREATE TABLE t (a INT); INSERT t VALUES (1), (2); DELETE FROM t WHERE a = 1; RENAME TABLE t TO u")
		r.follow(k)
		k.expect(t, fmt.Sprintf("fairfeed subscription seek %s --force --to %d", name, before))
		r.source.run("INSERT anchor VALUES (3)")
		r.follow(k)
		k.expect(t, "fairfeed subscription change keyless_archive --force --rescan-table keyless_archive.u")
		r.follow(k)
		if got := fmt.Sprint(r.query("SELECT * FROM u")); got != "[[2]]" || !slices.Contains(r.allRows(), "1") {
			t.Errorf("the reader has %s, and in all %s", got, r.allRows())
		}
	})
	for _, readers := range []string{"copies", "events"} {
		play("strict_archive_"+readers, func(t *testing.T, name string) {
			r := k.newMessageReader(t, target, name, "readers="+readers, "--skip delete,truncate,drop")
			r.run("SET sql_mode = 'STRICT_ALL_TABLES'")
			r.source.run(`CREATE TABLE a (id INT PRIMARY KEY, v VARCHAR(20)); CREATE TABLE b LIKE a; CREATE TABLE c LIKE a; CREATE TABLE d (id INT, v VARCHAR(20)); CREATE TABLE e LIKE a;
				INSERT a VALUES (1, NULL); INSERT b VALUES (2, 'long'), (3, 'b'); INSERT c VALUES (4, 'text'); INSERT d VALUES (5, 'x'), (5, 'y'); INSERT e VALUES (6, 'long');
				DELETE FROM a; ALTER TABLE a MODIFY v VARCHAR(20) NOT NULL; ALTER TABLE a MODIFY v VARCHAR(30) NOT NULL;
				DELETE FROM b WHERE id = 2; ALTER TABLE b MODIFY v VARCHAR(3); DROP TABLE c; CREATE TABLE c (id INT PRIMARY KEY, v INT);
				DELETE FROM d WHERE v = 'y'; ALTER TABLE d ADD PRIMARY KEY (id) /*T![clustered_index] NONCLUSTERED */; DELETE FROM e`)
			r.follow(k)
			k.expect(t, "fairfeed subscription pause "+name)
			r.source.run("ALTER TABLE e MODIFY v VARCHAR(3)")
			r.source.landed()
			k.expect(t, "fairfeed subscription seek "+name+" --force --to now --snapshot")
			k.expect(t, "fairfeed subscription resume "+name)
			r.source.run("INSERT e VALUES (7, 'e')")
			r.follow(k)
			compareLines(t, "the reader", slices.Compact(r.allRows()), []string{"1:" + null, "2:long", "3:b", "4:text", "5:x", "5:y", "6:long", "7:e"})
			if got := fmt.Sprint(r.query("SELECT * FROM b UNION ALL SELECT * FROM d")); got != "[[3 b] [5 x]]" {
				t.Errorf("the present tables have %s", got)
			}
		})
	}
	play("widened_archive", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "", "--skip delete --columns 'widened_archive.t: id'")
		r.source.run("CREATE TABLE t (id INT PRIMARY KEY, a INT)")
		before := r.source.landed()
		r.source.run("INSERT t VALUES (1, 10)")
		r.follow(k)
		k.expect(t, "fairfeed subscription change widened_archive --force --columns 'widened_archive.t: id, a'")
		r.source.run("INSERT anchor VALUES (2)")
		r.follow(k)
		r.source.run("DELETE FROM t")
		r.follow(k)
		k.expect(t, fmt.Sprintf("fairfeed subscription seek %s --force --to %d", name, before))
		r.source.run("INSERT anchor VALUES (3)")
		if r.follow(k); !slices.Contains(r.allRows(), "1:10") {
			t.Errorf("the reader has %v", r.allRows())
		}
	})
	play("truncated_archive", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "", "--skip delete")
		r.source.run(`CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1), (2); DELETE FROM t WHERE id = 1;
			ALTER TABLE t RENAME COLUMN id TO code; TRUNCATE t; INSERT t VALUES (3)`)
		r.mustEqual(k)
	})
	play("reorganized_archive", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "", "--skip delete")
		r.source.run(`CREATE TABLE t (a INT) PARTITION BY LIST (a) (PARTITION p VALUES IN (1), PARTITION q VALUES IN (2, 3)); INSERT t VALUES (1), (2);
			ALTER TABLE t REORGANIZE PARTITION q INTO (PARTITION q VALUES IN (2), PARTITION s VALUES IN (3))`)
		if r.follow(k); fmt.Sprint(r.query("SELECT * FROM t ORDER BY a")) != "[[1] [2]]" {
			t.Errorf("the reader has %v", r.query("SELECT * FROM t"))
		}
	})
	for _, readers := range []string{"copies", "events"} {
		play("skipped_"+readers, func(t *testing.T, name string) {
			r := k.newMessageReader(t, target, name, "readers="+readers)
			r.source.run("CREATE TABLE p (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION x VALUES LESS THAN (9)); CREATE TABLE q (id INT PRIMARY KEY)")
			r.follow(k)
			k.expect(t, "fairfeed subscription pause "+name)
			r.source.run(`ALTER TABLE p ADD PARTITION (PARTITION y VALUES LESS THAN (99)); CREATE TABLE t (id INT PRIMARY KEY); INSERT p VALUES (10); INSERT t VALUES (1);
				ALTER TABLE q PARTITION BY HASH (id) PARTITIONS 2; INSERT q VALUES (1), (2)`)
			r.source.landed()
			k.expect(t, "fairfeed subscription seek "+name+" --force --to now --snapshot")
			k.expect(t, "fairfeed subscription resume "+name)
			r.mustEqual(k)
			r.source.run("ALTER TABLE q TRUNCATE PARTITION p0")
			r.mustEqual(k)
		})
	}
	play("rotated_archive", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "", "--skip delete --renames=drop --table='-rotated_archive.out*'")
		r.source.run(`CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t VALUES (1, 10); DELETE FROM t; RENAME TABLE t TO u;
			CREATE TABLE t LIKE u; INSERT t VALUES (1, 20); RENAME TABLE t TO outside; CREATE TABLE t LIKE u; INSERT t VALUES (1, 30)`)
		r.follow(k)
		compareLines(t, "the reader", r.allRows(), []string{"1:10", "1:20", "1:30"})
		keys := map[string]bool{}
		for _, record := range k.records(t, name+".all") {
			if strings.Contains(record.Payload, `"type":"INSERT"`) {
				keys[record.Key] = true
			}
		}
		if len(keys) != 3 {
			t.Errorf("compaction would leave only %v", keys)
		}
		r.source.run("DROP TABLE u")
		r.follow(k)
		compareLines(t, "the reader", r.allRows(), []string{"1:20", "1:30"})
	})
	play("rewound_archive", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "", "--skip delete,truncate,drop")
		r.source.run("CREATE TABLE t (id INT PRIMARY KEY, a INT); INSERT t VALUES (1, 10), (2, 20); DELETE FROM t WHERE id = 1")
		before := r.source.landed()
		r.source.run("ALTER TABLE t RENAME COLUMN a TO b, ADD c INT; RENAME TABLE t TO u; INSERT u VALUES (3, 30, 31); CREATE TABLE t LIKE u")
		r.follow(k)
		k.expect(t, fmt.Sprintf("fairfeed subscription seek %s --force --to %d --snapshot", name, before))
		r.source.run("INSERT t VALUES (4, 40, 41)")
		r.follow(k)
		if got := fmt.Sprint(r.query("SELECT id, b, IFNULL(c, 0) FROM u UNION ALL SELECT * FROM t")); got != "[[1 10 0] [2 20 0] [3 30 31] [4 40 41]]" {
			t.Errorf("the reader has %s", got)
		}
	})
	play("rewound_columns", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "", "--skip delete")
		r.run("SET sql_mode = 'STRICT_ALL_TABLES'")
		r.source.run("CREATE TABLE t (id INT PRIMARY KEY, a INT); INSERT t VALUES (1, 10)")
		before := r.source.landed()
		r.source.run(`INSERT t VALUES (2, 20); ALTER TABLE t RENAME COLUMN a TO b; ALTER TABLE t ADD a INT NOT NULL; ALTER TABLE t ADD c INT DEFAULT 7;
			INSERT t VALUES (3, 30, 31, 32); DELETE FROM t WHERE id = 3`)
		r.follow(k)
		k.expect(t, fmt.Sprintf("fairfeed subscription seek %s --force --to %d", name, before))
		r.afterDDL = func() { // A replay may be cut short at any of them.
			if got := r.query("SELECT * FROM t WHERE id = 3"); !slices.Contains(got[0], "31") || !slices.Contains(got[0], "32") {
				t.Errorf("the kept row is %v", got)
			}
		}
		r.source.run("INSERT anchor VALUES (1)")
		r.follow(k)
		if got := fmt.Sprint(r.query("SELECT id, b, a, c FROM t")); got != "[[1 10 0 7] [2 20 0 7] [3 30 31 32]]" {
			t.Errorf("the reader has %s", got)
		}
	})
	play("rewound_types", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "", "--skip delete")
		r.run("SET sql_mode = 'STRICT_ALL_TABLES'")
		r.source.run(`CREATE TABLE t (id INT PRIMARY KEY, a SMALLINT NOT NULL); INSERT t VALUES (1, 10), (2, 20); DELETE FROM t WHERE id = 1;
			CREATE TABLE u LIKE t; INSERT u VALUES (7, 70); DELETE FROM u`)
		before := r.source.landed()
		r.source.run(`ALTER TABLE t MODIFY a INT NOT NULL; ALTER TABLE t MODIFY a BIGINT; INSERT t VALUES (3, 50000000000), (4, NULL);
			ALTER TABLE u CHANGE a b VARCHAR(9); INSERT u VALUES (8, 'text')`)
		r.follow(k)
		k.expect(t, fmt.Sprintf("fairfeed subscription seek %s --force --to %d", name, before))
		r.source.run("INSERT t VALUES (5, 60000000000)")
		r.follow(k)
		aside := r.query("SHOW TABLES LIKE '%kept%'")[0][0]
		got := fmt.Sprint(r.query("SELECT id, IFNULL(a, 0) FROM t"), r.query("SELECT * FROM u"), r.query("SELECT * FROM "+aside))
		if got != "[[1 10] [2 20] [3 50000000000] [4 0] [5 60000000000]] [[8 text]] [[7 70] [8 text]]" {
			t.Errorf("the reader has %s", got)
		}
	})
	play("archive", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "", "--skip delete,truncate,drop")
		r.source.run(`CREATE TABLE t (id INT PRIMARY KEY) PARTITION BY LIST (id) (PARTITION p VALUES IN (1), PARTITION q VALUES IN (2)); INSERT t VALUES (1);
			ALTER TABLE t DROP PARTITION p; ALTER TABLE t ADD PARTITION (PARTITION s VALUES IN (3)); INSERT t VALUES (3); DROP TABLE t;
			CREATE TABLE t (n INT, id INT PRIMARY KEY); INSERT t VALUES (4, 4);
			CREATE TABLE u LIKE t; CREATE TABLE v LIKE t; DROP TABLE u; RENAME TABLE v TO u; INSERT u VALUES (5, 5)`)
		r.follow(k)
		if got := fmt.Sprint(r.query("SELECT id FROM t UNION ALL SELECT id FROM u")); got != "[[1] [3] [4] [5]]" {
			t.Errorf("the reader has %s", got)
		}
	})
	play("kept_values", func(t *testing.T, name string) {
		r := k.newMessageReader(t, target, name, "readers=copies", "--skip delete,truncate,drop")
		r.source.run(`CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT); INSERT t VALUES (1, 10, 11); CREATE TABLE u LIKE t; INSERT u VALUES (2, 20, 21);
			CREATE TABLE v (id INT PRIMARY KEY, x INT, y INT); INSERT v VALUES (3, 30, 31); DELETE FROM u; DELETE FROM v;
			CREATE TABLE w (id INT PRIMARY KEY, n INT); INSERT w VALUES (7, 70), (8, 80); DELETE FROM w WHERE id = 7;
			DROP TABLE t; CREATE TABLE t (id INT PRIMARY KEY, a INT); INSERT t VALUES (4, 40)`)
		r.follow(k)
		k.expect(t, "fairfeed subscription change kept_values --force --columns 'kept_values.u: !b'")
		r.source.run("INSERT u VALUES (5, 50, 51)")
		r.follow(k)
		k.expect(t, "fairfeed subscription pause kept_values")
		r.source.run("ALTER TABLE v DROP y; ALTER TABLE v RENAME COLUMN x TO y; ALTER TABLE v ADD z INT")
		r.source.landed()
		k.expect(t, "fairfeed subscription seek kept_values --force --to now --snapshot")
		k.expect(t, "fairfeed subscription resume kept_values")
		r.source.run("INSERT v VALUES (6, 60, 61)")
		r.follow(k)
		k.expect(t, "fairfeed subscription change kept_values --force --columns 'kept_values.w: *, !secret*'")
		r.follow(k)
		r.source.run("ALTER TABLE w RENAME COLUMN n TO secret_n")
		await(t, "the stream stops", func() bool {
			return strings.Contains(must(k.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: name})).String(), "secret_n")
		})
		k.expect(t, "fairfeed subscription change kept_values --force --columns 'kept_values.w: *, !secret*, !secret_n'")
		r.follow(k)
		compareLines(t, "the reader", r.allRows(), []string{"1:10:11", "2:20:21", "3:30:" + null, "4:40", "5:50", "6:60:61", "7:70", "8", "8:80"})
	})
	check(t, playing.Wait())
}

// playRandomly compares the reader with its source after each of so many DDLs that MySQL takes.
func (r *messageReader) playRandomly(k topics, random *rand.Rand, count int) {
	s, t, elsewhere := r.source, r.t, r.source.database+"_elsewhere"
	s.run("CREATE DATABASE " + elsewhere + "; CREATE TABLE t (id INT PRIMARY KEY, a INT) SELECT 1 AS id, 2 AS a; CREATE TABLE u SELECT * FROM t")
	try := func(pattern string) bool {
		statement := strings.ReplaceAll(expand(pattern, random), "elsewhere", elsewhere)
		_, err := s.conn.ExecContext(t.Context(), statement)
		if err != nil && !errors.As(err, new(*driver.MySQLError)) {
			t.Fatal(err)
		} else if err == nil {
			t.Log(statement)
		}
		return err == nil
	}
	kinds := []string{"{create}", "{define}", "ALTER TABLE {table} {alter}", "ALTER TABLE {table} {alter}, {alter}", "ALTER TABLE {table} {partition}"}
	for played := 0; played < count && !t.Failed(); {
		if try("{write}"); try(kinds[random.IntN(len(kinds))]) {
			played++
			r.mustEqual(k)
		}
	}
	t.Logf("the messages were %v", r.kinds)
}

// playRewound seeks back twice, over DDLs whose later rows fit none of the earlier definitions, and over random ones if -ddls asks for many.
func (r *messageReader) playRewound(k topics, flag string, random *rand.Rand) {
	s := r.source
	s.run(`CREATE TABLE a (id INT PRIMARY KEY, n INT); INSERT a VALUES (1, 1), (2, 2); CREATE TABLE b (n INT); INSERT b VALUES (3);
		CREATE TABLE c LIKE a; INSERT c VALUES (4, 4); CREATE TABLE d LIKE a; INSERT d VALUES (5, 5);
		CREATE TABLE p (id INT PRIMARY KEY) PARTITION BY LIST (id) (PARTITION x VALUES IN (1), PARTITION y VALUES IN (2)); INSERT p VALUES (1)`)
	if flag == "" { // A change that comes again would be a second row.
		s.run("ALTER TABLE b MODIFY n INT NOT NULL, ADD UNIQUE (n)")
	}
	before := s.landed()
	s.run(`ALTER TABLE a ADD UNIQUE once (n); ALTER TABLE a DROP INDEX once; INSERT a VALUES (3, 1); ALTER TABLE b ADD m INT; INSERT b VALUES (6, 6);
		INSERT c VALUES (7, 7); DROP TABLE c; RENAME TABLE a TO e, d TO a, e TO d; CREATE TABLE f LIKE a; INSERT f VALUES (8, 8); ALTER TABLE f DROP n;
		INSERT p VALUES (2); ALTER TABLE p DROP PARTITION y; ALTER TABLE p ADD PARTITION (PARTITION z VALUES IN (3)); INSERT p VALUES (3)`)
	r.playRandomly(k, random, *ddls/100)
	r.mustEqual(k) // Otherwise the seek could lead forward.
	for range 2 {
		k.expect(r.t, fmt.Sprintf("fairfeed subscription seek %s --force --to %d %s", s.database, before, flag))
		s.run("INSERT anchor SELECT COUNT(*) FROM anchor")
		r.mustEqual(k)
	}
}
