package memory

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/base/budget"
)

// claimCost is for a message and the buffers that it is made from.
const claimCost = 2

// Claims of largeClaimBytes make garbage faster than a collector that is short of CPU removes it, so they wait for it.
const largeClaimBytes = 4 << 20

// workroom is the memory for messages that are being made, or received from other pullers, and have yet to be sent.
// Those that wait for the transit budget count against it too, so no more are made than can wait.
//
// A call sends one message at a time, so it needs one claim. Only a call that has none stands in line, and
// makes memory short. Its further claims get what nobody is in line for.
type workroom struct {
	// limit follows what the heap has free. asked is the sum of the claims in line.
	limit, asked atomic.Int64

	mu sync.Mutex
	// overdraft is the part of used that ordinary messages have taken out of turn.
	used, overdraft int64
	// holders has each call's part of used.
	holders map[*call]int64
	// line has the claims of slow connections last.
	line []*claim
	// slowTurnAt is when one of those last had its turn.
	slowTurnAt moment
}

// claim implements budget.Claim.
type claim struct {
	call *call
	// active is false while it has nothing and asks for nothing, which spares small messages the mutex.
	active bool
	// These are under the workroom's mutex. granted is nil unless it waits.
	bytes, overdraft int64
	granted          chan struct{}
	inLine, slow     bool
	askedAt          moment
}

func (c *call) newClaim() budget.Claim { return &claim{call: c} }

func (c *claim) charge(bytes int) int64 {
	if c.call.relayed {
		return int64(bytes) * claimCost * jsonCost.Bytes
	}
	return int64(bytes) * claimCost
}

func (c *claim) Cover(bytes int) bool {
	if bytes <= smallBytes {
		return true
	}
	g := c.call.guard
	g.room.mu.Lock()
	defer g.room.mu.Unlock()
	more := c.charge(bytes) - c.bytes
	if more > 0 && (!c.active && len(c.call.waiting) > 0 || !c.takeAtOnceLocked(more)) {
		return false
	}
	if more > 0 {
		c.active, c.bytes = true, c.bytes+more
	}
	return true
}

// takeAtOnceLocked takes what nobody is in line for, or else an overdraft if the call has little. A call's only claim passes slow ones.
func (c *claim) takeAtOnceLocked(bytes int64) bool {
	g, r := c.call.guard, &c.call.guard.room
	slow := c.call.conn.slow()
	switch {
	case (len(r.line) == 0 || r.line[0].slow && !slow && r.holders[c.call] == c.heldLocked()) && g.fitsLocked(bytes, slow):
	case r.holders[c.call]+bytes <= c.charge(ordinaryBytes) && r.overdraft+bytes <= g.transitBytes/overdraftDivisor:
		c.overdraft, r.overdraft = c.overdraft+bytes, r.overdraft+bytes
	default:
		return false
	}
	r.addLocked(c.call, bytes)
	return true
}

func (c *claim) heldLocked() int64 {
	if c.granted != nil {
		return 0
	}
	return c.bytes
}

func (c *claim) Ask(bytes int) <-chan struct{} {
	c.Release()
	g, granted := c.call.guard, make(chan struct{})
	g.room.mu.Lock()
	defer g.room.mu.Unlock()
	c.active, c.bytes, c.granted = true, c.charge(bytes), granted
	c.call.waits.Begin()
	c.call.waiting = append(c.call.waiting, c)
	c.call.advanceLocked()
	g.grantLocked()
	return granted
}

func (c *claim) Release() {
	if !c.active {
		return
	}
	g := c.call.guard
	g.room.mu.Lock()
	defer g.room.mu.Unlock()
	if c.inLine {
		g.room.line = slices.DeleteFunc(g.room.line, func(other *claim) bool { return other == c })
	}
	if c.granted != nil {
		c.endWaitLocked()
	} else {
		g.room.addLocked(c.call, -c.bytes)
	}
	g.room.overdraft -= c.overdraft
	c.active, c.bytes, c.overdraft = false, 0, 0
	c.call.advanceLocked()
	g.grantLocked()
}

// advanceLocked grants the call's claims that need no turn, and puts the next in line if the call has nothing.
func (c *call) advanceLocked() {
	for r := &c.guard.room; len(c.waiting) > 0 && !c.waiting[0].inLine; {
		switch first := c.waiting[0]; {
		case first.takeAtOnceLocked(first.bytes):
			close(first.granted)
			first.endWaitLocked()
		case r.holders[c] == 0:
			first.joinLineLocked()
		default:
			return
		}
	}
}

func (c *claim) joinLineLocked() {
	g, r := c.call.guard, &c.call.guard.room
	c.inLine, c.slow = true, c.call.conn.slow()
	at := len(r.line)
	if !c.slow {
		g.promptWaits.begin()
		for at > 0 && r.line[at-1].slow {
			at--
		}
	}
	r.line = slices.Insert(r.line, at, c)
	c.askedAt.set()
	r.asked.Add(c.bytes)
}

