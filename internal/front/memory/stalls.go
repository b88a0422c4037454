package memory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

const (
	// A call that is known to be slow may stall for up to slowPatience, while only slow ones wait.
	slowPatience = 16 * time.Second
	// Such calls have that time beside quick ones too, in one part in asideDivisor of what a room gives in turn.
	asideDivisor = 3
	// One whose message is too large for that gets a long turn, which may take one part in longTurnParts of the time.
	longTurnParts = 9
	// A consumer's pace is remembered for seatMemory after its stream was ended.
	seatMemory = 5 * time.Minute
	// maxNameBytes keeps a request that will be refused from being remembered.
	maxNameBytes = 128
)

// moved notes that the call has got further with a message.
func (c *call) moved() {
	c.movedAt.set()
	c.movedOnLink.Store(int64(c.conn.clock()))
}

// stillOnLink returns how long the call has not moved, by its connection's clock.
func (c *call) stillOnLink() time.Duration {
	return c.conn.clock() - time.Duration(c.movedOnLink.Load())
}

func (c *call) awaitsConsumerLocked() bool { return c.queued > 0 || c.sending.Load() }

// stalledLocked reports whether the call has made no use of its memory for too long. usual is for a connection that takes nothing.
//
// A consumer that comes back is sent the same row again. If it were ended each time that it paused over that, it would
// never get further. So it has twice as long as it last took, but no more than the waiter's own pace can bear.
func (c *call) stalledLocked(usual time.Duration, waiter *call) bool {
	earned := min(2*max(c.turn, c.stalled, waiter.turn), 16*max(waiter.turn, waiter.stalled), slowPatience)
	if !c.awaitsConsumerLocked() {
		inLineToSend := func(other *claim) bool { return other.made && other.call == c }
		return c.movedAt.age() > max(maxPatience, earned) && !slices.ContainsFunc(c.room.line, inLineToSend)
	}
	return min(c.movedAt.age(), c.conn.movedAt.age()) > max(usual, earned) ||
		!c.relayed && c.stillOnLink() > max(maxPatience, earned)
}

// stall is a call that must give up its memory.
type stall struct {
	call *call
	turn time.Duration
	// closes says that nothing less than closing its connection would free that. gRPC cannot drop one stream's queue.
	closes bool
}

// stalls returns as many stalled holders as those in line need, whatever they wait for: a consumer, a pause, a gate or another of their own claims.
func (r *room) stalls() (stalls []stall) {
	r.mu.Lock()
	defer r.mu.Unlock()
	first, needed := r.demandLocked()
	if first == nil || first.since.age() < minPatience {
		return nil
	}
	waiter := first.call
	for _, c := range r.line {
		if !c.furtherLocked() && c.since.age() >= minPatience && c.call.turn < waiter.turn {
			waiter = c.call
		}
	}
	// Patience falls with the shortage, so that many stalled readers keep others waiting hardly longer than a few.
	usual := max(time.Duration(float64(maxPatience)*float64(r.limit.Load())/float64(r.limit.Load()+needed)), minPatience)
	aside := r.asideLocked()
	for _, c := range slices.SortedFunc(maps.Keys(r.holders), func(a, b *call) int { return cmp.Compare(b.held(), a.held()) }) {
		if needed > 0 && !c.sweeping.Load() && c.stalledLocked(usual, waiter) && (!aside[c] || c.stalledLocked(usual, c)) && !r.hasLongTurnLocked(c) {
			// A leg sends its frames from a goroutine of their own, so it can end while one is blocked.
			closes := c.queued > 0 || c.sending.Load() && (!c.isLeg() || c.ctx.Err() != nil)
			needed, stalls = needed-c.held(), append(stalls, stall{c, max(c.turn, c.stalled, c.movedAt.age(), maxPatience), closes})
			c.moved() // It has as long again to let go.
		}
	}
	return stalls
}

// asideLocked returns the calls that have come back and may go at their own pace, since any claim in line fits beside them all.
func (r *room) asideLocked() map[*call]bool {
	rest := r.limit.Load() - r.limit.Load()/reserveDivisor
	spare, aside := rest/asideDivisor, make(map[*call]bool)
	for _, c := range r.line {
		spare = min(spare, rest-c.call.held()-c.wanted)
	}
	for _, c := range slices.SortedFunc(maps.Keys(r.holders), func(a, b *call) int { return cmp.Compare(a.heldSince, b.heldSince) }) {
		if c.stalled > 0 && c.held() <= spare {
			spare, aside[c] = spare-c.held(), true
		}
	}
	return aside
}

// hasLongTurnLocked spares, now and then, a call that has come back and waits for its link. It could otherwise never send a
// message that leaves no room for those of quick calls. Only such messages wait meanwhile, since the reserve serves the rest.
func (r *room) hasLongTurnLocked(c *call) bool {
	switch now := time.Now(); {
	case c.stalled == 0 || c.conn.movedAt.age() > slowPatience:
		return false
	case r.longTurn == c.heldSince && c.stillOnLink() <= slowPatience: // The turn outlasts the gaps between its writes.
	case !c.conn.writing.Load():
		return false
	case r.longTurn == c.heldSince:
	case now.Before(r.nextLongTurn):
		return false
	default:
		r.longTurn, r.nextLongTurn = c.heldSince, now
	}
	r.nextLongTurn = r.nextLongTurn.Add(longTurnParts * reviewInterval)
	return true
}

func (g *Guard) end(s stall) {
	c := s.call
	if at := c.seat.Load(); at != nil {
		g.mu.Lock()
		g.ended[*at] = ending{time.Now(), s.turn}
		g.mu.Unlock()
	}
	switch {
	case s.closes && c.conn.open.Err() == nil:
		g.evict(c.conn, "closed a connection on which a stream had stopped being read, to stay within --memory-limit")
	case !s.closes && c.ctx.Err() == nil:
		g.refusals.WithLabelValues(endedStream).Inc()
		c.cancel(errCrowded)
	}
}

// seat names a consumer across its calls. A part's peeks cannot be told apart, so they share one.
type seat struct {
	name       string
	part       uint32
	legs, peek bool
}

type ending struct {
	at   time.Time
	turn time.Duration
}

// recognize lets a consumer that was ended go on with the turn that it took then.
func (c *call) recognize(request any) {
	var at seat
	switch r := request.(type) {
	case *fairfeedv1.SubscribeRequest:
		at = seat{name: r.Name, part: r.Part, peek: r.Peek}
	case *pullerv1.ReadRequest:
		reader := r.GetLeg().GetReader()
		at = seat{name: reader.GetName(), part: reader.GetPart(), legs: true, peek: reader.GetSession() == 0}
	}
	if at.name == "" || len(at.name) > maxNameBytes || !c.seat.CompareAndSwap(nil, &at) {
		return
	}
	c.guard.mu.Lock()
	turn := c.guard.ended[at].turn
	c.guard.mu.Unlock()
	c.room.mu.Lock()
	defer c.room.mu.Unlock()
	c.stalled, c.turn = turn, turn/(maxPatience/quickTurn) // The shortest stall says no more of its pace than is assumed of a newcomer.
}

func (g *Guard) forgetEndings() {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.ended, func(_ seat, e ending) bool { return time.Since(e.at) > seatMemory })
}
