package run

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

// swapping returns the doing and undoing of an event that sets a value.
func swapping[T any](value T, set func(T) (before T)) (do, undo action) {
	swap := always(func() { value = set(value) })
	return swap, swap
}

// planSlowness plans an event on the i-th of its pullers, if it is one that slows a puller.
func (r *pullerRole) planSlowness(e scenario.Event, i int, p *puller) {
	var do, undo action
	switch e.Do {
	case scenario.LimitCPU:
		do, undo = r.limitCPU(e, i, p)
	case scenario.AddRivals:
		do, undo = r.addRivals(e, p)
	case scenario.LimitFlows:
		do, undo = swapping(e.MbitS, p.link.LimitFlows)
	case scenario.LosePackets:
		do, undo = swapping(e.Share, p.link.Lose)
	default:
		return
	}
	r.schedule.addFault(e, i, len(e.Pullers), p.name+" "+e.Do, do, undo)
}

// noteQuota records that a puller can use only so many cores, until end is called.
func (r *pullerRole) noteQuota(p *puller, cores float64) (end func()) {
	p.noting.Lock()
	defer p.noting.Unlock()
	i := len(p.measured.Quotas)
	p.measured.Quotas = append(p.measured.Quotas, judge.Quota{Window: judge.Window{r.now(), math.MaxFloat32}, Cores: cores})
	return func() {
		p.noting.Lock()
		defer p.noting.Unlock()
		p.measured.Quotas[i].Window[1] = r.now()
	}
}

func (r *pullerRole) limitCPU(e scenario.Event, i int, p *puller) (do, undo action) {
	const usageS = 10
	var since time.Time
	var before time.Duration
	measuring := e
	measuring.At = max(e.At-usageS, 0)
	r.schedule.addFault(measuring, i, len(e.Pullers), p.name+" "+e.Do, always(func() { since, before = time.Now(), p.usage().CPU }), nil)

	var throttling sync.WaitGroup
	r.onClose(throttling.Wait)
	var stop context.CancelFunc
	return func(ctx context.Context) error {
		using, cores := (p.usage().CPU-before).Seconds()/time.Since(since).Seconds(), e.Cores
		if cores == 0 {
			cores = max(e.Share*using, scenario.LeastCores)
		}
		r.printf("%6.1fs  %s was using %.2f cores, and gets %.2f", r.now(), p.name, using, cores)
		end := r.noteQuota(p, cores)
		throttled, cancel := context.WithCancel(ctx)
		stop = func() { cancel(); end() }
		throttling.Go(func() { proc.Throttle(throttled, cores, p.process) })
		return nil
	}, always(func() { stop() })
}

// addRivals starts as many on each core as the kernel's fair shares need to let them take the event's share.
func (r *pullerRole) addRivals(e scenario.Event, p *puller) (do, undo action) {
	const rounding = 1e-9
	each := math.Ceil(e.Share/(1-e.Share) - rounding)
	rivals, err := r.newRivals(fmt.Sprintf("%s-at-%g", p.name, e.At), p.cores, int(each), e.Share/each)
	var end func()
	return func(ctx context.Context) error {
			end = r.noteQuota(p, float64(len(p.cores))*(1-e.Share))
			for i := 0; i < len(rivals) && err == nil; i++ {
				err = rivals[i].start(ctx)
			}
			return err
		}, always(func() {
			for _, rival := range rivals {
				rival.kill()
			}
			end()
		})
}

// newRivals prepares so many busy processes for each core. The first of each core come first.
func (m *machine) newRivals(owner string, cores []int, each int, share float64) (rivals []*service, err error) {
	for i := range len(cores) * each {
		rival, err := m.newLabService(fmt.Sprintf("%s-rival-%d", owner, i), RivalCommand, share, 1)
		if err != nil {
			return nil, err
		}
		rival.confinements = []proc.Confinement{proc.OnCores(cores[i%len(cores)])}
		rivals = append(rivals, rival)
	}
	return rivals, nil
}

// Rival takes a share of a core until ctx ends.
func Rival(ctx context.Context, share float64) error {
	proc.Spin(ctx, share)
	return nil
}
