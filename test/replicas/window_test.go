package replicas

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// joined returns what one checkpoint brings of some transactions, or of some DDLs that end no window.
func joined(batches ...batch) batch { return batch{ts: batches[len(batches)-1].ts, steps: batches} }

// A commit writes each key's net change, and costs round trips by its bytes.
var windowCases = map[string]func(*replica){
	"round trips do not grow with the tables": func(r *replica) {
		const count = 60
		var rows, changes []change.Change
		for id := range int64(count) {
			t := r.plain(id+1, fmt.Sprint("t", id)).unique(0, "n")
			r.tables, rows = append(r.tables, t), append(rows, t.put(1, 1), t.put(2, 2), t.put(3, 3))
			changes = append(changes, remove(t.put(1, 1)), update(t.put(3, 3), t.put(3, 1)), t.put(4, 3))
		}
		r.load(r.tables, rows...)
		counter := r.newFuse(r.T)
		r.via = counter.address
		w := r.running()
		for ts := uint64(16); counter.requested("table_comment") > 0; ts++ { // The tables get their marks.
			sinktest.Must(r, r.goOn(w, at(ts)))
		}
		sinktest.Must(r, r.goOn(w, at(1000, changes...)))
		if trips := counter.requested(""); trips > count/2 {
			r.Errorf("it took %d", trips)
		}
		r.expect("SELECT * FROM @.t59", "2:2 3:1 4:3")
		r.expect(shownWatermark, "1000")
	},

	"parts move unique values about in windows that go to the disk": func(r *replica) {
		t := r.plain(1, "t").unique(0, "n").with(typed("pad", fairfeedv1.Column_LONGBLOB))
		r.params, r.part.Memory, r.part.Disk = "parts=3", budget.New(0), scratch.Open(r.TempDir(), 1<<30)
		r.load([]table{t})
		random, pad, values, w := rand.New(rand.NewPCG(1, 2)), strings.Repeat("x", 1000), map[int]int{}, r.running()
		ts, free := uint64(20), random.Perm(3000)
		for _, count := range []int{6000, 50, 500} {
			var transactions []batch
			for range count {
				id := random.IntN(1 + random.IntN(2000))
				former, exists := values[id]
				c := remove(t.put(id, former, pad))
				switch choice := random.IntN(3); {
				case !exists:
					values[id], free = free[len(free)-1], free[:len(free)-1]
					c = t.put(id, values[id], pad)
				case choice == 0:
					delete(values, id)
					free = append(free, former)
				case choice == 1:
					values[id], free[len(free)-1] = free[len(free)-1], former
					fallthrough
				default:
					c = update(t.put(id, former, pad), t.put(id, values[id], pad))
				}
				ts++
				transactions = append(transactions, at(ts, c))
			}
			sinktest.Must(r, r.goOn(w, joined(transactions...)))
			var want []string
			for _, id := range slices.Sorted(maps.Keys(values)) {
				want = append(want, fmt.Sprint(id, ":", values[id]))
			}
			slices.Sort(want)
			r.expect("SELECT id, n FROM @.t", strings.Join(want, " "))
			r.expect(shownWatermark, fmt.Sprint(ts))
		}
		if r.part.Memory.Used()+r.part.Disk.Used() != 0 {
			r.Errorf("%d bytes of memory and %d of disk are left", r.part.Memory.Used(), r.part.Disk.Used())
		}
	},

	"a backlog's next window fills during a commit, which may be acknowledged only if it succeeds": func(r *replica) {
		t, fuse := r.plain(1, "t").with(typed("pad", fairfeedv1.Column_LONGBLOB)), r.newFuse(r.T)
		large := func(ts uint64) batch {
			var rows []change.Change
			for id := range 50 {
				rows = append(rows, t.put(id, int(ts), strings.Repeat("x", 100_000)))
			}
			return at(ts, rows...)
		}
		r.load([]table{t}, t.put(0, 0, ""))
		r.via, r.part.Memory = fuse.address, budget.New(1<<30)
		w := r.running()
		sinktest.Must(r, r.goOn(w, large(20)))
		for _, ts := range []uint64{21, 22} {
			release := r.hold("SELECT 1 FROM @.t WHERE id = 7 FOR UPDATE")
			sinktest.Must(r, r.goOn(w, large(ts)))
			synced := w.(destination.Lazy).Unsynced()
			if ts == 22 {
				fuse.cut()
			}
			if release(); (synced(r.Context()) == nil) != (ts == 21) {
				r.Fatalf("the commit at %d is taken for what it is not", ts)
			}
			r.expect("SELECT DISTINCT n FROM @.t", "21")
		}
		r.deliver()
		r.expect("SELECT DISTINCT n FROM @.t", "22")
	},

	"a replay deletes a key that a row had only within the window": func(r *replica) {
		t := r.plain(1, "t")
		keyed := func(id int) change.Change {
			c := t.put(9, 0)
			c.Value = t.put(id, 0).Value
			return c
		}
		r.exec(plainTable + "; INSERT INTO @.t VALUES (2, 0)")
		r.takeOver(t.edit(func(t *fairfeedv1.Table) { t.Handle = fairfeedv1.Table_ROW_ID }))
		r.deliver(joined(at(11, update(keyed(1), keyed(2))), at(12, update(keyed(2), keyed(3)))), at(20))
		r.expectWhole("3:0")
	},

	"foreign keys that stay on get an order that they allow": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("any user may switch them off")
		}
		r.demote()
		items, t, notes := r.plain(1, "items"), r.plain(2, "t"), r.plain(3, "notes")
		r.load([]table{items, t, notes}, t.put(1, 0), t.put(2, 0), items.put(10, 1), items.put(20, 2), notes.put(100, 10))
		r.exec("ALTER TABLE @.items ADD FOREIGN KEY (n) REFERENCES @.t ON DELETE RESTRICT; ALTER TABLE @.notes ADD FOREIGN KEY (n) REFERENCES @.items")
		r.deliver(at(20, remove(t.put(1, 0)), remove(items.put(10, 1)), remove(notes.put(100, 10)), t.put(3, 0), items.put(30, 3), notes.put(300, 30)))
		r.expectWhole("2:0 3:0")
		sinktest.Must(r, r.persist(joined(at(21, update(items.put(20, 2), items.put(20, 3))), at(22, remove(t.put(2, 0))))))
		r.expectWhole("3:0")
		r.expect("SELECT * FROM @.items", "20:3 30:3")
		r.deliver(at(23, t.put(4, 0), t.put(5, 0), update(items.put(20, 3), items.put(20, 4)), update(items.put(30, 3), items.put(30, 5)), remove(t.put(3, 0))))
		r.expectWhole("4:0 5:0")
		r.deliver(at(24, update(items.put(20, 4), items.put(20, 5)), remove(t.put(4, 0))))
		r.expectWhole("5:0")
	},

	"an index over a computed value waits for the rows before it": func(r *replica) {
		t := r.plain(1, "t").computing(number("v"), "`n` + 1")
		r.load([]table{t})
		overExpression := t.indexed("id")
		overExpression.Indexes[1].Parts[0] = &fairfeedv1.Index_Part{Expression: "`n` + 1"}
		w := r.running()
		sinktest.Must(r, r.goOn(w, at(19)))
		for next, want := range map[table]bool{t.indexed("n"): true, t.indexed("v"): false, overExpression: false} {
			if passes := w.Passes(ddl(20, t, next).changes); passes != want {
				r.Errorf("the index %v runs ahead: %v", next.Indexes[1], passes)
			}
		}
	},

	"a table that was prepared for its CREATE gets a column of the same window": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{r.plain(2, "other")})
		r.exec(plainTable)
		r.deliver(joined(ddl(20, table{}, t), ddl(21, t, t.with(number("m"))), at(22, t.with(number("m")).put(1, 2, 3))))
		r.expectWhole("1:2:3")
	},

	"a takeover passes a column that is dropped and added again": func(r *replica) {
		t, narrow := r.plain(1, "t"), r.table(1, "t", 1, number("id"))
		again := t.edit(func(t *fairfeedv1.Table) { t.Columns[1].Id = 3 })
		r.exec(plainTable + "; INSERT INTO @.t VALUES (1, 7)")
		r.takeOver(t)
		r.deliver(at(11), ddl(12, t, narrow), ddl(13, narrow, again), at(20, again.put(2, 2)))
		r.expectWhole("1: 2:2")
	},

	"an update that frees no unique value keeps a reader's column": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin"), number("n")).unique(3, "s")
		r.load([]table{t}, t.put(1, "a", 1), t.put(2, "b", 1))
		r.exec("ALTER TABLE @.t ADD mine integer; UPDATE @.t SET mine = 7")
		r.deliver(at(20, update(t.put(1, "a", 1), t.put(1, "a", 2))))
		r.expectWhole("1:a:2:7 2:b:1:7")
		r.deliver(at(21, update(t.put(1, "a", 2), t.put(1, "b", 2)), update(t.put(2, "b", 1), t.put(2, "a", 1))))
		r.expect("SELECT id, s FROM @.t", "1:b 2:a")
	},

	"in an archive the latest row of a key stays, whatever its id in the store, also after a replay": func(r *replica) {
		t := r.plain(1, "t")
		r.part.Skips.Delete = true
		withID := func(rowID, id, n int) change.Change {
			c := t.put(rowID, 0)
			c.Value = t.put(id, n).Value
			return c
		}
		r.load([]table{t.edit(func(t *fairfeedv1.Table) { t.Handle = fairfeedv1.Table_ROW_ID })}, withID(5, 1, 1), withID(6, 2, 1))
		history := []batch{joined(at(20, withID(9, 1, 2)), at(21, withID(7, 1, 3))), at(22, withID(8, 1, 4))}
		r.deliver(history[0])
		r.expect("SELECT id, n FROM @.t", "1:3 2:1")
		r.deliver(history[1])
		r.seek(createdTS, r.tables...)
		r.deliver(history...)
		r.expect("SELECT id, n FROM @.t", "1:4 2:1")
		r.expect(shownWatermark, "22")
	},

	"a commit that is divided shows only whole transactions, whenever it crashes": func(r *replica) {
		fuse := r.newFuse(r.T)
		for crash, commit := true, int64(1); crash; commit++ {
			r := r.newReplica(r.T)
			t, other := r.plain(1, "t"), r.plain(2, "other")
			r.load([]table{t, other}, t.put(1, 0), t.put(2, 0), other.put(1, 0))
			r.part.Pace.TooLarge(2)
			transfers := joined(
				at(20, update(t.put(1, 0), t.put(1, 5)), update(other.put(1, 0), other.put(1, -5))),
				at(21, update(t.put(1, 5), t.put(1, 2)), update(t.put(2, 0), t.put(2, 3))),
				at(22, update(t.put(2, 3), t.put(2, 1)), update(other.put(1, -5), other.put(1, -3))))
			r.via, r.batches = fuse.address, append(r.batches, transfers)
			for i, left := range []int64{commit, 2, 3, 0} { // The next owners get no further than the first transfer.
				fuse.left.Store(left)
				if err := r.try(); i == 0 {
					crash = err != nil
				}
				r.expect("SELECT (SELECT sum(n) FROM @.t) + (SELECT sum(n) FROM @.other)", "0")
				if shown := must(r.ask(r.db, shownWatermark)); shown != "0" {
					r.expect(allRows, map[string]string{"15": "1:0 2:0", "22": "1:2 2:1"}[shown])
				}
			}
			r.expectWhole("1:2 2:1")
		}
	},

	"a part that commits a divided window's rows before the lead leaves no watermark beside them": func(r *replica) {
		fuse := r.newFuse(r.T)
		for crash, commit := true, int64(1); crash; commit++ {
			r := r.newReplica(r.T)
			first, t := r.plain(1, "first").unique(0, "n"), r.plain(2, "t").unique(0, "n")
			r.params = "parts=2"
			r.load([]table{first, t})
			r.part.Pace.TooLarge(2)
			r.via = fuse.address
			fuse.left.Store(commit)
			crash = r.try(joined(at(21, first.put(1, 1), t.put(1, 1)), at(22, t.put(2, 2)))) != nil
			if fuse.left.Store(0); must(r.ask(r.db, "SELECT max(resume_ts) FROM fairfeed.parts WHERE subscription = '@'")) == "22" {
				continue
			}
			r.batches = r.batches[:len(r.batches)-1] // The next owner's stream has an earlier checkpoint.
			if r.deliver(at(20)); must(r.ask(r.db, shownWatermark)) != "0" {
				r.expectWhole("")
			}
		}
	},

	"DDLs that only add end no window, and none is undone after a crash": func(r *replica) {
		fuse := r.newFuse(r.T)
		for crash, commit := true, int64(1); crash; commit++ {
			r := r.newReplica(r.T)
			t, added, fresh := r.plain(1, "t"), number("m"), r.plain(2, "fresh")
			added.OriginalDefault = new("5")
			wide := t.with(added)
			wider := wide.with(number("o")).indexed("m")
			r.load([]table{t}, t.put(1, 1))
			window := joined(at(20, t.put(2, 2)), ddl(21, t, wide), at(22, wide.put(3, 3, 3)), ddl(23, table{}, fresh), ddl(24, wide, wider), at(25, fresh.put(1, 1)))
			r.via = fuse.address
			w := r.running()
			sinktest.Must(r, r.goOn(w, at(16)))
			fuse.left.Store(commit)
			crash = r.goOn(w, window) != nil
			fuse.left.Store(0)
			_, err := r.ask(r.db, "SELECT m FROM @.t")
			if err == nil {
				w := must(r.open())
				if w.Begin(createdTS); w.Last().ResumeTS < 24 && !w.Early(destination.Checkpoint{ResumeTS: 23}) {
					r.Errorf("after commit %d, the next owner would end a window before the last DDL", commit)
				}
				w.Close()
			}
			r.deliver()
			r.expectWhole("1:1:5: 2:2:5: 3:3:3:")
			if undone := fuse.requested("DROP COLUMN"); undone > 0 || err == nil && r.ended > 0 {
				r.Errorf("after commit %d, %d columns were dropped and %d windows ended", commit, undone, r.ended)
			}
		}
	},

	"a long DDL outlasts its connection, and the next owner waits for it": func(r *replica) {
		t, fuse := r.table(1, "t", 1, number("id"), typed("n", fairfeedv1.Column_INT)), r.newFuse(r.T)
		var rows []change.Change
		for id := range 100 {
			rows = append(rows, t.put(id, id))
		}
		r.load([]table{t}, rows...)
		r.exec(r.either("ALTER TABLE @.t ADD ballast char(128) AS (sha2(repeat(id % 10, 4000000), 512)) STORED",
			`CREATE FUNCTION @.slow(id bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.015); RETURN id; END';
			CREATE INDEX ON @.t (@.slow(id))`))
		done := make(chan error, 1)
		r.via = fuse.address
		go func() {
			done <- r.try(ddl(20, t, t.edit(func(t *fairfeedv1.Table) { t.Columns[1].Type = fairfeedv1.Column_BIGINT })))
		}()
		running := r.either("SELECT 1 FROM information_schema.processlist WHERE info LIKE 'ALTER TABLE `@`%'",
			"SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%ALTER TABLE \"@\"%'")
		for len(done) == 0 && must(r.ask(r.db, running)) == "" {
			time.Sleep(10 * time.Millisecond)
		}
		fuse.cut()
		r.Log(<-done)
		r.deliver()
		if r.expect(shownWatermark, "20"); fuse.requested(r.either("CHANGE COLUMN", "TYPE bigint")) != 1 {
			r.Error("the DDL was not run exactly once")
		}
	},

	"a DDL lets readers in while it waits for a long one": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		report := r.beginReading(allRows)
		waits, done := make(chan error, 100), make(chan error, 1)
		r.part.Report = func(err error) { waits <- err }
		go func() { done <- r.try(ddl(20, t, t.with(number("m")))) }()
		for err := range waits {
			if strings.Contains(err.Error(), "transactions that have used "+r.database+".t") {
				break
			}
		}
		r.expect(allRows, "1:1")
		sinktest.Must(r, report.Commit(), <-done)
		r.expectWhole("1:1:")
	},
}

