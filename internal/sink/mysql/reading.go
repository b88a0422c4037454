package mysql

import (
	"cmp"
	"database/sql"
	"fmt"
	"strconv"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// numbers has the expression for each type that is selected as one. A plain SELECT would round a FLOAT to six digits, and pad for ZEROFILL.
var numbers = map[fairfeedv1.Column_Type]string{
	fairfeedv1.Column_TINYINT: "%s + 0", fairfeedv1.Column_SMALLINT: "%s + 0", fairfeedv1.Column_MEDIUMINT: "%s + 0", fairfeedv1.Column_INT: "%s + 0",
	fairfeedv1.Column_BIGINT: "%s + 0", fairfeedv1.Column_DECIMAL: "%s + 0", fairfeedv1.Column_YEAR: "%s + 0",
	fairfeedv1.Column_BIT: "CAST(%s AS UNSIGNED)", fairfeedv1.Column_ENUM: "CAST(%s AS UNSIGNED)", fairfeedv1.Column_SET: "CAST(%s AS UNSIGNED)",
	fairfeedv1.Column_FLOAT: "CAST(%s AS DOUBLE)", fairfeedv1.Column_DOUBLE: "CAST(%s AS DOUBLE)",
}

func (dialect) Freeze() []string {
	return []string{"SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ", "START TRANSACTION WITH CONSISTENT SNAPSHOT"}
}

func (c *conn) Scan(query string, visit func(cells [][]byte)) error {
	return c.watch(len(query), func() error {
		rows, err := c.QueryContext(c.ctx, query)
		if err != nil {
			return err
		}
		defer rows.Close()
		names, err := rows.Columns()
		cells, targets := make([][]byte, len(names)), make([]any, len(names))
		for i := range cells {
			targets[i] = (*sql.RawBytes)(&cells[i])
		}
		for err == nil && rows.Next() {
			if err = rows.Scan(targets...); err == nil {
				visit(cells)
			}
		}
		return cmp.Or(err, rows.Err())
	})
}

func (dialect) Select(c *fairfeedv1.Column, name string) string {
	return fmt.Sprintf(cmp.Or(numbers[c.Type], "%s"), name)
}

func (dialect) AppendSelected(dst []byte, v row.Value) []byte {
	switch {
	case v.Kind() == row.Enum || v.Kind() == row.Set:
		return strconv.AppendUint(dst, v.Uint64(), 10)
	case v.Kind() != row.Text || utf8.Valid(v.Bytes()):
		return v.AppendSQL(dst)
	}
	// Only a latin1 column takes such bytes. That is Windows-1252, with its gaps filled from Latin-1.
	for _, b := range v.Bytes() {
		r := charmap.Windows1252.DecodeByte(b)
		if r == utf8.RuneError {
			r = rune(b)
		}
		dst = utf8.AppendRune(dst, r)
	}
	return dst
}

func (d dialect) Literal(c *fairfeedv1.Column, selected []byte) string {
	if _, err := strconv.ParseFloat(string(selected), 64); err == nil && numbers[c.Type] != "" {
		return string(selected)
	}
	if !utf8.Valid(selected) {
		return fmt.Sprintf("x'%x'", selected)
	}
	return d.Text(string(selected))
}
