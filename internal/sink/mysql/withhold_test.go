package mysql

import (
	"fmt"
	"strings"
	"testing"

	driver "github.com/go-sql-driver/mysql"
)

func TestOnlyMessagesThatAreKnownToQuoteNoRowAreShown(t *testing.T) {
	for _, c := range []struct {
		number         uint16
		state, message string
		shown          bool
	}{
		{1411, "HY000", "Incorrect datetime value: 'WORD' for function str_to_date", false},
		{1526, "HY000", "Table has no partition for value WORD", false},
		{1064, "42000", "You have an error in your SQL syntax near 'WORD'", false},
		{1292, "22007", "Truncated incorrect DOUBLE value: 'for column 'WORD'", false},
		{1205, "45000", "a trigger says WORD", false},
		{60000, "HY000", "WORD", false},
		{1406, "22001", "Data too long for column 'WORD' at row 1", true},
		{1146, "42S02", "Table 'shop.WORD' doesn't exist", true},
		{1142, "42000", "INSERT command denied for table 'WORD'", true},
	} {
		got := classify(&driver.MySQLError{Number: c.number, SQLState: [5]byte([]byte(c.state)), Message: c.message}).Error()
		if strings.Contains(got, "WORD") != c.shown || !strings.Contains(got, fmt.Sprint(c.number)) {
			t.Errorf("%q reads %q", c.message, got)
		}
	}
}
