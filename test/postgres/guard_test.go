package postgres

import (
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
			sinktest.Fails(t, commit(customers, 2, "ann"), "only its fairfeed sink may change the rows of orders")
			db.expectRows("a=ann")
		})
	}
}
