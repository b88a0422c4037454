package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
)

const (
	// A puller is relieved once its strain, summed over consecutive checks, reaches reliefAt. Shed
	// standbys cost only redundancy, and may well come back, so they must last longer than lag.
	reliefAt                     = 7
	shedStrain, overloadedStrain = 1, 4
	// A puller takes others' work while its live work fills less than takesBelow of every resource.
	// It gets its own back below restoresBelow, which leaves room for a step of restoring.
	takesBelow, restoresBelow = 0.85, 0.6
)

// relieve moves work from pullers that are short of capacity to those with room, and reports whether it
// did. It does not wait for a strained puller to be fresh, which may take this very relief.
func (c *coordinator) relieve(ctx context.Context, p *pass) bool {
	serving, survey := p.roster.Serving, p.survey()
	strain := map[string]int{}
	var strained []string
	for _, addr := range serving {
		if now := survey[addr].strain(); now > 0 {
			strain[addr] = c.strain[addr] + now
		}
		if strain[addr] >= reliefAt {
			strained = append(strained, addr)
		}
	}
	c.strain = strain
	if len(strain) > 0 {
		c.sharesChanged = time.Now()
	} else if time.Since(c.sharesChanged) >= c.cfg.timing.forget {
		c.sharesChanged = time.Now()
		p.next.shares = p.next.shares.Restore(p.next.seats, func(addr string) bool { return survey.hasRoom(addr, restoresBelow) })
	}
	// Pullers that are nearly full keep what they have.
	takers := slices.DeleteFunc(slices.Clone(serving), func(addr string) bool { return !survey.hasRoom(addr, takesBelow) })
	current := layout.Target(p.state.live, p.state.plan, p.roster)
	if len(strained) == 0 || len(takers) == 0 || !current.Equal(p.state.live) {
		return false
	}
	samples, measured := c.completeLoad(ctx, p)
	weights := c.census.get(ctx)
	if !measured || weights == nil {
		return false
	}
	weights = weights.WithLoad(samples, current)
	shares := p.next.shares.Lower(strained, current, weights, serving)
	plan := layout.Unburden(current, weights, serving, shares, takers)
	if plan.Equal(current) {
		return false
	}
	c.cfg.Logger.Warn("moving slices away from pullers that are short of capacity", "pullers", strained, "shares", shares)
	p.next.seats, p.next.plan, p.next.shares, c.strain = serving, plan, shares, nil
	return true
}
