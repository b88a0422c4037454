package run

import (
	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// latencies counts one consumer's times from commit to first receipt, in
// microseconds, for each window of receipt that will be judged.
type latencies struct {
	*machine
	windows    []judge.Window
	histograms []*hdrhistogram.Histogram
	// open holds the histograms whose window contains receivedTS, which a whole batch shares.
	receivedTS uint64
	open       []*hdrhistogram.Histogram
}

const longestLatencyMicros = 3600e6

func (m *machine) newLatencies(t *judge.Trace) *latencies {
	const significantDigits = 2
	l := &latencies{machine: m, windows: []judge.Window{{0, float64(m.scenario.Duration)}}}
	for _, c := range m.scenario.Pass {
		if c.Check == "row_latency" && c.Subs.Matches(t.Member, t.Standing) {
			l.windows = append(l.windows, judge.WindowOf(c.Window))
		}
	}
	for range l.windows {
		l.histograms = append(l.histograms, hdrhistogram.New(1, longestLatencyMicros, significantDigits))
	}
	return l
}

func (l *latencies) record(commitTS, receivedTS uint64) {
	if receivedTS != l.receivedTS {
		l.receivedTS, l.open = receivedTS, l.open[:0]
		for i, w := range l.windows {
			if l.workload.Zero() != 0 && w.Contains(l.since(receivedTS)) {
				l.open = append(l.open, l.histograms[i])
			}
		}
	}
	micros := workload.Duration(receivedTS - min(commitTS, receivedTS)).Microseconds()
	for _, h := range l.open {
		_ = h.RecordValue(min(micros, longestLatencyMicros)) // fails only out of range
	}
}

func (l *latencies) summary() map[judge.Window]judge.Latency {
	summary := map[judge.Window]judge.Latency{}
	for i, h := range l.histograms {
		if h.TotalCount() > 0 {
			summary[l.windows[i]] = judge.Latency{
				P50: float64(h.ValueAtPercentile(50)) / 1e6, P99: float64(h.ValueAtPercentile(99)) / 1e6, Max: float64(h.Max()) / 1e6,
			}
		}
	}
	return summary
}
