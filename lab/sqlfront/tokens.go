package sqlfront

import (
	"regexp"
	"slices"
	"strings"
)

// tokens is SQL that MySQL has accepted, cut into words, quoted texts and signs. The replica says what
// a statement led to, so only its names are needed here, and those take no grammar.
type tokens []string

const (
	// What is inside /*!80000 and TiDB's /*T![feature] counts as SQL.
	skipped = `\s+|/\*!\d*|/\*T!(?:\[[^\]]*\])?|\*/|/\*.*?\*/|(?:#|--[ \t])[^\n]*|--\n`
	plain   = "`(?:[^`]|``)*`" + `|[\w$\x{80}-\x{10ffff}]+|.`
)

var (
	withEscapes    = regexp.MustCompile(`(?s)` + skipped + `|('(?:[^'\\]|\\.|'')*'|"(?:[^"\\]|\\.|"")*"|` + plain + `)`)
	withoutEscapes = regexp.MustCompile(`(?s)` + skipped + `|('(?:[^']|'')*'|"(?:[^"]|"")*"|` + plain + `)`)
)

func tokenize(sql string, backslashEscapes bool) (t tokens) {
	pattern := withoutEscapes
	if backslashEscapes {
		pattern = withEscapes
	}
	for _, match := range pattern.FindAllStringSubmatch(sql, -1) {
		if match[1] != "" {
			t = append(t, match[1])
		}
	}
	return t
}

func (t *tokens) startsWith(words ...string) bool {
	return len(*t) >= len(words) && slices.EqualFunc((*t)[:len(words)], words, strings.EqualFold)
}

// take removes the words, if they come next.
func (t *tokens) take(words ...string) bool {
	found := t.startsWith(words...)
	if found {
		*t = (*t)[len(words):]
	}
	return found
}

// skipPast removes the words and all before them, if they come at all.
func (t *tokens) skipPast(words ...string) bool {
	for rest := *t; len(rest) > 0; rest = rest[1:] {
		if rest.take(words...) {
			*t = rest
			return true
		}
	}
	return false
}

func (t tokens) has(words ...string) bool { return t.skipPast(words...) }

// next removes a name, and returns it without its quotes.
func (t *tokens) next() string {
	if len(*t) == 0 {
		return ""
	}
	word := (*t)[0]
	*t = (*t)[1:]
	if mark := word[:1]; len(word) > 1 && (mark == "`" || mark == `"`) {
		return strings.ReplaceAll(word[1:len(word)-1], mark+mark, mark)
	}
	return word
}

// table removes a table's name, which is in that database unless it says otherwise.
func (t *tokens) table(database string) name {
	first := t.next()
	if t.take(".") {
		return name{first, t.next()}
	}
	return name{database, first}
}

var nesting = map[string]int{"(": 1, ")": -1}

// group removes the parentheses that come next, and returns what they hold.
func (t *tokens) group() (inside tokens) {
	depth := 0
	for i, token := range *t {
		if depth += nesting[token]; depth == 0 {
			inside, *t = (*t)[1:i], (*t)[i+1:]
			break
		}
	}
	return inside
}

// split cuts at each comma outside parentheses.
func (t tokens) split() (items []tokens) {
	depth, start := 0, 0
	for i, token := range t {
		if depth += nesting[token]; depth == 0 && token == "," {
			items, start = append(items, t[start:i]), i+1
		}
	}
	if start < len(t) {
		items = append(items, t[start:])
	}
	return items
}

// spellEach returns the constants of a list.
func (t tokens) spellEach() (texts []string) {
	for _, item := range t.split() {
		texts = append(texts, strings.Join(item, ""))
	}
	return texts
}

// name is a table's.
type name struct{ database, table string }

func (n name) String() string { return quote(n.database) + "." + quote(n.table) }

func quote(s string) string { return "`" + strings.ReplaceAll(s, "`", "``") + "`" }
