package filter

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// name is one side of a rule.
type name struct {
	expression string
	// plain is set if nothing else matches.
	plain string
}

var (
	slashed = regexp.MustCompile(`^/((?s:\\.|[^\\/])+)/`)
	quoted  = regexp.MustCompile("^(?:\"(?:\"\"|[^\"])+\"|`(?:``|[^`])+`)")
	class   = regexp.MustCompile(`^\[(!?)((?:\\[^0-9a-zA-Z]|[^\\\]])+)\]`)
)

func cutName(text string) (_ name, rest string, _ error) {
	switch {
	case text == "" || text[0] == '.':
		return name{}, "", errors.New("a name is empty: write * for any")
	case text[0] == '/':
		match := slashed.FindStringSubmatch(text)
		if match == nil {
			return name{}, "", errors.New("a regular expression is empty, or lacks its closing /")
		}
		return name{expression: match[1]}, text[len(match[0]):], nil
	case text[0] == '"' || text[0] == '`':
		match, quote := quoted.FindString(text), text[:1]
		if match == "" {
			return name{}, "", fmt.Errorf("a name is empty, or lacks its closing %s", quote)
		}
		plain := strings.ReplaceAll(match[1:len(match)-1], quote+quote, quote)
		return name{"^" + regexp.QuoteMeta(plain) + "$", plain}, text[len(match):], nil
	}
	return cutWildcards(text)
}

func cutWildcards(text string) (_ name, rest string, _ error) {
	var expression, plain strings.Builder
	wild := false
	for text != "" && text[0] != '.' {
		r, size := utf8.DecodeRuneInString(text)
		var literal, wildcard string
		switch {
		case r == '*':
			wildcard = ".*"
		case r == '?':
			wildcard = "."
		case r == '[':
			match := class.FindStringSubmatch(text)
			if match == nil {
				return name{}, "", errors.New("[ must begin a set of characters, as in [a-z] or [!0-9]")
			}
			wildcard, size = classExpression(match[1] != "", match[2]), len(match[0])
		case r == '\\':
			escaped, n := utf8.DecodeRuneInString(text[1:])
			if n == 0 || isAlphanumeric(escaped) {
				return name{}, "", errors.New(`\ must be followed by punctuation`)
			}
			literal, size = string(escaped), 1+n
		case isPlain(r):
			literal = string(r)
		default:
			return name{}, "", fmt.Errorf(`if the name has %+q, put \ before that, or quote the name`, r)
		}
		expression.WriteString(wildcard + regexp.QuoteMeta(literal))
		plain.WriteString(literal)
		text, wild = text[size:], wild || wildcard != ""
	}
	if wild {
		plain.Reset()
	}
	return name{"^" + expression.String() + "$", plain.String()}, text, nil
}

// classExpression keeps only "-" special, where a regular expression would also read "^" and "[:alpha:]".
func classExpression(negated bool, members string) string {
	expression, escaped := []byte("["), false
	if negated {
		expression = append(expression, '^')
	}
	for _, r := range members {
		switch {
		case r == '\\' && !escaped:
			escaped = true
		case r == '-' && !escaped:
			expression = append(expression, '-')
		default:
			expression, escaped = fmt.Appendf(expression, `\x{%x}`, r), false
		}
	}
	return string(expression) + "]"
}

func isAlphanumeric(r rune) bool {
	return r < utf8.RuneSelf && (unicode.IsLetter(r) || unicode.IsDigit(r))
}

// isPlain leaves out the invisible characters and curly quotes that pasting adds, with which a rule would match nothing.
func isPlain(r rune) bool {
	return isAlphanumeric(r) || r == '$' || r == '_' || r >= utf8.RuneSelf && unicode.IsPrint(r) && !unicode.Is(unicode.Quotation_Mark, r)
}

// Quote returns a name as a rule must have it.
func Quote(name string) string {
	if strings.ContainsFunc(name, func(r rune) bool { return r >= utf8.RuneSelf || !isPlain(r) }) {
		return "`" + strings.ReplaceAll(name, "`", "``") + "`"
	}
	return name
}
