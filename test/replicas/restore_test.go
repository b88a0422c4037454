package replicas

import (
	"context"
	"fmt"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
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

	"unlike tables stop the sink until they are dropped": func(r *replica) {
		t, spare := r.plain(1, "t"), r.plain(2, "spare").converted()
		r.load([]table{t, spare}, t.put(1, 1), spare.put(2, "b"))
		r.restoreProgressAfter(ddl(20, t, t.renamed("spare"), spare, spare.renamed("t")))
		sinktest.Stops(r, r.try(), "or drop it and run")
		r.expectNoWatermark()
		r.exec("DROP TABLE @.t, @.spare")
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
		stop := r.try(at(muchLater))
		testtool.KnownIssue(r.T, "restore-past-acknowledgement-goes-unseen", stop)
		sinktest.Stops(r, stop, "already has rows")
	},

	"a swap that was never acknowledged is not repeated under a watermark": func(r *replica) {
		t, spare := r.plain(1, "t"), r.plain(2, "spare")
		r.load([]table{t, spare}, t.put(1, 1), spare.put(2, 2))
		r.restoreProgressAfter(ddl(20, t, t.renamed("spare"), spare, spare.renamed("t")))
		r.part.AckedTS = createdTS
		r.deliver(at(muchLater))
		var wrong error
		if rows := must(r.ask(r.db, allRows)); rows != "2:2" && must(r.ask(r.db, shownWatermark)) != "0" {
			wrong = fmt.Errorf("it has %s under a watermark", rows)
		}
		testtool.KnownIssue(r.T, "restore-past-acknowledgement-goes-unseen", wrong)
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
	for _, own := range []string{"parts", "owned_tables"} {
		r.exec(fmt.Sprintf("CREATE TABLE @.%[1]s AS SELECT * FROM fairfeed.%[1]s WHERE subscription = '@'", own))
		defer r.exec(fmt.Sprintf("DELETE FROM fairfeed.%[1]s WHERE subscription = '@'; INSERT INTO fairfeed.%[1]s SELECT * FROM @.%[1]s", own))
	}
	r.deliver(batches...)
	r.part.AckedTS = batches[len(batches)-1].ts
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
