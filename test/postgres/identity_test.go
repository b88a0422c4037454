package postgres

import (
	"fmt"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// Each case is prepared when the table is at watermark 1, and happens at watermark 2, while the writer is open.
func TestTheSinkNoticesWhatBecomesOfItsTable(t *testing.T) {
	sql := func(text string) func(*database) func() {
		return func(db *database) func() { return func() { db.exec(text) } }
	}
	for name, c := range map[string]struct {
		prepare func(*database) (happen func())
		// The next writer either stops, or finds the checkpoint that the table's rows are at.
		stops string
		finds destination.Checkpoint
	}{
		"truncated":              {prepare: sql("TRUNCATE orders")},
		"dropped":                {prepare: sql("DROP TABLE orders")},
		"all tables dropped":     {prepare: sql("DROP TABLE orders, orders_ff_parts, orders_ff_stale CASCADE")},
		"swapped for a new one":  {prepare: sql("ALTER TABLE orders RENAME TO old; CREATE TABLE orders (LIKE old INCLUDING ALL)")},
		"restored with progress": {prepare: func(db *database) func() { return db.dump() }, finds: at(1)},
		"restored alone":         {prepare: func(db *database) func() { return db.dump("--table", "orders") }, stops: "cannot vouch for"},
		"progress dropped":       {prepare: sql("DROP TABLE orders_ff_parts CASCADE"), stops: "cannot vouch for"},
		"guard dropped":          {prepare: sql("DROP FUNCTION orders_fairfeed CASCADE"), stops: "cannot vouch for"},
		"guard disabled":         {prepare: sql("ALTER TABLE orders DISABLE TRIGGER USER"), stops: "cannot vouch for"},
		"a column replaced":      {prepare: sql("ALTER TABLE orders RENAME value TO old; ALTER TABLE orders ADD value bytea"), stops: "column value is bytea"},
		"a column renamed":       {prepare: sql("ALTER TABLE orders RENAME value TO body"), stops: "no column value"},
		"another primary key":    {prepare: sql("ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (key, value)"), stops: "primary key"},
		"unlogged":               {prepare: sql("ALTER TABLE orders SET UNLOGGED"), stops: "unlogged"},
	} {
		t.Run(name, func(t *testing.T) {
			db := newDatabase(t)
			w := db.open(asText, sinktest.Part(1))
			sinktest.Must(t, commit(w, 1, "a=1"))
			happen := c.prepare(db)
			sinktest.Must(t, commit(w, 2, "b=2"))
			happen()
			if commit(w, 3) == nil {
				t.Error("the writer went on")
			}
			w.Close()
			if c.stops != "" {
				sinktest.Stops(t, db.openError(sinktest.Part(2)), c.stops)
			} else if last := db.open(asText, sinktest.Part(2)).Last(); fmt.Sprint(last) != fmt.Sprint(c.finds) {
				t.Errorf("the next writer found %+v, want %+v", last, c.finds)
			}
		})
	}
}

func TestATableThatWasRestoredAloneHasNoWatermarkUntilItIsFilledAgain(t *testing.T) {
	db := newDatabase(t)
	w := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, commit(w, 1, "a=1"))
	restore := db.dump("--table", "orders")
	sinktest.Must(t, commit(w, 2, "a"))
	restore()
	sinktest.Stops(t, db.openError(sinktest.Part(2)), "cannot vouch for")
	db.expectWatermarks("0")
	db.exec("TRUNCATE orders")
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(3)), 3, "b=3"))
	db.expectRows("b=3")
	db.expectWatermarks("3")
}

// pg_dump --table leaves out the guard's function, so the copy has no guard.
func TestACopyOfBothTablesGoesOnUnlessTheOriginalHadLostItsGuard(t *testing.T) {
	for _, guarded := range []bool{true, false} {
		t.Run(fmt.Sprint("guarded: ", guarded), func(t *testing.T) {
			db := newDatabase(t)
			sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=1"))
			if !guarded {
				db.exec("DROP FUNCTION orders_fairfeed CASCADE; UPDATE orders SET value = 'mine'")
				sinktest.Stops(t, db.openError(sinktest.Part(2)), "cannot vouch for")
			}
			dump, err := db.server.Dump(t.Context(), db.name, "--table", "orders", "--table", "orders_ff_*")
			sinktest.Must(t, err)
			moved := newDatabaseOn(t, db.server)
			sinktest.Must(t, db.server.Restore(t.Context(), moved.name, "\\unset ON_ERROR_STOP\n"+dump))
			if !guarded {
				sinktest.Stops(t, moved.openError(sinktest.Part(3)), "cannot vouch for")
				return
			}
			sinktest.Must(t, sinktest.Check(t, moved.sink(asText), moved.env, sinktest.Source))
			w := moved.open(asText, sinktest.Part(2))
			if w.Last().ResumeTS != 1 {
				t.Errorf("the copy's writer found %+v", w.Last())
			}
			sinktest.Must(t, commit(w, 2, "b=2"))
			moved.expectRows("a=1", "b=2")
			_, err = moved.conn.Exec(t.Context(), "DELETE FROM orders")
			sinktest.Fails(t, err, "only its fairfeed sink")
			moved.exec("DROP FUNCTION orders_fairfeed CASCADE")
			sinktest.Stops(t, moved.openError(sinktest.Part(3)), "cannot vouch for")
		})
	}
}

