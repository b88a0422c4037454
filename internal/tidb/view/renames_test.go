package view

import (
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// acceptedAt returns rules that were set at the first step of a trail.
func acceptedAt(t *testing.T, text string, trail []Step) *Rules {
	t.Helper()
	rules, _ := parse(text)
	none, _ := parse("")
	if err := rules.Accept(TrailOf(trail[:1]), nil, none); err != nil {
		t.Fatal(err)
	}
	return reopened(t, text, rules)
}

func TestWhatEndsAHold(t *testing.T) {
	for name, c := range map[string]struct{ rules, trail, want string }{
		"rotated":         {"||!shop.cards", "> 1 cards a b, > 2 next a b; 2 next a b >; > 3 next a b; 1 cards a b >, 3 next a b > 3 cards a b; 3 cards a b > 3 old a b", ""},
		"copy of a spare": {"||!shop.cards", "> 1 cards a b, > 2 next a b; 2 next a b >; > 3 next a b; 1 cards a b >, 3 next a b > 3 cards a b; > 4 copy a b", ""},
		"swapped back":    {"||!shop.tmp", "> 1 t a, > 2 tmp a; 1 t a > 1 tmp a, 2 tmp a > 2 t a; 2 t a > 2 tmp a, 1 tmp a > 1 t a; 2 tmp a > 2 old a", "t1*"},
		"two renames":     {"shop.t: !e", "> 1 t a b c d e, > 2 u a b c; > 3 next a b c d; 2 u a b c > 2 old a b c; 3 next a b c d > 3 u a b c d", "old3 t4 u4*"},
		"chance pattern":  {"shop.t: !b;shop.t_*: !c", "> 1 t a b, > 2 t_log c d; > 3 t_new a b", "t1 t_log1"},
		"chance where":    {"|shop.t: a = 1;shop.t_*: a > 0", "> 1 t a b, > 2 t_log a c d; > 3 t_new a b", "t2 t_log3"},
		"shards":          {"|shop.eu*: a = 1;shop.am*: a = 2", "> 1 eu a b, > 2 am a b; > 3 eux a b", "am2 eu2 eux2"},
		"renamed column":  {"!d||!shop.tmp;shop.t", "> 1 t a b c d; > 2 tmp a b c x; 1 t a b c d > 1 old a b c d; 2 tmp a b c x > 2 t a b c x", "old3 t3*"},
		"namesake":        {"!b||!shop.tmp;shop.t", "> 1 t a b c, > 2 tmp a x; 1 t a b c >; 2 tmp a x > 2 t a x", "t2*"},
		"only column":     {"!b||!shop.tmp;shop.t", "> 1 t a b, > 2 tmp a x; 1 t a b >; 2 tmp a x > 2 t a x", "t1*"},
		"numbered anew":   {"!c||!shop.tmp;shop.t", "> 1 t a b c=7, > 2 tmp a b x; 1 t a b c=7 >; 2 tmp a b x > 2 t a b x", "t2*"},
		"made anew":       {"!b", "> 1 t a b; 1 t a b >; > 2 t a x", "t2"},
		"converted":       {"!b", "> 1 t a b; 1 t a b >, > 2 t a x=3", "t1"},
	} {
		rules := acceptedAt(t, c.rules, trailOf(c.trail))
		for _, pass := range []string{"stream", "replay"} {
			if got := copyAfter(rules, trailOf(c.trail)); got != c.want {
				t.Errorf("%s: the %s gives %q, want %q", name, pass, got, c.want)
			}
			rules = reopened(t, c.rules, rules)
		}
	}
}

func TestAChangeOfRulesEndsNoHoldInRetrospect(t *testing.T) {
	const text = "||!shop.cards"
	// Table 3 is held back all along. released says whether the new rules ask for it.
	for name, c := range map[string]struct {
		added, trail string
		released     bool
	}{
		"namesake":   {";shop.copy", "> 1 cards a; > 3 copy a; 3 copy a > 3 raw a; > 4 copy a", false},
		"dropped":    {";shop.copy", "> 1 cards a; > 3 copy a; 3 copy a >; > 4 copy a", false},
		"later twin": {"", "> 3 cards a, > 4 twin a; 3 cards a > 3 old a; 3 old a > 3 vault a; 4 twin a > 4 old a", false},
		"swapped":    {";shop.t", "> 1 cards a; > 2 t a; > 3 next a; 2 t a >, 3 next a > 3 t a", true},
	} {
		trail := trailOf(c.trail)
		former := acceptedAt(t, text, trail)
		rules := reopened(t, text+c.added, former)
		if err := rules.Accept(TrailOf(append(trailOf(c.trail), Step{TS: 9})), nil, former); err != nil {
			t.Fatal(err)
		}
		copyAfter(rules, trailOf(c.trail))
		for i, step := range trail {
			for _, table := range present(TrailOf(trail[:i+1])) {
				_, possibly := former.Beside(rules).At(step.TS).Sent(table)
				if is := rules.At(step.TS).Sends(table); table.Id == 3 && (possibly || is != (c.released && i == len(trail)-1)) {
					t.Errorf("%s: at %d the former rules send %s: %v, and the new ones: %v", name, step.TS, table.Name, possibly, is)
				}
			}
		}
	}
}

func TestACopyOfATableThatWasTruncatedInLostHistoryIsHeldBack(t *testing.T) {
	for text, want := range map[string]string{"||!shop.t": "", "shop.t: !b": "t1"} {
		rules := acceptedAt(t, text, trailOf("> 1 t a b"))
		if got := copyAfter(rules, []Step{stepOf(9, "> 2 bak a b, > 3 t a b")}); got != want {
			t.Errorf("under %s, the copy has %q", text, got)
		}
	}
}

func TestATableThatGotAnotherNameAndIDInLostHistoryIsHeldBackWithItsCopies(t *testing.T) {
	for _, text := range []string{"||!shop.t", "shop.t: !b", "|shop.t: a = 1"} {
		rules := acceptedAt(t, text, trailOf("> 1 t a b"))
		if got := copyAfter(rules, []Step{stepOf(9, "> 2 bak a b, > 3 moved a b, > 4 notes a c")}); got != "notes2" {
			t.Errorf("under %s, the copy has %q", text, got)
		}
	}
}

func TestAnExcludedPartitionStaysOutButAnExcludedTableCanBecomeOne(t *testing.T) {
	for text, want := range map[string]string{"||!shop.t": "", "||!shop.t;shop.stage": "stage1", "||!shop.stage": "t1"} {
		trail := trailOf("> 1 t a, > 2 stage a; 1 t a > 1 t a, 2 stage a > 3 stage a")
		for table, id := range map[*fairfeedv1.Table]int64{trail[0].Changes[0].After: 3, trail[1].Changes[0].Before: 3, trail[1].Changes[0].After: 2} {
			table.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: id}}}
		}
		if got := copyAfter(acceptedAt(t, text, trail), trail); got != want {
			t.Errorf("under %s, the copy has %q, want %q", text, got, want)
		}
	}
}

