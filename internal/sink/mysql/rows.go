package mysql

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// maxHexBytes covers any default, which is stored as text. Longer bytes go as they are, in half the space.
const maxHexBytes = 1 << 16

var escapes = [256]byte{0: '0', '\'': '\'', '\\': '\\'}

func appendQuoted(dst, text []byte) []byte {
	return append(replica.AppendEscaped(append(dst, '\''), text, &escapes), '\'')
}

func (dialect) AppendValue(dst []byte, _ *fairfeedv1.Column, v row.Value) ([]byte, error) {
	return appendValue(dst, v), nil
}

func appendValue(dst []byte, v row.Value) []byte {
	switch v.Kind() {
	case row.Null, row.Int, row.Uint, row.Bit, row.Decimal:
		return v.AppendSQL(dst)
	case row.Float, row.Double: // The server reads a double first, and the shortest digits of the largest float are out of range.
		return strconv.AppendFloat(dst, v.Float64(), 'e', -1, 64)
	case row.Date, row.DateTime, row.Time:
		return append(v.AppendSQL(append(dst, '\'')), '\'')
	default:
	}
	switch text := v.Bytes(); {
	case v.Kind() != row.Binary && utf8.Valid(text):
		return appendQuoted(dst, text)
	case len(text) > maxHexBytes:
		return appendQuoted(append(dst, "_binary"...), text)
	default:
		return append(hex.AppendEncode(append(dst, "x'"...), text), '\'')
	}
}

// needsLenience begins a row that has what a lenient SQL mode stores for an unknown member of an ENUM.
const needsLenience = ' '

func (dialect) AppendRow(dst []byte, _ []*fairfeedv1.Column, values []row.Value) ([]byte, error) {
	if slices.ContainsFunc(values, func(v row.Value) bool { return v.Kind() == row.Enum && v.Uint64() == 0 }) {
		dst = append(dst, needsLenience)
	}
	dst = append(dst, '(')
	for i, v := range values {
		if i > 0 {
			dst = append(dst, ',')
		}
		if v.Kind() == row.Enum || v.Kind() == row.Set { // An empty member has no text to tell it by.
			dst = strconv.AppendUint(dst, v.Uint64(), 10)
		} else {
			dst = appendValue(dst, v)
		}
	}
	return append(dst, ')'), nil
}

func (c *conn) Write(t *replica.Table, rows [][]byte, how replica.WriteMode) error {
	size, lenient := 0, false
	for _, text := range rows {
		size, lenient = size+len(text)+1, lenient || text[0] == needsLenience
	}
	head, tail := fmt.Sprintf("INSERT INTO %s (%s) VALUES ", t.SQL(c), replica.Names(c, t.Written())), ""
	if how == replica.Upsert {
		tail = c.onDuplicate(t)
	}
	var statement strings.Builder
	statement.Grow(len(head) + size + len(tail))
	for _, text := range rows {
		statement.WriteString(head)
		statement.Write(text)
		head = ","
	}
	statement.WriteString(tail)
	if !lenient {
		if _, err := c.Exec(statement.String()); len(rows) > 1 || !failsInExpression(t, err) {
			return err
		}
	}
	if _, err := c.Exec("SET sql_mode = '" + lenientMode + "'"); err != nil {
		return err
	}
	_, err := c.Exec(statement.String())
	_, restoreErr := c.Exec("SET sql_mode = '" + strictMode + "'")
	return cmp.Or(restoreErr, err)
}

// onDuplicate overwrites the row that is in the way. MySQL takes any unique index for that, and any key that its collation
// finds equal. So the first assignment is a guard, which overflows unless the two rows' keys are the same to the byte.
// It assigns a column of the key, because MariaDB loses the new value of a blob that is assigned twice.
func (d dialect) onDuplicate(t *replica.Table) string {
	var guard string
	differs := "FALSE"
	for _, c := range t.KeyColumns() {
		switch {
		case c.Generated != "":
			continue
		case strings.Contains(c.Type, " CHARACTER SET "):
			differs += fmt.Sprintf(" OR CAST(%[1]s AS BINARY) <> CAST(VALUES(%[1]s) AS BINARY)", d.Quote(c.Name))
		default:
			differs += fmt.Sprintf(" OR %[1]s <> VALUES(%[1]s)", d.Quote(c.Name))
		}
		guard = fmt.Sprintf("%[1]s = IF(~0 + (%[2]s), %[1]s, %[1]s), ", d.Quote(c.Name), differs)
	}
	return " ON DUPLICATE KEY UPDATE " + guard + replica.Join(t.Written(), func(c replica.Column) string { return fmt.Sprintf("%[1]s = VALUES(%[1]s)", d.Quote(c.Name)) })
}
