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
	// The result of these functions gives way to any column. Only the first are known to compare their arguments as operators do.
	comparesAlike = strings.Fields("strcmp md5 sha sha1 sha2 crc32 hex length char_length character_length octet_length bit_length ascii ord")
	findsText     = strings.Fields("field locate instr position find_in_set regexp_like regexp_instr")
)

// WithSourceCollations returns an expression in which columns give way as they do at the source.
// yield returns what must follow a column for it to take the collation of another, whose character set is wider there.
func WithSourceCollations(source *fairfeedv1.Table, text string, yield func(c, to *fairfeedv1.Column) string) string {
	m := mix(source, text, func(*fairfeedv1.Column) bool { return false })
	for i := len(m.places) - 1; i >= 0; i-- {
		if winner, end := m.winners[i], m.places[i][1]; winner != nil {
			text = text[:end] + yield(m.columnAt(i), winner) + text[end:]
		}
	}
	return text
}

// MayCompareOtherwise reports whether a widened column meets another text in a form for which WithSourceCollations knows no rule.
func MayCompareOtherwise(source *fairfeedv1.Table, text string, isWidened func(*fairfeedv1.Column) bool) bool {
	return mix(source, text, isWidened).doubtful
}

func mix(source *fairfeedv1.Table, text string, isWidened func(*fairfeedv1.Column) bool) *mixer {
	m := &mixer{
		reader: reader{table: source}, text: text, places: tokens.FindAllStringIndex(text, -1),
		winners: map[int]*fairfeedv1.Column{}, isWidened: isWidened, unknown: map[int]bool{},
	}
	m.readUntil()
	return m
}

// mixer reads an expression once. A value stands for the numbers of the tokens from which it has its collation.
type mixer struct {
	reader
	text   string
	places [][]int
	next   int
	// winners has the column to which each name gives way.
	winners map[int]*fairfeedv1.Column

	isWidened func(*fairfeedv1.Column) bool
	// unknown has the calls whose result has some collation, and says whether each has read a widened column.
	unknown  map[int]bool
	doubtful bool
}

func (m *mixer) hasWidened(operands []int) bool {
	return slices.ContainsFunc(operands, func(i int) bool { return m.unknown[i] || m.columnAt(i) != nil && m.isWidened(m.columnAt(i)) })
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
	call := m.next - 2
	if before == "if" {
		m.readUntil(",")
	}
	for ended := false; !ended && m.next < len(m.places); ended = m.token(m.next-1) == ")" {
		value = append(value, m.readUntil(",", ")")...)
	}
	isCall := identifier.MatchString(before) && !slices.Contains(slices.Concat(logic, testsText, overrules, []string{"case", "when", "then", "else", "from"}), before)
	toBytes := before == "cast" && m.token(m.next-2) == "binary"
	if !isCall || toBytes || before == "if" || slices.Contains(keepsCollation, before) {
		return m.result(value, true)
	}
	if m.meet(value); slices.Contains(comparesAlike, before) || strings.HasPrefix(before, "json_") {
		return nil
	}
	m.doubtful = m.doubtful || len(value) > 1 && m.hasWidened(value)
	isText := len(value) > 0 && !slices.Contains(findsText, before)
	if before == "cast" || before == "convert" {
		isText = false
		for i := call; i < m.next; i++ {
			isText = isText || slices.Contains([]string{"char", "nchar", "using"}, m.token(i))
		}
	}
	if !isText {
		return nil
	}
	m.unknown[call] = m.hasWidened(value)
	return []int{call}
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
		_, unknown := m.unknown[i]
		m.doubtful = m.doubtful || unknown && len(operands) > 1 && m.hasWidened(operands)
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
