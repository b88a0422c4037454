package replicas

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// muchLater is past all that the sink could have committed before a restore.
var muchLater = tso.Add(createdTS, time.Hour)

// A backup may put back the sink's progress, and not all its tables.
var restoreCases = map[string]func(*replica){
	"tables that may swap their names twice are loaded again": func(r *replica) {
		t, spare := r.plain(1, "t"), r.plain(2, "spare")
		r.load([]table{t, spare, r.plain(3, "other")}, t.put(1, 1), spare.put(2, 2))
		r.restoreProgressAfter(ddl(20, t, t.renamed("spare"), spare, spare.renamed("t")))
		r.expectRescan(at(muchLater), 1, 2)
		r.deliver(scan(muchLater+1, []table{t, spare}, t.put(1, 1), spare.put(2, 2)))
		r.expectWhole("2:2")
	},

	"so is one whose columns may": func(r *replica) {
		t := r.plain(1, "t").with(number("m"))
		r.load([]table{t}, t.put(1, 2, 3))
		r.restoreProgressAfter(ddl(20, t, t.edit(func(t *fairfeedv1.Table) { t.Columns[1].Name, t.Columns[2].Name = "m", "n" })))
		r.expectRescan(at(muchLater), 1)
		r.deliver(scan(muchLater+1, r.tables, t.put(1, 2, 3)))
		r.expect("SELECT m, n FROM @.t", "2:3")
	},

	"rows are set aside again after a restore": func(r *replica) {
		t := r.plain(1, "t")
		r.loadArchive(t)
		r.restoreProgressAfter(rewrite(20, t, t.converted(), t.converted().put(2, "20")))
		r.exec("DROP TABLE @.t; " + plainTable + "; INSERT INTO @.t VALUES (1, 4711), (2, 20)")
		r.deliver(at(muchLater))
		r.expectWhole("2:20")
		r.expectAside("id, n", "1:4711 1:4711 2:20 2:20")
	},

	"with no restore, a table that somebody has kept stays": func(r *replica) {
		t, other := r.plain(1, "t"), r.plain(2, "other")
		r.load([]table{t, other}, t.put(1, 4711))
		r.moveAway("t")
		r.seek(20, other)
		r.deliver(at(21))
		r.exec("ALTER TABLE @.former_t RENAME TO " + r.either("@.", "") + "t")
		r.deliver(at(22))
		r.expectWhole("1:4711")
	},

	"a request for a rescan that fails is made again": func(r *replica) {
		t, spare := r.plain(1, "t"), r.plain(2, "spare")
		r.load([]table{t, spare})
		r.restoreProgressAfter(ddl(20, t, t.renamed("spare"), spare, spare.renamed("t")))
		unanswered := errors.New("etcd does not answer")
		r.part.Rescan = func(context.Context, keys.Set) error { return unanswered }
		if err := r.try(at(muchLater)); !errors.Is(err, unanswered) {
			r.Fatal(err)
		}
		r.deliver(at(muchLater + 1).unfinished()) // The request may have got through.
		r.expectRescan(at(muchLater+2), 1, 2)
	},

	"unlike tables stop the sink until they are renamed": func(r *replica) {
		t, spare := r.plain(1, "t"), r.plain(2, "spare").converted()
		r.load([]table{t, spare}, t.put(1, 1), spare.put(2, "b"))
		r.restoreProgressAfter(ddl(20, t, t.renamed("spare"), spare, spare.renamed("t")))
		sinktest.Stops(r, r.try(), "or rename it at the replica and run")
		r.expectNoWatermark()
		r.moveAway("t")
		r.moveAway("spare")
		r.seek(muchLater, t.renamed("spare"), spare.renamed("t"))
		r.deliver(scan(muchLater, r.tables, t.put(1, 1), spare.put(2, "b")))
		r.expectWhole("2:b")
	},

	"tables that are younger than the backup make way": func(r *replica) {
		t := r.plain(2, "t")
		r.load([]table{r.plain(1, "other")})
		wide := t.with(number("m"))
		r.restoreProgressAfter(ddl(20, table{}, t), at(21, t.put(1, 1)), ddl(22, t, wide), at(23, wide.put(2, 2, 2)))
		r.deliver(at(muchLater))
		r.expectWhole("1:1: 2:2:2")
	},

	"they do so too if nothing has been acknowledged since": func(r *replica) {
		t := r.plain(2, "t")
		r.load([]table{r.plain(1, "other")})
		r.restoreProgressAfter(ddl(20, table{}, t), at(21, t.put(1, 1)))
		r.part.AckedTS = createdTS
		r.deliver(at(muchLater))
		r.expectWhole("1:1")
	},

	"and if a seek goes past their creation": func(r *replica) {
		t, other := r.plain(2, "t"), r.plain(1, "other")
		r.load([]table{other})
		r.restoreProgressAfter(ddl(20, table{}, t), at(21, t.put(1, 1)))
		r.seek(muchLater, other, t)
		r.part.AckedTS = muchLater
		r.deliver(scan(muchLater, r.tables, t.put(2, 2)))
		r.expectWhole("2:2")
	},

	"one that has no mark then stops the sink until it is renamed": func(r *replica) {
		t, other := r.plain(2, "t"), r.plain(1, "other")
		r.load([]table{other})
		r.restoreProgressAfter(ddl(20, table{}, t), at(21, t.put(1, 1)))
		r.exec(r.either("ALTER TABLE @.t COMMENT ''", "COMMENT ON TABLE @.t IS NULL"))
		r.seek(muchLater, other, t)
		r.part.AckedTS = muchLater
		sinktest.Stops(r, r.try(scan(muchLater, r.tables, t.put(2, 2))), "rename the table at the replica and `resume`")
		r.expectNoWatermark()
		r.expect(allRows, "1:1")
		r.moveAway("t")
		r.deliver(scan(muchLater, r.tables, t.put(2, 2)))
		r.expectWhole("2:2")
	},

	"a table that the user has prepared is taken for a snapshot": func(r *replica) {
		t, other := r.plain(2, "t"), r.plain(1, "other")
		r.load([]table{other})
		r.restoreProgressAfter(at(20))
		r.exec(plainTable + "; ALTER TABLE @.t ADD COLUMN mine integer DEFAULT 7")
		r.seek(createdTS, other, t)
		r.deliver(scan(muchLater, r.tables, t.put(2, 2)))
		r.expectWhole("2:2:7")
	},

	"and again when its creation is repeated": func(r *replica) {
		t := r.plain(2, "t")
		r.load([]table{r.plain(1, "other")})
		r.exec(plainTable + "; ALTER TABLE @.t ADD COLUMN mine integer DEFAULT 7")
		r.restoreProgressAfter(ddl(20, table{}, t), at(21, t.put(1, 1)))
		r.exec("DELETE FROM @.t")
		r.deliver(at(muchLater))
		r.expectWhole("1:1:7")
	},

	"an empty one that is ahead of its creation stops the sink until it is renamed": func(r *replica) {
		t, other := r.plain(2, "t"), r.plain(1, "other")
		r.load([]table{other})
		wide := t.with(number("m"))
		r.restoreProgressAfter(ddl(20, table{}, t), ddl(22, t, wide))
		sinktest.Stops(r, r.try(), "or rename it at the replica and run")
		r.expectNoWatermark()
		r.moveAway("t")
		r.seek(muchLater, other, wide)
		r.deliver(scan(muchLater, r.tables, wide.put(2, 2, 2)))
		r.expectWhole("2:2:2")
	},

	"a table gets the key whose name its renamed self has kept": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("only PostgreSQL's indexes share their names among tables")
		}
		t := r.plain(1, "first")
		r.load([]table{t}, t.put(1, 1))
		r.restoreProgressAfter(at(20, t.put(2, 2)), ddl(21, t, t.renamed("second")), ddl(22, t.renamed("second"), t.renamed("t")))
		r.exec("CREATE TABLE @.first (LIKE @.t); INSERT INTO @.first VALUES (1, 1)")
		r.expectRescan(at(muchLater), 1)
		r.deliver(scan(muchLater+1, []table{t.renamed("t")}, t.put(1, 1), t.put(2, 2)))
		r.expectWhole("1:1 2:2")
	},

	"one that the source has dropped by then goes too": func(r *replica) {
		t, other := r.plain(2, "t"), r.plain(1, "other")
		r.load([]table{other})
		r.restoreProgressAfter(ddl(20, table{}, t), at(21, t.put(1, 1)))
		r.seek(muchLater, other)
		r.part.AckedTS = muchLater
		r.deliver(scan(muchLater, r.tables))
		r.expect(allTables+" AND table_name NOT IN ('parts', 'owned_tables')", "other")
		r.expect(shownWatermark, fmt.Sprint(muchLater))
	},

	"a user's copy of a table stays, and so does one that the user has renamed": func(r *replica) {
		t, other := r.plain(2, "t"), r.plain(1, "other")
		r.load([]table{other})
		r.restoreProgressAfter(ddl(20, table{}, t), at(21, t.put(1, 1)))
		r.exec("CREATE TABLE @.copied " + r.either("LIKE @.t", "(LIKE @.t INCLUDING ALL)"))
		r.moveAway("t")
		r.seek(muchLater, other)
		r.part.AckedTS = muchLater
		r.deliver(scan(muchLater, r.tables))
		r.expect(allTables+" AND table_name NOT IN ('parts', 'owned_tables')", "copied former_t other")
	},

	"a swap that was never acknowledged is not repeated under a watermark": func(r *replica) {
		t, spare := r.plain(1, "t"), r.plain(2, "spare")
		r.load([]table{t, spare}, t.put(1, 1), spare.put(2, 2))
		r.restoreProgressAfter(ddl(20, t, t.renamed("spare"), spare, spare.renamed("t")))
		r.part.AckedTS = createdTS
		r.expectRescan(at(muchLater), 1, 2)
		r.deliver(scan(muchLater+1, []table{t, spare}, t.put(1, 1), spare.put(2, 2)))
		r.expectWhole("2:2")
	},

	"nor if the backup was taken while it was under way": func(r *replica) {
		t, spare := r.plain(1, "t"), r.plain(2, "spare")
		r.load([]table{t, spare}, t.put(1, 1), spare.put(2, 2))
		var restore func()
		r.afterReservation(1, func() error {
			restore = r.saveProgress()
			return nil
		})
		r.deliver(ddl(20, t, t.renamed("spare"), spare, spare.renamed("t")))
		restore()
		r.exec(fmt.Sprintf("CREATE TABLE fairfeed.renaming_%d (id integer PRIMARY KEY)", r.part.ID)) // That backup has it too.
		r.expectRescan(at(muchLater), 1, 2)
	},

	"nor if the sink was running when it was restored": func(r *replica) {
		t, spare := r.plain(1, "t"), r.plain(2, "spare")
		r.load([]table{t, spare}, t.put(1, 1), spare.put(2, 2))
		var restore func()
		r.afterReservation(2, func() error {
			restore()
			return nil
		})
		w := r.running()
		restore = r.saveProgress()
		sinktest.Fails(r, r.goOn(w, ddl(20, t, t.renamed("spare"), spare, spare.renamed("t"))), "was restored")
		r.expectRescan(at(muchLater), 1, 2)
	},

	"a catalog that fails on either side of a swap does not pass for a restore": func(r *replica) {
		for nth := range 2 {
			r := r.newReplica(r.T)
			t, spare := r.plain(1, "t"), r.plain(2, "spare")
			r.load([]table{t, spare}, t.put(1, 1), spare.put(2, 2))
			r.afterReservation(nth+1, func() error { return errors.New("etcd is away") })
			sinktest.Fails(r, r.try(ddl(20, t, t.renamed("spare"), spare, spare.renamed("t"))), "etcd is away")
			r.deliver(at(21))
			r.expectWhole("2:2")
		}
	},

	"a table whose name the sink never had stays": func(r *replica) {
		r.load([]table{r.plain(1, "other")})
		r.restoreProgressAfter(at(20))
		r.exec(plainTable + "; INSERT INTO @.t VALUES (7, 7)")
		sinktest.Stops(r, r.try(ddl(21, table{}, r.plain(2, "t"))), "already has rows")
		r.expect(allRows, "7:7")
	},
}

