package duplex

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// readsPerSecond is how many small reads the streams of one pacer may take before they are paced. Each costs
	// a packet, half an acknowledgement and a wake-up, and as much again at the server, whatever it carries.
	readsPerSecond = 15_000
	maxRest        = 125 * time.Millisecond
)

// Pacer bounds the packets of many streams together. Each lets its server's window run out, and rests before
// it opens the window again. What the server has queued meanwhile then comes in one piece. The zero value is ready.
type Pacer struct {
	// Each request excuses one read, for its answer.
	reads, requests, rest atomic.Int64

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
	excess := min(float64(p.reads.Swap(0)-p.requests.Swap(0))/period.Seconds()/readsPerSecond, 2)
	rest := time.Duration(float64(p.Rest()+time.Millisecond)*excess) - time.Millisecond
	p.rest.Store(int64(min(max(rest, 0), maxRest)))
}

