package merge

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/budget"
)

// A piece that its guide holds up is waiting for the other pieces. Its leg may have what those need, such as a message's
// memory or the stream's turn to send pages, here or at its puller. So it gives the leg up, and waits with nothing
// but a claim on its puller's log. That wait can be as long as a snapshot.
//
// A piece has nothing to wait for once its slice's pullers lack that log. Its changes must then come from
// the store, which takes long. So it reads them at once, beside the snapshot, as far as the stream has room.
// It does the same from a log that is about to lose them, so that the stream's disk adds to the pullers'.

// heldPatience outlasts the usual wait for the store's next resolved timestamp, which is not worth a new leg.
const heldPatience = maxUsualGap + 2*memoryPoll

// claimInterval is well within the time for which a puller keeps its log for a probe.
const claimInterval = 3 * time.Second

var errHeldUp = errors.New("the piece is too far ahead of its stream")

func (p *piece) heldUp() <-chan struct{} {
	if p.merger.Guide == nil {
		return nil
	}
	over, hasRoom := p.merger.Guide.HoldsUp(p.progress.TS)
	if over == nil {
		p.readsOnTo = 0
	} else if hasRoom && p.progress.TS < p.readsOnTo {
		return nil
	}
	return over
}

// awaitGuide is for a piece that has no leg. It reports false once ctx has ended.
func (p *piece) awaitGuide(ctx context.Context) bool {
	for ctx.Err() == nil && p.heldUp() != nil {
		p.claimLog(ctx)
		if over := p.heldUp(); over != nil {
			select {
			case <-over:
			case <-time.After(claimInterval):
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err() == nil
}

// claimLog has one puller keep the changes that the piece has yet to read, and the slice's other keep them as a spare.
// If neither has them, the piece reads on to where their logs have its changes, or for good if that has failed it once.
func (p *piece) claimLog(ctx context.Context) {
	listed := *p.pullers.Load()
	if i := slices.Index(listed, p.puller); i > 0 {
		listed = slices.Concat(listed[i:], listed[:i])
	}
	claimed, resolved := false, uint64(0)
	for _, puller := range listed {
		switch answer := p.askToKeep(ctx, puller, !claimed); {
		case answer.ready() && !claimed:
			if p.puller, claimed = puller, true; answer.Endangered {
				p.readsOnTo = answer.ResolvedTs
			}
		case answer.repairs():
			resolved = max(resolved, answer.ResolvedTs)
		}
	}
	if claimed {
		return
	}
	if p.readsOnTo == 0 {
		p.readsOnTo = resolved
	} else if resolved > 0 {
		p.readsOnTo = math.MaxUint64
	}
}

func (p *piece) askToKeep(ctx context.Context, puller string, firmly bool) answer {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	leg := p.leg(puller, p.place())
	leg.Held = firmly
	response, _ := p.merger.Cluster.Probe(ctx, puller, leg) // At worst those changes come from the store.
	p.merger.layouts.heardOf(response.GetLayoutVersion())
	return answer{ProbeResponse: response}
}

// awaitGuideBriefly is for a piece with a message in hand. It reports false if the piece must drop that, and end its leg.
func (p *piece) awaitGuideBriefly(ctx context.Context) bool {
	over := p.heldUp()
	if over == nil {
		return true
	}
	for began, poll := time.Now(), time.Tick(memoryPoll); over != nil; over = p.heldUp() {
		select {
		case <-over:
		case <-poll:
			if time.Since(began) >= heldPatience || budget.WaitsOf(ctx).Any() {
				return false
			}
		case <-ctx.Done():
			return false
		}
	}
	return true
}
