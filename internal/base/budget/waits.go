package budget

import (
	"context"
	"sync/atomic"
)

// Waits counts one call's sends that wait for memory. Its handler could not otherwise tell them from those that wait for the caller.
type Waits struct{ count atomic.Int32 }

type waitsKey struct{}

// WithWaits returns a context from which WaitsOf gets w.
func WithWaits(ctx context.Context, w *Waits) context.Context {
	return context.WithValue(ctx, waitsKey{}, w)
}

// WaitsOf returns those of the call that ctx belongs to, or nil.
func WaitsOf(ctx context.Context) *Waits {
	w, _ := ctx.Value(waitsKey{}).(*Waits)
	return w
}

// Begin notes a wait, until End is called.
func (w *Waits) Begin() { w.count.Add(1) }

// End follows each Begin.
func (w *Waits) End() { w.count.Add(-1) }

// Any reports whether a send waits now. It may be called on nil.
func (w *Waits) Any() bool { return w != nil && w.count.Load() > 0 }
