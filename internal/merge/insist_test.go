package merge

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// The heir decides on all else, since it has the owner's heartbeats.
func TestAPieceInsistsOnlyIfTheOwnerCannotServeIt(t *testing.T) {
	says := func(response *pullerv1.ProbeResponse) answer { return answer{ProbeResponse: response} }
	ready := says(&pullerv1.ProbeResponse{Abreast: true, Covers: true, ResolvedTs: now()})
	left := answer{ProbeResponse: ready.ProbeResponse, handicap: 2 * time.Second}
	away := func(behind time.Duration) place {
		return place{away: true, progress: keys.Progress{TS: tso.Add(ready.ResolvedTs, -behind)}}
	}
	for name, c := range map[string]struct {
		owner answer
		at    place
		want  bool
	}{
		"it is quiet":                {answer{}, place{silent: 2 * time.Second}, false},
		"it is silent for long":      {answer{}, place{silent: deadAfter + 1}, true},
		"it refuses":                 {answer{refused: true}, place{}, true},
		"it is only behind":          {says(&pullerv1.ProbeResponse{ResolvedTs: 1}), away(0), false},
		"it is starting":             {says(new(pullerv1.ProbeResponse)), away(0), true},
		"its log lacks what is owed": {says(&pullerv1.ProbeResponse{Abreast: true, ResolvedTs: 1}), away(time.Minute), true},
		"it is full":                 {says(&pullerv1.ProbeResponse{Abreast: true, Full: true}), away(0), true},
		"it is cut off":              {says(&pullerv1.ProbeResponse{Abreast: true, Unheard: 1}), away(0), true},
		"its path was slower":        {left, away(time.Second), true},
		"but now the heir is slower": {left, away(3 * time.Second), false},
	} {
		if got := insists(c.owner, ready, c.at, false); got != c.want {
			t.Errorf("%s: insists is %t", name, got)
		}
	}
	if insists(answer{}, answer{}, place{silent: 2 * time.Second}, true) {
		t.Error("a piece insists on leaving a quiet owner, only because that was starting")
	}
}

func TestANewStreamBeginsAtAReadyHeirOfAnOwnerThatIsKnownToBeSlow(t *testing.T) {
	for name, c := range map[string]struct {
		avoided []string
		heir    condition
		want    string
	}{
		"the owner is slow":    {avoided: []string{"a"}, want: "b"},
		"so is the heir":       {avoided: []string{"a", "b"}, want: "a"},
		"the heir has no copy": {avoided: []string{"a"}, heir: condition{cold: true}, want: "a"},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster(1)
			cluster.set("b", c.heir)
			time.AfterFunc(100*time.Millisecond, func() {
				if cluster.legsAt(c.want) != 1 {
					t.Errorf("%s, and the first leg is not at %s", name, c.want)
				}
			})
			cluster.runAMinute(t, func(_ context.Context, config *Config) {
				config.Avoids = func(puller string) bool { return slices.Contains(c.avoided, puller) }
			})
		})
	}
}
