package merge

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// A probe gets probeTimeout, or up to maxProbeTimeout while no puller answers in that, as over a long or a full link.
	probeTimeout, maxProbeTimeout = 400 * time.Millisecond, 3 * time.Second
	// goneAfter is longer than a sound leg is ever silent.
	goneAfter = 1500 * time.Millisecond
	// cutOffFor is how long a puller must hear less of the store than another, since two never lose or regain a node at the same moment.
	cutOffFor = time.Second
	// freedFor takes its place when the other hears the very node that the leg waits for. The other
	// would have stopped saying so before the first began to wait, so only a node's return needs allowing for.
	freedFor = 400 * time.Millisecond
	// A leg is outrun once it has waited for outrunAfter, and for its rest between probes, for what another puller already had.
	outrunAfter = 400 * time.Millisecond
	// With no second copy to race, a leg is compared with the stream's others. Their shards may be a round apart.
	trailsAfter = 1500 * time.Millisecond
	// A suspected puller gets lastChance to answer a probe once the others have.
	lastChance = 25 * time.Millisecond
	// A snapshot moves for roomToMove times the room. Pullers whose links are equally full differ by less.
	roomToMove = 4
	// A read of the store is taken for a new one if no probe has shown it for readSeenFor.
	readSeenFor = 10 * time.Second
)

// answer is what a probe brought. ProbeResponse is nil if it failed, and refused then says that it did not just time out.
type answer struct {
	*pullerv1.ProbeResponse
	refused bool
	// final says that the puller would end the stream, as after a change of the subscription.
	final bool
	// handicap is from the stream's record.
	handicap time.Duration
	// outruns says that the present leg has waited too long for what this puller had.
	outruns bool
	// unproven says that the piece has left this puller, and has lately found it behind on the piece's keys.
	unproven bool
	// invested says that this puller has read the store for the piece for longer than it has been slow since.
	invested bool
}

// reach returns how far the piece could expect to be at that puller, or 0.
func (a answer) reach() uint64 {
	if !a.ready() || a.ResolvedTs == 0 {
		return 0
	}
	return tso.Add(a.ResolvedTs, -a.handicap)
}

// proven reports whether that puller is fit to have back the legs that left it for the other.
func (a answer) proven(other answer) bool {
	return a.GetAbreast() && (a.Covers || other.starts()) && a.hearsAsMuch(other) && a.handicap == 0 && !a.unproven && !a.Slow && (!a.Late || other.GetLate())
}

// ready reports whether a move to that puller would cost little.
func (a answer) ready() bool { return a.GetAbreast() && (a.GetCovers() || a.GetNearlyCovers()) }

// starts reports whether that puller has yet to catch up with the piece, and repairs whether it has, but needs the store for it.
func (a answer) starts() bool  { return a.ProbeResponse != nil && !a.Abreast }
func (a answer) repairs() bool { return a.GetAbreast() && !a.Covers }

// frees reports whether that puller hears the node for which the leg waits at the other, and waits for none itself.
func (a answer) frees(other answer) bool {
	return a.ProbeResponse != nil && a.HeldBy == 0 && other.GetHeldBy() != 0 && !slices.Contains(a.UnheardNodes, other.HeldBy)
}

// hearsAsMuch reports whether that puller is no worse connected to the store than the other.
func (a answer) hearsAsMuch(other answer) bool {
	return a.GetUnheard() <= other.GetUnheard() && (a.GetHeldBy() == 0 || other.GetHeldBy() != 0)
}

// outscans reports whether a snapshot would be far quicker at that puller than at the other.
func (a answer) outscans(other answer) bool { return a.GetScanRoom() > roomToMove*other.GetScanRoom() }

// storeRead is what probes have shown of a puller's read of the store for a piece.
type storeRead struct {
	puller string
	// slowSince is the last answer in which the puller was not slow, or else the first.
	began, seen, slowSince time.Time
}

// outweighsSlowness takes an answer. A move begins the read again, so the piece bears a slow puller for as long as that would throw away.
func (r *storeRead) outweighsSlowness(puller string, a answer, now time.Time) bool {
	if a.ProbeResponse == nil {
		return false
	}
	if !a.repairs() || puller != r.puller || now.Sub(r.seen) > readSeenFor {
		*r = storeRead{puller: puller, began: now}
	}
	if r.seen = now; !a.Slow || r.slowSince.IsZero() {
		r.slowSince = now
	}
	return now.Sub(r.slowSince) < r.slowSince.Sub(r.began)
}

