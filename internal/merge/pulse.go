package merge

import (
	"sync"
	"time"
)

// A move replays every change delivered above the piece's progress. A failure that holds
// watermarks back holds them all, so a puller may have to replay for every stream at once.
const (
	replayTimePerChange = 5 * time.Microsecond
	maxReplay           = 10 * time.Second
)

// maxUsualGap is TiKV's default resolved interval.
const maxUsualGap = time.Second

// place is where a piece stands.
type place struct {
	ts       uint64
	scanning bool
	// replay is how long a new leg would take to send again what the piece has.
	replay time.Duration
	// silent and stalled are the times since its leg was heard, and made progress. A stall begins at patience.
	silent, stalled, patience time.Duration
	// blocked says that it waits for its consumer, which is not held against the leg.
	blocked bool
}

// pulse is what a leg's reader tells its monitor.
type pulse struct {
	mu                      sync.Mutex
	place                   place
	delivering              bool
	lastHeard, lastProgress time.Time
	// gaps is the last two times from one progress to the next.
	gaps [2]time.Duration
}

func (p *piece) place() place {
	replay := min(time.Duration(p.delivered.count())*replayTimePerChange, maxReplay)
	if p.delivered.lostTS > p.progress.ts {
		replay = maxReplay
	}
	return place{ts: p.progress.ts, scanning: len(p.progress.unscanned) > 0, replay: replay}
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

func (p *pulse) read() place {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := p.place
	at.silent, at.stalled = time.Since(p.lastHeard), time.Since(p.lastProgress)
	// A leg of a few shards advances once in a resolved interval, and would otherwise probe its pullers for half of each.
	at.patience = max(stallAfter, min(p.gaps[0], p.gaps[1], maxUsualGap)*9/8)
	if p.delivering {
		at.blocked, at.silent = at.silent > monitorInterval, 0
	}
	return at
}
