package filter

import (
	"slices"
	"strings"
)

// withholds reports whether a rule leaves out tables by their very name, in whichever databases. Others only pick among names.
func withholds(text string) bool {
	if !strings.HasPrefix(strings.TrimSpace(text), "!") {
		return false
	}
	_, table, _, ok := split(text)
	return ok && table.Plain != ""
}

// Withholds reports whether rules leave out a table by its very name, and have a wildcard that could accept it under another.
func Withholds(rules []string) bool {
	return slices.ContainsFunc(rules, withholds) && slices.ContainsFunc(rules, func(text string) bool {
		database, table, excludes, ok := split(text)
		return ok && !excludes && (database.Plain == "" || table.Plain == "")
	})
}

// Watched returns rules that also accept the tables which these withhold.
func Watched(rules []string) []string {
	if !Withholds(rules) {
		return rules
	}
	var others, reversed []string
	for _, text := range rules {
		if withholds(text) {
			reversed = append(reversed, strings.TrimSpace(text)[1:])
		} else {
			others = append(others, text)
		}
	}
	return append(others, reversed...)
}

// Spells reports whether a rule accepts a table with no wildcard.
func (f *Filter) Spells(database, table string) bool {
	return f.plain[[2]string{Fold(database), Fold(table)}].accepts
}
