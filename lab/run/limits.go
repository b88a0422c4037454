package run

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"runtime"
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

// link is a puller's, with the limit in force.
type link struct {
	*shaper.Link
	mu struct {
		sync.Mutex
		mbitS float64
	}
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
	return judge.LinkSample{At: at, BytesPerS: l.mu.mbitS * 1e6 / 8, Flows: [2]shaper.Flow{in, out}}, err
}

// putBehindLink gives a puller its link and addresses, and returns what it should listen on.
func (r *pullerRole) putBehindLink(p *puller, server proxy.Endpoint, clients []proxy.Endpoint) (listen string, err error) {
	limits := r.scenario.Pullers.Limits
	wire, err := r.Hub.Connect(limits.LinkQueue.Duration(), scenario.Millis(limits.LinkRoundTrip.Of(server.Index)).Duration())
	if err != nil {
		return "", fmt.Errorf("limited links were not run: %w", err)
	}
	r.onClose(wire.Close)
	p.link, r.machineAt[wire.Host] = &link{Link: wire}, server.Index
	if _, err := p.link.setLimit(limits.LinkMbitS.Of(server.Index)); err != nil {
		return "", err
	}
	p.direct = net.JoinHostPort(wire.Host, strconv.Itoa(firstPullerPort))
	if !r.everCut(server, clients...) {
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
	cores, err := proc.TakeCores(int(limits.PinnedCores.Of(index)))
	if err != nil {
		return fmt.Errorf("pinned_cores was not run: %w", err)
	}
	usable := cmp.Or(len(cores), runtime.NumCPU())
	p.measured.Cores = float64(min(usable, cmp.Or(limits.Cores, usable)))
	if len(cores) > 0 {
		p.confinements = append(p.confinements, proc.OnCores(cores...))
	}
	for i := range len(cores) * int(limits.CPURivals.Of(index)) {
		rival, err := r.newLabService(fmt.Sprintf("%s-rival-%d", p.name, i), RivalCommand, nil, 1)
		if err != nil {
			return err
		}
		rival.confinements = []proc.Confinement{proc.OnCores(cores[i%len(cores)])}
		if i < len(cores) {
			p.rivals = append(p.rivals, rival)
		}
		if err := rival.start(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Rival keeps a core busy until ctx ends.
func Rival(ctx context.Context, _ struct{}) error {
	for ctx.Err() == nil {
		continue
	}
	return nil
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

func (r *pullerRole) sampleLink(p *puller, meter func(at float64) (judge.LinkSample, error)) {
	sample, err := meter(r.now())
	if err != nil {
		r.abort(fmt.Errorf("measuring the link of %s: %w", p.name, err))
	}
	p.measured.Link = append(p.measured.Link, sample)
}