// restoreProgressAfter delivers and acknowledges some batches, and then puts the sink's own rows back as they were.
func (r *replica) restoreProgressAfter(batches ...batch) {
	defer r.saveProgress()()
	r.deliver(batches...)
	r.part.AckedTS = batches[len(batches)-1].ts
}

func (r *replica) saveProgress() (restore func()) {
	each := func(statements string) {
		for _, own := range []string{"parts", "owned_tables"} {
			r.exec(fmt.Sprintf(statements, own))
		}
	}
	each("CREATE TABLE @.%[1]s AS SELECT * FROM fairfeed.%[1]s WHERE subscription = '@'")
	return func() {
		each("DELETE FROM fairfeed.%[1]s WHERE subscription = '@'; INSERT INTO fairfeed.%[1]s SELECT * FROM @.%[1]s")
	}
}

// afterReservation has the catalog do something once it has stored the nth number from now, and answer with its error.
func (r *replica) afterReservation(nth int, then func() error) {
	reserve := r.part.Reserve
	r.part.Reserve = func(ctx context.Context, through uint64) (func(context.Context, uint64), error) {
		release, err := reserve(ctx, through)
		if nth--; nth == 0 {
			err = then()
		}
		return release, err
	}
}

// expectRescan wants the sink to have asked for some tables' rows by the end of a batch, and to show no watermark meanwhile.
func (r *replica) expectRescan(b batch, ids ...int64) {
	r.Helper()
	var asked keys.Set
	r.part.Rescan = func(_ context.Context, set keys.Set) error {
		asked = asked.Union(set)
		return nil
	}
	sinktest.Must(r, r.persist(b))
	if r.expectNoWatermark(); !slices.Equal(asked, row.Ranges(ids)) {
		r.Errorf("the sink asks for %q", asked)
	}
}
