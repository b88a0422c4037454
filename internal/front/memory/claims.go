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
type workroom struct {
	// limit follows what the heap has free. asked is the sum of the claims in line.
	limit, asked atomic.Int64

	mu   sync.Mutex
	used int64
	// holders has each call's part of used.
	holders map[*call]int64
	line    []*claim
}

// claim implements budget.Claim.
type claim struct {
	call *call
	// active is false while it has nothing and asks for nothing, which spares small messages the mutex.
	active bool
	// These are under the workroom's mutex. granted is nil unless it is in line.
	bytes   int64
	granted chan struct{}
	askedAt moment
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
	if more > 0 && (len(g.room.line) > 0 || !g.fitsLocked(more)) {
		return false
	}
	if more > 0 {
		c.active, c.bytes = true, c.bytes+more
		g.room.addLocked(c.call, more)
	}
	return true
}

func (c *claim) Ask(bytes int) <-chan struct{} {
	c.Release()
	g, granted := c.call.guard, make(chan struct{})
	g.room.mu.Lock()
	defer g.room.mu.Unlock()
	c.active, c.bytes, c.granted = true, c.charge(bytes), granted
	c.askedAt.set()
	c.call.waits.Begin()
	g.room.line = append(g.room.line, c)
	g.room.asked.Add(c.bytes)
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
	if c.granted != nil {
		g.room.line = slices.DeleteFunc(g.room.line, func(other *claim) bool { return other == c })
		c.leaveLineLocked()
	} else {
		g.room.addLocked(c.call, -c.bytes)
	}
	c.active, c.bytes = false, 0
	g.grantLocked()
}

func (c *claim) leaveLineLocked() {
	c.granted = nil
	c.call.waits.End()
	c.call.guard.room.asked.Add(-c.bytes)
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
func (g *Guard) fitsLocked(bytes int64) bool {
	used, limit := g.room.used+g.wanted.Load(), g.room.limit.Load()
	if used > limit/8 && used+bytes > limit {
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
	for r := &g.room; len(r.line) > 0 && g.fitsLocked(r.line[0].bytes); r.line = r.line[1:] {
		first := r.line[0]
		r.line[0] = nil
		r.addLocked(first.call, first.bytes)
		close(first.granted)
		first.leaveLineLocked()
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
	g.grant()
}

// endStalledHolders takes the room back from calls that have made no use of it for maxPatience, whatever they wait
// for: a consumer, a pause, a gate or one of their own claims. It ends only as many as those in line need.
func (g *Guard) endStalledHolders() {
	stalled := make(map[*call]int64)
	g.room.mu.Lock()
	if len(g.room.line) > 0 && g.room.line[0].askedAt.age() > minPatience {
		for c, bytes := range g.room.holders {
			if c.excused.Load() == 0 && c.progressedAt.age() > maxPatience {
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
