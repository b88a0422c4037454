package history_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/lab/history"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/rig"
	"github.com/fairfeed/fairfeed/lab/history/verify"
	"github.com/fairfeed/fairfeed/lab/proc"
)

func TestMain(m *testing.M) {
	rig.ServeIfChild()
	m.Run()
}

func buildPuller(t *testing.T) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "fairfeed")
	if output, err := exec.Command("go", "build", "-ldflags=-s", "-o", program, "github.com/fairfeed/fairfeed/cmd/fairfeed").CombinedOutput(); err != nil {
		t.Fatalf("build the puller: %v\n%s", err, output)
	}
	return program
}

// With no faults of processes, no puller's count is lost.
func TestSmallPullersHaveToShed(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs seven processes for a quarter of a minute")
	}
	report, err := history.Run(t.Context(), history.Options{
		Seed: 6, Duration: 14 * time.Second, FaultGap: 24 * time.Hour, LongestFault: rig.UsualLongestFault, Shards: 16, Writers: 2, Subscriptions: 3,
		Dir: t.TempDir(), PullerBin: buildPuller(t),
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range report.Violations {
		t.Error(v)
	}
	if t.Log(report.Gaps, report.Faults); report.Gaps["out_of_memory"] == 0 {
		t.Error("no puller shed a shard")
	}
}

func TestPromisesHoldThroughFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs seven processes for half a minute")
	}
	o := history.Options{
		Seed: 2, Duration: 12 * time.Second, FaultGap: time.Second, LongestFault: rig.UsualLongestFault, Shards: 16, Writers: 2, Subscriptions: 9, Extras: extras.Default(),
		Dir: t.TempDir(), PullerBin: buildPuller(t),
	}
	report, err := history.Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%s\n%+v\n%v", report.Setting, report.Counts, report.Faults)
	for _, v := range report.Violations {
		t.Error(v)
	}
	if c := report.Counts; c.Changes == 0 || c.SnapshotRows == 0 || c.Rows == c.SnapshotRows || c.BankTotals == 0 || len(report.Faults) == 0 {
		t.Error("the run did too little to show anything")
	}
	if t.Failed() {
		logs, _ := filepath.Glob(filepath.Join(o.Dir, "*.log"))
		for _, log := range logs {
			t.Logf("%s:\n%s", filepath.Base(log), proc.LogTail(log))
		}
		return
	}
	if !loseOneChange(report.History) || len(verify.Check(report.History).Violations) == 0 {
		t.Error("the loss of one change from the real record went unnoticed")
	}
}

// loseOneChange removes the first change that a stream's own watermark covers.
func loseOneChange(h *record.History) (lost bool) {
	for _, g := range h.Generations {
		for _, s := range g.Streams {
			var first *record.Event
			for i, e := range s.Events {
				switch {
				case e.Kind == record.Opened || e.Kind == record.Rewind:
					first = nil
				case first == nil && len(e.Rows) > 0 && e.Rows[0].Op != record.Snapshot:
					first = &s.Events[i]
				case first != nil && e.Watermark >= first.Rows[0].TS:
					first.Rows = first.Rows[1:]
					return true
				}
			}
		}
	}
	return false
}
