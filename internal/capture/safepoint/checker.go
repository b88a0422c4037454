// Package safepoint guards against the store's one silent loss: a catch-up from below the GC safepoint
// just lacks the collected versions. So a catch-up is trusted only after a read of the safepoint that began
// later, and the many that end together share one read.
package safepoint

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// Check names a read of the safepoint that had not begun when it was asked for.
type Check uint64

// Checker is safe for concurrent use.
type Checker struct {
	wake     wait.Signal
	started  atomic.Uint64
	finished atomic.Pointer[reading]
}

type reading struct {
	check     Check
	safepoint uint64
}

// NewChecker returns one that reads nothing before Run.
func NewChecker() *Checker {
	c := &Checker{wake: wait.NewSignal()}
	c.finished.Store(new(reading))
	return c
}

// Ask never blocks.
func (c *Checker) Ask() Check {
	check := Check(c.started.Load() + 1)
	c.wake.Raise()
	return check
}

// Result returns a safepoint that is no older than check, once there is one.
func (c *Checker) Result(check Check) (safepoint uint64, done bool) {
	last := c.finished.Load()
	return last.safepoint, last.check >= check
}

// Run answers checks until ctx ends. After an error it pauses, and tries again.
func (c *Checker) Run(ctx context.Context, pause time.Duration, read func(context.Context) (uint64, error)) {
	for c.wake.Wait(ctx) {
		for c.Read(ctx, read) != nil && wait.Sleep(ctx, pause) {
		}
	}
}

// Read answers the checks that were asked for so far. Only one may run at a time.
func (c *Checker) Read(ctx context.Context, read func(context.Context) (uint64, error)) error {
	check := Check(c.started.Add(1))
	safepoint, err := read(ctx)
	if err == nil {
		c.finished.Store(&reading{check, safepoint})
	}
	return err
}
