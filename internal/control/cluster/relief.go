package cluster

import (
	"maps"
	"math"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
)

const (
	// A recut is weighed once a puller has been strained at strainedChecks more checks than it has not.
	strainedChecks = 3
	// A puller that returns from a pause, or has registered the keys that it is to take, has wakingChecks to catch up.
	wakingChecks = 10
	// A check counts for mildWeight if only bulk work waits, or if a puller is slow for the first time and no later than at the last check.
	// By then the former has found out whether a hiccup passed for the limit, and the latter's readers have tried it again.
	mildWeight = 0.2
	// A puller is filling while fillingShare of its shards go live between checks. It then has as long again, up to fillingChecks, for its readers' backlog.
	fillingShare, fillingChecks = 0.005, 30
	// Pullers whose live work fills less than roomyBelow of a resource can take a third more.
	roomyBelow = 0.7
	// A bound that has not shown for boundStands no longer keeps work from its puller while another lacks room.
	boundStands = 20 * time.Second
)

// costs says what uses up each resource.
var costs = map[capacity.Kind]layout.Cost{capacity.InboundLink: layout.Receiving, capacity.OutboundLink: layout.Sending, capacity.CPU: layout.AllWork}

// scale weighs the keys by a cost.
type scale func(layout.Cost) *layout.Profile

// check is all that relief knows of the cluster at one moment.
type check struct {
	now    time.Time
	roster layout.Roster
	// target is where the hand-overs that are under way lead.
	target layout.Layout
	survey survey
	health heartbeats
	// measure costs the pullers some work, so only a recut calls it. It returns nil while the load is not known.
	measure func(current layout.Layout) scale
}

// relief takes keys from the pullers that cannot carry them. It has no clock, goroutine or I/O.
// All that it holds against a puller has a time, and lapses whatever the other pullers do. See journal/relief-by-rule.md.
type relief struct {
	// forget is how long a bound is kept, and how long a puller must be calm for a step of its share.
	forget  time.Duration
	pullers map[string]*history
	// settling is for how many more checks the last move may be the cause or the cure, and givers the pullers that it relieves.
	settling int
	givers   []string
	// paidUntil runs ahead by boundStands with each recut. No bound is dropped before then, or failed tries would move keys without pause.
	paidUntil time.Time
}

// history is what relief remembers of one puller.
type history struct {
	checks float64
	fill   fill
	// awaited counts the checks at which a hand-over has waited for it, and it has not been filling.
	awaited int
	// delay is that of the last check, or 0 unless it was slow then.
	delay time.Duration
	// room is its last report, if that was heard lately. A slow puller often leaves a survey unanswered.
	room  *fairfeedv1.Headroom
	heard time.Time
	// limits holds those that work has pressed against. One that is reported at other times may come from a passing queue, and be far too low.
	limits map[capacity.Kind]bound
	// penalty is the most weight of all work that it is given, since it was slow with more or could take none. It may keep what it owns.
	penalty bound
	// calmSince is its last strain, or the last step of its share.
	calmSince time.Time
	// tries counts the times that its whole share has come back early, since it last kept that for long.
	tries int
	// cramped counts the checks for which it has lacked room. A few may be a hiccup of its machine.
	cramped int
}

// bound is an amount that a puller could not pass, and the last time at which that showed.
type bound struct {
	amount float64
	shown  time.Time
}

// since returns the amount, or 0 if the bound last showed before a time.
func (b bound) since(earliest time.Time) float64 {
	if b.shown.Before(earliest) {
		return 0
	}
	return b.amount
}

// fill follows a puller's taking up of keys, as it starts, inherits or is given them. That work passes, and shows nothing of what it can carry.
type fill struct {
	// live is the most of its present shards that have been so. Shards that it keeps losing and regaining are no fill.
	live   uint64
	checks int
}

func (f fill) after(r report) fill {
	if r.room == nil { // It has not answered.
		return fill{f.live, max(f.checks-1, 0)}
	}
	if float64(r.live) > float64(f.live)+fillingShare*float64(r.shards) && float64(r.live) < minLiveShare*float64(r.shards) {
		return fill{r.live, min(f.checks+1, fillingChecks)}
	}
	return fill{min(max(f.live, r.live), r.shards), max(f.checks-1, 0)}
}

func newRelief(forget time.Duration) relief {
	return relief{forget: forget, pullers: map[string]*history{}}
}

func roomy(r *fairfeedv1.Headroom_Resource) bool {
	return r.Limit == 0 || r.LiveUse < roomyBelow*r.Limit
}

