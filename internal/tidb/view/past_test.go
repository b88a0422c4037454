package view

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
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

// played returns the rules after a create at the first step and some commands, each of which is "POSITION RULES".
// Each command comes just after the last step. One with no rules is a seek.
func played(rules string, steps []Step, commands ...string) (*Rules, error) {
	spec := specOf(rules)
	current := must(resolve(spec, Command{}, steps[0]))
	for _, command := range commands {
		position, text, _ := strings.Cut(command, " ")
		from := uint64(must(strconv.Atoi(position)))
		steps = append(slices.Clip(steps), Step{TS: uint64(len(steps) + 1)})
		trail := TrailOf(trailOf(steps, from)...)
		if !current.Answers(from) {
			current = must(current.Extend(trail))
		}
		c := Command{Former: current, CheckedTS: max(from, current.SettledTS())}
		next := current
		if text != "" {
			former := spec
			spec = specOf(text)
			c.Given = Spec{Tables: filter.Without(spec.Tables, former.Tables), Columns: filter.Without(spec.Columns, former.Columns), Where: filter.Without(spec.Where, former.Where)}
			next = must(Propose(spec))
		}
		resolved, err := next.Resolve(trail, c)
		if err != nil {
			return nil, err
		}
		spec.List = resolved.List
		current = must(Parse(spec))
	}
	return current, nil
}

// sentAt returns what a stream that begins at ts sends then, and what its status says that it lacks.
func sentAt(rules *Rules, steps []Step, ts uint64) (sent, lacks string) {
	replay := append(trailOf(steps, ts), Step{TS: rules.SettledTS()})
	if !rules.Answers(ts) {
		rules = must(rules.Extend(TrailOf(replay...)))
	}
	return copyAfter(rules, replay[:1]), strings.Join(slices.Sorted(maps.Keys(rules.Status(nil, nil).Skipped)), " ")
}

