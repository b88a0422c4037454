package view

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

// trailOf reads steps as for stepOf, with semicolons between them. The first is at 1.
func trailOf(text string) (trail []Step) {
	for i, one := range strings.Split(text, ";") {
		trail = append(trail, stepOf(uint64(1+i), one))
	}
	return trail
}

// copyAfter returns the tables that a consumer has after a trail. Each has its number of columns, and * if its last change brought a scan.
func copyAfter(rules *Rules, trail []Step) string {
	tracer, stream, tables := NewTracer(rules, trail[0].TS), NewStream(rules, false), make(map[int64]string)
	for _, step := range trail {
		tracer.Take(step)
		for _, c := range step.Changes {
			if c.Before != nil && rules.excludes(namesOf(c.Before)) {
				c.Before, c.Snapshot = nil, true
			}
			if c.After != nil && rules.excludes(namesOf(c.After)) {
				c.After = nil
			}
			rules.At(step.TS).Amend(c)
		}
		changes, err := stream.Alter(step.TS, step.Changes)
		if err != nil {
			return "stopped"
		}
		for _, c := range changes {
			if delete(tables, c.Before.GetId()); c.After != nil {
				tables[c.After.Id] = fmt.Sprint(c.After.Name, len(c.After.Columns), map[bool]string{true: "*"}[c.Snapshot])
			}
		}
	}
	return strings.Join(slices.Sorted(maps.Values(tables)), " ")
}

func TestWhichTablesAreHeldBack(t *testing.T) {
	for name, c := range map[string]struct{ rules, trail, want string }{
		"renamed":            {"||!shop.cards", "> 1 cards a b; 1 cards a b > 2 cards a b; 2 cards a b > 2 old a b; 2 old a b > 2 older a b", ""},
		"in any database":    {"||!*.cards", "> 1 cards a b; 1 cards a b > 1 old a b", ""},
		"renamed as asked":   {"||!shop.cards;shop.old", "> 1 cards a b; 1 cards a b > 1 old a b; 1 old a b > 1 older a b", "older2"},
		"shadow of excluded": {"||!shop.cards", "> 1 cards a b; > 2 next a b; 1 cards a b > 1 old a b, 2 next a b > 2 cards a b; > 3 notes a c", "notes2"},
		"swapped in":         {"||!shop.tmp", "> 1 t a b, > 2 tmp a b; 1 t a b >, 2 tmp a b > 2 t a b", "t2*"},
		"made to swap in":    {"||!shop.tmp", "> 1 t a b; > 2 tmp a b; 1 t a b >, 2 tmp a b > 2 t a b", "t2*"},
		"freed name":         {"||!shop.cards", "> 1 del a b, > 2 cards a b; 1 del a b >; 2 cards a b > 2 del a b", ""},
		"vacated name":       {"||!shop.cards", "> 1 old a b, > 2 cards a b; 1 old a b > 1 older a b; 2 cards a b > 2 old a b", "older2"},
		"next leftover": {"||!shop.cards", "> 1 del a b, > 2 cards a b; 1 del a b >; > 3 gho a b; 2 cards a b > 2 del a b, 3 gho a b > 3 cards a b;" +
			"2 del a b >; > 4 gho a b; 3 cards a b > 3 del a b, 4 gho a b > 4 cards a b", ""},
		"spelt name":           {"||!shop.tmp;shop.t", "> 1 t a b, > 2 tmp a b; 1 t a b >; 2 tmp a b > 2 t a b", "t2*"},
		"next shadow":          {"||!shop.cards", "> 1 cards a b, > 2 next a b; 1 cards a b >, 2 next a b > 2 cards a b; > 3 next a b", ""},
		"original has left":    {"||!shop.cards", "> 1 cards a b; 1 cards a b >; > 2 copy a b; > 3 notes a c", "notes2"},
		"narrowed has left":    {"|shop.t: a = 1", "> 1 t a b; 1 t a b >; > 2 copy a b; > 3 t a b", "t2"},
		"copy takes its place": {"shop.t: a", "> 1 t a b; 1 t a b >; > 2 copy a b; 2 copy a b > 2 t a b", "t1*"},
		"unlike, swapped in":   {"||!shop.tmp", "> 1 t a b, > 2 tmp c; 1 t a b > 1 old a b, 2 tmp c > 2 t c", "old2 t1*"},
		"twin made anew":       {"|shop.t: a = 1", "> 1 t a b, > 2 twin a b; 2 twin a b >; > 3 twin a b; 3 twin a b > 3 kept a b", "kept2 t2"},
		"twin recovered":       {"|shop.t: a = 1", "> 1 t a b, > 2 twin a b; 2 twin a b >; > 2 twin a b", "t2 twin2"},
		"twin's name ends":     {"|shop.t: a = 1", "> 1 t a b, > 2 next a b; 1 t a b >, 2 next a b > 2 t a b; > 3 next a b", "t2*"},
		"unsuited":             {"|shop.t: d = 1", "> 1 t a b c d; > 2 other a b c", "t4"},
		"all are wanted":       {"|shop.t: a = 1;shop.*: TRUE", "> 1 t a b; > 2 other a b", "other2 t2"},
		"freed":                {"shop.t: !b;shop.v: *", "> 1 t a b, > 2 v a b; > 3 next a b; 2 v a b >, 3 next a b > 3 v a b", "t1 v2*"},
		"of a renamed one":     {"shop.t: !b", "> 1 t a b; 1 t a b > 1 u a b; > 2 next a b; 1 u a b >; 2 next a b > 2 u a b", "u1*"},
		"its column goes":      {"shop.t: a, b", "> 1 t a b c; > 2 next a b c; 2 next a b c > 2 next a x c; 1 t a b c >, 2 next a x c > 2 t a x c", "stopped"},
	} {
		for _, stored := range []bool{false, true} {
			rules, _ := parse(c.rules)
			none, _ := parse("")
			if first := trailOf(c.trail)[:1]; stored {
				rules.Begin(TrailOf(first))
			} else if err := rules.Accept(TrailOf(first), nil, none); err != nil {
				t.Fatal(name, err)
			}
			rules = reopened(t, c.rules, rules)
			for _, pass := range []string{"stream", "replay"} {
				if got := copyAfter(rules, trailOf(c.trail)); got != c.want {
					t.Errorf("%s (stored with no lineage: %v): the %s gives %q, want %q", name, stored, pass, got, c.want)
				}
			}
		}
	}
}

