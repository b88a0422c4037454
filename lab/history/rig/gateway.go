package rig

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
)

// RunGateway starts a standalone gateway at r.Gateway, and then is like Disturb for that process.
func (r *Rig) RunGateway(ctx, faults context.Context, note func(kind string, args ...any)) {
	m := &member{name: "gateway", program: r.config.PullerBin}
	r.gateway = m
	r.run(m, "gateway", "--server", strings.Join(r.Pullers, ","), "--listen", r.Gateway, "--zone", r.config.Zone(1))
	random := chance.New(r.config.Seed, "faults of the gateway")
	for chance.Sleep(faults, chance.Between(random, 4*time.Second, 20*time.Second)) {
		length, stopped := chance.Between(random, ShortestFault, r.config.LongestFault), r.terminate(m)
		stopped.kind = "terminate gateway"
		f := chance.Pick(random, pause("pause gateway", m), r.kill("kill gateway", m), stopped)
		note(f.kind, slog.Duration("length", length.Round(time.Millisecond)))
		m.faulty.Lock()
		f.play(ctx, length)
		m.faulty.Unlock()
	}
}
