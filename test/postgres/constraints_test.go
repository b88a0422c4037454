package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// retrier is a part that opens another writer after each failure, as a running sink does.
type retrier struct {
	destination.Writer
	reopen func()
}

func (db *database) retrying(part func(session uint64) destination.Part) *retrier {
	r, table, session := new(retrier), db.sink(asText), uint64(0)
	r.reopen = func() {
		session++
		r.Writer = sinktest.Open(db, table, db.env, part(session))
	}
	r.reopen()
	return r
}

// do repeats work until it succeeds or stops the sink, for up to two minutes.
func (r *retrier) do(work func() error) error {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		err := work()
		if err == nil || destination.IsPermanent(err) || time.Now().After(deadline) {
			return err
		}
		r.Close()
		r.reopen()
	}
}

func (r *retrier) commit(watermark uint64, changes ...string) error {
	return r.do(func() error { return commit(r, watermark, changes...) })
}

// commitUntil goes on committing nothing until a query gives a row, or a part stops.
func (db *database) commitUntil(sql string, watermark uint64, parts ...*retrier) error {
	for deadline := time.Now().Add(time.Minute); len(db.query(sql)) == 0; time.Sleep(50 * time.Millisecond) {
		for _, part := range parts {
			if err := part.commit(watermark); err != nil {
				return err
			}
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("gave up waiting for %s", sql)
		}
	}
	return nil
}

const (
	isWhole = "SELECT '' FROM orders_fairfeed HAVING bool_and(watermark IS NOT NULL)"
	never   = "SELECT '' WHERE false"
)

// outOfPatience is a watermark by which every row that waits now should have found room.
func outOfPatience() uint64 { return tso.FromTime(time.Now().Add(time.Hour)) }

var exclusive = []string{"UNIQUE (value)", "UNIQUE (value) DEFERRABLE", "UNIQUE (value) INITIALLY DEFERRED", "EXCLUDE (value WITH =) INITIALLY DEFERRED"}

func TestADeferrableKeyIsRefused(t *testing.T) {
	for _, constraint := range []string{"DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (key) DEFERRABLE", "ADD UNIQUE (key) INITIALLY DEFERRED"} {
		t.Run(constraint, func(t *testing.T) {
			db := newDatabase(t)
			w := db.open(asText, sinktest.Part(1))
			db.exec("ALTER TABLE orders " + constraint)
			sinktest.Stops(t, commit(w, 1, "a=1"), "is deferrable")
			sinktest.Stops(t, sinktest.Check(t, db.sink(asText), db.env, sinktest.Source), "is deferrable")
		})
	}
}

func TestRowsOfOnePartSwapAUniqueValueInOneCommit(t *testing.T) {
	for _, constraint := range exclusive {
		t.Run(constraint, func(t *testing.T) {
			db := newDatabase(t)
			s := db.retrying(sinktest.Part)
			db.exec("ALTER TABLE orders ADD " + constraint)
			sinktest.Must(t, s.commit(1, "a=1", "b=2", "c=3"), s.commit(2, "a=2", "b=3", "c=1"))
			db.expectRows("a=2", "b=3", "c=1")
			db.expectWatermarks("2")

			err := s.commit(3, "d=1", "e=5")
			sinktest.Stops(t, err, `key "d"`)
			sinktest.Stops(t, err, `constraint "orders_value_`)
			db.expectWatermarks("2")
		})
	}
}

// An outdated import replays changes, with no watermark, before it clears the keys.
func TestAReplayedChangeWaitsForTheUniqueValueOfALaterRow(t *testing.T) {
	db := newDatabase(t)
	s := db.retrying(sinktest.Part)
	db.exec("ALTER TABLE orders ADD UNIQUE (value)")
	sinktest.Must(t, s.commit(10, "a=1"), s.commit(20, "a=2", "b=1"))
	s.reopen()
	sinktest.Must(t, s.Write(sinktest.Changes("a=1")), s.Flush(destination.Checkpoint{Position: []byte("replaying"), ResumeTS: 10}))
	db.expectWatermarks("0")
	sinktest.Must(t, s.Clear(everyKey, 0), scan(s, "a=2", "b=1"), s.commit(30))
	db.expectRows("a=2", "b=1")
	db.expectWatermarks("30")
}

func TestRowsOfTwoPartsSwapAUniqueValue(t *testing.T) {
	for _, constraint := range exclusive {
		t.Run(constraint, func(t *testing.T) {
			db := newDatabase(t)
			first := db.retrying(func(session uint64) destination.Part { return half(0, session) })
			second := db.retrying(func(session uint64) destination.Part { return half(1, session) })
			db.exec("ALTER TABLE orders ADD " + constraint)
			sinktest.Must(t, first.commit(1, "a="), second.commit(1, "x=2"), first.commit(2, "a=2", "b=3"), second.commit(2, "x="))
			db.expectWatermarks("0", "0")
			db.expectLeftOut("a", "x")
			second.reopen()
			sinktest.Must(t, db.commitUntil(isWhole, 3, first, second))
			db.expectRows("a=2", "b=3", "x=")
			db.expectLeftOut()

			// A true duplicate is refused, but only once the other part has had its chance.
			sinktest.Must(t, second.commit(4, "y=3"))
			second.reopen()
			sinktest.Must(t, second.commit(outOfPatience()))
			sinktest.Stops(t, db.commitUntil(never, outOfPatience(), first, second), `key "y"`)
		})
	}
}