// pick is the whole rule for choosing a puller: a piece belongs where it is measured to be fresher. It leaves a puller that
// another has outrun, and returns to one that is listed earlier once that has proved itself. A puller that is not ready would
// have to register a whole slice, so the piece goes there only from one that is gone, cut off from the store or too full to let
// its leg in. It reports whether the reason for the move must last a while. A first sign is enough for a move that costs little.
//
// A snapshot also goes to a puller that has far more room and nothing to read, since pages cost far more than registrations.
// It does so once, and ends there: a puller that it has left soon seems to have room again, and would draw it back.
//
// If its puller is gone and no other would serve it, it goes to one that would end it. That leg then brings the reason.
func pick(answers []answer, current int, at place) (best int, mustLast bool) {
	here := answers[current]
	gone := here.ProbeResponse == nil && !here.final && (here.refused || at.silentTooLong())
	for i, other := range answers {
		cheap := other.ready() && other.handicap == 0
		switch {
		case i == current || other.ProbeResponse == nil || here.frees(other):
		case other.Full && here.ProbeResponse != nil:
		case here.GetFull() && at.unserved:
			return i, false
		case other.outruns && (other.Covers || !here.repairs() || here.Slow): // A move begins a read of the store again.
			return i, false
		case i < current && other.proven(here) && (!at.scanning || !at.movedForRoom):
			return i, false
		case here.ProbeResponse == nil: // it may be too busy sending to answer, so its leg must be silent as well
			if here.refused || at.silentTooLong() || cheap && (at.suspected || at.silent >= probeTimeout) {
				return i, false
			}
		case here.Late && other.Late: // Nodes then come and go at both, as behind full links.
		case other.frees(here) && (at.stalled || cheap):
			return i, !cheap
		case other.Unheard < here.Unheard && at.stalled: // If both lack its node, the other may only be later to give that up.
			return i, !cheap || here.HeldBy != 0
		// Reads of the store cannot be raced, so they go by the other streams.
		case here.Slow && !other.Slow && (at.scanning && cheap || here.repairs() && !here.invested && other.Abreast && other.handicap == 0):
			return i, false
		case at.scanning && !at.movedForRoom && other.Idle && other.outscans(here) && other.hearsAsMuch(here):
			return i, true
		}
	}
	if ending := slices.IndexFunc(answers, func(a answer) bool { return a.final }); gone && ending >= 0 {
		return ending, false
	}
	return current, false
}

// insists reports whether an heir must serve the piece however busy that is, since the owner would not do. A reader that
// merely finds its owner quiet for a moment leaves the decision to the heir, which has the owner's heartbeats.
func insists(owner, here answer, at place, insisted bool) bool {
	switch {
	case owner.ProbeResponse == nil:
		return insisted && at.away || owner.refused || at.silent > deadAfter
	case owner.Full, owner.HeldBy != 0, owner.starts() && owner.ResolvedTs == 0, at.away && owner.repairs() && !owner.ready():
		return true
	default:
		return here.ProbeResponse != nil && !owner.hearsAsMuch(here) || at.away && owner.handicap > 0 && owner.reach() < at.progress.TS
	}
}

