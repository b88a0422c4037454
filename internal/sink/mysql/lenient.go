package mysql

import (
	"cmp"
	"errors"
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

// altersLeniently reports whether a rewrite may meet such rows, and can alter no stored value. An ascii column may have bytes that are no text.
func altersLeniently(diff replica.Diff) bool {
	return diff.OnlyWidens && computes(diff.After) && !slices.ContainsFunc(diff.Before.Written(), func(c replica.Column) bool {
		return strings.Contains(c.Type, " CHARACTER SET 'ascii'") && c != diff.After.Column(c.ID)
	})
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
