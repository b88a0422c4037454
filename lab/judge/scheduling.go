package judge

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

const (
	// settleS is how long after a fault its effects are put down to it.
	settleS = 5
	// promiseS is the ten minutes within which a queued task starts.
	promiseS = 600
)

func (j *judge) at(ts uint64) float64 { return clock.Seconds(j.Store.Zero, ts) }

// longestWait takes in the waits after errors. One that never ended counts
// until the subscription did.
func (j *judge) longestWait(t *Trace) float64 {
	follows := func(w control.Wait) bool {
		return slices.ContainsFunc(t.Spans, func(s workload.Span) bool { return !s.Intersect(w.Span).Empty() })
	}
	longest, end := t.PageWaitS, t.Ended
	if t.Error != "" {
		end = t.ErrorAt
	}
	for _, w := range j.Store.OpenWaits {
		if follows(w) {
			longest = max(longest, end-max(j.at(w.Since), t.Answered))
		}
		for _, term := range t.Terms {
			if !term.Span.Intersect(w.Span).Empty() {
				longest = max(longest, min(end, term.Until)-max(j.at(w.Since), t.Answered, term.From))
			}
		}
	}
	return longest
}

func (j *judge) taskWait(c scenario.Check) report.Check {
	verdict := worst(j.accepted(c.Subs), float64(c.UnderS), atMost, "s", func(t *Trace) finding { return finding{value: j.longestWait(t)} })
	if wait := j.Store.LongestWait; wait.For.Seconds() > verdict.Value {
		verdict.Value, verdict.Detail = wait.For.Seconds(), fmt.Sprintf("s, after an error at %.1f s", j.at(wait.Since))
		verdict.Passed = verdict.Passed && verdict.Value <= verdict.Bound
	}
	return verdict
}

// maxBacklog is the most work that may wait on a crowded node.
const maxBacklog = 100 * time.Millisecond

func (j *judge) scanCap(scenario.Check) report.Check {
	slots, crowdedAbove := j.scenario.Store.ScanSlotsPerNode, j.scenario.CrowdedAbove()
	excused := append(j.pullerDown(), j.cutOff()...).settled()
	var pages, backlog control.Load
	var tasks int
	for _, load := range j.Store.Load {
		if excused.overlaps(Window{j.at(load.At), j.at(load.At + control.Bucket)}) {
			continue
		}
		if load.NodePages > pages.NodePages {
			pages = load
		}
		if j.Store.BareReader != nil && j.at(load.At) <= 0 {
			continue // the bare reader's own registrations all come before time 0
		}
		tasks = max(tasks, load.NodeTasks)
		if load.NodeBacklog > backlog.NodeBacklog {
			backlog = load
		}
	}
	waited := backlog.NodeBacklog.Round(10 * time.Microsecond)
	c := report.Check{Value: float64(pages.NodePages), Bound: float64(slots), Passed: true}
	c.Detail = fmt.Sprintf("pages on one node; with catch-ups %d, and above %d the work that waited was %v of %v", tasks, crowdedAbove, waited, maxBacklog)
	if pages.NodePages > slots {
		fail(&c, "%d pages on one node at %.1f s", pages.NodePages, j.at(pages.At))
	}
	if backlog.NodeBacklog > maxBacklog {
		fail(&c, "%v of one node's work waited at %.1f s, with up to %d pages and catch-ups there", waited, j.at(backlog.At), backlog.NodeTasks)
	}
	return c
}

func (j *judge) released(c scenario.Check) report.Check {
	verdict := report.Check{NotRun: "the run ended before the window", Detail: "fewest tasks running or waiting in the store"}
	for _, load := range j.Store.Load {
		tasks := float64(load.Pages + load.Catchups)
		if WindowOf(c.Window).Contains(j.at(load.At)) && (verdict.NotRun != "" || tasks < verdict.Value) {
			verdict.Value, verdict.NotRun, verdict.Passed = tasks, "", tasks == 0
		}
	}
	return verdict
}

// holdAge is how far the oldest GC hold was behind the bucket's end, or 0 if there was none.
func holdAge(load control.Load) float64 {
	if load.OldestHold == 0 {
		return 0
	}
	return clock.Seconds(load.OldestHold, load.At+control.Bucket)
}

