package proxy

import (
	"context"
	"math"
	"math/rand/v2"
	"time"
)

// Drag is what a bad path does to a stream of bytes. A proxy sees no packets, so it imitates their loss:
// package shaper loses real ones, but needs a network namespace.
type Drag struct {
	// BytesPerS, unless 0, limits each connection.
	BytesPerS float64
	// Loss is the share of packets whose stream waits for them to be sent again.
	Loss float64
}

type dragged struct {
	Drag
	cut    Cut
	healed chan struct{}
}

// Slow puts a drag on the traffic that cut picks, until heal is called. Drags that overlap add up.
func (n *Network) Slow(cut Cut, drag Drag) (heal func()) {
	d := &dragged{drag, cut, make(chan struct{})}
	n.drags.Store(d, true)
	return func() {
		n.drags.Delete(d)
		close(d.healed)
	}
}

func (d Drag) timeFor(bytes int) (took time.Duration) {
	const packetBytes, leastTimeout = 1460, 200 * time.Millisecond
	if d.BytesPerS > 0 {
		took = time.Duration(float64(bytes) / d.BytesPerS * float64(time.Second))
	}
	// One timeout recovers all the packets that were in flight together.
	if rand.Float64() >= math.Pow(1-d.Loss, math.Ceil(float64(bytes)/packetBytes)) {
		took += leastTimeout
	}
	return took
}

// drag waits for as long as some bytes take.
func (n *Network) drag(ctx context.Context, from, to Endpoint, bytes int) {
	for key := range n.drags.Range {
		if d := key.(*dragged); d.cut(from, to) {
			select {
			case <-time.After(d.timeFor(bytes)):
			case <-d.healed:
			case <-ctx.Done():
			}
		}
	}
}
