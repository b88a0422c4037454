package merge

import (
	"sync"
	"time"
)

// A puller that a piece has left is passed over for firstHold. That grows holdGrowth times, up to lastHold,
// each time that it is left again within lastHold of its return.
const firstHold, holdGrowth, lastHold = 10 * time.Second, 3, 5 * time.Minute

// record is how the pullers that a stream has left served it. Only a leg can show a slow path, and an
// overloaded puller recovers once its readers have gone, so their own answers would draw the stream back.
type record struct {
	mu   sync.Mutex
	left map[string]departure
}

type departure struct {
	// behind is how much fresher the alternative was.
	behind, hold time.Duration
	until        time.Time
}

// leave notes that a piece has left a puller which still took connections.
func (r *record) leave(puller string, behind time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.left[puller]
	switch since := time.Since(last.until); {
	case since < 0: // another piece has found the same
		last.behind = max(last.behind, behind)
	case since < lastHold:
		last.behind, last.hold = behind, min(holdGrowth*last.hold, lastHold)
	default:
		last.behind, last.hold = behind, firstHold
	}
	if r.left == nil {
		r.left = make(map[string]departure)
	}
	last.until = time.Now().Add(last.hold)
	r.left[puller] = last
}

// handicap returns how far behind its own answer a puller is taken to be, or 0. It is twice
// what was measured, so a stream for which all pullers are slow tries each ever more rarely.
func (r *record) handicap(puller string) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := r.left[puller]; time.Now().Before(last.until) {
		return 2 * last.behind
	}
	return 0
}