func (j *judge) gcHold(c scenario.Check) report.Check {
	verdict := report.Check{Bound: float64(c.UnderS), Passed: true, Detail: "s; nothing held GC back"}
	for _, load := range j.Store.Load {
		at, age := j.at(load.At), holdAge(load)
		if age > verdict.Value {
			verdict.Value, verdict.Passed, verdict.Detail = age, age <= verdict.Bound, fmt.Sprintf("s behind the present, at %.1f s", at)
		}
	}
	return verdict
}

// cause is something that a status may blame, and when the lab knows it to have been true.
type cause struct {
	words *regexp.Regexp
	when  periods
}

func (j *judge) causes(t *Trace, fullSlots periods) []cause {
	storeFaults := append(j.cutOff(), j.during(nil, scenario.KillNode, scenario.PauseNode, scenario.RollingRestart,
		scenario.SilenceShards, scenario.ChangeLeaders, scenario.Move, scenario.Split, scenario.Merge)...)
	slowConsumer := j.during(t, scenario.KillConsumer, scenario.SetConsumerRate)
	if t.MaxRowsPerS > 0 {
		slowConsumer = periods{{t.Requested, t.Ended}}
	}
	return []cause{
		{blamesSlots, fullSlots},
		{blamesTransaction, j.during(nil, scenario.Transaction).settled()},
		{blamesStore, storeFaults.settled()},
		{blamesEtcd, j.during(nil, scenario.SlowPlacement).settled()},
		{blamesConsumer, slowConsumer},
	}
}

var (
	blamesSlots       = regexp.MustCompile(`(?i)\b(slot|queue|pac(ed|ing))`)
	blamesTransaction = regexp.MustCompile(`(?i)\b(transaction|lock)`)
	blamesStore       = regexp.MustCompile(`(?i)\b(node|leader|rout|placement|etcd|metadata|reach|unreach|retry)`)
	blamesEtcd        = regexp.MustCompile(`(?i)\b(placement|etcd|metadata)`)
	blamesConsumer    = regexp.MustCompile(`(?i)\bconsumer`)
)

// fullSlots is when some node had no free slot.
func (j *judge) fullSlots() (p periods) {
	for _, load := range j.Store.Load {
		if load.NodeTasks < j.scenario.Store.ScanSlotsPerNode {
			continue
		}
		from, to := j.at(load.At), j.at(load.At+control.Bucket)
		if last := len(p) - 1; last >= 0 && p[last][1] >= from {
			p[last][1] = to
		} else {
			p = append(p, Window{from, to})
		}
	}
	return p
}

// explains reports whether one of a status's reasons was true.
func (j *judge) explains(status Status, causes []cause) bool {
	return slices.ContainsFunc(status.Reasons, func(reason string) bool {
		if claimsShortage(reason) {
			return j.confirmsShortage(reason, status.At)
		}
		return slices.ContainsFunc(causes, func(c cause) bool { return c.words.MatchString(reason) && c.when.contains(status.At) })
	})
}

func (j *judge) noSilentStall(c scenario.Check) report.Check {
	fullSlots, pullerDown := j.fullSlots(), j.pullerDown()
	return worst(j.accepted(c.Subs), float64(c.Within), atMost, "s with no progress and no true reason", func(t *Trace) finding {
		causes, uncounted := j.causes(t, fullSlots), append(j.during(t, scenario.PauseConsumer), pullerDown...)
		previous, statuses := Sample{At: t.Answered}, t.Statuses
		var silent float64
		var longest finding
		var said []string
		for _, s := range t.Samples {
			if previous.Live() || t.Error != "" && s.At > t.ErrorAt {
				break
			}
			if !uncounted.contains(s.At) {
				silent += s.At - previous.At
			}
			if silent > max(longest.value, float64(c.Within)) {
				longest.failure = fmt.Sprintf("silent until %.1f s, and last said %q", s.At, said)
			}
			longest.value = max(longest.value, silent)
			news := s.Rows > previous.Rows && !s.LacksOnlyRows || s.SnapshotRows > previous.SnapshotRows || s.Watermark > previous.Watermark
			for ; len(statuses) > 0 && statuses[0].At <= s.At; statuses = statuses[1:] {
				news, said = news || j.explains(statuses[0], causes), statuses[0].Reasons
			}
			previous = s
			if news {
				silent = 0
			}
		}
		return longest
	})
}

