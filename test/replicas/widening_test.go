package replicas

import (
	"fmt"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// persist is try by one process, which makes a few attempts.
func (r *replica) persist(batches ...batch) error {
	r.kept = r.destination()
	defer func() { r.kept = nil }()
	err := r.try(batches...)
	for left := 3; left > 0 && err != nil && !destination.IsPermanent(err); left-- {
		err = r.try()
	}
	return err
}

func (r *replica) needMySQL() {
	if r.kind == postgreSQL {
		r.Skip("its types are others")
	}
}

// withStrings adds the columns s0 to s59.
func (t table) withStrings(sqlType fairfeedv1.Column_Type, length uint32) table {
	for i := range 60 {
		c := varchar(fmt.Sprint("s", i), length)
		c.Type = sqlType
		t = t.with(c)
	}
	return t
}

func (t table) putStrings(id int, text string) change.Change {
	values := []any{id, id}
	for range 60 {
		values = append(values, text)
	}
	return t.put(values...)
}

const textTypes = "SELECT column_type, collation_name FROM information_schema.columns WHERE table_schema = '@' AND collation_name IS NOT NULL"

// A type holds all that TiDB's namesake does.
var wideningCases = map[string]func(*replica){
	"latin1 holds any script": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), text("s", "latin1_bin"), text("old", "utf8_general_ci"), text("plain", "latin1_bin"))
		r.params = "parts=2"
		r.load([]table{t}, t.put(1, "é", "中", "€"))
		sinktest.Must(r, r.persist(at(20, t.put(2, "a", "b", "c"), t.put(300, "中", "😀", "€\u0081"), t.put(3000, "文", "", ""))))
		r.deliver(ddl(21, t, t.with(number("n"))))
		r.expectWhole("1:é:中:€: 2:a:b:c: 3000:文::: 300:中:😀:€\u0081:")
		if r.kind != postgreSQL {
			r.expect(textTypes, "varchar(20):latin1_bin varchar(20):utf8mb4_bin varchar(20):utf8mb4_general_ci")
		}
	},

	"one attempt finds all the tables to widen": func(r *replica) {
		var rows []change.Change
		for id := range int64(6) {
			t := r.table(id+1, fmt.Sprint("t", id), 1, text("s", "latin1_bin"))
			r.tables, rows = append(r.tables, t), append(rows, t.put("中"))
		}
		sinktest.Must(r, r.persist(scan(startTS, r.tables, rows...)))
		r.expect("SELECT * FROM @.t0, @.t5", "中:中")
	},

	"a row that has waited may need a wider column": func(r *replica) {
		t := r.plain(1, "t").with(text("s", "latin1_bin")).unique(0, "n")
		r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, n bigint, s varchar(20), CONSTRAINT u UNIQUE (n)); INSERT INTO @.t VALUES (2, 7, 'b')")
		r.takeOver(t)
		sinktest.Must(r, r.persist(at(11, t.put(1, 7, "中")), at(12, remove(t.put(2, 7, "b"))), at(20)))
		r.expectWhole("1:7:中")
	},

	"a latin1 definition holds any script": func(r *replica) {
		t, added := r.plain(1, "t"), choice(fairfeedv1.Column_ENUM, "a", "中")
		added.Charset, added.Collation = "latin1", "latin1_bin"
		r.load([]table{t})
		next := t.with(added)
		r.deliver(ddl(20, t, next), at(21, next.put(1, 1, unsigned(2))))
		r.expectWhole("1:1:中")
	},

	"a widened key is found in either spelling": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 2, text("s", "latin1_bin"), number("id"), number("n")).edit(func(t *fairfeedv1.Table) { t.Columns[0].DefaultValue = new("中") })
		r.findEach(t, t.put("中", 1, 0), t.put("\xe9", 1, 1), t.put("è", 1, 2), t.put("?", 1, 3))
	},

	"two spellings of a key are not taken for one row": func(r *replica) {
		r.needMySQL()
		for _, spellings := range [][2]string{{"é", "\xe9"}, {"\xe9", "é"}} {
			r := r.newReplica(r.T)
			t := r.table(1, "t", 1, text("s", "latin1_bin"), number("n"))
			first, second := t.put(spellings[0], 1), t.put(spellings[1], 2)
			r.load([]table{t}, first)
			sinktest.Stops(r, r.try(at(20, second)), `cannot tell it from the row s="é"`)
			sinktest.PassRefused(&r.part)
			r.deliver(at(21, remove(second)))
			r.expectWhole("é:1")
			r.deliver(at(22, remove(first), second))
			r.expectWhole("é:2")
			r.deliver(scan(23, r.tables, first))
			r.expectWhole("é:1")
		}
	},

	"a key that cannot be widened refuses only the row": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, text("s", "latin1_bin")).edit(func(t *fairfeedv1.Table) { t.Columns[0].Length = new(uint32(1000)) })
		r.load([]table{t}, t.put("a"))
		sinktest.Stops(r, r.persist(at(20, t.put("中"), t.put("b"))), "would not widen the table: Error 1071")
		sinktest.PassRefused(&r.part)
		sinktest.Must(r, r.persist(at(21, remove(t.put("中")))))
		r.expectWhole("a b")
	},

	"an adopted column stays as wide as its rows need": func(r *replica) {
		r.needMySQL()
		r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, s varchar(20) CHARSET utf8mb4); INSERT INTO @.t VALUES (1, '中')")
		r.takeOver(r.table(1, "t", 1, number("id"), text("s", "latin1_bin")))
		sinktest.Must(r, r.persist(at(20)))
		r.expectWhole("1:中")
	},

	"a table may have many short strings": func(r *replica) {
		for sqlType, length := range map[fairfeedv1.Column_Type]uint32{fairfeedv1.Column_VARCHAR: 50, fairfeedv1.Column_CHAR: 36} {
			r, full := r.newReplica(r.T), noise(int(length))
			t := r.plain(1, "t").withStrings(sqlType, length).edit(func(t *fairfeedv1.Table) {
				t.Indexes = append(t.Indexes, &fairfeedv1.Index{Name: "lowered", Parts: []*fairfeedv1.Index_Part{{Expression: "lower(`s1`)"}}})
			})
			r.tables = []table{t}
			sinktest.Must(r, r.persist(scan(startTS, r.tables, t.putStrings(1, "a"))))
			r.exec("CREATE INDEX own ON @.t (s2)")
			sinktest.Must(r, r.persist(at(20, t.putStrings(2, full))))
			r.deliver(at(21, update(t.putStrings(1, "a"), t.putStrings(1, full))))
			r.expect("SELECT count(*), s0, s59 FROM @.t GROUP BY s0, s59", "2:"+full+":"+full)
		}
	},

	"many short strings may be added": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		next := t.withStrings(fairfeedv1.Column_CHAR, 200).edit(func(t *fairfeedv1.Table) {
			for _, c := range t.Columns[2:] {
				c.Charset, c.Collation = "latin1", "latin1_bin"
			}
		})
		sinktest.Must(r, r.persist(ddl(20, t, next), at(21, next.putStrings(2, strings.Repeat("x", 200)))))
		r.expect("SELECT id, length(s59) FROM @.t", "1: 2:200")
	},

	"a table with the source's long scale is adopted": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, scaled("d", fairfeedv1.Column_DOUBLE, 20, 16))
		r.exec("CREATE TABLE @.t (d double(20,16) PRIMARY KEY); INSERT INTO @.t VALUES (0), (51.4779), (-2.14)")
		r.takeOver(t)
		r.deliver(at(20, remove(t.put(-2.14)), t.put(-0.3)))
		r.expectWhole("-0.3 0 51.4779")
	},

	"a value that a long scale may have rounded needs a rescan": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, scaled("d", fairfeedv1.Column_DOUBLE, 20, 16))
		r.exec("CREATE TABLE @.t (d double(20,16) PRIMARY KEY); INSERT INTO @.t VALUES (-0.3)")
		r.takeOver(t)
		r.deliver(at(20))
		r.expectNoWatermark()
		sinktest.Fails(r, r.flaw, "--rescan-table")
		r.deliver(scan(21, r.tables, t.put(-0.3)))
		r.expectWhole("-0.3")
	},
}
