package merge

import (
	"context"
	"errors"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/budget"
)

// A piece that its guide holds up is waiting for the other pieces. Its leg may have what those need, such as a message's
// memory or the stream's turn to send pages, here or at its puller. So it gives the leg up, and waits with nothing
// but a claim on its puller's log. That wait can be as long as a snapshot.

// heldPatience outlasts the usual wait for the store's next resolved timestamp, which is not worth a new leg.
const heldPatience = maxUsualGap + 2*memoryPoll

// claimInterval is well within the time for which a puller keeps its log for a probe.
const claimInterval = 3 * time.Second

var errHeldUp = errors.New("the piece is too far ahead of its stream")

func (p *piece) heldUp() <-chan struct{} {
	if p.merger.Guide == nil {
		return nil
	}
	return p.merger.Guide.HoldsUp(p.progress.TS)
}

// awaitGuide is for a piece that has no leg. It reports false once ctx has ended.
func (p *piece) awaitGuide(ctx context.Context) bool {
	claims := time.Tick(claimInterval)
	for over := p.heldUp(); over != nil && ctx.Err() == nil; over = p.heldUp() {
		select {
		case <-over:
		case <-claims:
			p.claimLog(ctx)
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// claimLog has one puller keep the changes that the piece has yet to read, which would otherwise be the first to go from a full disk.
func (p *piece) claimLog(ctx context.Context) {
	if p.members == nil && p.place().away {
		p.puller = p.choose(ctx, p.place)
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	leg := p.leg(p.puller, p.place())
	leg.Held = true
	_, _ = p.merger.Cluster.Probe(ctx, p.puller, leg) // At worst those changes come from the store.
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
