// Package expression reads the expressions of generated columns, as TiDB and MySQL print them.
package expression

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

var (
	// Name matches a column's.
	Name = regexp.MustCompile("`(?:``|[^`])+`")
	// NameOrString has a group for each. The string's leaves out a character set of UTF-8.
	NameOrString = regexp.MustCompile(`(?s)(` + Name.String() + `)|(?:_utf8(?:mb[34])?)?('(?:[^'\\]|\\.)*')`)
)

// WithoutCharsets leaves out the UTF-8 before each string. With it, MariaDB garbles one that is not plain ASCII.
func WithoutCharsets(text string) string { return NameOrString.ReplaceAllString(text, "$1$2") }

// ForMariaDB returns an expression with which that server gives a virtual column the source's values, if one is known.
func ForMariaDB(source *fairfeedv1.Table, virtual *fairfeedv1.Column) (text string, ok bool) {
	return (&reader{source, make(map[string]string)}).compute(virtual)
}

type reader struct {
	table *fairfeedv1.Table
	kinds map[string]string
}

// kindOfName knows no virtual column that is left out.
func (r *reader) kindOfName(quoted string) string {
	if r.kinds[quoted] == "" {
		r.kinds[quoted] = kindUnknown
		c, virtual := r.column(quoted)
		ok := c != nil
		if virtual {
			_, ok = r.compute(c)
		}
		if ok {
			r.kinds[quoted] = kindOfColumn(c)
		}
	}
	return r.kinds[quoted]
}

func (r *reader) column(quoted string) (_ *fairfeedv1.Column, virtual bool) {
	name := strings.ReplaceAll(quoted[1:len(quoted)-1], "``", "`")
	for i, c := range slices.Concat(r.table.Columns, r.table.VirtualColumns) {
		if strings.EqualFold(c.Name, name) {
			return c, i >= len(r.table.Columns)
		}
	}
	return nil, false
}

// compute converts a column's expression to its type. By itself, MariaDB would make 0 of JSON's "10" and true.
func (r *reader) compute(c *fairfeedv1.Column) (string, bool) {
	text, from, to := c.GeneratedExpression, r.kindOf(c.GeneratedExpression), kindOfColumn(c)
	if from == kindJSON && (to == kindInteger || to == kindFraction) {
		text, from = fmt.Sprintf("if(json_type(%[1]s) = 'BOOLEAN', json_value(%[1]s, '$'), json_unquote(%[1]s))", text), kindText
	}
	if from == kindText && to == kindInteger {
		text, from = "cast("+text+" as decimal(65,30))", kindComputed
	}
	return text, resultOf("cast", from+to) != kindUnknown
}

func kindOfColumn(c *fairfeedv1.Column) string {
	switch kind, _ := row.Describe(c); {
	case c.Type == fairfeedv1.Column_YEAR || c.Zerofill:
	case kind == row.Int || kind == row.Uint:
		return kindInteger
	case kind == row.Decimal || kind == row.Float || kind == row.Double:
		return kindFraction
	case kind == row.Text || kind == row.Binary:
		return kindText
	case kind == row.Enum:
		return kindMember
	case kind == row.JSON:
		return kindJSON
	case kind == row.Date:
		return kindDate
	case kind == row.DateTime && c.GetScale() == 0:
		return kindDateTime
	case kind == row.DateTime:
		return kindInstant
	}
	return kindUnknown
}

