package run

import (
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/judge"
)

func TestOutagesBeginOnlyWithinTheTimeline(t *testing.T) {
	// A probe a second, answered or not. The timeline ends after 6 s.
	for probes, want := range map[string][]judge.Window{
		"yyyyyyyy": nil,
		"ynnyynyy": {{0, 3}, {4, 6}},
		"yyyyynnn": {{4, 7}},
		"yyyyyynn": nil,
	} {
		log := outageLog{end: 6}
		for at, answer := range probes {
			log.note(float64(at), answer == 'y')
		}
		if !slices.Equal(log.outages, want) {
			t.Errorf("%s: the outages are %v, want %v", probes, log.outages, want)
		}
	}
}
