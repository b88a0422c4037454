package judge

import (
	"fmt"
	"math"
	"sort"

	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

const lagTitle = "Watermark lag of each subscription (s)"

func (j *judge) figures() map[string]float64 {
	f := map[string]float64{
		"changes_committed":   j.Store.Computed + float64(j.Store.TransactionRows+j.Store.ClientChanges),
		"registrations_peak":  float64(j.Store.RegistrationsPeak),
		"rejected_requests":   float64(j.Store.Rejected),
		"task_wait_max_s":     j.taskWait(scenario.Check{Subs: scenario.Selector{"all"}}).Value,
		"gc_hold_max_s":       j.gcHold(scenario.Check{}).Value,
		"store_page_bytes":    float64(j.Store.PageBytes),
		"store_feed_bytes":    float64(j.Store.FeedBytes),
		"store_catchup_bytes": float64(j.Store.CatchupBytes),
		"largest_page_bytes":  float64(j.Store.LargestPageBytes),
		"congested_shards":    float64(j.Store.Congested),
		"history_reads":       float64(j.Store.HistoryReads),
		"feeds_opened":        float64(j.Store.Feeds),
		"fresh_lock_scans":    float64(j.Store.FreshLockScans),
		"status_checks":       float64(j.Store.StatusChecks),
		"etcd_written_bytes":  float64(j.Store.EtcdWrittenBytes),
		"consumer_cpu_s":      j.ConsumerCPUS,
		"store_cpu_s":         j.StoreCPUS,
		"cold_start_s":        j.ColdStartS,
		"go_live_s":           0,
		"scan_floor_s":        0,
	}
	whole := scenario.Check{Subs: scenario.Selector{"standing"}, Window: [2]scenario.Seconds{0, j.scenario.Duration}, Stat: "p99"}
	f["lag_p99_s"], f["excess_lag_p99_s"], f["row_latency_p99_s"] = j.lag(whole).Value, j.excessLag(whole).Value, j.rowLatency(whole).Value
	f["lag_worst_minute_p99_s"] = j.windowed(whole, func(t *Trace, w Window) finding { return finding{value: worstMinute(t, w)} }).Value
	j.medianFigures(f, WindowOf(whole.Window))
	whole.Stat = "max"
	f["lag_max_s"] = j.lag(whole).Value

	var rows, duplicates, repeats, rewinds, peakRSS int64
	var slowest *Trace
	for _, t := range j.accepted(scenario.Selector{"all"}) {
		rows, duplicates, rewinds = rows+t.Tally.Rows, duplicates+t.Tally.Duplicates, rewinds+t.Tally.Rewinds
		repeats += t.Tally.SnapshotRepeats
		if t.ByName {
			f["schema_changes"] += float64(t.Tally.SchemaChanges)
		}
		if took := t.goLive(t.Requested, 1).value; !t.Standing && took > f["go_live_s"] {
			f["go_live_s"], f["scan_floor_s"], slowest = took, t.ScanFloorS, t
		}
	}
	if slowest != nil && slowest.ScanFloorS > 0 && j.scenario.HasLinks() {
		if floor := j.spareFloor(j.partsOf(slowest)); !math.IsInf(floor, 1) {
			f["spare_floor_s"], f["go_live_over_spare"] = floor, f["go_live_s"]/floor
		}
	}
	j.burdenFigures(f)
	f["store_rss_peak_bytes"], f["checker_rss_peak_bytes"] = float64(j.StorePeakRSSBytes), float64(j.CheckerPeakRSSBytes)
	j.linkFigures(f)
	coreFigures(f, j.Cores, Window{0, float64(j.scenario.Duration)}, Window{-j.ColdStartS, 0})
	j.zoneFigures(f)
	j.amplificationFigures(f)
	j.messageFigures(f)
	f["snapshot_repeats"] = float64(repeats)
	var cpu float64
	for _, p := range j.Pullers {
		cpu, peakRSS = cpu+p.CPUS, max(peakRSS, p.PeakRSSBytes)
	}
	f["rows_delivered"], f["duplicates"], f["rewinds"] = float64(rows), float64(duplicates), float64(rewinds)
	f["puller_cpu_s"], f["puller_rss_peak_bytes"] = cpu, float64(peakRSS)
	if j.Store.BareReader != nil {
		j.compareWithBareReader(f)
	}
	return f
}

// medianFigures are those of the worst standing subscription.
func (j *judge) medianFigures(f map[string]float64, whole Window) {
	for _, t := range j.accepted(scenario.Selector{"standing"}) {
		var lags []float64
		for _, s := range t.within(whole) {
			lags = append(lags, lagOf(s))
		}
		f["lag_p50_s"], f["row_latency_p50_s"] = max(f["lag_p50_s"], median(lags)), max(f["row_latency_p50_s"], t.Latencies[whole].P50)
	}
}

// burdenFigures adds what the pullers cost the store's other users.
func (j *judge) burdenFigures(f map[string]float64) {
	for name, count := range map[string]int64{
		"shards_woken": j.Store.Wakes, "node_wakes_per_s": j.Store.PeakWakes,
		"page_threads_peak": j.Store.PeakPageThreads, "delayed_reads": j.Store.DelayedReads,
		"deleted_rows_walked": j.Store.DeletedRowsWalked, "catchup_walked_bytes": j.Store.WalkedBytes,
		"failed_send_shards": j.Store.FailedSends, "safepoint_reads": j.Store.SafepointReads,
	} {
		f[name] = float64(count)
	}
}

func (j *judge) messageFigures(f map[string]float64) {
	add := func(kind, times string, m control.Messages) {
		f[kind+"_messages"], f[kind+"_mean_bytes"] = float64(m.Count), share(m.Bytes, m.Count)
		f[kind+times+"_s"], f[kind+times+"_sd_s"] = m.Times.Mean(), m.Times.Deviation()
	}
	add("store_row", "_gap", j.Store.Rows)
	add("store_resolved", "_gap", j.Store.Resolved)
	add("store_catchup", "_slot", j.Store.Catchups)
	add("store_page", "_slot", j.Store.Pages)
}

// compareWithBareReader leaves out the first seconds, in which caches and heaps still grow.
func (j *judge) compareWithBareReader(f map[string]float64) {
	duration := float64(j.scenario.Duration)
	steady := Window{min(settleS, duration/4), duration}
	reader, pullers := growth(j.Store.BareReader, steady), 0.0
	for _, p := range j.Pullers {
		pullers += growth(p.CPU, steady)
	}
	f["bare_reader_cpu_s"], f["puller_steady_cpu_s"] = reader, pullers
	if reader > 0 {
		f["puller_to_bare_reader_cpu"] = pullers / reader
	}
}

// growth returns how much a sampled total grew over a window.
func growth(points [][2]float64, w Window) float64 {
	if len(points) < 2 {
		return 0
	}
	valueAt := func(at float64) float64 {
		i := sort.Search(len(points)-2, func(i int) bool { return points[i+1][0] >= at })
		a, b := points[i], points[i+1]
		return a[1] + (b[1]-a[1])*(at-a[0])/(b[0]-a[0])
	}
	return valueAt(w[1]) - valueAt(w[0])
}

func (j *judge) charts() []report.Chart {
	lag, scan := report.Chart{Title: lagTitle}, report.Chart{Title: "Scan progress (% of snapshot rows received)"}
	for _, t := range j.accepted(scenario.Selector{"all"}) {
		// Until a new subscription is live its lag is just its age, which would dwarf the rest.
		from, _ := t.liveAt()
		lag.Series = append(lag.Series, j.plot(t, t.within(Window{max(from, 0), t.Ended}), lagOf))
		if t.Snapshot {
			scan.Series = append(scan.Series, j.plot(t, t.Samples, func(s Sample) float64 { return 100 * t.scanned(s) }))
		}
	}
	pages, catchups := report.Series{Name: "snapshot pages"}, report.Series{Name: "catch-ups"}
	hold := report.Series{Name: "oldest hold"}
	for _, load := range j.Store.Load {
		hold.Points = j.addPoint(hold.Points, j.at(load.At), holdAge(load))
		pages.Points = j.addPoint(pages.Points, j.at(load.At), float64(load.Pages))
		catchups.Points = j.addPoint(catchups.Points, j.at(load.At), float64(load.Catchups))
	}
	memory, goroutines := report.Chart{Title: "Resident memory (MiB)"}, report.Chart{Title: "Goroutines"}
	heap := report.Chart{Title: "Live heap at the last collection (MiB)"}
	for _, p := range j.Pullers {
		name := fmt.Sprint("puller ", p.Index)
		memory.Series = append(memory.Series, j.plotMiB(name, p.RSS))
		heap.Series = append(heap.Series, j.plotMiB(name, p.LiveHeap))
		goroutines.Series = append(goroutines.Series, report.Series{Name: name, Points: p.Goroutines})
	}
	return append([]report.Chart{
		lag, scan,
		{Title: "Tasks queued in the pullers, by class, as they report it", Series: j.Queues},
		{Title: "Tasks running or waiting in the store", Series: []report.Series{pages, catchups}},
		{Title: "Age of the GC hold (s)", Series: []report.Series{hold}},
		memory, heap, goroutines, j.coreChart(),
	}, j.capacityCharts()...)
}

func (j *judge) plotMiB(name string, bytes [][2]float64) report.Series {
	series := report.Series{Name: name}
	for _, point := range bytes {
		series.Points = j.addPoint(series.Points, point[0], point[1]/(1<<20))
	}
	return series
}

func (j *judge) plot(t *Trace, samples []Sample, of func(Sample) float64) report.Series {
	series := report.Series{Name: t.Name(), Group: t.Group}
	for _, s := range samples {
		series.Points = j.addPoint(series.Points, s.At, of(s))
	}
	return series
}

// addPoint keeps the highest value of each period, with a few hundred periods to a run.
func (j *judge) addPoint(points [][2]float64, at, value float64) [][2]float64 {
	const periodsPerRun, thousandths = 300, 1000
	period := max(j.Store.End/periodsPerRun, 0.25)
	at, value = math.Round(math.Floor(at/period)*period*thousandths)/thousandths, math.Round(value*thousandths)/thousandths
	if last := len(points) - 1; last >= 0 && points[last][0] == at {
		points[last][1] = max(points[last][1], value)
	} else if at >= 0 {
		points = append(points, [2]float64{at, value})
	}
	return points
}

// marks shows a repeated event as one long one.
func (j *judge) marks() (marks []report.Mark) {
	for _, e := range j.scenario.Timeline {
		if e.Times > 1 {
			marks = append(marks, report.Mark{AtS: float64(e.At), ForS: float64(e.Every) * float64(e.Times-1), Name: fmt.Sprintf("%s x%d", e, e.Times)})
		}
	}
	for _, e := range j.events {
		if e.Every == 0 {
			marks = append(marks, report.Mark{AtS: float64(e.At), ForS: float64(e.Over + e.For + e.Open), Name: e.String()})
		}
	}
	for _, w := range j.Store.Outages {
		marks = append(marks, report.Mark{AtS: w[0], ForS: w[1] - w[0], Name: "a puller is out of reach"})
	}
	sort.SliceStable(marks, func(a, b int) bool { return marks[a].AtS < marks[b].AtS })
	return marks
}
