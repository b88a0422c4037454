package merge

import (
	"sync"
	"time"
)

// A move replays every change delivered above the piece's progress. A failure that holds
// watermarks back holds them all, so a puller may have to replay for every stream at once.
const (
	replayTimePerChange = 5 * time.Microsecond
	maxInertia          = 10 * time.Second
)

// pulse is what a leg's reader tells its monitor. Time spent waiting for the consumer is not held against the leg.
type pulse struct {
	mu                      sync.Mutex
	delivering              bool
	place                   place
	lastHeard, lastProgress time.Time
}

// place is where a piece stands.
type place struct {
	ts       uint64
	scanning bool
	// inertia is what a move must gain to be worth its replay.
	inertia time.Duration
}

func (p *piece) place() place {
	inertia := time.Duration(p.delivered.count()) * replayTimePerChange
	if p.delivered.lostTS > p.progress.ts {
		inertia = maxInertia
	}
	return place{ts: p.progress.ts, scanning: len(p.progress.unscanned) > 0, inertia: min(inertia, maxInertia)}
}

func newPulse(at place) *pulse {
	return &pulse{place: at, lastHeard: time.Now(), lastProgress: time.Now()}
}

func (p *pulse) received() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.delivering = true
}

func (p *pulse) delivered(progressed bool, at place) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.delivering, p.place, p.lastHeard = false, at, time.Now()
	if progressed {
		p.lastProgress = p.lastHeard
	}
}

func (p *pulse) read() (at place, silent, stalled time.Duration, delivering bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.place, time.Since(p.lastHeard), time.Since(p.lastProgress), p.delivering
}