// pressed reports whether work shows a resource's limit. Bulk work finds a link's, but waits for a processor at any hiccup of the machine.
func pressed(r *fairfeedv1.Headroom_Resource) bool {
	return r.OverCapacity || capacity.KindOf(r) != capacity.CPU && r.Scarce
}

func (h *history) overCapacity() bool { return report{room: h.room}.overloaded() }

// awaitReturn gives pullers that have lost their leases some time to catch up once they are back.
func (r *relief) awaitReturn(pullers []string) { r.settling, r.givers = wakingChecks, pullers }

// decide takes a check, about once a second, and returns the state that should follow. relieved lists the pullers for whose strain that has a new plan.
func (r *relief) decide(c check, s state) (_ state, relieved []string) {
	serving, current := c.roster.Serving, c.target
	var takers []string
	moving := !current.Equal(s.live)
	if moving {
		takers = current.Givers(s.live)
	}
	if r.noteTakers(c, takers) {
		current = layout.Target(s.live, s.live, c.roster)
	} else if moving || len(c.roster.Expected) > 0 {
		// A hand-over may be the cure, and so may the return of a puller that is restarting. Only a slow puller is reason for more moves.
		r.settling, r.givers = strainedChecks, s.live.Givers(current)
	}
	strained, overloaded := r.observe(c)
	restored := r.restore(c, s)
	raised := !maps.Equal(restored, s.shares) && c.health.steady(c.roster)
	s.shares = restored
	rested := r.rested(c, s.shares)
	if len(strained) == 0 && (moving || len(rested) == 0 && !raised) {
		return s, nil
	}
	weigh := c.measure(current)
	if weigh == nil {
		return s, nil
	}
	for _, addr := range rested {
		r.pullers[addr].tryAgain(c.now)
		delete(s.shares, addr)
	}
	if len(strained) == 0 {
		work := weigh(layout.AllWork)
		if _, excess := current.Excess(work, serving, s.shares); excess == 0 && len(rested) == 0 {
			return s, nil
		}
		if plan := layout.Even(current, serving, layout.Resource{Weights: work, Shares: s.shares}); !plan.Equal(current) {
			s.seats, s.plan = serving, plan
		}
		return s, nil
	}
	for _, addr := range strained {
		r.pullers[addr].checks = 0
	}
	resources, suffice := r.resources(c, current, weigh, c.now.Add(-r.forget))
	if len(resources) == 0 { // It is short of memory, which no recut weighs.
		return s, nil
	}
	if overloaded && layout.Joint(resources).Fullness(serving) > 1 && !c.now.Before(r.paidUntil) { // Only work can show that a puller has recovered.
		resources, suffice = r.resources(c, current, weigh, c.now.Add(-boundStands))
	}
	for _, addr := range strained {
		if r.onlySlow(c, addr) {
			r.pullers[addr].penalty = bound{resources[0].Shares.Of(addr), c.now}
		}
	}
	movable := current.Movable(weigh(layout.AllWork))
	if !suffice || len(resources) == 0 || !slices.ContainsFunc(strained, func(addr string) bool { return movable[addr] > 0 }) {
		return s, nil
	}
	plan := layout.Even(current, serving, resources...)
	if plan.Equal(current) {
		return s, nil
	}
	credit := 2 * time.Duration(len(serving)) * boundStands // A fault of each puller costs about two recuts.
	r.paidUntil = c.now.Add(max(r.paidUntil.Sub(c.now), -credit) + boundStands)
	// The shares that are kept make that plan look even to the search for an even load.
	s.seats, s.plan, s.shares = serving, plan, plan.Shares(weigh(layout.AllWork), serving)
	return s, strained
}

// noteTakers reports whether a hand-over is stuck, since a puller that is to take keys is cut off or has long got no further.
// That puller gets no more than it has, and the next plan starts from where the keys are.
func (r *relief) noteTakers(c check, takers []string) (stuck bool) {
	for addr, h := range r.pullers {
		if !slices.Contains(takers, addr) || h.fill.checks > 0 {
			h.awaited = 0
		} else if h.awaited++; h.awaited > wakingChecks || c.health[addr].Gone {
			h.penalty, stuck = bound{math.SmallestNonzeroFloat64, c.now}, true
		}
	}
	return stuck
}

