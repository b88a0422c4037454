package merge

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	monitorInterval = 150 * time.Millisecond
	// A leg's pullers are compared when it has made no progress for stallAfter or more, less often as that goes on, and every compareInterval anyway.
	// A puller with thousands of legs asks for longer rests.
	stallAfter      = 500 * time.Millisecond
	compareInterval = 2 * time.Second
	probeTimeout    = 400 * time.Millisecond
	// deadAfter is several missed heartbeats. After so long with no answer from a slice's own pullers, any other is asked too.
	deadAfter = 3 * time.Second

	// A move must save a third of the time, and minGain more, so that streams do not flap.
	minGain = 100 * time.Millisecond
)

var errSilent = errors.New("the leg has gone silent")

// betterPuller ends a leg in order to continue at another puller.
type betterPuller struct{ address string }

func (b *betterPuller) Error() string { return "moving to " + b.address }

// monitor ends a leg that is lost, or that another puller would serve better. Call stop once ctx has ended.
func (p *piece) monitor(ctx context.Context, end context.CancelCauseFunc) (health *legHealth, stop func()) {
	// idle holds a token between looks, so that they never overlap.
	idle := wait.NewSignal()
	defer idle.Raise()
	health = newLegHealth(p.place(), func() {
		<-idle
		defer idle.Raise()
		if ctx.Err() != nil {
			return
		}
		switch lost, compare := health.check(); {
		case lost:
			end(errSilent)
		case compare:
			if best := p.choose(ctx, p.puller, health.read); best != p.puller {
				end(&betterPuller{best})
			}
		}
	})
	return health, func() {
		<-idle
		defer idle.Raise()
		health.alarm.Stop()
	}
}

// choose asks the pullers that could serve the piece, and returns the one to read from. Current is "" between legs.
func (p *piece) choose(ctx context.Context, current string, at func() place) string {
	candidates := slices.Clip(*p.pullers.Load())
	preferred := max(slices.Index(candidates, p.merger.Near), 0)
	if p.puller != "" && !slices.Contains(candidates, p.puller) { // the slice's new pullers may not be ready
		candidates = append(candidates, p.puller)
	}
	if !p.unansweredSince.IsZero() && time.Since(p.unansweredSince) > deadAfter {
		all := p.merger.layouts.current.Load().Slices
		candidates = append(candidates, all[rand.N(len(all))].Pullers[0])
	}
	if len(candidates) == 1 {
		return candidates[0]
	}
	answers := p.probe(ctx, candidates, at())
	best := pick(answers, slices.Index(candidates, current), preferred, at())
	if !slices.ContainsFunc(answers, func(a *pullerv1.ProbeResponse) bool { return a != nil }) {
		p.unansweredSince = cmp.Or(p.unansweredSince, time.Now())
		p.merger.layouts.refresh()
	} else {
		p.unansweredSince = time.Time{}
	}
	return candidates[best]
}

// probe returns each candidate's answer, or nil.
func (p *piece) probe(ctx context.Context, candidates []string, at place) []*pullerv1.ProbeResponse {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	leg := p.leg(at)
	answers := make([]*pullerv1.ProbeResponse, len(candidates))
	var probes sync.WaitGroup
	for i, candidate := range candidates {
		probes.Go(func() {
			answers[i], _ = p.merger.Cluster.Probe(ctx, candidate, leg)
			p.merger.layouts.heardOf(answers[i].GetLayoutVersion())
		})
	}
	probes.Wait()
	return answers
}

// pick is the whole rule for choosing a puller: the one through which the piece would be fresh soonest.
// Current is -1 between legs.
func pick(answers []*pullerv1.ProbeResponse, current, preferred int, at place) int {
	var furthest uint64
	for _, answer := range answers {
		furthest = max(furthest, answer.GetResolvedTs())
	}
	timeToFresh := func(i int) time.Duration {
		answer := answers[i]
		cost := tso.Sub(furthest, answer.GetResolvedTs()) + time.Duration(answer.GetDelayMs())*time.Millisecond
		switch {
		case answer == nil && i != current:
			return math.MaxInt64
		case answer == nil: // it may be too busy sending to answer, so only its leg's silence counts
			return at.silent
		case i != current && current >= 0 && at.age < max(time.Duration(answer.DelayMs)*time.Millisecond, at.waited):
			// A move loses the leg's place in every queue, and long delays swing as other pieces move. So the leg gets as long first.
			// A snapshot in line for scan slots would wait as long anywhere, so each leg that brings it nothing gets twice the time.
			return math.MaxInt64
		case i != current:
			cost += at.replay
			cost += cost/2 + minGain
		}
		if i != preferred {
			cost += time.Duration(answer.DetourMs) * time.Millisecond
		}
		return cost
	}
	best := max(current, 0)
	for i := range answers {
		if timeToFresh(i) < timeToFresh(best) {
			best = i
		}
	}
	return best
}
