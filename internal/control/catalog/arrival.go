package catalog

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// A consumer may come back to a cluster in which its subscription was never paused, and where no puller has started since. So a takeover
// asks the witnesses too. It asks of this very subscription: namesakes whose consumers come and go would otherwise refill by turns.

// A takeover must work without the store. So it waits only so long for the notes, and after a failure none waits for a while.
const arrivalPatience, restAfterFailure = time.Second, 5 * time.Second

// consumersOf stands, among the copies, for the consumers of a subscription and of its imports.
func consumersOf(sub *Subscription) uint64 {
	return copyOf(fmt.Sprintf("%s\x00\x00%d", sub.Name, sub.ID), sub.head)
}

// enterConsumers takes the time that the book has for sub's copy.
func (b *servedBook) enterConsumers(sub *Subscription, used uint64) {
	if sub.head.Spec.Sink != "" || !sub.HasHadConsumer() {
		return
	}
	if id := consumersOf(sub); b.notes[id%servedNotes].add(id, used) {
		b.untold[id%servedNotes] = true
	}
}

// latelyServed is what the store's notes last said of other catalogs. It serves the takeovers that came before askAfter.
type latelyServed struct {
	mu        sync.Mutex
	elsewhere served
	askAfter  time.Time
}

// readLatelyServed lets a crowd of takeovers share each read.
func (c *Catalog) readLatelyServed(ctx context.Context, witness Witness) served {
	lately, came := &c.lately, time.Now()
	lately.mu.Lock()
	defer lately.mu.Unlock()
	if came.Before(lately.askAfter) {
		return lately.elsewhere
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), arrivalPatience)
	defer cancel()
	lately.askAfter = time.Now()
	if elsewhere, err := c.readServed(ctx, false, witness); err == nil {
		lately.elsewhere = elsewhere
	} else {
		lately.askAfter = time.Now().Add(restAfterFailure)
	}
	return lately.elsewhere
}

// mendBeforeTakeover leaves a paused subscription to its resume.
func (c *Catalog) mendBeforeTakeover(ctx context.Context, name string) error {
	witness, isWitness := c.store.(Witness)
	sub := c.Cached(name)
	if !isWitness || sub == nil || sub.Paused || sub.head.Spec.Sink != "" {
		return nil
	}
	used := c.readLatelyServed(ctx, witness)[consumersOf(sub)]
	if used <= sub.ImportTS() {
		return nil
	}
	e, err := c.refreshEntry(ctx, name)
	if err != nil {
		return err
	}
	return c.mendAll(ctx, c.overtaken(served{copyOf(name, sub.head): used}, e))
}
