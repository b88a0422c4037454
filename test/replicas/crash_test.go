package replicas

import (
	"fmt"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// crashCase is a stretch of a stream, and what a query gives at each watermark that readers may meet in it.
type crashCase struct {
	batches []batch
	query   string
	states  map[uint64]string
}

// Each of these sets up a replica, and returns what it then has to get through.
var crashCases = map[string]func(*replica) crashCase{
	"a table is created and another dropped": func(r *replica) crashCase {
		t, gone := r.plain(1, "t").unique(0, "n"), r.plain(2, "gone")
		r.load([]table{gone}, gone.put(1, 1))
		return crashCase{
			[]batch{ddl(20, table{}, t, gone, table{})},
			"SELECT table_name FROM information_schema.tables WHERE table_schema = '@'", map[uint64]string{15: "gone", 20: "t"},
		}
	},
	"a column is added": func(r *replica) crashCase {
		t, added := r.plain(1, "t"), number("m")
		added.OriginalDefault = new("5")
		r.load([]table{t}, t.put(1, 1))
		return crashCase{[]batch{ddl(20, t, t.with(added))}, allRows, map[uint64]string{15: "1:1", 20: "1:1:5"}}
	},
	"an index comes and goes": func(r *replica) crashCase {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		return crashCase{
			[]batch{ddl(20, t, t.unique(0, "n")), ddl(21, t.unique(0, "n"), t), at(22, t.put(2, 1))},
			allRows, map[uint64]string{15: "1:1", 20: "1:1", 21: "1:1", 22: "1:1 2:1"},
		}
	},
	"columns swap names and places": func(r *replica) crashCase {
		t := r.plain(1, "t").with(number("m"))
		r.load([]table{t}, t.put(1, 2, 3))
		swapped := t.edit(func(t *fairfeedv1.Table) { t.Columns[1].Id, t.Columns[2].Id = 3, 2 })
		return crashCase{[]batch{ddl(20, t, swapped)}, "SELECT n, m FROM @.t", map[uint64]string{15: "2:3", 20: "3:2"}}
	},
	"the key of a table with samples is renamed": func(r *replica) crashCase {
		t := r.table(1, "t", 1, number("k"), number("n"), number("id"))
		r.load([]table{t}, t.put(1, 2, 3))
		next := t.edit(func(t *fairfeedv1.Table) {
			t.Columns[0].Name, t.Indexes[0].Parts[0].Column, t.Columns[1].Name = "n", "n", "k"
		})
		return crashCase{[]batch{at(19, t.put(4, 5, 6)), ddl(20, t, next)}, "SELECT n, k FROM @.t", map[uint64]string{15: "2:1", 19: "2:1 5:4", 20: "1:2 4:5"}}
	},
	"tables swap names": func(r *replica) crashCase {
		t, other := r.plain(1, "t"), r.plain(2, "other")
		r.load([]table{t, other}, t.put(1, 1), other.put(2, 2))
		return crashCase{[]batch{ddl(20, t, t.renamed("other"), other, other.renamed("t"))}, allRows, map[uint64]string{15: "1:1", 20: "2:2"}}
	},
	"a table that has a view stays through a swap": func(r *replica) crashCase {
		t, shadow := r.plain(1, "t"), r.plain(2, "shadow").converted().with(number("m"))
		r.load([]table{t, shadow}, t.put(1, 1), shadow.put(2, "b", 2))
		r.addToTable()
		return crashCase{
			[]batch{ddl(20, t, t.renamed("old"), shadow, shadow.renamed("t"))},
			"SELECT id FROM @.seen UNION ALL SELECT 10 * id FROM @.t", map[uint64]string{15: "1 10", 20: "2 20"},
		}
	},
	"its old rows are kept too, in a swap of two statements": func(r *replica) crashCase {
		t, shadow := r.plain(1, "t"), r.plain(2, "shadow").with(number("m"))
		r.load([]table{t, shadow}, t.put(1, 1), shadow.put(2, 2, 2))
		r.addToTable()
		r.deliver(ddl(19, t, t.renamed("old")))
		return crashCase{
			[]batch{ddl(20, shadow, shadow.renamed("t")), at(21)},
			"SELECT id FROM @.old UNION ALL SELECT count(*) FROM information_schema.tables WHERE table_schema = '@'", map[uint64]string{19: "1 3", 20: "1 3", 21: "1 3"},
		}
	},
	"an archive's rows are copied aside": func(r *replica) crashCase {
		t := r.plain(1, "t")
		r.loadArchive(t)
		r.addToTable()
		r.atLast = func() { r.expectAside("id, n", "1:4711 2:20") }
		return crashCase{[]batch{rewrite(20, t, t.converted(), t.converted().put(2, "20"))}, "SELECT id FROM @.seen", map[uint64]string{15: "1 2", 20: "2"}}
	},
	"an archive's table is swapped out and dropped": func(r *replica) crashCase {
		t, next := r.plain(1, "t"), r.plain(2, "next")
		r.loadArchive(t, next)
		r.addToTable()
		r.deliver(ddl(20, t, t.renamed("old"), next, next.renamed("t")))
		r.atLast = func() { r.expectAside("id, n", "1:4711 2:20") }
		return crashCase{[]batch{removal(21, t.renamed("old"), table{}), at(22, next.put(3, 3))}, allRows, map[uint64]string{20: "", 21: "", 22: "3:3"}}
	},
	"a column is converted": func(r *replica) crashCase {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		return crashCase{[]batch{rewrite(20, t, t.converted(), t.converted().put(1, "one"))}, allRows, map[uint64]string{15: "1:1", 20: "1:one"}}
	},
	"a table is truncated": func(r *replica) crashCase {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		return crashCase{[]batch{at(19), ddl(20, t, t.truncated()), at(21, t.truncated().put(2, 2))}, allRows, map[uint64]string{15: "1:1", 19: "1:1", 20: "", 21: "2:2"}}
	},
	"the only partition with rows is truncated": func(r *replica) crashCase {
		t := r.plain(1, "t").hashed()
		r.load([]table{t}, t.put(2, 2))
		next := t.edit(func(t *fairfeedv1.Table) { t.Partitioning.Partitions[0].Id = 50 })
		return crashCase{[]batch{ddl(20, t, next)}, "SELECT id FROM @.t", map[uint64]string{15: "2", 20: ""}}
	},
	"a table is taken over": func(r *replica) crashCase {
		t := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin"))
		next, rows := t, "2:a 3:b"
		if r.kind != postgreSQL {
			t = t.hashed()
			next, rows = t.edit(func(t *fairfeedv1.Table) { t.Partitioning.Partitions[1].Id = 50 }), "2:a"
		}
		r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, s " + r.caseless() + ")" + r.either(" PARTITION BY HASH (id) PARTITIONS 2", "") + "; INSERT INTO @.t VALUES (2, 'a'), (3, 'b')")
		r.takeOver(t)
		return crashCase{[]batch{at(11), ddl(20, t, next)}, "SELECT id, s FROM @.t WHERE s <> 'A'", map[uint64]string{20: rows}}
	},
	"a new table has an old namesake": func(r *replica) crashCase {
		t := r.plain(1, "t")
		r.params = "adopt=true"
		r.load([]table{r.plain(2, "other")})
		r.exec(plainTable + "; INSERT INTO @.t VALUES (1, 9), (9, 9)")
		return crashCase{[]batch{ddl(20, table{}, t), at(21, t.put(1, 1))}, allRows, map[uint64]string{15: "1:9 9:9", 20: "", 21: "1:1"}}
	},
	"a reload swaps unique values": func(r *replica) crashCase {
		t := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin")).unique(3, "s")
		r.load([]table{t}, t.put(1, "a"), t.put(2, "b"), t.put(3, "c"))
		return crashCase{
			[]batch{scan(20, r.tables, t.put(1, "b")).unfinished(), scan(20, nil, t.put(2, "a"))},
			allRows, map[uint64]string{15: "1:a 2:b 3:c", 20: "1:b 2:a"},
		}
	},
	"parts replay a unique value that moves": func(r *replica) crashCase {
		first, t := r.plain(1, "first").unique(0, "n"), r.plain(2, "t").unique(0, "n")
		r.params = "parts=2"
		r.load([]table{first, t})
		history := []batch{at(20, first.put(1, 1), t.put(1, 7)), at(21, update(t.put(1, 7), t.put(1, 8))), at(22, t.put(2, 7))}
		r.deliver(history...)
		r.seek(createdTS, first, t)
		return crashCase{append(history, at(23, remove(t.put(1, 8)), remove(t.put(2, 7)))), allRows, map[uint64]string{22: "1:8 2:7", 23: ""}}
	},
}