func TestAPartThatCatchesUpAtOneGoHasNoValidRowRefused(t *testing.T) {
	db := newDatabase(t)
	first := db.retrying(func(session uint64) destination.Part { return half(0, session) })
	second := db.retrying(func(session uint64) destination.Part { return half(1, session) })
	db.exec("ALTER TABLE orders ADD UNIQUE (value)")
	sinktest.Must(t, first.commit(1, "a=1"), second.commit(1, "x=2"), first.commit(2, "a=2"), second.commit(outOfPatience(), "x=1"))
	sinktest.Must(t, db.commitUntil(isWhole, outOfPatience(), first, second))
	db.expectRows("a=2", "x=1")
}

// Side by side, each would wait for values that the other's transaction has touched.
func TestPartsWhoseChangesWaitTakeTurns(t *testing.T) {
	db := newDatabase(t)
	first, second := db.open(asText, half(0, 1)), db.open(asText, half(1, 1))
	db.exec("ALTER TABLE orders ADD UNIQUE (value)")
	sinktest.Must(t, commit(first, 1, "a=1"), commit(second, 1, "x=2"), commit(first, 2, "a=2"), commit(second, 2, "x=1"))
	sinktest.Must(t, first.Clear(keys.Share{}, 0)) // which leaves its transaction open
	done := inBackground(func() error { return commit(second, 3) })
	db.await("SELECT '' FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory'")
	sinktest.Must(t, commit(first, 3), awaitError(t, done))
}

func TestAWaitingChangeNeverReplacesALaterOne(t *testing.T) {
	db := newDatabase(t)
	first, second := db.open(asText, half(0, 1)), db.open(asText, half(1, 1))
	db.exec("ALTER TABLE orders ADD UNIQUE (value)")
	sinktest.Must(t, commit(first, 1, "c=3"), commit(second, 1, "x=1", "y=2", "z=3"), commit(first, 1, "a=1", "b=2"), commit(first, 2, "a=later"))
	// The change that waited in the part that is gone is lost, and the table says so.
	only := db.open(asText, partOf(0, 1, 2))
	sinktest.Must(t, commit(only, 3, "c", "x", "y"))
	db.expectRows("a=later", "b=2")
	db.expectLeftOut("z")
	db.expectWatermarks("0")
}

func TestRowsWaitForADeferredForeignKeyButNotForEver(t *testing.T) {
	db := newDatabase(t)
	var refused func() []string
	s := db.retrying(func(session uint64) destination.Part {
		part := sinktest.Part(session)
		refused = sinktest.PassRefused(&part)
		return part
	})
	db.exec(`CREATE TABLE customers (name text PRIMARY KEY); INSERT INTO customers VALUES ('ann');
		ALTER TABLE orders ADD FOREIGN KEY (value) REFERENCES customers INITIALLY DEFERRED`)
	sinktest.Must(t, s.commit(1, "a=ann", "b=late", "c=nobody"))
	db.expectRows("a=ann")
	db.exec("INSERT INTO customers VALUES ('late')")
	sinktest.Must(t, db.commitUntil("SELECT key FROM orders WHERE key = 'b'", outOfPatience(), s))
	db.expectLeftOut("c")
	if got := strings.Join(refused(), " "); got != "c" {
		t.Errorf("%q were refused", got)
	}

	db.exec("CREATE TABLE notes (about text REFERENCES orders INITIALLY DEFERRED); INSERT INTO notes VALUES ('a')")
	sinktest.Must(t, s.commit(2, "a", "c"))
	db.expectWatermarks("0")
	sinktest.Stops(t, db.commitUntil(never, outOfPatience(), s), `violates foreign key constraint "notes_about_fkey"`)
}

func TestAConstraintThatEndsEveryTransactionStopsTheSink(t *testing.T) {
	var orphans []string
	for i := range 6 {
		orphans = append(orphans, fmt.Sprint(i, "=", strings.Repeat("v", 1<<20)))
	}
	for want, sql := range map[string]string{
		"a deferred constraint has refused": trigger("AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW", "RAISE 'unbalanced'"),
		"violates foreign key":              "CREATE TABLE parents (id text PRIMARY KEY); ALTER TABLE orders ADD FOREIGN KEY (key) REFERENCES parents INITIALLY DEFERRED",
	} {
		t.Run(want, func(t *testing.T) {
			db := newDatabase(t)
			s := db.retrying(sinktest.Part)
			db.exec(sql)
			sinktest.Stops(t, s.commit(1, orphans...), want) // They are too large to wait.
		})
	}
}

func TestARowIsRefusedWhateverCodeItsTriggerRaises(t *testing.T) {
	for _, raise := range []string{"RAISE SQLSTATE 'AB123'", "ASSERT false", "RAISE unique_violation"} {
		t.Run(raise, func(t *testing.T) {
			db := newDatabase(t)
			w := db.open(asText, sinktest.Part(1))
			db.exec(trigger("AFTER INSERT ON orders FOR EACH ROW WHEN (new.key = 'b')", raise))
			sinktest.Stops(t, commit(w, 1, "a=1", "b=1"), `key "b"`)
		})
	}
}
