// Package ordered works on blocks side by side, and hands them back in the order in which they came.
package ordered

import (
	"runtime"

	"github.com/fairfeed/fairfeed/internal/base/contain"
)

// mostBlocks keeps the blocks of one stream to a few MiB.
const mostBlocks = 8

// Blocks belongs to one goroutine, which fills each block, and later emits it. In between, another goroutine works on it.
// A block has its input, its output and its worker's buffers, and is used again once it has been emitted.
// No goroutine waits for a block, so an idle Blocks needs no end. After an error it can only be abandoned.
type Blocks[B any] struct {
	work, emit func(*B) error
	limit      int

	filling *B
	// working is oldest first.
	working []task[B]
	// free keeps as many as have been at work at once since the last Drain, which is peak.
	free []*B
	peak int
}

type task[B any] struct {
	block *B
	done  chan outcome
}

type outcome struct{ err error }

// New returns idle ones. emit must leave a block ready to be filled again.
func New[B any](work, emit func(*B) error) *Blocks[B] {
	return &Blocks[B]{work: work, emit: emit, limit: min(runtime.GOMAXPROCS(0), mostBlocks)}
}

// Filling returns the block that the next Submit or Drain takes. A new one is zero.
func (b *Blocks[B]) Filling() *B {
	if last := len(b.free) - 1; b.filling == nil && last >= 0 {
		b.filling, b.free = b.free[last], b.free[:last]
	} else if b.filling == nil {
		b.filling = new(B)
	}
	return b.filling
}

// Submit starts the work on the block that was being filled. It emits those that are done, and waits if too many are not.
func (b *Blocks[B]) Submit() error {
	next := task[B]{b.Filling(), make(chan outcome, 1)}
	b.filling, b.working = nil, append(b.working, next)
	go func() { next.done <- outcome{contain.Run(func() error { return b.work(next.block) })} }()
	for len(b.working) > 0 && (len(b.working) > b.limit || len(b.working[0].done) > 0) {
		if err := b.emitOldest(); err != nil {
			return err
		}
	}
	return nil
}

// Drain emits every block. The caller works on the last, so a quiet stream waits for no other goroutine.
func (b *Blocks[B]) Drain() error {
	if b.filling != nil {
		last := task[B]{b.filling, make(chan outcome, 1)}
		last.done <- outcome{b.work(last.block)}
		b.filling, b.working = nil, append(b.working, last)
	}
	for len(b.working) > 0 {
		if err := b.emitOldest(); err != nil {
			return err
		}
	}
	b.free = append([]*B(nil), b.free[:min(len(b.free), b.peak)]...)
	b.peak = 1
	return nil
}

func (b *Blocks[B]) emitOldest() error {
	oldest := b.working[0]
	b.peak, b.working = max(b.peak, len(b.working)), b.working[1:]
	if err := (<-oldest.done).err; err != nil {
		return err
	}
	b.free = append(b.free, oldest.block)
	return b.emit(oldest.block)
}

// Abandon returns once no goroutine works on a block, and forgets them all.
func (b *Blocks[B]) Abandon() {
	for _, t := range b.working {
		<-t.done
	}
	b.filling, b.working, b.free = nil, nil, nil
}
