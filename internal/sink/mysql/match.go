package mysql

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// textType finds the character set and any collation at the end of a column's type.
var textType = regexp.MustCompile(` CHARACTER SET ('\w+')( COLLATE '\w+')?$`)

// matcher compares some columns with literals.
type matcher struct {
	columns []replica.Column
	names   []string
	// charsets and collations are empty for a column that has no text. collated says that texts which differ may be equal in it.
	charsets, collations []string
	collated             []bool
}

func (d dialect) newMatcher(columns []replica.Column) (m matcher) {
	m.columns = columns
	for _, c := range columns {
		var charset, collation string
		if match := textType.FindStringSubmatch(c.Type); match != nil {
			charset, collation = match[1], match[2]
		}
		m.names, m.charsets, m.collations = append(m.names, d.Quote(c.Name)), append(m.charsets, charset), append(m.collations, collation)
		m.collated = append(m.collated, charset != "" && !hasMembers(c))
	}
	return m
}

func hasMembers(c replica.Column) bool {
	return strings.HasPrefix(c.Type, "enum(") || strings.HasPrefix(c.Type, "set(")
}

// unlisted returns the comparison for a literal that IN would miss: a member's number, or the bound of a FLOAT(M,D).
func (m matcher) unlisted(i int, literal string) string {
	switch {
	case hasMembers(m.columns[i]) && !strings.HasSuffix(literal, "'"):
		return " = " + literal
	case strings.HasPrefix(m.columns[i].Type, "float"):
		return pastBound(literal)
	}
	return ""
}

// asStored gives a text its column's character set, to which MariaDB does not convert it within a tuple.
func (m matcher) asStored(i int, literal string) string {
	if m.charsets[i] == "" || m.charsets[i] == "'utf8mb4'" || !strings.HasSuffix(literal, "'") {
		return literal
	}
	return "CONVERT(" + literal + " USING " + m.charsets[i] + ")" + m.collations[i]
}

// asBytes goes by way of UTF-8, since asStored makes a ? of any character that the column cannot hold.
func (m matcher) asBytes(i int, text string) string {
	switch {
	case !m.collated[i]:
		return m.asStored(i, text)
	case text[0] != '\'':
		text = "CONVERT(" + m.asStored(i, text) + " USING utf8mb4)"
	}
	return "CAST(" + text + " AS BINARY)"
}

// condition has the collation's comparison in any case, since only that can use an index.
func (m matcher) condition(tuples [][]string, how replica.Likeness) string {
	var choices []string
	listed := slices.DeleteFunc(slices.Clone(tuples), func(tuple []string) bool {
		for i, literal := range tuple {
			if m.unlisted(i, literal) != "" {
				choices = append(choices, m.byColumns(tuple, how))
				return true
			}
		}
		return false
	})
	if len(listed) > 0 {
		choices = append(choices, m.byList(listed, how))
	}
	return "(" + strings.Join(choices, " OR ") + ")"
}

func (m matcher) byColumns(tuple []string, how replica.Likeness) string {
	var terms []string
	for i, literal := range tuple {
		terms = append(terms, m.names[i]+cmp.Or(m.unlisted(i, literal), " = "+m.asStored(i, literal)))
		if how == replica.Identical && m.collated[i] {
			terms = append(terms, m.asBytes(i, m.names[i])+" = "+m.asBytes(i, literal))
		}
	}
	return strings.Join(terms, " AND ")
}

func (m matcher) byList(tuples [][]string, how replica.Likeness) string {
	compare := func(form func(int, string) string) string {
		all := append([][]string{m.names}, tuples...)
		for n, tuple := range all {
			all[n] = make([]string, len(tuple))
			for i, text := range tuple {
				all[n][i] = form(i, text)
			}
		}
		if len(tuples) == 1 {
			return replica.Tuples(all[:1]) + " = " + replica.Tuples(all[1:])
		}
		return replica.Tuples(all[:1]) + " IN (" + replica.Tuples(all[1:]) + ")"
	}
	if how == replica.Equal || !slices.Contains(m.collated, true) {
		return compare(m.asStored)
	}
	return compare(m.asStored) + " AND " + compare(m.asBytes)
}

