package puller

import (
	"context"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// A puller that has handed its slices over stops once no leg has left it for legPatience.
const legPatience, legPoll = 15 * time.Second, 100 * time.Millisecond

// Drain hands the puller's slices over, and gives their streams time to follow. Run must be running.
func (p *Puller) Drain(ctx context.Context) error {
	p.draining.Store(true)
	p.sinks.Leave()
	defer p.consumers.leases.Drain(ctx)
	if err := p.member.Drain(ctx); err != nil || len(p.member.View().Owned(p.config.Advertise)) > 0 {
		return err
	}
	awaitNone(ctx, p.legs.Readers)
	return nil
}

// awaitNone waits for the legs to leave. One that is behind does so once its heir's log covers
// it, and would read every shard's history from the store if it were put out sooner.
func awaitNone(ctx context.Context, legs func() int) {
	for fewest, fell := legs(), time.Now(); fewest > 0 && time.Since(fell) < legPatience && wait.Sleep(ctx, legPoll); {
		if open := legs(); open < fewest {
			fewest, fell = open, time.Now()
		}
	}
}