func TestWhatAStreamSendsOfThePast(t *testing.T) {
	const (
		truncated = "> 1 t a b, > 2 cards id c; > 3 u d; 1 t a b > 4 t a b; > 5 v id e"
		swapped   = "> 1 t a b; > 2 _t_new a b; 1 t a b > 1 _t_old a b, 2 _t_new a b > 2 t a b; 1 _t_old a b >; > 5 v id e"
		cleaned   = "> 1 t a b; > 2 copy a b; > 3 v id e; 2 copy a b > 2 copy a"
		copied    = "> 1 cards a b; > 2 copy a b; 2 copy a b >"
		shorn     = "> 1 t a b c; > 2 v id e; 1 t a b c > 1 t a b"
	)
	// The stream begins at 2, which is before every command.
	for name, c := range map[string]struct {
		rules, steps string
		commands     []string
		want, lacks  string
	}{
		"a truncation, after a seek":         {"||!shop.cards", truncated, []string{"4 "}, "t(a b)", ""},
		"a truncation, after an added table": {"||!shop.cards", truncated, []string{"4 ||!shop.cards;shop.v", "4 "}, "t(a b)", ""},
		"a truncation, after an exclusion":   {"||!shop.cards", truncated, []string{"4 ||!shop.cards;!shop.v"}, "t(a b)", ""},
		"a truncation, after a new column":   {"!b, !c", truncated, []string{"4 !c"}, "cards(id) t(a)", ""},
		"a truncation, after a narrowing":    {"", truncated, []string{"4 shop.t: !b"}, "cards(id c) t(a) u(d)", ""},
		"a swap, after an added table":       {"shop.t: !b", swapped, []string{"5 shop.t: !b||shop.v"}, "t(a)", ""},
		"a swap, after a new column":         {"!b, !e*", swapped, []string{"5 !e*"}, "t(a)", ""},
		"a swap, after a pattern for tools":  {"", swapped, []string{"2 ||!shop._*"}, "t(a b)", ""},
		"a copy that has lost its secret":    {"shop.t: !b", cleaned, []string{"1 shop.t: !b||shop.copy"}, "t(a)", ""},
		"the same, with no lag":              {"shop.t: !b", cleaned, []string{"4 shop.t: !b||shop.copy"}, "t(a)", ""},
		"the same, before the first rule":    {"", cleaned, []string{"1 shop.t: !b"}, "t(a)", "shop.copy"},
		"a copy that has gone":               {"", copied, []string{"1 ||!shop.cards"}, "", "shop.copy"},
		"the same, where new tables come":    {"", copied, []string{"1 ||!shop.cards|shop.*"}, "", "shop.copy"},
		"the same, once it is named":         {"", copied, []string{"1 ||!shop.cards", "1 ||!shop.cards;shop.copy"}, "copy(a b)", ""},
		"a dropped column that was sent":     {"", shorn, []string{"1 !b"}, "t(a c) v(id e)", ""},
		"a dropped column that is named":     {"", shorn, []string{"1 !c"}, "t(a b) v(id e)", ""},
		"a dropped column, off the list":     {"", shorn, []string{"3 shop.t: a, b"}, "t(a b) v(id e)", ""},
		"a rule that is tidied":              {"!b, !c", shorn, []string{"1 !b"}, "t(a)", ""},
		"every rule goes":                    {"!b, !c", shorn, []string{"3 |"}, "t(a)", ""},
		"a rule that has come and gone":      {"", shorn, []string{"3 !b", "4 |"}, "t(a c) v(id e)", ""},
		"a listed column takes its place":    {"", "> 1 t a b; > 2 v id; 1 t a b > 1 t a x=3", []string{"1 shop.t: a, x"}, "t(a) v(id)", ""},
		"a column goes before a rename":      {"", "> 1 t a b; > 2 v id; 1 t a b > 1 t a; 1 t a > 1 u a", []string{"1 shop.u: a"}, "t(a) v(id)", "shop.t.b"},
		"a secret that is renamed":           {"", "> 1 t a b; > 2 v id; 1 t a b > 1 t a x", []string{"3 !x"}, "t(a) v(id)", "shop.t.b"},
		"a listed column that is renamed":    {"", "> 1 t a b c; > 2 v id; 1 t a b c > 1 t a x c", []string{"1 shop.t: a, x"}, "t(a b) v(id)", ""},
		"a table that waited, under a name that was admitted later": {
			"||!shop.cards", "> 1 t a b; > 2 x id c; 2 x id c >; > 3 x a", []string{"4 ||!shop.cards;shop.x", "4 ||!shop.cards;shop.x;!shop.t*"}, "", "",
		},
		"a renamed secret, whose name a tool exchanges": {
			"!b", "> 1 t id a b; 1 t id a b > 1 t id a x; > 2 _t_new id a x; 2 _t_new id a x > 2 _t_new id x a; " +
				"1 t id a x > 1 _t_old id a x, 2 _t_new id x a > 2 t id x a; 1 _t_old id a x >", []string{"1 ", "7 !b||shop.t"}, "t(id a)", "",
		},
		"a column is renamed and dropped": {"", "> 1 t a b; 1 t a b > 1 t a x; 1 t a x > 1 t a", []string{"1 !b"}, "t(a)", "shop.t.x"},
		"a table is renamed and dropped":  {"", "> 1 t a, > 2 v id e; 1 t a > 1 u a b c; 1 u a b c >", []string{"1 ||!shop.t|*.*"}, "v(id e)", "shop.u"},
		"a renamed secret of a dropped table": {
			"!b", "> 1 t a b; 1 t a b > 1 t a x; 1 t a x >; > 2 v id e", []string{"1 ", "4 !b, !e*"}, "t(a)", "",
		},
	} {
		steps := stepsOf(c.steps)
		rules, err := played(c.rules, steps, c.commands...)
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if got, lacks := sentAt(rules, steps, 2); got != c.want || lacks != c.lacks {
			t.Errorf("%s: it sends %q and lacks %q, want %q and %q", name, got, lacks, c.want, c.lacks)
		}
	}
}