func TestEndlessSwapsDoNotGrowTheLineage(t *testing.T) {
	trail := trailOf("> 1 t a, > 2 tmp a" + strings.Repeat("; 1 t a > 1 tmp a, 2 tmp a > 2 t a; 2 t a > 2 tmp a, 1 tmp a > 1 t a", 500))
	rules := acceptedAt(t, "||!shop.tmp", trail)
	got := copyAfter(rules, trail)
	if stored, err := rules.Lineage(); got != "t1*" || err != nil || len(stored) > 1000 {
		t.Errorf("the copy has %q, and the lineage %d bytes (error: %v)", got, len(stored), err)
	}
}

func TestANewColumnWithAnUndoneOnesIDIsSentButNotOneThatAFlashbackBrings(t *testing.T) {
	const text = "!b*"
	for steps, want := range map[string]string{
		"> 1 t a; 1 t a > 1 t a b; 1 t a b > 1 t a; 1 t a > 1 t a x":                                         "t2",
		"> 1 t a; 1 t a > 1 t a b; 1 t a b > 1 t a; 1 t a > 1 t a x; 1 t a x > 2 t a x":                      "t2",
		"> 1 t a; 1 t a > 1 t a b; 1 t a b > 1 t a; 1 t a > 1 t a x; 1 t a x > 1 t a y; 1 t a y > 1 t a z":   "t2",
		"> 1 t a; 1 t a > 1 t a b; 1 t a b > 1 t a; 1 t a > 1 t a x; 1 t a x > 1 t a b; 1 t a b > 1 t a z":   "t1",
		"> 1 t a; 1 t a > 1 t a b; 1 t a b > 1 t a; 1 t a > 1 t a x; 1 t a x > 1 t a b2; 1 t a b2 > 1 t a x": "t1",
		"> 1 t a b; 1 t a b > 1 t a; 1 t a > 1 t a x":                                                        "t1",
		"> 1 t a b; 1 t a b > 1 t a b c; 1 t a b c > 1 t a b; 1 t a b > 1 t a x=3 y=4":                       "t1",
	} {
		trail := trailOf(steps)
		trail[2].Changes[0].Replaced = true // the flashback
		rules := acceptedAt(t, text, trail)
		rules.Retrace(TrailOf(trail))
		if got := copyAfter(reopened(t, text, rules), []Step{{TS: 9, Changes: listing(present(TrailOf(trail))...).Changes}}); got != want {
			t.Errorf("after %s the copy has %q, want %q", steps, got, want)
		}
	}
}

