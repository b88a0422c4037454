package mysql

import (
	"bytes"
	"cmp"
	"database/sql"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// members selects an ENUM or a SET by its text, as readers see it. A space, which ends no member, tells an empty one from none.
const members = "IF(char_length(%[1]s) = 0 AND %[1]s + 0 <> 0, ' ', %[1]s)"

// selections has the types that need an expression. A plain SELECT would round a FLOAT to six digits, and pad for ZEROFILL.
var selections = map[fairfeedv1.Column_Type]string{
	fairfeedv1.Column_TINYINT: "%s + 0", fairfeedv1.Column_SMALLINT: "%s + 0", fairfeedv1.Column_MEDIUMINT: "%s + 0", fairfeedv1.Column_INT: "%s + 0",
	fairfeedv1.Column_BIGINT: "%s + 0", fairfeedv1.Column_DECIMAL: "%s + 0", fairfeedv1.Column_YEAR: "%s + 0",
	fairfeedv1.Column_BIT: "CAST(%s AS UNSIGNED)", fairfeedv1.Column_ENUM: members, fairfeedv1.Column_SET: "TRIM(LEADING ',' FROM " + members + ")",
	fairfeedv1.Column_FLOAT: "CAST(%s AS DOUBLE)", fairfeedv1.Column_DOUBLE: "CAST(%s AS DOUBLE)",
}

func (dialect) Freeze() []string { return freeze(replica.LeaseTerm) }

func (d dialect) FreezeBriefly() []string {
	limit := fmt.Sprint("SET max_execution_time = ", replica.AuditStatementLimit.Milliseconds())
	if d.mariaDB {
		limit = fmt.Sprint("SET max_statement_time = ", replica.AuditStatementLimit.Seconds())
	}
	return append([]string{limit}, freeze(replica.AuditLeaseTerm)...)
}

func freeze(term time.Duration) []string {
	return []string{
		fmt.Sprintf("SET wait_timeout = %[1]v, net_read_timeout = %[1]v, net_write_timeout = %[1]v", term.Seconds()),
		"SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ", "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY",
	}
}

// Ordered spells the comparison out, since the server uses no index for one of tuples.
func (d dialect) Ordered(columns []replica.Column, operator string, tuple []string) string {
	name := d.Quote(columns[0].Name)
	if len(columns) == 1 {
		return name + " " + operator + " " + tuple[0]
	}
	return fmt.Sprintf("(%[1]s %[2]c %[3]s OR %[1]s = %[3]s AND %[4]s)", name, operator[0], tuple[0], d.Ordered(columns[1:], operator, tuple[1:]))
}

// seats has the suffixes of the locks that stand for a shared one, which MySQL lacks.
var seats = strings.Split("abcdefgh", "")

func (d dialect) Share(name string) string {
	return "DO coalesce(" + replica.Join(seats, func(seat string) string { return "nullif(get_lock(" + d.Text(name+seat) + ", 0), 0)" }) + ")"
}

func (d dialect) Shared(name string) string {
	return "SELECT 1 FROM DUAL WHERE coalesce(" + replica.Join(seats, func(seat string) string { return "is_used_lock(" + d.Text(name+seat) + ")" }) + ")"
}

func (c *conn) Scan(query string, visit func(cells [][]byte)) error {
	return c.ScanAll([]string{query}, func(_ int, cells [][]byte) { visit(cells) })
}

func (c *conn) ScanAll(statements []string, visit func(query int, cells [][]byte)) error {
	request := strings.Join(statements, ";")
	return c.watch(len(request), func() error {
		rows, err := c.QueryContext(c.ctx, request)
		if err != nil {
			return err
		}
		defer rows.Close()
		for query := 0; err == nil && (query == 0 || rows.NextResultSet()); query++ {
			names, _ := rows.Columns() // It fails only after the last, or as rows.Err does.
			cells, targets := make([][]byte, len(names)), make([]any, len(names))
			for i := range cells {
				targets[i] = (*sql.RawBytes)(&cells[i])
			}
			for err == nil && rows.Next() {
				if err = rows.Scan(targets...); err == nil {
					visit(query, cells)
				}
			}
		}
		return cmp.Or(err, rows.Err(), rows.Close())
	})
}

func (dialect) Select(c *fairfeedv1.Column, name string) string {
	return fmt.Sprintf(cmp.Or(selections[c.Type], "%s"), name)
}

func (dialect) AppendSelected(dst []byte, v row.Value) []byte {
	switch {
	case (v.Kind() == row.Enum || v.Kind() == row.Set) && len(v.Bytes()) == 0 && v.Uint64() != 0:
		return append(dst, ' ')
	case v.Kind() == row.Set: // Not every server puts a comma after an empty member.
		return append(dst, bytes.TrimLeft(v.Bytes(), ",")...)
	case v.Kind() != row.Text || utf8.Valid(v.Bytes()):
		return v.AppendSQL(dst)
	}
	return appendFromLatin1(dst, v.Bytes()) // Only a latin1 column takes such bytes.
}

var scaled = regexp.MustCompile(`(?i)^(?:float|double)\(\d+, ?(\d+)\)`)

func (dialect) Decimals(c replica.Column) (int, bool) {
	match := scaled.FindStringSubmatch(c.Type)
	if match == nil {
		return 0, false
	}
	decimals, err := strconv.Atoi(match[1])
	return decimals, err == nil
}
