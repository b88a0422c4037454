package cluster

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
)

const (
	// A recut is weighed once a puller has been strained at strainedChecks more checks than it has not.
	strainedChecks = 3
	// A puller that returns from a pause has wakingChecks to catch up.
	wakingChecks = 10
	// A check at which only bulk work waits counts for so much. By then it has found out whether a hiccup passed for the limit.
	tightWeight = 0.25
	// One at which a puller is slow, but no later than at the last, counts for so much. By then its readers have tried it again.
	steadyWeight = 0.15
	// A puller is filling while fillingShare of its shards go live between checks. It then has as long again, up to fillingChecks, for its readers' backlog.
	fillingShare, fillingChecks = 0.005, 30
	// Pullers whose live work fills less than roomyBelow of a resource can take a third more.
	roomyBelow = 0.7
)

// costs says what uses up each resource.
var costs = map[capacity.Kind]layout.Cost{capacity.InboundLink: layout.Receiving, capacity.OutboundLink: layout.Sending, capacity.CPU: layout.AllWork}

// shortage names one puller's resource.
type shortage struct {
	puller   string
	resource capacity.Kind
}

// strain is what a coordinator has seen of pullers that are short of room.
type strain struct {
	checks map[string]float64
	// settling is for how many more checks the last move may be the cause or the cure, and givers the pullers that it relieves.
	settling int
	givers   []string
	fills    map[string]fill
	// delays and rooms are the pullers' last. A slow one often leaves a survey unanswered.
	delays map[string]time.Duration
	rooms  map[string]*fairfeedv1.Headroom
	// limits holds those that work has pressed against. One that is reported at other times may come from a passing queue, and be far too low.
	limits map[shortage]float64
	// calmSince is the last strain, or the last restoring of shares.
	calmSince time.Time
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

func newStrain() strain {
	return strain{
		checks: map[string]float64{}, limits: map[shortage]float64{}, calmSince: time.Now(),
		fills: map[string]fill{}, delays: map[string]time.Duration{}, rooms: map[string]*fairfeedv1.Headroom{},
	}
}

func roomy(r *fairfeedv1.Headroom_Resource) bool {
	return r.Limit == 0 || r.LiveUse < roomyBelow*r.Limit
}

// pressed reports whether work shows a resource's limit. Bulk work finds a link's, but waits for a processor at any hiccup of the machine.
func pressed(r *fairfeedv1.Headroom_Resource) bool {
	return r.OverCapacity || capacity.KindOf(r) != capacity.CPU && r.Scarce
}

// delaysOfSlow has the pullers that answer heartbeats, and are clearly later than one that has room.
func (p *pass) delaysOfSlow(cfg Config) map[string]time.Duration {
	delays := map[string]time.Duration{}
	for _, addr := range slices.Concat(p.roster.Serving, p.roster.Draining) {
		judged := cfg.Health(addr)
		if !judged.Gone && slices.ContainsFunc(p.roster.Serving, func(other string) bool { return judged.SlowBeside(cfg.Health(other)) }) {
			delays[addr] = judged.Delay
		}
	}
	return delays
}

// saturated lists the serving pullers that can take no more keys.
func (p *pass) saturated(cfg Config) []string {
	return slices.DeleteFunc(slices.Clone(p.roster.Serving), func(addr string) bool { return !cfg.Health(addr).Saturated })
}

// shown returns the room that a slow puller has shown. Whatever holds it back, it cannot carry all the work that it has.
func shown(room *fairfeedv1.Headroom) *fairfeedv1.Headroom {
	if (report{room: room}).overloaded() {
		return room
	}
	use := max(capacity.CPU.In(room).GetLiveUse(), 0.01)
	return &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{{Name: string(capacity.CPU), Use: use, LiveUse: use, Limit: use, OverCapacity: true}}}
}

// observe returns the pullers that have for a while been slow, or left too little of some resource. slow has the delays of the former.
func (s *strain) observe(pullers []string, survey survey, slow map[string]time.Duration) []string {
	var overloaded, tight []string
	for _, addr := range pullers {
		s.rooms[addr] = cmp.Or(survey[addr].room, s.rooms[addr])
		if s.fills[addr] = s.fills[addr].after(survey[addr]); s.fills[addr].checks > 0 {
			s.checks[addr] = 0
			continue
		}
		delay, isSlow := slow[addr]
		weight := 1.0
		if isSlow {
			if (delay <= s.delays[addr] || s.delays[addr] == 0) && !survey[addr].overloaded() {
				weight = steadyWeight
			}
			s.rooms[addr] = shown(s.rooms[addr])
		}
		s.delays[addr] = delay
		resources := s.rooms[addr].GetResources()
		for _, r := range resources {
			switch key := (shortage{addr, capacity.KindOf(r)}); {
			case pressed(r):
				s.limits[key] = r.Limit
			case s.limits[key] > 0 && key.resource == capacity.CPU: // It reports the cores that it sees, and may get far less of them.
				s.limits[key] = max(s.limits[key], r.Use)
			case s.limits[key] > 0:
				s.limits[key] = max(s.limits[key], r.Limit, r.Use)
			}
		}
		switch {
		case s.settling > 0 && (!isSlow || slices.Contains(s.givers, addr)):
			s.checks[addr] = 0
		case isSlow || report{room: s.rooms[addr]}.overloaded():
			overloaded, s.checks[addr], s.calmSince = append(overloaded, addr), s.checks[addr]+weight, time.Now()
		case slices.ContainsFunc(resources, func(r *fairfeedv1.Headroom_Resource) bool { return pressed(r) && !roomy(r) }):
			tight, s.checks[addr], s.calmSince = append(tight, addr), s.checks[addr]+tightWeight, time.Now()
		default:
			s.checks[addr] = max(min(s.checks[addr], strainedChecks)-1, 0)
		}
	}
	strained := overloaded
	if len(overloaded) == 0 {
		strained = tight
	}
	s.settling = max(s.settling-1, 0)
	if len(overloaded) == len(pullers) {
		clear(s.checks)
	}
	return slices.DeleteFunc(strained, func(addr string) bool { return s.checks[addr] < strainedChecks })
}

