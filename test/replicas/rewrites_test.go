package replicas

import (
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// A DDL that copies a table takes every row that the sink has taken, and alters none.
var rewriteCases = map[string]func(*replica){
	"the largest float": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), typed("n", fairfeedv1.Column_INT), scaled("f", fairfeedv1.Column_FLOAT, 10, 2))
		r.load([]table{t}, t.put(1, 1, 1e8))
		r.deliver(ddl(20, t, t.edit(func(t *fairfeedv1.Table) { t.Columns[1].Type = fairfeedv1.Column_BIGINT })))
		r.expect("SELECT CAST(f AS decimal(12)) FROM @.t", "100000000")
	},

	"a float that gets a scale keeps its digits": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), typed("f", fairfeedv1.Column_DOUBLE))
		next := r.table(1, "t", 1, number("id"), scaled("f", fairfeedv1.Column_DOUBLE, 30, 2))
		r.load([]table{t}, t.put(1, 1.2345))
		r.deliver(ddl(20, t, next), at(21, next.put(2, 2.3456)))
		r.expectWhole("1:1.2345 2:2.3456")
	},

	"so does one that got it before the snapshot": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, number("id"), scaled("f", fairfeedv1.Column_DOUBLE, 30, 2))
		r.load([]table{t}, t.put(1, -0.07))
		r.expectRescan(at(20, t.put(2, 1.2345)), 1)
		r.deliver(scan(21, r.tables, t.put(1, -0.07), t.put(2, 1.2345)))
		r.expectWhole("1:-0.07 2:1.2345")
	},

	"a virtual value that is cut short": func(r *replica) {
		t := r.loadCutShort()
		r.deliver(ddl(20, t, t.edit(func(t *fairfeedv1.Table) {
			t.Columns[1].Type, t.Columns[2].Length, t.Columns[2].Nullable = fairfeedv1.Column_BIGINT, new(uint32(300)), false
		})))
		sinktest.Must(r, r.persist(at(21, t.put(2, 2, "b", "中"))))
		r.expectWhole("1::abcdef:a:ab 2:2:b:中:b")
	},

	"no stored value is cut short with it": func(r *replica) {
		t := r.loadCutShort()
		sinktest.Stops(r, r.try(ddl(20, t, t.edit(func(t *fairfeedv1.Table) { t.Columns[2].Length = new(uint32(3)) }))), "cannot be made")
		r.expect(allRows, "1::abcdef:a:ab")
	},

	"no NULL becomes 0 with it": func(r *replica) {
		t := r.loadCutShort()
		sinktest.Stops(r, r.try(ddl(20, t, t.edit(func(t *fairfeedv1.Table) { t.Columns[1].Nullable = false }))), "a NULL in a column")
		r.expect(allRows, "1::abcdef:a:ab")
	},

	"no byte becomes a question mark with it": func(r *replica) {
		t := r.loadCutShort()
		if r.try(at(20, t.put(2, 2, "b", "\xe9"))) != nil {
			r.Skip("its ascii holds no such byte")
		}
		sinktest.Stops(r, r.persist(at(21, t.put(3, 3, "c", "中"))), "would not widen")
		r.expect("SELECT hex(a) FROM @.t", "61 E9")
	},
}

func (r *replica) loadCutShort() table {
	r.needMySQL()
	t := r.table(1, "t", 1, number("id"), typed("n", fairfeedv1.Column_INT), varchar("s", 20), text("a", "ascii_bin")).computing(varchar("v", 2), "lower(`s`)")
	r.load([]table{t}, t.put(1, nil, "abcdef", "a"))
	return t
}
