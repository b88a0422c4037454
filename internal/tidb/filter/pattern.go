package filter

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
)

// Pattern matches the names of databases, tables or columns, as one side of a rule does.
type Pattern struct {
	// Plain is set, in lower case, if nothing else matches.
	Plain      string
	expression *regexp.Regexp
	text       string
}

// String is the same for patterns that are written alike.
func (p Pattern) String() string { return cmp.Or(p.Plain, p.text) }

// IsOpen reports whether it ends in a wildcard for any characters, and so may name what is yet to come.
func (p Pattern) IsOpen() bool {
	return p.Plain == "" && (p.expression == nil || strings.HasSuffix(strings.TrimSuffix(p.expression.String(), "$"), ".*"))
}

// Matches ignores case. The zero Pattern matches every name.
func (p Pattern) Matches(name string) bool {
	if p.Plain != "" {
		return p.Plain == Fold(name)
	}
	return p.expression == nil || p.expression.MatchString(name)
}

// patternSyntax only finds where a pattern ends.
const patternSyntax = `(/(?:\\.|[^\\/])+/|"(?:""|[^"])+"|` + "`(?:``|[^`])+`" + `|(?:\\.|\[[^\]]+\]|[^\s.,:'"=<>(` + "`])+)"

var (
	leadingPattern = regexp.MustCompile(`^\s*` + patternSyntax + `\s*`)
	leadingTable   = regexp.MustCompile(`^\s*` + patternSyntax + `\.` + patternSyntax + `\s*:`)
)

// CutPattern reads the pattern that text begins with, and any space around it.
func CutPattern(text string) (p Pattern, rest string, _ error) {
	match := leadingPattern.FindStringSubmatch(text)
	if match == nil {
		return p, "", fmt.Errorf("expected a name at %.30q", strings.TrimSpace(text))
	}
	parsed, _, err := cutName(match[1])
	if p.Plain = Fold(parsed.plain); err == nil && p.Plain == "" {
		p.text = match[1]
		p.expression, err = regexp.Compile("(?is)" + parsed.expression)
	}
	return p, text[len(match[0]):], err
}

// CutTable reads the "DATABASE.TABLE:" that text may begin with. If there is none, the patterns match every table.
func CutTable(text string) (database, table Pattern, rest string, err error) {
	match := leadingTable.FindStringSubmatch(text)
	if match == nil {
		return database, table, text, nil
	}
	if database, _, err = CutPattern(match[1]); err == nil {
		table, _, err = CutPattern(match[2])
	}
	return database, table, text[len(match[0]):], err
}
