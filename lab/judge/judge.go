package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

// judge holds a run's evidence with the scenario that produced it.
type judge struct {
	Evidence
	scenario *scenario.Scenario
	events   []scenario.Event
}

// rules decides each check. A rule fills in the value, bound, verdict and detail.
var rules = map[string]func(*judge, scenario.Check) report.Check{
	"safety":             (*judge).safety,
	"lag":                (*judge).lag,
	"excess_lag":         (*judge).excessLag,
	"row_latency":        (*judge).rowLatency,
	"recovered":          (*judge).recovered,
	"fresh_after_faults": (*judge).freshAfterFaults,
	"live":               (*judge).live,
	"go_live_ratio":      (*judge).goLiveRatio,
	"spare_ratio":        (*judge).spareRatio,
	"over_capacity":      (*judge).overCapacity,
	"task_wait":          (*judge).taskWait,
	"scan_cap":           (*judge).scanCap,
	"duplicates":         (*judge).duplicates,
	"no_silent_stall":    (*judge).noSilentStall,
	"scan_estimate":      (*judge).scanEstimate,
	"consumer_wait":      (*judge).consumerWait,
	"served_or_error":    (*judge).servedOrError,
	"admission":          (*judge).admission,
	"retry_rate":         (*judge).retryRate,
	"store_passes":       (*judge).storePasses,
	"rescan_share":       (*judge).rescanShare,
	"history_reads":      (*judge).historyReads,
	"gc_hold":            (*judge).gcHold,
	"spread":             (*judge).spread,
	"released":           (*judge).released,
	"drained":            (*judge).drained,
	"puller_limits":      (*judge).pullerLimits,
	"cold_start":         (*judge).coldStart,
	"zone_crossings":     (*judge).zoneCrossings,
	"page_crossings":     (*judge).pageCrossings,
	"flat":               (*judge).flat,
}

// Selection says which checks decide a run's outcome.
type Selection struct {
	Bases []string
	// Only, unless empty, narrows them by name.
	Only []string
}

func (s Selection) includes(c scenario.Check) bool {
	return slices.Contains(s.Bases, c.Basis) && (len(s.Only) == 0 || slices.Contains(s.Only, c.Check))
}

// Run judges a finished run.
func Run(s *scenario.Scenario, e Evidence, judged Selection) *report.Report {
	j := &judge{Evidence: e, scenario: s, events: s.Occurrences()}
	slices.SortFunc(j.Traces, func(a, b Trace) int { return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Part, b.Part)) })
	slices.SortFunc(j.Pullers, func(a, b Puller) int { return cmp.Compare(a.Index, b.Index) })
	invalid := slices.Concat(e.Invalid, j.shortfall(), j.starved(j.timed(judged)))
	r := newReport(s, judged, invalid, func(c scenario.Check) report.Check { return rules[c.Check](j, c) })
	r.Figures, r.Charts, r.Marks = j.figures(), j.charts(), j.marks()
	r.Phases = j.phases()
	return r
}

// Abandoned reports a run that could not be finished: none of its checks was run. The cores say whether the lab was to blame.
func Abandoned(s *scenario.Scenario, cores []Cores, judged Selection, cause error) *report.Report {
	r := newReport(s, judged, []string{cause.Error()}, func(scenario.Check) report.Check { return report.Check{NotRun: "the run did not finish"} })
	r.Figures, r.Charts = map[string]float64{}, []report.Chart{{Title: lagTitle}}
	whole := Window{-float64(s.WallLimit), float64(s.WallLimit)}
	coreFigures(r.Figures, cores, whole, Window{whole[0], 0})
	return r
}

func newReport(s *scenario.Scenario, judged Selection, invalid []string, decide func(scenario.Check) report.Check) *report.Report {
	r := &report.Report{Scenario: s.Name, Seed: s.Seed, Invalid: invalid, Checks: []report.Check{}}
	failed := false
	for _, c := range s.Pass {
		verdict := decide(c)
		verdict.Check, verdict.Basis, verdict.Subs, verdict.Judged = c.Check, c.Basis, append([]string{}, c.Subs...), judged.includes(c)
		r.Checks = append(r.Checks, verdict)
		failed = failed || verdict.Judged && !verdict.Passed
		if verdict.Judged && verdict.NotRun != "" && len(invalid) == 0 {
			r.Invalid = append(r.Invalid, fmt.Sprintf("%s was not run: %s", c.Check, verdict.NotRun))
		}
	}
	r.Valid = len(r.Invalid) == 0
	r.Passed = r.Valid && !failed
	return r
}

// shortfall applies the 98% rule. Commit times are hashed, so a small count may miss its plan by chance.
func (j *judge) shortfall() []string {
	const share, deviations = 0.98, 4
	achieved, planned := j.Store.Computed-float64(j.Store.LateChanges), j.Store.Planned
	if achieved >= share*planned-deviations*math.Sqrt(planned) {
		return nil
	}
	return []string{fmt.Sprintf("the store achieved only %.0f of %.0f planned changes", achieved, planned)}
}

// requests returns the consumers that a check selects, even those of refused subscriptions.
func (j *judge) requests(subs scenario.Selector) (traces []*Trace) {
	for i := range j.Traces {
		if t := &j.Traces[i]; subs.Matches(t.Member, t.Standing) {
			traces = append(traces, t)
		}
	}
	return traces
}

// accepted returns the selected consumers whose subscription came to exist.
func (j *judge) accepted(subs scenario.Selector) []*Trace {
	return slices.DeleteFunc(j.requests(subs), func(t *Trace) bool { return !t.Accepted })
}

// finding is a check's result for one consumer.
type finding struct {
	value float64
	// failure, if set, fails the check whatever the value.
	failure string
	// absent says that the subscription did not exist when it would be measured.
	absent bool
}

// worst applies a measure to each consumer, and holds if every value is within the bound.
func worst(traces []*Trace, bound float64, within func(value, bound float64) bool, what string, measure func(*Trace) finding) report.Check {
	const maxFailures = 10
	c := report.Check{Bound: bound, Passed: true, NotRun: "no such subscription existed at the time"}
	for _, t := range traces {
		f := measure(t)
		if f.absent {
			continue
		}
		if c.NotRun != "" || f.value > c.Value {
			c.Value, c.NotRun, c.Detail = f.value, "", fmt.Sprintf("%s; worst: %s", what, t.Name())
		}
		if f.failure != "" && len(c.Failures) < maxFailures {
			c.Failures = append(c.Failures, t.Name()+": "+f.failure)
		}
		c.Passed = c.Passed && f.failure == "" && within(f.value, bound)
	}
	c.Passed = c.Passed && c.NotRun == ""
	return c
}

func under(value, bound float64) bool { return value < bound }

func atMost(value, bound float64) bool { return value <= bound }

// fail adds a failure that the check's value does not show.
func fail(c *report.Check, format string, args ...any) {
	c.Passed, c.Failures = false, append(c.Failures, fmt.Sprintf(format, args...))
}
