package proc

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// Throttle holds a program to so many cores until ctx ends, through any restarts. As under a container's quota, it
// runs at full speed until it has used a period's allowance, and then stands still. A cgroup would need root.
func Throttle(ctx context.Context, cores float64, current func() *Process) {
	const period, pollGap = 100 * time.Millisecond, time.Millisecond
	allowance := time.Duration(cores * float64(period))
	var p *Process
	var left, seen time.Duration
	var held bool
	hold := func(wanted bool) {
		if wanted && !held {
			p.changeStops(func() { p.stops.holds++ })
		} else if held && !wanted {
			p.changeStops(func() { p.stops.holds-- })
		}
		held = wanted
	}
	defer hold(false)
	for ends := time.Now(); ctx.Err() == nil; time.Sleep(pollGap) {
		if now := current(); now != p {
			hold(false)
			p, seen = now, now.cpuClock()
		}
		// What it overran is owed, so the mean holds even if this goroutine is late.
		used := max(p.cpuClock(), seen)
		left, seen = left-(used-seen), used
		for ; !time.Now().Before(ends); ends = ends.Add(period) {
			left = min(left+allowance, allowance)
		}
		hold(left <= 0 && p != nil)
	}
}

// cpuClock is more exact than Usage. It is 0 for a process that is nil or has ended.
func (p *Process) cpuClock() time.Duration {
	const scheduled = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
	var t unix.Timespec
	if p == nil || !p.Running() || unix.ClockGettime(int32(^p.cmd.Process.Pid<<3|scheduled), &t) != nil {
		return 0
	}
	return time.Duration(t.Nano())
}

// Spin uses a share of one core until ctx ends, or all that it can get if the share is 1.
func Spin(ctx context.Context, share float64) {
	const period = 20 * time.Millisecond
	used := func() time.Duration {
		var t unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // every Linux has this clock
		return time.Duration(t.Nano())
	}
	for began, before := time.Now(), used(); ctx.Err() == nil; {
		if ahead := time.Duration(float64(used()-before)/share) - time.Since(began); ahead > period {
			time.Sleep(ahead)
		}
	}
}
