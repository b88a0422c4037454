package merge

import (
	"cmp"
	"context"
	"errors"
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
	stallAfter      = 500 * time.Millisecond
	compareInterval = 2 * time.Second
	probeTimeout    = 400 * time.Millisecond
	// A puller is fresh within freshMargin of the best. The one in use is given stayMargin, so that streams do not flap.
	freshMargin = 150 * time.Millisecond
	stayMargin  = 500 * time.Millisecond
	// storePatience is how long a leg may stall before it moves to a puller whose log does not
	// reach back. That is a read of every shard, for every stream: slower than the owner's cold start.
	storePatience = time.Minute
	// deadAfter is several missed heartbeats.
	deadAfter = 4 * time.Second
	// abandonAfter is how long a slice's own pullers may all be silent before any other is asked to serve it.
	abandonAfter = 3 * time.Second
	// ownerPatience is how long a silent owner is preferred to a puller that has nothing yet either.
	// After a restart of all, legs on standbys would make both copies' registrations urgent.
	ownerPatience = 1500 * time.Millisecond
)

var errSilent = errors.New("the leg has gone silent")

// betterPuller ends a leg in order to continue at another puller.
type betterPuller struct{ address string }

func (b *betterPuller) Error() string { return "moving to " + b.address }

// monitor returns why the leg should end.
func (p *piece) monitor(ctx context.Context, pulse *pulse) error {
	compared := time.Now()
	for pause := monitorInterval; wait.Sleep(ctx, pause); {
		at, silent, stalled, delivering := pulse.read()
		patience := pulse.patience()
		pause = max(monitorInterval, patience-stalled) // it cannot stall sooner
		switch {
		case delivering && silent > monitorInterval:
		case silent > deadAfter+at.inertia:
			return errSilent
		case stalled > patience && time.Since(compared) > stalled/8 || time.Since(compared) > compareInterval:
			compared = time.Now()
			if best := p.choose(ctx, at); best.puller != p.puller && worthMoving(best, pulse) {
				return &betterPuller{best.puller}
			}
		}
	}
	return ctx.Err()
}

// choice is the puller to read from.
type choice struct {
	puller string
	// costly says that it would read from the store, and the current one, which is still the slice's, might not.
	costly bool
	// compared says that the current one answered too.
	compared bool
}

func worthMoving(to choice, pulse *pulse) bool {
	at, silent, stalled, delivering := pulse.read()
	if to.costly && stalled < storePatience {
		return false
	}
	// A puller that is busy sending may be too busy to answer a probe.
	return to.compared || silent > stallAfter+at.inertia && !delivering
}

// choose compares the pullers that could serve the piece.
func (p *piece) choose(ctx context.Context, at place) choice {
	listed := *p.pullers.Load()
	candidates, stillListed := listed, slices.Contains(listed, p.puller)
	if p.puller != "" && !stillListed {
		candidates = append(slices.Clip(candidates), p.puller)
	}
	layout := p.merger.layouts.current.Load()
	if !p.unansweredSince.IsZero() && time.Since(p.unansweredSince) > abandonAfter {
		candidates = append(slices.Clip(candidates), layout.Slices[rand.N(len(layout.Slices))].Pullers[0])
	}
	if len(candidates) == 1 {
		return choice{puller: candidates[0]}
	}

	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answers := make([]*pullerv1.ProbeResponse, len(candidates))
	var probes sync.WaitGroup
	for i, candidate := range candidates {
		probes.Go(func() {
			answers[i], _ = p.merger.Cluster.Probe(ctx, candidate, p.leg(at.ts))
			p.merger.layouts.heardOf(answers[i].GetLayoutVersion())
		})
	}
	probes.Wait()

	current := slices.Index(candidates, p.puller)
	near := slices.Index(listed, p.merger.Near)
	best := pick(answers, current, near, at)
	if best < 0 {
		p.unansweredSince = cmp.Or(p.unansweredSince, time.Now())
		p.merger.layouts.refresh()
		return choice{puller: candidates[max(current, 0)]}
	}
	p.unansweredSince = time.Time{}
	compared := current >= 0 && answers[current] != nil
	if best == 0 || answers[best].ResolvedTs != 0 || compared {
		p.coldSince = time.Time{}
	} else if p.coldSince = cmp.Or(p.coldSince, time.Now()); time.Since(p.coldSince) < ownerPatience {
		best = 0
	}
	if compared && stillListed && !at.scanning {
		best = relieve(answers, best, current, at.ts)
	}
	// If both must read from the store, the owner's doing so spreads that work over the pullers.
	costly := stillListed && answers[best].GetLogStartTs() > at.ts && (!compared || answers[current].LogStartTs <= at.ts)
	return choice{puller: candidates[best], costly: costly, compared: compared}
}

// pick returns the fresh answer that is cheapest to read, or -1. It prefers a log
// that reaches back far enough, then the near puller, and then the order given.
func pick(answers []*pullerv1.ProbeResponse, current, near int, at place) int {
	var furthest uint64
	for _, answer := range answers {
		furthest = max(furthest, answer.GetResolvedTs())
	}
	picked, pickedMerit := -1, -1
	for i, answer := range answers {
		margin := freshMargin
		if i == current {
			margin = stayMargin + at.inertia
		}
		if answer == nil || tso.Sub(furthest, answer.ResolvedTs) > margin {
			continue
		}
		if i == current && at.inertia > stayMargin {
			return i
		}
		merit := 0
		if answer.LogStartTs <= at.ts {
			merit += 2
		}
		// While none has anything yet, a move would only throw away what the current one has sent.
		if furthest == 0 && i == current || furthest != 0 && i == near {
			merit++
		}
		if merit > pickedMerit {
			picked, pickedMerit = i, merit
		}
	}
	return picked
}
