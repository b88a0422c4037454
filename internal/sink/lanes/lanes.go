// Package lanes spreads a stream's changes over workers, which encode and send them side by side. Each key stays in order.
package lanes

import (
	"context"
	"hash/maphash"
	"iter"
	"sync"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// Lanes belongs to one goroutine. After an error it can only be awaited.
type Lanes struct {
	all     []*lane
	seed    maphash.Seed
	workers sync.WaitGroup
}

// Send takes rows as change.Append writes them, and must not keep their memory.
type Send func(rows []byte) error

// Start runs a worker for each Send until ctx ends. A lane gathers up to maxBytes. fail is told why a worker has ended, and must end ctx.
func Start(ctx context.Context, fail func(error), maxBytes int, workers []Send) *Lanes {
	l := &Lanes{seed: maphash.MakeSeed()}
	for _, send := range workers {
		one := newLane(ctx, maxBytes)
		l.all = append(l.all, one)
		l.workers.Go(func() { fail(contain.Run(func() error { return one.run(send) })) })
	}
	return l
}

// Write blocks while a change's lane is full, or has the maxRows for that change.
func (l *Lanes) Write(changes iter.Seq[change.Change], maxRows func(*change.Change) int) error {
	var c change.Change
	for c = range changes {
		if err := l.all[maphash.Bytes(l.seed, c.Key)%uint64(len(l.all))].add(&c, maxRows(&c)); err != nil {
			return err
		}
	}
	for _, one := range l.all {
		one.release()
	}
	return nil
}

// Drain returns once all that was written has been sent. The workers are idle until the next Write.
func (l *Lanes) Drain() error {
	for _, one := range l.all {
		if err := one.drain(); err != nil {
			return err
		}
	}
	return nil
}

// Wait returns once the workers have ended.
func (l *Lanes) Wait() { l.workers.Wait() }
