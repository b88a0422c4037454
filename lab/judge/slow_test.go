package judge

import (
	"testing"

	"github.com/fairfeed/fairfeed/lab/scenario"
)

func TestASlowMachineConfirmsAClaimOnlyWhileItRunsShort(t *testing.T) {
	const cpu, path = "over capacity: the CPU of puller a:1", "the path of puller a:1 from storage node 1 is full"
	p := Puller{Address: "a:1", Cores: 4, Quotas: []Quota{{Window{20, 30}, 0.5}, {Window{50, 60}, 1}}}
	for at := 0.0; at <= 90; at++ {
		p.CPU = append(p.CPU, [2]float64{at, at / 2})
		p.Link = append(p.Link, LinkSample{At: at, Lost: int64(min(max(at-20, 0), 10))})
	}
	p.Demand = p.CPU
	j := &judge{scenario: &scenario.Scenario{}, Evidence: Evidence{Pullers: []Puller{p}}}
	for at, want := range map[float64]bool{15: false, 25: true, 45: false, 58: false} {
		for _, claim := range []string{cpu, path} {
			if got := j.confirmsShortage(claim, at); got != want {
				t.Errorf("%q at %g s is confirmed: %t", claim, at, got)
			}
		}
	}
}
