package merge

import (
	"maps"
	"slices"
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestRelieve(t *testing.T) {
	const now, owner, standby = 1 << 50, 0, 1
	type answers = []*pullerv1.ProbeResponse
	with := func(laggards uint32) *pullerv1.ProbeResponse {
		return &pullerv1.ProbeResponse{ResolvedTs: now, LogStartTs: now - 1, Laggards: laggards}
	}
	stale, longLog := with(0), with(2)
	stale.ResolvedTs, longLog.LogStartTs = tso.Add(now, -2*stayMargin), 1
	for name, c := range map[string]struct {
		answers answers
		current int
		lag     time.Duration
		want    []int
	}{
		"some go to an idle standby": {answers{with(2), with(0)}, owner, 2 * farBehind, []int{owner, standby}},
		"but not the last":           {answers{with(1), with(0)}, owner, 2 * farBehind, []int{owner}},
		"nor to a busy one":          {answers{with(9), with(1)}, owner, 2 * farBehind, []int{owner}},
		"nor to a stale one":         {answers{with(2), stale}, owner, 2 * farBehind, []int{owner}},
		"nor to a silent one":        {answers{with(2), nil}, owner, 2 * farBehind, []int{owner}},
		"nor from the log":           {answers{longLog, with(0)}, owner, 2 * farBehind, []int{owner}},
		"nor with little to read":    {answers{with(2), with(0)}, owner, farBehind / 2, []int{owner}},
		"it stays while it is alone": {answers{with(0), with(1)}, standby, 2 * farBehind, []int{standby}},
		"and else goes back":         {answers{with(3), with(2)}, standby, 2 * farBehind, []int{owner}},
	} {
		chosen := make(map[int]bool)
		for range 64 {
			chosen[relieve(c.answers, owner, c.current, tso.Add(now, -c.lag))] = true
		}
		if got := slices.Sorted(maps.Keys(chosen)); !slices.Equal(got, c.want) {
			t.Errorf("%s: chose among %v, want %v", name, got, c.want)
		}
	}
}