func TestNewRulesMeanTheTablesAsTheyAreHoweverFarTheStreamLags(t *testing.T) {
	for text, trail := range map[string]string{
		"|shop.t: a = 1": "> 1 t a b; > 2 twin a b",
		"||!shop.next":   "> 1 t a b; > 2 next a b; 1 t a b >, 2 next a b > 2 t a b",
	} {
		rules, _ := parse(text)
		former, _ := parse("")
		if err := rules.Accept(TrailOf(append(trailOf(trail), Step{TS: 9})), nil, former); err != nil {
			t.Fatal(err)
		}
		copyAfter(rules, trailOf(trail))
		if tables := present(TrailOf(trailOf(trail))); shown(rules, tables[len(tables)-1]) != "a b" {
			t.Errorf("under %s, the last table of %s does not come whole", text, trail)
		}
	}
}

// A change with no scan would otherwise leave the copy without the rows that the shadow table had at its position.
func TestAChangeOfRulesDoesNotEndAHoldBeforeItsSwap(t *testing.T) {
	const text, steps = "|shop.t: a = 1", "> 1 t a b; > 2 next a b; 1 t a b >, 2 next a b > 2 t a b"
	rules, _ := parse(text)
	rules.Begin(TrailOf(trailOf(steps)[:1]))
	if err := rules.Accept(TrailOf(append(trailOf(steps), Step{TS: 9})), nil, reopened(t, text, rules)); err != nil {
		t.Fatal(err)
	}
	if got := copyAfter(rules, trailOf(steps)); got != "t2*" {
		t.Errorf("the copy has %s", got)
	}
}

