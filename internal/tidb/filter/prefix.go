package filter

import (
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A table has two keys, of which one begins with its database and the other with its own name. Among tables that are sorted
// by both, a rule finds its own by their prefix, unless both of its names begin with a wildcard.
const byDatabase, byTable, nameEnd = "d", "t", "\x00"

// Keys returns a table's.
func Keys(database, table string) [2]string {
	database, table = sortable(database)+nameEnd, sortable(table)+nameEnd
	return [2]string{byDatabase + database + table, byTable + table + database}
}

const (
	// EveryKey is a prefix of one key of every table.
	EveryKey = byDatabase
	// UnderscoredKey is that for every table whose name begins with "_".
	UnderscoredKey = byTable + "_"
)

// sortable is the same for names that Fold takes for one, and for an ASCII letter and all that a pattern takes for it.
func sortable(name string) string {
	return strings.Map(func(r rune) rune { return unicode.ToLower(unicode.ToUpper(unicode.ToLower(r))) }, name)
}

// Prefix returns what one key of each table begins with that the patterns match.
func Prefix(database, table Pattern) string { return prefix(database.beginning(), table.beginning()) }

func prefix(database, table string) string {
	switch {
	case strings.HasSuffix(database, nameEnd):
		return byDatabase + database + table
	case strings.HasSuffix(table, nameEnd):
		return byTable + table + database
	case len(table) > len(database):
		return byTable + table
	}
	return byDatabase + database
}

func (p Pattern) beginning() string { return beginning(p.Plain, p.expression) }

// beginning returns what each matching name begins with in a key.
func beginning(plain string, expression *regexp.Regexp) string {
	if plain != "" {
		return sortable(plain) + nameEnd
	} else if expression == nil {
		return ""
	}
	parsed, _ := syntax.Parse(expression.String(), syntax.Perl) // It has compiled.
	if parsed.Op != syntax.OpConcat || parsed.Sub[0].Op != syntax.OpBeginText || parsed.Sub[1].Op != syntax.OpLiteral {
		return ""
	}
	literal := string(parsed.Sub[1].Rune)
	if end := strings.IndexFunc(literal, func(r rune) bool { return r >= utf8.RuneSelf }); end >= 0 {
		literal = literal[:end]
	}
	return sortable(literal)
}

// Prefixes returns a Prefix for each rule that accepts tables.
func (f *Filter) Prefixes() (prefixes []string) {
	for names, v := range f.plain {
		if v.accepts {
			prefixes = append(prefixes, Keys(names[0], names[1])[0])
		}
	}
	for _, r := range f.patterns {
		if r.accepts {
			prefixes = append(prefixes, prefix(r.beginnings[0], r.beginnings[1]))
		}
	}
	return prefixes
}
