package filter

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Advice ends the refusal of a rule that matches no table.
const Advice = "for a table that is yet to come, end its name with *, and its database's too if that does not exist, as in test*.*"

// Names is some tables that exist, and those that rules spell out.
type Names struct {
	// tables is by database, in lower case.
	tables map[string]map[string]bool
}

// NewNames begins with the databases and tables that valid rules accept by name. A name that is spelt alike twice is no slip.
func NewNames(rules []string) *Names {
	n := &Names{make(map[string]map[string]bool)}
	for _, text := range rules {
		if database, table, excludes, ok := split(text); ok && !excludes && database.Plain != "" {
			n.Add(database.Plain, table.Plain)
		}
	}
	return n
}

// Add takes one more table.
func (n *Names) Add(database, table string) {
	if n.tables[Fold(database)] == nil {
		n.tables[Fold(database)] = make(map[string]bool)
	}
	n.tables[Fold(database)][Fold(table)] = true
}

// MayCome reports whether the patterns match one of the tables, but for the names that a * marks as yet to come.
func (n *Names) MayCome(database, table Pattern) bool {
	if !table.IsOpen() {
		return n.has(database, table)
	}
	return database.IsOpen() || slices.ContainsFunc(slices.Collect(maps.Keys(n.tables)), database.Matches)
}

func (n *Names) has(database, table Pattern) bool {
	for name, tables := range n.tables {
		if database.Matches(name) && (table.Plain != "" && tables[table.Plain] || table.Plain == "" && hasMatch(tables, table)) {
			return true
		}
	}
	return false
}

func hasMatch(names map[string]bool, pattern Pattern) bool {
	for name := range names {
		if pattern.Matches(name) {
			return true
		}
	}
	return false
}

// NewExclusions returns those of valid rules that leave tables out, and that former has with no sign or any.
func NewExclusions(rules, former []string) (exclusions []string) {
	known := make(map[string]bool)
	for _, text := range former {
		names, _ := cutSign(text)
		known[names] = true
	}
	for _, text := range rules {
		if names, excludes := cutSign(text); excludes && !known[names] {
			exclusions = append(exclusions, strings.TrimSpace(text))
		}
	}
	return exclusions
}

// CheckExclusions refuses one that matches no table, since the table that was meant would be sent.
func (n *Names) CheckExclusions(exclusions []string) error {
	for _, text := range exclusions {
		if database, table, _, ok := split(text); ok && !isSystem(database.Plain) && !n.MayCome(database, table) {
			return fmt.Errorf("the rule %.100q leaves out no table, since none has that name; %s", text, Advice)
		}
	}
	return nil
}

// CheckOrder refuses valid rules in which a later one accepts all that a "!" rule leaves out, unless that was so in former too.
func CheckOrder(rules, former []string) error {
	wasVoid := voidExclusions(former)
	void := voidExclusions(rules)
	for _, exclusion := range rules {
		if later := void[exclusion]; later != "" && wasVoid[exclusion] == "" {
			return errVoid(exclusion, fmt.Sprintf("the later rule %.100q accepts", later))
		}
	}
	return nil
}

// CheckDecided refuses a "!" rule that matches some of n's tables, and none of those that no later pattern accepts.
func (n *Names) CheckDecided(exclusions []string, decided *Names) error {
	for _, text := range exclusions {
		if database, table, _, ok := split(text); ok && bars(text) && n.has(database, table) && !decided.has(database, table) {
			return errVoid(text, "some later rule accepts")
		}
	}
	return nil
}

func errVoid(exclusion, later string) error {
	return fmt.Errorf("the rule %.100q would leave out no table, since %s them all; put it after that, or take it out: "+
		"a change does so with --add-table and the same pattern", exclusion, later)
}

// voidExclusions has for each such "!" rule the later one that covers it.
func voidExclusions(rules []string) map[string]string {
	void, patterns, plain := make(map[string]string), make(map[string][2]Pattern), make(map[[2]string]string)
	for _, text := range slices.Backward(rules) {
		switch database, table, excludes, ok := split(text); {
		case !ok:
		case !excludes && database.Plain != "" && table.Plain != "":
			plain[[2]string{database.Plain, table.Plain}] = text
		case !excludes:
			patterns[text] = [2]Pattern{database, table}
		case bars(text):
			later := plain[[2]string{database.Plain, table.Plain}]
			for other, names := range patterns {
				if names[0].Covers(database) && names[1].Covers(table) {
					later = max(later, other)
				}
			}
			if later != "" {
				void[text] = later
			}
		}
	}
	return void
}

// CheckRoutes refuses a valid route that matches no table, since the table that was meant would keep its name.
func (n *Names) CheckRoutes(routes []string) error {
	for _, text := range routes {
		from, _ := cutLast(text, "=")
		if database, table, _, ok := split(strings.TrimSpace(from)); ok && !n.MayCome(database, table) {
			return fmt.Errorf("the route %.100q names no table that is followed; %s", text, Advice)
		}
	}
	return nil
}

// literal matches what a rule has quoted or escaped.
var literal = regexp.MustCompile(`\\.|/(?:\\.|[^\\/])+/|"[^"]*"|` + "`[^`]*`")

// CheckMarks refuses a rule for tables or columns that former lacks, if it has another form of a mark such as "!".
// That would be read as part of a name, and what it was to leave out would be sent.
func CheckMarks(rules, former []string) error {
	known := make(map[string]bool)
	for _, text := range former {
		known[text] = true
	}
	for _, text := range rules {
		if known[text] || strings.HasPrefix(strings.TrimSpace(text), "#") {
			continue
		}
		for _, r := range literal.ReplaceAllString(text, "") {
			if r >= utf8.RuneSelf && strings.ContainsAny(norm.NFKC.String(string(r)), "!*?,.:;@¡❗❕ǃ、،。") {
				return fmt.Errorf(`the rule %.100q has %#U: write its marks in ASCII, or if a name has that one, put \ before it`, text, r)
			}
		}
	}
	return nil
}

// split is not ok for a comment, nor for a rule that Parse refuses.
func split(text string) (database, table Pattern, excludes, ok bool) {
	text, excludes = cutSign(text)
	database, table, rest, err := CutTable(text + ":")
	return database, table, excludes, err == nil && rest == ""
}
