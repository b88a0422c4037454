package merge

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	monitorInterval = 150 * time.Millisecond
	// A leg has stalled when it has made no progress for stallAfter, or for a little more than it usually takes, up to maxUsualGap.
	// That is TiKV's default resolved interval.
	stallAfter, maxUsualGap = 500 * time.Millisecond, time.Second
	// A leg that is steadily later than it was is forgiven one part in forgiveness of each advance.
	forgiveness = 50
	// The consumer sets the pace once it takes creditPerWait times as long as the leg has lately kept it waiting, or longer than maxCredit.
	creditPerWait, maxCredit = 3, 100 * time.Millisecond
	// A stalled leg's pullers are probed less often as the stall goes on, but at least every maxProbeGap.
	// A leg that is away from its slice's owner probes every stallAfter, to learn when it can return.
	maxProbeGap = 2 * time.Second
	// deadAfter is several missed heartbeats. It doubles with each leg that is lost, up to maxDeadAfter, in case a message needs longer.
	deadAfter, maxDeadAfter = 3 * time.Second, 10 * time.Minute
	// maxCrowdsPause is how much longer a leg waits for a puller with very many. If one pause had them all opened again, that would make the next.
	maxCrowdsPause = 9 * time.Second
)

// PingRests is how many times as long as probes pings rest, since a ping is for a puller that is only quiet.
const PingRests = 5

var errSilent = errors.New("the puller has gone silent")

// betterPuller ends a leg in order to continue at another puller.
type betterPuller struct{ address string }

func (b *betterPuller) Error() string { return "moving to " + b.address }

// place is where a piece stands.
type place struct {
	progress              keys.Progress
	established, scanning bool
	// home is the puller that it prefers, and away says that it reads from another.
	home               string
	away, movedForRoom bool
	probeRest          time.Duration
	lostNodes          uint32
	// stalled says that it has stopped, or has lost ground, and suspected that its puller has left a ping unanswered.
	stalled, suspected bool
	// behind is how much ground its leg had lost at its last advance.
	behind time.Duration
	// unserved says that its leg has brought no message, and has ended or is overdue with one.
	unserved bool
	// silent is how long nothing has arrived for its leg, which is lost after lostAfter.
	silent, lostAfter time.Duration
	// clock is the present, less the time for which the leg has waited for its consumer.
	lastProgress, clock time.Time
}

// watched reports whether the piece probes its pullers even while it makes progress.
func (at place) watched() bool { return at.away || at.scanning }

func (at place) silentTooLong() bool { return at.silent > goneAfter }

func (p *piece) place() place {
	home := p.home()
	return place{
		home: home, progress: p.progress.Progress, established: p.progress.established, scanning: len(p.progress.unscanned) > 0,
		away: p.puller != home, probeRest: p.progress.probeRest, lostNodes: p.progress.lostNodes, lostAfter: max(p.lostAfter, deadAfter),
	}
}

// monitor ends a leg that is lost, or that should move to another puller. Call stop once ctx has ended.
func (p *piece) monitor(ctx context.Context, end context.CancelCauseFunc) (health *legHealth, stop func()) {
	// idle holds a token between looks, so that they never overlap.
	idle := wait.NewSignal()
	defer idle.Raise()
	at := p.place()
	if p.members == nil {
		at.lostNodes = 0 // That was the last leg's puller.
	}
	health = newLegHealth(at, p.inherited, func() {
		<-idle
		defer idle.Raise()
		if ctx.Err() != nil {
			return
		}
		switch lost, probe := health.check(); {
		case lost:
			end(errSilent)
		case probe && p.members != nil:
			end(errUnsteady)
		case probe:
			if best := p.choose(ctx, health.read); best != p.puller {
				end(&betterPuller{best})
			}
		}
	})
	return health, func() {
		<-idle
		defer idle.Raise()
		health.alarm.Stop()
		health.mu.Lock()
		defer health.mu.Unlock()
		health.ended = true
	}
}

// legHealth is what a leg's reader tells its monitor.
type legHealth struct {
	// alarm has the monitor look. Progress puts it off, so a healthy leg at its slice's owner is never looked at.
	alarm *time.Timer
	watch peers.Watch

	mu    sync.Mutex
	place place
	// blocked says that the alarm is off until the message that is being delivered has gone.
	delivering, blocked bool
	ended               bool
	// warned says that there is news against the puller, which no probe has followed up yet.
	warned                                  bool
	opened, lastHeard, lastProgress, probed time.Time
	// gaps is the last two times from one progress to the next.
	gaps [2]time.Duration
	// behind is how much ground the leg had lost at its last progress, beside the freshest that it has been.
	behind time.Duration
	// excused sums the time in which the consumer set the pace, and excusedBefore is that sum at the last progress.
	excused, excusedBefore time.Duration
	// credit is how long deliveries may take before that is so, and receivedAt when the last began.
	credit     time.Duration
	receivedAt time.Time
}

// symptoms is what a leg's health has seen of late.
type symptoms struct {
	silent, stalled time.Duration
	gaps            [2]time.Duration
}

func (h *legHealth) symptoms() *symptoms {
	silent := h.read().silent
	h.mu.Lock()
	defer h.mu.Unlock()
	return &symptoms{silent: silent, stalled: h.stalledLocked(), gaps: h.gaps}
}

