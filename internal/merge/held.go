package merge

import (
	"context"
	"errors"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/budget"
)

// A piece that its guide holds up is waiting for the other pieces. Its leg may have what those need, such as a message's
// memory or the stream's turn to send pages, here or at its puller. So it gives the leg up, and waits with nothing.

// heldPatience outlasts the usual wait for the store's next resolved timestamp, which is not worth a new leg.
const heldPatience = maxUsualGap + 2*memoryPoll

var errHeldUp = errors.New("the piece is too far ahead of its stream")

func (p *piece) heldUp() <-chan struct{} {
	if p.merger.Guide == nil {
		return nil
	}
	return p.merger.Guide.HoldsUp(p.progress.TS)
}

// awaitGuide is for a piece that has no leg. It reports false once ctx has ended.
func (p *piece) awaitGuide(ctx context.Context) bool {
	for over := p.heldUp(); over != nil && ctx.Err() == nil; over = p.heldUp() {
		select {
		case <-over:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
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
