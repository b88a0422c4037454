package proc

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// coresDealt counts the cores that TakeCores has handed out.
var coresDealt atomic.Int64

// AllowedCores lists, ascending, the cores that this process may use.
func AllowedCores() (allowed []int, _ error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	for core := 0; len(allowed) < set.Count(); core++ {
		if set.IsSet(core) {
			allowed = append(allowed, core)
		}
	}
	return allowed, nil
}

// TakeCores picks some of the allowed cores. It deals them from the highest down, and shares one only when all are taken.
func TakeCores(allowed []int, count int) ([]int, error) {
	if count > len(allowed) {
		return nil, fmt.Errorf("%d cores are wanted, and there are %d", count, len(allowed))
	}
	cores, dealt := make([]int, count), int(coresDealt.Add(int64(count)))
	for i := range cores {
		cores[i] = allowed[len(allowed)-1-(dealt-1-i)%len(allowed)]
	}
	return cores, nil
}

// OnCores confines a process to some cores.
func OnCores(cores ...int) Confinement {
	return func() error { return confineThread(0, cores) }
}

// ConfineSelf moves all of this process's threads to some cores.
func ConfineSelf(cores ...int) error {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if failed := confineThread(thread.PID, cores); !errors.Is(failed, unix.ESRCH) { // it may just have ended
			err = errors.Join(err, failed)
		}
	}
	runtime.GOMAXPROCS(len(cores))
	return err
}

func confineThread(id int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(id, &set)
}

// Demand is the time for which the process's living threads have run, or waited for a core.
func (p *Process) Demand() (total time.Duration) {
	threads, _ := procfs.AllThreads(p.cmd.Process.Pid) // one that has ended has none
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		total += time.Duration(stat.RunningNanoseconds + stat.WaitingNanoseconds)
	}
	return total
}

// CoreTime is what some cores have done since the machine started, in seconds.
type CoreTime struct {
	// Busy leaves out the work of low priority, which gives way. It includes Withheld, which a virtual machine's host kept.
	Busy, Withheld, Total float64
	// Kernel is the part of Busy that is mostly sockets and files. Disk is idle time with a read or write under way.
	Kernel, Disk float64
}

// Plus adds so many times other.
func (t CoreTime) Plus(times float64, other CoreTime) CoreTime {
	return CoreTime{
		Busy: t.Busy + times*other.Busy, Withheld: t.Withheld + times*other.Withheld, Total: t.Total + times*other.Total,
		Kernel: t.Kernel + times*other.Kernel, Disk: t.Disk + times*other.Disk,
	}
}

// CoreTimes measures two sets of cores at one moment.
func CoreTimes(some, others []int) (_, _ CoreTime, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return CoreTime{}, CoreTime{}, err
	}
	stat, err := fs.Stat()
	sum := func(cores []int) (t CoreTime) {
		for _, core := range cores {
			c := stat.CPU[int64(core)]
			kernel := c.System + c.IRQ + c.SoftIRQ
			busy := c.User + kernel + c.Steal
			t = t.Plus(1, CoreTime{Busy: busy, Withheld: c.Steal, Total: busy + c.Nice + c.Idle + c.Iowait, Kernel: kernel, Disk: c.Iowait})
		}
		return t
	}
	return sum(some), sum(others), err
}
