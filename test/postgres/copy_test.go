package postgres

import (
	"fmt"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// copyTables restores the tables and the view in a new database as psql does by default, going on past errors.
func (db *database) copyTables(flags ...string) *database {
	dump, err := db.server.Dump(db.Context(), db.name, append(flags, "--table", "orders", "--table", "orders_fairfeed", "--table", "orders_ff_*")...)
	sinktest.Must(db, err)
	moved := newDatabaseOn(db.TB, db.server)
	sinktest.Must(db, db.server.Restore(db.Context(), moved.name, "\\unset ON_ERROR_STOP\n"+dump))
	return moved
}

func TestACopyWhoseRowsDidNotArriveIsAnEmptyTable(t *testing.T) {
	db := newDatabase(t)
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=1"))
	moved := db.copyTables("--exclude-table-data", "orders")
	moved.expectWatermarks("1")
	if finding, err := moved.sink(asText).Check(t.Context(), moved.env, sinktest.Source); err != nil || finding.Delivered {
		t.Errorf("the check found %+v: %v", finding, err)
	}
	if last := moved.open(asText, sinktest.Part(2)).Last(); last.Position != nil {
		t.Errorf("the copy's writer found %+v", last)
	}
	moved.expectWatermarks("0")
}

func TestACopyThatAnotherUserOwnsGetsItsGuardBackOnlyOnce(t *testing.T) {
	db := newDatabase(t)
	sinktest.Must(t, commit(db.open(asText, partOf(0, 2, 1)), 1, "a=1"), commit(db.open(asText, partOf(1, 2, 1)), 1, "b=1"))
	moved := db.copyTables()
	moved.exec(fmt.Sprintf(`CREATE USER %[1]s PASSWORD 'guest'; GRANT CREATE ON SCHEMA public TO %[1]s;
		GRANT SELECT, INSERT, UPDATE, DELETE, TRIGGER ON orders, orders_ff_parts, orders_ff_stale TO %[1]s`, moved.name))
	env := sinktest.Environment(t, map[string]string{"password": "guest"})
	table := moved.parse(fmt.Sprintf("postgres://%s@%s/%[1]s?password=secret:password&%[3]s", moved.name, db.server.Address, asText))
	sinktest.Must(t, commit(sinktest.Open(t, table, env, partOf(0, 2, 2)), 2, "a=2"))
	moved.expectRows("a=2", "b=1")

	moved.exec("ALTER TABLE orders DISABLE TRIGGER USER; DELETE FROM orders WHERE key = 'b'")
	sinktest.Stops(t, sinktest.Check(t, table, env, sinktest.Source), "cannot vouch for")
	for part := range 2 {
		_, err := table.Open(t.Context(), env, partOf(part, 2, 3))
		sinktest.Stops(t, err, "cannot vouch for")
	}
	moved.expectWatermarks("0", "0")
}

// A dump of the whole database brings the guard, and psql goes on past the rows that it could not load.
func TestARestoreThatBringsTheGuardButNoRowsIsNotTrusted(t *testing.T) {
	db := newDatabase(t)
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=1"))
	db.dump("--exclude-table-data", "orders")()
	if last := db.open(asText, sinktest.Part(2)).Last(); last.Position != nil {
		t.Errorf("the writer found %+v", last)
	}
	db.expectWatermarks("0")
}

func TestARestoredTableThatWasRightlyEmptyIsTrusted(t *testing.T) {
	db := newDatabase(t)
	open := func(number int, session uint64) destination.Committer {
		part := partOf(number, 2, session)
		part.Scope = func() destination.Scope {
			own := keys.NewSet(keys.Prefix([]byte{'a' + byte(number)}))
			return destination.Scope{Territory: keys.Share{Ranges: own}, Followed: keys.Set{keys.Everything}}
		}
		return db.open(asText, part)
	}
	first, second := open(0, 1), open(1, 1)
	// The second part last commits while the first one's row is there.
	sinktest.Must(t, commit(first, 1, "a=1"), commit(second, 1), commit(first, 2, "a"))
	db.dump()()
	open(0, 2)
	db.expectWatermarks("2", "1")
}
