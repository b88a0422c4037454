package destination

import (
	"cmp"
	"sync"
	"time"
)

// Pace is the rule by which every sink fits its destination: a deadline covers only one piece of work, such as a
// request, a transaction or a file, and the size of a piece follows what the destination has managed.
//
// Only a failure makes pieces smaller. A slow success may be all round trip, and smaller pieces would then
// be no quicker, and carry less. A Pace outlives its writers, and is safe for concurrent use.
// Sizes are in any one unit, which is bytes for a Part's.
type Pace struct {
	mu   sync.Mutex
	size int
	// ceiling is the most that size may grow to.
	ceiling int
	// quickest is the least share of its deadline that a piece has taken since the last timeout, or 0.
	quickest float64
}

const (
	// A piece grows until it would take this share of its deadline, or else half of what the quickest left over.
	deadlineShare = 0.75
	mostGrowth    = 2
)

// Start sets the size of the first piece and of the largest, unless an earlier writer has.
func (p *Pace) Start(first, most int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.size == 0 {
		p.size, p.ceiling = min(first, most), most
	}
}

// Size returns the size at which to end a piece. A piece always takes at least one row.
func (p *Pace) Size() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.size
}

// Ceiling returns the size that no piece of several rows may pass.
func (p *Pace) Ceiling() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ceiling
}

// Succeeded notes that a piece took elapsed, of the timeout that it had.
func (p *Pace) Succeeded(size int, elapsed, timeout time.Duration) {
	share := elapsed.Seconds() / timeout.Seconds()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.quickest = min(cmp.Or(p.quickest, 1), share)
	growth := min(max(deadlineShare, (1+p.quickest)/2)/share, mostGrowth)
	p.size = min(max(p.size, int(growth*float64(size))), p.ceiling)
}

// TimedOut notes that a piece missed its deadline. Each miss costs a whole deadline, so the cut is deep.
func (p *Pace) TimedOut(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.size, p.quickest = max(min(p.size, size/4), 1), 0
}

// TooLarge notes that the destination refuses a piece for its size. No later one is as large.
func (p *Pace) TooLarge(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ceiling = max(min(p.ceiling, size*3/4), 1)
	p.size = min(p.size, p.ceiling)
}
