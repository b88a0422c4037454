package rig

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/pgserver"
	"github.com/fairfeed/fairfeed/lab/proc"
)

const (
	sinkRunners = 2
	// longestSinkFault outlasts the 5 s after which a part moves, so that a paused owner wakes up beside its successor.
	longestSinkFault = 9 * time.Second
)

// startSinkRunners adds the processes that only run sinks. Pullers run them too, if their memory allows.
func (r *Rig) startSinkRunners(context.Context) error {
	if r.config.SinkDir == "" {
		return nil
	}
	for i := range sinkRunners {
		name, address := fmt.Sprint("sinks-", i), proc.NewAddress()
		m := &member{name: name, dir: filepath.Join(r.config.Dir, name)}
		r.sinkRunners, r.sinkAddresses = append(r.sinkRunners, m), append(r.sinkAddresses, address)
		r.serve(m, []string{"serve", "--sinks=only", "--pd", r.Placement, "--listen", address, "--data-dir", m.dir})
	}
	return nil
}

// DisturbSinks is like Disturb, for the processes that only run sinks, one at a time.
func (r *Rig) DisturbSinks(ctx, faults context.Context, note func(kind string, args ...any)) {
	random := chance.New(r.config.Seed, "faults of sinks")
	for chance.Sleep(faults, chance.Between(random, 0, 4*time.Second)) {
		m, length := chance.Pick(random, r.sinkRunners...), chance.Between(random, ShortestFault, longestSinkFault)
		frozen, stopped := pause("pause sink runner", m), r.terminate(m)
		stopped.kind = "terminate sink runner"
		f := chance.Pick(random, frozen, frozen, r.kill("kill sink runner", m), stopped)
		note(f.kind, "target", f.target, slog.Duration("length", length.Round(time.Millisecond)))
		m.faulty.Lock()
		f.play(ctx, length)
		m.faulty.Unlock()
	}
}

func (r *Rig) startDatabase(ctx context.Context) (err error) {
	if r.config.Database {
		r.Database, err = pgserver.New(ctx)
	}
	return err
}

// DisturbDatabase is like Disturb, and crashes PostgreSQL about every 8 s.
func (r *Rig) DisturbDatabase(ctx, faults context.Context, note func(kind string, args ...any)) {
	random := chance.New(r.config.Seed, "faults of the database")
	for chance.Sleep(faults, chance.Between(random, 2*time.Second, 12*time.Second)) {
		length := chance.Between(random, 0, 2*time.Second)
		note("kill database", slog.Duration("length", length.Round(time.Millisecond)))
		r.databaseUpSince.Store(math.MaxInt64)
		r.Database.Kill()
		chance.Sleep(ctx, length)
		r.mishap(r.Database.Start(ctx))
		r.databaseUpSince.Store(int64(record.Now()))
	}
}

// DatabaseFailedSince reports whether PostgreSQL has been down at any moment since a time.
func (r *Rig) DatabaseFailedSince(t record.Time) bool { return r.databaseUpSince.Load() > int64(t) }

// AwaitThaw returns once each process that can run sinks has been seen not to be frozen.
func (r *Rig) AwaitThaw() {
	var waiting sync.WaitGroup
	for _, m := range slices.Concat(r.pullers, r.sinkRunners) {
		waiting.Go(func() {
			for process := m.process.Load(); process.Running() && process.Paused(); {
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	waiting.Wait()
}