// usage returns each puller's live use of a resource and its limit, or nil if none has been pressed against. Known says that no limit is a guess.
func (s *strain) usage(resource capacity.Kind, pullers, saturated []string) (_ map[string]layout.Usage, known bool) {
	var largest float64
	for _, addr := range pullers {
		largest = max(largest, s.limits[shortage{addr, resource}])
	}
	if largest == 0 {
		return nil, false
	}
	usage, known := map[string]layout.Usage{}, true
	for _, addr := range pullers {
		r := resource.In(s.rooms[addr])
		u := layout.Usage{Use: r.GetLiveUse(), Limit: s.limits[shortage{addr, resource}]}
		switch {
		case r.GetOverCapacity(): // what passes does not show by how much
			u.Use = max(u.Use, u.Limit/layout.ReliefShare)
		case slices.Contains(saturated, addr): // Its live use leaves out the streams that it has let fall behind.
			u.Limit = u.Use
		case u.Limit == 0 && r.GetLimit() > 0:
			u.Limit = max(largest, r.Limit)
		case u.Limit == 0: // there is room until that is disproved
			u.Limit, known = max(largest, u.Use/roomyBelow), false
		}
		usage[addr] = u
	}
	return usage, known
}

// relieve returns the plan under which the pullers are about equally full, or current if some resource is too little for any.
func (s *strain) relieve(current layout.Layout, pullers, saturated []string, weigh func(layout.Cost) *layout.Profile) layout.Layout {
	clear(s.checks)
	var resources []layout.Resource
	for _, kind := range slices.Sorted(maps.Keys(costs)) {
		usage, known := s.usage(kind, pullers, saturated)
		if usage == nil {
			continue
		}
		resource := current.Measured(weigh(costs[kind]), usage)
		if known && !resource.Suffices(pullers) {
			return current
		}
		resources = append(resources, resource)
	}
	return layout.Even(current, pullers, resources...)
}

// relieve evens out how full the pullers are while one is strained, and reports whether that moves
// anything. It does not wait for an overloaded puller to be fresh, which may take this very relief.
func (c *coordinator) relieve(ctx context.Context, p *pass) bool {
	serving, survey := p.roster.Serving, p.survey()
	current := layout.Target(p.state.live, p.state.plan, p.roster)
	// A hand-over may be the cure, and so may the return of a puller that is restarting. Only a slow puller is reason for more moves.
	if !current.Equal(p.state.live) || len(p.roster.Expected) > 0 {
		c.strain.settling, c.strain.givers = strainedChecks, p.state.live.Givers(current)
	}
	strained := c.strain.observe(serving, survey, p.delaysOfSlow(c.cfg))
	if len(strained) == 0 {
		c.restoreShares(p)
		return false
	}
	samples, measured := c.completeLoad(ctx, p)
	census := c.census.get(ctx)
	if !measured || census == nil {
		return false
	}
	weigh := func(cost layout.Cost) *layout.Profile { return census.WithCost(samples, current, cost) }
	plan := c.strain.relieve(current, serving, p.saturated(c.cfg), weigh)
	if plan.Equal(current) {
		return false
	}
	// The shares that are kept make that plan look even to the search for an even load.
	p.next.seats, p.next.plan, p.next.shares = serving, plan, plan.Shares(weigh(layout.AllWork), serving)
	c.guessed = false
	c.cfg.Logger.Warn("moving slices away from pullers that are short of capacity", "pullers", strained, "shares", p.next.shares)
	return true
}

// restoreShares raises by a step, after a long calm, the share of each puller that has room.
func (c *coordinator) restoreShares(p *pass) {
	if !due(&c.strain.calmSince, c.cfg.timing.forget) {
		return
	}
	maps.DeleteFunc(c.strain.limits, func(key shortage, _ float64) bool { return key.resource == capacity.CPU })
	p.next.shares = p.next.shares.Restore(p.next.seats, func(addr string) bool {
		r, answered := p.survey()[addr]
		return answered && !slices.ContainsFunc(r.room.GetResources(), func(r *fairfeedv1.Headroom_Resource) bool { return !roomy(r) })
	})
}
