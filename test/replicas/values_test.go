package replicas

import (
	"fmt"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func typed(name string, sqlType fairfeedv1.Column_Type) *fairfeedv1.Column {
	return &fairfeedv1.Column{Name: name, Type: sqlType, Nullable: true}
}

func scaled(name string, sqlType fairfeedv1.Column_Type, length, scale uint32) *fairfeedv1.Column {
	c := typed(name, sqlType)
	c.Length, c.Scale = &length, &scale
	return c
}

func choice(sqlType fairfeedv1.Column_Type, members ...string) *fairfeedv1.Column {
	c := typed("e", sqlType)
	c.Members, c.Charset, c.Collation = members, "utf8mb4", "utf8mb4_bin"
	return c
}

func date(year, month, day uint64) datum { return unsigned(((year*13+month)<<5 | day) << 41) }

// computing adds a virtual column.
func (t table) computing(c *fairfeedv1.Column, expression string) table {
	return t.edit(func(t *fairfeedv1.Table) {
		c.Position = uint32(len(t.Columns) + len(t.VirtualColumns))
		c.Id, c.GeneratedExpression = int64(c.Position+1), expression
		t.VirtualColumns = append(t.VirtualColumns, c)
	})
}

// compareJSON has a column that MariaDB would find true for both rows, one that reads it, and a harmless one.
func (r *replica) compareJSON(existing string) {
	if r.needMySQL(); existing != "" {
		r.exec(existing)
	}
	t := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin")).computing(number("n"), "json_extract(`s`, _utf8mb4'$.a') = 10").
		computing(number("m"), "`n` + 1").computing(number("twice"), "`id` * 2").unique(0, "n", "twice")
	r.load([]table{t}, t.put(1, `{"a":10}`), t.put(2, `{"a":"10"}`))
	if r.kind == mariaDB {
		r.expectWhole(`1:{"a":10}:2 2:{"a":"10"}:4`)
	} else {
		r.expectWhole(`1:{"a":10}:1:2:2 2:{"a":"10"}:0:1:4`)
	}
}

// findEach reloads some rows of the table t, which number themselves in n from 0, and then deletes all but one, for each in turn.
func (r *replica) findEach(t table, rows ...change.Change) {
	r.Helper()
	r.load([]table{t}, rows...)
	for kept := range rows {
		var deletes []change.Change
		for n, c := range rows {
			if n != kept {
				deletes = append(deletes, remove(c))
			}
		}
		ts := uint64(20 + 2*kept)
		r.deliver(scan(ts, []table{t}, rows...), at(ts+1, deletes...))
		r.expect("SELECT n FROM @.t", fmt.Sprint(kept))
	}
}

// Values arrive exactly, or the row is refused.
var valueCases = map[string]func(*replica){
	"floats with a scale are written and found": func(r *replica) {
		t := r.table(1, "t", 2, scaled("f", fairfeedv1.Column_FLOAT, 10, 2), scaled("d", fairfeedv1.Column_DOUBLE, 10, 2), number("n"))
		r.findEach(t, t.put(1e8, 1.14, 0), t.put(-1e8, 1.14, 1), t.put(99999992.0, 1.14, 2), t.put(float64(float32(1.14)), -0.07, 3), t.put(0.0, 99999999.99, 4))
	},

	"a double keeps more decimals than the server can round to": func(r *replica) {
		t := r.table(1, "t", 1, scaled("d", fairfeedv1.Column_DOUBLE, 40, 30), number("n"))
		r.findEach(t, t.put(-1e-20, 0), t.put(0.0, 1))
	},

	"an empty member is a key of its own": func(r *replica) {
		t := r.table(1, "t", 2, choice(fairfeedv1.Column_SET, "", "a"), text("s", "utf8mb4_bin"), number("n"))
		rows := []change.Change{t.put(unsigned(0), "x", 0), t.put(unsigned(1), "x", 1), t.put(unsigned(2), "x", 2), t.put(unsigned(3), "x", 3)}
		if r.kind != postgreSQL {
			r.findEach(t, rows...)
			return
		}
		sinktest.PassRefused(&r.part)
		r.load([]table{t}, rows...)
		r.expectNoWatermark()
		r.deliver(at(20, remove(rows[1])))
		r.expectWhole(",a:x:3 :x:0 a:x:2")
	},

	"an invalid value that is taken for the empty member comes under another key": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("it tells them apart")
		}
		t := r.table(1, "t", 2, choice(fairfeedv1.Column_ENUM, "", "a"), number("id"))
		r.load([]table{t}, t.put(unsigned(1), 1))
		sinktest.Stops(r, r.try(at(20, t.put(unsigned(0), 1))), "another key at the source")
		sinktest.PassRefused(&r.part)
		r.deliver(at(21, remove(t.put(unsigned(0), 1)), t.put(unsigned(2), 1)))
		r.expectWhole(":1 a:1")
	},

	"members are found beside an invalid value": func(r *replica) {
		t := r.table(1, "t", 2, choice(fairfeedv1.Column_ENUM, "2", "0"), number("id"), number("n"))
		r.findEach(t, t.put(unsigned(0), 1, 0), t.put(unsigned(1), 1, 1), t.put(unsigned(2), 1, 2))
	},

	"a member is written by its name": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), choice(fairfeedv1.Column_ENUM, "a", "b"))
		r.load([]table{t})
		r.exec(r.either("ALTER TABLE @.t MODIFY e enum('first', 'a', 'b')", "SELECT"))
		r.deliver(at(20, t.put(1, unsigned(1))))
		r.expectWhole("1:a")
	},

	"an invalid member excuses no other value": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), choice(fairfeedv1.Column_ENUM, "a"), text("s", "utf8mb4_bin"))
		var rows []change.Change
		for id := range 1100 { // MySQL lists 1,024 warnings.
			rows = append(rows, t.put(id, unsigned(0), "ok"))
		}
		r.load([]table{t})
		r.retype("varchar(2)")
		sinktest.Stops(r, r.try(at(20, append(rows, t.put(2000, unsigned(0), "long"))...)), "at 20")
		r.retype("text")
		r.deliver()
		r.expect("SELECT s, count(*) FROM @.t WHERE e = '' GROUP BY s", "long:1 ok:1100")
	},

	"a NULL draws no number": func(r *replica) {
		t := r.plain(1, "t").unique(0, "n").edit(func(t *fairfeedv1.Table) { t.Columns[1].AutoIncrement = true })
		r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, n bigint " + r.either("AUTO_INCREMENT", "") + " NULL, CONSTRAINT u UNIQUE (n))")
		made := t.truncated().renamed("made")
		r.load([]table{t, made}, t.put(1, nil), t.put(2, 0), made.put(1, nil))
		r.deliver(at(20, t.put(3, nil)), at(21, update(t.put(2, 0), t.put(2, nil))))
		r.expectWhole("1: 2: 3:")
		r.expect("SELECT * FROM @.made", "1:")
	},

	"a double may be auto-incremented": func(r *replica) {
		t := r.table(1, "t", 1, typed("id", fairfeedv1.Column_DOUBLE)).edit(func(t *fairfeedv1.Table) { t.Columns[0].AutoIncrement = true })
		r.load([]table{t}, t.put(1.5))
		r.expectWhole("1.5")
	},

	"a difference of unsigned numbers is the source's": func(r *replica) {
		t := r.plain(1, "t").edit(func(t *fairfeedv1.Table) { t.Columns[0].Unsigned, t.Columns[1].GeneratedExpression = true, "`id` - 5" })
		r.load([]table{t}, t.put(2, -3))
		r.expectWhole("2:-3")
	},

	"no index holds what depends on the session": func(r *replica) {
		if r.kind == postgreSQL {
			r.Skip("it gets no virtual columns")
		}
		t := r.table(1, "t", 1, number("id"), typed("at", fairfeedv1.Column_TIMESTAMP)).
			computing(typed("day", fairfeedv1.Column_DATE), "date(`at`)").computing(number("n"), "dayofmonth(`day`)").unique(0, "n")
		r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, at timestamp NULL, day date AS (date(at)), n bigint AS (dayofmonth(day)), UNIQUE u (n))")
		r.load([]table{t}, t.put(1, date(2024, 6, 15)))
		r.exec("SET time_zone = '-08:00'; CREATE TABLE @.seen SELECT id FROM @.t WHERE n = 14; SET time_zone = DEFAULT")
		r.expect("SELECT * FROM @.seen", "1")
	},

	"a virtual column has the source's values, or is left out": func(r *replica) { r.compareJSON("") },
	"a replica that lacks a virtual column is incomplete": func(r *replica) {
		if r.kind == postgreSQL {
			r.Skip("it is promised none")
		}
		r.compareJSON("")
		_, missing := r.ask(r.db, "SELECT n FROM @.t")
		w := r.running()
		sinktest.Must(r, r.goOn(w, at(90)))
		if lacks := w.Proof().Lacks; (missing != nil) != (r.kind == mariaDB) || (missing != nil) != strings.Contains(lacks, ".t lacks the virtual column n") {
			r.Errorf("a query for the column gives %v, and the sink says %q", missing, lacks)
		}
	},
	"an adopted virtual column has the source's values, or is dropped": func(r *replica) {
		r.compareJSON(`CREATE TABLE @.t (id bigint PRIMARY KEY, s varchar(20), n bigint AS (json_extract(s, '$.a') = 10), m bigint AS (n + 1),
			twice bigint AS (id * 2), UNIQUE u (n, twice))`)
	},

	"substitutes merge no keys, and outlive no row": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("it needs none")
		}
		t := r.table(1, "t", 2, typed("day", fairfeedv1.Column_DATE), text("s", "utf8mb4_bin"), number("n"))
		zero, april, nul := t.put(date(0, 0, 0), "\uFFFD", 1), t.put(date(2024, 4, 0), "\uFFFD", 2), t.put(date(0, 0, 0), "\x00", 3)
		r.params = "substitute=true"
		r.load([]table{t}, zero)
		sinktest.Stops(r, r.try(at(20, april, nul)), "another key at the source")
		sinktest.PassRefused(&r.part)
		r.deliver()
		r.expectNoWatermark()
		r.deliver(at(21, remove(april), remove(nul)), at(22, april, remove(april)))
		r.expectWhole("-infinity:\uFFFD:1")
		r.params = ""
		r.deliver(at(23, remove(zero)))
		r.expectWhole("")

		r.exec("INSERT INTO @.t VALUES ('-infinity', '\uFFFD', 2)") // as an earlier release wrote it
		sinktest.Stops(r, r.try(at(24, remove(april))), "--snapshot")
		r.seek(30, t)
		r.deliver(scan(30, []table{t}))
		r.expectWhole("")
	},
}
