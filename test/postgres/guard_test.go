package postgres

import (
	"fmt"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

const (
	ordersColumns = "key text PRIMARY KEY, value text, commit_ts bigint"
	customersSink = "table=customers&create-table=true&key-format=text&value-format=text"
	cascade       = "ALTER TABLE orders ADD FOREIGN KEY (value) REFERENCES customers ON DELETE CASCADE"
)

func TestATableWhoseRowsOthersWouldChangeIsRefused(t *testing.T) {
	for name, c := range map[string]struct{ sql, stops string }{
		"a cascade":              {cascade, "foreign key orders_value_fkey"},
		"a cascade within it":    {"ALTER TABLE orders ADD FOREIGN KEY (value) REFERENCES orders ON DELETE CASCADE", "foreign key"},
		"a value set to null":    {"ALTER TABLE orders ADD FOREIGN KEY (value) REFERENCES customers ON DELETE SET NULL", "foreign key"},
		"a partition":            {"CREATE TABLE whole (LIKE orders) PARTITION BY RANGE (key); ALTER TABLE whole ATTACH PARTITION orders DEFAULT", "partition"},
		"a child":                {"ALTER TABLE orders INHERIT customers", "parent"},
		"a parent":               {"ALTER TABLE customers INHERIT orders", "child"},
		"a rule that skips":      {"CREATE RULE own AS ON DELETE TO orders DO INSTEAD NOTHING", "rule own"},
		"a rule that adds":       {"CREATE RULE own AS ON DELETE TO orders DO ALSO UPDATE orders SET value = ''", "rule own"},
		"a plain foreign key":    {"ALTER TABLE orders ADD FOREIGN KEY (value) REFERENCES customers INITIALLY DEFERRED", ""},
		"an own column set null": {"ALTER TABLE orders ADD seller text REFERENCES customers ON DELETE SET NULL", ""},
	} {
		t.Run(name, func(t *testing.T) {
			db := newDatabase(t)
			db.exec("CREATE TABLE orders (" + ordersColumns + "); CREATE TABLE customers (" + ordersColumns + "); " + c.sql)
			if err := db.openError(sinktest.Part(1)); c.stops == "" {
				sinktest.Must(t, err)
			} else {
				sinktest.Stops(t, err, c.stops)
			}
		})
	}
}

func TestATableThatBecomesAPartitionLosesItsWatermark(t *testing.T) {
	db := newDatabase(t)
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=1"))
	db.exec("CREATE TABLE whole (LIKE orders) PARTITION BY RANGE (key); ALTER TABLE whole ATTACH PARTITION orders DEFAULT")
	sinktest.Stops(t, db.openError(sinktest.Part(2)), "partition")
	db.expectWatermarks("0")
}

func TestOneSinkCannotChangeAnothersRows(t *testing.T) {
	for name, link := range map[string]func(*database){
		"by a foreign key": func(db *database) { db.exec(cascade) },
		"by a trigger": func(db *database) {
			db.exec(trigger("AFTER DELETE ON customers FOR EACH ROW", "DELETE FROM orders WHERE value = old.key; RETURN NULL"))
		},
		"past an earlier release's guard": func(db *database) {
			db.exec(cascade + `; CREATE OR REPLACE TRIGGER orders_fairfeed BEFORE DELETE ON orders
				WHEN (current_setting('fairfeed.sink', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION orders_fairfeed()`)
			sinktest.Stops(db, db.openError(sinktest.Part(2)), "foreign key")
		},
	} {
		t.Run(name, func(t *testing.T) {
			db := newDatabase(t)
			other := sinktest.Part(1)
			other.ID++
			customers := db.open(customersSink, other)
			sinktest.Must(t, commit(customers, 1, "ann=1"), commit(db.open(asText, sinktest.Part(1)), 1, "a=ann"))
			link(db)
			sinktest.Stops(t, commit(customers, 2, "ann"), "only its fairfeed sink may change the rows of orders")
			db.expectRows("a=ann")
		})
	}
}

func TestARuleCannotRedirectADeleteToAnotherSinksTable(t *testing.T) {
	db := newDatabase(t)
	other := sinktest.Part(1)
	other.ID++
	orders := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, commit(db.open(customersSink, other), 1, "ann=1"), commit(orders, 1, "a=ann"))
	db.exec("CREATE RULE own AS ON DELETE TO orders DO INSTEAD DELETE FROM customers WHERE key = old.value")
	sinktest.Stops(t, commit(orders, 2, "a"), "rule own")
	db.expect("SELECT key FROM customers", "ann")
	db.expectWatermarks("1")
	orders.Close()
	db.exec("DROP RULE own ON orders")
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(2)), 2, "a"))
	db.expectRows()
}

