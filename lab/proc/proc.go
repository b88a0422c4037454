// Package proc starts, signals and measures child processes. A child never
// outlives its parent, even one that is killed.
package proc

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// CrashAtPanic in its environment keeps fairfeed from recovering, so that no check passes over a panic.
const CrashAtPanic = "GOTRACEBACK=crash"

// Process is one run of a program.
type Process struct {
	cmd      *exec.Cmd
	done     chan struct{}
	prompted atomic.Bool
	// stops holds the reasons for which it has had SIGSTOP: a pause, and each throttle that holds it.
	stops struct {
		sync.Mutex
		paused bool
		holds  int
	}
}

// Confinement changes the calling thread in a way that the processes which it starts inherit.
type Confinement func() error

// Start runs cmd in a process group of its own, so that Ctrl-C reaches only
// the lab, which then stops its children in order.
func Start(cmd *exec.Cmd, confinements ...Confinement) (*Process, error) {
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, &syscall.SysProcAttr{})
	cmd.SysProcAttr.Setpgid, cmd.SysProcAttr.Pdeathsig = true, syscall.SIGKILL
	if testing.Testing() {
		cmd.Env = append(cmd.Environ(), CrashAtPanic)
	}
	p := &Process{cmd: cmd, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the starting thread ends, so that thread must outlast the child.
		runtime.LockOSThread()
		if len(confinements) == 0 { // a confined thread is of no use to others, and ends with this goroutine
			defer runtime.UnlockOSThread()
		}
		defer close(p.done)
		var err error
		for _, confine := range confinements {
			err = errors.Join(err, confine())
		}
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		if err == nil {
			_ = cmd.Wait() // the outcome stays in cmd.ProcessState
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// StartLogged is Start with the output appended to the file at logPath.
func StartLogged(cmd *exec.Cmd, logPath string, confinements ...Confinement) (*Process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	cmd.Stdout, cmd.Stderr = log, log
	return Start(cmd, confinements...)
}

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Running reports whether the process has not yet ended.
func (p *Process) Running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Unprompted returns an error if the process ended without Kill or Terminate.
func (p *Process) Unprompted() error {
	if p.Running() || p.prompted.Load() {
		return nil
	}
	return errors.New(p.cmd.ProcessState.String())
}

// Succeeded reports whether the process has ended with status 0.
func (p *Process) Succeeded() bool { return !p.Running() && p.cmd.ProcessState.Success() }

// Kill sends SIGKILL and waits.
func (p *Process) Kill() {
	p.end(syscall.SIGKILL)
	<-p.done
}

// Terminate sends SIGTERM and does not wait.
func (p *Process) Terminate() { p.end(syscall.SIGTERM) }

// Quit has a Go program write its stacks and exit, and waits for that.
func (p *Process) Quit() {
	p.end(syscall.SIGQUIT)
	<-p.done
}

func (p *Process) end(signal syscall.Signal) {
	if p.Running() {
		p.prompted.Store(true)
		p.signal(signal)
	}
}

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.changeStops(func() { p.stops.paused = true }) }

// Paused reports whether SIGSTOP has taken effect on every thread.
func (p *Process) Paused() bool {
	threads, err := procfs.AllThreads(p.cmd.Process.Pid)
	return err == nil && !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T"
	})
}

// Resume sends SIGCONT, unless a throttle holds the process.
func (p *Process) Resume() { p.changeStops(func() { p.stops.paused = false }) }

func (p *Process) changeStops(change func()) {
	p.stops.Lock()
	defer p.stops.Unlock()
	if change(); p.stops.paused || p.stops.holds > 0 {
		p.signal(syscall.SIGSTOP)
	} else {
		p.signal(syscall.SIGCONT)
	}
}

// signal can fail only if the process has ended, and then there is nothing to do.
func (p *Process) signal(signal syscall.Signal) { _ = p.cmd.Process.Signal(signal) }

// Usage is what the operating system has charged to a process.
type Usage struct {
	CPU                    time.Duration
	RSSBytes, PeakRSSBytes int64
}

// Usage measures the process. Of one that has ended, only the CPU time is known.
func (p *Process) Usage() Usage {
	if p.Running() {
		if usage, err := usageOf(p.cmd.Process.Pid); err == nil {
			return usage
		}
		<-p.done
	}
	return Usage{CPU: p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()}
}

// OwnUsage measures the calling process.
func OwnUsage() (Usage, error) { return usageOf(os.Getpid()) }

func usageOf(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return Usage{}, err
	}
	cpu := time.Duration(stat.CPUTime() * float64(time.Second))
	return Usage{CPU: cpu, RSSBytes: int64(status.VmRSS), PeakRSSBytes: int64(max(status.VmHWM, status.VmRSS))}, nil
}

// LogTail returns the end of a log, to explain a failure.
func LogTail(path string) string {
	const tailBytes = 3000
	f, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = f.Close() }()
	_, _ = f.Seek(-tailBytes, io.SeekEnd) // a shorter file is read whole
	tail, err := io.ReadAll(f)
	if err != nil {
		return fmt.Sprintf("%s: %v", path, err)
	}
	return string(tail)
}

// ReadBytes is all that the process has read, from sockets and files alike, or 0 if it has ended.
func (p *Process) ReadBytes() int64 {
	process, err := procfs.NewProc(p.cmd.Process.Pid)
	if err != nil {
		return 0
	}
	counts, _ := process.IO()
	return int64(counts.RChar)
}
