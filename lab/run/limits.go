package run

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/proxy"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/shaper"
)

// linkGap is short, since a queue fills and empties within a second.
const linkGap = 100 * time.Millisecond

// link is a puller's or a machine's, with the limit in force.
type link struct {
	*shaper.Link
	mu struct {
		sync.Mutex
		mbitS float64
	}
}

func (m *machine) newLink(shape shaper.Shape, mbitS float64) (*link, error) {
	wire, err := m.Hub.Connect(shape)
	if err != nil {
		return nil, fmt.Errorf("limited links were not run: %w", err)
	}
	m.onClose(wire.Close)
	l := &link{Link: wire}
	_, err = l.setLimit(mbitS)
	return l, err
}

// setLimit returns the limit before.
func (l *link) setLimit(mbitS float64) (before float64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before, l.mu.mbitS = l.mu.mbitS, mbitS
	return before, l.Limit(mbitS)
}

func (l *link) sample(at float64) (judge.LinkSample, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	in, out, err := l.Flows()
	return judge.LinkSample{At: at, BytesPerS: l.mu.mbitS * 1e6 / 8, Flows: [2]shaper.Flow{in, out}, FullFlows: l.TakeFullFlows(), Lost: l.Lost()}, err
}

// putBehindLink gives a puller its link and addresses, and returns what it should listen on.
func (r *pullerRole) putBehindLink(p *puller, server proxy.Endpoint, clients []proxy.Endpoint) (listen string, err error) {
	limits := r.scenario.Pullers.Limits
	shape := shaper.Shape{
		Queue: limits.LinkQueue.Duration(), RoundTrip: scenario.Millis(limits.LinkRoundTrip.Of(server.Index)).Duration(), FlowMbitS: limits.FlowMbitS.Of(server.Index),
		Weakens: slices.ContainsFunc(r.events, func(e scenario.Event) bool { return e.WeakensLink() && slices.Contains(e.Pullers, server.Index) }),
		Seed:    r.scenario.Seed,
	}
	if p.link, err = r.newLink(shape, limits.LinkMbitS.Of(server.Index)); err != nil {
		return "", err
	}
	r.machineAt[p.link.Host] = server.Index
	p.direct = net.JoinHostPort(p.link.Host, strconv.Itoa(firstPullerPort))
	if !r.proxied(server, clients...) {
		p.address = p.direct
		return listenAddress(p.direct), nil
	}
	return listenAddress(p.direct), r.forward(p.address, p.direct, server, r.caller)
}

// confine applies a puller's limits to its future processes, and starts its rivals.
func (r *pullerRole) confine(ctx context.Context, p *puller) error {
	limits, index := r.scenario.Pullers, p.measured.Index
	if p.link != nil {
		p.confinements = append(p.confinements, p.link.Enter)
	}
	count := int(limits.PinnedCores.Of(index))
	if r.ownCores != nil {
		count = limits.CoresOf(index)
	}
	cores, rivals, err := r.takeCores(ctx, p.name, count, int(limits.CPURivals.Of(index)))
	if err != nil {
		return err
	}
	usable := cmp.Or(len(cores), runtime.NumCPU())
	p.cores, p.rivals, p.measured.Cores = cores, rivals, float64(min(usable, cmp.Or(limits.Cores, usable)))
	if len(cores) > 0 {
		p.confinements = append(p.confinements, proc.OnCores(cores...))
	}
	return nil
}

// takeCores picks some cores and starts busy processes on each. It returns one of those for each core, if there are any.
func (m *machine) takeCores(ctx context.Context, owner string, count, rivalsEach int) (cores []int, rivals []*service, err error) {
	if cores, err = proc.TakeCores(m.allCores, count); err != nil {
		return nil, nil, fmt.Errorf("pinned_cores was not run: %w", err)
	}
	rivals, err = m.newRivals(owner, cores, rivalsEach, 1)
	for i := 0; i < len(rivals) && err == nil; i++ {
		err = rivals[i].start(ctx)
	}
	return cores, rivals[:min(len(rivals), count)], err
}

// limitLink returns the doing and undoing of a limit_link event.
func (p *puller) limitLink(mbitS float64) [2]action {
	other := mbitS
	swap := func(context.Context) (err error) {
		other, err = p.link.setLimit(other)
		return err
	}
	return [2]action{swap, swap}
}

// linkMeter returns what samples a puller's link, or nil if that has no limit. A puller
// that has a machine to itself may be behind a limit that the lab did not set.
func (r *pullerRole) linkMeter(p *puller) func(at float64) (judge.LinkSample, error) {
	if p.link != nil {
		return p.link.sample
	}
	if r.Of < r.scenario.MaxPullers() || r.Of == 1 {
		return nil
	}
	uplink, _ := shaper.FindUplink() // With none, no claim about the link is confirmed.
	if uplink == nil {
		return nil
	}
	return func(at float64) (judge.LinkSample, error) {
		in, out, err := uplink.Flows()
		return judge.LinkSample{At: at, BytesPerS: uplink.BytesPerS, Flows: [2]shaper.Flow{in, out}}, err
	}
}
