package wait

import (
	"sync/atomic"
	"time"
)

// Patience is the time limit of a call whose work has no fixed size: twice what the last took. So it doubles with
// each call that runs out of it, and work that takes longer than Least gets done. It is safe for concurrent use.
type Patience struct {
	Least, Most time.Duration

	took atomic.Int64
}

// Limit returns that of the next call.
func (p *Patience) Limit() time.Duration {
	return min(max(2*time.Duration(p.took.Load()), p.Least), p.Most)
}

// Took notes how long a call lasted.
func (p *Patience) Took(d time.Duration) { p.took.Store(int64(d)) }
