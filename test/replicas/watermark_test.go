package replicas

import (
	"database/sql"
	"fmt"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// A reader gets a watermark only beside the source's rows.
var watermarkCases = map[string]func(*replica){
	"a seek that cannot be followed changes nothing": func(r *replica) {
		t, notes := r.plain(1, "t"), r.plain(2, "notes")
		r.params = "adopt=true"
		r.load([]table{t, notes})
		r.deliver(ddl(20, t, t.truncated()), at(21, t.truncated().put(1, 1)), rewrite(22, notes, notes.converted(), notes.converted().put(1, "a")))
		r.seek(createdTS, t, notes)
		sinktest.Stops(r, r.try(at(16, notes.put(1, 1))), "needs its rows again")
		r.seek(22, t.truncated(), notes.converted())
		r.skipped = true
		r.deliver(at(23))
		r.expectWhole("1:1")
	},

	"a snapshot gets past a conversion that a seek cannot undo": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		r.deliver(rewrite(20, t, t.converted(), t.converted().put(1, "a")))
		r.seek(createdTS, t)
		sinktest.Stops(r, r.try(at(16, t.put(2, 2))), "--to now --snapshot")
		r.seek(30, t.converted())
		r.deliver(scan(30, r.tables, t.converted().put(1, "a"), t.converted().put(2, "b")))
		r.expectWhole("1:a 2:b")
	},

	"a seek that is taken back half way leaves none": func(r *replica) {
		t, other := r.plain(1, "t"), r.plain(2, "other")
		wide, otherWide := t.with(number("m")), other.with(number("m"))
		r.params = "adopt=true"
		r.load([]table{t, otherWide})
		r.deliver(ddl(20, t, wide, otherWide, other), at(21, wide.put(1, 1, 1)))
		r.exec("ALTER TABLE @.other ADD m bigint")
		r.seek(createdTS, t, otherWide)
		sinktest.Stops(r, r.try(at(16, t.put(5, 5))), "cannot be made")
		r.seek(21, wide, other)
		r.skipped = true
		r.deliver(at(22))
		r.expectNoWatermark()
		r.reload(scan(30, r.tables, wide.put(1, 1, 1)))
		r.expectWhole("1:1:1")
	},

	"a name has one row in the view": func(r *replica) {
		r.load([]table{r.plain(2, "other")})
		next := r.successor()
		next.tables = []table{r.plain(1, "t")}
		next.deliver(scan(startTS, next.tables).unfinished())
		next.expectNoWatermark()
	},

	"a table that somebody has emptied has none until a rescan": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		for _, next := range []batch{at(20), at(30, t.put(2, 2))} {
			r.exec("TRUNCATE @.t")
			r.deliver(next)
			r.expectNoWatermark()
			sinktest.Fails(r, r.flaw, "--rescan-table "+r.database+".t")
			r.deliver(scan(next.ts+1, r.tables, t.put(1, 1)))
			r.expectWhole("1:1")
		}
	},

	"a table that the source has emptied keeps it": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		r.deliver(at(20, remove(t.put(1, 1))), at(21), at(22, t.put(1, 1)), scan(23, r.tables), at(24))
		r.expectWhole("")
	},

	"an idle table's lock does not hold it up": func(r *replica) {
		t, idle := r.plain(1, "t"), r.plain(2, "idle")
		r.load([]table{t, idle}, idle.put(1, 1))
		w, locker := r.running(), must(r.db.Conn(r.Context()))
		defer locker.Close()
		must(locker.ExecContext(r.Context(), strings.ReplaceAll(r.either("LOCK TABLES @.idle WRITE", "BEGIN; LOCK @.idle"), "@", r.database)))
		err := r.goOn(w, at(20, t.put(1, 1)))
		must(locker.ExecContext(r.Context(), r.either("UNLOCK TABLES", "COMMIT")))
		sinktest.Must(r, err)
		r.expectWhole("1:1")
	},

	"a table under a view can be left out, and brought back": func(r *replica) {
		t, other := r.plain(1, "t"), r.plain(2, "other")
		r.load([]table{t, other}, other.put(1, 1))
		r.exec("CREATE VIEW @.report AS SELECT * FROM @.other")
		r.tables = []table{t}
		r.deliver(at(20, t.put(1, 1)))
		if r.expectWhole("1:1"); r.kind == postgreSQL {
			r.expect("SELECT * FROM @.report", "")
		}
		r.tables = []table{t, other}
		r.deliver(scan(21, []table{other}, other.put(2, 2)))
		r.expectWhole("1:1")
		r.expect("SELECT * FROM @.report", "2:2")
	},
}

