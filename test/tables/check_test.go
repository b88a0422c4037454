package tables

import (
	"fmt"
	"strings"
	"testing"
	"time"

	storecheck "github.com/fairfeed/fairfeed/internal/check"
	"github.com/fairfeed/fairfeed/internal/puller"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

func TestCheckComparesTheTablesThatADDLLeavesAlone(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run("CREATE TABLE a (id INT PRIMARY KEY, n INT); CREATE TABLE b LIKE a; INSERT a VALUES (1, 1), (2, 2); INSERT b VALUES (1, 1), (2, 2), (3, 3)")
	s.landed()
	var report string
	storecheck.Run(t.Context(), storecheck.Config{
		Store: puller.Config{PD: []string{f.pd}, LinkSpeed: 1e9}, Tables: must(filter.Parse([]string{"shop.*"})),
		Duration: time.Second, CompareBytes: 16 << 20, Patience: time.Minute,
		Report: func(f storecheck.Finding) { report += fmt.Sprintln(f.Verdict, f.Check, f.Detail) },
		Progress: func(activity string) {
			if strings.HasPrefix(activity, "following") {
				s.run("ALTER TABLE a MODIFY n VARCHAR(9)")
				s.landed()
			}
		},
	})
	if !strings.Contains(report, "warn snapshots a snapshot plus 0 changes equals a later snapshot of 3 rows; not compared: the tables that a DDL") {
		t.Error(report)
	}
}
