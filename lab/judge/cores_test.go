package judge

import (
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

func TestARunIsInvalidIfTheLabWasStarved(t *testing.T) {
	for name, c := range map[string]struct {
		own      int
		full     Window
		withheld float64
		check    string
		want     string
	}{
		"calm":                    {own: 4, check: "lag"},
		"a short peak":            {own: 4, full: Window{10, 13}, check: "lag"},
		"full":                    {own: 4, full: Window{10, 16}, check: "lag", want: "its 4 cores 100% busy for 5 s from 10 s"},
		"full in the start":       {own: 4, full: Window{-9, -2}, check: "lag"},
		"full in a judged start":  {own: 4, full: Window{-9, -2}, check: "cold_start", want: "100% busy"},
		"withheld":                {own: 4, withheld: 0.1, check: "lag", want: "withheld 10%"},
		"full, with shared cores": {full: Window{0, 30}, withheld: 0.5, check: "lag"},
	} {
		cores := Cores{Machine: "the lab", Own: c.own, All: 8}
		var sum proc.CoreTime
		for at := -10.0; at <= 30; at++ {
			cores.Samples = append(cores.Samples, CoreSample{At: at, Own: sum, All: sum})
			sum = proc.CoreTime{Busy: sum.Busy + 0.5, Withheld: sum.Withheld + c.withheld, Total: sum.Total + 1}
			if c.full[0] <= at && at < c.full[1] {
				sum.Busy += 0.5
			}
		}
		j := &judge{
			Evidence: Evidence{Cores: []Cores{cores}, ColdStartS: 10},
			scenario: &scenario.Scenario{Duration: 30, Pass: []scenario.Check{{Check: c.check, Basis: scenario.Goal}}},
		}
		got := strings.Join(j.starved(j.timed(Selection{Bases: []string{scenario.Goal}})), "; ")
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
