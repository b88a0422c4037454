package replicas

import (
	"cmp"
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// The sink tells its own deletes and inserts from somebody's emptying of a table.
var emptiedCases = map[string]func(*replica){
	"a delete that outlasts an insert, and the sink's attempt": func(r *replica) {
		t := r.table(1, "t", 2, number("id"), text("s", "latin1_bin"))
		r.load([]table{t}, t.put(1, `é'\`), t.put(5, "b"))
		commit := r.hold("DELETE FROM @.t")
		r.deliver(at(20, t.put(3, "c")))
		commit()
		r.deliver(at(21))
		r.expectEmptied()
	},

	"a table that lacks its trigger withholds the watermark, and holds up no other's": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("it gets no triggers")
		}
		t, other := r.plain(1, "t"), r.plain(2, "other")
		r.exec(plainTable)
		unlock := r.hold("LOCK @.t IN SHARE UPDATE EXCLUSIVE MODE")
		r.tables, r.batches = []table{t}, []batch{scan(startTS, []table{t}), at(createdTS)}
		w := r.running()
		if r.expectNoWatermark(); w.Flaw() == nil {
			r.Error("the sink does not say why")
		}
		sinktest.Must(r, r.goOn(w, ddl(20, table{}, other)))
		r.expect("SELECT count(*) FROM pg_trigger WHERE tgrelid = '@.other'::regclass", "1")
		unlock()
		r.deliver(at(21))
		r.expectWhole("")
	},

	"a delete that the sink's own waits for": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1), t.put(2, 2), t.put(3, 3))
		commit, done := r.hold("DELETE FROM @.t"), make(chan error, 1)
		go func() { done <- r.try(at(20, remove(t.put(1, 1)), remove(t.put(3, 3)), t.put(4, 4))) }()
		r.awaitStatement("DELETE", done)
		commit()
		sinktest.Must(r, <-done)
		r.expectEmptied()
	},

	"a delete that the sink's update of both samples waits for": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1), t.put(2, 2), t.put(3, 3))
		r.emptyBefore(at(20, update(t.put(1, 1), t.put(1, 7)), update(t.put(3, 3), t.put(3, 9))))
	},

	"the same with a key of several types": func(r *replica) {
		float := &fairfeedv1.Column{Name: "f", Type: fairfeedv1.Column_DOUBLE}
		t := r.table(1, "t", 3, text("s", "latin1_bin"), number("id"), float, number("n"))
		first, last := t.put("", -1, 0.1, 1), t.put(`é'\`, 3, 1e30, 3)
		r.load([]table{t}, first, t.put("b", 2, 2.0, 2), last)
		r.emptyBefore(at(20, update(first, t.put("", -1, 0.1, 7)), update(last, t.put(`é'\`, 3, 1e30, 9))))
	},

	"the same with the store's ids for a key, in partitions": func(r *replica) {
		t := r.plain(1, "t")
		keyless := t.hashed().edit(func(t *fairfeedv1.Table) { t.Handle, t.Indexes = fairfeedv1.Table_ROW_ID, nil })
		t = t.hashed()
		r.load([]table{keyless}, t.put(2, 2), t.put(1, 1), t.put(3, 3))
		r.emptyBefore(at(20, update(t.put(1, 1), t.put(1, 7)), update(t.put(3, 3), t.put(3, 9))))
	},

	"the same in a replay": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(2, 2))
		inserts := at(20, t.put(1, 1), t.put(3, 3))
		r.deliver(inserts)
		r.seek(createdTS, t)
		r.emptyBefore(inserts)
	},

	"parts that update the samples between them do not wait for each other": func(r *replica) {
		t := r.plain(1, "t")
		var rows, updates []change.Change
		for id := 0; id < 8<<8; id += 1 << 8 {
			rows, updates = append(rows, t.put(id, 1)), append(updates, update(t.put(id, 1), t.put(id, 2)))
		}
		r.params = "parts=3"
		r.load([]table{t}, rows...)
		r.deliver(at(20, updates...))
		r.expect("SELECT DISTINCT n FROM @.t", "2")
		r.expect(shownWatermark, "20")
	},

	"a delete that waits for the sink's of both samples, and misses its new rows": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1), t.put(2, 2), t.put(3, 3), t.put(4, 4))
		r.emptyBehind(at(20, remove(t.put(1, 1)), remove(t.put(4, 4)), t.put(0, 0), t.put(5, 5)))
		r.expectEmptied()
	},

	"the same with a part for each sample": func(r *replica) {
		t := r.plain(1, "t")
		r.params = "parts=3"
		var rows []change.Change
		for id := range 8 {
			rows = append(rows, t.put(id<<8, 1))
		}
		r.load([]table{t}, rows...)
		r.emptyBehind(at(20, remove(rows[0]), remove(rows[7]), t.put(-1, 0), t.put(8<<8, 0)))
		r.expectEmptied()
	},

	"a slow delete during which the source replaces both ends": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("its delete begins with the first sample")
		}
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(2, 2), t.put(1, 1), t.put(3, 3))
		commit, deleted := r.hold("SELECT 1 FROM @.t WHERE id = 2 FOR UPDATE"), r.inBackground("DELETE FROM @.t")
		r.awaitStatement("DELETE", deleted)
		r.deliver(at(20, t.put(0, 0), t.put(4, 4)), at(21, remove(t.put(1, 1)), remove(t.put(3, 3))))
		commit()
		sinktest.Must(r, <-deleted)
		r.expectNoWatermark()
		r.deliver(at(22))
		r.expectEmptied()
	},

	"any user's delete of any row takes the watermark away at once": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("it has no triggers for statements")
		}
		t := r.plain(1, "t").hashed()
		rows := []change.Change{t.put(2, 2), t.put(1, 1), t.put(3, 3)}
		r.demote()
		r.load([]table{t}, rows...)
		r.exec("DELETE FROM @.t WHERE id = 9; CREATE ROLE @_reader; GRANT USAGE ON SCHEMA @ TO @_reader; GRANT SELECT, DELETE ON @.t TO @_reader")
		r.expect(shownWatermark, "15")
		r.exec("SET LOCAL ROLE @_reader; DELETE FROM @.t WHERE id = 2")
		r.expectNoWatermark()
		r.deliver(scan(20, r.tables, rows...))
		r.expect(shownWatermark, "20")
	},

	"a truncation that waits for another part than the lead": func(r *replica) {
		first, t := r.plain(1, "first").unique(0, "n"), r.plain(2, "t").unique(0, "n")
		r.params = "parts=2"
		r.load([]table{first, t}, t.put(1, 1), t.put(2, 2), t.put(3, 3))
		commit, done, truncated := r.hold("SELECT 1 FROM @.t WHERE id = 1 FOR UPDATE"), make(chan error, 1), make(chan error, 1)
		go func() { done <- r.try(at(20, first.put(1, 1), remove(t.put(1, 1)), remove(t.put(3, 3)))) }()
		r.awaitStatement("DELETE", done)
		go func() {
			_, err := r.db.ExecContext(r.Context(), "TRUNCATE "+r.database+".t")
			truncated <- err
		}()
		r.awaitStatement("TRUNCATE", truncated)
		commit()
		r.Log(<-done)
		sinktest.Must(r, <-truncated)
		r.deliver(at(21))
		r.expectEmptied()
	},

	"a truncation just before a partition goes": func(r *replica) {
		t := r.plain(1, "t").hashed()
		r.load([]table{t}, t.put(2, 2), t.put(1, 1))
		r.exec("TRUNCATE @.t")
		r.deliver(ddl(20, t, t.edit(func(t *fairfeedv1.Table) { t.Partitioning.Partitions[0].Id = 50 })))
		r.expectEmptied()
	},

	"no DDL raises an alarm, or hides an emptying that follows": func(r *replica) {
		key := func(t *fairfeedv1.Table, name string) { t.Columns[0].Name, t.Indexes[0].Parts[0].Column = name, name }
		for name, change := range map[string]func(*fairfeedv1.Table){
			"a wider key":     func(t *fairfeedv1.Table) { t.Columns[0].Type = fairfeedv1.Column_BIGINT },
			"a renamed key":   func(t *fairfeedv1.Table) { key(t, "oid") },
			"swapped names":   func(t *fairfeedv1.Table) { key(t, "n"); t.Columns[1].Name = "id" },
			"a key's default": func(t *fairfeedv1.Table) { t.Columns[0].DefaultValue = new("5") },
			"one column less": func(t *fairfeedv1.Table) { t.Columns = t.Columns[:1] },
			"a truncation":    func(t *fairfeedv1.Table) { t.Id += 100 },
			"partitions": func(t *fairfeedv1.Table) {
				t.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: t.Id}}}
			},
		} {
			r.Run(name, func(test *testing.T) {
				r := r.newReplica(test)
				t := r.table(1, "t", 1, typed("id", fairfeedv1.Column_INT), number("n"))
				next := t.edit(change)
				r.load([]table{t}, t.put(1, 1), t.put(3, 3))
				r.deliver(at(20, t.put(2, 2)), ddl(21, t, next), at(22, next.put(4)), at(23, next.put(5)))
				r.expect(shownWatermark, "23")
				r.exec("DELETE FROM @.t")
				r.deliver(at(24, next.put(6)))
				r.expectEmptied()
			})
		}
	},

	"a comparison doubts the table before the sink has looked": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		r.exec("TRUNCATE @.t")
		copied := must(r.freeze())
		defer copied.Close()
		if doubted := copied.Doubted(); !doubted.Contains(string(t.put(9).Key)) {
			r.Errorf("got %q", doubted)
		}
	},

	"parts that delete every row between them raise no alarm, whichever has committed": func(r *replica) {
		t, fuse := r.plain(1, "t"), r.newFuse(r.T)
		var rows, deletes []change.Change
		for id := 0; id < 8<<8; id += 1 << 8 {
			rows, deletes = append(rows, t.put(id, 1)), append(deletes, remove(t.put(id, 1)))
		}
		r.params, r.via = "parts=3", fuse.address
		r.load([]table{t})
		for n := range uint64(4) {
			r.deliver(at(20+3*n, rows...), at(21+3*n, rows[0]))
			w := r.running()
			fuse.left.Store(int64(n))
			r.Log(r.goOn(w, at(22+3*n, deletes...)))
			r.deliver()
			r.expectWhole("")
		}
	},
}

func (r *replica) expectEmptied() {
	r.Helper()
	r.expectNoWatermark()
	sinktest.Fails(r, r.flaw, "--rescan-table "+r.database+".t")
}

// emptyBefore has the sink write a batch while a delete of every row has yet to commit.
func (r *replica) emptyBefore(b batch) {
	r.Helper()
	commit, done := r.hold("DELETE FROM @.t"), make(chan error, 1)
	go func() { done <- r.try(b) }()
	r.awaitStatement("(INSERT|REPLACE|SELECT(?=.*FOR UPDATE$))", done)
	commit()
	sinktest.Must(r, <-done)
	r.expectEmptied()
}

// emptyBehind deletes every row while the sink has written a batch, and has yet to commit.
func (r *replica) emptyBehind(b batch) {
	r.Helper()
	w := r.running()
	commit, done := r.hold("SELECT 1 FROM fairfeed.parts WHERE subscription_id = "+fmt.Sprint(r.part.ID)+" FOR UPDATE"), make(chan error, 1)
	go func() { done <- r.goOn(w, b) }()
	r.awaitStatement("UPDATE fairfeed.parts", done)
	deleted := r.inBackground("DELETE FROM @.t")
	r.awaitStatement("DELETE", deleted)
	commit()
	sinktest.Must(r, cmp.Or(<-done, <-deleted))
	r.deliver(at(b.ts + 1))
}

// inBackground runs a statement that locks no gaps.
func (r *replica) inBackground(statement string) chan error {
	other, done := must(r.db.BeginTx(r.Context(), &sql.TxOptions{Isolation: sql.LevelReadCommitted})), make(chan error, 1)
	go func() {
		_, err := other.ExecContext(r.Context(), strings.ReplaceAll(statement, "@", r.database))
		done <- cmp.Or(err, other.Commit())
	}()
	return done
}

// hold runs a statement in a transaction that stays open.
func (r *replica) hold(statement string) (commit func()) {
	other := must(r.db.BeginTx(r.Context(), &sql.TxOptions{Isolation: sql.LevelReadCommitted}))
	r.Cleanup(func() { _ = other.Rollback() })
	must(other.ExecContext(r.Context(), strings.ReplaceAll(statement, "@", r.database)))
	return func() { sinktest.Must(r, other.Commit()) }
}

// awaitStatement returns once the server is running one with that verb on the table t, or its sender has ended.
func (r *replica) awaitStatement(verb string, ended chan error) {
	query := r.either("SELECT 1 FROM information_schema.processlist WHERE info RLIKE ", "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ ")
	for began := time.Now(); len(ended) == 0 && must(r.ask(r.db, query+"'^"+verb+".*@[^0-9]'")) == ""; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.Fatalf("the server runs no %s", verb)
		}
	}
}