func (j *judge) admission(c scenario.Check) report.Check {
	w, accepted := WindowOf(c.Window), 0
	traces := slices.DeleteFunc(j.requests(c.Subs), func(t *Trace) bool { return t.Standing || t.Requested > w[1] })
	verdict := report.Check{Value: projectFinish(traces, w), Bound: promiseS}
	verdict.Passed = verdict.Value <= promiseS
	for _, t := range traces {
		if t.Part > 0 {
			continue
		}
		if t.Accepted {
			accepted++
		}
		if took := t.Answered - t.Requested; took > float64(c.Within) {
			fail(&verdict, "%s had no answer for %.1f s", t.ID, took)
		}
	}
	verdict.Detail = fmt.Sprintf("s, projected for the oldest request; %d accepted", accepted)
	if accepted < c.MinAccepted {
		fail(&verdict, "only %d requests were accepted, under %d", accepted, c.MinAccepted)
	}
	return verdict
}

// projectFinish returns the age that the oldest unfinished request will have
// when all the admitted rows have come, at the rate seen in the window.
func projectFinish(traces []*Trace, w Window) float64 {
	var age, outstanding, received float64
	var busy periods
	for _, t := range traces {
		samples := t.within(w)
		if !t.Snapshot || len(samples) == 0 {
			continue
		}
		last := samples[len(samples)-1]
		whole := slices.IndexFunc(samples, func(s Sample) bool { return t.scanned(s) == 1 })
		if whole >= 0 {
			last = samples[whole]
		}
		received += float64(last.SnapshotRows - samples[0].SnapshotRows)
		busy = append(busy, Window{samples[0].At, last.At})
		if whole < 0 && (!t.Deleted || t.Ended >= w[1]) {
			age = max(age, w[1]-t.Answered)
			outstanding += max(float64(t.Tally.SnapshotSize-last.SnapshotRows)-t.heldBackRows(w[1]), 0)
		}
	}
	const step = 0.1
	busyS := step
	for at := w[0]; at < w[1]; at += step {
		if busy.contains(at) {
			busyS += step
		}
	}
	return age + outstanding*busyS/max(received, 1)
}

// heldBackRows counts the rows that the last status up to a time held unadmitted.
func (t *Trace) heldBackRows(at float64) (rows float64) {
	for _, status := range slices.Backward(t.Statuses) {
		if status.At <= at {
			for _, span := range status.HeldBack {
				rows += float64(span.Hi - span.Lo)
			}
			break
		}
	}
	return rows
}

func (j *judge) pullerLimits(scenario.Check) report.Check {
	const gib = 1 << 30
	limits := j.scenario.Pullers
	c := report.Check{Bound: limits.MemoryGiB, Passed: true}
	var disk float64
	for _, p := range j.Pullers {
		memoryGiB, diskGiB := float64(p.PeakRSSBytes)/gib, float64(p.PeakDiskBytes)/gib
		c.Value, disk = max(c.Value, memoryGiB), max(disk, diskGiB)
		if memoryGiB > limits.MemoryGiB || diskGiB > limits.DiskGiB {
			fail(&c, "puller %d used %.3f GiB of memory and %.3f GiB of disk", p.Index, memoryGiB, diskGiB)
		}
		for _, exit := range p.Exits {
			fail(&c, "%s", exit)
		}
	}
	c.Detail = fmt.Sprintf("GiB resident; disk %.3g of %g GiB", disk, limits.DiskGiB)
	c.NotRun = j.missingPullers()
	c.Passed = c.Passed && c.NotRun == ""
	return c
}

// missingPullers says why a check of every puller cannot be run, if it cannot.
func (j *judge) missingPullers() string {
	if missing := j.scenario.MaxPullers() - len(j.Pullers); missing > 0 {
		return fmt.Sprintf("%d pullers sent no measurements", missing)
	}
	return ""
}
