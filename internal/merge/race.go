package merge

import (
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Two pullers show one round of the store up to sameRound apart.
const sameRound = 150 * time.Millisecond

// race times a leg against the furthest of the other pullers. It compares no clocks, and a transaction holds both back alike.
type race struct {
	rival string
	// goal is the rival's reach and start the leg's progress at began, which is by the leg's clock.
	goal, start uint64
	began       time.Time
}

// judge marks the answer of a rival that has won, and begins the next race once one is over.
// That is also so once the leg has gained on the store, so one that only has a backlog or a slow consumer stays where it is.
func (r *race) judge(answers []answer, candidates []string, current int, at place) {
	rival := slices.Index(candidates, r.rival)
	gaining := tso.Sub(at.progress.TS, r.start) > at.clock.Sub(r.began)+maxUsualGap
	if rival >= 0 && rival != current && !gaining && tso.Sub(min(r.goal, answers[rival].reach()), at.progress.TS) > sameRound && at.established && !at.scanning {
		answers[rival].outruns = at.stalled && at.clock.Sub(r.began) >= outrunAfter+at.probeRest
		return
	}
	*r = race{start: at.progress.TS, began: at.clock}
	for i, other := range answers {
		if i != current && other.reach() > r.goal {
			r.rival, r.goal = candidates[i], other.reach()
		}
	}
}

// milestone is how far a leg from a puller has come.
type milestone struct {
	puller string
	ts     uint64
}

// trails reports whether the piece keeps losing ground to one from another puller, though its own has more to send.
// It says so in its probes, and if most readers do, the layout takes keys from that puller.
func (p *piece) trails(at place) bool {
	furthest := p.merger.furthest.Load()
	return at.behind > trailsAfter && !p.heldAtPuller && furthest.puller != p.puller && tso.Sub(furthest.ts, at.progress.TS) > trailsAfter
}
