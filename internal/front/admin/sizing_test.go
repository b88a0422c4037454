package admin

import (
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
)

const megabyte = 1e6

// carry makes both pullers report so many megabytes a second of live changes, on links of limit.
func (w *world) carry(in, out, limit float64, hotStandby bool) {
	for _, report := range w.reports {
		report.Puller = &fairfeedv1.PullerStatus{
			Shards: &fairfeedv1.ShardCounts{Total: 250_000}, ChangesPerSecond: 130_000,
			Headroom: &fairfeedv1.Headroom{HotStandby: hotStandby, Resources: []*fairfeedv1.Headroom_Resource{
				{Name: string(capacity.InboundLink), LiveUse: in * megabyte, Limit: limit * megabyte},
				{Name: string(capacity.OutboundLink), LiveUse: out * megabyte, Limit: limit * megabyte},
				{Name: string(capacity.CPU), LiveUse: 0.4, Limit: 8},
			}},
		}
	}
	w.measure(0.001)
}

func TestSizingRule(t *testing.T) {
	const unknown, fits, doesNotFit = fairfeedv1.LossForecast_UNKNOWN, fairfeedv1.LossForecast_FITS, fairfeedv1.LossForecast_DOES_NOT_FIT
	w := newWorld(t)
	for name, test := range map[string]struct {
		in, out, limit float64
		hotStandby     bool
		frozen         string
		want           fairfeedv1.LossForecast_Verdict
		says           string
	}{
		"room for both":       {in: 10, out: 30, limit: 100, want: fits, says: "If puller a were lost, live changes would fill 60% of the outbound link of puller b."},
		"no room to catch up": {in: 10, out: 40, limit: 100, want: doesNotFit, says: "Add at least 1 puller, for 3 in all."},
		"far too small":       {in: 90, out: 40, limit: 100, want: doesNotFit, says: "180% of the inbound link of puller b. Up to 70% is safe. Add at least 2 pullers"},
		"already received":    {in: 60, out: 10, limit: 100, hotStandby: true, want: fits, says: "60% of the inbound link"},
		"speed not known":     {in: 10, out: 35, want: unknown, says: "if every puller's link carries at least 800 Mbit/s each way"},
		"only CPU in use":     {want: fits, says: "10% of the CPU"},
		"one is silent":       {in: 10, out: 30, limit: 100, frozen: "a", want: unknown, says: "Puller a does not answer"},
		"the other is full":   {in: 10, out: 90, limit: 100, frozen: "a", want: doesNotFit, says: "90% of the outbound link of puller b"},
	} {
		w.carry(test.in, test.out, test.limit, test.hotStandby)
		w.frozen = test.frozen
		if got := must(w.GetClusterStatus(w.ctx, nil)).LossForecast; got.Verdict != test.want || !strings.Contains(got.Reason+" "+got.Advice, test.says) {
			t.Errorf("%s: got %v", name, got)
		}
	}
	if alone := forecastLoss(nil, []cluster.Bequest{{Owner: "a"}}); alone.Verdict != doesNotFit || !strings.Contains(alone.Advice, "another puller") {
		t.Errorf("with one puller, got %v", alone)
	}
}

// The loads are those of one puller among three, and among five, on links of 1,500 Mbit/s.
func TestAnExactSnapshotOnCrowdedLinksIsAdvisedAgainst(t *testing.T) {
	w := newWorld(t)
	w.RowsPerShard = 100
	advice := func(name string, shards int, start fairfeedv1.SubscriptionSpec_Start) string {
		request := snapshotOf(name, shards)
		request.Start = start
		return must(w.create(request)).Scan.Advice
	}
	w.carry(42, 79, 187, false)
	if got := advice("on-five", 450_000, fairfeedv1.SubscriptionSpec_SNAPSHOT); got != "" {
		t.Errorf("on five pullers the advice is %q", got)
	}
	w.carry(69, 132, 187, false)
	got := advice("on-three", 450_000, fairfeedv1.SubscriptionSpec_SNAPSHOT)
	if !strings.Contains(got, "83% of the outbound link of puller b") || !strings.Contains(got, "Add a puller, or use a rolling snapshot") {
		t.Errorf("on three pullers the advice is %q", got)
	}
	if got := advice("small", 1000, fairfeedv1.SubscriptionSpec_SNAPSHOT) + advice("rolling", 450_000, fairfeedv1.SubscriptionSpec_ROLLING); got != "" {
		t.Errorf("a small snapshot or a rolling one is advised: %q", got)
	}
}

func TestPullersAreSortedAsPeopleCount(t *testing.T) {
	want := []string{"10.0.0.9:7480", "10.0.0.10:80", "10.0.0.10:7480", "feed2:7480", "feed10:7480"}
	got := slices.Clone(want)
	slices.Reverse(got)
	if slices.SortFunc(got, compareAddresses); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestALossDoesNotFitIfSinksWouldHaveNoRoom(t *testing.T) {
	pullers := []*fairfeedv1.PullerStatus{{Address: "small"}, {Address: "large"}}
	got := forecastSinkLoss(pullers, func(lost string) int { return map[string]int{"large": 3}[lost] })
	if got.GetVerdict() != fairfeedv1.LossForecast_DOES_NOT_FIT || got.Reason != "If puller large were lost, no process would have room for 3 parts of sinks." {
		t.Errorf("the forecast is %v", got)
	}
	if got := forecastSinkLoss(pullers, func(string) int { return 0 }); got != nil {
		t.Errorf("with room for every part, the forecast is %v", got)
	}
}
