package postgres

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestASinkGoesOnWithAReleasedTable(t *testing.T) {
	t.Run("9d9df55", func(t *testing.T) {
		goOnWithTable(t, "9d9df55", 471686849367020252, 1799342534511001, 471686870650411689)
	})
	t.Run("9638e84", func(t *testing.T) {
		goOnWithTable(t, "9638e84", 471706182579372593, 1799416284863001, 471706190348488596)
	})
}

func goOnWithTable(t *testing.T, release string, id, session, resumeTS uint64) {
	db := newDatabase(t)
	dump, err := os.ReadFile("testdata/" + release + "/orders.sql")
	sinktest.Must(t, err, db.server.Restore(t.Context(), db.name, string(dump)))
	part := sinktest.Part(session + 1)
	part.ID = id
	w := db.open(asText, part)
	if reader, at, err := position.Decode(w.Last().Position); err != nil || reader.SubscriptionId != id || at.TS != resumeTS {
		t.Errorf("it resumes at %v, %v: %v", reader, at, err)
	}
	db.expectWatermarks(fmt.Sprint(resumeTS))
	sinktest.Must(t, commit(w, resumeTS+1, "shop/a3=found"))
	db.expectRows("shop/a2=shipped", "shop/a3=found")
}

func TestATableKeepsItsPositionsUnlessTheyAreVouchedFor(t *testing.T) {
	db := newDatabase(t)
	sinktest.Must(t, commit(db.open(asText, partOf(0, 2, 1)), 10, "a=1"), commit(db.open(asText, partOf(1, 2, 1)), 20, "b=1"))
	only := partOf(0, 1, 2)
	only.Vouch = func(held destination.Holdings) ([]byte, error) {
		return nil, destination.Permanentf("it holds %s and %s", held.Positions[0], held.Positions[1])
	}
	for range 2 {
		sinktest.Stops(t, db.openError(only), "it holds position 10 and position 20")
	}
}

func TestAnUpgradeThatWaitsForOneReaderLetsOthersRead(t *testing.T) {
	db := newDatabase(t)
	part := db.restoreLastRelease()
	long := db.connect()
	_, err := long.Exec(t.Context(), "BEGIN; SELECT FROM orders_fairfeed")
	sinktest.Must(t, err)

	db.exec("SET lock_timeout = '8s'")
	opened := inBackground(func() error { return db.openError(part) })
	for len(opened) == 0 {
		db.expectWatermarks("471706190348488596")
	}
	err = <-opened
	sinktest.Fails(t, err, "waiting to add columns to orders_fairfeed")
	sinktest.Fails(t, err, fmt.Sprint(long.PgConn().PID()))

	_, err = long.Exec(t.Context(), "COMMIT")
	sinktest.Must(t, err, commit(db.open(asText, part), 2, "b=2"))
	db.expectWatermarks("2")
}

func TestATableThatAnEarlierReleaseHasRightlyEmptiedIsTrusted(t *testing.T) {
	db := newDatabase(t)
	part := db.restoreLastRelease()
	// This is the commit of 9d9df55, which knows only its own columns.
	db.exec(`SET LOCAL session_replication_role = replica; DELETE FROM orders;
		UPDATE orders_fairfeed SET position = 'position 2', resume_ts = 2, watermark = 2`)
	w := db.open(asText, part)
	if got := string(w.Last().Position); got != "position 2" {
		t.Errorf("it resumes at %q", got)
	}
	sinktest.Must(t, commit(w, 3, "b=1"))
	db.expectWatermarks("3")
}

func (db *database) restoreLastRelease() destination.Part {
	dump, err := os.ReadFile("testdata/9638e84/orders.sql")
	sinktest.Must(db, err, db.server.Restore(db.Context(), db.name, string(dump)))
	part := sinktest.Part(1799416284863002)
	part.ID = 471706182579372593
	return part
}

// The table is a user's own, and everyone has only the rights that the released manual lists.
func TestAnUpgradeKeepsEveryonesRights(t *testing.T) {
	db := newDatabase(t)
	part := db.restoreLastRelease()
	db.exec(fmt.Sprintf(`CREATE USER %[1]s PASSWORD 'guest'; CREATE USER %[1]s_owner; CREATE USER "%[1]s reader"; CREATE USER %[1]s_monitor;
		ALTER TABLE orders OWNER TO %[1]s_owner; ALTER TABLE orders_fairfeed OWNER TO %[1]s; ALTER FUNCTION orders_fairfeed OWNER TO %[1]s;
		GRANT CREATE ON SCHEMA public TO %[1]s; GRANT SELECT, INSERT, UPDATE, DELETE, TRIGGER ON orders TO %[1]s; GRANT SELECT, DELETE ON orders_fairfeed TO %[1]s_owner;
		GRANT SELECT ON orders, orders_fairfeed TO "%[1]s reader"; GRANT SELECT (part, watermark) ON orders_fairfeed TO %[1]s_monitor;
		CREATE VIEW freshness AS SELECT min(watermark)::text FROM orders_fairfeed`, db.name))
	const columns = "SELECT json_object_keys(to_json(p)) FROM orders_fairfeed AS p"
	before := db.query(columns)
	env := sinktest.Environment(t, map[string]string{"password": "guest"})
	table := db.parse(fmt.Sprintf("postgres://%s@%s/%[1]s?password=secret:password&%[3]s", db.name, db.server.Address, asText))
	sinktest.Must(t, sinktest.Check(t, table, env, part.Source))
	w := sinktest.Open(t, table, env, part)
	sinktest.Must(t, w.Clear(everyKey, 0), scan(w, "shop/a2=new"), commit(w, 5))
	db.expectRows("shop/a2=new")
	db.expect(columns, before...)
	db.expect("TABLE freshness", "5")
	for _, role := range []string{" reader", "_monitor"} {
		db.exec(`SET ROLE "` + db.name + role + `"`)
		db.expectWatermarks("5")
	}
	db.exec("SET ROLE " + db.name + "_owner; TRUNCATE orders")
	db.expectWatermarks()
}

// A new reader has begun before each try.
func TestAnUpgradeGetsPastReadersThatOverlap(t *testing.T) {
	db := newDatabase(t)
	part, table := db.restoreLastRelease(), db.sink(asText)
	reading, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for range 12 {
		reader := db.connect()
		_, err := reader.Exec(t.Context(), "BEGIN; SELECT FROM orders_fairfeed")
		sinktest.Must(t, err)
		readers.Go(func() { _, _ = reader.Exec(reading, "SELECT pg_sleep(1.5); COMMIT") })
		if w, err := table.Open(t.Context(), db.env, part); err == nil {
			w.Close()
			return
		}
	}
	t.Error("the upgrade never waits for as long as one reader lasts")
}
