package judge

import (
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

// A gauge is something of a puller's that a leak would raise, and the quantile that stands for a period.
type gauge struct {
	name     string
	of       func(*Puller) [][2]float64
	quantile float64
}

var gauges = []gauge{
	// The live heap swings threefold with what the log keeps for laggards. A leak raises its floor.
	{"live heap", func(p *Puller) [][2]float64 { return p.LiveHeap }, 0.1},
	{"resident memory", func(p *Puller) [][2]float64 { return p.RSS }, 0.5},
	{"goroutines", func(p *Puller) [][2]float64 { return p.Goroutines }, 0.5},
}

// level returns false if there is no sample in w.
func (g gauge) level(p *Puller, w Window) (float64, bool) {
	var values []float64
	for _, point := range g.of(p) {
		if w.Contains(point[0]) && point[1] > 0 {
			values = append(values, point[1])
		}
	}
	if len(values) == 0 {
		return 0, false
	}
	slices.Sort(values)
	return values[int(g.quantile*float64(len(values)))], true
}

// flat compares each puller's gauges in the last third of the window with the first.
func (j *judge) flat(c scenario.Check) report.Check {
	w := WindowOf(c.Window)
	third := (w[1] - w[0]) / 3
	verdict := report.Check{Bound: c.Under, Passed: true, NotRun: j.missingPullers()}
	for i := range j.Pullers {
		p := &j.Pullers[i]
		for _, g := range gauges {
			first, began := g.level(p, Window{w[0], w[0] + third})
			last, ended := g.level(p, Window{w[1] - third, w[1]})
			if !began || !ended {
				verdict.NotRun = fmt.Sprintf("puller %d gave no samples of its %s", p.Index, g.name)
				continue
			}
			if last/first > verdict.Value {
				verdict.Value, verdict.Detail = last/first, fmt.Sprintf("times the first third; worst: puller %d's %s", p.Index, g.name)
			}
			if last/first >= c.Under {
				fail(&verdict, "puller %d's %s rose from %.0f to %.0f", p.Index, g.name, first, last)
			}
		}
	}
	verdict.Passed = verdict.Passed && verdict.NotRun == ""
	return verdict
}
