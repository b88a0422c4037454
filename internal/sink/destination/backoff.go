package destination

import (
	"math/rand/v2"
	"time"
)

const (
	firstRetryDelay = 200 * time.Millisecond
	maxRetryDelay   = 15 * time.Second
)

// Backoff spaces the tries at a destination. Its zero value starts again from the shortest delay.
type Backoff struct{ ceiling time.Duration }

// Next returns a random delay, about twice the last.
func (b *Backoff) Next() time.Duration {
	b.ceiling = min(max(2*b.ceiling, firstRetryDelay), maxRetryDelay)
	return b.ceiling/2 + rand.N(b.ceiling/2)
}