func TestACommandAnswersForAllThatACopyWouldLose(t *testing.T) {
	const renamed, tools = "> 1 t a b c, > 2 u d; 1 t a b c > 1 t a x c", "> 1 t a b, > 2 cards id c, > 3 _t_old y; 3 _t_old y > 4 _t_old y"
	for name, c := range map[string]struct{ rules, steps, command, want string }{
		"another table is added":           {"shop.t: a, b", renamed, "1 shop.t: a, b||yard.v", `"x", which was "b"`},
		"a seek passes the column":         {"shop.t: a, b", renamed, "1 ", `"x", which was "b"`},
		"the column is listed":             {"shop.t: a, b", renamed, "1 shop.t: a, x", "t(a x) u(d)"},
		"the column is left out":           {"shop.t: a, b", renamed, "1 shop.t: a, b;!x", "t(a) u(d)"},
		"a rule only matches a name":       {"", "> 1 t a; 1 t a > 1 yard.t a", "1 ||shop.t*", "would be dropped"},
		"a column's former name":           {"", renamed, "1 !b", `"x", which was "b", would not be left out`},
		"both of its names":                {"", renamed, "1 !b, !x", "t(a c) u(d)"},
		"a table's former name":            {"", "> 1 t a; 1 t a > 1 u a b", "1 ||!shop.t", "it was shop.t"},
		"that name, in a condition":        {"", "> 1 t a; 1 t a > 1 u a b", "1 |shop.t: a = 1", "it was shop.t"},
		"a plain rename":                   {"", "> 1 t a; 1 t a > 1 u a", "1 ||!shop.t", "every column of shop.t"},
		"a plain rename, and a condition":  {"", "> 1 t a; 1 t a > 1 u a", "1 |shop.t: a = 1", "every column of shop.t"},
		"a converted column's former name": {"", "> 1 t a b; 1 t a b > 1 t a x=3", "1 !b", `"x", which was "b", would not be left out`},
		"a copy of an earlier shape":       {"", "> 1 t a b, > 2 u a b; 1 t a b > 1 t a b c", "1 ||!shop.t", "every column of shop.t"},
		"a copy of a dropped table":        {"", "> 1 t a b, > 2 u a b; 1 t a b >", "1 ||!shop.t", "every column of shop.t"},
		"a name like a tool's stays":       {"", tools, "1 ||!shop.cards", "_t_old(y) t(a b)"},
		"a tool's copy is asked for":       {"", "> 1 cards id c, > 2 _cards_new id x", "1 ||!shop.cards", "a tool's copy of shop.cards"},
		"its original is yet to come":      {"", "> 1 t a, > 2 _cards_new id x", "1 ||!shop.c*", "a tool's copy of shop.cards"},
		"a copy with a condition":          {"", "> 1 t a b, > 2 u a b", "1 |shop.t: a = 1;b = 0", "every column of shop.t"},
		"a copy that counts as new":        {"", "> 1 t a b, > 2 u a b", "1 ||!shop.t|shop.*", "every column of shop.t"},
		"copies that a pattern names":      {"", "> 1 t a b, > 2 u a b", "1 ||!shop.t|shop.u*", "u(a b)"},
	} {
		steps := stepsOf(c.steps)
		rules, err := played(c.rules, steps, c.command)
		got := fmt.Sprint(err)
		if err == nil {
			got, _ = sentAt(rules, steps, uint64(len(steps)))
		}
		if got != c.want && (err == nil || !strings.Contains(got, c.want)) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAListStaysBoundedAndThenRefusesAReplay(t *testing.T) {
	steps, commands := stepsOf("> 1 t a b"), []string(nil)
	for i := range 2 * maxFormerLists {
		commands = append(commands, fmt.Sprintf("%d shop.t: !b||-shop.x%d*", i+1, i))
	}
	rules, _ := played("shop.t: !b", steps, commands...)
	if len(rules.list.former) != maxFormerLists || len(rules.spec.List) > 16<<10 {
		t.Errorf("it has %d former lists, in %d bytes", len(rules.list.former), len(rules.spec.List))
	}
	if _, err := rules.Extend(TrailOf(steps[0], Step{TS: rules.SettledTS()})); !errors.Is(err, ErrForgotten) {
		t.Errorf("a replay gives %v", err)
	}
	now := Step{TS: rules.SettledTS() + 1, Changes: steps[0].Changes}
	collected := must(rules.Resolve(TrailOf(now, Step{TS: now.TS}), Command{Former: rules, CheckedTS: now.TS, HorizonTS: now.TS}))
	if len(collected.List) > 100 {
		t.Errorf("with no history left, it has %d bytes", len(collected.List))
	}
	for i := range commands {
		commands[i] = fmt.Sprint(i+1, " ")
	}
	if rules, _ = played("shop.t: !b", steps, commands...); len(rules.list.former) > 0 {
		t.Errorf("seeks have left %d former lists", len(rules.list.former))
	}
}

func TestRulesThatHaveGoneNarrowUntilTheirTimeIsCollected(t *testing.T) {
	rules := must(played("!b", stepsOf("> 1 t a b"), "1 |"))
	if !rules.Narrows() || !IsMarked(rules.spec.List) || rules.OpenTS() != rules.SettledTS() {
		t.Errorf("they are open from %d", rules.OpenTS())
	}
	spec := rules.spec
	if spec.List = must(rules.Forget()); IsMarked(spec.List) || must(Parse(spec)).Narrows() {
		t.Error("they still narrow")
	}
}

func TestOrdinaryDDLOfATableWithAToolsNameStopsNoStream(t *testing.T) {
	const (
		tables = "> 1 t a b, > 2 _t_new y, > 3 _load_new z"
		swap   = "> 4 _t_gho a b; 1 t a b > 1 _t_del a b, 4 _t_gho a b > 4 t a b; "
	)
	// The first rules have sent all the tables, so the command lists them.
	for name, c := range map[string]struct{ first, tables, rules, later, want string }{
		"truncated":                                {"", tables, "||!shop.tmp*", "2 _t_new y > 4 _t_new y", "_load_new(z) _t_new(y) t(a b)"},
		"altered and truncated":                    {"", tables, "||!shop.tmp*", "3 _load_new z > 3 _load_new z x; 3 _load_new z x > 4 _load_new z x", "_load_new(z x) _t_new(y) t(a b)"},
		"made anew":                                {"", tables, "||!shop.tmp*", "3 _load_new z >; > 4 _load_new x", "_load_new(x) _t_new(y) t(a b)"},
		"named beside an exclusion":                {"", tables, "||!shop.l*;shop._load_new", "3 _load_new z > 4 _load_new z", "_load_new(z) _t_new(y) t(a b)"},
		"a leftover is kept":                       {"", "> 1 t a b", "shop.t: !b|||*.*", swap + "1 _t_del a b > 1 _t_del a; 1 _t_del a > 1 kept a", "kept(a) t(a)"},
		"with its secret":                          {"", "> 1 t a b", "shop.t: !b|||*.*", swap + "1 _t_del a b > 1 kept a b", "stop"},
		"a swap is undone":                         {"", "> 1 t a b", "shop.t: !b|||*.*", swap + "4 t a b > 4 _t_old a b, 1 _t_del a b > 1 t a b", "t(a)"},
		"disguised as a leftover":                  {"", "> 1 t a b, > 2 cards c", "||!shop.cards|*.*", "2 cards c > 2 _t_del c; 2 _t_del c > 2 kept c", "stop"},
		"created as a leftover":                    {"", "> 1 t a b, > 2 cards c", "||!shop.cards|*.*", "> 3 _t_del c; 3 _t_del c > 3 kept c", "stop"},
		"a leftover with a timestamp is kept":      {"", "> 1 t a b", "||!shop.x*|*.*", strings.ReplaceAll(swap+"1 _t_del a b > 1 kept a b", "_t_del", "_t_20270110200000_del"), "kept(a b) t(a b)"},
		"a second leftover is kept":                {"", "> 1 t a b", "||!shop.x*|*.*", strings.ReplaceAll(swap+"1 _t_del a b > 1 kept a b", "_t_del", "__t_old"), "kept(a b) t(a b)"},
		"only backups are admitted":                {"", "> 1 t a b", "||!shop.x*|shop.k*", swap + "1 _t_del a b > 1 kept a b", "kept(a b) t(a b)"},
		"a leftover's secret is renamed":           {"", "> 1 t a b", "shop.t: !b|||*.*", swap + "1 _t_del a b > 1 _t_del a x", "t(a)"},
		"a leftover is recovered":                  {"", "> 1 t a b", "shop.t: !b", swap + "1 _t_del a b >; >> 1 _t_del a b", "t(a)"},
		"an admitted table with a wildcard's rule": {"", "> 1 ua a b", "shop.u*: !b|||shop.*", "> 4 u a b; > 5 __u_new a b; 4 u a b > 4 _u_old a b, 5 __u_new a b > 5 u a b", "u(a) ua(a)"},
		"an unseen leftover":                       {"||!shop.x*", "> 1 t a b, > 2 _t_del c", "||!shop.x*|*.*", "2 _t_del c > 2 kept c", "stop"},
		"a leftover with a timestamp":              {"", "> 1 t a b", "shop.t: !b|||*.*", strings.ReplaceAll(swap, "_t_del", "_t_20270110200000_del") + "> 5 yard.w a", "t(a)"},
		"a second leftover":                        {"", "> 1 t a b", "shop.t: !b|||*.*", strings.ReplaceAll(swap, "_t_del", "__t_old") + "> 5 yard.w a", "t(a)"},
		"a second shadow table":                    {"", "> 1 t a b", "shop.t: !b|||*.*", strings.ReplaceAll(swap, "_t_gho", "__t_new") + "> 5 yard.w a", "t(a)"},
		"that of an admitted table":                {"", "> 1 t a b", "||!shop.x*|shop.*", "> 4 u c; > 5 __u_new c; 4 u c > 4 _u_old c, 5 __u_new c > 5 u c", "t(a b) u(c)"},
		"that of an excluded table":                {"", "> 1 t a b", "||!shop.t|*.*", strings.ReplaceAll(swap, "_t_del", "__t_old") + "> 5 u c", "u(c)"},
		"that one, truncated":                      {"||!shop.x*", "> 1 t a b, > 2 _t_del c", "||!shop.x*|*.*", "2 _t_del c > 3 _t_del c", "t(a b)"},
	} {
		steps := stepsOf(c.tables + "; > 9 yard.v a; " + c.later) // The command comes at the second.
		if got := copyAfter(must(played(c.first, steps[:1], "1 "+c.rules)), steps); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestANarrowingHoldsForADroppedTableOfThatName(t *testing.T) {
	steps := stepsOf("> 1 t a ssn b; 1 t a ssn b >; > 2 t a ssn pin; 2 t a ssn pin > 2 t a tax pin")
	if sent, lacks := sentAt(must(played("", steps, "1 !tax, !pin")), steps, 1); sent != "t(a b)" || lacks != "shop.t.ssn" {
		t.Errorf("it sends %q, and lacks %q", sent, lacks)
	}
}

func TestAListOfColumnsMustHaveAnEarlierTablesKey(t *testing.T) {
	steps := stepsOf("> 1 t code b; 1 t code b >; > 2 t id b")
	keyed := steps[0].Changes[0].After
	keyed.Handle, keyed.Indexes = fairfeedv1.Table_INTEGER, []*fairfeedv1.Index{{Primary: true, Parts: []*fairfeedv1.Index_Part{{Column: "code"}}}}
	if _, err := played("", steps, "1 shop.t: id, b"); err == nil || !strings.Contains(err.Error(), `cannot leave out "code"`) {
		t.Errorf("it gives %v", err)
	}
	must(played("", steps, "1 shop.t: id, b, code"))
}

func TestAnAnswerSendsNoEarlierRowsOfAPartitionThatWasWithheld(t *testing.T) {
	for staging, want := range map[string][]int64{"cards": {2}, "staging": nil} {
		steps := stepsOf(fmt.Sprintf("> 1 t a b; > 2 %s a b; 1 t a b > 1 t a b, 2 %[1]s a b > 4 %[1]s a b", staging))
		for id, table := range map[int64][]*fairfeedv1.Table{4: {steps[0].Changes[0].After, steps[2].Changes[0].Before}, 2: {steps[2].Changes[0].After}} {
			for _, version := range table {
				version.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: 3}, {Id: id}}}
			}
		}
		rules, table := must(played("||!shop.c*", steps, "2 ||!shop.c*;shop.t")), steps[2].Changes[0].After
		turn := &fairfeedv1.TableChange{Before: table, After: table}
		rules.RewoundFrom(4).At(4).Amend(turn)
		if v := rules.At(3).of(table); !v.sent || !slices.Equal(v.hiddenIDs(), want) || turn.Snapshot != (want != nil) {
			t.Errorf("from %s it hides %v, and the command's turn is %v", staging, v.hiddenIDs(), turn)
		}
	}
}

// A flashback takes the last column id back, so the id that a column has now may have been another's.
func TestANarrowingGoesBackThroughAFlashback(t *testing.T) {
	steps := stepsOf("> 1 t a b=2 c=3; > 2 v id; 1 t a b=2 c=3 > 1 t a c=2 x=3")
	steps[2].Changes[0].Replaced = true
	if sent, _ := sentAt(must(played("", steps, "1 !x")), steps, 2); sent != "t(a) v(id)" {
		t.Errorf("it sends %s", sent)
	}
}

func TestAConditionThatMovedInLostHistoryKeepsItsTableWaiting(t *testing.T) {
	for table, isSent := range map[string]bool{"> 1 t b a": false, "> 1 t b": false, "> 1 t x b c": true} {
		spec := specOf("|shop.t: b = 0")
		former := must(resolve(spec, Command{}, stepsOf("> 1 t a b")...))
		now := Step{TS: 9, Changes: stepsOf(table)[0].Changes}
		resolved := must(former.Resolve(TrailOf(now, Step{TS: now.TS}), Command{Former: former, CheckedTS: 1}))
		if spec.List = resolved.List; must(Parse(spec)).Sends(now.Changes[0].After) != isSent || (len(resolved.NewlyWaiting) == 0) != isSent {
			t.Errorf("%s gives %+v", table, resolved)
		}
	}
}

func TestOnlyAnAnswerTakesAConditionToAnotherColumn(t *testing.T) {
	steps := stepsOf("> 1 t id a b; > 3 yard.v id a b; 1 t id a b > 1 t id b a")
	// It has the ids of the columns that are tested, before and after the DDL.
	for command, want := range map[string]string{"|shop.t: b = 0|yard.v": "refused", "|shop.t: b = 0|shop.t": "[3] [2]", "|shop.t: a = 0": "[3] [3]"} {
		got := "refused"
		if rules, err := played("|shop.t: b = 0", steps, "2 "+command); err == nil {
			tested := func(ts uint64, table *fairfeedv1.Table) (ids []int64) {
				for _, column := range rules.At(ts).of(table).tested() {
					ids = append(ids, column.Id)
				}
				return ids
			}
			got = fmt.Sprint(tested(2, steps[2].Changes[0].Before), tested(3, steps[2].Changes[0].After))
		}
		if got != want {
			t.Errorf("%q gives %q, want %q", command, got, want)
		}
	}
}

// With --renames=drop, a table that is renamed off the list and back has been away. It stops the stream, and a seek is no answer.
func TestATableThatComesBackToTheListWaitsThroughASeek(t *testing.T) {
	spec, steps := specOf("|a = 1"), stepsOf("> 1 t a; 1 t a > 1 u a; 1 u a > 1 t a")
	spec.DropsRenamed = true
	rules := must(resolve(spec, Command{}, steps[0]))
	if rules.Check(steps[1]) != nil || rules.Check(steps[2]) == nil {
		t.Error("it must stop at just the second rename")
	}
	spec.List = must(rules.Resolve(TrailOf(append(trailOf(steps, 2), Step{TS: 4})...), Command{Former: rules, CheckedTS: 2})).List
	tables := []*fairfeedv1.Table{steps[2].Changes[0].After}
	if status := must(Parse(spec)).Status(tables, among(tables)); len(status.Waiting) != 1 {
		t.Errorf("after the seek its status is %+v", status)
	}
}

func TestALeftoverDoesNotEscapeANarrowing(t *testing.T) {
	for _, name := range []string{"_t_del", "_t_20270110200000_del", "__t_old", "_other_old"} {
		for _, rules := range []string{"shop.t: !b||!shop.x*|*.*", "||!shop.x*;!shop.t|*.*"} {
			steps := stepsOf(fmt.Sprintf("> 1 t a b; > 2 _t_gho a b; 1 t a b > 1 %[1]s a b, 2 _t_gho a b > 2 t a b; > 3 yard.v a; 1 %[1]s a b > 1 kept a b", name))
			if must(played("||!shop.x*|*.*", steps[:3], "3 "+rules)).Check(steps[4]) == nil {
				t.Errorf("after %q, %s is sent under another name", rules, name)
			}
		}
	}
}

func TestAnAnswerSendsNoEarlierRowsOfATableThatItWithholds(t *testing.T) {
	exchanged := stepsOf("> 1 t a b; > 2 u a b; 1 t a b > 1 t a b, 2 u a b > 4 u a b c")
	for id, versions := range map[int64][]*fairfeedv1.Table{4: {exchanged[0].Changes[0].After, exchanged[2].Changes[0].Before}, 2: {exchanged[2].Changes[0].After}} {
		for _, version := range versions {
			version.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: 3}, {Id: id}}}
		}
	}
	swapped := stepsOf("> 1 t a b; > 2 u a b; 1 t a b > 1 yard.t a b, 2 u a b > 2 t a b")
	for name, c := range map[string]struct {
		steps []Step
		table *fairfeedv1.Table
	}{"exchanged": {exchanged, exchanged[2].Changes[0].After}, "swapped": {swapped, swapped[2].Changes[1].After}} {
		for rules, want := range map[string]bool{"||!shop.x*;shop.t": true, "||!shop.x*;shop.t;!shop.u": false, "shop.u: !b||!shop.x*;shop.t": false} {
			v := must(played("||!shop.x*", c.steps, "2 "+rules)).At(3).of(c.table)
			if isSent := v.sent && !slices.Contains(v.hiddenIDs(), 2); isSent != want {
				t.Errorf("%s, with %q: sent is %v", name, rules, isSent)
			}
		}
	}
	// The former rules withhold nothing, so no stream has stopped. The command comes at 5, and only a replay finds an exchange before its position.
	exchanged = append(exchanged, Step{TS: 4})
	for command, turnTS := range map[string]uint64{"2 ||shop.t;!shop.u": 5, "2 shop.u: !b||shop.t": 5, "4 ||shop.t;!shop.u": 4} {
		rules, table := must(played("", exchanged, command)), exchanged[2].Changes[0].After
		rules = must(rules.Extend(TrailOf(append(trailOf(exchanged, 2), Step{TS: 5})...)))
		turn := &fairfeedv1.TableChange{Before: table, After: table}
		rules.At(turnTS).Amend(turn)
		if !slices.Equal(rules.At(3).of(table).hiddenIDs(), []int64{2}) || rules.At(turnTS).of(table).hiddenIDs() != nil || turn.Snapshot != (turnTS == 4) {
			t.Errorf("%q hides %v, and then has the turn %v", command, rules.At(3).of(table).hiddenIDs(), turn)
		}
	}
}

