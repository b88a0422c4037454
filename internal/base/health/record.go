package health

import (
	"maps"
	"sync"
	"time"
)

// What has been left is passed over for firstHold. That grows holdGrowth times, up to lastHold,
// each time that it is left again within lastHold of its return.
const firstHold, holdGrowth, lastHold = 10 * time.Second, 3, 5 * time.Minute

// Record remembers the places that work has left, so that none flaps. Only work can show a slow path, and an overloaded
// puller recovers once its readers have gone, so the place's own health would draw the work back. The zero value is empty.
type Record struct {
	mu   sync.Mutex
	left map[string]departure
}

type departure struct {
	// behind is how much fresher the alternative was.
	behind, hold time.Duration
	until        time.Time
}

// Leave notes that work has left a place for one that was so much fresher.
func (r *Record) Leave(place string, behind time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.left, func(_ string, d departure) bool { return time.Since(d.until) > lastHold })
	last := r.left[place]
	if time.Now().Before(last.until) { // other work has found the same
		last.behind = max(last.behind, behind)
	} else {
		last.behind, last.hold = behind, min(max(holdGrowth*last.hold, firstHold), lastHold)
	}
	if r.left == nil {
		r.left = make(map[string]departure)
	}
	last.until = time.Now().Add(last.hold)
	r.left[place] = last
}

// Handicap returns how far behind its own word a place is taken to be, or 0 once it may be tried again.
// It is twice what was measured, so work for which all places are slow tries each ever more rarely.
func (r *Record) Handicap(place string) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := r.left[place]; time.Now().Before(last.until) {
		return 2 * last.behind
	}
	return 0
}
