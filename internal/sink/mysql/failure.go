package mysql

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	driver "github.com/go-sql-driver/mysql"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

const (
	errDuplicate    = 1062
	errNoSuchThread = 1094
	// errOverflow is what an upsert's guard raises.
	errOverflow = 1690
)

// passing has the errors about the server's state.
var passing = slices.Concat(
	[]uint16{1040, 1053, 1152, 1158, 1159, 1160, 1161, 1203, 1226, 1317, 1927, 1969, 3024, 4031}, // the connection or the statement was ended
	[]uint16{1205, 1206, 1213, 1412, 1614, 1020, 1047, 1180, 3100, 3101},                         // locks, and a cluster's conflicts
	[]uint16{3, 1021, 1026, 1030, 1037, 1038, 1041, 1114, 1197, 1598, 1637, 1878, 3675},          // disk and memory
	[]uint16{1036, 1290, 1792, 1836, 1874},                                                       // read-only
	[]uint16{1044, 1045, 1095, 1142, 1143, 1227},                                                 // privileges
)

// inRow has the errors that a row may cause, each with what stands in for its message, which may quote the row.
var inRow = map[uint16]string{
	errDuplicate: "a duplicate in a unique index, whose collation may be stricter than the source's",
	errOverflow:  "a duplicate in a unique index that the source lacks or compares otherwise, or a generated value that is out of range",
	1048:         "a NULL in a column that takes none",
	1118:         "a row that is too large",
	1264:         "a number that is out of range",
	1265:         "a value that would be cut short",
	1292:         "a value that its type cannot hold",
	1300:         "bytes that are not valid text",
	1366:         "text that its character set cannot hold",
	1406:         "a value that is too long for its column",
	1644:         "an error in a trigger",
	3140:         "invalid JSON",
	3157:         "JSON that is nested too deeply",
	3751:         "a value that an index over an expression cannot hold",
	3752:         "a value that an index over an expression cannot hold",
	3819:         "a broken check constraint",
	3903:         "a value that an index over an expression cannot hold",
	3907:         "a value that an index over an expression cannot hold",
	3988:         "text that its character set cannot hold",
	4025:         "a broken check constraint",
}

// fullMessage begins the form of an error that may quote a row.
const fullMessage = "MySQL says: "

// culprit matches the end of a message, which follows any value.
var culprit = regexp.MustCompile(`for ((?:key|column) '[^']*')(?: at row \d+)?$`)

// number returns 0 unless the error is the server's.
func number(err error) uint16 {
	if failure, ok := errors.AsType[*driver.MySQLError](err); ok {
		return failure.Number
	}
	return 0
}

func classify(err error) error {
	switch code := number(err); {
	case errors.Is(err, driver.ErrPktTooLarge):
		return &replica.Refusal{Err: errors.New("it is larger than the server's max_allowed_packet; raise that, and `resume`"), Fault: replica.InRow}
	case code == 0 || slices.Contains(passing, code):
		return err
	case inRow[code] == "":
		return &replica.Refusal{Err: err, Fault: replica.InStatement}
	default:
		facts, fault := fmt.Sprint("error ", code), replica.InRow
		if match := culprit.FindStringSubmatch(err.Error()); match != nil {
			facts += ", " + match[1]
		}
		if code == errDuplicate || code == errOverflow {
			fault = replica.InRival
		}
		quoting := destination.Quoting{Summary: fmt.Sprintf("MySQL reports %s (%s)", inRow[code], facts), Full: fullMessage + err.Error()}
		return &replica.Refusal{Err: quoting, Fault: fault}
	}
}
