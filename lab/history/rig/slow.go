package rig

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/proxy"
)

// DisturbSlowly is Disturb for faults that make a machine slow. Each kind has one at a time, beside all other faults.
func (r *Rig) DisturbSlowly(ctx, faults context.Context, note func(kind string, args ...any)) {
	var playing sync.WaitGroup
	defer playing.Wait()
	for i, draw := range []func(*rand.Rand) fault{r.throttle, r.weakenPath, r.slowEtcd} {
		playing.Go(func() { r.playInTurn(ctx, faults, fmt.Sprint("slow faults ", i), draw, note) })
	}
}

// Overload now and then leaves every puller too little CPU for its work, so that none is a better place for it.
func (r *Rig) Overload(ctx, faults context.Context, note func(kind string, args ...any)) {
	r.playInTurn(ctx, faults, "overloads", r.throttleAll, note)
}

func (r *Rig) playInTurn(ctx, faults context.Context, source string, draw func(*rand.Rand) fault, note func(kind string, args ...any)) {
	random := chance.New(r.config.Seed, source)
	for chance.Sleep(faults, chance.Between(random, 0, 2*r.config.LongestFault)) {
		f, length := draw(random), chance.Between(random, ShortestFault, 2*r.config.LongestFault)
		note(f.kind, "target", f.target, slog.Duration("length", length.Round(time.Millisecond)))
		f.play(ctx, length)
	}
}

func (r *Rig) throttleAll(random *rand.Rand) fault {
	cores := chance.Pick(random, 0.02, 0.04, 0.08)
	return fault{"overload", fmt.Sprintf("all pullers, to %g cores", cores), nil, func(ctx context.Context, length time.Duration) {
		ctx, stop := context.WithTimeout(ctx, length)
		defer stop()
		var throttling sync.WaitGroup
		for _, m := range r.pullers {
			throttling.Go(func() { proc.Throttle(ctx, cores, m.process.Load) })
		}
		throttling.Wait()
	}}
}

func (r *Rig) throttle(random *rand.Rand) fault {
	m, cores := chance.Pick(random, r.pullers...), chance.Pick(random, 0.01, 0.02, 0.05, 0.1)
	return fault{"slow puller", fmt.Sprintf("%s, to %g cores", m.name, cores), nil, func(ctx context.Context, length time.Duration) {
		ctx, stop := context.WithTimeout(ctx, length)
		defer stop()
		proc.Throttle(ctx, cores, m.process.Load)
	}}
}

func (r *Rig) weakenPath(random *rand.Rand) fault {
	puller := proxy.Endpoint{Kind: proxy.Puller, Index: random.IntN(pullers)}
	kind, drag := "thin path", proxy.Drag{BytesPerS: chance.Pick(random, 5e3, 20e3, 100e3)}
	if random.IntN(2) == 0 {
		kind, drag = "lossy path", proxy.Drag{Loss: chance.Pick(random, 0.05, 0.1, 0.2, 0.4)}
	}
	return fault{kind, fmt.Sprintf("puller-%d, %+v", puller.Index, drag), nil, func(ctx context.Context, length time.Duration) {
		defer r.network.Slow(func(from, to proxy.Endpoint) bool { return (from == puller) != (to == puller) }, drag)()
		chance.Sleep(ctx, length)
	}}
}

func (r *Rig) slowEtcd(random *rand.Rand) fault {
	m, delay := chance.Pick(random, r.etcds()...), chance.Between(random, 100*time.Millisecond, 1500*time.Millisecond)
	return fault{"slow etcd", fmt.Sprintf("%s, %v for each fsync", m.name, delay.Round(time.Millisecond)), nil, func(ctx context.Context, length time.Duration) {
		defer m.disk.SetDelay(m.disk.SetDelay(delay))
		chance.Sleep(ctx, length)
	}}
}
