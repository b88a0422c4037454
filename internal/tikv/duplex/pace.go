package duplex

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// readsPerSecond is how many small reads the streams of one pacer may take before they are paced. Each costs
	// a packet, half an acknowledgement and a wake-up, and as much again at the server, whatever it carries.
	readsPerSecond = 15_000
	maxRest        = 125 * time.Millisecond

	// windowBytes bounds what a stream has on the wire and unread.
	windowBytes = 1 << 20
	// A stream that gathers denseBytes in a rest has large packets anyway. A server may also queue
	// little more than that for its socket, so a larger backlog cannot be told from an endless one.
	denseBytes    = 48 << 10
	minGrantBytes = 512
)

// Pacer bounds the packets of many streams together. Each lets its server's window run out, and rests before
// it opens the window again. What the server has queued meanwhile then comes in one piece. The zero value is ready.
type Pacer struct {
	reads, rest atomic.Int64

	mu       sync.Mutex
	adjusted time.Time
}

// Rest returns how long a message may now be held at its server. It is 0 while packets are few.
func (p *Pacer) Rest() time.Duration { return time.Duration(p.rest.Load()) }

func (p *Pacer) count() {
	const readsPerLook = 64
	if p.reads.Add(1)%readsPerLook == 0 {
		p.adjust(time.Now())
	}
}

// adjust scales the rest by how far the reads are from their budget.
func (p *Pacer) adjust(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	period := now.Sub(p.adjusted)
	if period < 2*maxRest {
		return
	}
	p.adjusted = now
	excess := min(float64(p.reads.Swap(0))/period.Seconds()/readsPerSecond, 2)
	rest := time.Duration(float64(p.Rest()+time.Millisecond)*excess) - time.Millisecond
	p.rest.Store(int64(min(max(rest, 0), maxRest)))
}

// credit decides how much a server may send. It is a pure state machine.
//
// Credit that is left over lets messages trickle in one by one, and too little costs another round trip.
// So a cycle begins with a little more than the backlog that the last one found.
type credit struct {
	left int
	cycle
}

// cycle is the bytes since the last rest. A burst is those up to a moment at which the server had no more.
type cycle struct{ spent, firstBurst, bursts int }

func (c cycle) backlog() int { return max(c.firstBurst, c.spent/(c.bursts+1)) }

func (c *credit) spend(bytes int) { c.left, c.spent = c.left-bytes, c.spent+bytes }

// drained notes that all that has come is whole messages, and has been read.
func (c *credit) drained() {
	if c.spent > 0 && c.left > 0 {
		c.firstBurst, c.bursts = cmp.Or(c.firstBurst, c.spent), c.bursts+1
	}
}

// renew returns the bytes to grant, if any, and how long to rest before that.
func (c *credit) renew(pace time.Duration, sinceSend func() time.Duration) (bytes int, rest time.Duration) {
	switch {
	case pace == 0 && c.left < windowBytes/4*3:
		bytes, c.cycle = windowBytes-c.left, cycle{}
	case c.left > 0:
		return 0, 0
	case c.bursts == 0 || sinceSend() < pace: // more is queued, or an answer is awaited
		bytes = min(max(c.spent/4, minGrantBytes), windowBytes)
	case c.backlog() >= denseBytes:
		bytes, c.cycle = windowBytes, cycle{}
	default:
		bytes, rest, c.cycle = max(c.backlog()/8*9, minGrantBytes), pace, cycle{}
	}
	c.left += bytes
	return bytes, rest
}
