package filter

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestMatches(t *testing.T) {
	// Rules and tables are separated by ";", and a table's two names by "|".
	for _, c := range []struct{ rules, accepted, rejected string }{
		{"shop.order*;!shop.orders_tmp", "shop|order;SHOP|Orders", "shop|Orders_tmp;shop|reorder;workshop|orders"},
		{"!shop.a;shop.*", "shop|a", "other|a"},
		{"a.b;!*.b;c.b;!c.b;C.B", "c|b", "a|b"},
		{"*.*;mysql.user", "a|b\nc", "mysql|user;INFORMATION_SCHEMA|tables"},
		{"d[0-9].t[!a-c]?", "d1|tdé", "dx|tdd;d1|tBd;d1|td"},
		{`d.[^\]];d.[[:a]`, "d|^;d|];d|:", "d|b"},
		{`a\.b.c\*`, "a.b|c*", "a.b|cd;axb|c*"},
		{"`a.``b`.\"c \"\"*\"", "a.`b|c \"*", "a.`b|c \"d"},
		{`/^d\d{2,}$/./a\/b/`, "d12|xa/by", "d1|a/b"},
		{" ;# comment;  é.Ü\r", "É|ü", "e|u"},
	} {
		f, err := Parse(strings.Split(c.rules, ";"))
		if err != nil {
			t.Fatal(err)
		}
		for want, tables := range map[bool]string{true: c.accepted, false: c.rejected} {
			for names := range strings.SplitSeq(tables, ";") {
				if database, table, _ := strings.Cut(names, "|"); f.Matches(database, table) != want {
					t.Errorf("%s: want %v for %q", c.rules, want, names)
				}
			}
		}
	}
}

func TestBadRulesAreRefused(t *testing.T) {
	for rule, want := range map[string]string{
		"orders": "DATABASE.TABLE", "a.b.c": `".c" follows`, "a.": "empty", ".b": "empty", "!a.b": "begin with *.*", "": "no rule",
		"a.b,c.d": "','", "my-db.t": "'-'", "a.b # note": "' '", "a.b%": "'%'", "a.b\u200b": `\u200b`, "“a.b”": `\u201c`, "a.\xff": "UTF-8",
		"`a.b": "closing `", `"a"b.c`: "DATABASE.TABLE", "/a.b": "closing /", "/(/.b": "regexp", "a.[z-a]": "range", "a.[b": "set of characters",
		`a.b\`: "punctuation", `a.\n`: "punctuation", "a." + strings.Repeat("b", MaxRuleBytes): "limit",
	} {
		if _, err := Parse([]string{rule}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: got %v, want %q", rule, err, want)
		}
	}
	if _, err := Parse(slices.Repeat([]string{"a.*"}, MaxPatterns+1)); err == nil || !strings.Contains(err.Error(), fmt.Sprint(MaxPatterns)) {
		t.Errorf("too many patterns gave %v", err)
	}
}

func TestTheDatabasesOfTiDBsToolsAreNeverFollowed(t *testing.T) {
	for _, database := range []string{"__TiDB_BR_Temporary_mysql", "__TiDB_BR_Temporary_Snapshot_Restore_Checkpoint_7", "lightning_task_info", "tidb_cdc"} {
		if f, err := Parse([]string{"*.*", database + ".user"}); err != nil || f.Matches(database, "user") {
			t.Errorf("%s is followed, or else: %v", database, err)
		}
	}
}

func TestRulesThatWouldCompileToGigabytesAreRefused(t *testing.T) {
	for rule, fits := range map[string]bool{
		`shop./^tenant1_\pL{1,64}$/`: false, "shop./" + strings.Repeat("x{1000}", 35) + "/: id": false,
		`shop./^tenant1_\pL+$/`: true, `shop./^t\d{1,64}$/`: true, `path = '/\pL{1,64}/'`: true,
	} {
		if err := CheckSize(nil, slices.Repeat([]string{rule}, MaxPatterns)); fits != (err == nil) {
			t.Errorf("%.40s: got %v", rule, err)
		}
	}
}

func TestASubtractionWithholdsNothingAndEndsNoExclusion(t *testing.T) {
	rules := Append([]string{"shop.*", "!shop.cards", "shop.old"}, []string{Subtraction("shop.old"), Subtraction("shop.tmp*"), Subtraction("shop.cards")})
	f, err := Parse(rules)
	if got := strings.Join(rules, " "); err != nil || got != "shop.* -shop.old -shop.tmp* !shop.cards" || f.Matches("shop", "old") {
		t.Errorf("the rules are %s (error: %v)", got, err)
	}
	if withheld := Barred(rules); len(withheld) != 1 || withheld[0] != "shop.cards" {
		t.Errorf("they withhold %q", withheld)
	}
}

func TestOneCommandEndsAnExclusionAndSubtractsItsTable(t *testing.T) {
	if rules := Append([]string{"shop.*", "!shop.old"}, []string{"shop.old", Subtraction("shop.old")}); len(Barred(rules)) > 0 {
		t.Errorf("the rules are %q", rules)
	}
}
