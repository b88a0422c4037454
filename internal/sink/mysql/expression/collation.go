package expression

import (
	"regexp"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Where texts meet, the one in the widest character set says how they compare. A column that a replica has widened would take that role.

var (
	tokens    = regexp.MustCompile(NameOrString.String() + `|[\w.]+|\S`)
	narrowest = []string{"ascii", "latin1", "utf8", "utf8mb4"}

	// The result of these functions has the collation of their arguments.
	keepsCollation = strings.Fields(choices + ` concat concat_ws nullif greatest least elt make_set export_set insert replace repeat quote
		lower upper lcase ucase trim ltrim rtrim lpad rpad reverse left right substr substring mid substring_index regexp_replace regexp_substr`)
	logic = strings.Fields("and or xor")
	// The result of these operators is no text.
	testsText = strings.Fields("in between like regexp rlike is not = < > + - * / % & | ^ div mod")
	// These settle the collation, whatever the columns have.
	overrules = strings.Fields("collate binary")
)

// WithSourceCollations returns an expression in which columns give way as they do at the source.
// yield returns what must follow a column for it to take the collation of another, whose character set is wider there.
func WithSourceCollations(source *fairfeedv1.Table, text string, yield func(c, to *fairfeedv1.Column) string) string {
	m := &mixer{reader: reader{table: source}, text: text, places: tokens.FindAllStringIndex(text, -1), winners: map[int]*fairfeedv1.Column{}}
	m.readUntil()
	for i := len(m.places) - 1; i >= 0; i-- {
		if winner, end := m.winners[i], m.places[i][1]; winner != nil {
			text = text[:end] + yield(m.columnAt(i), winner) + text[end:]
		}
	}
	return text
}

// mixer reads an expression once. A value stands for the numbers of the tokens from which it has its collation.
type mixer struct {
	reader
	text   string
	places [][]int
	next   int
	// winners has the column to which each name gives way.
	winners map[int]*fairfeedv1.Column
}

func (m *mixer) token(i int) string {
	if i < 0 || i >= len(m.places) {
		return ""
	}
	return strings.ToLower(m.text[m.places[i][0]:m.places[i][1]])
}

// columnAt returns nil for any token but the name of a column of text or bytes.
func (m *mixer) columnAt(i int) *fairfeedv1.Column {
	name := m.text[m.places[i][0]:m.places[i][1]]
	if len(name) < 2 || name[0] != '`' {
		return nil
	}
	c, _ := m.column(name)
	if c == nil {
		return nil
	}
	if kind, _ := row.Describe(c); kind != row.Text && kind != row.Binary && len(c.Members) == 0 {
		return nil
	}
	return c
}

// readUntil reads one value, and any token that ends it.
func (m *mixer) readUntil(ends ...string) (value []int) {
	isText, inBetween := true, false
	for m.next < len(m.places) {
		i, word := m.next, m.token(m.next)
		switch m.next++; {
		case slices.Contains(ends, word):
			return m.result(value, isText)
		case word == "(":
			value = append(value, m.readArguments(m.token(i-1))...)
		case word == "case":
			value = append(value, m.readCase()...)
		case word == "and" && inBetween:
			inBetween = false
		case slices.Contains(logic, word):
			value, isText = m.result(value, false), false
		case slices.Contains(testsText, word):
			isText, inBetween = false, inBetween || word == "between"
		case slices.Contains(overrules, word) || m.columnAt(i) != nil:
			value = append(value, i)
		}
	}
	return m.result(value, isText)
}

var identifier = regexp.MustCompile(`^[a-z]\w*$`)

// readArguments takes the token before the parenthesis, which is a function's name unless it is an operator or a keyword.
func (m *mixer) readArguments(before string) (value []int) {
	if before == "if" {
		m.readUntil(",")
	}
	for ended := false; !ended && m.next < len(m.places); ended = m.token(m.next-1) == ")" {
		value = append(value, m.readUntil(",", ")")...)
	}
	isCall := identifier.MatchString(before) && !slices.Contains(slices.Concat(logic, testsText, overrules, []string{"case", "when", "then", "else", "from"}), before)
	toBytes := before == "cast" && m.token(m.next-2) == "binary"
	return m.result(value, !isCall || toBytes || before == "if" || slices.Contains(keepsCollation, before))
}

func (m *mixer) readCase() (value []int) {
	compared := m.readUntil("when")
	for last := "when"; last != "end" && m.next < len(m.places); last = m.token(m.next - 1) {
		if read := m.readUntil("when", "then", "else", "end"); last == "when" {
			compared = append(compared, read...)
		} else {
			value = append(value, read...)
		}
	}
	m.meet(compared)
	return m.result(value, true)
}

func (m *mixer) result(operands []int, isText bool) []int {
	if m.meet(operands); !isText {
		return nil
	}
	return operands
}

// meet takes back what was noted of its operands before, since the outermost meeting decides.
func (m *mixer) meet(operands []int) {
	var winner *fairfeedv1.Column
	width := func(c *fairfeedv1.Column) int { return slices.Index(narrowest, c.Charset) }
	for _, i := range operands {
		delete(m.winners, i)
	}
	for _, i := range operands {
		switch c := m.columnAt(i); {
		case c == nil || width(c) < 0:
			return
		case winner == nil || width(c) > width(winner) || width(c) == width(winner) && strings.HasSuffix(c.Collation, "_bin"):
			winner = c
		}
	}
	for _, i := range operands {
		if width(m.columnAt(i)) < width(winner) {
			m.winners[i] = winner
		}
	}
}
