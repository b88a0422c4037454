package judge

import (
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

const (
	// The lab's cores are full if they were idle for under 1-fullShare of fullForS.
	fullShare, fullForS = 0.95, 5
	// withheldShare is how much of a run's cores its host may keep back.
	withheldShare = 0.05
)

// Cores is the use of one machine's cores, from before the set-up until the consumers stop.
type Cores struct {
	Machine string
	// Role is empty if the machine plays them all.
	Role string
	// Own is how many of All the lab had to itself.
	Own, All int
	Samples  []CoreSample
}

// CoreSample holds totals since the machine started.
type CoreSample struct {
	At       float64
	Own, All proc.CoreTime
}

// anySpeed lists the checks that hold on a slow machine, given enough time to drain.
var anySpeed = []string{"safety", "drained", "scan_cap", "puller_limits"}

// JudgesTimings reports whether the outcome of a run depends on the machine's speed.
func (s Selection) JudgesTimings(of *scenario.Scenario) bool {
	return slices.ContainsFunc(of.Pass, func(c scenario.Check) bool { return s.includes(c) && !slices.Contains(anySpeed, c.Check) })
}

// ends returns the first samples at or after each end of a window.
func (c *Cores) ends(w Window) (_, _ CoreSample, ok bool) {
	first := slices.IndexFunc(c.Samples, func(s CoreSample) bool { return s.At >= w[0] })
	if first < 0 {
		return CoreSample{}, CoreSample{}, false
	}
	last := first
	for last+1 < len(c.Samples) && c.Samples[last].At < w[1] {
		last++
	}
	return c.Samples[first], c.Samples[last], true
}

// share returns a part of the cores' time in a window.
func (c *Cores) share(w Window, of func(CoreSample) (part, whole float64)) float64 {
	first, last, _ := c.ends(w)
	partBefore, wholeBefore := of(first)
	part, whole := of(last)
	if whole <= wholeBefore {
		return 0
	}
	return (part - partBefore) / (whole - wholeBefore)
}

func ownBusy(s CoreSample) (part, whole float64) { return s.Own.Busy, s.Own.Total }

func allBusy(s CoreSample) (part, whole float64) { return s.All.Busy, s.All.Total }

func withheld(s CoreSample) (part, whole float64) { return s.All.Withheld, s.All.Total }

// busiest returns the highest use of the lab's own cores in any fullForS of a window, and when that began.
func (c *Cores) busiest(w Window) (share, at float64) {
	if len(c.Samples) == 0 {
		return 0, 0
	}
	w = Window{max(w[0], c.Samples[0].At), min(w[1], c.Samples[len(c.Samples)-1].At)}
	for from := w[0]; from == w[0] || from+fullForS <= w[1]; from++ {
		if busy := c.share(Window{from, from + fullForS}, ownBusy); busy > share {
			share, at = busy, from
		}
	}
	return share, at
}

// timed is the period whose timings are judged. It has the cold start only if a check is of that.
func (j *judge) timed(judged Selection) Window {
	w := Window{0, float64(j.scenario.Duration)}
	if slices.ContainsFunc(j.scenario.Pass, func(c scenario.Check) bool { return c.Check == "cold_start" && judged.includes(c) }) {
		w[0] = -j.ColdStartS
	}
	return w
}

// starved says why the timings of a run in which the lab had cores of its own are not the product's.
func (j *judge) starved(w Window) (reasons []string) {
	if !slices.ContainsFunc(j.Cores, func(c Cores) bool { return c.Own > 0 }) {
		return nil
	}
	for _, c := range j.Cores {
		if busy, at := c.busiest(w); busy >= fullShare {
			reasons = append(reasons, fmt.Sprintf("%s had its %d cores %.0f%% busy for %d s from %.0f s", c.Machine, c.Own, 100*busy, fullForS, at))
		}
		if lost := c.share(w, withheld); lost >= withheldShare {
			reasons = append(reasons, fmt.Sprintf("the host of %s withheld %.0f%% of its cores", c.Machine, 100*lost))
		}
	}
	return reasons
}

// coreFigures are those of the worst machine.
func coreFigures(f map[string]float64, cores []Cores, timeline, start Window) {
	raise := func(name string, value float64) { f[name] = max(f[name], value) }
	for _, c := range cores {
		f["lab_cores"] += float64(c.Own)
		raise("machine_busy", c.share(timeline, allBusy))
		raise("host_withheld", c.share(timeline, withheld))
		if c.Own > 0 {
			peak, _ := c.busiest(timeline)
			peakAtStart, _ := c.busiest(start)
			raise("lab_busy", c.share(timeline, ownBusy))
			raise("lab_busy_peak", peak)
			raise("lab_busy_start_peak", peakAtStart)
		}
	}
}

func (j *judge) coreChart() report.Chart {
	chart := report.Chart{Title: "Use of the machine's cores (%)"}
	for _, c := range j.Cores {
		plot := func(name string, of func(CoreSample) (part, whole float64)) {
			series := report.Series{Name: c.Machine + name}
			for _, s := range c.Samples {
				series.Points = j.addPoint(series.Points, s.At, 100*c.share(Window{s.At, s.At + 1}, of))
			}
			chart.Series = append(chart.Series, series)
		}
		if plot(", withheld", withheld); c.Own > 0 {
			plot(", own cores", ownBusy)
		} else {
			plot(", shared cores", allBusy)
		}
	}
	return chart
}

func (j *judge) coldStart(c scenario.Check) report.Check {
	return report.Check{
		Value: j.ColdStartS, Bound: float64(c.UnderS), Passed: j.ColdStartS < float64(c.UnderS),
		Detail: "s, until every standing subscription was live",
	}
}
