package memory

import (
	"maps"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A plain consumer forgets all since its last checkpoint. If it were closed each time that it paused over a large
// row, it would be sent that row for ever. One that comes back is slow and not stalled, so it is given twice as long.

const (
	maxEarnedPatience = 16 * time.Second
	evictionMemory    = 5 * time.Minute
	// maxNameBytes keeps a request that will be refused from being remembered.
	maxNameBytes = 128
)

// seat names a consumer across its connections.
type seat struct {
	name string
	part uint32
}

type eviction struct {
	at     time.Time
	earned time.Duration
}

func (c *conn) recognize(request any) {
	subscribe, ok := request.(*fairfeedv1.SubscribeRequest)
	if !ok || subscribe.Peek || len(subscribe.Name) > maxNameBytes { // Peeks cannot be told apart.
		return
	}
	at, g := seat{subscribe.Name, subscribe.Part}, c.guard
	g.mu.Lock()
	earned := g.evicted[at].earned
	g.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seat, c.earned = at, max(c.earned, earned)
}

// patience returns how long the connection may stall when others may for usual.
func (c *conn) patience(usual time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.patienceLocked(usual)
}

func (c *conn) patienceLocked(usual time.Duration) time.Duration {
	if c.held <= ordinaryBytes {
		return usual
	}
	return max(usual, c.earned)
}

func (g *Guard) noteEviction(c *conn) {
	c.mu.Lock()
	at, earned := c.seat, min(2*max(c.earned, maxPatience), maxEarnedPatience)
	c.mu.Unlock()
	if at != (seat{}) {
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
