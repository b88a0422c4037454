package replicas

import (
	"fmt"
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// Of two texts, the one in the wider character set says how they compare. That stays so once the other is widened.
var collationCases = map[string]func(*replica){
	"latin1 beside a text that ignores case": func(r *replica) { r.compareWidened("latin1_bin", "utf8mb4_general_ci") },
	"ascii beside utf8":                      func(r *replica) { r.compareWidened("ascii_bin", "utf8_general_ci") },
	"latin1 beside MySQL 8's collation":      func(r *replica) { r.compareWidened("latin1_bin", "utf8mb4_0900_ai_ci") },

	"a form with no known rule is left out, with what reads it": func(r *replica) {
		if r.kind != mySQL {
			r.Skip("it computes no such form anyway")
		}
		t := r.table(1, "t", 1, number("id"), text("a", "latin1_bin"), text("b", "utf8mb4_general_ci"))
		for i, expression := range []string{
			"field(`a`, `b`, 'x')", "`a` = cast(`b` as char charset utf8mb4)", "`v1` + 1", "soundex(`a`) = `b`",
			"field(`a`, 'y', 'x')", "length(`a`) = length(`b`)", "soundex(`b`) = `b`", "locate('x', `a`) + locate('x', `b`)",
		} {
			t = t.computing(number(fmt.Sprint("v", i)), expression)
		}
		r.load([]table{t}, t.put(1, "x", "X"))
		sinktest.Must(r, r.persist(at(20, t.put(2, "中", "y"))))
		r.expect("SELECT column_name FROM information_schema.columns WHERE table_schema = '@' AND column_name LIKE 'v_'", "v4 v5 v6 v7")
		w := r.running()
		if sinktest.Must(r, r.goOn(w, at(21))); !strings.Contains(w.Proof().Lacks, "lacks the virtual column v0") {
			r.Errorf("the sink reports %q", w.Proof().Lacks)
		}
	},

	"collations that do not mix": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, number("id"), text("a", "utf8_general_ci"), text("b", "utf8mb4_unicode_ci")).computing(number("v"), "`a` = `b`")
		t = t.indexed("id")
		t.Indexes[1].Parts[0].Column, t.Indexes[1].Parts[0].Expression = "", "`a` < `b`"
		r.load([]table{t}, t.put(1, "ß", "ss"))
		sinktest.Must(r, r.persist(at(20, t.put(2, "😀", "x"))))
		r.expectWhole("1:ß:ss:1 2:😀:x:0")
	},
}

// compareWidened wants the same answers before and after the column a is widened.
func (r *replica) compareWidened(narrow, wide string) {
	r.needMySQL()
	t := r.table(1, "t", 1, number("id"), text("a", narrow), text("b", wide), text("c", "utf8mb4_bin"))
	expressions := []string{
		"`a` = `b`", "`b` <=> trim(`a`)", "`a` in (`b`,'y')", "`a` not between `b` and `b`", "concat(`a`, `b`) like 'X%'", "`a` = `c`",
		"`a` = 'X' and `b` = 'x'", "if(`a` = 'X', `b`, 'y') = 'x'", "if(`id`, `a`, `b`) = 'X'", "(`a` = 'X') + (`b` = 'x')", "not `a` = `b`",
		"case `a` when `b` then 1 else 0 end", "case when `a` = 'X' then `b` else 'y' end = 'x'", "case when `id` then `a` else `b` end = 'X'",
		"`a` = left('X', char_length(`b`))", "concat(`a`, `b`) = concat(`c`, `c`)", "nullif(`a`, `b`) is null", "md5(concat(`a`, `b`)) = md5(`c`)",
	}
	if r.kind == mySQL {
		expressions = append(expressions, "strcmp(`a`, `b`)", "strcmp(concat(cast('' as binary), `a`, `b`), 'XX')", "concat(`a`, `b`) = _utf8mb4'XX' collate utf8mb4_bin")
	}
	for i, expression := range expressions {
		t = t.computing(number(fmt.Sprint("v", i)), expression)
	}
	r.load([]table{t}, t.put(1, "x", "X", "X"))
	before := must(r.ask(r.db, allRows))
	sinktest.Must(r, r.persist(at(20, t.put(2, "中", "y", "y"))))
	r.expect(allRows+" WHERE id = 1", before)
	r.expect(shownWatermark, "20")
}
