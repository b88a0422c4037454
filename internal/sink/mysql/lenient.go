package mysql

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	driver "github.com/go-sql-driver/mysql"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// The source may have two things that only a lenient SQL mode writes: an ENUM's invalid value, and a row from which
// an expression computes too much. That mode would also alter any other value that does not fit, with just a warning.

const errTruncated = 1265

const beLenient, beStrict = "SET sql_mode = '" + lenientMode + "'", "SET sql_mode = '" + strictMode + "'"

// cutOrClipped matches the errors that a lenient SQL mode turns into warnings.
var cutOrClipped = regexp.MustCompile(`^` + fullMessage + `Error (1264|1265|1292|1366|1406|1411|1441|3751|3752)\b`)

func blames(message string, c replica.Column) bool {
	return strings.Contains(message, "'"+c.Name+"' at row") || strings.Contains(message, "`"+c.Name+"` at row")
}

// failsInExpression reports whether a row is refused only for a value that the server computes from it.
func failsInExpression(t *replica.Table, err error) bool {
	said, _ := errors.AsType[destination.Quoting](err)
	if !cutOrClipped.MatchString(said.Full) {
		return false
	}
	return computes(t) && !slices.ContainsFunc(t.Written(), func(c replica.Column) bool { return blames(said.Full, c) })
}

func computes(t *replica.Table) bool {
	return len(t.Written()) < len(t.Columns) || slices.ContainsFunc(t.Indexes, func(index replica.Index) bool {
		return slices.ContainsFunc(index.Parts, func(part replica.IndexPart) bool { return part.Expression != "" })
	})
}

// rewriting returns what to run for an ALTER TABLE, which checks every row again if it copies them. It is lenient if it may
// meet such rows, or the largest FLOAT(M,D), and can alter no stored value. A refusal ends the session.
func (d dialect) rewriting(diff replica.Diff, statement string) (statements []string) {
	bounded := func(c replica.Column) bool { return strings.HasPrefix(c.Type, "float(") }
	if diff.Empty || !computes(diff.After) && !slices.ContainsFunc(diff.After.Columns, bounded) {
		return []string{statement}
	}
	// No table takes the value. So this writes nothing, and fails as a strict ALTER would if a row meets the condition.
	failIf := func(value, condition string) {
		statements = append(statements, fmt.Sprintf("INSERT INTO fairfeed.stale_rows SELECT %s, '' FROM %s WHERE %s", value, diff.After.SQL(d), condition))
	}
	for _, c := range diff.After.Columns {
		old, kept := diff.Kept[c.ID]
		if !kept || c.Virtual() {
			continue
		}
		from, to, name := parseType(old.Type), parseType(c.Type), d.Quote(old.Name)
		if old.Differs || !to.holds(from) {
			return []string{statement}
		}
		if from.charset == "ascii" && to.charset != "ascii" { // It may have bytes that are no text.
			failIf("x'ff'", fmt.Sprintf("hex(%[1]s) <> hex(CONVERT(%[1]s USING utf8mb4))", name))
		}
		if c.NotNull && !old.NotNull {
			failIf("NULL", name+" IS NULL")
		}
	}
	return append(statements, beLenient, statement, beStrict)
}

// Copy can alter no stored value, since each has its own type.
func (c *conn) Copy(statement string) (int64, error) {
	if _, err := c.Exec(beLenient); err != nil {
		return 0, err
	}
	copied, err := c.Exec(statement)
	_, restoreErr := c.Exec(beStrict)
	return copied, cmp.Or(err, restoreErr)
}

// writeLeniently runs a statement that has so many invalid members, and undoes it if the server has altered another value.
func (c *conn) writeLeniently(t *replica.Table, statement string, invalid int) error {
	if _, err := c.Exec("SAVEPOINT lenient"); err != nil {
		return err
	}
	if _, err := c.Exec(beLenient); err != nil {
		return err
	}
	var undoErr error
	_, err := c.Exec(statement)
	if err == nil {
		if err = c.checkWarnings(t, invalid); err != nil {
			_, undoErr = c.Exec("ROLLBACK TO lenient")
		}
	}
	_, restoreErr := c.Exec(beStrict)
	return cmp.Or(undoErr, restoreErr, err)
}

func (c *conn) checkWarnings(t *replica.Table, invalid int) error {
	warnings, err := replica.Query(c, "SHOW WARNINGS")
	if err != nil {
		return err
	}
	count, err := replica.Query(c, "SHOW COUNT(*) WARNINGS")
	if err != nil {
		return err
	}
	if count[0][0] != strconv.Itoa(len(warnings)) { // Fewer rows will have fewer.
		return &replica.Refusal{Err: errors.New("it causes more warnings than the server's max_error_count; raise that, and `resume`"), Fault: replica.InRow}
	}
	emptied := make(map[string]bool) // An upsert may warn twice of one value.
	for _, fields := range warnings {
		code, err := strconv.ParseUint(fields[1], 10, 16)
		if err != nil {
			return err
		}
		warning := &driver.MySQLError{Number: uint16(code), Message: fields[2]}
		if code == errTruncated && slices.ContainsFunc(t.Written(), func(c replica.Column) bool { return strings.HasPrefix(c.Type, "enum(") && blames(warning.Message, c) }) {
			if emptied[warning.Message] = true; len(emptied) <= invalid {
				continue
			}
		}
		if err := classify(warning); fields[0] != "Note" && inRow[warning.Number] != "" && !failsInExpression(t, err) {
			return err
		}
	}
	return nil
}
