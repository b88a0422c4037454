package node

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/fairfeed/fairfeed/lab/scenario"
)

// turnBytes is how much one scan reads before the node's other scans get a turn.
const turnBytes = 256 << 10

// newSharedSpeed returns the reading speed that all of a node's slots share, or nil if there is no such limit.
func newSharedSpeed(config *scenario.Store) *rate.Limiter {
	if config.ScanMiBPerNode == 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(config.ScanMiBPerNode*(1<<20)), turnBytes)
}

// pace is the cost model of a slot: a setup time, and then the lower of its own speed and its share of the node's.
type pace struct {
	ready     time.Time
	bytesPerS float64
	shared    *rate.Limiter
}

func (n *node) pace(setup time.Duration) pace {
	return pace{time.Now().Add(setup), n.config.ScanMiBPerSlot * (1 << 20), n.sharedSpeed}
}

// read waits until so many more bytes have been read, and reports whether ctx is still live.
func (p *pace) read(ctx context.Context, bytes int) bool {
	// Time spent blocked on the client earns no credit, beyond the timer's own lateness.
	const slack = 5 * time.Millisecond
	if earliest := time.Now().Add(-slack); p.ready.Before(earliest) {
		p.ready = earliest
	}
	p.ready = p.ready.Add(time.Duration(float64(bytes) / p.bytesPerS * float64(time.Second)))
	for left := bytes; left > 0 && p.shared != nil; left -= turnBytes {
		if !sleep(ctx, p.shared.ReserveN(time.Now(), min(left, turnBytes)).Delay()) {
			return false
		}
	}
	return sleep(ctx, time.Until(p.ready))
}
