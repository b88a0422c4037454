package merge

import (
	"sync"
	"time"
)

// A move replays every change delivered above the piece's progress. The time for each is
// generous, since a failure that holds one watermark back makes every stream replay at once.
const (
	replayTimePerChange = 5 * time.Microsecond
	maxReplay           = 10 * time.Second
)

// maxUsualGap is TiKV's default resolved interval.
const maxUsualGap = time.Second

// place is where a piece stands.
type place struct {
	ts                    uint64
	scanning, established bool
	// replay is how long a new leg would take to send again what the piece has.
	replay    time.Duration
	probeRest time.Duration
	// silent is how long its leg has had nothing to deliver.
	silent time.Duration
	// age is how long its leg has been open.
	age time.Duration
	// A newcomer's snapshot got its last page at pagedAt, and had waited so long for the next when its leg opened.
	pagedAt time.Time
	waited  time.Duration
}

// legHealth is what a leg's reader tells its monitor.
type legHealth struct {
	// alarm has the monitor look. Progress puts it off, so a healthy leg is not looked at until its next comparison.
	alarm *time.Timer

	mu    sync.Mutex
	place place
	// blocked says that the alarm is off until the message that is being delivered has gone.
	delivering, blocked                       bool
	opened, lastHeard, lastProgress, compared time.Time
	// gaps is the last two times from one progress to the next.
	gaps [2]time.Duration
}

func (p *piece) place() place {
	replay := min(time.Duration(p.delivered.count())*replayTimePerChange, maxReplay)
	if p.delivered.lostTS > p.progress.ts {
		replay = maxReplay
	}
	return place{
		ts: p.progress.ts, scanning: len(p.progress.unscanned) > 0, established: p.progress.established,
		replay: replay, probeRest: p.progress.probeRest, pagedAt: p.pagedAt,
	}
}

func newLegHealth(at place, look func()) *legHealth {
	now := time.Now()
	return &legHealth{alarm: time.AfterFunc(stallAfter, look), place: at, opened: now, lastHeard: now, lastProgress: now, compared: now}
}

func (h *legHealth) received() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.delivering = true
}

func (h *legHealth) delivered(progressed bool, at place) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	h.delivering, h.place, h.lastHeard = false, at, now
	if h.blocked {
		h.blocked = false
		h.alarm.Reset(monitorInterval)
	}
	if !progressed {
		return
	}
	h.gaps, h.lastProgress = [2]time.Duration{h.gaps[1], now.Sub(h.lastProgress)}, now
	patience := h.patienceLocked()
	if now.Add(patience).Before(h.compared.Add(max(compareInterval, h.place.probeRest))) {
		h.alarm.Reset(patience)
	}
}

// patienceLocked returns when a stall begins. A leg of a few shards advances once in
// a resolved interval, and would otherwise probe its pullers for half of each.
func (h *legHealth) patienceLocked() time.Duration {
	return max(stallAfter, min(h.gaps[0], h.gaps[1], maxUsualGap)*9/8)
}

func (h *legHealth) read() place {
	h.mu.Lock()
	defer h.mu.Unlock()
	at := h.place
	at.age = time.Since(h.opened)
	if at.scanning && !at.established {
		at.waited = h.opened.Sub(at.pagedAt)
	}
	if !h.delivering {
		at.silent = time.Since(h.lastHeard)
	}
	return at
}

// check says what the monitor is to do, and sets the alarm for its next look.
func (h *legHealth) check() (lost, compare bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	silent, stalled, sinceCompared, patience := time.Since(h.lastHeard), time.Since(h.lastProgress), time.Since(h.compared), h.patienceLocked()
	lostAfter := deadAfter + h.place.replay
	if h.lastHeard.Equal(h.opened) { // On a crowded puller it waits to be let in, and opening another would add to the crowd.
		lostAfter += h.place.probeRest
	}
	h.alarm.Reset(max(monitorInterval, patience-stalled, min(h.place.probeRest-sinceCompared, lostAfter-silent)))
	switch {
	case h.delivering && silent > monitorInterval: // a wait for the consumer is not held against the leg
		h.alarm.Stop()
		h.blocked = true
	case silent > lostAfter:
		return true, false
	case sinceCompared < h.place.probeRest:
	case stalled >= patience && sinceCompared > stalled/8 || sinceCompared > compareInterval:
		h.compared = time.Now()
		return false, true
	}
	return false, false
}
