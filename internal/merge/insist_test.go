package merge

import (
	"testing"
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
