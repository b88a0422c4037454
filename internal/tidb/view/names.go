package view

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// tableName is a database's name and a table's, in lower case, with a zero byte between them.
type tableName = string

func joinName(database, table string) tableName { return filter.Fold(database + "\x00" + table) }

func nameOf(table *fairfeedv1.Table) tableName { return joinName(table.Database, table.Name) }

func splitName(name tableName) (database, table string) {
	database, table, _ = strings.Cut(name, "\x00")
	return database, table
}

// spell returns a name as a rule would have it.
func spell(name tableName) string {
	database, table := splitName(name)
	return filter.Quote(database) + "." + filter.Quote(table)
}

// tableFlag returns a flag that names a table, as a shell takes it.
func tableFlag(option string, name tableName) string {
	return option + " '" + strings.ReplaceAll(spell(name), "'", `'\''`) + "'"
}

// The tables of pt-online-schema-change (_t_new, _t_old, or either cut to 64 characters) and of gh-ost (the others).
var (
	toolsEnds = []string{"_new", "_old", "_gho", "_ghc", "_ghk", "_del"}
	shadow    = regexp.MustCompile(`_(new|gho)$`)
	leftover  = regexp.MustCompile(`\x00_(?s:.+)_(old|del)$`)
	timestamp = regexp.MustCompile(`_\d{14}(_del)$`) // gh-ost --timestamp-old-table
)

func isToolsTable(name tableName) bool {
	_, rest, isMarked := strings.Cut(name, "\x00_")
	return isMarked && (utf8.RuneCountInString(rest) == 63 || slices.Contains(toolsEnds, rest[max(len(rest)-4, 0):]))
}

// standsFor reports whether a name is of some kind that a tool uses, for that table.
func standsFor(name, original tableName, kind *regexp.Regexp) bool {
	return isToolsTable(name) && kind.MatchString(name) && findOriginal(name, func(other tableName) bool { return other == original }) != ""
}

// originalOf returns the table for which a tool would use that name, or "". A name that a rule has is no tool's.
func (r *Rules) originalOf(name tableName) tableName {
	if !isToolsTable(name) || r.excludesByName(name) || len(r.plain[name]) > 0 {
		return ""
	}
	fits := func(original tableName) bool {
		// Where a wildcard sends a tool's tables, they must wait with their original.
		entry := r.list.byName[original]
		return r.allows(original, entry) || !r.withholds && entry.GetWaits() != ""
	}
	// A wildcard also admits names that no table has.
	isKnown := func(original tableName) bool {
		return (r.list.byName[original].GetListed() || len(r.plain[original]) > 0) && fits(original)
	}
	hasRules := func(original tableName) bool { return !within(r.named(original), r.named(name)) && fits(original) }
	for _, test := range []func(tableName) bool{isKnown, hasRules, fits} {
		if original := findOriginal(name, test); original != "" {
			return original
		}
	}
	return ""
}

// findOriginal takes the name of a tool's table, and returns the first that it may stand for and that fits, or "".
func findOriginal(name tableName, fits func(tableName) bool) tableName {
	database, table := splitName(name)
	// pt-online-schema-change adds underscores until it has a free name.
	for rest, more := strings.CutPrefix(table[:strings.LastIndex(table, "_")], "_"); more; rest, more = strings.CutPrefix(rest, "_") {
		if original := joinName(database, rest); fits(original) {
			return original
		}
	}
	if plain := timestamp.ReplaceAllString(name, "$1"); plain != name {
		return findOriginal(plain, fits)
	}
	return ""
}