func TestANarrowingThatWouldStopAtADroppedNamesakeIsRefused(t *testing.T) {
	steps := stepsOf("> 1 t uid b; 1 t uid b >; > 2 t id uid b; 2 t id uid b > 2 t id legacy b")
	for _, keyed := range []*fairfeedv1.Table{steps[0].Changes[0].After, steps[1].Changes[0].Before} {
		keyed.Handle, keyed.Indexes = fairfeedv1.Table_INTEGER, []*fairfeedv1.Index{{Primary: true, Parts: []*fairfeedv1.Index_Part{{Column: "uid"}}}}
		keyed.Columns[0].Type = fairfeedv1.Column_JSON
	}
	for _, rules := range []string{"shop.t: !legacy", "|shop.t: legacy = 1"} {
		if _, err := played("", steps, "1 "+rules); err == nil || !strings.Contains(err.Error(), "as it was at the position") {
			t.Errorf("%q gives %v", rules, err)
		}
		must(played("", steps, "2 "+rules))
	}
	if sent, _ := sentAt(must(played("", steps, "1 shop.t: *, uid, !legacy")), steps, 1); sent != "t(uid b)" {
		t.Errorf("with the key listed, it sends %q", sent)
	}
}

func TestANarrowingFindsTheColumnThatAToolHasRenamedAndNoOther(t *testing.T) {
	for name, c := range map[string]struct{ shadow, columns, want string }{
		"added, with new ids":   {"_t_new", "id name email ssn", "t(id name email)"},
		"renamed, with new ids": {"_t_new", "id name ssn", "t(id name)"},
		"added, with old ids":   {"_t_gho", "id name=3 email=4 ssn=5", "t(id name email)"},
		"renamed, with old ids": {"_t_gho", "id ssn=3 email=4", "t(id email)"},
	} {
		steps := stepsOf(fmt.Sprintf("> 1 t %[1]s; > 2 %[2]s %[3]s; 1 t %[1]s > 1 _t_old %[1]s, 2 %[2]s %[3]s > 2 t %[3]s; 1 _t_old %[1]s >", "id name=3 email=4", c.shadow, c.columns))
		if sent, _ := sentAt(must(played("||!shop._*", steps, "2 shop.t: !ssn||!shop._*")), steps, 2); sent != c.want {
			t.Errorf("%s: it sends %q, want %q", name, sent, c.want)
		}
	}
}