func TestMaintenanceDoesNotDisturbTheSink(t *testing.T) {
	db := newDatabase(t)
	w := db.open(asText, sinktest.Part(1))
	for i, sql := range []string{"VACUUM FULL orders", "CREATE INDEX ON orders (value)", "ALTER TABLE orders ADD note text", "REINDEX TABLE orders"} {
		db.exec(sql)
		sinktest.Must(t, commit(w, uint64(i+1), fmt.Sprint("a=", i)))
	}
	db.expectRows("a=3")
}

func TestNobodyElseCanChangeTheRows(t *testing.T) {
	db := newDatabase(t)
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=1"))
	for _, sql := range []string{"DELETE FROM orders", "UPDATE orders SET value = '2'", "INSERT INTO orders VALUES ('b', '2', 1)"} {
		_, err := db.conn.Exec(t.Context(), sql)
		sinktest.Fails(t, err, "only its fairfeed sink may change the rows of orders")
	}
	db.expectRows("a=1")
}

func TestATableHoldsOneSubscriptionInOneFormat(t *testing.T) {
	db := newDatabase(t)
	w := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, commit(w, 1, "a=1"))
	other := sinktest.Part(1)
	other.ID++
	sinktest.Stops(t, sinktest.Check(t, db.sink(asText), db.env, other.Source), `another subscription, which is or was named "orders"`)
	other.Knows = wasDeleted
	sinktest.Stops(t, db.openError(other), "another subscription")
	sinktest.Stops(t, sinktest.Check(t, db.sink("table=orders&key-format=text"), db.env, sinktest.Source), "column value is text, and the sink writes bytea")
	sinktest.Must(t, sinktest.Check(t, db.sink(asText), db.env, sinktest.Source), commit(w, 2))

	db.exec("UPDATE orders_ff_parts SET format = 3")
	sinktest.Stops(t, db.openError(sinktest.Part(2)), "format 2")
	db.exec("TRUNCATE orders")
	db.open(asText, other)
}

func TestCheckLeavesNothingBehind(t *testing.T) {
	db := newDatabase(t)
	sinktest.Fails(t, sinktest.Check(t, db.sink("table=orders"), db.env, sinktest.Source), `add create-table=true to the URI, or run: CREATE TABLE "public"."orders" (key bytea PRIMARY KEY`)
	sinktest.Must(t, sinktest.Check(t, db.sink(asText), db.env, sinktest.Source))
	db.expect("SELECT tablename::text FROM pg_tables WHERE schemaname = 'public'")
}

func TestATableThatWouldTakeTwoKeysForOneIsRefused(t *testing.T) {
	db := newDatabase(t)
	db.exec(`CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TABLE orders (key text COLLATE any_case PRIMARY KEY, value text, commit_ts bigint)`)
	sinktest.Stops(t, db.openError(sinktest.Part(1)), "nondeterministic collation")
}

func TestASecurityPolicyCannotHideARowFromADelete(t *testing.T) {
	db := newDatabase(t)
	db.exec(fmt.Sprintf("CREATE USER %[1]s PASSWORD 'policed'; GRANT CREATE ON SCHEMA public TO %[1]s", db.name))
	db.env = sinktest.Environment(t, map[string]string{"password": "policed"})
	uri := fmt.Sprintf("postgres://%s@%s/%s?password=secret:password&%s", db.name, db.server.Address, db.name, asText)
	w := sinktest.Open(t, db.parse(uri), db.env, sinktest.Part(1))
	sinktest.Must(t, commit(w, 1, "a=1"))
	db.exec("ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
	sinktest.Fails(t, commit(w, 2, "a"), "row-level security")
	db.expectWatermarks("1")
}
