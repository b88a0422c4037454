package files

import (
	"math"
	"sync"
	"time"
)

// guessLifetime is how long files stay small because one has kept failing. A real limit then costs a few more tries.
const guessLifetime = 10 * time.Minute

// guessedLimit is a size that files seem unable to reach. Unlike an answer of 413 it may be wrong, as at a bucket that is nearly full, so it lapses.
type guessedLimit struct {
	mu    sync.Mutex
	bytes int
	at    time.Time
}

func (g *guessedLimit) size() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.sizeLocked()
}

func (g *guessedLimit) sizeLocked() int {
	if g.bytes == 0 {
		return math.MaxInt
	}
	return g.bytes
}

func (g *guessedLimit) lowerBelow(failed int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.bytes, g.at = max(min(g.sizeLocked(), failed*3/4), 1), time.Now()
}

// lapse must be called only between markers, since a failure loses all the files of one.
func (g *guessedLimit) lapse() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.at) > guessLifetime {
		g.bytes = 0
	}
}
