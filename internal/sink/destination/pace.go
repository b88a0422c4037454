package destination

import (
	"cmp"
	"math"
	"sync"
	"time"
)

// Pace is the rule by which every sink fits its destination: a deadline covers only one piece of work, such as a
// request, a transaction or a file, and the size of a piece follows what the destination has managed.
//
// Only a failure makes pieces smaller. A slow success may be all round trip, and smaller pieces would then
// be no quicker, and carry less. After a failure a ceiling holds for a number of pieces, and then they grow again.
// A limit is met again each time, which prolongs the hold. An outage fails the smaller pieces too, which ends it.
//
// A Pace outlives its writers, and is safe for concurrent use. Sizes are in any one unit, which is bytes for a Part's.
type Pace struct {
	mu         sync.Mutex
	size, most int
	// quickest is the least share of its deadline that a piece has taken since the last failure, or 0.
	quickest float64
	// hold is how many pieces had to succeed within ceiling after the last failure, and holdLeft how many still must.
	ceiling, hold, holdLeft int
	// passed is the ceiling of the last hold that came to its end.
	passed int
	// failedSize and failedAt are those of the last failure.
	failedSize int
	failedAt   time.Time
}

const (
	// A piece grows until it would take this share of its deadline, or else half of what the quickest left over.
	deadlineShare = 0.75
	mostGrowth    = 2
	holdGrowth    = 8
	mostHold      = 1 << 24
	longestHold   = 10 * time.Minute
)

// Start sets the size of the first piece and of the largest, unless an earlier writer has.
func (p *Pace) Start(first, most int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.size == 0 {
		p.size, p.most = min(first, most), most
	}
}

// Size returns the size at which to end a piece. A piece always takes at least one row.
func (p *Pace) Size() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.size
}

// Ceiling returns the size that no piece of several rows may pass.
// Outside a hold that is above Size, which may grow by less than a row, and would then never grow again.
func (p *Pace) Ceiling() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ceilingLocked()
}

func (p *Pace) ceilingLocked() int {
	if p.holdLeft > 0 {
		return p.ceiling
	}
	return p.most
}

// Succeeded notes that a piece took elapsed, of the timeout that it had.
func (p *Pace) Succeeded(size int, elapsed, timeout time.Duration) {
	share := elapsed.Seconds() / timeout.Seconds()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.quickest = min(cmp.Or(p.quickest, 1), share)
	p.holdLeft = max(p.holdLeft-1, 0)
	// A row that is larger than the size says nothing of a limit on their number.
	if min(size, p.size) >= p.failedSize {
		p.hold = 0
	}
	growth := min(max(deadlineShare, (1+p.quickest)/2)/share, mostGrowth)
	p.size = min(max(p.size, int(math.Ceil(growth*float64(size)))), p.ceilingLocked())
}

// TimedOut notes that a piece missed its deadline. Each miss costs a whole deadline, so the cut is deep.
func (p *Pace) TimedOut(size int) { p.cut(size, size/4, size/2, 1) }

// Failed notes that a piece failed, with no word of its size, at a destination that takes a very small one.
func (p *Pace) Failed(size int) { p.cut(size, size/2, size/2, 1) }

// TooLarge notes that the destination refuses a piece for its size. That is no outage, so the hold is the longest.
func (p *Pace) TooLarge(size int) { p.cut(size, size/2, size/2, mostHold) }

func (p *Pace) cut(failed, size, ceiling, leastHold int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.holdLeft == 0 {
		p.hold, p.passed = p.hold*holdGrowth, p.ceiling
	}
	if failed <= p.passed || p.hold >= mostHold {
		p.hold = 0
	}
	p.ceiling = max(min(ceiling, p.ceilingLocked()), 1)
	p.size = max(min(size, p.size), 1)
	p.hold = min(max(p.hold, leastHold), mostHold)
	p.holdLeft, p.quickest, p.failedSize, p.failedAt = p.hold, 0, failed, time.Now()
}

// Settled notes that a failure would now lose no work. Only then does a hold end for its age, or long work might never be done.
func (p *Pace) Settled() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.failedAt) > longestHold {
		p.holdLeft = 0
	}
}

// RowFailed notes that a piece of one row has failed. Unless that is a large one, size is not what is wrong.
func (p *Pace) RowFailed(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if size < p.failedSize {
		p.hold, p.holdLeft = 0, 0
	}
}
