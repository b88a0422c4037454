package condition

import (
	"encoding/hex"
	"regexp"
	"strings"
)

type tokenKind int

const (
	end tokenKind = iota
	// A word is a keyword or a column, and a name is a column in backticks.
	word
	name
	number
	text
	hexadecimal
	symbol
	null
	unknown
)

type token struct {
	kind  tokenKind
	value string
}

const numberSyntax = `[-+]?(?:\d{1,100}(?:\.\d{0,100})?|\.\d{1,100})(?:[eE][-+]?\d{1,3})?`

var lexemes = []struct {
	kind    tokenKind
	pattern *regexp.Regexp
	value   func(string) string
}{
	{hexadecimal, regexp.MustCompile(`^(?:0x(?:[[:xdigit:]]{2})+\b|[xX]'(?:[[:xdigit:]]{2})*')`), unhex},
	{number, regexp.MustCompile(`^` + numberSyntax), strings.Clone},
	{word, regexp.MustCompile(`^[\pL_$][\pL\pM\pN_$]*`), strings.Clone},
	{name, regexp.MustCompile("^`(?:``|[^`])+`"), func(s string) string { return strings.ReplaceAll(s[1:len(s)-1], "``", "`") }},
	{text, regexp.MustCompile(`^(?s:'(?:''|\\.|[^'\\])*'|"(?:""|\\.|[^"\\])*")`), unquote},
	{symbol, regexp.MustCompile(`^(?:<=>|<>|!=|<=|>=|[=<>(),])`), strings.Clone},
}

// cutToken takes source with no space at its start.
func cutToken(source string) (_ token, rest string) {
	if source == "" {
		return token{}, ""
	}
	for _, lexeme := range lexemes {
		if match := lexeme.pattern.FindString(source); match != "" {
			return token{lexeme.kind, lexeme.value(match)}, source[len(match):]
		}
	}
	return token{kind: unknown}, source
}

func unhex(literal string) string {
	decoded, _ := hex.DecodeString(strings.TrimSuffix(literal[2:], "'"))
	return string(decoded)
}

// escapes has what a backslash makes of a character, unless that is the character itself.
var escapes = map[byte]string{'0': "\x00", 'b': "\b", 'n': "\n", 'r': "\r", 't': "\t", 'Z': "\x1a", '%': `\%`, '_': `\_`}

func unquote(literal string) string {
	var out []byte
	for i := 1; i < len(literal)-1; i++ {
		c := literal[i]
		if c == '\\' || c == literal[0] {
			i++
		}
		if escaped, special := escapes[literal[i]]; c == '\\' && special {
			out = append(out, escaped...)
		} else {
			out = append(out, literal[i])
		}
	}
	return string(out)
}
