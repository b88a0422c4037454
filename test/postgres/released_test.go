package postgres

import (
	"fmt"
	"os"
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
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=1"))
	db.exec("ALTER TABLE orders_fairfeed DROP left_out, DROP ahead_ts, DROP partial_watermark, DROP home, DROP had_rows_at")
	long := db.connect()
	_, err := long.Exec(t.Context(), "BEGIN; SELECT FROM orders_fairfeed")
	sinktest.Must(t, err)

	db.exec("SET lock_timeout = '8s'")
	opened := inBackground(func() error { return db.openError(sinktest.Part(2)) })
	for len(opened) == 0 {
		db.expectWatermarks("1")
	}
	err = <-opened
	sinktest.Fails(t, err, "waiting to add columns to orders_fairfeed")
	sinktest.Fails(t, err, fmt.Sprint(long.PgConn().PID()))

	_, err = long.Exec(t.Context(), "COMMIT")
	sinktest.Must(t, err, commit(db.open(asText, sinktest.Part(3)), 2, "b=2"))
	db.expectWatermarks("2")
}

func TestATableThatAnEarlierReleaseHasRightlyEmptiedIsTrusted(t *testing.T) {
	db := newDatabase(t)
	first := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, commit(first, 1, "a=1"))
	first.Close()
	// This is that release's commit, which knows only its own columns.
	db.exec(`SET LOCAL session_replication_role = replica; DELETE FROM orders;
		UPDATE orders_fairfeed SET session = 2, position = 'position 2', resume_ts = 2, watermark = 2`)
	w := db.open(asText, sinktest.Part(3))
	if got := string(w.Last().Position); got != "position 2" {
		t.Errorf("it resumes at %q", got)
	}
	sinktest.Must(t, commit(w, 3, "b=1"))
	db.expectWatermarks("3")
}
