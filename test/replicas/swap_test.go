package replicas

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// addToTable gives the table t a view and an index.
func (r *replica) addToTable() {
	r.exec("CREATE VIEW @.seen AS SELECT id FROM @.t; CREATE INDEX mine ON @.t (id)")
}

// expectAdditions wants both to be on the table that is now named t.
func (r *replica) expectAdditions() {
	r.Helper()
	r.expect("SELECT id FROM @.seen", must(r.ask(r.db, "SELECT id FROM @.t")))
	r.expect(r.either("SELECT table_name FROM information_schema.statistics WHERE table_schema = '@' AND index_name = 'mine' AND table_name NOT LIKE '%archived%'",
		"SELECT tablename FROM pg_indexes WHERE schemaname = '@' AND indexname = 'mine'"), "t")
}

const allTables = "SELECT table_name FROM information_schema.tables WHERE table_schema = '@' AND table_type = 'BASE TABLE'"

// What readers have added to a table stays with its name.
var swapCases = map[string]func(*replica){
	"an online schema change, after which the old table is dropped": func(r *replica) {
		t, shadow := r.plain(1, "t").unique(0, "n"), r.plain(2, "shadow").converted().hashed()
		r.load([]table{t, shadow}, t.put(1, 1), shadow.put(2, "b"), shadow.put(1, "a"))
		r.addToTable()
		r.deliver(ddl(20, t, t.renamed("old"), shadow, shadow.renamed("t")), at(21, shadow.put(3, "c"), remove(shadow.put(1, "a")), t.put(5, 5)))
		r.expect("SELECT id, n FROM @.t", "2:b 3:c")
		r.expect("SELECT * FROM @.old", "1:1 5:5")
		r.deliver(ddl(22, t.renamed("old"), table{}))
		r.expectAdditions()
		r.expect(allTables, "t")
		r.expect(shownWatermark, "22")
	},

	"a grant alone keeps the table": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("its grants go by the name")
		}
		t, shadow := r.plain(1, "t"), r.plain(2, "shadow")
		r.load([]table{t, shadow})
		r.exec("CREATE ROLE @; GRANT SELECT (id) ON @.t TO @")
		r.deliver(ddl(20, t, t.renamed("old"), shadow, shadow.renamed("t")))
		r.expect("SELECT has_column_privilege('@', '@.t', 'id', 'SELECT')::int", "1")
	},

	"a table with nothing added is only renamed": func(r *replica) {
		t, shadow := r.plain(1, "t").unique(0, "n"), r.plain(2, "shadow")
		r.load([]table{t, shadow}, t.put(1, 1), shadow.put(2, 2))
		serial := must(r.ask(r.db, "SELECT definition FROM fairfeed.owned_tables WHERE table_schema = '@' AND table_name = 'shadow'"))
		r.deliver(ddl(20, t, t.renamed("old"), shadow, shadow.renamed("t")), ddl(21, shadow.renamed("t"), shadow))
		r.expect("SELECT definition FROM fairfeed.owned_tables WHERE table_schema = '@' AND table_name = 'shadow'", serial)
	},

	"a swap within a reload loses no stale mark": func(r *replica) {
		t, shadow := r.plain(1, "t"), r.plain(2, "shadow")
		r.load([]table{t, shadow}, t.put(1, 1), t.put(9, 9), shadow.put(2, 2), shadow.put(8, 8))
		r.addToTable()
		r.deliver(scan(20, r.tables).unfinished(), ddl(21, t, t.renamed("old"), shadow, shadow.renamed("t")).unfinished(), scan(22, nil, t.put(1, 1), shadow.put(2, 2)))
		r.expectWhole("2:2")
		r.expect("SELECT * FROM @.old", "1:1")
	},

	"rows that the kept table refuses are not lost": func(r *replica) {
		t, shadow := r.plain(1, "t"), r.plain(2, "shadow").with(number("m"))
		r.load([]table{t, shadow}, t.put(1, 1), shadow.put(2, 7, 0), shadow.put(3, 7, 0))
		r.exec("ALTER TABLE @.t ADD CONSTRAINT mine UNIQUE (n)")
		sinktest.Stops(r, r.try(ddl(20, t, t.renamed("old"), shadow, shadow.renamed("t"))), "remove the obstacle")
		r.expectNoWatermark()
		r.exec("ALTER TABLE @.t DROP CONSTRAINT mine")
		r.deliver()
		r.expectWhole("2:7:0 3:7:0")
		r.expect("SELECT * FROM @.old", "1:1")
		r.expect(allTables, "old t")
	},

	"both tables keep theirs through a swap of three statements": func(r *replica) {
		t, next := r.plain(1, "t"), r.plain(2, "next")
		r.load([]table{t, next}, t.put(1, 1), next.put(2, 2))
		r.addToTable()
		r.exec("ALTER TABLE @.next ADD checked integer DEFAULT 7")
		r.deliver(ddl(20, t, t.renamed("spare")), ddl(21, next, next.renamed("t")), ddl(22, t.renamed("spare"), t.renamed("next")))
		r.expectWhole("2:2")
		r.expectAdditions()
		r.expect("SELECT id, checked FROM @.next", "1:7")
		r.expect(allTables, "next t")
	},

	"a foreign key outlasts a swap that widens what it refers to": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("the sink drops such a key")
		}
		t, items := r.plain(1, "t").edit(func(t *fairfeedv1.Table) { t.Columns[0].Type = fairfeedv1.Column_INT }), r.plain(2, "items")
		next := r.plain(3, "next")
		r.load([]table{t, items, next}, t.put(1, 1), items.put(5, 1), next.put(1, 2))
		r.exec("ALTER TABLE @.items ADD CONSTRAINT mine FOREIGN KEY (n) REFERENCES @.t")
		r.deliver(ddl(20, t, table{}, next, next.renamed("t")))
		r.expectWhole("1:2")
		r.expect("SELECT conname FROM pg_constraint WHERE confrelid = '@.t'::regclass", "mine")
	},

	"the copy is divided, and takes each row once": func(r *replica) {
		t := r.plain(1, "t")
		next := r.table(2, "next", 2, text("s", "utf8mb4_bin"), number("id"))
		var rows []change.Change
		for id := range 300 {
			rows = append(rows, next.put(strconv.Itoa(id%3), id))
		}
		r.load([]table{t, next}, rows...)
		r.addToTable()
		counter := r.newFuse(r.T)
		r.via = counter.address
		r.deliver(ddl(20, t, table{}, next, next.renamed("t")))
		r.expect("SELECT count(*), count(DISTINCT id) FROM @.t", "300:300")
		if statements := counter.requested("WHERE TRUE AND"); statements < 5 {
			r.Errorf("%d statements have copied a part of the rows", statements)
		}
	},

	"the copy takes a row that a virtual column cannot compute": func(r *replica) {
		if r.kind == postgreSQL {
			r.Skip("it has no virtual columns")
		}
		t, next := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin")), r.plain(2, "next")
		t = t.edit(func(t *fairfeedv1.Table) {
			t.VirtualColumns = []*fairfeedv1.Column{{Id: 3, Position: 2, Name: "v", Type: fairfeedv1.Column_INT, Nullable: true, GeneratedExpression: "`s`"}}
		})
		r.load([]table{t, next}, t.put(1, "XL"))
		r.addToTable()
		r.deliver(ddl(20, t, t.renamed("old"), next, next.renamed("t")))
		r.expect("SELECT id, s FROM @.old", "1:XL")
	},

	// Each name has the rows of the table that it has at the source. Whichever is named t has the additions.
	"tables take each other's names at random": func(r *replica) {
		random, names := rand.New(rand.NewPCG(1, 2)), []string{"t", "a", "b", "c"}
		named := map[string]table{"t": r.plain(1, "t"), "a": r.plain(2, "a").with(number("m")), "b": r.plain(3, "b").unique(0, "n")}
		var rows []change.Change
		for _, t := range named {
			rows = append(rows, t.put(int(t.Id), 0))
		}
		r.load(slices.Collect(maps.Values(named)), rows...)
		r.addToTable()
		r.exec("CREATE INDEX other ON @.a (id)")
		for ts := uint64(20); ts < 32; ts++ {
			var pairs []table
			next := make(map[string]table)
			order := random.Perm(len(names))
			for i, name := range names {
				if t, ok := named[name]; ok {
					next[names[order[i]]] = t.renamed(names[order[i]])
					pairs = append(pairs, t, t.renamed(names[order[i]]))
				}
			}
			if next["t"].Table == nil {
				continue
			}
			r.deliver(ddl(ts, pairs...))
			for name, t := range next {
				r.expect("SELECT id FROM @."+name, strconv.FormatInt(t.Id, 10))
			}
			named = next
			r.expectAdditions()
			r.expect(allTables, strings.Join(slices.Sorted(maps.Keys(named)), " "))
			r.expect(shownWatermark, strconv.FormatUint(ts, 10))
		}
	},
}
