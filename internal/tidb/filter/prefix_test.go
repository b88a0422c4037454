package filter

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// The oracle is the rule's own regular expression, which Matches tries only on the names that begin rightly.
func TestAPrefixMissesNoTableOfItsRule(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 63))
	draw := func(parts ...string) (text string) {
		for range 1 + random.IntN(3) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	letters := []string{"s", "S", "ſ", "k", "\u212a", "i", "İ", "ı", "ς", "Σ", "_"}
	side := func() string {
		if random.IntN(4) == 0 {
			return "/" + draw("^", "^", "s", "K", "i", "|", "s?", "k*", "$", "(?-i)", "(?m)", "ſ") + "/"
		}
		return draw(append(letters, "*", "*", "?", "[ks]")...)
	}
	matched := 0
	for range 5000 {
		text := side() + "." + side()
		f, err := Parse([]string{text})
		if err != nil {
			continue
		}
		database, table, _, _ := split(text)
		for range 50 {
			d, n := draw(letters...), draw(letters...)
			want := database.Matches(d) && table.Matches(n)
			if len(f.patterns) > 0 {
				want = f.patterns[0].database.MatchString(d) && f.patterns[0].table.MatchString(n)
			}
			keys := Keys(d, n)
			finds := func(prefix string) bool {
				return strings.HasPrefix(keys[0], prefix) || strings.HasPrefix(keys[1], prefix)
			}
			if f.Matches(d, n) != want || want && !finds(f.Prefixes()[0]) || database.Matches(d) && table.Matches(n) && !finds(Prefix(database, table)) {
				t.Fatalf("%q, with the prefixes %q, is wrong about %q.%q", text, f.Prefixes(), d, n)
			}
			if want {
				matched++
			}
		}
	}
	if matched < 1000 {
		t.Errorf("only %d tables matched", matched)
	}
}

func TestAPrefixLeavesOutMostOtherTables(t *testing.T) {
	for text, want := range map[string]string{
		"Shop.orders": "dshop|orders|", "shop.*": "dshop|", "shop.t_1[0-9]": "dshop|t_1", "tenant_7*.*": "dtenant_7",
		"*.orders": "torders|", "*.log_*": "tlog_", "/^eu_[0-9]+$/.*": "deu_", "*.*": "d",
	} {
		f, err := Parse([]string{text, "!shop.cards"})
		if want = strings.ReplaceAll(want, "|", nameEnd); err != nil || !slices.Equal(f.Prefixes(), []string{want}) {
			t.Errorf("%s has %q (%v), want %q", text, f.Prefixes(), err, want)
		}
	}
}
