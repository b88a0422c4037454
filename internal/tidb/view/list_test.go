package view

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// tableOf reads "ID NAME COLUMN=ID ...", or nothing. A column's id is by default its place, and the database shop.
func tableOf(text string) *fairfeedv1.Table {
	words := strings.Fields(text)
	if len(words) == 0 {
		return nil
	}
	table := &fairfeedv1.Table{Id: int64(must(strconv.Atoi(words[0]))), Database: "shop", Name: words[1]}
	if database, name, found := strings.Cut(words[1], "."); found {
		table.Database, table.Name = database, name
	}
	for i, word := range words[2:] {
		name, id, _ := strings.Cut(word, "=")
		column := &fairfeedv1.Column{Id: int64(must(strconv.Atoi(cmp.Or(id, strconv.Itoa(i+1))))), Name: name, Position: uint32(i), Type: fairfeedv1.Column_INT}
		table.Columns = append(table.Columns, column)
	}
	return table
}

// stepsOf reads "BEFORE > AFTER, ...; ...". The first is at 1. A table that comes after ">>" is not new.
func stepsOf(text string) (steps []Step) {
	for one := range strings.SplitSeq(text, ";") {
		step := Step{TS: uint64(len(steps) + 1)}
		for change := range strings.SplitSeq(one, ",") {
			before, after, _ := strings.Cut(change, ">")
			after, isOld := strings.CutPrefix(after, ">")
			step.Changes = append(step.Changes, &fairfeedv1.TableChange{Before: tableOf(before), After: tableOf(after), Snapshot: isOld})
		}
		steps = append(steps, step)
	}
	return steps
}

// copyAfter returns the tables that a stream sends at the end of some steps, each with its columns, or else "stop".
func copyAfter(rules *Rules, steps []Step) string {
	tables := make(map[int64]string)
	for _, step := range steps {
		if rules.Check(step) != nil {
			return "stop"
		}
		for _, c := range step.Changes {
			delete(tables, c.Before.GetId())
		}
		for _, c := range step.Changes {
			if c.After != nil && rules.At(step.TS).of(c.After).sent {
				tables[c.After.Id] = c.After.Name + "(" + shown(rules.At(step.TS), c.After) + ")"
			}
		}
	}
	return strings.Join(slices.Sorted(maps.Values(tables)), " ")
}