func newLegHealth(at place, inherited *symptoms, look func()) *legHealth {
	now := time.Now()
	h := &legHealth{alarm: time.AfterFunc(stallAfter, look), place: at, opened: now, lastHeard: now, lastProgress: now, probed: now}
	if inherited != nil {
		h.lastHeard, h.lastProgress, h.gaps = now.Add(-inherited.silent), now.Add(-inherited.stalled), inherited.gaps
		h.opened, h.probed = h.lastHeard, time.Time{}
		h.alarm.Reset(0)
	}
	h.watch.SetRest(PingRests * at.probeRest)
	h.watch.OnSuspicion = func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.warnLocked()
	}
	return h
}

func (h *legHealth) warnLocked() {
	h.warned = true
	h.alarm.Reset(h.place.probeRest - time.Since(h.probed))
}

func (h *legHealth) received() {
	h.watch.Heard()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.delivering, h.receivedAt = true, time.Now()
	h.credit = min(h.credit+creditPerWait*h.receivedAt.Sub(h.lastHeard), maxCredit)
}

// delivered reports whether the leg has lost little ground.
func (h *legHealth) delivered(progressed bool, at place) (keepsUp bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	lostNode := at.lostNodes > h.place.lostNodes && at.probeRest < stallAfter // or thousands of legs would probe at once
	took, advance := now.Sub(h.receivedAt), tso.Sub(at.progress.TS, h.place.progress.TS)
	h.excused, h.credit = h.excused+max(took-h.credit, 0), max(h.credit-took, 0)
	h.delivering, h.place, h.lastHeard = false, at, now
	h.watch.SetRest(PingRests * at.probeRest)
	if h.blocked {
		h.blocked = false
		h.alarm.Reset(monitorInterval)
	}
	if progressed {
		gap := now.Sub(h.lastProgress)
		if advance > 0 && at.established { // Pages from the store move no watermark until the last.
			h.behind = max(h.behind+gap-(h.excused-h.excusedBefore)-advance-advance/forgiveness, 0)
		}
		h.gaps, h.lastProgress, h.excusedBefore = [2]time.Duration{h.gaps[1], gap}, now, h.excused
	}
	switch {
	case lostNode:
		h.warnLocked()
	case progressed && !at.watched() && !h.warned && h.behind < h.patienceLocked():
		h.alarm.Reset(h.patienceLocked() - h.behind)
	}
	return h.behind < trailsAfter
}

// stalledLocked returns how much later than at its best the leg is.
func (h *legHealth) stalledLocked() time.Duration { return h.behind + time.Since(h.lastProgress) }

// patienceLocked returns when a stall begins. A leg of a few shards advances once in
// a resolved interval, and would otherwise probe its pullers for half of each.
func (h *legHealth) patienceLocked() time.Duration {
	return max(stallAfter, min(h.gaps[0], h.gaps[1], maxUsualGap)*9/8)
}

func (h *legHealth) read() place {
	h.mu.Lock()
	defer h.mu.Unlock()
	at := h.place
	at.behind = h.behind
	at.lastProgress, at.stalled, at.clock = h.lastProgress, h.stalledLocked() >= h.patienceLocked(), h.receivedAt.Add(-h.excused)
	if !h.delivering {
		at.clock = time.Now().Add(-h.excused)
		at.unserved = h.lastHeard.Equal(h.opened) && (h.ended || time.Since(h.opened) > goneAfter+at.probeRest)
		at.silent, at.suspected = h.watch.Silence(h.lastHeard, at.lostAfter), h.watch.Suspected()
	}
	return at
}

// check says what the monitor is to do, and sets the alarm for its next look.
func (h *legHealth) check() (lost, probe bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	lostAfter := h.place.lostAfter
	silent, stalled, sinceProbe, patience := h.watch.Silence(h.lastHeard, lostAfter), h.stalledLocked(), time.Since(h.probed), h.patienceLocked()
	keptFor := min(h.place.probeRest, maxCrowdsPause)
	if h.lastHeard.Equal(h.opened) { // On a crowded puller it waits to be let in, and opening another would add to the crowd.
		lostAfter, keptFor = lostAfter+h.place.probeRest, 0
	}
	untilDue := lostAfter - silent
	if untilDue < 0 {
		untilDue += keptFor
	}
	h.alarm.Reset(max(monitorInterval, patience-stalled, min(h.place.probeRest-sinceProbe, untilDue)))
	switch {
	case h.delivering && time.Since(h.lastHeard) > monitorInterval: // a wait for the consumer is not held against the leg
		h.alarm.Stop()
		h.blocked = true
	case silent > lostAfter+keptFor:
		return true, false
	case silent > lostAfter && sinceProbe > silent-lostAfter: // It may move, but to reopen it here would add to the crowd.
		h.probed = time.Now()
		return false, true
	case sinceProbe < h.place.probeRest:
	case h.warned, stalled >= patience && sinceProbe > min(stalled/8, maxProbeGap) || h.place.watched() && sinceProbe >= stallAfter:
		h.probed, h.warned = time.Now(), false
		return false, true
	}
	return false, false
}
