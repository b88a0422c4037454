package judge

import (
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

// scanEnd returns when the consumer had its whole snapshot.
func (t *Trace) scanEnd() (at float64, ended bool) {
	if i := slices.IndexFunc(t.Samples, func(s Sample) bool { return t.scanned(s) == 1 }); i >= 0 {
		return t.Samples[i].At, true
	}
	return t.Ended, false
}

// statusError judges how far each status of a scan within the window is from the truth.
func (j *judge) statusError(c scenario.Check, what string, errorOf func(t *Trace, s Status, scanEnd float64) float64) report.Check {
	return worst(j.accepted(c.Subs), float64(c.UnderS), under, what, func(t *Trace) finding {
		end, ended := t.scanEnd()
		if !ended {
			return finding{failure: "its snapshot never ended; " + t.lastWords()}
		}
		f := finding{absent: true}
		for _, s := range t.Statuses {
			if s.Scanning && s.At < end && WindowOf(c.Window).Contains(s.At) {
				f = finding{value: max(f.value, math.Abs(errorOf(t, s, end)))}
			}
		}
		return f
	})
}

func (j *judge) scanEstimate(c scenario.Check) report.Check {
	return j.statusError(c, "s between a forecast end and the real one", func(_ *Trace, s Status, scanEnd float64) float64 {
		return s.At + s.LeftS - scanEnd
	})
}

func (j *judge) consumerWait(c scenario.Check) report.Check {
	return j.statusError(c, "s between the wait reported and the consumer's pauses", func(t *Trace, s Status, _ float64) float64 {
		var paused float64
		for _, w := range j.during(t, scenario.PauseConsumer) {
			paused += max(min(w[1], s.At)-w[0], 0)
		}
		return s.ConsumerWaitS - paused
	})
}
