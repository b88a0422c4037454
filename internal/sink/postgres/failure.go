package postgres

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

var (
	// rowCodes are the classes of errors that may lie in a row: bad data, a constraint, a limit, and a function's.
	rowCodes = []string{"21", "22", "23", "27", "2F", "38", "39", "54"}
	// passingCodes are those with which a user's function asks for another try.
	passingCodes = []string{"08", "40", "53", "55", "57"}
	// serverLimits are the source files in which PostgreSQL runs out of transaction ids, multixacts, commands or blocks. It gives
	// those the code of an index row that is too large, and its messages may be translated.
	serverLimits = []string{"varsup.c", "multixact.c", "xact.c", "md.c", "bufmgr.c"}
	// plainCodes are those whose messages name a constraint, a limit, a privilege or the server's state, and never quote data.
	plainCodes = []string{"08", "21", "23", "25", "27", "40", codeNoPrivilege, "53", "54", "55", "57", "58"}
	// definitionCodes are those whose messages name what a statement lacks or may not do. A syntax error quotes the statement, and so its rows.
	definitionCodes = []string{"0A", "2B", "3F", "42"}
)

const (
	codeSequenceExhausted = "2200H"
	codeForeignKey        = "23503"
	codeUnique            = "23505"
	codeExclusion         = "23P01"
	codeDeadlock          = "40P01"
	codeNoPrivilege       = "42501"
	codeSyntax            = "42601"
	codeOutOfMemory       = "53200"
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
	{"23", "a broken constraint"},
	{"P0", "an error in a trigger or function"},
	{"", "an error"},
}

func hasCode(failure *pgconn.PgError, codes ...string) bool {
	return slices.ContainsFunc(codes, func(code string) bool { return strings.HasPrefix(failure.Code, code) })
}

func isDeadlock(err error) bool {
	failure, fromServer := errors.AsType[*pgconn.PgError](err)
	return fromServer && failure.Code == codeDeadlock
}

func faultOf(err error) replica.Fault {
	switch failure, fromServer := errors.AsType[*pgconn.PgError](err); {
	case errors.Is(err, errIntercepted):
		return replica.InRow
	case !fromServer || hasCode(failure, passingCodes...) || failure.Code == codeSequenceExhausted || slices.Contains(serverLimits, failure.File):
		return replica.Passing
	case isRaised(failure):
		return replica.InRow
	case hasCode(failure, codeUnique, codeExclusion):
		return replica.InRival
	case hasCode(failure, codeForeignKey):
		return replica.InReference
	case hasCode(failure, rowCodes...):
		return replica.InRow
	}
	return replica.Passing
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

// isRaised reports whether an error comes from a procedural language. Their source files begin with pl, and the planner's with pla.
func isRaised(failure *pgconn.PgError) bool {
	return strings.HasPrefix(failure.File, "pl") && !strings.HasPrefix(failure.File, "pla")
}

func quotesNoData(failure *pgconn.PgError) bool {
	if isRaised(failure) {
		return strings.HasPrefix(failure.Message, guardMessage)
	}
	if hasCode(failure, definitionCodes...) && failure.Code != codeSyntax && failure.Where == "" { // In a function or a COPY, a value may be taken for a name.
		return true
	}
	return slices.Contains(serverLimits, failure.File) || hasCode(failure, plainCodes...) && failure.InternalQuery == ""
}
