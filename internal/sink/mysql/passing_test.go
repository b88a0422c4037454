package mysql

import (
	"errors"
	"testing"

	driver "github.com/go-sql-driver/mysql"

	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

func TestAFullDiskOrAKilledSessionIsNoRefusal(t *testing.T) {
	for failure, want := range map[driver.MySQLError]bool{
		{Number: 1296, Message: "Got error 59 'Temp file write failure' from InnoDB"}:              false,
		{Number: 3169, Message: "Session was killed"}:                                              false,
		{Number: 3680, Message: "Failed to create schema directory 'shop' (errno: 28 - No space)"}: false,
		{Number: 1005, Message: `Can't create table t (errno: 135 "No more room in record file")`}: false,
		{Number: 1005, Message: `Can't create table t (errno: 140 "Wrong create options")`}:        true,
	} {
		if _, refused := errors.AsType[*replica.Refusal](classify(&failure)); refused != want {
			t.Errorf("%v is a refusal: %t", &failure, refused)
		}
	}
}
