package view

import (
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// stepOf reads "BEFORE > AFTER, ...", where each side is empty or as for tablesOf.
func stepOf(ts uint64, text string) Step {
	step := Step{TS: ts}
	tableOf := func(text string) *fairfeedv1.Table {
		if strings.TrimSpace(text) == "" {
			return nil
		}
		return tablesOf(text)[0]
	}
	for change := range strings.SplitSeq(text, ",") {
		before, after, _ := strings.Cut(change, ">")
		step.Changes = append(step.Changes, &fairfeedv1.TableChange{Before: tableOf(before), After: tableOf(after)})
	}
	return step
}

func TestAShadowTableEndsWithOnlyItsOwnOriginalsRules(t *testing.T) {
	const text = "|shop.eu: zone = 1;shop.am: zone = 2"
	for swap, want := range map[string]string{
		"1 eu id zone > 1 old id zone, 9 next id zone > 9 eu id zone":     "shop.eu: zone = 1",
		"1 eu id zone > 1 old id zone; 9 next id zone > 9 eu id zone":     "shop.eu: zone = 1",
		"3 rest id zone > 3 old id zone, 9 next id zone > 9 rest id zone": "",
		"4 logs line > 4 old line, 9 next id zone > 9 logs id zone":       "held",
	} {
		rules, _ := parse(text)
		trail := []Step{stepOf(1, "> 1 eu id zone, > 2 am id zone, > 3 rest id zone, > 4 logs line"), stepOf(2, "> 9 next id zone")}
		for i, one := range strings.Split(swap, ";") {
			trail = append(trail, stepOf(uint64(3+i), one))
		}
		rules.Retrace(TrailOf(trail))
		rules, tables := reopened(t, text, rules), present(TrailOf(trail))
		if rules.At(2).Sends(trail[1].Changes[0].After) {
			t.Errorf("before %s, it is sent", swap)
		}
		got := "held"
		if v := rules.of(tables[len(tables)-1]); !v.isHeld() {
			got = strings.Join(v.conditions(), ", ")
		}
		if got != want {
			t.Errorf("after %s, it has %q, want %q", swap, got, want)
		}
	}
}

func TestAReplayNarrowsNoTableThatWasThereWhenTheRulesWereSet(t *testing.T) {
	rules, _ := parse(tracedRules)
	if err := rules.Accept(TrailOf([]Step{stepOf(9, "> 1 users id ssn age, > 4 twin id ssn age")}), nil, new(Rules)); err != nil {
		t.Fatal(err)
	}
	trail := []Step{
		stepOf(1, "> 1 users id ssn age"), stepOf(2, "> 2 twin id ssn age, > 3 shadow id ssn age"),
		stepOf(3, "2 twin id ssn age > 4 twin id ssn age, 3 shadow id ssn age >"),
	}
	rules.Retrace(TrailOf(trail))
	stream := NewTracer(rules, 1)
	for _, step := range trail {
		stream.Take(step)
	}
	twin, shadow := shown(rules.At(2), trail[1].Changes[0].After), shown(rules.At(2), trail[1].Changes[1].After)
	if twin != "id age" || shadow != "nothing" {
		t.Errorf("the twin shows %s, and the abandoned shadow table %s", twin, shadow)
	}
}

func TestARenamedTableKeepsItsColumnOut(t *testing.T) {
	rules, _ := parse("shop.users: !ssn")
	rename := stepOf(2, "1 users id ssn > 1 old id ssn")
	rules.Retrace(TrailOf([]Step{stepOf(1, "> 1 users id ssn"), rename}))
	if got := shown(rules, rename.Changes[0].After); got != "id" {
		t.Errorf("it shows %s", got)
	}
}

func TestATableThatIsSwappedInKeepsItsRenamedColumnOut(t *testing.T) {
	rules, _ := parse("!ssn")
	swap := stepOf(2, "1 users id ssn >, > 2 users id tax")
	rules.Retrace(TrailOf([]Step{stepOf(1, "> 1 users id ssn"), swap}))
	if got := shown(rules, swap.Changes[1].After); got != "id" {
		t.Errorf("it shows %s", got)
	}
}

func TestATableWithAKeyOfItsOwnIsNoCopy(t *testing.T) {
	rules, _ := parse("shop.users: id")
	created := stepOf(2, "> 2 history seq id name")
	history := created.Changes[0].After
	history.Handle, history.Indexes = fairfeedv1.Table_INTEGER, []*fairfeedv1.Index{{Primary: true, Parts: []*fairfeedv1.Index_Part{{Column: "seq"}}}}
	rules.Retrace(TrailOf([]Step{stepOf(1, "> 1 users id name"), created}))
	if _, err := rules.of(history).narrowed(); err != nil {
		t.Error(err)
	}
}

func TestRulesWithNoLineageNarrowNoTableThatACopyMayHaveWhole(t *testing.T) {
	rules, _ := parse(tracedRules)
	if !rules.LacksLineage() {
		t.Fatal("they have a lineage")
	}
	rules.Begin(TrailOf([]Step{stepOf(5, "> 1 users id ssn age, > 2 earlier id ssn age")}))
	rules = reopened(t, tracedRules, rules)
	earlier, later := stepOf(2, "> 2 earlier id ssn age"), stepOf(6, "> 3 later id ssn age")
	rules.Retrace(TrailOf([]Step{stepOf(1, "> 1 users id ssn age"), earlier, later}))
	if a, b := shown(rules, earlier.Changes[0].After), shown(rules, later.Changes[0].After); a != "id age" || b != "nothing" {
		t.Errorf("the earlier table shows %s, and the later one %s", a, b)
	}
}
