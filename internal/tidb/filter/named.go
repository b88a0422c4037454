package filter

import (
	"slices"
	"strings"
)

// cutSign takes off a rule's "!" or "-". Both leave tables out, and differ only in whether the rule withholds.
func cutSign(text string) (names string, excludes bool) {
	if text = strings.TrimSpace(text); strings.HasPrefix(text, "!") || strings.HasPrefix(text, "-") {
		return text[1:], true
	}
	return text, false
}

// Excludes reports whether a rule leaves tables out.
func Excludes(text string) bool {
	_, excludes := cutSign(text)
	return excludes
}

// Subtraction returns the rule that leaves out what another picks, and withholds nothing.
func Subtraction(text string) string { return "-" + text }

func bars(text string) bool { return strings.HasPrefix(strings.TrimSpace(text), "!") }

// Barred returns rules that accept the tables of the "!" rules among these.
func Barred(rules []string) []string {
	return Reversed(slices.DeleteFunc(slices.Clone(rules), func(text string) bool { return !bars(text) }))
}

// BarredByName is Barred for the rules that name tables in full, in whichever databases.
func BarredByName(rules []string) []string {
	return slices.DeleteFunc(Barred(rules), func(text string) bool {
		_, table, _, ok := split(text)
		return !ok || table.Plain == ""
	})
}

// Reversed returns rules that accept the tables which some exclusions leave out.
func Reversed(exclusions []string) (reversed []string) {
	for _, text := range exclusions {
		names, _ := cutSign(text)
		reversed = append(reversed, names)
	}
	return reversed
}

// Spells reports whether a rule accepts a table with no wildcard.
func (f *Filter) Spells(database, table string) bool {
	return f.plain[[2]string{Fold(database), Fold(table)}].accepts
}

// Mentions reports whether any rule matches a table.
func (f *Filter) Mentions(database, table string) bool { return f.verdict(database, table).number > 0 }

// Accepted returns the names in those of valid rules that accept tables.
func Accepted(rules []string) (all [][2]Pattern) {
	for _, text := range rules {
		if database, table, excludes, ok := split(text); ok && !excludes {
			all = append(all, [2]Pattern{database, table})
		}
	}
	return all
}

// IsAny reports whether p is "*", or the zero Pattern.
func (p Pattern) IsAny() bool { return p == Pattern{} || p.text == "*" }

// Covers reports whether p matches all that other does, as far as their spelling shows.
func (p Pattern) Covers(other Pattern) bool {
	return p.IsAny() || p.String() == other.String() || other.Plain != "" && p.Matches(other.Plain)
}

// Union returns rules that accept at least what either of two valid lists does.
func Union(a, b []string) []string {
	accepting := slices.DeleteFunc(slices.Concat(a, b), Excludes)
	slices.Sort(accepting)
	return slices.Compact(accepting)
}

// EveryTable accepts all but TiDB's own.
var EveryTable = []string{"*.*"}

// IsEveryTable reports whether a rule is the one of EveryTable.
func IsEveryTable(text string) bool { return strings.TrimSpace(text) == EveryTable[0] }
