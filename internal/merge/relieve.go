package merge

import (
	"math/rand/v2"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A piece that is further behind than this is bound by a puller's network. Nearer, it
// is bound by slots, and does better to stay where it can share reads with others.
const farBehind = time.Minute

// relieve returns the puller for a piece at ts, in place of best. One that must read much from
// the store leaves a puller with several such for one with none, and stays while it is alone there.
func relieve(answers []*pullerv1.ProbeResponse, best, current int, ts uint64) int {
	resolved, here := answers[best].GetResolvedTs(), answers[current]
	fresh := func(a *pullerv1.ProbeResponse) bool { return tso.Sub(resolved, a.GetResolvedTs()) < stayMargin }
	if answers[best].GetLogStartTs() <= ts || tso.Sub(resolved, ts) < farBehind || !fresh(here) {
		return best
	}
	if here.Laggards <= 1 {
		return current
	}
	for i, answer := range answers {
		// They all ask at about the same time, and only one should go.
		if fresh(answer) && answer.Laggards == 0 && rand.N(here.Laggards) == 0 {
			return i
		}
	}
	return best
}
