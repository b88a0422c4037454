package mysql

import (
	"cmp"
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
	errLogFormat    = 1665
	// errOverflow is what an upsert's guard raises.
	errOverflow = 1690
)

var ofPrivileges = []uint16{1044, 1045, 1095, 1142, 1143, 1227}

// ofSize has the errors for a transaction's size: in the binary log's cache, in locks, in Group Replication and in Galera.
var ofSize = []uint16{1197, 1206, 3100, 1180}

// passing has the errors about the server's state.
var passing = slices.Concat(
	[]uint16{1040, 1053, 1152, 1158, 1159, 1160, 1161, 1203, 1226, 1317, 1927, 1969, 3024, 3169, 4031},                            // the connection or the statement was ended
	[]uint16{1205, 1206, 1213, 1412, 1614, 1020, 1047, 1180, 3100, 3101},                                                          // locks, and a cluster's conflicts
	[]uint16{3, 1006, 1016, 1021, 1026, 1028, 1030, 1034, 1037, 1038, 1041, 1114, 1197, 1296, 1297, 1598, 1637, 1878, 3675, 3680}, // disk and memory
	[]uint16{1036, 1290, 1792, 1836, 1874},                                                                                        // read-only
	ofPrivileges,
)

// lacksRoom matches a table that cannot be created for want of disk or files. The same error has other causes.
var lacksRoom = regexp.MustCompile(`^Error 1005\b.*\(errno: (23|24|28|122|135|189)\b`)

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
	1411:         "a value that a function cannot read",
	1441:         "a date that is out of range",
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

// ofDefinitions has the errors whose messages have only names, types and limits.
var ofDefinitions = slices.Concat(
	[]uint16{1007, 1008, 1049, 1050, 1051, 1054, 1060, 1061, 1072, 1091, 1094, 1146, 1176, 1305, 1347, 1364, 1449}, // what is there, or is not
	[]uint16{1059, 1102, 1103, 1115, 1166, 1193, 1253, 1273, 1280, 1286, 1298},                                     // names and settings
	[]uint16{1063, 1067, 1074, 1090, 1101, 1117, 1136, 1138, 1235, 1425, 1426, 1427, 1439, 1845, 1846},             // columns
	[]uint16{1068, 1069, 1070, 1071, 1075, 1089, 1167, 1170, 1171, 1173, 1709, 3152, 3522, 3750},                   // indexes
	[]uint16{1901, 1903, 1906, 3102, 3105, 3106, 3107, 3108, 3109, 3753, 3757, 3758, 3763, 3837, 3959},             // expressions
	[]uint16{1217, 1451, 1452, 1553, 1701, 1828, 1829, 1832, 1833, 3730, 3780},                                     // foreign keys
	[]uint16{1481, 1486, 1491, 1493, 1499, 1503, 1505, 1506, 1507, 1508, 1512, 1517, 1564, 1659, 1735},             // partitions
	[]uint16{1005, 1010, 1025, 1153}, // files and packets
)

// fullMessage begins the form of an error that may quote a row.
const fullMessage = "MySQL says: "

// culprit matches the end of a message, which follows any value.
var culprit = regexp.MustCompile(`for ((?:key|column) '[^']*')(?: at row \d+)?$`)

// namesCulprit has the errors whose messages end so. Another's may end with a value that only looks like that.
var namesCulprit = []uint16{errDuplicate, 1264, 1265, 1366, 1406}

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
		return &replica.Refusal{Err: replica.ErrOversized, Fault: replica.InRow}
	case code == errLogFormat: // Only an administrator may change that, even for one session.
		return errors.New("the server logs statements, which it cannot do under READ COMMITTED; set its binlog_format to ROW or MIXED")
	case slices.Contains(ofSize, code):
		return fmt.Errorf("%w: %w", replica.ErrTooLarge, withholdValues(err))
	case code == 0 || slices.Contains(passing, code) || lacksRoom.MatchString(err.Error()):
		return withholdValues(err)
	case code == errDuplicate || code == errOverflow:
		return &replica.Refusal{Err: withholdValues(err), Fault: replica.InRival}
	case inRow[code] != "":
		return &replica.Refusal{Err: withholdValues(err), Fault: replica.InRow}
	}
	return &replica.Refusal{Err: withholdValues(err), Fault: replica.InStatement}
}

// withholdValues makes an error fit for a log or a status. It passes on only the messages that are known to quote no row.
func withholdValues(err error) error {
	failure, fromServer := errors.AsType[*driver.MySQLError](err)
	if !fromServer {
		return err
	}
	// A trigger may say anything, under any number.
	code, signalled := failure.Number, string(failure.SQLState[:2]) == "45"
	if !signalled && (slices.Contains(passing, code) || slices.Contains(ofDefinitions, code)) {
		return err
	}
	facts := fmt.Sprint("error ", code)
	if match := culprit.FindStringSubmatch(failure.Message); match != nil && !signalled && slices.Contains(namesCulprit, code) {
		facts += ", " + match[1]
	}
	meaning := cmp.Or(inRow[code], "an error whose message is withheld, since it may quote a row")
	return destination.Quoting{Summary: fmt.Sprintf("MySQL reports %s (%s)", meaning, facts), Full: fullMessage + err.Error()}
}
