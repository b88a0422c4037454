package catalog

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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
	// A consumer that stays connected through a change goes on under its epoch with no takeover.
	if sub.head.Spec.Sink != "" || sub.openedEpoch() < max(sub.ID, sub.ImportTS()) {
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
	// failed says that the last read did, and unasked has the subscriptions as they were when a takeover went on without one.
	failed  bool
	unasked map[string]entry
}

// readLatelyServed lets a crowd of takeovers share each read.
func (c *Catalog) readLatelyServed(ctx context.Context, witness Witness, e entry) served {
	lately, came := &c.lately, time.Now()
	lately.mu.Lock()
	defer lately.mu.Unlock()
	if !came.Before(lately.askAfter) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), arrivalPatience)
		defer cancel()
		lately.askAfter = time.Now()
		elsewhere, err := c.readServed(ctx, false, witness)
		if lately.failed = err != nil; lately.failed {
			lately.askAfter = time.Now().Add(restAfterFailure)
		} else {
			lately.elsewhere = elsewhere
		}
	}
	if lately.unasked == nil {
		lately.unasked = map[string]entry{}
	}
	if _, known := lately.unasked[e.sub.Name]; lately.failed && !known {
		lately.unasked[e.sub.Name] = e
	}
	return lately.elsewhere
}

// mendUnasked asks for the takeovers that could not. It judges by their positions as of then, since a later acknowledgement hides a return.
func (c *Catalog) mendUnasked(ctx context.Context, witness Witness) {
	lately := &c.lately
	lately.mu.Lock()
	unasked := maps.Clone(lately.unasked)
	lately.mu.Unlock()
	if len(unasked) == 0 {
		return
	}
	elsewhere, err := c.readServed(ctx, false, witness)
	if err != nil {
		return
	}
	for name, then := range unasked {
		if err := c.mendReturned(ctx, then.sub, elsewhere, then.progress); err != nil && status.Code(err) != codes.NotFound {
			delete(unasked, name)
		}
	}
	lately.mu.Lock()
	defer lately.mu.Unlock()
	for name := range unasked {
		delete(lately.unasked, name)
	}
}

// mendBeforeTakeover leaves a paused subscription to its resume.
func (c *Catalog) mendBeforeTakeover(ctx context.Context, name string) error {
	witness, isWitness := c.store.(Witness)
	e := c.entry(name)
	if !isWitness || e.sub == nil || e.sub.Paused || e.sub.head.Spec.Sink != "" {
		return nil
	}
	return c.mendReturned(ctx, e.sub, c.readLatelyServed(ctx, witness, e), nil)
}

// mendReturned judges by the present positions, unless it is given earlier ones.
func (c *Catalog) mendReturned(ctx context.Context, sub *Subscription, elsewhere served, earlier Progress) error {
	used := elsewhere[consumersOf(sub)]
	if used <= sub.ImportTS() {
		return nil
	}
	e, err := c.refreshEntry(ctx, sub.Name)
	if err != nil {
		return err
	}
	judged := e
	if earlier != nil {
		judged.progress = earlier
	}
	mends := c.overtaken(served{copyOf(sub.Name, sub.head): used}, judged)
	for i := range mends {
		mends[i].entry = e
	}
	return c.mendAll(ctx, mends)
}