func BenchmarkAcceptAmongManyShapes(b *testing.B) {
	var tables []string
	for i := range 50_000 {
		tables = append(tables, fmt.Sprintf("%d %c%[1]d id created c%[3]d d%[3]d", i+1, 'a'+i%2, i/10))
	}
	trail := []Step{listing(tablesOf(strings.Join(tables, ";"))...)}
	for none, _ := parse(""); b.Loop(); {
		rules, _ := parse("|shop.a*: id > 0")
		if err := rules.Accept(TrailOf(trail), nil, none); err != nil {
			b.Fatal(err)
		}
		stored, err := rules.Lineage()
		if b.ReportMetric(float64(len(stored)), "bytes"); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAFreedTableStaysSoThroughAnOnlineSchemaChange(t *testing.T) {
	trail := trailOf("> 1 t a b; 1 t a b > 1 v a b; > 2 next a b; 1 v a b >, 2 next a b > 2 v a b")
	former, _ := parse("shop.t: !b")
	former.Begin(TrailOf(trail[:1]))
	rules := reopened(t, "shop.t: !b;shop.v: *", former)
	if err := rules.Accept(TrailOf(trail[:2]), nil, former); err != nil {
		t.Fatal(err)
	}
	if got := copyAfter(rules, append([]Step{stepOf(2, "> 1 v a b")}, trail[2:]...)); got != "v2*" {
		t.Errorf("the copy has %s", got)
	}
}

// As when an export of the release before lineages is imported.
func TestAnExclusionHoldsInAReplayFromBeforeItsLineage(t *testing.T) {
	const steps = "> 1 cards a b, > 2 t c d, > 3 tmp c d; 1 cards a b > 1 old a b; 2 t c d >, 3 tmp c d > 3 t c d"
	rules, _ := parse("||!shop.cards;!shop.tmp")
	rules.Begin(TrailOf([]Step{stepOf(9, "> 1 old a b, > 3 t c d")}))
	if got := copyAfter(rules, trailOf(steps)); got != "t2*" {
		t.Errorf("the copy has %s", got)
	}
}

func TestAnExclusionHoldsInAReplayFromBeforeItWasSet(t *testing.T) {
	const text = "||!shop.cards"
	for name, c := range map[string]struct{ atRules, trail string }{
		"later copy":     {"> 1 cards a b", "> 1 cards a b; > 2 x c; > 3 y d; 2 x c >, 3 y d >; > 4 z e; > 5 next a b"},
		"earlier change": {"> 2 cards a b", "> 1 cards a b; > 2 next a b; 1 cards a b > 1 old a b, 2 next a b > 2 cards a b; 1 old a b >"},
	} {
		rules, trail := acceptedAt(t, text, []Step{stepOf(4, c.atRules)}), trailOf(c.trail)
		rules.Retrace(TrailOf(trail))
		for _, step := range trail {
			for _, change := range step.Changes {
				if table := change.After; len(table.GetColumns()) == 2 && table.Name != "cards" && rules.At(step.TS).Sends(table) {
					t.Errorf("%s: %s is sent", name, table.Name)
				}
			}
		}
	}
}

func TestATableThatIsGoneWhenTheRulesAreSetMayBeACopy(t *testing.T) {
	for name, c := range map[string]struct{ rules, trail, want string }{
		"shadow of excluded":  {"||!shop.cards", "> 1 cards a b, > 2 next a b, > 3 notes c; 2 next a b >, 3 notes c >", "notes1"},
		"older than excluded": {"||!shop.tmp", "> 1 t a b, > 2 tmp a b; 1 t a b >", "t2"},
		"leftover":            {"shop.t: !b", "> 1 old a b, > 2 t a b; 1 old a b >", "t1"},
		"replaced twin":       {"|shop.t: a = 1", "> 1 t a b, > 2 twin a b; 2 twin a b >; > 3 twin a b", "t2 twin2"},
	} {
		rules, _ := parse(c.rules)
		none, _ := parse("")
		if err := rules.Accept(TrailOf(trailOf(c.trail)), nil, none); err != nil {
			t.Fatal(name, err)
		}
		if got := copyAfter(reopened(t, c.rules, rules), trailOf(c.trail)[:1]); got != c.want {
			t.Errorf("%s: the stream begins with %q, want %q", name, got, c.want)
		}
	}
}