func TestAnEncodingThatMergesCharactersTakesOnlyBytes(t *testing.T) {
	t.Parallel()
	inEncoding := func(name string) *database {
		return newDatabaseOn(t, shared, "TEMPLATE template0 LOCALE 'C' ENCODING", name)
	}
	db := inEncoding("EUC_JP")
	for _, format := range []string{"key-format=text", "key-format=json", "value-format=text", "value-format=json"} {
		sinktest.Stops(t, sinktest.Check(t, db.sink("table=orders&create-table=true&"+format), db.env, sinktest.Source), "encoding EUC_JP")
	}
	sinktest.Must(t, commit(db.open("table=orders&create-table=true", sinktest.Part(1)), 1, "\uffe4=stays", "\u00a6"))
	db.expect("SELECT encode(value, 'escape') FROM orders", "stays")
	for _, name := range []string{"LATIN1", "SQL_ASCII"} {
		sinktest.Must(t, commit(inEncoding(name).open(asText, sinktest.Part(1)), 1, "\u00a6=1"))
	}
}

func TestATableThatIsTruncatedWithTriggersOffLosesItsWatermarks(t *testing.T) {
	for _, truncate := range []string{
		"SET LOCAL session_replication_role = replica; TRUNCATE orders",
		"ALTER TABLE orders DISABLE TRIGGER ALL; TRUNCATE orders; ALTER TABLE orders ENABLE TRIGGER ALL",
	} {
		t.Run(truncate, func(t *testing.T) {
			db := newDatabase(t)
			first, second := db.open(asText, partOf(0, 2, 1)), db.open(asText, partOf(1, 2, 1))
			sinktest.Must(t, commit(second, 1), commit(first, 1, "a=1"))
			db.exec(truncate)
			sinktest.Fails(t, commit(second, 2, "b=1"), "truncated")
			db.open(asText, partOf(1, 2, 2))
			db.expectWatermarks("0", "0")
		})
	}
}

func TestATablesOwnerCanTruncateItWithTheManualsGrants(t *testing.T) {
	db := newDatabase(t)
	db.exec(fmt.Sprintf(`CREATE USER "%[1]s owner"; CREATE USER %[1]s PASSWORD 'guest'; GRANT CREATE ON SCHEMA public TO %[1]s;
		CREATE TABLE orders (%[2]s); ALTER TABLE orders OWNER TO "%[1]s owner"; GRANT SELECT, INSERT, UPDATE, DELETE, TRIGGER ON orders TO %[1]s`, db.name, ordersColumns))
	env := sinktest.Environment(t, map[string]string{"password": "guest"})
	table := db.parse(fmt.Sprintf("postgres://%s@%s/%[1]s?password=secret:password&%[3]s", db.name, db.server.Address, asText))
	sinktest.Must(t, commit(sinktest.Open(t, table, env, sinktest.Part(1)), 1, "a=1"))
	db.exec(fmt.Sprintf(`SET LOCAL ROLE "%s owner"; TRUNCATE orders`, db.name))
	db.expectWatermarks()
}

func TestAFunctionInADefaultCannotChangeAnotherSinksRows(t *testing.T) {
	db := newDatabase(t)
	other := sinktest.Part(1)
	other.ID++
	customers := db.open(customersSink, other)
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=ann"))
	db.exec(`CREATE FUNCTION purge() RETURNS int LANGUAGE sql AS 'DELETE FROM orders; SELECT 1'; ALTER TABLE customers ADD own int DEFAULT purge()`)
	sinktest.Stops(t, commit(customers, 1, "ann=1"), "only its fairfeed sink may change the rows of orders")
	db.expectRows("a=ann")
}
