package wait

import (
	"context"
	"math"
	"math/rand/v2"
	"time"
)

// Backoff spaces out retries. The pause is First after one failure, and grows by half with each
// further one, up to Max. Up to a quarter is added at random, so that callers who failed together do not retry together.
type Backoff struct {
	First, Max time.Duration
	// Random, unless nil, makes the pauses repeatable. The Backoff is then not safe for concurrent use.
	Random *rand.Rand
}

// Delay returns the pause after so many failures in a row, which is 0 after none.
func (b Backoff) Delay(failures int) time.Duration {
	if failures <= 0 {
		return 0
	}
	random := rand.Float64
	if b.Random != nil {
		random = b.Random.Float64
	}
	pause := min(float64(b.First)*math.Pow(1.5, float64(failures-1)), float64(b.Max))
	return time.Duration(pause * (1 + random()/4))
}

// Sleep waits for Delay(failures), and reports false if ctx ends first.
func (b Backoff) Sleep(ctx context.Context, failures int) bool { return Sleep(ctx, b.Delay(failures)) }
