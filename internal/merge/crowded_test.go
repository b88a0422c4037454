package merge

import (
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

func TestAPieceIsPatientWithACrowdedPullerUnlessAnotherIsReady(t *testing.T) {
	cold, ready := new(pullerv1.ProbeResponse), &pullerv1.ProbeResponse{Abreast: true, Covers: true}
	for name, c := range map[string]struct {
		at   place
		heir *pullerv1.ProbeResponse
		want int
	}{
		"an idle puller is silent":        {place{silent: 2 * time.Second}, cold, 1},
		"a crowded one is as silent":      {place{silent: 2 * time.Second, probeRest: time.Second}, cold, 0},
		"and its heir is ready":           {place{silent: 2 * time.Second, probeRest: time.Second}, ready, 1},
		"the most crowded has lost a leg": {place{silent: deadAfter + 1, probeRest: time.Minute}, cold, 1},
	} {
		if got, _ := pick([]answer{{}, {ProbeResponse: c.heir}}, 0, c.at); got != c.want {
			t.Errorf("%s: it reads from puller %d", name, got)
		}
	}
}
