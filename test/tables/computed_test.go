package tables

import (
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// The demo is such a store.
func TestFrontWorksBesideAScenariosTables(t *testing.T) {
	testtool.Find(t, "mysqld")
	t.Parallel()
	f := startLab(t, "--set=tables=[{name: larkspur.orders, range: [1, 24]}]",
		"--set=store.data=[{range: [0, 1], rows_per_shard: 0}, {range: [1, 24], rows_per_shard: 1, value_bytes: [[64, 1]]}]").addFront(t)
	f.subscribe(t, "notes", "blog")
	s := f.createDatabase(t, "blog")
	s.run("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT); INSERT INTO notes VALUES (1, 'old'); TRUNCATE notes; INSERT INTO notes VALUES (2, 'new')")
	f.openCopy(t, "notes", client.Options{}).mustEqual(s)

	_, _ = f.db.Exec("CREATE DATABASE larkspur") // MySQL may be stopped before it answers.
	select {
	case <-f.process.Done():
	case <-time.After(patience):
	}
	if log := proc.LogTail(f.log); !strings.Contains(log, "has a database larkspur already") {
		t.Errorf("the front took a second database of that name, and said %q", log)
	}
}
