package proc

import (
	"context"
	"os/exec"
	"testing"
	"time"
)

func startOrFail(t *testing.T, cmd *exec.Cmd, confinements ...Confinement) *Process {
	p, err := Start(cmd, confinements...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

// A busy machine may let it overrun, so the test waits for that debt to be paid.
func TestAThrottledProcessGetsItsShareAndStaysPaused(t *testing.T) {
	const cores = 0.05
	p := startOrFail(t, exec.Command("sh", "-c", "while :; do :; done"))
	ctx, stop := context.WithCancel(t.Context())
	done, began, before := make(chan struct{}), time.Now(), p.cpuClock()
	go func() {
		defer close(done)
		Throttle(ctx, cores, func() *Process { return p })
	}()
	for used := 0.0; used < 3*cores/10 || used > 1.5*cores*time.Since(began).Seconds(); used = (p.cpuClock() - before).Seconds() {
		if time.Sleep(100 * time.Millisecond); time.Since(began) > time.Minute {
			t.Fatalf("it used %.2f s of CPU in a minute", used)
		}
	}
	for p.Pause(); !p.Paused(); {
		time.Sleep(time.Millisecond)
	}
	stop()
	if <-done; !p.Paused() {
		t.Error("the end of the throttle ended a pause")
	}
	if p.Resume(); p.Paused() {
		t.Error("it is still held")
	}
}

func TestASlowDiskDelaysEachSync(t *testing.T) {
	const delay = 200 * time.Millisecond
	var disk Disk
	disk.SetDelay(delay)
	dir, began := t.TempDir(), time.Now()
	p := startOrFail(t, exec.Command("sh", "-c", `touch "$0/f" && sync "$0/f" && sync --data "$0/f"`, dir), disk.Attach)
	if <-p.Done(); !p.Succeeded() || time.Since(began) < 2*delay {
		t.Errorf("succeeded: %t, after %v", p.Succeeded(), time.Since(began))
	}
}
