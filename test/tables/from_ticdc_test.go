package tables

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	driver "github.com/go-sql-driver/mysql"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// TiCDC is not run. What it would have left at its checkpoint is written by hand, and the source goes on before the subscriptions begin.
func TestFiveChangefeedsMoveOverWithNoGap(t *testing.T) {
	t.Parallel()
	const tables = `CREATE TABLE %[1]sorders (id INT PRIMARY KEY, customer_id INT, total DECIMAL(8,2)); CREATE TABLE %[1]sitems (id INT PRIMARY KEY);
		INSERT %[1]sorders VALUES (1, 10, 1.5), (2, 20, 2.5); INSERT %[1]sitems VALUES (1);`
	const customers = "CREATE TABLE %[1]scustomers (id INT PRIMARY KEY, email TEXT, phone TEXT); INSERT %[1]scustomers VALUES (10, 'a@b', '555');"
	k, registry, dir := startTopics(t), kafkaserver.StartRegistry(t, ""), t.TempDir()
	s, legacy := k.createDatabase(t, "shop"), k.createDatabase(t, "legacy")
	first, second := startDatabase(t, mySQL), startDatabase(t, mySQL)
	standby, archive := k.newReplica(s, first, "1-mysql"), k.newReplica(s, second, "4-archive")
	s.run(fmt.Sprintf(tables+customers, ""))
	legacy.run("CREATE TABLE orders_bak (id INT PRIMARY KEY); INSERT orders_bak VALUES (1)")
	standby.run(fmt.Sprintf("CREATE DATABASE shop;"+tables+customers, "shop.") + fmt.Sprintf("CREATE DATABASE dw;"+tables+customers, "dw.shop_"))
	archive.run(fmt.Sprintf("CREATE DATABASE shop;"+tables, "shop.") + "INSERT shop.orders VALUES (0, 0, 0)")
	checkpoint := s.landed()
	s.run("UPDATE orders SET customer_id = 11 WHERE id = 1; DELETE FROM orders WHERE id = 2; INSERT customers VALUES (11, 'c@d', '556')")

	hosts := strings.NewReplacer("feed@db1:3306", "root@"+first.address, "feed@warehouse:3306", "root@"+first.address, "feed@archive:3306", "root@"+second.address,
		"broker1:9092", k.addresses, "replication-factor=3", "replication-factor=1", "http://registry:8081", registry.URL)
	var names []string
	for _, file := range must(filepath.Glob(filepath.Join(must(filepath.Abs("../../internal/cli/ticdc/testdata")), "*.toml"))) {
		name, flags := strings.TrimSuffix(filepath.Base(file), ".toml"), strings.Split(string(must(os.ReadFile(file))), "\n")[1][2:]
		k.expect(t, fmt.Sprintf("fairfeed from-ticdc --config %q --start-ts %d %s > %q", file, checkpoint, hosts.Replace(flags), filepath.Join(dir, name+".yaml")))
		names = append(names, name)
	}
	// Its exclusions guard no secret, which the operator must say.
	k.expect(t, fmt.Sprintf(`sed -i "s/- '!/- '-/" %q/1-mysql.yaml`, dir))
	k.expect(t, fmt.Sprintf("fairfeed apply --force --timeout 2m -f %q", dir))
	s.run("ALTER TABLE orders ADD currency CHAR(3) NOT NULL DEFAULT 'EUR'; INSERT orders VALUES (3, 10, 3.5, 'USD'); TRUNCATE items; INSERT items VALUES (2)")
	legacy.run("CREATE TABLE orders_16 LIKE orders_bak; INSERT orders_16 VALUES (16)")
	for _, name := range names {
		k.awaitSink(t, name, s.landed())
	}
	k.expect(t, fmt.Sprintf("fairfeed apply --dry-run -f %q | { ! grep -i 'change '; }; ! fairfeed subscription list | grep incomplete", dir))

	expect := func(what string, got any, want string) {
		if t.Helper(); fmt.Sprint(got) != want {
			t.Errorf("%s: got %v, want %s", what, got, want)
		}
	}
	standby.mustEqual()
	expect("the shards", standby.query("SHOW TABLES IN legacy"), "[[orders_16]]")
	expect("the warehouse", standby.query("SELECT *, (SELECT sum(id) FROM dw.shop_items) FROM dw.shop_orders"), "[[1 11 1.50 EUR 2] [3 10 3.50 USD 2]]")
	expect("the archive", archive.query("SELECT id, customer_id, (SELECT sum(id) FROM shop.items) FROM shop.orders"), "[[0 0 3] [1 11 3] [2 20 3] [3 10 3]]")

	partition := func(customer string) uint32 {
		return (crc32.ChecksumIEEE([]byte("shoporders")) ^ crc32.ChecksumIEEE([]byte("customer_id"+customer))) % 6
	}
	want := []string{
		fmt.Sprint(partition("10"), " DELETE id=1"), fmt.Sprint(partition("11"), " INSERT id=1"), fmt.Sprint(partition("20"), " DELETE id=2"),
		"0 ALTER id=", fmt.Sprint(partition("10"), " INSERT id=3"),
	}
	expect("orders", k.canalEvents(t, "orders"), fmt.Sprint(slices.Sorted(slices.Values(want))))
	expect("items", strings.Contains(fmt.Sprint(k.canalEvents(t, "shop_items")), "0 TRUNCATE id="), "true")
	if all := fmt.Sprint(k.records(t, "shop_customers")); !strings.Contains(all, `"id":"11"`) || strings.Contains(all, "c@d") || strings.Contains(all, "phone") {
		t.Errorf("customers has %s", all)
	}
	var inAvro []string
	for _, records := range k.partitions(t, "tidb_shop_orders") {
		for _, record := range records {
			event := fmt.Sprint(must(registry.Decode(record.Key))["id"], " deleted")
			if record.Value != nil {
				value := must(registry.Decode(record.Value))
				event = fmt.Sprint(value["id"], " ", value["_tidb_op"], " ", value["total"], " ", value["currency"])
			}
			inAvro = append(inAvro, event)
		}
	}
	expect("Avro", firstOfEach(inAvro), "[1 u 3/2 <nil> 2 deleted 3 c 7/2 USD]")
	expect("its schemas", registry.Versions("tidb_shop_orders-value"), "2")
}