func (c *claim) endWaitLocked() {
	if c.inLine {
		c.call.guard.room.asked.Add(-c.bytes)
		if !c.slow {
			c.call.guard.promptWaits.end()
		}
	}
	c.granted, c.inLine = nil, false
	c.call.waiting = slices.DeleteFunc(c.call.waiting, func(other *claim) bool { return other == c })
	c.call.waits.End()
}

func (r *workroom) addLocked(to *call, bytes int64) {
	if bytes < 0 || r.holders[to] == 0 {
		to.progressedAt.set()
	}
	r.used += bytes
	if r.holders[to] += bytes; r.holders[to] == 0 {
		delete(r.holders, to)
	}
}

// fitsLocked lets in a message of any size once the room is nearly empty.
func (g *Guard) fitsLocked(bytes int64, slow bool) bool {
	used, limit := g.room.used-g.room.overdraft+g.wanted.Load(), g.room.limit.Load()
	if used > limit/8 && (used+bytes > limit || slow && g.reserve.charge(used+bytes) > limit/2) {
		return false
	}
	if bytes < largeClaimBytes {
		return true
	}
	// The room's limit is as old as the last collection, so the heap's present state has the last word.
	crowded, littered := g.heap.outlook(used + bytes)
	return !littered && (!crowded || used <= limit/8)
}

func (g *Guard) grantLocked() {
	for r := &g.room; len(r.line) > 0 && g.fitsLocked(r.line[0].bytes, r.line[0].slow); r.line = r.line[1:] {
		first := r.line[0]
		r.line[0] = nil
		if first.slow {
			r.slowTurnAt.set()
		}
		r.addLocked(first.call, first.bytes)
		close(first.granted)
		first.endWaitLocked()
	}
}

func (g *Guard) grant() {
	if g.room.asked.Load() > 0 {
		g.room.mu.Lock()
		defer g.room.mu.Unlock()
		g.grantLocked()
	}
}

// resizeRoom gives it half of what the heap has free, beside the transit budget. Requests and the puller's own work need the rest.
func (g *Guard) resizeRoom() {
	if asked := g.room.asked.Load(); asked >= largeClaimBytes {
		if _, littered := g.heap.outlook(asked + g.room.limit.Load()/8); littered {
			g.heap.sweep()
		}
	}
	g.room.limit.Store(max(g.transitBytes, (g.heap.unused()-g.transitBytes)/2))
	g.room.mu.Lock()
	defer g.room.mu.Unlock()
	g.promoteLocked()
	g.grantLocked()
	for c := range g.room.holders {
		c.advanceLocked()
	}
}

// promoteLocked stops others from passing the first slow claim, once it has waited for longer than slow readers could cause.
func (g *Guard) promoteLocked() {
	r := &g.room
	first := slices.IndexFunc(r.line, func(c *claim) bool { return c.slow })
	if first >= 0 && min(r.line[first].askedAt.age(), r.slowTurnAt.age()) > maxEarnedPatience+maxPatience {
		r.line[first].slow = false
		r.slowTurnAt.set()
		g.promptWaits.begin()
	}
}

// endStalledHolders takes the room back from calls that have made no use of it for maxPatience, whatever they wait
// for: a consumer, a pause, a gate or one of their own claims. It ends only as many as those in line need.
func (g *Guard) endStalledHolders() {
	stalled := make(map[*call]int64)
	g.room.mu.Lock()
	if len(g.room.line) > 0 && g.room.line[0].askedAt.age() > minPatience {
		for c, bytes := range g.room.holders {
			if c.excused.Load() == 0 && c.progressedAt.age() > c.conn.patience(maxPatience) {
				stalled[c] = bytes
			}
		}
	}
	g.room.mu.Unlock()
	needed := g.room.asked.Load()
	for _, c := range slices.SortedFunc(maps.Keys(stalled), func(a, b *call) int { return cmp.Compare(stalled[b], stalled[a]) }) {
		if needed <= 0 {
			return
		}
		needed -= stalled[c]
		switch {
		case c.sending.Load(): // Nothing else interrupts a send.
			if c.conn.open.Err() == nil {
				g.evict(c.conn, "closed a connection on which some streams had stopped being read, to stay within --memory-limit")
			}
		case c.ctx.Err() == nil:
			g.refusals.WithLabelValues(endedStream).Inc()
			c.cancel(errCrowded)
		}
	}
}

// excuse notes a wait that ends without the call's consumer, until end is called.
func (c *call) excuse() (end func()) {
	c.excused.Add(1)
	return func() {
		c.progressedAt.set()
		c.excused.Add(-1)
	}
}
