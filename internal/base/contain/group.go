package contain

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Group is an errgroup.Group whose goroutines run under Run.
type Group struct {
	plain       errgroup.Group
	withContext *errgroup.Group
	panicked    atomic.Bool
}

// WithContext returns a group, and a context that ends at its first error or when Wait returns.
func WithContext(ctx context.Context) (*Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return &Group{withContext: group}, ctx
}

func (g *Group) group() *errgroup.Group { return cmp.Or(g.withContext, &g.plain) }

// SetLimit makes Go wait while n goroutines run.
func (g *Group) SetLimit(n int) { g.group().SetLimit(n) }

func (g *Group) Go(work func() error) {
	g.group().Go(func() error {
		err := Run(work)
		if errors.Is(err, ErrPanic) {
			g.panicked.Store(true)
		}
		return err
	})
}

// Wait returns the first error. A panic goes before the others, since those may be retried with the state that it damaged.
func (g *Group) Wait() error {
	if err := g.group().Wait(); !g.panicked.Load() {
		return err
	}
	return ErrPanic
}