func TestALeftoverStaysListedThroughACommandThatWithholdsNothingNew(t *testing.T) {
	steps := stepsOf("> 1 t a b; > 2 _t_gho a b; 1 t a b > 1 _t_del a b, 2 _t_gho a b > 2 t a b; > 3 yard.v a; 1 _t_del a b > 1 kept a b")
	for _, command := range []string{"3 ", "3 ||!shop.x*;yard.v|*.*"} {
		if err := must(played("||!shop.x*|*.*", steps[:3], command)).Check(steps[4]); err != nil {
			t.Errorf("after %q: %v", command, err)
		}
	}
}

// The last release could list a tool's name beside a withheld original, and no command has asked about that.
func TestAToolDoesNotInheritAListedName(t *testing.T) {
	steps := stepsOf("> 1 t a b, > 3 _load_new z; > 9 yard.v a; 3 _load_new z >; > 4 load x; > 5 _load_new x")
	spec := specOf("||!shop.l*")
	spec.List = must(played("", steps[:1], "1 ||!shop.tmp*")).spec.List
	if got := copyAfter(must(Parse(spec)), steps); got != "t(a b)" {
		t.Errorf("it sends %q", got)
	}
}

func TestATurnScansATableThatHasStrayedFromTheRules(t *testing.T) {
	for ddls, scans := range map[string]bool{"2 u a > 2 yard.u a; 2 yard.u a > 2 u a": true, "2 u a > 2 v a; 2 v a > 2 u a": false} {
		for _, position := range []string{"2", "4"} { // From the later, only a replay meets those DDLs.
			steps := stepsOf("> 1 t a; > 2 u a; " + ddls)
			rules, table := must(played("||!shop.x*", steps, position+" ||!shop.x*;shop.u")), steps[3].Changes[0].After
			turn := &fairfeedv1.TableChange{Before: table, After: table}
			if must(rules.Extend(TrailOf(append(trailOf(steps, 2), Step{TS: 5})...))).At(5).Amend(turn); turn.Snapshot != scans {
				t.Errorf("from %s, after %s, the turn is %v", position, ddls, turn)
			}
		}
	}
}