func TestWhatAStreamDoesWithNoFurtherCommand(t *testing.T) {
	const swap = "; 1 t a b > 1 _t_old a b, 2 _t_new a b > 2 t a b"
	for name, c := range map[string]struct{ rules, steps, want string }{
		"excluded, renamed":            {"||!shop.cards", "> 1 cards a b; 1 cards a b > 2 cards a b; 2 cards a b > 2 old a b", ""},
		"in any database":              {"||!*.cards", "> 1 cards a b; 1 cards a b > 1 old a b", ""},
		"to a spelt name":              {"||!shop.cards;shop.old", "> 1 cards a b; 1 cards a b > 1 old a b", "stop"},
		"to a permitted name":          {"||!shop.cards|shop.*", "> 1 cards a b; 1 cards a b > 1 old a b", "stop"},
		"to a freed name":              {"||!shop.cards", "> 1 del c, > 2 cards a b; 1 del c >; 2 cards a b > 2 del a b", "stop"},
		"recovered as another":         {"||!shop.cards", "> 1 t c, > 2 cards a b; 1 t c >, 2 cards a b >; >> 2 t a b", "stop"},
		"new, of any shape":            {"shop.t: !b", "> 1 t a b; > 2 u a b; > 3 notes c", "t(a)"},
		"new, under a pattern":         {"shop.t*: !b", "> 1 t a b; > 2 tt a b", "t(a)"},
		"made anew":                    {"shop.t: !b", "> 1 t a b; 1 t a b >; > 2 t a b c", "t(a c)"},
		"permitted":                    {"shop.t: !b|||shop.*", "> 1 t a b; > 2 u c; > 3 _t_gho a b; > 4 __u_new c; > 5 _own c", "_own(c) t(a) u(c)"},
		"permitted by TRUE":            {"|shop.t: a = 1;shop.u*: TRUE", "> 1 t a b; > 2 u a b; > 3 v c", "t(a b where) u(a b)"},
		"a rule for all":               {"shop.*: !b", "> 1 t a b; > 2 u a b; > 3 yard.v c; 3 yard.v c > 3 v c", "t(a)"},
		"a rule for every table":       {"!b", "> 1 t a b; > 2 u a x", "t(a)"},
		"excluded by a pattern":        {"||!shop.c*|shop.*", "> 1 cards a b; > 2 _cards_new a b; > 3 u c", "u(c)"},
		"a pattern for tools' tables":  {"||!shop._*", "> 1 t a b; > 2 _t_new a b" + swap, "t(a b)"},
		"no column of its original":    {"||!shop.c*", "> 1 t a b; > 2 _t_new x y; 1 t a b > 1 _t_old a b, 2 _t_new x y > 2 t x y", "stop"},
		"subtracted":                   {"||-shop.t;-shop.tmp*", "> 1 t a b; > 2 u a b; > 3 tmp c; 3 tmp c > 3 v c", "u(a b) v(c)"},
		"online":                       {"shop.t: !b", "> 1 t a b; > 2 _t_new a b" + swap, "t(a)"},
		"online, already begun":        {"shop.t: !b", "> 1 t a b, > 2 _t_new a b" + swap, "t(a)"},
		"online, excluded":             {"||!shop.t|shop.*", "> 1 t a b; > 2 _t_new a b" + swap, ""},
		"online, subtracted":           {"||-shop.t", "> 1 t a b; > 2 _t_new a b" + swap, "_t_old(a b)"},
		"online, of a removed table":   {"!b||-shop.t|*.*", "> 1 t a b, > 3 u a b; 1 t a b > 1 t a x; > 2 _t_new a x; 1 t a x > 1 _t_old a x, 2 _t_new a x > 2 t a x", "u(a)"},
		"online, drops a column":       {"shop.t: !b", "> 1 t a b; > 2 _t_gho a; 1 t a b > 1 _t_del a b, 2 _t_gho a > 2 t a", "t(a)"},
		"online, renames one":          {"shop.t: !b", "> 1 t a b; > 2 _t_new a x; 1 t a b > 1 _t_old a b, 2 _t_new a x > 2 t a x", "stop"},
		"online, swaps two":            {"shop.t: !b", "> 1 t a b; > 2 _t_new a b; 2 _t_new a b > 2 _t_new b a", "stop"},
		"online, loses one":            {"shop.t: a, b", "> 1 t a b c; > 2 _t_new a x c; 1 t a b c > 1 _t_old a b c, 2 _t_new a x c > 2 t a x c", "stop"},
		"another's shadow":             {"shop.t: !b", "> 1 t a b, > 3 u c; > 2 _t_new a b; 3 u c > 3 _u_old c, 2 _t_new a b > 2 u a b", "stop"},
		"disguised as a shadow":        {"||!shop.cards", "> 1 t a b, > 2 cards c; 2 cards c > 2 _t_new c", "stop"},
		"swapped by hand":              {"shop.t: !b", "> 1 t a b; > 2 next a b; 1 t a b > 1 old a b, 2 next a b > 2 t a b", "stop"},
		"in two statements":            {"shop.t: !b", "> 1 t a b; > 2 _t_new a b; 1 t a b >; 2 _t_new a b > 2 t a b", "stop"},
		"back with another name":       {"!b", "> 1 t a b; 1 t a b >; >> 1 t a x=3", "stop"},
		"replaced from outside":        {"!b", "> 1 t a b, > 2 yard.t a x; 1 t a b > 1 yard.u a b, 2 yard.t a x > 2 t a x", "stop"},
		"a tested name moves":          {"|b = 0", "> 1 t a b; 1 t a b > 1 t a was b", "stop"},
		"in two steps":                 {"|b = 0", "> 1 t a b; 1 t a b > 1 t a was; 1 t a was > 1 t a was b", "stop"},
		"online, a tested name moves":  {"|shop.t: b = 0", "> 1 t a b; > 2 _t_new a b; 2 _t_new a b > 2 _t_new b a", "stop"},
		"a tested column is converted": {"|b = 0", "> 1 t a b; 1 t a b > 1 t a b=3", "t(a b where)"},
		"renamed out":                  {"", "> 1 t a; 1 t a > 1 yard.t a", "stop"},
		"spelt like a shadow":          {"||-shop.t*;shop._t_new", "> 1 t a b, > 2 _t_new a b; 1 t a b > 1 t0 a b, 2 _t_new a b > 2 t a b", "stop"},
		"renamed within":               {"", "> 1 t a; 1 t a > 1 u a", "u(a)"},
		"renamed off the list":         {"||!shop.cards", "> 1 t a, > 2 cards b; 1 t a > 1 u a", "stop"},
		"swapped, withholds none":      {"", "> 1 t a, > 2 yard.t b; 1 t a > 1 yard.u a, 2 yard.t b > 2 t b", "t(b)"},
	} {
		steps := stepsOf(c.steps)
		rules, err := resolve(specOf(c.rules), Command{}, steps[0])
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if got := copyAfter(rules, steps); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestASeekOverLostHistoryKeepsOutWhatMayHaveMoved(t *testing.T) {
	for now, want := range map[string]string{
		"> 7 people id tax age":                       "people(id age where)",
		"> 7 users id tax=9 age":                      "users(id age where)",
		"> 7 users id ssn=9 age note=10":              "users(id age where)",
		"> 7 users id ssn age note":                   "users(id age note where)",
		"> 9 users id tax age":                        "",
		"> 9 next id ssn age, > 7 users id ssn age":   "users(id age where)",
		"> 8 users id pan age":                        "",
		"> 9 cards id pan, > 8 free id pan, > 6 t id": "t(id)",
	} {
		spec := specOf("!ssn|shop.users: age > 1|!shop.cards|shop.*")
		former := must(resolve(spec, Command{}, stepsOf("> 6 t id, > 7 users id ssn age, > 8 cards id pan")...))
		step := Step{TS: 9, Changes: stepsOf(now)[0].Changes}
		resolved := must(former.Resolve(TrailOf(step, Step{TS: 9}), Command{Former: former, CheckedTS: 1}))
		spec.List = resolved.List
		// A converted column may be any that is new.
		if got := copyAfter(must(Parse(spec)), []Step{step}); !resolved.HistoryLost || got != want && got != strings.Replace(want, "age", "age note", 1) {
			t.Errorf("after %s it sends %q, want %q", now, got, want)
		}
	}
}

// A subscription that has failed takes no change, so a refusal that asked for one could never be answered.
func TestASeekOfAFailedSubscriptionAsksAboutARename(t *testing.T) {
	steps := stepsOf("> 1 t a, > 2 u a; 1 t a > 1 gone a")
	rules := must(resolve(Spec{Tables: []string{"shop.t", "shop.u"}}, Command{}, steps[0]))
	command := Command{Former: rules, CheckedTS: steps[0].TS}
	if _, err := rules.Resolve(TrailOf(steps...), command); err == nil {
		t.Error("a seek drops the table")
	}
	command.HasFailed = true
	if resolved := must(rules.Resolve(TrailOf(steps...), command)); !resolved.HistoryLost || !slices.Equal(resolved.NewlySent, []string{"shop.u"}) {
		t.Errorf("it gives %+v", resolved)
	}
}

// A create takes its position a moment after it has made the list, and the store may collect all before that.
func TestTheMomentBeforeAPositionIsNoLostHistory(t *testing.T) {
	first := stepsOf("> 1 t a b")[0]
	rules := must(resolve(specOf("shop.t: !b"), Command{}, first))
	for tables, stops := range map[string]bool{"> 1 t a b": false, "> 2 t a b": true, "> 1 t a x": true} {
		trail := TrailOf(Step{TS: 2, Changes: stepsOf(tables)[0].Changes}, Step{TS: 2})
		resolved := must(rules.Resolve(trail, Command{Former: rules, CheckedTS: 1, PositionTS: 2}))
		if err := rules.CheckTrail(trail, 1); resolved.HistoryLost || len(resolved.NewlySent) > 0 || (err != nil) != stops {
			t.Errorf("with %s, a seek gives %+v, and a stream %v", tables, resolved, err)
		}
	}
}

func TestAChangeEditsOnlyTheRulesThatItNames(t *testing.T) {
	rules := []string{"!password", "shop.a: id", "`SHOP`.a: total", "shop.b*: !x"}
	for given, want := range map[string]string{
		"shop.a: id, x": "!password;shop.b*: !x;shop.a: id, x", "!pin": "shop.a: id;`SHOP`.a: total;shop.b*: !x;!pin",
		"shop.b*:": "!password;shop.a: id;`SHOP`.a: total", "": "", ";shop.c: id": "shop.c: id", "!password": strings.Join(rules, ";"),
	} {
		if got := strings.Join(Merge(rules, strings.Split(given, ";")), ";"); got != want {
			t.Errorf("%q gives %q, want %q", given, got, want)
		}
	}
}

// tenants lists that many tables, each with some partitions.
func tenants(count int, partitions int64) Step {
	step := Step{TS: 1}
	for i := range int64(count) {
		table := tableOf(fmt.Sprintf("%d tenant_%d_users id ssn c%d", i*(partitions+2)+2, i, i%7))
		for n := range partitions {
			table.Partitioning = cmp.Or(table.Partitioning, new(fairfeedv1.Partitioning))
			table.Partitioning.Partitions = append(table.Partitioning.Partitions, &fairfeedv1.Partitioning_Partition{Id: table.Id + n + 1})
		}
		step.Changes = append(step.Changes, &fairfeedv1.TableChange{After: table})
	}
	return step
}

func TestTheListOfManyTablesFits(t *testing.T) {
	t.Parallel()
	rules, err := resolve(specOf("shop.tenant*: !ssn"), Command{}, tenants(50_000, 16))
	if err != nil || len(rules.list.byName) != 50_000 {
		t.Fatal(err)
	}
	t.Log(len(rules.spec.List), "bytes")
}

func TestTablesShareALongCondition(t *testing.T) {
	var list []string
	for i := range 15_000 {
		list = append(list, strconv.Itoa(100_000+i))
	}
	created := tenants(500, 0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	rules := must(resolve(specOf("|id NOT IN ("+strings.Join(list, ",")+")"), Command{}, created))
	s := NewStream(rules, false)
	for _, c := range created.Changes {
		must(rules.of(c.After).rows(&s.binder))
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 64<<20 {
		t.Errorf("they took %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}

func BenchmarkResolve(b *testing.B) {
	for _, c := range []struct {
		tables int
		rules  string
	}{{100_000, "||!shop.cards"}, {100_000, "shop.tenant*: !ssn"}, {1_000_000, "||!shop.cards|*.*"}} {
		b.Run(fmt.Sprint(c.tables, c.rules), func(b *testing.B) {
			for created := tenants(c.tables, 0); b.Loop(); {
				b.ReportMetric(float64(len(must(resolve(specOf(c.rules), Command{}, created)).spec.List)), "bytes")
			}
		})
	}
}

func TestOnlyTheTableOfAnOnlineSchemaChangeIsNotMissed(t *testing.T) {
	step := stepsOf("> 1 t a, > 2 _t_new a, > 3 _cards_gho b c, > 4 _legacy_old d, > 5 _whats_new e")[0]
	var tables []*fairfeedv1.Table
	for _, c := range step.Changes {
		tables = append(tables, c.After)
	}
	for _, spec := range []string{"||!shop.cards", "||!shop.cards|shop.*"} {
		status := must(resolve(specOf(spec), Command{}, step)).Status(tables, among(tables))
		if len(status.Waiting) != 2 || !slices.Equal(status.Shadows, []string{"shop._t_new", "shop._cards_gho"}) {
			t.Errorf("%s: %+v", spec, status)
		}
	}
}

func among(tables []*fairfeedv1.Table) func(database, table string) bool {
	return func(database, table string) bool {
		return slices.ContainsFunc(tables, func(t *fairfeedv1.Table) bool { return nameOf(t) == joinName(database, table) })
	}
}

func TestAListThatHasNoRoomForItsTablesStillKnowsWhatItsCommandSaw(t *testing.T) {
	t.Parallel()
	seen := stepsOf("> 1 cards id pan")[0]
	for i := range 30_000 {
		seen.Changes = append(seen.Changes, &fairfeedv1.TableChange{After: tableOf(fmt.Sprintf("%d t%x id ssn c", i+2, sha256.Sum256(fmt.Append(nil, i))))})
	}
	rules := must(resolve(specOf("!ssn||!shop.cards|*.*"), Command{}, seen))
	if err := rules.CheckRecord(TrailOf(seen)); err != nil || len(rules.list.byName) > 0 {
		t.Errorf("with %d entries, the same tables give %v", len(rules.list.byName), err)
	}
	if seen.Changes[0].After.Name = "free"; rules.CheckRecord(TrailOf(seen)) == nil {
		t.Error("an excluded table has got another name unnoticed")
	}
}

func TestTheRemedyForAFlashbackAnswersForAllOfItsTables(t *testing.T) {
	steps := stepsOf("> 1 t a, > 2 u b, > 3 v c; 1 t a > 4 t a, 2 u b > 5 u b, 3 v c > 3 w c")
	for _, c := range steps[1].Changes {
		c.Replaced = true
	}
	stop := must(played("||!shop.x*", steps[:1])).Check(steps[1])
	for flag, sign := range map[string]string{"add": ";", "remove": ";-"} {
		rules := "1 ||!shop.x*"
		for _, advice := range advisedTable.FindAllStringSubmatch(stop.Error(), -1) {
			if advice[1] == flag {
				rules += sign + advice[2]
			}
		}
		if _, err := played("||!shop.x*", steps, rules); err != nil {
			t.Errorf("after %q, its remedy gives %v", stop, err)
		}
	}
}

func TestAStopGivesTheReasonOfEachTableThatItWouldSend(t *testing.T) {
	steps := stepsOf("> 1 t a, > 2 u b, > 3 cards c; 1 t a > 1 v a, 2 u b > 2 yard.u b, 3 cards c > 3 u c")
	_, refusal := played("||!shop.cards", steps, "1 ")
	for _, err := range []error{must(played("||!shop.cards", steps[:1])).Check(steps[1]), refusal} {
		if !strings.Contains(fmt.Sprint(err), "it was shop.cards, which is not sent") {
			t.Errorf("it gives %v", err)
		}
	}
}

func TestAChangeMayWithholdWhatIsYetToCome(t *testing.T) {
	trail := TrailOf(stepsOf("> 1 t a b c")[0], Step{TS: 2})
	former := must(resolve(specOf("!c;shop.t: a||!shop.x*|*.*"), Command{}, trail[0]()))
	for rules, may := range map[string]bool{
		"!c;shop.t: a||!shop.x*;!shop.y*|*.*": true, "!c, !tax*;shop.t: a||!shop.x*|*.*": true, "!c;shop.t: a||!shop.x*": true,
		"!c;shop.t: a||!shop.x*;yard.*|*.*": false, "!c;shop.t: a, b||!shop.x*|*.*": false, "shop.t: a||!shop.x*|*.*": false,
	} {
		spec := specOf(rules)
		command := Command{Former: former, CheckedTS: 1, Given: Spec{Tables: filter.Without(spec.Tables, former.spec.Tables)}}
		if must(must(Propose(spec)).Resolve(trail, command)).MayWithhold != may {
			t.Errorf("for %q, that is not %t", rules, may)
		}
	}
}

func TestAStopNamesEachOfADozenTablesThatAreSwappedIn(t *testing.T) {
	var tables, swaps []string
	for i := 1; i <= 12; i++ {
		tables = append(tables, fmt.Sprintf("> %d t%[1]d a", i))
		swaps = append(swaps, fmt.Sprintf("%d t%[1]d a > %[1]d yard.t%[1]d a, %d yard.n%[1]d a > %[2]d t%[1]d a", i, 100+i))
	}
	steps := stepsOf(strings.Join(tables, ",") + ";" + strings.Join(swaps, ","))
	if stop := must(played("||!shop.x*", steps[:1])).Check(steps[1]); strings.Count(fmt.Sprint(stop), "--add-table") != 12 {
		t.Errorf("it gives %v", stop)
	}
}
