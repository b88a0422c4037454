package webhook

import (
	"math"
	"sync"
	"time"
)

const firstSuspicion, longestSuspicion = 15 * time.Second, 10 * time.Minute

// suspectedLimit is a size above which requests seem to fail, with an answer that does not say so. An outage of
// the receiver's database looks the same, so it soon lapses. It lasts longer each time that it is then found again.
type suspectedLimit struct {
	mu       sync.Mutex
	bytes    int
	until    time.Time
	lifetime time.Duration
	// These are the most that were accepted in the latest run of successes. Nothing passes
	// during an outage, so they outlast it. Under a limit smaller batches pass, and begin a new run.
	passedBytes, passedRows int
	runHasEnded             bool
}

func (l *suspectedLimit) accepted(size, rows int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.runHasEnded {
		l.passedBytes, l.passedRows, l.runHasEnded = 0, 0, false
	}
	l.passedBytes, l.passedRows = max(l.passedBytes, size), max(l.passedRows, rows)
}

func (l *suspectedLimit) size() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().After(l.until) {
		return math.MaxInt
	}
	return l.bytes
}

func (l *suspectedLimit) lowerBelow(failed, rows int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.runHasEnded = true
	// The limit may be on rows, so a large row vouches for no batch of many small ones.
	passed := min(l.passedBytes, failed*l.passedRows/rows)
	if failed <= passed {
		return
	}
	if lapsed := time.Since(l.until); lapsed > l.lifetime {
		l.bytes, l.lifetime = math.MaxInt, firstSuspicion
	} else if lapsed > 0 {
		l.bytes, l.lifetime = math.MaxInt, min(2*l.lifetime, longestSuspicion)
	}
	l.bytes, l.until = min(l.bytes, max(failed*3/4, passed)), time.Now().Add(l.lifetime)
}