// Each turns some syntax into a letter, a call or an operator.
var simplifications = []struct {
	syntax *regexp.Regexp
	plain  string
}{
	{regexp.MustCompile(`[LMF]{2,}`), kindLiteral}, // A doubled quote had split it.
	{regexp.MustCompile(` as signed\b`), "," + kindInteger},
	{regexp.MustCompile(` as unsigned\b`), "," + kindUnsigned},
	{regexp.MustCompile(` as (decimal|double)(\([\d, ]+\))?`), "," + kindFraction},
	{regexp.MustCompile(` as char(\(\d+\))?( charset utf8mb4)?`), "," + kindText},
	{regexp.MustCompile(` as date\b`), "," + kindDate},
	{regexp.MustCompile(`\b\d+\.\d+\b`), kindFraction},
	{regexp.MustCompile(`\b(\d{1,18}|true|false)\b`), kindConstant},
	{regexp.MustCompile(`\bis (not )?null\b`), "=" + kindNull},
	{regexp.MustCompile(`\bnull\b`), kindNull},
	{regexp.MustCompile(`\b(year|quarter|month|week|day|hour|minute|second)\b([^(]|$)`), kindUnit + "$2"},
	{regexp.MustCompile(`\b(not )?between\b(.*?)\band\b`), "= $2 ="},
	{regexp.MustCompile(`\b(not )?in\b`), "= "},
	{regexp.MustCompile(`\bnot like\b`), "like"},
	{regexp.MustCompile(`\bcase when\b`), "case("},
	{regexp.MustCompile(`\bcase `), "switch("},
	{regexp.MustCompile(`\b(when|then|else)\b`), ","},
	{regexp.MustCompile(`\bend\b`), ")"},
}

var (
	atoms         = regexp.MustCompile(NameOrString.String() + `|[A-Z]+`)
	innermostCall = regexp.MustCompile(`[a-z0-9_]*\([^()]*\)`)
	spellsDate    = regexp.MustCompile(`'\d{4}-\d\d-\d\d( \d\d:\d\d:\d\d)?'$`)
	formatsDigits = regexp.MustCompile(`^\w*'[^%]*(%[YymcdeHkhIlisSfT][^%]*)+$`)
	// MariaDB follows such a JSON path only into an array.
	countsFromLast = regexp.MustCompile(`'\$.*\blast\b[^.]*\]`)
)

// kindOf puts a letter for each value, and then for each call, from the inside out.
func (r *reader) kindOf(text string) string {
	text = atoms.ReplaceAllStringFunc(text, func(atom string) string {
		switch {
		case !strings.ContainsAny(atom, "`'"):
			return strings.ToLower(atom)
		case atom[0] == '`':
			return r.kindOfName(atom)
		case spellsDate.MatchString(atom):
			return kindSpeltDate
		case formatsDigits.MatchString(atom):
			return kindDigitFormat
		case countsFromLast.MatchString(atom):
			return kindUnknown
		}
		return kindLiteral
	})
	for _, s := range simplifications {
		text = s.syntax.ReplaceAllString(text, s.plain)
	}
	for innermostCall.MatchString(text) {
		text = innermostCall.ReplaceAllStringFunc(text, func(call string) string {
			function, list, _ := strings.Cut(call[:len(call)-1], "(")
			var arguments strings.Builder
			for argument := range strings.SplitSeq(list, ",") {
				arguments.WriteString(kindOfOperators(argument))
			}
			return resultOf(function, arguments.String())
		})
	}
	return kindOfOperators(text)
}

// The loosest comes first.
var operators = []struct {
	function string
	symbols  *regexp.Regexp
}{
	{"logic", regexp.MustCompile(`\b(or|xor|and|not)\b`)},
	{"comparison", regexp.MustCompile(`<=>|[<>!]=|<>|=| [<>] `)},
	{"like", regexp.MustCompile(`\blike\b`)},
	{"bits", regexp.MustCompile(`[|&]|<<|>>`)},
	{"interval", regexp.MustCompile(`^ *interval\b`)},
	{"sum", regexp.MustCompile(`[-+]`)},
	{"quotient", regexp.MustCompile(`/`)},
	{"mod", regexp.MustCompile(`%|\b(mod|div)\b`)},
	{"product", regexp.MustCompile(`\*`)},
}

// kindOfOperators takes text that has no parentheses.
func kindOfOperators(text string) string {
	for _, o := range operators {
		if operands := o.symbols.Split(text, -1); len(operands) > 1 {
			var arguments strings.Builder
			for _, operand := range operands {
				arguments.WriteString(kindOfOperators(operand))
			}
			return resultOf(o.function, arguments.String())
		}
	}
	return strings.ReplaceAll(text, " ", "")
}
