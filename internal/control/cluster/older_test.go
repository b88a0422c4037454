package cluster

import (
	"errors"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// The catalog raises its format once OlderMembers returns none.
func TestAnOldProcessThatRunsOnlySinksCountsAsOlder(t *testing.T) {
	f := newFixture(t)
	must(f.etcd.Put(t.Context(), "/fairfeed/sinks/runners/sinks:7480", `{"capacity":8}`))
	var wrong error
	if len(must(OlderMembers(t.Context(), f.etcd))) == 0 {
		wrong = errors.New("the format would rise while that process runs")
	}
	testtool.KnownIssue(t, "old-sink-process-exits-in-upgrade", wrong)
}
