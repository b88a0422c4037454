package cluster

import (
	"context"
	"testing"
	"time"
)

func TestADrainWaitsWhileItAdvances(t *testing.T) {
	f := newFixture(t)
	f.timing.drainStall = time.Nanosecond
	all := f.startSettled(2)
	// The first look must not come before the heir has begun, or the second would see no progress.
	all[1].filling.Store(true)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_ = all[0].Drain(cancelled)
	f.await("the heir has heard", func() bool { return len(all[1].View().Awaited(all[1].addr)) > 0 })
	all[1].unregistered.Store(900)
	drained := make(chan error, 1)
	go func() { drained <- all[0].Drain(t.Context()) }()
	f.await("the heir has got far", func() bool { return all[1].unregistered.Load() < 800 })
	if len(drained) > 0 && all[1].unregistered.Load() > 0 {
		t.Errorf("Drain returned %v", <-drained)
	}
}

func TestADrainThatStallsGivesUp(t *testing.T) {
	f := newFixture(t)
	f.timing.drainStall = time.Millisecond
	all := f.startSettled(2)
	all[1].filling.Store(true)
	if err := all[0].Drain(t.Context()); err == nil {
		t.Error("Drain succeeded, though the heir never caught up")
	}
}
