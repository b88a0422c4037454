package judge

import (
	"math"
	"testing"

	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

func TestZoneCrossingsLeaveOutSnapshots(t *testing.T) {
	quarter := check.Tally{SnapshotBytes: 1, ChangeBytes: 3}
	j := &judge{
		scenario: &scenario.Scenario{Store: scenario.Store{Zones: 3}, Pullers: scenario.Pullers{Zones: 3}},
		Evidence: Evidence{
			Crossings: Crossings{Store: 1000, Peers: 400},
			Store:     &Store{Zero: zero, End: 30, ChangeBytes: 100},
			Traces: []Trace{
				{Accepted: true, CrossedBytes: 200, Tally: check.Tally{SnapshotBytes: 1, ChangeBytes: 1}},
				{Accepted: true, Member: scenario.Member{Gateway: true}, Tally: quarter},
			},
		},
	}
	j.Store.Load = []control.Load{
		{At: zero - workload.Second, PageBytes: 999, CrossingPageBytes: 999},
		{At: zero + workload.Second, PageBytes: 900, CrossingPageBytes: 590},
		{At: zero + 25*workload.Second, PageBytes: 100, CrossingPageBytes: 10},
	}
	f := map[string]float64{}
	j.zoneFigures(f)
	if math.Abs(f["zone_crossings"]-(4+3+1)) > 1e-9 || f["zone_snapshot_bytes"] != 600+100+100 || f["zone_crossed_bytes"] != 1600 {
		t.Errorf("got %v", f)
	}
	late := [2]scenario.Seconds{20, 30}
	if !j.zoneCrossings(scenario.Check{Under: 8.1}).Passed || j.zoneCrossings(scenario.Check{Under: 7.9}).Passed ||
		!j.pageCrossings(scenario.Check{Window: late, MaxShare: 0.11}).Passed || j.pageCrossings(scenario.Check{Window: late, MaxShare: 0.09}).Passed {
		t.Error("a check does not follow its bound")
	}
}
