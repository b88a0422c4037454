package replicas

import (
	"fmt"
	"math/rand/v2"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func varchar(name string, length uint32) *fairfeedv1.Column {
	c := text(name, "utf8mb4_bin")
	c.Length = &length
	return c
}

func (t table) indexed(columns ...string) table {
	return t.unique(0, columns...).edit(func(t *fairfeedv1.Table) {
		index := t.Indexes[len(t.Indexes)-1]
		index.Name, index.Unique = fmt.Sprint("i", len(t.Indexes)), false
	})
}

// noise has so many characters of four bytes, which do not compress.
func noise(length int) string {
	random, characters := rand.New(rand.NewPCG(1, 2)), make([]rune, length)
	for i := range characters {
		characters[i] = 0x10000 + random.Int32N(0x100000)
	}
	return string(characters)
}

// What the source holds does not stop the sink, if the server can hold it in some way.
var limitCases = map[string]func(*replica){
	"an index may be longer than the server's": func(r *replica) {
		body := text("body", "utf8mb4_bin")
		body.Type = fairfeedv1.Column_TEXT
		t := r.table(1, "t", 1, number("id"), varchar("s", 768), varchar("longer", 2000), body).
			unique(0, "s").indexed("id", "s").indexed("longer", "id").indexed("body")
		r.load([]table{t}, t.put(1, noise(768), noise(2000), noise(3000)))
		r.deliver(at(20, t.put(2, noise(767), noise(2000), noise(3000))))
		r.expect("SELECT id FROM @.t WHERE s = '"+noise(768)+"'", "1")
		r.expect("SELECT id FROM @.t WHERE longer = '"+noise(2000)+"'", "1 2")
	},

	"a replay takes no round trip for each rival": func(r *replica) {
		const rows = 3000
		t := r.table(1, "t", 1, number("id"), text("s", "latin1_bin")).unique(0, "s")
		var first, moved []change.Change
		for id := range rows {
			old := t.put(id, fmt.Sprint("é", id))
			first, moved = append(first, old), append(moved, update(old, t.put(id, nil)), t.put(rows+id, fmt.Sprint("é", id)))
		}
		r.load([]table{t})
		r.deliver(at(20, first...), at(21, moved...))
		r.seek(createdTS, t)
		fuse := r.newFuse(r.T)
		r.via = fuse.address
		r.deliver(at(20, first...), at(21, moved...))
		r.expect("SELECT count(*), count(s), min(CASE WHEN s = 'é0' THEN id END) FROM @.t", "6000:3000:3000")
		if r.expect(shownWatermark, "21"); fuse.answers.Load() > rows {
			r.Errorf("the server has answered %d times", fuse.answers.Load())
		}
	},

	"a table may have more indexes than the server's": func(r *replica) {
		t := r.plain(1, "t")
		for range 70 {
			t = t.indexed("n")
		}
		r.load([]table{t}, t.put(1, 2))
		r.expectWhole("1:2")
	},
}

// These change the whole server.
var defaultCases = map[string]func(*replica){
	"the server's defaults stop nothing": func(r *replica) {
		if r.kind == postgreSQL {
			r.Skip("they are MySQL's")
		}
		r.exec("SET GLOBAL innodb_default_row_format = COMPACT, GLOBAL max_join_size = 1")
		defer r.exec("SET GLOBAL innodb_default_row_format = DEFAULT, GLOBAL max_join_size = DEFAULT, GLOBAL sql_big_selects = 1")
		if r.kind == mariaDB {
			r.exec("SET GLOBAL alter_algorithm = INSTANT")
			defer r.exec("SET GLOBAL alter_algorithm = DEFAULT")
		}
		t := r.table(1, "t", 1, number("id"), varchar("s", 700)).indexed("s")
		r.load([]table{t}, t.put(1, "a"), t.put(2, "b"))
		r.deliver(scan(20, []table{t}, t.put(1, "c")))
		r.expectWhole("1:c")
	},

	"a lack of locks is waited out with a remedy": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("it has no such limit")
		}
		t := r.plain(1, "t")
		r.load([]table{t})
		r.exec(`CREATE FUNCTION @.locks() RETURNS bigint LANGUAGE sql AS 'SELECT count(pg_advisory_xact_lock(n)) FROM generate_series(1, 100000) AS n';
			ALTER TABLE @.t ADD own bigint DEFAULT @.locks()`) // as that many tables would take
		sinktest.Fails(r, r.try(at(20, t.put(1, 2))), "raise the server's max_locks_per_transaction")
		r.exec("ALTER SYSTEM SET max_locks_per_transaction = 500")
		r.exec("CHECKPOINT")
		r.db.SetMaxIdleConns(0)
		sinktest.Must(r, r.crash())
		r.deliver()
		r.expectWhole("1:2:100000")
	},

	"a log of statements is waited out with a remedy": func(r *replica) {
		if r.kind != mySQL {
			r.Skip("it has no binary log")
		}
		t := r.plain(1, "t")
		r.load([]table{t})
		r.exec("SET GLOBAL binlog_format = STATEMENT")
		err := r.try(at(20, t.put(1, 2)))
		r.exec("SET GLOBAL binlog_format = ROW")
		sinktest.Fails(r, err, "set its binlog_format to ROW")
		r.deliver()
		r.expectWhole("1:2")
	},
}
