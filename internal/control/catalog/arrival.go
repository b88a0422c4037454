package catalog

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// A consumer may come back to a cluster in which its subscription was never paused, and where no puller has started since. So a takeover
// asks the witnesses too. It asks of this very subscription: namesakes whose consumers come and go would otherwise refill by turns.

// A takeover must work without the store. So it waits only so long for the notes, and after a failure none waits for a while.
const arrivalPatience, restAfterFailure = time.Second, 5 * time.Second

// consumersOf stands, among the copies, for the consumers of a subscription and of its imports.
func consumersOf(sub *Subscription) uint64 { return consumersIn(sub.Name, sub.head) }

func consumersIn(name string, head *catalogv1.Head) uint64 {
	return copyOf(fmt.Sprintf("%s\x00\x00%d", name, head.Id), head)
}

// awaitsFirstConsumer reports whether s has no sink, and nobody has taken over since it was created or imported.
// A consumer that stays connected through a change goes on under its epoch with no takeover.
func (s *Subscription) awaitsFirstConsumer() bool {
	return s.head.Spec.Sink == "" && s.openedEpoch() < max(s.ID, s.ImportTS())
}

// enterConsumers takes the time that the book has for sub's copy.
func (b *servedBook) enterConsumers(sub *Subscription, used uint64) {
	if sub.head.Spec.Sink != "" || sub.awaitsFirstConsumer() {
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
	failed    bool
}

// readLatelyServed lets a crowd of takeovers share each read. If the last has failed, it returns an earlier one.
func (c *Catalog) readLatelyServed(ctx context.Context, witness Witness) (_ served, failed bool) {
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
	return lately.elsewhere, lately.failed
}

// asksAtTakeover leaves a paused subscription to its resume.
func (s *Subscription) asksAtTakeover() bool { return !s.Paused && s.head.Spec.Sink == "" }

// mendBeforeTakeover reports whether it could not ask, which the takeover must store.
func (c *Catalog) mendBeforeTakeover(ctx context.Context, name string, part uint32) (unasked bool, _ error) {
	witness, isWitness := c.store.(Witness)
	sub := c.Cached(name)
	if !isWitness || sub == nil || !sub.asksAtTakeover() {
		return false, nil
	}
	elsewhere, failed := c.readLatelyServed(ctx, witness)
	return failed, c.mendReturned(ctx, sub, part, elsewhere)
}

// MendForPosition is for a consumer that is about to take over sub. A position of a later epoch shows that its copy
// was served elsewhere, whatever the witnesses have heard and whoever has read here meanwhile.
func (c *Catalog) MendForPosition(ctx context.Context, sub *Subscription, token []byte) error {
	issued, _, err := position.Decode(token)
	isAhead := func(sub *Subscription) bool {
		return issued.SubscriptionId == sub.ID && issued.Epoch > sub.Epoch && sub.asksAtTakeover()
	}
	if err != nil || !isAhead(sub) {
		return err
	}
	if err := c.CheckPast(ctx, issued.Epoch); err != nil {
		return err
	}
	e, err := c.refreshEntry(ctx, sub.Name)
	if err != nil || !isAhead(e.sub) {
		return err
	}
	return c.mendAll(ctx, c.overtakenAt(e, issued.Epoch, 0))
}

// noPart stands for no takeover but those that are stored.
const noPart = math.MaxUint32

// readByArrival is the readTS of the part that takes over, or of one whose takeover could not ask, as it was then.
// A later acknowledgement would hide a return, and so would another part's.
func (e entry) readByArrival(part uint32) uint64 {
	ts := uint64(math.MaxUint64)
	if then := e.sub.head.UnaskedReadTs; then != nil {
		ts = *then
	}
	if uint64(part) < uint64(len(e.progress)) {
		ts = min(ts, entry{sub: e.sub, progress: e.progress[part : part+1]}.readTS())
	}
	return ts
}

// mendUnasked asks for the takeovers that could not.
func (c *Catalog) mendUnasked(ctx context.Context) error {
	witness, isWitness := c.store.(Witness)
	unasked := slices.DeleteFunc(c.snapshot(), func(e entry) bool { return e.sub.head.UnaskedReadTs == nil })
	if !isWitness || len(unasked) == 0 {
		return nil
	}
	elsewhere, err := c.readServed(ctx, false, witness)
	if err != nil {
		return err
	}
	return forEach(ctx, unasked[:min(len(unasked), roundCalls)], func(ctx context.Context, e entry) error {
		switch err := c.mendReturned(ctx, e.sub, noPart, elsewhere); {
		case status.Code(err) == codes.NotFound:
			return nil
		case err != nil || c.budget.heads.isLow(): // What is left of it is for takeovers.
			return err
		}
		asked := proto.CloneOf(e.sub.head)
		asked.UnaskedReadTs = nil
		_, err := c.swapHead(ctx, e.sub, asked) // A takeover that came after the read makes this miss.
		return err
	})
}

func (c *Catalog) mendReturned(ctx context.Context, sub *Subscription, part uint32, elsewhere served) error {
	used := elsewhere[consumersOf(sub)]
	if used <= sub.ImportTS() {
		return nil
	}
	e, err := c.refreshEntry(ctx, sub.Name)
	if err != nil {
		return err
	}
	return c.mendAll(ctx, c.overtakenAt(e, used, e.readByArrival(part)))
}