func TestWhichColumnsATableHasWhenItComesBack(t *testing.T) {
	for name, c := range map[string]struct{ trail, want string }{
		"had the name since": {"> 1 t a b; 1 t a b >; > 2 t a x; 2 t a x >; > 2 t a x", "t2*"},
		"wider":              {"> 1 t a c b; 1 t a c b >; > 2 t a c x; 2 t a c x >; > 2 t a c x", "t3*"},
		"swapped names":      {"> 1 t a b, > 2 u a x; 1 t a b > 1 u a b, 2 u a x > 2 t a x; 2 t a x >; > 2 t a x", "t2* u1"},
		"had it earlier":     {"> 1 t a c x; 1 t a c x >; > 2 t a c b; 2 t a c b >; > 1 t a c x", "t2*"},
		"after a stand-in":   {"> 1 t a c b; 1 t a c b >; > 3 t a c; 3 t a c > 3 u a c; > 2 t a c x", "t2* u2"},
		"older namesake":     {"> 1 u a x, > 2 t a b; 1 u a x >; 2 t a b >; > 1 t a x", "t2*"},
		"late namesake":      {"> 1 t a b; 1 t a b > 1 u a b; 1 u a b > 1 v a b; 1 v a b >; > 2 t a x", "t2*"},
		"may be converted":   {"> 1 t a b; 1 t a b >; > 1 t a x=3", "t1*"},
	} {
		for stored := 1; stored < len(trailOf(c.trail)); stored++ {
			trail := trailOf(c.trail)
			trail[len(trail)-1].Changes[0].Snapshot = true
			rules := acceptedAt(t, "!b*", trail)
			rules.Retrace(TrailOf(trail[:stored]))
			resumed := Step{TS: trail[stored-1].TS, Changes: listing(present(TrailOf(trail[:stored]))...).Changes}
			if got := copyAfter(reopened(t, "!b*", rules), append([]Step{resumed}, trail[stored:]...)); got != c.want {
				t.Errorf("%s, resumed after step %d: the copy has %q, want %q", name, stored, got, c.want)
			}
		}
	}
}
