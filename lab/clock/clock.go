// Package clock tells the store's time on any machine of a run, and waits.
package clock

import (
	"context"
	"math"
	"time"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// Clock gives the store's timestamps from this machine's monotonic clock.
type Clock struct {
	base   time.Time
	baseTS uint64
}

// Local returns the clock of a store that runs on this machine.
func Local() *Clock {
	now := time.Now()
	return &Clock{now, workload.TS(now)}
}

// Synchronize reads the store's time a few times and trusts the quickest answer.
func Synchronize(read func() (uint64, error)) (*Clock, error) {
	const readings = 10
	c, quickest := &Clock{}, time.Duration(math.MaxInt64)
	for range readings {
		asked := time.Now()
		ts, err := read()
		if err != nil {
			return nil, err
		}
		if trip := time.Since(asked); trip < quickest {
			quickest, c.base, c.baseTS = trip, asked.Add(trip/2), ts
		}
	}
	return c, nil
}

// Now returns the current timestamp.
func (c *Clock) Now() uint64 { return c.baseTS + workload.Ticks(time.Since(c.base)) }

// Time returns the local time of a timestamp.
func (c *Clock) Time(ts uint64) time.Time {
	return c.base.Add(time.Duration(Seconds(c.baseTS, ts) * float64(time.Second)))
}

// Seconds returns the time from one timestamp to another, which may be negative.
func Seconds(from, to uint64) float64 { return float64(int64(to-from)) / workload.Second }

// Add returns the timestamp some seconds after ts, or before it.
func Add[S ~float64](ts uint64, seconds S) uint64 {
	return ts + uint64(int64(float64(seconds)*workload.Second))
}

// Sleep waits for d, and returns false if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}

// Every calls f once in each period until ctx ends.
func Every(ctx context.Context, period time.Duration, f func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			f()
		}
	}
}

// Until polls done until it holds, and returns the cause if ctx ends first.
func Until(ctx context.Context, done func() bool) error {
	for !done() {
		if !Sleep(ctx, 50*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
	return nil
}
