package wait

import (
	"context"
	"sync/atomic"
)

// Demand is how far a reader wants some work done. It only rises. One goroutine raises it, and one at a time waits for it.
type Demand struct {
	to     atomic.Uint64
	raised Signal
}

// NewDemand returns one for nothing.
func NewDemand() *Demand { return &Demand{raised: NewSignal()} }

// To returns how far it goes.
func (d *Demand) To() uint64 { return d.to.Load() }

// Raise has it go at least so far.
func (d *Demand) Raise(to uint64) {
	if to > d.To() {
		d.to.Store(to)
		d.raised.Raise()
	}
}

// Above waits until it goes further than done, and reports false if ctx ends first.
func (d *Demand) Above(ctx context.Context, done uint64) bool {
	for d.To() <= done && d.raised.Wait(ctx) {
	}
	return ctx.Err() == nil
}

type demandKey struct{}

// Attach returns a context for the call that is to meet the demand.
func (d *Demand) Attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, demandKey{}, d)
}

// DemandOf returns the one that is attached to ctx, or else one for nothing.
func DemandOf(ctx context.Context) *Demand {
	if d, ok := ctx.Value(demandKey{}).(*Demand); ok {
		return d
	}
	return NewDemand()
}
