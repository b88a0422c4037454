package sink

import (
	"context"
	"math/rand/v2"
	"runtime"
	"syscall"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	// A process is starved if most of a window's sleeps end lateWake late, and has CPU to spare only if few do.
	// A single freeze makes only one late.
	starvedShare, calmShare = 0.5, 0.1
	cpuWindow, leastSleeps  = 5 * time.Second, 3
	lateWake                = 10 * time.Millisecond
	// Sleeps vary in length, or they would fall in step with the period of a CPU quota.
	leastSleep, sleepSpread = 25 * time.Millisecond, 100 * time.Millisecond
)

// cpuUse is how a process has lately fared.
type cpuUse struct {
	cores float64
	// lateShare is that of its sleeps.
	lateShare float64
}

func (u cpuUse) starved() bool { return u.lateShare > starvedShare }

// spareCores returns how many more the process could use.
func (u cpuUse) spareCores() float64 {
	if u.lateShare > calmShare {
		return 0
	}
	return max(float64(runtime.GOMAXPROCS(0))-u.cores, 0)
}

// measureCPU takes one window. Late timers show a quota, rival processes and a busy host alike.
func measureCPU(ctx context.Context) cpuUse {
	began, usedBefore := time.Now(), cpuTime()
	sleeps, late := 0, 0
	for ; sleeps < leastSleeps || time.Since(began) < cpuWindow; sleeps++ {
		due := time.Now().Add(leastSleep + rand.N(sleepSpread))
		if !wait.Sleep(ctx, time.Until(due)) {
			return cpuUse{}
		}
		if time.Since(due) > lateWake {
			late++
		}
	}
	return cpuUse{cores: (cpuTime() - usedBefore).Seconds() / time.Since(began).Seconds(), lateShare: float64(late) / float64(sleeps)}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
