package cluster

import (
	"cmp"
	"context"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
)

const (
	// A puller is relieved once it has been over capacity at strainedChecks more checks than it has not.
	strainedChecks = 3
	// Pullers whose live work fills less than roomyBelow of a resource can take a third more.
	roomyBelow = 0.7
)

// costs says what uses up each resource. Any other is taken to follow all work.
var costs = map[string]layout.Cost{"inbound link": layout.Receiving, "outbound link": layout.Sending}

// shortage names one puller's resource.
type shortage struct{ puller, resource string }

// strain is what a coordinator has seen of pullers that are over capacity.
type strain struct {
	checks map[shortage]int
	// limits holds those that an overload has proved. A limit that a puller
	// reports at other times may come from a passing queue, and be far too low.
	limits map[shortage]float64
	// calmSince is the last overload, or the last restoring of shares.
	calmSince time.Time
}

func newStrain() strain {
	return strain{checks: map[shortage]int{}, limits: map[shortage]float64{}, calmSince: time.Now()}
}

// observe returns a resource that has been short for long enough, if there is one, and the pullers that lack it.
func (s *strain) observe(serving []string, survey survey) (resource string, strained []string) {
	for _, addr := range serving {
		for _, r := range survey[addr].room.GetResources() {
			key := shortage{addr, r.Name}
			if r.OverCapacity {
				s.checks[key], s.limits[key], s.calmSince = s.checks[key]+1, r.Limit, time.Now()
			} else {
				s.checks[key] = max(min(s.checks[key], strainedChecks)-1, 0)
			}
			if s.checks[key] >= strainedChecks && cmp.Or(resource, r.Name) == r.Name {
				resource, strained = r.Name, append(strained, addr)
			}
		}
	}
	return resource, strained
}

// capacities compares the pullers' limits of a resource, and returns the largest. Any that is not proved counts as that.
func (s *strain) capacities(resource string, survey survey) (_ layout.Shares, largest float64) {
	for _, r := range survey {
		largest = max(largest, r.resource(resource).GetLimit(), r.resource(resource).GetUse())
	}
	shares := layout.Shares{}
	for addr, r := range survey {
		if proved := s.limits[shortage{addr, resource}]; proved > 0 && largest > 0 {
			shares[addr] = min(max(proved, r.resource(resource).GetUse())/largest, 1)
		}
	}
	return shares, largest
}

// relieve moves work from pullers that are over capacity to the others, and reports whether it
// did. It does not wait for an overloaded puller to be fresh, which may take this very relief.
func (c *coordinator) relieve(ctx context.Context, p *pass) bool {
	serving, survey := p.roster.Serving, p.survey()
	current := layout.Target(p.state.live, p.state.plan, p.roster)
	if !current.Equal(p.state.live) {
		clear(c.strain.checks) // The hand-over may be the cure.
		return false
	}
	resource, strained := c.strain.observe(serving, survey)
	takers := slices.DeleteFunc(layout.Except(serving, strained), func(addr string) bool { return survey[addr].overloaded() })
	if len(strained) == 0 || len(takers) == 0 {
		c.restoreShares(p)
		return false
	}
	samples, measured := c.completeLoad(ctx, p)
	census := c.census.get(ctx)
	if !measured || census == nil {
		return false
	}
	// The plan evens out the use of what ran short, by each puller's limit of it.
	use := census.WithCost(samples, current, cmp.Or(costs[resource], layout.AllWork))
	capacities, largest := c.strain.capacities(resource, survey)
	roomy := slices.DeleteFunc(slices.Clone(takers), func(addr string) bool {
		return survey[addr].resource(resource).GetLiveUse() >= roomyBelow*largest*capacities.Of(addr)
	})
	plan := layout.Lighten(current, use, serving, capacities, strained, takers)
	if plan.Equal(current) && len(roomy) > 0 {
		// Neither the work nor the limits explain it, as with slower processors.
		plan = layout.Lighten(current, use, serving, capacities.Lower(strained, current, use, serving), strained, roomy)
	}
	if plan.Equal(current) {
		return false
	}
	// The shares that are kept make that plan look even to the search for an even load.
	p.next.seats, p.next.plan, p.next.shares = serving, plan, plan.Shares(census.WithLoad(samples, current), serving)
	c.guessed = false
	clear(c.strain.checks)
	c.cfg.Logger.Warn("moving slices away from pullers that are over capacity", "pullers", strained, "resource", resource, "shares", p.next.shares)
	return true
}

// restoreShares raises by a step, after a long calm, the share of each puller that has room.
func (c *coordinator) restoreShares(p *pass) {
	if !due(&c.strain.calmSince, c.cfg.timing.forget) {
		return
	}
	p.next.shares = p.next.shares.Restore(p.next.seats, func(addr string) bool {
		r, answered := p.survey()[addr]
		return answered && !slices.ContainsFunc(r.room.GetResources(), func(resource *fairfeedv1.Headroom_Resource) bool {
			return resource.Limit > 0 && resource.LiveUse >= roomyBelow*resource.Limit
		})
	})
}
