package filter

import (
	"fmt"
	"regexp"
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
	for name, tables := range n.tables {
		if !database.Matches(name) {
			continue
		}
		if table.IsOpen() || table.Plain != "" && tables[table.Plain] {
			return true
		}
		for name := range tables {
			if table.Plain != "" {
				break
			} else if table.Matches(name) {
				return true
			}
		}
	}
	return database.IsOpen() && table.IsOpen()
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
