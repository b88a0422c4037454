package postgres

import (
	"context"
	"fmt"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// scan writes some rows of a snapshot that is not over, and flushes them.
func scan(w destination.Writer, rows ...string) error {
	if err := w.Write(snapshot(rows...)); err != nil {
		return err
	}
	return w.Flush(destination.Checkpoint{Position: []byte("scanning"), ResumeTS: 1})
}

// half returns one of two parts: 0 has the keys before m.
func half(number int, session uint64) destination.Part {
	part := partOf(number, 2, session)
	part.Scope = func() destination.Scope {
		return destination.Scope{Territory: halves[number], Followed: keys.Set{keys.Everything}}
	}
	return part
}

var halves = []keys.Share{{Ranges: keys.Set{{End: "m"}}}, {Ranges: keys.Set{{Start: "m", End: keys.Infinity}}}}

func TestAReloadOverwritesFirstAndSweepsWithTheWatermark(t *testing.T) {
	sought := sinktest.Part(2)
	sought.Generation = 2
	for name, successor := range map[string]destination.Part{"a crash": sinktest.Part(2), "a seek": sought, "a change of parts": partOf(0, 1, 2)} {
		t.Run(name, func(t *testing.T) {
			db := newDatabase(t)
			db.exec("CREATE TABLE orders (" + ordersColumns + ", note text); CREATE TABLE notes (about text REFERENCES orders)")
			w := db.open(asText, sinktest.Part(1))
			// As after a seek back, the row that must go has the latest timestamp.
			sinktest.Must(t, commit(w, 1, "a=old", "b=old", "c=old", "gone=old"))
			db.exec("UPDATE orders SET note = 'mine'; INSERT INTO notes VALUES ('a')")
			sinktest.Must(t, w.Clear(everyKey, 0), w.Write(sinktest.Changes("b=changed")), scan(w, "a=new"))
			db.expectRows("a=new", "b=changed", "c=old", "gone=old")
			db.expectWatermarks("0")

			w = db.open(asText, successor)
			sinktest.Must(t, scan(w, "c=new"))
			db.expectWatermarks("0")
			sinktest.Must(t, commit(w, 2))
			db.expectRows("a=new", "b=changed", "c=new")
			db.expectWatermarks("2")
			db.expect("SELECT DISTINCT note FROM orders", "mine")
			db.expect("SELECT key::text FROM orders_ff_stale")
		})
	}
}

func TestAClearCoversTheRowsBeforeItInItsTransaction(t *testing.T) {
	db := newDatabase(t)
	w := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, w.Write(sinktest.Changes("a=1", "b=1")), w.Clear(everyKey, 0), w.Write(sinktest.Changes("b=2")), w.Clear(everyKey, 0), commit(w, 1, "c=1"))
	db.expectRows("c=1")
}

func TestAPartSweepsOnlyItsOwnKeys(t *testing.T) {
	db := newDatabase(t)
	whole := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, commit(whole, 1, "a=old", "b=old", "x=old", "y=old"), whole.Clear(everyKey, 0), scan(whole))
	first, second := db.open(asText, half(0, 2)), db.open(asText, half(1, 2))
	sinktest.Must(t, scan(first, "a=new"), commit(first, 2))
	db.expectRows("a=new", "x=old", "y=old")
	sinktest.Must(t, scan(second, "x=new"), commit(second, 2))
	db.expectRows("a=new", "x=new")
}

func TestKeysThatAreNoLongerFollowedGoAtOnce(t *testing.T) {
	db, part := newDatabase(t), sinktest.Part(2)
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=1", "x=1"))
	part.Scope = func() destination.Scope {
		return destination.Scope{Territory: everyKey, Followed: halves[0].Ranges}
	}
	w := db.open(asText, part)
	sinktest.Must(t, w.Clear(everyKey, 0), scan(w))
	db.expectRows("a=1")
}

func TestAClearOfManyRangesSparesTheKeysBetweenThem(t *testing.T) {
	db := newDatabase(t)
	var even keys.Share
	for i := 0; i < 100_000; i += 2 {
		even.Ranges = append(even.Ranges, keys.Prefix(fmt.Appendf(nil, "many/%05d", i)))
	}
	w := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, commit(w, 1, manyPuts()...), w.Clear(even, 0), commit(w, 2))
	db.expect("SELECT count(*) || ' with ' || value::int % 2 FROM orders GROUP BY value::int % 2", "20000 with 1")
}

