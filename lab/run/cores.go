package run

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

// The values of Options.Cores.
const (
	// AutoCores is OwnCores if the run judges a timing and the machine has room, and otherwise SharedCores.
	AutoCores = "auto"
	// OwnCores gives each puller cores of its own, and the lab the rest. The run is invalid if the lab's are full.
	OwnCores = "own"
	// SharedCores is for a machine that has other work too. Only pinned_cores confines a process.
	SharedCores = "shared"
)

// hugeHeapPerCore is for the consumers. Dozens of them in one heap miss the TLB as no user's process does.
const hugeHeapPerCore = 256 << 20

// coresWanted counts the cores that the pullers and the scenario's machines take, or returns 0 if a puller has no limit.
func coresWanted(s *scenario.Scenario) (total int) {
	for i := range s.MaxPullers() {
		if s.Pullers.CoresOf(i) == 0 {
			return 0
		}
		total += s.Pullers.CoresOf(i)
	}
	for _, machine := range s.Machines {
		total += machine.PinnedCores
	}
	return total
}

// labsShare returns how many of so many cores the lab has to itself, or 0 if it shares them with the pullers.
func (m *machine) labsShare(cores int) (int, error) {
	const fewest, leastShare = 4, 3
	wanted, auto := coresWanted(m.scenario), m.Cores == AutoCores && m.JudgesTimings(m.scenario)
	switch left := cores - wanted; {
	case m.Cores != OwnCores && !auto, m.Role == Puller:
		return 0, nil
	case m.Role != "" && (m.Cores == OwnCores || !isLoopback(m.Host)):
		return cores, nil
	case m.Role != "":
		return 0, nil
	case m.Cores == OwnCores && wanted == 0:
		return 0, fmt.Errorf("--cores %s needs pullers.cores or pullers.pinned_cores", OwnCores)
	case m.Cores == OwnCores && left < 1:
		return 0, fmt.Errorf("--cores %s: the scenario takes %d cores of %d, which leaves the lab none", OwnCores, wanted, cores)
	case m.Cores == OwnCores || wanted > 0 && left >= max(fewest, cores/leastShare):
		return left, nil
	}
	return 0, nil
}

// divideCores keeps this process, and so all that it starts, off the cores that takeCores deals.
func (m *machine) divideCores() (err error) {
	if m.allCores, err = proc.AllowedCores(); err != nil {
		return err
	}
	own, err := m.labsShare(len(m.allCores))
	if err != nil || own == 0 {
		return err
	}
	m.ownCores = m.allCores[:own]
	proc.AdviseHugeHeap(own * hugeHeapPerCore)
	m.printf("the lab has %d of the %d cores to itself", own, len(m.allCores))
	return proc.ConfineSelf(m.ownCores...)
}

// watchCores samples the cores until stop is first called. Stop gives this process all of them again, for the final sweep.
func (m *machine) watchCores(ctx context.Context) (stop func() (judge.Cores, error)) {
	watched := judge.Cores{Machine: "the lab", Role: m.Role, Own: len(m.ownCores), All: len(m.allCores)}
	if m.Role != "" {
		watched.Machine = fmt.Sprint(m.Role, " machine ", m.Index)
	}
	ctx, cancel := context.WithCancel(ctx)
	var sampling sync.WaitGroup
	var times []time.Time
	sampling.Go(func() {
		clock.Every(ctx, usageGap, func() {
			lab, all, err := proc.CoreTimes(m.ownCores, m.allCores)
			if err != nil {
				m.abort(fmt.Errorf("measuring the cores: %w", err))
			}
			times, watched.Samples = append(times, time.Now()), append(watched.Samples, judge.CoreSample{Own: lab, All: all})
		})
	})
	return sync.OnceValues(func() (judge.Cores, error) {
		cancel()
		sampling.Wait()
		zero := time.Now() // for a run that never began
		if m.workload != nil && m.workload.Zero() != 0 {
			zero = m.clock.Time(m.workload.Zero())
		}
		for i, at := range times {
			watched.Samples[i].At = at.Sub(zero).Seconds()
		}
		if m.ownCores == nil {
			return watched, nil
		}
		return watched, proc.ConfineSelf(m.allCores...)
	})
}