// observe returns the pullers that have for a while been slow or over capacity, with true, or else those that leave bulk work too little of a link.
func (r *relief) observe(c check) (strained []string, overloaded bool) {
	maps.DeleteFunc(r.pullers, func(addr string, _ *history) bool { return !slices.Contains(c.roster.Serving, addr) })
	var tight []string
	for _, addr := range c.roster.Serving {
		h := r.pullers[addr]
		if h == nil {
			h = &history{limits: map[capacity.Kind]bound{}, calmSince: c.now}
			r.pullers[addr] = h
		}
		if room := c.survey[addr].room; room != nil {
			h.room, h.heard = room, c.now
		} else if c.now.Sub(h.heard) > boundStands {
			h.room = nil
		}
		if h.fill = h.fill.after(c.survey[addr]); h.fill.checks > 0 {
			h.checks = 0
			continue
		}
		h.noteLimits(c.now)
		slow, lastDelay := c.health.slow(addr, c.roster), h.delay
		if h.delay = 0; slow {
			h.delay = max(c.health[addr].Delay, health.Margin)
		}
		switch {
		case r.settling > 0 && slices.Contains(r.givers, addr):
			h.checks, h.calmSince = 0, c.now
		case r.settling > 0 && !slow:
			h.checks = 0
		case h.overCapacity():
			strained, h.checks, h.calmSince = append(strained, addr), h.checks+1, c.now
		case slow:
			strained, h.checks, h.calmSince = append(strained, addr), h.checks+h.slowness(lastDelay, c.now.Add(-r.forget)), c.now
		case slices.ContainsFunc(h.room.GetResources(), func(r *fairfeedv1.Headroom_Resource) bool { return pressed(r) && !roomy(r) }):
			tight, h.checks, h.calmSince = append(tight, addr), h.checks+mildWeight, c.now
		default:
			h.checks = max(min(h.checks, strainedChecks)-1, 0)
		}
	}
	r.settling = max(r.settling-1, 0)
	if len(strained) == len(c.roster.Serving) {
		for _, h := range r.pullers {
			h.checks = 0
		}
	}
	if overloaded = len(strained) > 0; !overloaded {
		strained = tight
	}
	return slices.DeleteFunc(strained, func(addr string) bool { return r.pullers[addr].checks < strainedChecks }), overloaded
}

// slowness returns what a check counts for at which the puller is slow. One that will soon have caught up needs only time, unless it is to take more.
func (h *history) slowness(lastDelay time.Duration, since time.Time) float64 {
	switch {
	case h.awaited == 0 && (lastDelay-h.delay)*wakingChecks*2 > h.delay:
		return 0
	case lastDelay > 0 && h.delay > lastDelay || h.penalty.since(since) > 0:
		return 1
	}
	return mildWeight
}

func (h *history) noteLimits(now time.Time) {
	for _, r := range h.room.GetResources() {
		kind := capacity.KindOf(r)
		limit := h.limits[kind]
		switch {
		case pressed(r):
			limit = bound{r.Limit, now}
		case kind == capacity.CPU: // It reports the cores that it sees, and may get far less of them.
			limit.amount = max(limit.amount, r.Use)
		default:
			limit.amount = max(limit.amount, r.Limit, r.Use)
		}
		h.limits[kind] = limit
	}
}

// restore raises by a step the share of each puller that has long been calm, and has room.
func (r *relief) restore(c check, s state) layout.Shares {
	return s.shares.Restore(s.seats, func(addr string) bool {
		h := r.pullers[addr]
		if h == nil || c.now.Sub(h.calmSince) < r.forget {
			return false
		}
		if h.calmSince = c.now; s.shares.Of(addr) == 1 {
			h.tries = 0
		}
		return c.health[addr].HasRoom() && !slices.ContainsFunc(h.room.GetResources(), func(r *fairfeedv1.Headroom_Resource) bool { return !roomy(r) })
	})
}

// rested returns the pullers that are to have their whole shares back, since they have been calm for a while and another has long lacked room.
// Most limps pass, and only work can show that. Each try doubles the wait for the next, so a machine that stays slow is soon left to restore.
func (r *relief) rested(c check, shares layout.Shares) (rested []string) {
	var needed bool
	for _, addr := range c.roster.Serving {
		h, since := r.pullers[addr], c.now.Add(-r.forget)
		cramped := !c.health[addr].HasRoom() || slices.ContainsFunc(h.room.GetResources(), func(r *fairfeedv1.Headroom_Resource) bool { return pressed(r) || !roomy(r) })
		thinLink := h.limits[capacity.InboundLink].since(since) > 0 || h.limits[capacity.OutboundLink].since(since) > 0
		if h.cramped++; !cramped {
			h.cramped = 0
		}
		if shares.Of(addr) >= layout.ReliefShare {
			needed = needed || h.cramped > wakingChecks
		} else if !cramped && !thinLink && c.now.Sub(h.calmSince)>>h.tries >= boundStands {
			rested = append(rested, addr)
		}
	}
	if !needed {
		return nil
	}
	return rested
}