func TestAStaleRowGivesUpAUniqueValue(t *testing.T) {
	for name, constraint := range map[string]string{
		"a constraint":       "ALTER TABLE orders ADD UNIQUE (value)",
		"a deferred one":     "ALTER TABLE orders ADD UNIQUE (value) INITIALLY DEFERRED",
		"a partial index":    `CREATE UNIQUE INDEX ON orders (lower(value) COLLATE "C") INCLUDE (commit_ts) WHERE value NOT LIKE '%s$1'`,
		"a generated column": `ALTER TABLE orders ADD "a shop" int DEFAULT 1, ADD n int GENERATED ALWAYS AS (value::int) STORED, ADD id serial UNIQUE, ADD UNIQUE ("a shop", n)`,
		"an exclusion":       "ALTER TABLE orders ADD EXCLUDE USING gist (int4range(value::int, value::int + 5) WITH &&)",
	} {
		t.Run(name, func(t *testing.T) {
			db := newDatabase(t)
			s := db.retrying(sinktest.Part)
			sinktest.Must(t, s.commit(1, "a=10", "renamed=20", "z=30"))
			db.exec(constraint)
			sinktest.Must(t, s.Clear(everyKey, 0), scan(s), s.do(func() error { return scan(s, "b=20", "c=40") }))
			db.expectRows("a=10", "b=20", "c=40", "z=30")
			sinktest.Must(t, scan(s, "a=30", "z=10"), s.commit(2))
			db.expectRows("a=30", "b=20", "c=40", "z=10")
			db.expectWatermarks("2")
		})
	}
}

func TestAStaleRowOfAnotherPartIsWaitedFor(t *testing.T) {
	db := newDatabase(t)
	first, second := db.open(asText, half(0, 1)), db.open(asText, half(1, 1))
	db.exec("ALTER TABLE orders ADD UNIQUE (value)")
	sinktest.Must(t, commit(first, 1, "a=1"), commit(second, 1, "x=2"))
	sinktest.Must(t, second.Clear(halves[1], 0), scan(second), first.Clear(halves[0], 0), scan(first, "a=1", "b=2"))
	db.expectRows("a=1", "x=2")
	sinktest.Must(t, commit(second, 2), commit(db.open(asText, half(0, 2)), 2))
	db.expectRows("a=1", "b=2")
	db.expectWatermarks("2", "2")
}

func TestACopyFromWithinAReloadNeedsItsMarks(t *testing.T) {
	db := newDatabase(t)
	w := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, commit(w, 1, "a=old", "gone=old"), w.Clear(everyKey, 0), scan(w, "a=new"))
	sinktest.Stops(t, db.copyTables("--exclude-table-data", "orders_ff_stale").openError(sinktest.Part(2)), "cannot vouch for")
	moved := db.copyTables()
	sinktest.Must(t, commit(moved.open(asText, sinktest.Part(2)), 2))
	moved.expectRows("a=new")
}

func wasDeleted(context.Context, string, uint64) (bool, error) { return true, nil }

func TestAnAdoptedTablesRowsAreStale(t *testing.T) {
	const adopting = asText + "&adopt=true"
	db := newDatabase(t)
	db.exec("CREATE TABLE orders (" + ordersColumns + "); INSERT INTO orders VALUES ('a', 'theirs'), ('x', 'theirs')")
	sinktest.Stops(t, db.openError(half(0, 1)), "adopt=true")
	first, second := db.open(adopting, half(0, 1)), db.open(adopting, half(1, 1))
	sinktest.Must(t, scan(first, "a=1"), commit(first, 1))
	db.expectRows("a=1", "x=theirs")
	sinktest.Must(t, commit(second, 1))
	db.expectRows("a=1")

	later := sinktest.Part(1)
	later.ID++
	_, err := db.sink(adopting).Open(t.Context(), db.env, later)
	sinktest.Stops(t, err, "another cluster is writing")
	later.Knows = wasDeleted
	living := later
	living.Delivers = living.Knows
	_, err = db.sink(adopting).Open(t.Context(), db.env, living)
	sinktest.Stops(t, err, "which still exists")
	db.expectRows("a=1")

	sinktest.Must(t, commit(db.open(adopting, later), 2, "b=1"))
	db.expectRows("b=1")
	sinktest.Fails(t, commit(first, 3, "c=1"), "another owner")
	earlier := half(0, 2)
	earlier.Knows = wasDeleted
	_, err = db.sink(adopting).Open(t.Context(), db.env, earlier)
	sinktest.Stops(t, err, "a later subscription")
}