// These disturb the whole server.
var serverCases = map[string]func(*replica){
	"a swap waits for the readers that have a watermark": func(r *replica) {
		t, spare := r.plain(1, "t"), r.plain(2, "spare")
		r.load([]table{t, spare}, t.put(1, 1))
		reader := r.beginReading(shownWatermark)
		waits, done := make(chan error, 100), make(chan error, 1)
		r.part.Report = func(err error) { waits <- err }
		go func() {
			done <- r.try(at(20, spare.put(1, 1)), ddl(21, t, t.renamed("old"), spare, spare.renamed("t")))
		}()
		select {
		case err := <-waits:
			sinktest.Fails(r, err, "wait")
		case err := <-done:
			done <- err
		}
		if rows := must(r.ask(reader, allRows)); rows != "1:1" {
			r.Errorf("the reader finds %q", rows)
		}
		sinktest.Must(r, reader.Commit(), <-done)
		r.expectWhole("1:1")
	},

	"a snapshot from before a truncation gets no watermark": func(r *replica) {
		t, other := r.plain(1, "t"), r.plain(2, "other")
		r.load([]table{t, other}, t.put(1, 1))
		reader := r.beginReading("SELECT * FROM @.other")
		r.deliver(ddl(20, t, t.truncated()))
		if got, err := r.ask(reader, shownWatermark); err == nil && got != "0" {
			r.Errorf("the reader finds the watermark %s", got)
		}
		r.expectWhole("")
	},

	"a reload waits for no other subscription's locks": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin")).unique(3, "s")
		var before, after []change.Change
		for id := range 40 {
			before, after = append(before, t.put(id, fmt.Sprint(id))), append(after, t.put(id, fmt.Sprint(39-id)))
		}
		r.load([]table{t}, before...)
		r.exec("DELETE FROM fairfeed.stale_rows; DELETE FROM fairfeed.waiting_rows") // A server would rather scan a small table.
		other := must(r.db.BeginTx(r.Context(), nil))
		defer func() { _ = other.Rollback() }()
		must(other.ExecContext(r.Context(), "INSERT INTO fairfeed.stale_rows VALUES ('!', ''), ('~', ''); INSERT INTO fairfeed.waiting_rows VALUES (0, '', 0, ''), (999999, '', 0, '')"))
		r.deliver(scan(20, r.tables, after[:10]...).unfinished(), scan(21, r.tables, after[:30]...))
		r.expect("SELECT count(*) FROM @.t", "30")
	},

	"a partition that goes does not cascade": func(r *replica) {
		t, parent := r.plain(1, "t"), r.plain(2, "parent").hashed()
		r.demote()
		r.load([]table{t, parent}, t.put(1, 2), parent.put(2, 2))
		r.exec("ALTER TABLE @.t ADD FOREIGN KEY (n) REFERENCES @.parent (id) ON DELETE CASCADE")
		next := parent.edit(func(t *fairfeedv1.Table) { t.Partitioning.Partitions[0].Id = 50 })
		if err := r.try(ddl(20, parent, next)); r.kind == postgreSQL {
			sinktest.Stops(r, err, "would cascade")
			r.exec("GRANT SET ON PARAMETER session_replication_role TO @")
		}
		r.deliver()
		r.expectWhole("1:2")
	},

	"a table that the user may not see is waited for": func(r *replica) {
		t := r.plain(1, "t")
		r.demote()
		r.load([]table{t}, t.put(1, 1))
		r.exec(r.either("REVOKE ALL ON @.* FROM @", "ALTER TABLE @.t OWNER TO fairfeed"))
		if err := r.try(ddl(20, t, t.with(number("m")))); err == nil || destination.IsPermanent(err) {
			r.Errorf("the attempt ends with %v", err)
		}
		r.exec(r.either("GRANT ALL ON @.* TO @", "ALTER TABLE @.t OWNER TO @"))
		r.deliver()
		r.expectWhole("1:1:")
	},

	"what may be acknowledged outlasts a crash": func(r *replica) {
		t := r.plain(1, "t")
		r.demote()
		r.load([]table{t})
		w := r.running()
		sinktest.Must(r, r.goOn(w, at(20, t.put(1, 1))))
		if lazy, ok := w.(destination.Lazy); ok && lazy.Unsynced() != nil {
			sinktest.Must(r, lazy.Unsynced()(r.Context()))
		}
		r.db.SetMaxIdleConns(0)
		sinktest.Must(r, r.crash())
		r.expectWhole("1:1")
	},
}

func (r *replica) beginReading(query string) *sql.Tx {
	reader := must(r.db.BeginTx(r.Context(), &sql.TxOptions{Isolation: sql.LevelRepeatableRead}))
	r.Cleanup(func() { _ = reader.Rollback() })
	must(r.ask(reader, query))
	return reader
}

var upgradeCases = map[string]func(*replica){
	"any sink's user may renew the view": func(r *replica) {
		r.needMySQL()
		t, first := r.plain(1, "t"), r.newReplica(r.T)
		first.demote()
		r.demote()
		r.load([]table{t})
		first.exec(`CREATE OR REPLACE DEFINER = @ VIEW fairfeed.replicas AS SELECT subscription, watermark FROM fairfeed.parts;
			DROP TABLE fairfeed.waiting_rows, fairfeed.snapshot_guard`)
		r.deliver(at(20, t.put(2, 2)))
		r.expectWhole("2:2")
		r.exec(`CREATE OR REPLACE VIEW fairfeed.replicas AS SELECT subscription, watermark FROM fairfeed.parts;
			DROP TABLE fairfeed.waiting_rows, fairfeed.snapshot_guard`)
		r.deliver(at(21))
	},
	"a view that an older dump has put back is renewed": func(r *replica) {
		t, other := r.plain(1, "t"), r.plain(2, "other")
		r.load([]table{t, other}, t.put(1, 1))
		r.exec("CREATE OR REPLACE VIEW fairfeed.replicas AS SELECT subscription, watermark, now() AS watermark_time, resume_ts, subscription_id FROM fairfeed.parts")
		reader := r.beginReading("SELECT * FROM @.other")
		r.deliver(ddl(20, t, t.truncated()))
		if watermark, err := r.ask(reader, shownWatermark); err == nil && watermark != "0" {
			r.Errorf("a snapshot from before the truncation finds the watermark %s", watermark)
		}
	},
	"a server that has only the tables of format 1 gets the others": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		r.exec(`CREATE OR REPLACE VIEW fairfeed.replicas AS SELECT subscription, watermark, now() AS watermark_time, resume_ts, subscription_id FROM fairfeed.parts;
			DROP TABLE fairfeed.waiting_rows, fairfeed.snapshot_guard`)
		r.deliver(ddl(20, t, t.truncated()), at(21, t.truncated().put(2, 2)))
		r.expectWhole("2:2")
		r.expect("SELECT format FROM fairfeed.parts WHERE subscription = '@'", "1")
	},
}