// chooseFirst returns the slice's owner, unless that is known to be slow and an heir is ready.
func (p *piece) chooseFirst(ctx context.Context) string {
	pullers, avoids := *p.pullers.Load(), p.merger.Avoids
	if avoids == nil || len(pullers) == 1 || !avoids(pullers[0]) || avoids(pullers[1]) {
		return pullers[0]
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if heir, _ := p.merger.Cluster.Probe(ctx, pullers[1], p.leg(pullers[1], p.place())); !(answer{ProbeResponse: heir}).ready() {
		return pullers[0]
	}
	p.merger.record.Leave(pullers[0], outrunAfter)
	return pullers[1]
}

// choose asks the pullers that could serve the piece, and returns the one to read from.
func (p *piece) choose(ctx context.Context, at func() place) string {
	candidates := p.candidates(at().home)
	other := func(s *fairfeedv1.Slice) bool { return s.Pullers[0] != p.puller }
	if len(candidates) == 1 && !slices.ContainsFunc(p.merger.layouts.current.Load().Slices, other) {
		return p.puller
	}
	current := slices.Index(candidates, p.puller)
	answers := p.probe(ctx, candidates, current, at)
	if slices.ContainsFunc(answers, func(a answer) bool { return a.ProbeResponse != nil }) {
		p.unansweredSince = time.Time{}
	} else {
		p.unansweredSince = cmp.Or(p.unansweredSince, time.Now())
		p.merger.layouts.refresh()
	}
	latest := at()
	latest.movedForRoom = p.movedForRoom
	p.race.judge(answers, candidates, current, latest)
	if i := slices.Index(candidates[:current], p.left.puller); i >= 0 {
		p.left.compare(&answers[i], answers[current], latest)
	}
	p.heldAtPuller = answers[current].ProbeResponse != nil && answers[current].ResolvedTs < tso.Add(latest.progress.TS, trailsAfter)
	p.insists = insists(answers[max(slices.Index(candidates, p.owner()), 0)], answers[current], latest, p.insists)
	answers[current].invested = p.storeRead.outweighsSlowness(p.puller, answers[current], time.Now())
	best, mustLast := pick(answers, current, latest)
	forRoom := mustLast && latest.scanning && answers[best].outscans(answers[current])
	if mustLast {
		// Unless the piece is watched, no probe sees a stall end. The next one must not inherit its wait.
		if p.cutOffSince.IsZero() || !latest.watched() && p.cutOffSince.Before(latest.lastProgress) {
			p.cutOffSince = time.Now()
		}
		patience := cutOffFor
		if answers[best].frees(answers[current]) {
			patience = freedFor
		}
		if time.Since(p.cutOffSince) < patience {
			return p.puller
		}
		p.movedForRoom = p.movedForRoom || forRoom
	}
	p.cutOffSince = time.Time{}
	if answers[best].outruns || best > current && !answers[current].refused && !forRoom {
		p.merger.record.Leave(p.puller, max(tso.Sub(max(answers[best].GetResolvedTs(), latest.progress.TS), latest.progress.TS), outrunAfter))
		here := answers[current]
		p.left = departure{puller: p.puller, lostRace: answers[best].outruns && here.ProbeResponse != nil && here.hearsAsMuch(answers[best])}
	}
	if candidates[best] == p.owner() && answers[best].ProbeResponse != nil {
		p.stranded.Store(false)
	}
	return candidates[best]
}

// candidates lists home, the slice's pullers, and then the present one if it is not among them, as those may not be ready.
// The longer none of them answers, the more substitutes are added: the puller of the reader's zone, the owners of the
// following slices, and then their heirs. So all of a zone's streams settle on the same one.
func (p *piece) candidates(home string) []string {
	var rounds int
	if !p.unansweredSince.IsZero() {
		rounds = int(time.Since(p.unansweredSince) / deadAfter)
	}
	if rounds > 0 {
		p.stranded.Store(true)
	}
	if p.stranded.Load() {
		home = p.owner()
	}
	candidates := distinct(slices.Concat([]string{home}, *p.pullers.Load(), []string{p.puller}))
	if rounds == 0 {
		return candidates
	}
	all := p.merger.layouts.current.Load().Slices
	own := slices.IndexFunc(all, func(s *fairfeedv1.Slice) bool { return keys.FromProto(s.Range).Contains(p.span.Start) })
	var owners, heirs []string
	for _, slice := range slices.Concat(all[own:], all[:own]) {
		owners, heirs = append(owners, slice.Pullers[0]), append(heirs, slice.Pullers[1:]...)
	}
	known := distinct(slices.Concat(candidates, []string{p.path().near}, owners, heirs))
	return known[:min(len(candidates)+rounds*rounds, len(known))]
}

// distinct keeps the first mention of each puller.
func distinct(pullers []string) (kept []string) {
	for _, puller := range pullers {
		if !slices.Contains(kept, puller) {
			kept = append(kept, puller)
		}
	}
	return kept
}

// probe returns each candidate's answer.
func (p *piece) probe(ctx context.Context, candidates []string, current int, latest func() place) []answer {
	timeout := probeTimeout
	if !p.unansweredSince.IsZero() {
		timeout = min(max(timeout, time.Since(p.unansweredSince)/4), maxProbeTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	at := latest()
	// Progress by range can be large, and matters only when the piece may return to an earlier puller.
	if current == 0 {
		at.progress = keys.Progress{TS: at.progress.TS}
	}
	answers := make([]answer, len(candidates))
	ask := func(i int) {
		leg, handicap := p.leg(candidates[i], at), p.merger.record.Handicap(candidates[i])
		leg.Away = i < current
		keepsUp := p.heldAtPuller && !at.stalled && !at.scanning
		leg.Outrun = leg.Away && keepsUp && p.left.foundSlow(candidates[i], handicap) || i == current && p.trails(at)
		response, err := p.merger.Cluster.Probe(ctx, candidates[i], leg)
		answers[i] = answer{
			ProbeResponse: response, refused: status.Code(err) == codes.Unavailable && ctx.Err() == nil, final: Final(err) && !protocol.IsTooOld(err),
			handicap: handicap,
		}
		p.merger.layouts.heardOf(response.GetLayoutVersion())
	}
	var own, others sync.WaitGroup
	unanswered, answered := context.WithCancel(ctx)
	own.Go(func() {
		defer answered()
		ask(current)
	})
	for i := range candidates {
		if i != current {
			others.Go(func() { ask(i) })
		}
	}
	others.Wait()
	for wait.Sleep(unanswered, lastChance) {
		if latest().suspected && slices.ContainsFunc(slices.Concat(answers[:current], answers[current+1:]), answer.ready) {
			cancel()
		}
	}
	own.Wait()
	return answers
}