func (d dialect) Literal(c replica.Column) string {
	form := "%s + 0"
	switch name := parseType(c.Type).name; {
	case name == "float":
		form = "CAST(%s AS DOUBLE)"
	case hasMembers(c) || name == "bit":
		form = "CAST(%s AS UNSIGNED)"
	case strings.HasSuffix(name, "binary") || strings.HasSuffix(name, "blob"):
		form = "concat('x', quote(hex(%s)))"
	case strings.HasSuffix(name, "char") || strings.HasSuffix(name, "text") || strings.HasPrefix(name, "date") || strings.HasPrefix(name, "time"):
		form = "quote(CONVERT(%s USING utf8mb4))"
	}
	return fmt.Sprintf(form, d.Quote(c.Name))
}

func (d dialect) In(columns []replica.Column, tuples [][]string, how replica.Likeness) string {
	return d.newMatcher(columns).condition(tuples, how)
}

// DeleteByKey keeps the server from scanning a table that is small beside the list, and so waiting for the locks of other parts.
// FORCE INDEX does not, and MariaDB has nothing that does.
func (d dialect) DeleteByKey(t *replica.Table, tuples [][]string) string {
	m, spellings := d.newMatcher(t.KeyColumns()), t.Spellings()
	if !d.mariaDB {
		return "DELETE /*+ INDEX(t) */ FROM " + t.SQL(d) + " AS t WHERE " + d.identify(m, spellings, tuples)
	}
	var statements []string
	each := fmt.Sprintf("DELETE %[1]s FROM %[1]s WHERE ", t.SQL(d)) // The form for one table finds no index for a tuple.
	for one := range slices.Chunk(tuples, 1) {
		statements = append(statements, each+d.identify(m, spellings, one))
	}
	if len(statements) == 1 { // Counted would not see into a block.
		return statements[0]
	}
	return "BEGIN NOT ATOMIC " + strings.Join(statements, "; ") + "; END"
}

func (dialect) Counted(statement string) []string {
	return []string{statement, "SELECT 1 FROM DUAL WHERE row_count() > 0"}
}

// identify takes tuples that end with their spellings.
func (d dialect) identify(m matcher, spellings []replica.Column, tuples [][]string) string {
	keys := make(map[string][][]string)
	for _, tuple := range tuples {
		var spelled string
		for i, c := range spellings {
			spelled += fmt.Sprintf(" AND (%s = %s) IS NOT FALSE", d.Quote(c.Name), tuple[len(m.columns)+i])
		}
		keys[spelled] = append(keys[spelled], tuple[:len(m.columns)])
	}
	var choices []string
	for spelled, some := range keys {
		choices = append(choices, m.condition(some, replica.Identical)+spelled)
	}
	return strings.Join(choices, " OR ")
}

func (dialect) LimitLockWaits() string { return "SET innodb_lock_wait_timeout = 1" }

func (d dialect) Digest(t *replica.Table) string {
	return "left(sha2(concat_ws(',', " + replica.Join(t.KeyColumns(), func(c replica.Column) string {
		if strings.HasPrefix(c.Type, "float") { // Its text has only six digits.
			return "CAST(" + d.Quote(c.Name) + " AS DOUBLE)"
		}
		if t.Spells(c) && t.Widened[c.ID]&replica.AnyCharacter != 0 { // A text that latin1 holds keeps the bytes that it had there.
			return fmt.Sprintf("IF(hex(CONVERT(%[2]s USING utf8mb4)) = hex(%[1]s), hex(%[2]s), concat('u', hex(%[1]s)))", d.Quote(c.Name), "CONVERT("+d.Quote(c.Name)+" USING latin1)")
		}
		return "hex(CAST(" + d.Quote(c.Name) + " AS BINARY))"
	}) + "), 256), 32)"
}

func (dialect) InsertNew(table, query string) string {
	return "INSERT IGNORE INTO " + table + " " + query
}
