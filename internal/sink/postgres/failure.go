package postgres

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

var (
	// rowCodes are the codes, and classes of codes, of errors that may lie in a row: bad data, a constraint, a limit, and a trigger's RAISE.
	rowCodes = []string{"22", "23", "54", "P0001"}
	// serverLimits are the source files in which PostgreSQL runs out of transaction ids, multixacts, commands or blocks. It gives
	// those the code of an index row that is too large, and its messages may be translated.
	serverLimits = []string{"varsup.c", "multixact.c", "xact.c", "md.c", "bufmgr.c"}
	// serverCodes are those whose messages speak of the server, the session or privileges, and never of data.
	serverCodes = []string{"08", "25", "40", codeNoPrivilege, "53", "55", "57", "58"}
)

const (
	codeSequenceExhausted = "2200H"
	codeNoPrivilege       = "42501"
	codeLockTimeout       = "55P03"
)

// meanings stands in for the messages that are withheld. A code comes before its class.
var meanings = []struct{ code, meaning string }{
	{"22001", "text that is too long for its column"},
	{"22003", "a number that is out of range"},
	{"22021", "bytes that are not valid text"},
	{"22P02", "invalid input syntax"},
	{"22P05", "a character or Unicode escape that it cannot store"},
	{codeSequenceExhausted, "a sequence that has run out"},
	{"22", "bad data"},
	{"23502", "a null in a column that allows none"},
	{"23503", "a broken foreign key"},
	{"23505", "a duplicate in a unique index"},
	{"23514", "a broken check constraint"},
	{"23", "a broken constraint"},
	{"54", "something past its limits, such as the size of an index row"},
	{"P0", "an error in a trigger or function"},
	{"", "an error"},
}

func hasCode(failure *pgconn.PgError, codes ...string) bool {
	return slices.ContainsFunc(codes, func(code string) bool { return strings.HasPrefix(failure.Code, code) })
}

// mayLieInRow reports whether the server might have taken a statement but for one of its rows.
func mayLieInRow(err error) bool {
	failure, fromServer := errors.AsType[*pgconn.PgError](err)
	return fromServer && hasCode(failure, rowCodes...) && failure.Code != codeSequenceExhausted && !slices.Contains(serverLimits, failure.File)
}

// withholdValues makes the error of a statement that had rows fit for a log. The server quotes the data that it
// cannot take, and a user's function may say anything under any code.
func withholdValues(err error) error {
	failure, fromServer := errors.AsType[*pgconn.PgError](err)
	if !fromServer || quotesNoData(failure) {
		return err
	}
	at := slices.IndexFunc(meanings, func(m struct{ code, meaning string }) bool { return hasCode(failure, m.code) })
	facts := "SQLSTATE " + failure.Code
	// A RAISE can fill these with data too.
	if failure.ConstraintName != "" && !isRaised(failure) {
		facts += ", constraint " + failure.ConstraintName
	}
	if failure.ColumnName != "" && !isRaised(failure) {
		facts += ", column " + failure.ColumnName
	}
	return destination.Quoting{
		Summary: fmt.Sprintf("PostgreSQL reports %s (%s; its own log has the message)", meanings[at].meaning, facts),
		Full:    fmt.Sprintf("PostgreSQL says: %s (%s)", failure.Message, facts),
	}
}

func isRaised(failure *pgconn.PgError) bool { return strings.HasPrefix(failure.File, "pl") }

func quotesNoData(failure *pgconn.PgError) bool {
	if isRaised(failure) {
		return strings.HasPrefix(failure.Message, guardMessage)
	}
	return slices.Contains(serverLimits, failure.File) || hasCode(failure, serverCodes...) && failure.InternalQuery == ""
}
