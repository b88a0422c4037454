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
	// passed is the largest size that has lately been accepted. A limit cannot be below that.
	passed   int
	passedAt time.Time
}

func (l *suspectedLimit) accepted(size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if size >= l.passed || time.Since(l.passedAt) > longestSuspicion {
		l.passed, l.passedAt = size, time.Now()
	}
}

func (l *suspectedLimit) size() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().After(l.until) {
		return math.MaxInt
	}
	return l.bytes
}

func (l *suspectedLimit) lowerBelow(failed int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.passedAt) > longestSuspicion {
		l.passed = 0
	}
	if failed <= l.passed {
		return
	}
	if lapsed := time.Since(l.until); lapsed > l.lifetime {
		l.bytes, l.lifetime = math.MaxInt, firstSuspicion
	} else if lapsed > 0 {
		l.bytes, l.lifetime = math.MaxInt, min(2*l.lifetime, longestSuspicion)
	}
	l.bytes, l.until = min(l.bytes, max(failed*3/4, l.passed)), time.Now().Add(l.lifetime)
}
