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

// maxUsualGap is TiKV's default resolved interval.
const maxUsualGap = time.Second

// pulse is what a leg's reader tells its monitor. Time spent waiting for the consumer is not held against the leg.
type pulse struct {
	mu                      sync.Mutex
	delivering              bool
	place                   place
	lastHeard, lastProgress time.Time
	// gaps is the last two times from one progress to the next.
	gaps [2]time.Duration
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
		p.gaps, p.lastProgress = [2]time.Duration{p.gaps[1], p.lastHeard.Sub(p.lastProgress)}, p.lastHeard
	}
}

// patience returns how long without progress is a stall. A leg of a few shards advances
// once in a resolved interval, and would otherwise probe its pullers for half of each.
func (p *pulse) patience() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(stallAfter, min(p.gaps[0], p.gaps[1], maxUsualGap)*9/8)
}

func (p *pulse) read() (at place, silent, stalled time.Duration, delivering bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.place, time.Since(p.lastHeard), time.Since(p.lastProgress), p.delivering
}
