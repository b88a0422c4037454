package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
)

// strainChecks is how many times strain is checked for each check of the load, which costs the pullers more.
const strainChecks = 2

// replan changes the plan if there is a reason to. A puller's absence is none
// at first: its seat is kept, so that a restart brings the same slices back.
func (c *coordinator) replan(ctx context.Context, p *pass) {
	absent, newcomers := layout.Except(p.next.seats, p.roster.Serving), layout.Except(p.roster.Serving, p.next.seats)
	if len(absent) > 0 && len(newcomers) > 0 {
		p.next.plan = p.next.plan.Replace(absent[0], newcomers[0])
		p.next.seats = append(layout.Except(p.next.seats, absent[:1]), newcomers[0])
		return
	}
	if len(p.excused) > 0 {
		c.drift = layout.Drift{}
		c.relief.awaitReturn(p.excused)
		return
	}
	if len(p.next.seats) == 0 {
		c.planFirst(ctx, p)
		return
	}
	forgotten := func(addr string) bool { return time.Since(c.absentSince[addr]) >= c.cfg.timing.forget }
	several := len(p.roster.Serving) > 1
	switch {
	case len(newcomers) > 0 && c.seatMayFallFree(p):
	case len(newcomers) > 0 || slices.ContainsFunc(absent, forgotten):
		c.reseat(ctx, p)
	case several && due(&c.strainChecked, c.cfg.timing.loadCheck/strainChecks) && c.relieve(ctx, p):
	case len(absent) == 0:
		c.growWithStore(ctx, p)
		if several && due(&c.loadChecked, c.cfg.timing.loadCheck) {
			c.followLoad(ctx, p)
		}
	}
}

// seatMayFallFree reports whether a newcomer may be the replacement of a puller that is dead and still has its lease.
func (c *coordinator) seatMayFallFree(p *pass) bool {
	silent := func(addr string) bool { _, answers := p.survey()[addr]; return !answers }
	return time.Since(c.allSeated) < 2*c.cfg.timing.lease && slices.ContainsFunc(p.next.seats, silent)
}

// due reports whether period has passed since last, and if so begins the next.
func due(last *time.Time, period time.Duration) bool {
	if time.Since(*last) < period {
		return false
	}
	*last = time.Now()
	return true
}

// planFirst cuts by the census. If that takes long it stores a single slice
// meanwhile, because without a layout every puller follows everything.
func (c *coordinator) planFirst(ctx context.Context, p *pass) {
	if c.census.get(ctx) != nil {
		p.next.seats, p.next.plan, c.guessed = p.roster.Serving, c.census.cut(p.roster.Serving), true
		if p.next.live == nil || p.survey().idle() {
			p.next.live = p.next.plan
		}
	} else if p.next.plan == nil && time.Since(c.began) >= c.cfg.timing.firstLayout {
		p.next.plan = layout.Cut(&layout.Profile{}, p.roster.Serving)
		p.next.live = p.next.plan
	}
}

// reseat plans for exactly the pullers that are serving.
func (c *coordinator) reseat(ctx context.Context, p *pass) {
	weights := c.census.get(ctx)
	if weights == nil {
		return
	}
	p.next.seats = p.roster.Serving
	if p.survey().idle() {
		p.next.plan, c.guessed = c.census.cut(p.next.seats), true
		p.next.live = p.next.plan
		return
	}
	// Substitutes follow their slices already, so start from where they are.
	current := layout.Target(p.state.live, p.state.plan, p.roster)
	if samples, ok := c.completeLoad(ctx, p); ok {
		weights = weights.WithLoad(samples, p.state.live)
	}
	p.next.plan = layout.Rebalance(current, weights, p.next.seats, p.next.shares)
}

// relieve evens out how full the pullers are while one is strained, and reports whether that moves
// anything. It does not wait for an overloaded puller to be fresh, which may take this very relief.
func (c *coordinator) relieve(ctx context.Context, p *pass) bool {
	measure := func(current layout.Layout) scale {
		samples, measured := c.completeLoad(ctx, p)
		census := c.census.get(ctx)
		if !measured || census == nil {
			return nil
		}
		return func(cost layout.Cost) *layout.Profile { return census.WithCost(samples, current, cost) }
	}
	var strained []string
	target := layout.Target(p.state.live, p.state.plan, p.roster)
	p.next, strained = c.relief.decide(check{now: time.Now(), roster: p.roster, target: target, survey: p.survey(), health: p.health, measure: measure}, p.next)
	if len(strained) == 0 {
		return false
	}
	c.guessed = false
	c.cfg.Logger.Warn("moving slices away from pullers that are short of capacity", "pullers", strained, "shares", p.next.shares)
	return true
}

// growWithStore adds the slices that a small store had too few shards for.
func (c *coordinator) growWithStore(ctx context.Context, p *pass) {
	if len(p.next.plan) >= layout.WantedSlices(len(p.next.seats)) {
		return
	}
	if weights := c.census.get(ctx); weights != nil && weights.Runs() > len(p.next.plan) {
		p.next.plan = layout.Rebalance(p.next.plan, weights, p.next.seats, p.next.shares)
	}
}

// followLoad recuts when the work has been badly spread for a while.
func (c *coordinator) followLoad(ctx context.Context, p *pass) {
	if !p.next.plan.Equal(p.state.live) {
		return
	}
	samples, ok := c.completeLoad(ctx, p)
	// The rates of a slow or saturated puller say little of its load.
	if !ok || !p.health.steady(p.roster) {
		c.drift = layout.Drift{}
		return
	}
	if !c.drift.Observe(p.next.plan, samples, p.next.seats, p.next.shares, c.guessed) {
		return
	}
	if weights := c.census.get(ctx); weights != nil {
		c.guessed = false
		p.next.plan = layout.Even(p.next.plan, p.next.seats, layout.Resource{Weights: weights.WithLoad(samples, p.next.plan), Shares: p.next.shares})
	}
}

// completeLoad measures the work, unless an owner is still filling. One that is short of capacity or cut off
// may never finish, and is measured as it is. So is one that has far more than its part already.
func (c *coordinator) completeLoad(ctx context.Context, p *pass) ([]layout.Sample, bool) {
	filling := func(addr string) bool {
		return !p.survey().following(addr, p.view.Layout.GetVersion()) && !p.survey()[addr].overloaded() && !p.survey().busy(addr) &&
			!p.health.slow(addr, p.roster) && !p.health[addr].Gone
	}
	if time.Since(c.revisionSeen) < c.cfg.timing.settle || slices.ContainsFunc(p.state.live.Pullers(), filling) {
		return nil, false
	}
	samples, complete := measureLoad(ctx, c.cfg, p.state.live, c.samples)
	if complete {
		c.samples = samples
	}
	return samples, complete
}
