package scratch

import (
	"errors"
	"time"
)

const (
	// A call waits only for as long as it takes beyond soundBytesPerSecond. The store is no faster than that.
	soundBytesPerSecond = 256 << 20
	// Slack is how long any work may wait for the disk before it gives up. A shorter stall is cheaper than a read of the store.
	Slack = 5 * time.Second
	// A reader that has given up stays away for retryAfter, or each try would put it behind again.
	retryAfter = 30 * time.Second
)

// ErrSlow means that work on the disk gains too little on the present. Callers answer it by reading from the store instead.
var ErrSlow = errors.New("the disk is too slow to catch up from")

// Stopwatch returns a function that says for how long the disk has kept its users waiting since.
// So work that stands in line for the disk can tell whether the disk is to blame.
func (d *Disk) Stopwatch() func() time.Duration {
	began, before := time.Now(), d.device.waited.Load()
	return func() time.Duration { return min(time.Since(began), time.Duration(d.device.waited.Load()-before)) }
}

// Pace judges a reader of old changes, which must wait for under a third of the time that they cover.
type Pace struct {
	lost   time.Duration
	gaveUp time.Time
}

// Note gives up once the reader has fallen short of that by Slack, and returns Err.
func (p *Pace) Note(waited, covered time.Duration) error {
	if p.lost = min(max(p.lost+waited-covered/3, 0), Slack); p.lost == Slack {
		p.gaveUp = time.Now()
	}
	return p.Err()
}

// Err returns ErrSlow until the disk is worth another try.
func (p *Pace) Err() error {
	if time.Since(p.gaveUp) < retryAfter {
		return ErrSlow
	}
	return nil
}

// Intercept has hook called at the start of every read and write of the device, so that a test can count or delay them.
func (d *Disk) Intercept(hook func(bytes int)) { d.device.hook.Store(&hook) }

// InterceptUpkeep is Intercept for removing a file, and for writing one back.
func (d *Disk) InterceptUpkeep(hook func()) { d.device.upkeepHook.Store(&hook) }
