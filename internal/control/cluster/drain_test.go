package cluster

import (
	"context"
	"sync/atomic"
	"testing"
)

func TestADrainAdvancesOnlyWhileItsHeirDoes(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(2)
	all[1].filling.Store(true)
	var advances atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	drained := make(chan error, 1)
	go func() { drained <- all[0].Drain(ctx, func() { advances.Add(1) }) }()
	f.await("the heir has heard", func() bool { return len(all[1].View().Awaited(all[1].addr)) > 0 })
	f.awaitMore(&all[1].inspections)
	f.awaitMore(&all[1].inspections)
	if n := advances.Swap(0); n > 1 { // One may be the heir's beginning.
		t.Errorf("the drain advanced %d times, though the heir stood still", n)
	}
	all[1].unregistered.Store(900)
	f.await("the drain goes on advancing", func() bool { return advances.Load() >= 10 })
	if cancel(); <-drained == nil {
		t.Error("Drain succeeded, though the heir never caught up")
	}
}