func TestOnlyItsAnswerPassesAStopAtASwap(t *testing.T) {
	steps := append(stepsOf("> 1 t a, > 2 yard.t a; 1 t a > 1 yard.u a, 2 yard.t a > 2 t a"), Step{TS: 3})
	spec := Spec{Tables: []string{"shop.t"}, StopsAtSwaps: true}
	former := must(resolve(spec, Command{}, steps[0]))
	for given, passes := range map[string]bool{"shop.v": false, "shop.t": true, "-shop.t": true} {
		spec.Tables = filter.Append([]string{"shop.t", "shop.w"}, []string{given})
		if _, err := resolve(spec, Command{Former: former, CheckedTS: 1, Given: Spec{Tables: []string{given}}}, steps...); (err == nil) != passes {
			t.Errorf("%s gives %v", given, err)
		}
	}
	if _, err := former.Resolve(TrailOf(steps...), Command{Former: former, CheckedTS: 1}); err == nil {
		t.Error("a seek passes it")
	}
}

func TestARecoveredTableKeepsItsRulesThroughACommand(t *testing.T) {
	steps := stepsOf("> 1 t a b; 1 t a b >; > 2 t a b; > 3 yard.v a; >> 1 back a b")
	for _, position := range []uint64{4, 5} {
		former := must(played("shop.t: !b", steps[:3], "3 "))
		command := Command{Former: former, CheckedTS: position, Given: Spec{Tables: []string{"shop.back"}}}
		if got := shown(must(resolve(specOf("shop.t: !b||shop.back"), command, trailOf(steps, position)...)), steps[4].Changes[0].After); got != "a" {
			t.Errorf("from %d it has the columns %s", position, got)
		}
	}
}

