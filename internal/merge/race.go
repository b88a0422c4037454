package merge

import (
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// Two pullers show one round of the store up to sameRound apart.
	sameRound = 150 * time.Millisecond
	// A puller that a piece has left is tried again only once its answers have been sound for provenAfter.
	provenAfter = 3 * time.Second
)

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

// departure is what a piece has measured of the puller that it last left, beside another that follows the same keys.
// The stream's record only says which pullers to pass over, and is no evidence against any.
type departure struct {
	puller string
	// lostRace says that the puller answered and heard the store, and yet was slower. Only work can show that, so it stands until the next try.
	lostRace bool
	// unanswered says that the last probe timed out there alone.
	unanswered    bool
	unprovenUntil time.Time
}

// compare takes the answers of the puller that was left, which it may mark, and of the present one.
func (d *departure) compare(left *answer, here answer, at place) {
	d.unanswered = left.ProbeResponse == nil && !left.refused && here.ProbeResponse != nil
	if left.GetResolvedTs() != 0 && (!left.Abreast || !left.hearsAsMuch(here)) {
		d.unprovenUntil = time.Now().Add(provenAfter + 2*at.probeRest)
	}
	left.unproven = time.Now().Before(d.unprovenUntil)
}

func (d *departure) foundSlow(puller string, handicap time.Duration) bool {
	return puller == d.puller && (d.lostRace && handicap > 0 || d.unanswered || time.Now().Before(d.unprovenUntil))
}

// milestone is how far a leg that keeps up has come, and from which puller.
type milestone struct {
	puller string
	ts     uint64
}

// trails reports whether the piece keeps losing ground though its puller has more to send, while one from another puller keeps up.
// With no second copy there is no other sign of a slow path. The piece says so in its probes, and the puller weighs that by host.
func (p *piece) trails(at place) bool {
	furthest := p.merger.furthest.Load()
	return at.behind > trailsAfter && !p.heldAtPuller && furthest != nil && furthest.puller != p.puller && tso.Sub(furthest.ts, at.progress.TS) > trailsAfter
}
