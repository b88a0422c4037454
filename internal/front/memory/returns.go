package memory

import (
	"maps"
	"sync/atomic"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A plain consumer forgets all since its last checkpoint. If it were closed each time that it paused over a large
// row, it would be sent that row for ever. One that comes back is slow and not stalled, so it is given twice as long.
//
// That time is not taken from the others. Slow connections get half of each budget and come last in line, and what
// they have earned does not count while another stream waits all the same.

const (
	firstEarnedPatience = 2 * maxPatience
	maxEarnedPatience   = 16 * time.Second
	evictionMemory      = 5 * time.Minute
	reserveMemory       = time.Minute
	// maxNameBytes keeps a request that will be refused from being remembered.
	maxNameBytes = 128
	// A connection is slow until it has taken probationMessages large ones in a row without need of what it has earned, and in slowMessage each.
	probationMessages, slowMessage = 4, maxPatience / 2
)

// seat names a consumer across its connections.
type seat struct {
	name string
	part uint32
	// legs is set for a Go consumer.
	legs bool
}

type eviction struct {
	at     time.Time
	earned time.Duration
}

func (c *conn) recognize(request any) {
	var at seat
	switch r := request.(type) { // Peeks cannot be told apart.
	case *fairfeedv1.SubscribeRequest:
		if !r.Peek {
			at = seat{name: r.Name, part: r.Part}
		}
	case *pullerv1.ReadRequest:
		if reader := r.GetLeg().GetReader(); reader.GetSession() != 0 {
			at = seat{name: reader.Name, part: reader.Part, legs: true}
		}
	}
	if at.name == "" || len(at.name) > maxNameBytes {
		return
	}
	g := c.guard
	g.mu.Lock()
	earned := g.evicted[at].earned
	g.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seat, c.earned = at, max(c.earned, earned)
	if earned > 0 {
		g.reserve.renew()
	}
	if earned > firstEarnedPatience { // Anybody may pause once.
		c.probation.Store(probationMessages)
	}
}

func (c *conn) slow() bool { return c.probation.Load() > 0 }

// overdue reports whether the connection has stalled for too long. One that only its earnings excuse is slow.
func (c *conn) overdue(usual time.Duration) bool {
	stalled := c.stalledFor()
	if stalled <= usual {
		return false
	}
	c.probation.Store(probationMessages)
	return stalled > c.patience(usual)
}

// timeLargeLocked follows a large message. A consumer on a slow link never stalls, and keeps others waiting all the same.
// Legs may only be waiting for each other, so they are judged once their link has been found slow.
func (c *conn) timeLargeLocked() {
	g := c.guard
	lingered := c.seat != (seat{}) && (!c.seat.legs || c.earned > 0) && c.largeAt.age() > slowMessage
	if lingered && g.wanted.Load()+g.room.asked.Load() > 0 {
		c.probation.Store(probationMessages)
	}
	if !lingered || c.earned > 0 {
		g.reserve.renew()
	}
	c.largeAt.set()
}

// reserve is the half of each budget that slow connections leave to the others. It shrinks to an eighth unless someone
// has lately taken a large message promptly, or has earned patience, which it would lose if others had to wait.
type reserve struct {
	needed   atomic.Bool
	neededAt moment
}

func (r *reserve) renew() { r.neededAt.set(); r.needed.Store(true) }

// charge returns what bytes count against the slow connections' half.
func (r *reserve) charge(bytes int64) int64 {
	if r.needed.Load() && r.neededAt.age() < reserveMemory {
		return bytes
	}
	return bytes * 4 / 7
}

// promptWaits counts the waits for memory of connections that are not slow.
type promptWaits struct {
	count atomic.Int64
	since moment
}

func (w *promptWaits) begin() {
	if w.count.Load() == 0 {
		w.since.set()
	}
	w.count.Add(1)
}

func (w *promptWaits) end() { w.count.Add(-1) }

func (w *promptWaits) lasting() bool { return w.count.Load() > 0 && w.since.age() > minPatience }

// patience returns how long the connection may stall when others may for usual.
func (c *conn) patience(usual time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.patienceLocked(usual)
}

func (c *conn) patienceLocked(usual time.Duration) time.Duration {
	if c.held <= ordinaryBytes || c.guard.promptWaits.lasting() {
		return usual
	}
	return max(usual, c.earned)
}

func (g *Guard) noteEviction(c *conn) {
	c.mu.Lock()
	at, earned := c.seat, min(max(2*c.earned, firstEarnedPatience), maxEarnedPatience)
	c.mu.Unlock()
	// A Go consumer that pauses keeps what it has received. Only one that is closed in the midst of a write starts again.
	if at != (seat{}) && (!at.legs || c.writing.Load()) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.evicted[at] = eviction{time.Now(), earned}
	}
}

func (g *Guard) forgetEvictions() {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.evicted, func(_ seat, e eviction) bool { return time.Since(e.at) > evictionMemory })
}
