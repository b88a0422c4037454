package view

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// trailOf begins with the tables as they are at from, and ends with the last step.
func trailOf(steps []Step, from uint64) []Step {
	first := Step{TS: from}
	for _, step := range steps[:from] {
		for _, c := range step.Changes {
			first.Changes = slices.DeleteFunc(first.Changes, func(had *fairfeedv1.TableChange) bool { return had.After.Id == c.Before.GetId() })
		}
		for _, c := range step.Changes {
			if c.After != nil {
				first.Changes = append(first.Changes, &fairfeedv1.TableChange{After: c.After})
			}
		}
	}
	return append([]Step{first}, steps[from:]...)
}

func TestWhatAReplaySends(t *testing.T) {
	const (
		truncated = "> 1 t a b, > 2 cards id c; > 3 u d; 1 t a b > 4 t a b; > 5 v id e"
		swapped   = "> 1 t a b; > 2 _t_new a b; 1 t a b > 1 _t_old a b, 2 _t_new a b > 2 t a b; 1 _t_old a b >; > 5 v id e"
		cleaned   = "> 1 t a b; > 2 copy a b; > 3 v id e; 2 copy a b > 2 copy a"
	)
	// The rules are set at 1. A command is "POSITION RULES", at the last step. The replay then begins at 2.
	for name, c := range map[string]struct {
		rules, steps string
		commands     []string
		want, lacks  string
	}{
		"a truncation, after a seek":         {"||!shop.cards", truncated, []string{"4 "}, "t(a b)", ""},
		"a truncation, after an added table": {"||!shop.cards", truncated, []string{"4 ||!shop.cards;shop.v", "4 "}, "t(a b)", ""},
		"a truncation, after an exclusion":   {"||!shop.cards", truncated, []string{"4 ||!shop.cards;!shop.v"}, "", "shop.t"},
		"a truncation, after a new column":   {"!b, !c", truncated, []string{"4 !c"}, "cards(id) t(a b) u(d)", ""},
		"a swap, after an added table":       {"shop.t: !b", swapped, []string{"5 shop.t: !b||shop.v"}, "t(a)", ""},
		"a swap, after a new column":         {"!b, !e*", swapped, []string{"5 !e*"}, "_t_new(a b) t(a)", "shop._t_old.b shop.t.b"},
		"a copy that has lost its secret":    {"shop.t: !b", cleaned, []string{"1 shop.t: !b||shop.copy"}, "copy(a) t(a)", "shop.copy.b"},
		"the same, with no lag":              {"shop.t: !b", cleaned, []string{"4 shop.t: !b||shop.copy"}, "copy(a) t(a)", "shop.copy.b"},
		"a column that was sent":             {"shop.t: !b", "> 1 t a b c; > 2 v id e; 1 t a b c > 1 t a b", []string{"3 shop.t: !b||shop.v"}, "t(a c) v(id e)", ""},
		"a table that waited, under a name that was admitted later": {
			"||!shop.cards", "> 1 t a b; > 5 v id e; > 2 x id c; 2 x id c >; > 3 x a",
			[]string{"5 ||!shop.cards;shop.x", "5 ||!shop.cards;shop.x;!shop.v"}, "t(a b)", "shop.x",
		},
		"a renamed secret of a dropped table": {
			"!b", "> 1 t a b; 1 t a b > 1 t a x; 1 t a x >; > 2 v id e", []string{"1 ", "4 !b, !e"}, "t(a)", "",
		},
	} {
		steps := stepsOf(c.steps)
		spec := specOf(c.rules)
		rules := must(resolve(spec, Command{}, steps[0]))
		for _, command := range c.commands {
			position, text, _ := strings.Cut(command, " ")
			from, next := uint64(must(strconv.Atoi(position))), Command{Former: rules}
			if text != "" {
				spec = specOf(text)
				next.Given.Tables = spec.Tables[len(rules.spec.Tables):]
			}
			next.CheckedTS = max(from, rules.SettledTS())
			rules = must(resolve(spec, next, trailOf(steps, from)...))
		}
		replay := trailOf(steps, 2)
		if !rules.Answers(2) {
			spec.List = must(rules.Extend(TrailOf(replay...)))
			rules = must(Parse(spec))
		}
		lacks := strings.Join(slices.Sorted(maps.Keys(rules.Status(nil, nil).Skipped)), " ")
		if got := copyAfter(rules, replay[:1]); got != c.want || lacks != c.lacks {
			t.Errorf("%s: it sends %q and lacks %q, want %q and %q", name, got, lacks, c.want, c.lacks)
		}
	}
}

func TestTheFormerRulesAreBounded(t *testing.T) {
	spec, step := specOf("shop.t: !b"), stepsOf("> 1 t a b")[0]
	rules := must(resolve(spec, Command{}, step))
	for range 2 * maxFormerRules {
		step.TS++
		spec.List = must(rules.Resolve(TrailOf(step, Step{TS: step.TS}), Command{Former: rules, CheckedTS: step.TS})).List
		rules = must(Parse(spec))
	}
	if len(rules.list.former) != maxFormerRules || len(spec.List) > maxFormerRules*2*len(rules.OwnList()) {
		t.Errorf("it has %d, in %d bytes", len(rules.list.former), len(spec.List))
	}
}

func TestOnlyAnAnswerTakesAConditionToAnotherColumn(t *testing.T) {
	for _, table := range []string{"", "shop.t: "} {
		steps := stepsOf("> 1 t id a b, > 2 u id a b; > 3 yard.v id a b; 1 t id a b > 1 t id b a")
		former := must(resolve(specOf("|"+table+"b = 0|shop.u"), Command{}, steps[0]))
		for given, want := range map[[2]string]string{
			{"", "yard.v"}:        "refused",
			{"", "shop.t"}:        "t t",
			{table + "a = 0", ""}: " t", // Before the DDL, that name was the other column's.
		} {
			spec := specOf("|" + cmp.Or(given[0], table+"b = 0") + "|shop.u;" + given[1])
			command := Command{Former: former, CheckedTS: 2, Given: Spec{Where: strings.FieldsFunc(given[0], unicode.IsControl), Tables: strings.Fields(given[1])}}
			got := "refused"
			if rules, err := resolve(spec, command, trailOf(steps, 2)...); err == nil {
				names := map[bool]string{true: "t"}
				got = names[rules.At(2).Sends(steps[2].Changes[0].Before)] + " " + names[rules.At(3).Sends(steps[2].Changes[0].After)]
			}
			if got != want {
				t.Errorf("under %q, %q gives %q, want %q", table, given, got, want)
			}
		}
	}
}