// A step of several commits is finished after a crash between any two.
func (s *server) crashEverywhere(t *testing.T) {
	for name, setUp := range crashCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fuse, commit := s.newFuse(t), int64(1)
			for s.newReplica(t).crashAfter(fuse, commit, setUp) {
				commit++
			}
			if commit < 4 {
				t.Errorf("there were only %d commits", commit-1)
			}
		})
	}
}

// crashAfter reports false if there are not so many commits.
func (r *replica) crashAfter(fuse *fuse, commit int64, setUp func(*replica) crashCase) (crashed bool) {
	r.Log("a crash after commit", commit)
	c := setUp(r)
	fuse.left.Store(commit)
	r.via = fuse.address
	err := r.try(c.batches...)
	if crashed = fuse.left.Load() <= 0; crashed != (err != nil) || destination.IsPermanent(err) {
		r.Fatalf("the attempt ended with %v", err)
	}
	r.via = r.address
	var watermark uint64
	shown, err := r.ask(r.db, shownWatermark)
	sinktest.Must(r, err)
	if _, _ = fmt.Sscan(shown, &watermark); watermark != 0 {
		want, known := c.states[watermark]
		if r.expect(c.query, want); !known {
			r.Fatalf("a reader finds the watermark %d", watermark)
		}
	}
	if _, err := r.ask(r.db, allRows); err == nil {
		r.exec("CREATE INDEX own ON @.t (id)") // which must not pass for the sink's own DDL
	}
	r.deliver(at(40))
	r.expect(c.query, c.states[c.batches[len(c.batches)-1].ts])
	if r.expect(shownWatermark, "40"); r.atLast != nil {
		r.atLast()
	}
	return crashed
}
