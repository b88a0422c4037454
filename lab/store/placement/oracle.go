package placement

import (
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// oracle is the store's clock. Its timestamps never run more than a batch
// ahead of real time, so they keep increasing across a restart.
type oracle struct {
	started time.Time
	offset  time.Duration
	mu      sync.Mutex
	last    uint64
}

func newOracle(offset time.Duration) *oracle { return &oracle{started: time.Now(), offset: offset} }

func (o *oracle) wall() uint64 {
	return workload.TS(o.started.Add(o.offset)) + workload.Ticks(time.Since(o.started))
}

// now is at least every timestamp issued.
func (o *oracle) now() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return max(o.last, o.wall())
}

// next issues count timestamps within one millisecond and returns the last.
func (o *oracle) next(count uint64) uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	first := max(o.last+1, o.wall())
	if logical := first % workload.Millisecond; logical+count > workload.Millisecond {
		first += workload.Millisecond - logical
	}
	o.last = first + count - 1
	return o.last
}