func TestAReplicaGoesOnFromACheckpointAtADDLWhetherOrNotThatHasRun(t *testing.T) {
	t.Parallel()
	const tables = `CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, b INT, UNIQUE once (b)); INSERT t VALUES (1, 10, 11); CREATE TABLE u LIKE t; INSERT u VALUES (2, 20, 21);
		CREATE TABLE p (id INT PRIMARY KEY) PARTITION BY LIST (id) (PARTITION x VALUES IN (1), PARTITION y VALUES IN (2)); INSERT p VALUES (1), (2);`
	f, target := startLab(t).addFront(t), startDatabase(t, mySQL)
	var playing errgroup.Group
	playing.SetLimit(4) // The pullers have room for only so many replicas.
	play := func(name string, test func(*testing.T)) {
		playing.Go(func() error {
			t.Run(name, test)
			return nil
		})
	}
	for i, step := range [][2]string{
		{"ALTER TABLE t ADD c INT DEFAULT 5", "INSERT t VALUES (3, 30, 31, 32)"},
		{"ALTER TABLE t DROP a", "INSERT t VALUES (3, 31)"},
		{"ALTER TABLE t RENAME COLUMN a TO c", "UPDATE t SET c = 12"},
		{"ALTER TABLE t MODIFY a VARCHAR(9)", "INSERT t VALUES (3, 'x', 31)"},
		{"ALTER TABLE t ADD UNIQUE more (a), ADD INDEX plain (a, b)", "UPDATE t SET a = 12"},
		{"ALTER TABLE t DROP INDEX once", "INSERT t VALUES (3, 30, 11)"},
		{"RENAME TABLE t TO old, u TO t", "INSERT t VALUES (3, 30, 31)"},
		{"RENAME TABLE t TO v, u TO t, v TO u", "INSERT t VALUES (3, 30, 31)"},
		{"TRUNCATE t", "INSERT t VALUES (3, 30, 31)"},
		{"DROP TABLE t", "DELETE FROM u"},
		{"CREATE TABLE v LIKE t", "INSERT v VALUES (3, 30, 31)"},
		{"ALTER TABLE p DROP PARTITION x", "DELETE FROM p"},
	} {
		for _, hasRun := range []bool{false, true} {
			play(fmt.Sprint(step[0], " ", hasRun), func(t *testing.T) {
				name := fmt.Sprint("at_", i, "_", hasRun)
				s := f.createDatabase(t, name)
				r := f.newReplica(s, target, name)
				s.run(tables)
				r.run(fmt.Sprintf("CREATE DATABASE %s; USE %[1]s;", name) + tables)
				f.expect(t, fmt.Sprintf("fairfeed subscription create probe_%s --table '%[1]s.*' --start-ts %d", name, s.landed()))
				if s.run(step[0] + ";" + step[1]); hasRun {
					r.run(step[0] + ";" + step[1])
				}
				r.create(target.uri(target.address, "adopt=true"), fmt.Sprint("--start-ts ", f.firstSchemaChange(t, "probe_"+name)-1)).mustEqual()
			})
		}
	}
	check(t, playing.Wait())
}

