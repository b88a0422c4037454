package judge

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

const zero = 1e9 * workload.Second

var everything = Selection{Bases: []string{scenario.Goal}}

func parse(t *testing.T, check string) *scenario.Scenario {
	s, err := scenario.Parse([]byte(`
duration_s: 30
drain_s: 5
store: {nodes: 1, shards: 10, scan_slots_per_node: 2, data: [{range: [0, 10], rows_per_shard: 10, value_bytes: [[1, 1]]}]}
subscriptions: [{id: old, range: [0, 10]}]
timeline:
  - {at_s: 1, do: create_subscription, id: new, range: [0, 10]}
  - {at_s: 20, do: kill_puller, pullers: [0]}
  - {at_s: 22, do: restart_puller, pullers: [0]}`), "pass=[{basis: goal, check: "+check+"}]")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// healthy is a run in which "old" is half a second behind throughout, and "new" scans from 1 s to 11 s.
func healthy() Evidence {
	store := &Store{Zero: zero, End: 35, LastCommit: 30, Planned: 1e6, Computed: 1e6}
	member := func(id string) scenario.Member { return scenario.Member{ID: id, Group: id, Parts: 1} }
	old := Trace{Member: member("old"), Standing: true, Accepted: true, Ended: 35, Spans: []workload.Span{{Hi: 100}}, Latencies: map[Window]Latency{{0, 30}: {P99: 0.01, Max: 0.2}}}
	fresh := Trace{Member: member("new"), Serial: 1, Snapshot: true, Accepted: true, Requested: 1, Answered: 1, Ended: 35, ScanFloorS: 9}
	fresh.Tally.SnapshotSize, old.Tally.Rows = 100, 1000
	fresh.Tally.SnapshotRows, fresh.Tally.SnapshotBytes, store.PageBytes = 100, 1000, 1000
	fresh.Statuses = []Status{{At: 5, Scanning: true, LeftS: 6}}
	for i := range 350 {
		at := float64(i) / 10
		live := Sample{At: at, Lag: 0.5, StoreLag: 0.2, Watermark: clock.Add(zero, at-0.5), Rows: int64(i), SnapshotRows: 100}
		old.Samples = append(old.Samples, live)
		if at >= 11 {
			fresh.Samples = append(fresh.Samples, live)
		} else if at >= 1 {
			fresh.Samples = append(fresh.Samples, Sample{At: at, Lag: float32(at - 1), Rows: int64(i - 10), SnapshotRows: int64(i - 10)})
		}
		store.Load = append(store.Load, control.Load{At: clock.Add(zero, at), OldestHold: clock.Add(zero, at-3)})
	}
	puller := Puller{PeakRSSBytes: 1 << 29}
	for second := range 35 {
		at, swing := float64(second), float64(1+second%3)
		puller.LiveHeap, puller.RSS = append(puller.LiveHeap, [2]float64{at, 30e6 * swing}), append(puller.RSS, [2]float64{at, 100e6 * swing})
		puller.Goroutines = append(puller.Goroutines, [2]float64{at, 300})
	}
	return Evidence{Store: store, Traces: []Trace{old, fresh}, Pullers: []Puller{puller}}
}

func leak(points [][2]float64, perSecond float64) {
	for i := range points {
		points[i][1] += perSecond * points[i][0]
	}
}

func change(t *Trace, w Window, edit func(*Sample)) {
	for i := range t.within(w) {
		edit(&t.within(w)[i])
	}
}

func stall(e *Evidence) {
	change(&e.Traces[1], Window{1, 8}, func(s *Sample) { s.Rows, s.SnapshotRows = 0, 0 })
	e.Traces[1].Statuses = []Status{{At: 3, Reasons: []string{"waiting for a scan slot"}}, {At: 6, Reasons: []string{"waiting for a scan slot"}}}
}

func fillSlots(e *Evidence) {
	for i := range e.Store.Load {
		e.Store.Load[i].NodeTasks, e.Store.Load[i].Pages = 2, 2
	}
}

func TestEveryCheckPassesAHealthyRunAndFailsABrokenOne(t *testing.T) {
	lagAt := func(w Window) func(*Evidence) {
		return func(e *Evidence) { change(&e.Traces[0], w, func(s *Sample) { s.Lag = 6 }) }
	}
	neverLive := func(e *Evidence) {
		change(&e.Traces[1], Window{1, 35}, func(s *Sample) { s.Watermark, s.SnapshotRows = 0, min(s.SnapshotRows, 1) })
	}
	tested := map[string]bool{"spread": true, "zone_crossings": true, "page_crossings": true} // They need parts or zones, and have tests of their own.
	for check, damage := range map[string]func(*Evidence){
		"safety":                          func(e *Evidence) { e.Traces[1].Tally.Violate("lost") },
		"lag, subs: standing, under_s: 1": lagAt(Window{5, 5.45}),
		"lag, subs: [old], stat: max, under_s: 1":    lagAt(Window{5, 5.05}),
		"excess_lag, subs: standing, under_s: 0.4":   lagAt(Window{5, 6}),
		"row_latency, subs: [old], under_s: 0.05":    func(e *Evidence) { e.Traces[0].Latencies[Window{0, 30}] = Latency{P99: 0.06} },
		"recovered, by_s: 24":                        lagAt(Window{26.75, 26.85}),
		"fresh_after_faults, within_s: 3":            lagAt(Window{21, 26}),
		"live, by_s: 12":                             neverLive,
		"go_live_ratio, subs: [new], under: 1.2":     func(e *Evidence) { e.Traces[1].ScanFloorS = 8 },
		"task_wait, under_s: 20":                     func(e *Evidence) { e.Store.LongestWait.For = time.Minute },
		"task_wait, under_s: 21":                     func(e *Evidence) { e.Store.OpenWaits = []control.Wait{{Span: workload.Span{Hi: 1}, Since: zero}} },
		"scan_cap":                                   func(e *Evidence) { e.Store.Load[275].NodeBacklog = 101 * time.Millisecond },
		"duplicates, max_share: 0.01":                func(e *Evidence) { e.Traces[0].Tally.Duplicates = 11 },
		"duplicates, max_rewinds: 0":                 func(e *Evidence) { e.Traces[0].Tally.Rewinds = 1 },
		"no_silent_stall, within_s: 5":               stall,
		"scan_estimate, subs: [new], under_s: 1":     func(e *Evidence) { e.Traces[1].Statuses[0].LeftS = 8 },
		"consumer_wait, subs: [new], under_s: 1":     func(e *Evidence) { e.Traces[1].Statuses[0].ConsumerWaitS = 2 },
		"served_or_error, by_s: 20":                  neverLive,
		"admission, within_s: 1, min_accepted: 1":    neverLive,
		"admission, within_s: 1, window_s: [0, 5]":   func(e *Evidence) { e.Traces[1].Answered = 3 },
		"retry_rate, per_shard_per_s: 5":             func(e *Evidence) { e.Store.WorstRetries.Count = 26 },
		"rescan_share, subs: [new], max_share: 0.05": func(e *Evidence) { e.Traces[1].Tally.SnapshotRepeats = 6 },
		"released, window_s: [10, 12]":               fillSlots,
		"gc_hold, under_s: 4":                        func(e *Evidence) { e.Store.Load[50].OldestHold = zero },
		"store_passes, subs: [new], under: 1.1":      func(e *Evidence) { e.Store.PageBytes = 1200 },
		"history_reads, under: 1":                    func(e *Evidence) { e.Store.HistoryReads = 1 },
		"task_wait, under_s: 22": func(e *Evidence) {
			added := workload.Span{Lo: 100, Hi: 101}
			e.Traces[0].Terms, e.Store.OpenWaits = []Term{{added, 10, 40}}, []control.Wait{{Span: added, Since: zero}}
		},
		"no_silent_stall, within_s: 6": func(e *Evidence) {
			change(&e.Traces[1], Window{1, 8}, func(s *Sample) { s.SnapshotRows, s.LacksOnlyRows = 0, true })
		},
		"spare_ratio, subs: [new], under: 1.2": func(e *Evidence) { e.Traces[1].ScanFloorS = 8 },
		"over_capacity":                        func(e *Evidence) { e.Traces[1].Statuses[0].Reasons = []string{"over capacity"} },
		"drained":                              func(e *Evidence) { e.Store.LastCommit = 34.9 },
		"cold_start, under_s: 15":              func(e *Evidence) { e.ColdStartS = 15 },
		"puller_limits":                        func(e *Evidence) { e.Pullers[0].PeakDiskBytes = 2 << 30 },
		"flat, under: 1.2":                     func(e *Evidence) { leak(e.Pullers[0].LiveHeap, 0.5e6) },
		"flat, under: 1.3":                     func(e *Evidence) { leak(e.Pullers[0].RSS, 5e6) },
		"flat, under: 1.1":                     func(e *Evidence) { leak(e.Pullers[0].Goroutines, 2) },
	} {
		s, evidence := parse(t, check), healthy()
		tested[s.Pass[0].Check] = true
		if r := Run(s, evidence, everything); r.ExitStatus() != 0 {
			t.Errorf("%s on a healthy run: %+v", check, r.Checks[0])
		}
		damage(&evidence)
		if r := Run(s, evidence, everything); r.ExitStatus() != 1 {
			t.Errorf("%s on a broken run: %+v", check, r.Checks[0])
		}
	}
	if len(tested) != len(rules) {
		t.Errorf("%d of %d checks are tested", len(tested), len(rules))
	}
}

func TestSpreadCountsRowsAndChangesApart(t *testing.T) {
	for _, c := range []struct {
		rows, changes int64
		holds         bool
	}{{110, 90, true}, {150, 50, false}, {100, 130, false}} {
		e := healthy()
		e.Traces = append(e.Traces, e.Traces[1])
		e.Traces[1].Tally = check.Tally{Rows: 200, SnapshotRows: 100}
		e.Traces[2].Part, e.Traces[2].Tally = 1, check.Tally{Rows: c.rows + c.changes, SnapshotRows: c.rows}
		if r := Run(parse(t, "spread, max_share: 0.1"), e, everything); r.Passed != c.holds {
			t.Errorf("%+v: %+v", c, r.Checks[0])
		}
	}
}

func TestWhatTheFormatExcusesIsExcused(t *testing.T) {
	for check, excuse := range map[string]func(*Evidence){
		"scan_cap":                     func(e *Evidence) { e.Store.Load[265].NodeBacklog, e.Store.Load[265].NodePages = time.Second, 9 },
		"no_silent_stall, within_s: 5": func(e *Evidence) { stall(e); fillSlots(e) },
		"served_or_error, by_s: 5":     func(e *Evidence) { e.Traces[1].Error, e.Traces[1].ErrorAt = "OutOfRange: history is gone", 4 },
	} {
		evidence := healthy()
		excuse(&evidence)
		if r := Run(parse(t, check), evidence, everything); !r.Passed {
			t.Errorf("%s: %+v", check, r.Checks[0])
		}
	}
}

func TestScanCapLimitsPagesAndTheWorkThatWaits(t *testing.T) {
	for load, holds := range map[control.Load]bool{
		{NodePages: 2, NodeTasks: 3}:                                        true,
		{NodePages: 3, NodeTasks: 3}:                                        false,
		{NodePages: 2, NodeTasks: 102, NodeBacklog: 100 * time.Millisecond}: true,
		{NodePages: 0, NodeTasks: 4, NodeBacklog: 101 * time.Millisecond}:   false,
	} {
		e := healthy()
		load.At = e.Store.Load[100].At
		e.Store.Load[100] = load
		if r := Run(parse(t, "scan_cap"), e, everything); r.Passed != holds {
			t.Errorf("%+v: %+v", load, r.Checks[0])
		}
	}
}

func TestAmplificationCountsWhatCameAgainOrNeverReachedTheConsumer(t *testing.T) {
	e := healthy()
	e.Store.FollowedChanges, e.Store.LiveChanges, e.Store.LiveBytes = 100, 200, 200*500
	e.Store.FeedBytes, e.Store.PageBytes = 130_000, 44_900
	e.Traces[0].Tally, e.Traces[0].ReceivedBytes = check.Tally{Rows: 150, Duplicates: 50, ChangeBytes: 150 * 83}, 30_000
	e.Traces[1].Tally = check.Tally{Rows: 200, Duplicates: 100, SnapshotRows: 100, SnapshotRepeats: 100, SnapshotBytes: 200 * 83}
	e.Traces[1].ReceivedBytes = 20_000
	f := Run(parse(t, "safety"), e, everything).Figures
	if math.Abs(f["store_amplification"]-3) > 1e-9 || math.Abs(f["consumer_amplification"]-2.5) > 1e-9 {
		t.Errorf("the figures are %v", f)
	}
}

func TestARunThatProvesNothingIsInvalid(t *testing.T) {
	slow := healthy()
	slow.Store.LateChanges = 30_000
	if r := Run(parse(t, "safety"), slow, everything); r.ExitStatus() != 2 || !strings.Contains(r.Summary(), "achieved only") {
		t.Error(r.Summary())
	}
	mute := healthy()
	mute.Pullers[0].LiveHeap = nil
	if r := Run(parse(t, "flat, under: 1.2"), mute, everything); r.ExitStatus() != 2 || r.Checks[0].Passed {
		t.Errorf("a puller that did not give its live heap: %+v", r.Checks[0])
	}
	if r := Run(parse(t, "lag, under_s: 1, window_s: [50, 60]"), healthy(), everything); r.ExitStatus() != 2 || r.Checks[0].Passed {
		t.Errorf("a check with nothing to measure: %+v", r.Checks[0])
	}
}
