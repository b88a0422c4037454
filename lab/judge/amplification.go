package judge

import (
	"fmt"

	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

// amplificationFigures sets the bytes that were moved against those that were needed.
//
// From the store, the pullers need each followed change once, at what a change
// costs on a live feed, and each subscription's snapshot once. A consumer needs each of its rows once.
func (j *judge) amplificationFigures(f map[string]float64) {
	fromStore := float64(j.Store.FollowedChanges) * share(j.Store.LiveBytes, j.Store.LiveChanges)
	var received, toConsumers float64
	for _, t := range j.accepted(scenario.Selector{"all"}) {
		snapshot, changes := distinctBytes(t.Tally)
		fromStore += snapshot
		toConsumers += snapshot + changes + float64(t.Tally.Rows-t.Tally.Duplicates)*rowFraming[outbound]
		received += float64(t.ReceivedBytes)
	}
	read := float64(j.Store.FeedBytes + j.Store.PageBytes)
	f["store_read_bytes"], f["store_needed_bytes"] = read, fromStore
	f["consumer_received_bytes"], f["consumer_needed_bytes"] = received, toConsumers
	if fromStore > 0 {
		f["store_amplification"] = read / fromStore
	}
	if toConsumers > 0 {
		f["consumer_amplification"] = received / toConsumers
	}
}

// storePasses sets all the pages that the store sent against the largest of some snapshots.
func (j *judge) storePasses(c scenario.Check) report.Check {
	traces, sizes, largest := j.accepted(c.Subs), map[int]float64{}, 0.0
	for _, t := range traces {
		snapshot, _ := distinctBytes(t.Tally)
		sizes[t.Serial] += snapshot
		largest = max(largest, sizes[t.Serial])
	}
	return worst(traces, c.Under, under, "times the largest snapshot was read in pages", func(t *Trace) finding {
		return finding{value: float64(j.Store.PageBytes) / largest, absent: largest == 0 || sizes[t.Serial] < largest}
	})
}

func (j *judge) historyReads(c scenario.Check) report.Check {
	reads := float64(j.Store.HistoryReads)
	return report.Check{Value: reads, Bound: c.Under, Passed: reads < c.Under, Detail: fmt.Sprintf("catch-ups from over %v back", control.HistoryAge)}
}

// distinctBytes returns the size of a consumer's keys and values, less the share that came again.
func distinctBytes(t check.Tally) (snapshot, changes float64) {
	allSnapshotRows := t.SnapshotRows + t.SnapshotRepeats
	distinctChanges := t.Rows - t.Duplicates - t.SnapshotRows
	return float64(t.SnapshotBytes) * share(t.SnapshotRows, allSnapshotRows), float64(t.ChangeBytes) * share(distinctChanges, t.Rows-allSnapshotRows)
}