// firstSchemaChange returns the timestamp of a subscription's.
func (f *front) firstSchemaChange(t *testing.T, name string) uint64 {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	stream := must(f.api.Subscribe(ctx, name, client.Options{}))
	defer stream.Close()
	for {
		if event := must(stream.Next(ctx)); event.Kind == client.SchemaChange {
			return event.TS
		}
	}
}

// firstOfEach leaves out the repeats that a sink may send.
func firstOfEach(events []string) (first []string) {
	for _, event := range events {
		if !slices.Contains(first, event) {
			first = append(first, event)
		}
	}
	return first
}

// canalEvents returns each as "PARTITION TYPE id=ID", sorted.
func (b *brokers) canalEvents(t *testing.T, topic string) []string {
	events := map[string]bool{}
	for partition, records := range b.partitions(t, topic) {
		for _, record := range records {
			var m struct {
				Type string
				Data [1]struct{ ID string }
			}
			check(t, json.Unmarshal(record.Value, &m))
			events[fmt.Sprint(partition, " ", m.Type, " id=", m.Data[0].ID)] = true
		}
	}
	return slices.Sorted(maps.Keys(events))
}

func TestAReaderWhoRunsTheDDLMessagesHasTheSourcesTables(t *testing.T) {
	t.Parallel()
	k, target := startTopics(t), startDatabase(t, mySQL)
	for _, readers := range []string{"events", "copies"} {
		t.Run(readers, func(t *testing.T) {
			s, random := k.createDatabase(t, readers), rand.New(rand.NewPCG(*seed, 4))
			r, seen := k.newReplica(s, target, readers), map[string]bool{}
			r.run("SET sql_mode = ''; CREATE DATABASE " + readers)
			k.create(s, readers, "all?ddl=true&partition-num=1&readers="+readers, "--renames=drop")
			follow := func() (kinds []string) {
				k.awaitSink(t, readers, s.landed())
				for _, record := range k.records(t, readers+".") {
					var m struct{ Type, SQL string }
					if check(t, json.Unmarshal([]byte(record.Payload), &m)); m.SQL != "" && !seen[record.Key] {
						t.Log(m.SQL)
						r.run(m.SQL)
						seen[record.Key], kinds = true, append(kinds, m.Type)
					}
				}
				const tables = "SELECT table_name FROM information_schema.tables WHERE table_type = 'BASE TABLE' AND table_schema = ? ORDER BY 1"
				got, want := slices.Concat(r.query(tables, readers)...), slices.Concat(s.query(tables, readers)...)
				for _, table := range slices.Clone(want) {
					got, want = append(got, r.definition(mySQL, mySQL, table)...), append(want, s.definition(mySQL, mySQL, table)...)
				}
				compareLines(t, "the reader", got, want)
				return kinds
			}
			s.run("CREATE TABLE a (id INT PRIMARY KEY, n INT); CREATE TABLE b (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN (9), PARTITION q VALUES LESS THAN (99))")
			follow()
			r.run(fmt.Sprintf("INSERT %s.a VALUES (1, 7); INSERT %[1]s.b VALUES (1), (11)", readers))
			s.run("ALTER TABLE a CHANGE n m VARCHAR(9); CREATE INDEX i ON a (m); DROP INDEX i ON a; ALTER TABLE b DROP PARTITION p; RENAME TABLE a TO c, b TO a, c TO b")
			kinds := follow()
			if got := fmt.Sprint(kinds, r.query("SELECT * FROM "+readers+".a, "+readers+".b")); got != "[ALTER CINDEX DINDEX ALTER ALTER RENAME RENAME RENAME] [[11 1 7]]" {
				t.Errorf("got %s", got)
			}
			s.run("TRUNCATE a; DROP TABLE a, b")
			if got := fmt.Sprint(follow()); got != "[TRUNCATE ERASE ERASE]" {
				t.Errorf("got %s", got)
			}
			s.run("CREATE DATABASE IF NOT EXISTS elsewhere; SET sql_mode = ''; CREATE TABLE t (id INT PRIMARY KEY, a INT) SELECT 1 AS id; CREATE TABLE u SELECT * FROM t")
			for i := 1; i <= *statements/2 && !t.Failed(); i++ {
				statement := expand("{statement}", random)
				_, err := s.conn.ExecContext(t.Context(), statement)
				if t.Logf("%s -- %v", statement, err); err != nil && !errors.As(err, new(*driver.MySQLError)) {
					t.FailNow()
				}
				if s.run("COMMIT"); i%50 == 0 {
					follow()
				}
			}
			follow()
		})
	}
}
