package judge

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

func (j *judge) safety(c scenario.Check) report.Check {
	return worst(j.accepted(c.Subs), 0, atMost, "violations", func(t *Trace) finding {
		f := finding{value: float64(t.Tally.Violations)}
		if f.value > 0 {
			f.failure = fmt.Sprintf("seed %d: %s", j.scenario.Seed, strings.Join(t.Tally.Examples, "; "))
		}
		return f
	})
}

// tallies adds up the parts of each subscription, by serial.
func tallies(traces []*Trace) map[int]check.Tally {
	sums := map[int]check.Tally{}
	for _, t := range traces {
		sum := sums[t.Serial]
		sum.Rows += t.Tally.Rows
		sum.Duplicates += t.Tally.Duplicates
		sum.Rewinds += t.Tally.Rewinds
		sum.SnapshotRepeats += t.Tally.SnapshotRepeats
		sum.SnapshotSize += t.Tally.SnapshotSize
		sums[t.Serial] = sum
	}
	return sums
}

func share(part, whole int64) float64 { return float64(part) / float64(max(whole, 1)) }

// scanned is the share of the snapshot that had come. Samples count only
// background rows, so it takes a watermark to show that the rest has.
func (t *Trace) scanned(s Sample) float64 {
	if s.Watermark != 0 {
		return 1
	}
	if t.Rolling { // it also brings keys that were inserted since the start
		return share(min(s.SnapshotRows, t.Tally.SnapshotSize-1), t.Tally.SnapshotSize)
	}
	return share(s.SnapshotRows, t.Tally.SnapshotSize)
}

func (j *judge) duplicates(c scenario.Check) report.Check {
	traces := j.accepted(c.Subs)
	sums := tallies(traces)
	return worst(traces, c.MaxShare, atMost, "share of rows that came again", func(t *Trace) finding {
		sum := sums[t.Serial]
		f := finding{value: share(sum.Duplicates, sum.Rows)}
		if c.MaxRewinds != nil && sum.Rewinds > int64(*c.MaxRewinds) {
			f.failure = fmt.Sprintf("%d rewinds or reopened streams, over %d", sum.Rewinds, *c.MaxRewinds)
		}
		return f
	})
}

func (j *judge) rescanShare(c scenario.Check) report.Check {
	traces := j.accepted(c.Subs)
	sums := tallies(traces)
	return worst(traces, c.MaxShare, atMost, "share of the snapshot that came again", func(t *Trace) finding {
		return finding{value: share(sums[t.Serial].SnapshotRepeats, sums[t.Serial].SnapshotSize)}
	})
}

// spread holds each part's distinct snapshot rows, and its distinct changes, to an even share.
func (j *judge) spread(c scenario.Check) report.Check {
	return worst(j.accepted(c.Subs), c.MaxShare, atMost, "share by which a part's rows or changes are off an even one", func(t *Trace) (f finding) {
		parts := j.partsOf(t)
		for _, count := range []func(check.Tally) int64{
			func(t check.Tally) int64 { return t.SnapshotRows },
			func(t check.Tally) int64 { return t.Rows - t.Duplicates - t.SnapshotRows },
		} {
			var total int64
			for _, part := range parts {
				total += count(part.Tally)
			}
			if total > 0 {
				f.value = max(f.value, math.Abs(share(count(t.Tally), total)*float64(len(parts))-1))
			}
		}
		f.absent = len(parts) == 1
		return f
	})
}

// drained excuses a stream's final error only where the scenario allows for one.
func (j *judge) drained(c scenario.Check) report.Check {
	return worst(j.accepted(c.Subs), float64(j.scenario.Drain), atMost, "s after the last write", func(t *Trace) finding {
		mayFail := slices.ContainsFunc(j.scenario.Pass, func(other scenario.Check) bool {
			return other.Check == "served_or_error" && other.Subs.Matches(t.Member, t.Standing)
		})
		if t.Deleted || t.Error != "" && mayFail {
			return finding{}
		}
		for _, s := range t.Samples {
			if s.Watermark != 0 && clock.Seconds(j.Store.Zero, s.Watermark) >= j.Store.LastCommit {
				return finding{value: max(s.At-float64(j.scenario.Duration), 0)}
			}
		}
		return finding{value: float64(j.scenario.Drain), failure: "its watermark never passed the last commit; " + t.lastWords()}
	})
}

// lastWords says how a consumer stood at its end.
func (t *Trace) lastWords() string {
	switch {
	case t.Error != "":
		return fmt.Sprintf("at %.1f s: %s", t.ErrorAt, t.Error)
	case len(t.Samples) == 0:
		return "it was never answered or read"
	}
	last := t.Samples[len(t.Samples)-1]
	if last.Watermark == 0 && t.Snapshot {
		return fmt.Sprintf("it had %d of %d snapshot rows at %.1f s", last.SnapshotRows, t.Tally.SnapshotSize, last.At)
	}
	return fmt.Sprintf("its lag was %.1f s at %.1f s", last.Lag, last.At)
}

// clearErrors are the codes that name a cause, as Trace.Error spells them.
var clearErrors = []string{"OutOfRange: ", "ResourceExhausted: ", "InvalidArgument: ", "AlreadyExists: ", "FailedPrecondition: "}

func (j *judge) servedOrError(c scenario.Check) report.Check {
	by := float64(c.By)
	return worst(j.requests(c.Subs), 0, atMost, "1 if neither served nor told why", func(t *Trace) finding {
		if t.Requested > by || t.Deleted && t.Ended < by {
			return finding{absent: true}
		}
		told := t.ErrorAt <= by && slices.ContainsFunc(clearErrors, func(code string) bool { return strings.HasPrefix(t.Error, code) && t.Error != code })
		recent := t.within(Window{by - LiveLag, by})
		advancing := len(recent) > 0 && recent[len(recent)-1].Watermark > recent[0].Watermark
		if t.Tally.Violations == 0 && (told || advancing) {
			return finding{}
		}
		return finding{value: 1, failure: fmt.Sprintf("%d violations; %s", t.Tally.Violations, t.lastWords())}
	})
}
