package replicas

import (
	"database/sql"
	"fmt"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func latin1(name string, length uint32) *fairfeedv1.Column {
	c := text(name, "latin1_bin")
	c.Length = &length
	return c
}

func inLatin1(t *fairfeedv1.Table) { t.Charset, t.Collation = "latin1", "latin1_bin" }

// insist is persist with attempts enough to try several columns in turn.
func (r *replica) insist(batches ...batch) error {
	r.kept = r.destination()
	err := r.try(batches...)
	for left := 7; left > 0 && err != nil; left-- {
		err = r.try()
	}
	return err
}

const addOwnColumn = "ALTER TABLE @.t ADD own bigint DEFAULT 0; UPDATE @.t SET own = 7"

// What the sink does about a server's limits harms nothing else.
var outgrowingCases = map[string]func(*replica){
	"a latin1 key is adopted with its rows": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, latin1("s", 20))
		r.exec("CREATE TABLE @.t (s varchar(20) COLLATE latin1_bin PRIMARY KEY); INSERT INTO @.t VALUES ('é'), ('gone');" + addOwnColumn)
		r.params = "adopt=true"
		r.load([]table{t}, t.put("é"))
		r.expectWhole("é:7")
	},

	"a latin1 key is adopted again": func(r *replica) {
		t := r.table(1, "t", 1, latin1("s", 20))
		r.load([]table{t}, t.put("é"), t.put("a"))
		r.exec("DELETE FROM fairfeed.parts WHERE subscription = '@'; DELETE FROM fairfeed.owned_tables WHERE subscription = '@'")
		r = r.successor()
		r.takeOver(t)
		r.deliver(at(20, remove(t.put("é"))))
		r.expectWhole("a")
	},

	"a former replica's own columns do not keep it from being adopted": func(r *replica) {
		t := r.plain(1, "t").hashed()
		rows := []change.Change{t.put(1, 1), t.put(2, 2)}
		for _, handle := range []fairfeedv1.Table_Handle{fairfeedv1.Table_INTEGER, fairfeedv1.Table_ROW_ID} {
			r := r.newReplica(r.T)
			t := t.edit(func(t *fairfeedv1.Table) { t.Database, t.Handle = r.database, handle })
			r.load([]table{t}, rows...)
			r.exec("DELETE FROM fairfeed.parts WHERE subscription = '@'; DELETE FROM fairfeed.owned_tables WHERE subscription = '@'")
			r = r.successor()
			r.params = "adopt=true"
			r.load([]table{t}, rows[1])
			r.expect("SELECT id, n FROM @.t", "2:2")
			r.expect(shownWatermark, fmt.Sprint(createdTS))
		}
	},

	"a reload that widens a key keeps its rows, and sweeps the stale ones": func(r *replica) {
		r.needMySQL()
		for _, marked := range []bool{false, true} {
			r := r.newReplica(r.T)
			t := r.table(1, "t", 1, latin1("s", 20))
			r.load([]table{t}, t.put("a"), t.put("é"), t.put("Ã©"), t.put("?"), t.put("€"))
			r.exec(addOwnColumn)
			cleared := r.tables
			if marked {
				r.deliver(scan(20, cleared, t.put("é")).unfinished())
				cleared = nil
			}
			sinktest.Must(r, r.persist(scan(21, cleared, t.put("a"), t.put("é"), t.put("中"), t.put("文"))))
			r.expectWhole("a:7 é:7 中:0 文:0")
			r.deliver(scan(22, r.tables, t.put("中")))
			r.expectWhole("中:0")
		}
	},

	"a widened key still tells its spellings apart": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, latin1("s", 20), number("n"))
		r.load([]table{t}, t.put("é", 1))
		sinktest.Must(r, r.persist(at(20, t.put("中", 2))))
		sinktest.Stops(r, r.try(at(21, t.put("\xe9", 3))), `cannot tell it from the row s="é"`)
	},

	"a column that cannot be widened holds back no other": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, latin1("url", 1000), latin1("s", 20), latin1("later", 20))
		r.load([]table{t})
		sinktest.PassRefused(&r.part)
		sinktest.Must(r, r.insist(at(20, t.put("中", "", ""), t.put("a", "中", ""))))
		sinktest.Must(r, r.insist(at(21, remove(t.put("中", "", "")), t.put("b", "", "文"))))
		r.expectWhole("a:中: b::文")
	},

	"an adopted column that is wider widens no other": func(r *replica) {
		r.needMySQL()
		r.exec("CREATE TABLE @.t (url varchar(1000) COLLATE latin1_bin PRIMARY KEY, s varchar(20), z varchar(20)) CHARSET utf8mb4; INSERT INTO @.t VALUES ('a', '中', '文')")
		r.takeOver(r.table(1, "t", 1, latin1("url", 1000), latin1("s", 20), latin1("z", 20)))
		sinktest.Must(r, r.persist(at(20)))
		r.expectWhole("a:中:文")
	},

	"a virtual column is as wide as the widened one that it reads": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, number("id"), latin1("s", 20))
		r.load([]table{t})
		sinktest.Must(r, r.persist(at(20, t.put(1, "中"))))
		next := t.computing(latin1("v", 20), "lower(`s`)").computing(latin1("w", 20), "upper(`v`)")
		sinktest.Must(r, r.persist(ddl(21, t, next), at(22, t.put(2, "Я"))))
		r.expectWhole("1:中:中:中 2:Я:я:Я")
	},

	"a virtual latin1 column holds what its expression gives": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, number("id"), varchar("s", 20)).
			computing(latin1("v", 20), "lower(`s`)").computing(latin1("w", 20), "concat(_utf8mb4'第', `id`)").unique(0, "v").edit(inLatin1)
		r.load([]table{t}, t.put(1, "中"), t.put(2, "文"))
		r.expectWhole("1:中:中:第1 2:文:文:第2")
	},

	"a function of latin1 bytes sees the source's, in any spelling and width": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, number("id"), latin1("s", 20), latin1("z", 20)).computing(latin1("v", 20), "lower(`s`)").
			computing(number("n"), "length(`v`)").computing(varchar("h", 40), "hex(concat(`s`, _utf8mb4'),', `z`))").indexed("h")
		r.load([]table{t}, t.put(1, "é", "\xe9"), t.put(2, "\xe9", "a"), t.put(3, "\xe9", ""))
		r.deliver(at(20, update(t.put(3, "\xe9", ""), t.put(3, "é", ""))))
		const want = "1:2:C3A9292CE9 2:1:E9292C61 3:2:C3A9292C"
		r.expect("SELECT id, n, h FROM @.t", want)
		sinktest.Must(r, r.persist(at(21, t.put(4, "中", "中"))))
		r.expect("SELECT id, n, h FROM @.t", want+" 4:3:E4B8AD292CE4B8AD")
	},

	"one that is added has rows sent again if their spelling matters": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, number("id"), latin1("s", 20), latin1("plain", 20))
		r.load([]table{t}, t.put(1, "\xe9", "ff"))
		harmless := t.computing(number("m"), "length(`plain`) - 1")
		r.deliver(ddl(20, t, harmless))
		r.expectWhole("1:é:ff:1")
		next := harmless.computing(number("n"), "length(`s`)")
		r.expectRescan(ddl(21, harmless, next), 1)
		r.deliver(scan(22, r.tables, t.put(1, "\xe9", "ff")))
		r.expectWhole("1:é:ff:1:1")
		r.deliver(ddl(23, next, t))
		r.expectWhole("1:é:ff")
	},

	"one that is adopted is mended, with its index": func(r *replica) {
		r.needMySQL()
		r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, s varchar(20) COLLATE latin1_bin, n bigint AS (length(s)), KEY i2 (n)); INSERT INTO @.t (id, s) VALUES (1, 'é')")
		t := r.table(1, "t", 1, number("id"), latin1("s", 20)).computing(number("n"), "length(`s`)").indexed("n")
		r.takeOver(t)
		r.expectRescan(at(20), 1)
		r.deliver(scan(21, r.tables, t.put(1, "é")))
		r.expectWhole("1:é:2")
		r.expect("SELECT id FROM @.t FORCE INDEX (i2) WHERE n = 2", "1")
	},

	"a table that takes another's name does not take its widenings": func(r *replica) {
		r.needMySQL()
		t, next := r.table(1, "t", 1, latin1("s", 20)), r.table(2, "t", 1, latin1("url", 1000))
		r.load([]table{t})
		sinktest.Must(r, r.persist(at(20, t.put("中"))))
		r.deliver(ddl(21, t, table{}, table{}, next), at(22, next.put("a")))
		r.expectWhole("a")
	},

	"a long widened string keeps its length": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), latin1("s", 60000))
		r.needMySQL()
		r.load([]table{t}, t.put(1, strings.Repeat("\xe9", 40000)))
		sinktest.Must(r, r.persist(at(20, t.put(2, "中"))))
		r.expect("SELECT char_length(s) FROM @.t", "1 40000")
	},

	"a long string's default holds any script": func(r *replica) {
		t, added := r.plain(1, "t").edit(inLatin1), latin1("s", 20000)
		added.DefaultValue, added.OriginalDefault = new(`中'\`), new(`中'\`)
		r.load([]table{t}, t.put(1, 1))
		r.deliver(ddl(20, t, t.with(added)))
		r.expectWhole(`1:1:中'\`)
	},

	"a virtual value that is cut short does not prevent a widening": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, number("id"), latin1("s", 20)).computing(latin1("v", 2), "lower(`s`)")
		r.load([]table{t}, t.put(1, "abcdef"))
		sinktest.Must(r, r.persist(at(20, t.put(2, "中"))))
		r.expectWhole("1:abcdef:ab 2:中:中")
	},

	"a replay passes over a unique text that the database cannot hold": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("its databases have no such limit")
		}
		r.exec("CREATE DATABASE @ ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
		uri := fmt.Sprintf("postgres://%s@%s/%s?sslmode=disable", r.user, r.via, r.database)
		r.kept = must(sink.Parse(uri)).Destination
		t := r.table(1, "t", 1, number("id"), varchar("s", 20)).unique(0, "s")
		r.load([]table{t})
		sinktest.PassRefused(&r.part)
		r.deliver(at(20, t.put(1, "中")))
		r.seek(createdTS, t)
		r.deliver(at(20, t.put(1, "中")), at(21, t.put(2, "b")))
		db := must(sql.Open("pgx", uri))
		defer db.Close()
		if got := must(r.ask(db, allRows)); got != "2:b" {
			r.Errorf("the table has %q", got)
		}
	},
}

// These change the whole server.
var packetCases = map[string]func(*replica){
	"rows that each fit a packet may wait and go together": func(r *replica) {
		r.needMySQL()
		defer r.exec("SET GLOBAL " + strings.Replace(must(r.ask(r.db, "SHOW GLOBAL VARIABLES LIKE 'max_allowed_packet'")), ":", " = ", 1))
		r.exec("SET GLOBAL max_allowed_packet = 65536")
		t := r.table(1, "t", 1, varchar("s", 700), number("n")).unique(0, "n")
		var first, moved []change.Change
		for n := range 100 {
			old := t.put(fmt.Sprintf("%0700d", n), n)
			first, moved = append(first, old), append(moved, remove(old), t.put(fmt.Sprint(n), n))
		}
		r.load([]table{t})
		r.deliver(at(20, first...), at(21, moved...))
		r.seek(createdTS, t)
		r.deliver(at(20, first...), at(21, moved...))
		r.expect("SELECT count(*), max(length(s)) FROM @.t", "100:2")
		r.expect(shownWatermark, "21")
	},
}
