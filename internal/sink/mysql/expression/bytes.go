package expression

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// TiDB's latin1 keeps the bytes that a client sent, in UTF-8 or not, and a replica's keeps the characters. A few functions see the difference.
var (
	ofBytes     = regexp.MustCompile(NameOrString.String() + `|(?i)\b(md5|sha[12]?|hex|crc32|to_base64|ascii|ord|(octet_|bit_)?length)\(`)
	passesBytes = regexp.MustCompile(`(?i)^ *(concat|concat_ws|` + strings.ReplaceAll(choices, " ", "|") + `)?\(`)
)

// WithSourceBytes returns an expression in which those get the source's bytes. bare gives the condition that a stored column's are not UTF-8.
func WithSourceBytes(source *fairfeedv1.Table, text string, bare func(*fairfeedv1.Column) string) string {
	return speller{&reader{source, make(map[string]string)}, bare}.calls(text)
}

type speller struct {
	*reader
	bare func(*fairfeedv1.Column) string
}

func (s speller) calls(text string) string {
	for _, at := range ofBytes.FindAllStringIndex(text, -1) {
		if call := text[:at[1]]; strings.HasSuffix(call, "(") {
			arguments, rest := splitArguments(text[at[1]:])
			arguments[0] = s.bytesOf(arguments[0])
			return call + strings.Join(arguments, ",") + s.calls(rest)
		}
	}
	return text
}

func (s speller) bytesOf(text string) string {
	call := passesBytes.FindString(text)
	if arguments, rest := splitArguments(text[len(call):]); call != "" && rest == ")" { // Each column has a spelling of its own.
		for i := range arguments {
			arguments[i] = s.bytesOf(arguments[i])
		}
		return call + strings.Join(arguments, ",") + rest
	}
	read := s.columnsOf(text, nil)
	inLatin1 := func(c *fairfeedv1.Column) bool { return c.Charset == "latin1" }
	if inner := s.calls(text); inner != text || !slices.ContainsFunc(read, inLatin1) {
		return inner
	}
	bare := "FALSE"
	for _, c := range read {
		if kind, _ := row.Describe(c); inLatin1(c) && kind == row.Text && slices.Contains(s.table.Columns, c) {
			bare += " OR " + s.bare(c)
		}
	}
	return fmt.Sprintf("CASE WHEN charset(%[1]s) = 'binary' THEN CAST(%[1]s AS BINARY) WHEN %[2]s THEN CAST(CONVERT(%[1]s USING latin1) AS BINARY) "+
		"ELSE CAST(CONVERT(%[1]s USING utf8mb4) AS BINARY) END", text, bare)
}

// columnsOf adds those that an expression reads, through virtual ones too.
func (r *reader) columnsOf(text string, read []*fairfeedv1.Column) []*fairfeedv1.Column {
	for _, atom := range NameOrString.FindAllStringSubmatch(text, -1) {
		if atom[1] == "" {
			continue
		}
		if c, virtual := r.column(atom[1]); c != nil && !slices.Contains(read, c) {
			if read = append(read, c); virtual {
				read = r.columnsOf(c.GeneratedExpression, read)
			}
		}
	}
	return read
}

var punctuation = regexp.MustCompile(NameOrString.String() + `|[(),]`)

// splitArguments takes what follows a call's opening parenthesis. The rest begins with its closing one.
func splitArguments(text string) (arguments []string, rest string) {
	var depth, start int
	for _, at := range punctuation.FindAllStringIndex(text, -1) {
		switch mark := text[at[0]:at[1]]; {
		case mark == "(":
			depth++
		case mark == ")" && depth > 0:
			depth--
		case mark == ")":
			return append(arguments, text[start:at[0]]), text[at[0]:]
		case mark == "," && depth == 0:
			arguments, start = append(arguments, text[start:at[0]]), at[1]
		}
	}
	return append(arguments, text[start:]), ""
}