func TestAFlashbackStopsAtATableThatAChangeHasAdmitted(t *testing.T) {
	steps := stepsOf("> 1 t a; > 2 u a; > 3 yard.v a; 1 t a b > 1 t a; 2 u a b > 2 u a")
	steps[3].Changes[0].Replaced, steps[4].Changes[0].Replaced = true, true
	rules := must(played("||!shop.x*", steps[:2], "2 ||!shop.x*;shop.u"))
	if rules.Check(steps[3]) != nil || rules.Check(steps[4]) == nil {
		t.Error("it must stop at just the admitted table")
	}
	if must(played("!b", stepsOf("> 1 t a b"), "1 |")).Check(steps[3]) == nil {
		t.Error("it passes a table whose last rule has gone")
	}
	if must(played("!b", stepsOf("> 1 t a b"), "1 |", "1 ||-shop.t", "1 ||shop.t")).Check(Step{TS: 9, Changes: steps[3].Changes}) == nil {
		t.Error("it passes that table once it has been removed and added")
	}
	steps = stepsOf("> 1 t a b; > 2 yard.v a; 1 t a b >; >> 1 t a b")
	rules = must(played("!b", steps[:1], "1 |"))
	if _, err := rules.Resolve(TrailOf(trailOf(steps, 2)...), Command{Former: rules, CheckedTS: 2}); err == nil || rules.Check(steps[3]) == nil {
		t.Error("a stream or a seek passes that table's return")
	}
}

func TestADroppedColumnIsJudgedByItsNameFromBeforeASwap(t *testing.T) {
	steps := stepsOf("> 1 t a b; 1 t a b > 1 t a x; > 2 _t_new a x; 1 t a x > 1 _t_old a x, 2 _t_new a x > 2 t a x; 1 _t_old a x >; 2 t a x > 2 t a")
	if sent, _ := sentAt(must(played("", steps, "1 shop.t: !b")), steps, 5); sent != "t(a)" {
		t.Errorf("it sends %s", sent)
	}
}

func TestAnAnswerCountsFromTheFirstOfTwoSwaps(t *testing.T) {
	steps := stepsOf("> 1 t a; > 2 yard.t a; 1 t a > 1 yard.u a, 2 yard.t a > 2 t a; 2 t a > 2 yard.t a, 1 yard.u a > 1 t a")
	var wrong error
	if sent, _ := sentAt(must(played("||!shop.x*", steps, "2 ||!shop.x*;shop.t")), steps, 4); sent != "t(a)" {
		wrong = fmt.Errorf("after the second it sends %q", sent)
	}
	testtool.KnownIssue(t, "second-swap-voids-the-answer", wrong)
}