func (h *history) tryAgain(now time.Time) {
	h.penalty, h.calmSince, h.tries = bound{}, now, h.tries+1
	delete(h.limits, capacity.CPU)
}

// resources returns what each puller has room for, the processors first, by the bounds that have shown since a time.
// They suffice unless one is known to be too little.
func (r *relief) resources(c check, current layout.Layout, weigh scale, since time.Time) (resources []layout.Resource, suffice bool) {
	suffice = true
	for _, kind := range []capacity.Kind{capacity.CPU, capacity.InboundLink, capacity.OutboundLink} {
		usage, known := r.usage(c, kind, since)
		if usage == nil {
			continue
		}
		resource := current.Measured(weigh(costs[kind]), usage)
		owned, slice := current.Owned(resource.Weights), resource.Weights.Total()/float64(layout.WantedSlices(len(r.pullers)))
		for addr, h := range r.pullers {
			penalty := h.penalty.since(since)
			if r.onlySlow(c, addr) { // Only a calm puller is tried.
				penalty = h.penalty.since(c.now.Add(-r.forget))
			}
			switch {
			case owned[addr] < slice && (kind.In(h.room).GetOverCapacity() || kind == capacity.CPU && r.onlySlow(c, addr)):
				resource.Shares[addr] = min(resource.Shares[addr], owned[addr]*(1-layout.ReliefShare)) // A quarter of so little could not be moved.
			case kind == capacity.CPU && penalty > 0 && r.onlySlow(c, addr): // Nothing shows by how much the last relief fell short.
				resource.Shares[addr] = min(resource.Shares[addr], owned[addr]/2)
				if c.now.Sub(h.penalty.shown) >= boundStands { // It has failed a try, and goes straight back.
					resource.Shares[addr] = min(resource.Shares[addr], penalty)
				}
			case kind == capacity.CPU && penalty > 0:
				resource.Shares[addr] = min(resource.Shares[addr], max(penalty, owned[addr]))
			}
		}
		resources, suffice = append(resources, resource), suffice && (!known || resource.Fullness(c.roster.Serving) < 1)
	}
	return resources, suffice
}

// onlySlow reports whether a puller is slow, and names no shortage.
func (r *relief) onlySlow(c check, addr string) bool {
	return c.health.slow(addr, c.roster) && !r.pullers[addr].overCapacity()
}

// usage returns each puller's live use of a resource and its limit, or nil if nothing bounds that resource. Known says that no limit is a guess.
// The processors stand for whatever holds back a puller that is only slow.
func (r *relief) usage(c check, kind capacity.Kind, since time.Time) (_ map[string]layout.Usage, known bool) {
	var largest, busiest float64
	var penalized bool
	for addr, h := range r.pullers {
		largest, busiest = max(largest, h.limits[kind].since(since)), max(busiest, kind.In(h.room).GetLiveUse())
		penalized = penalized || kind == capacity.CPU && (h.penalty.since(since) > 0 || r.onlySlow(c, addr))
	}
	if largest == 0 && !penalized {
		return nil, false
	}
	usage, known := map[string]layout.Usage{}, true
	for addr, h := range r.pullers {
		reported := kind.In(h.room)
		u := layout.Usage{Use: reported.GetLiveUse(), Limit: h.limits[kind].since(since)}
		switch {
		case reported.GetOverCapacity(): // what passes does not show by how much
			u.Use = max(u.Use, u.Limit/layout.ReliefShare)
		case kind == capacity.CPU && r.onlySlow(c, addr):
			u.Limit = max(u.Use, 0.01)
			u.Use = u.Limit / layout.ReliefShare
		case c.health[addr].Saturated || c.health[addr].Gone: // Its live use leaves out the streams that it has let fall behind, or is old.
			u.Limit = u.Use
		case u.Limit == 0 && reported.GetLimit() > 0:
			u.Limit = max(largest, reported.Limit)
		case u.Limit == 0: // there is room until that is disproved
			u.Limit, known = max(largest, busiest/roomyBelow, 0.01), false
		}
		usage[addr] = u
	}
	return usage, known
}