// These change the whole server.
var sizeCases = map[string]func(*replica){
	"a reload of many tables takes several commits, and has no watermark between any two": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("it has no limit on the tables of a transaction")
		}
		var tables []table
		var before, after []change.Change
		for id := range int64(150) {
			t := r.plain(id+1, fmt.Sprint("t", id))
			tables, before, after = append(tables, t), append(before, t.put(1, 1), t.put(2, 2)), append(after, t.put(2, 3))
		}
		r.load(tables, before...)
		fuse, sum := r.newFuse(r.T), "SELECT sum(n) FROM (TABLE @.t0"
		for _, t := range tables[1:] {
			sum += " UNION ALL TABLE @." + t.Name
		}
		r.via = fuse.address
		fuse.left.Store(3) // The first stores the session, the second some marks, and the third the rows.
		sinktest.Fails(r, r.try(scan(20, tables, after...)), "")
		r.expectNoWatermark()
		r.deliver(at(21))
		r.expect(sum+") AS every", "450")
		r.expect(shownWatermark, "21")
		fuse.left.Store(2)
		sinktest.Fails(r, r.try(scan(22, tables, after...)), "")
		r.batches = r.batches[:len(r.batches)-1] // The clear is withdrawn.
		r.deliver(at(23))
		r.expect(sum+") AS every", "450")
		r.expectNoWatermark()
	},

	"a commit that the server finds too large is divided": func(r *replica) {
		if r.kind != mySQL {
			r.Skip("it has no binary log")
		}
		t := r.plain(1, "t")
		r.load([]table{t})
		r.exec("SET GLOBAL binlog_cache_size = 4096, GLOBAL max_binlog_cache_size = 16384")
		defer r.exec("SET GLOBAL max_binlog_cache_size = DEFAULT, GLOBAL binlog_cache_size = DEFAULT")
		var transactions []batch
		for id := range 3000 {
			transactions = append(transactions, at(uint64(20+id), t.put(id, 1)))
		}
		err := r.try(joined(transactions...))
		sinktest.Fails(r, err, "too large")
		for tries := 0; err != nil && tries < 5; tries++ {
			err = r.try()
		}
		r.expect("SELECT count(*) FROM @.t", "3000")
		r.expect(shownWatermark, "3019")
	},
}
