package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
)

// coordinator writes the layout while its member is the oldest one serving that does not stand aside.
// It lives for one session. All it remembers is how long it has waited for
// things and what pullers have lately carried, so a successor loses only time.
type coordinator struct {
	member *Member
	cfg    Config
	census censusTaker

	began         time.Time
	revision      int64 // of the layout last seen
	revisionSeen  time.Time
	absentSince   map[string]time.Time // of the pullers in the state that are not serving
	allSeated     time.Time            // when every serving puller last had a seat
	strainChecked time.Time
	loadChecked   time.Time
	drift         layout.Drift
	relief        relief
	samples       []layout.Sample // the last that were complete
	guessed       bool            // it has cut the plan by the census, and not yet by load
}

// pass is one look at the cluster, and the state that should follow.
type pass struct {
	*snapshot
	next   state
	roster layout.Roster
	// excused pullers have no lease but are expected back. They count as serving.
	excused []string
	// survey asks the pullers at most once, and only if a decision needs it.
	survey func() survey
	health heartbeats
}

func newCoordinator(m *Member) *coordinator {
	return &coordinator{member: m, cfg: m.cfg, census: censusTaker{cfg: m.cfg}, began: time.Now(), loadChecked: time.Now(), relief: newRelief(m.cfg.timing.forget)}
}

func (c *coordinator) run(ctx context.Context) {
	defer c.census.counting.Wait()
	var failing bool
	for {
		changed := c.member.Changed()
		err := c.coordinate(ctx, c.member.snapshot())
		if err != nil && !failing && ctx.Err() == nil {
			c.cfg.Logger.Warn("cannot update the layout", "error", err)
		}
		failing = err != nil
		select {
		case <-changed:
		case <-time.After(c.cfg.timing.tick):
		case <-ctx.Done():
			return
		}
	}
}

func (c *coordinator) coordinate(ctx context.Context, snap *snapshot) error {
	c.observe(snap)
	serving := snap.view.Serving()
	if serving = append(layout.Except(serving, snap.view.Aside()), serving...); snap.selfRevision == 0 || len(serving) == 0 || serving[0] != c.cfg.Self {
		return nil
	}
	if snap.unreadable != nil {
		return snap.unreadable
	}
	p := c.callRoll(ctx, snap)
	c.replan(ctx, p)
	if p.next.plan == nil {
		return nil
	}
	present := layout.Except(p.next.seats, slices.Collect(maps.Keys(c.absentSince)))
	for _, heirs := range [][]string{p.next.shares.Heirs(present), present} { // A slow heir is better than one in the same zone.
		p.next.plan = p.roster.Zones.Separate(p.next.plan, heirs)
	}
	p.next.live = layout.Step(p.next.live, p.next.plan, p.roster, func(successor, owner, key string) bool {
		return p.next.plan.Equal(p.state.plan) && !p.health[successor].SlowBeside(p.health[owner]) &&
			p.survey().abreast(successor, owner, key, p.view.Layout.GetVersion())
	})
	p.next.zones = p.zones()
	if p.next.live.Equal(p.state.live) && p.next.plan.Equal(p.state.plan) && slices.Equal(p.next.seats, p.state.seats) &&
		maps.Equal(p.next.shares, p.state.shares) && maps.Equal(p.next.zones, p.state.zones) {
		return nil
	}
	return c.write(ctx, snap, p.next)
}

// zones returns those of the next layout. A puller that is away keeps its zone, and one of the last release is no proxy.
func (p *pass) zones() layout.Zones {
	known := layout.Zones{}
	maps.Copy(known, p.state.zones)
	for _, member := range p.view.Members {
		if delete(known, member.Address); member.Zone != "" && member.Protocol >= version.Protocol {
			known[member.Address] = member.Zone
		}
	}
	listed := p.next.live.Pullers()
	maps.DeleteFunc(known, func(puller, _ string) bool { return !slices.Contains(listed, puller) })
	return known
}

// observe keeps the clocks, also while another member coordinates.
func (c *coordinator) observe(snap *snapshot) {
	if snap.layoutRevision != c.revision {
		c.revision, c.revisionSeen, c.drift = snap.layoutRevision, time.Now(), layout.Drift{}
	}
	absent := map[string]time.Time{}
	for _, addr := range layout.Except(slices.Concat(snap.state.seats, snap.state.live.Pullers()), snap.view.Serving()) {
		since, known := c.absentSince[addr]
		// A drain can take as long as a restart may, so the clock starts when it has gone.
		if !known || slices.ContainsFunc(snap.view.Members, func(m Info) bool { return m.Address == addr }) {
			since = time.Now()
		}
		absent[addr] = since
	}
	c.absentSince = absent
	if len(layout.Except(snap.view.Serving(), snap.state.seats)) == 0 {
		c.allSeated = time.Now()
	}
}

// callRoll decides who is there. A lapsed lease alone does not make a puller
// dead: all lapse when etcd is cut off or the whole cluster restarts.
func (c *coordinator) callRoll(ctx context.Context, snap *snapshot) *pass {
	p := &pass{snapshot: snap, next: snap.state}
	var members []string
	zones := layout.Zones{}
	for _, member := range snap.view.Members {
		members, zones[member.Address] = append(members, member.Address), member.Zone
	}
	unleased := layout.Except(snap.state.live.Pullers(), members)
	p.survey = sync.OnceValue(func() survey { return takeSurvey(ctx, c.cfg, slices.Concat(members, unleased)) })
	answers := func(addr string) bool { _, ok := p.survey()[addr]; return ok }
	serving := snap.view.Serving()
	newcomers := len(layout.Except(serving, snap.state.seats))
	for _, addr := range unleased {
		switch absent := time.Since(c.absentSince[addr]); {
		case newcomers > 0 && len(snap.state.seats) > 0 && !answers(addr): // Nobody waits for a restart while another puller could take its place.
			newcomers--
		case absent < c.cfg.timing.regroup || absent < c.cfg.timing.unleased && answers(addr):
			p.excused = append(p.excused, addr)
		}
	}
	p.roster = layout.Roster{Serving: slices.Concat(serving, p.excused), Draining: layout.Except(members, serving), Zones: zones}
	p.health = heartbeats{}
	for _, addr := range slices.Concat(members, p.excused) {
		p.health[addr] = c.cfg.Health(addr)
	}
	for _, addr := range layout.Except(snap.state.seats, p.roster.Serving) {
		if time.Since(c.absentSince[addr]) < c.cfg.timing.regroup {
			p.roster.Expected = append(p.roster.Expected, addr)
		}
	}
	return p
}

// write stores next unless the layout or this member's registration has
// changed since snap. A coordinator that slept through its lease fails here.
func (c *coordinator) write(ctx context.Context, snap *snapshot, next state) error {
	value, err := next.encode()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.cfg.timing.etcdCall)
	defer cancel()
	response, err := c.cfg.Etcd.Txn(ctx).If(
		clientv3.Compare(clientv3.ModRevision(layoutKey), "=", snap.layoutRevision),
		clientv3.Compare(clientv3.ModRevision(c.member.list.Key), "=", snap.selfRevision),
	).Then(clientv3.OpPut(layoutKey, string(value))).Commit()
	if err != nil {
		return fmt.Errorf("write %s to etcd: %w", layoutKey, err)
	}
	if response.Succeeded {
		c.cfg.Logger.Info("changed the layout", "version", response.Header.Revision,
			"slices", len(next.live), "pullers", len(next.live.Pullers()), "as_planned", next.live.Equal(next.plan))
	}
	return nil
}
