package feed

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// pulse tracks the rounds and the silences of a node's stream, by which the watchdog judges it.
type pulse struct {
	// round counts resolved intervals without a clock: one has passed when a shard is listed again.
	round uint16
	// highRound is the round in which highTS last rose, and timedRound that in which its transit was last timed.
	highRound, timedRound uint16
	// timed says that the node's transit time was measured recently enough to use.
	timed bool
	// disconnected says that the node's reads have been ended in its present silence.
	disconnected bool
	// roundTicks is the longest recent round; ticksInRound is the current one so far.
	roundTicks, ticksInRound int
	// lateTicks is Feed.medianDelay in ticks.
	lateTicks int
	// quietTicks counts the ticks since any message, and unresolvedTicks those since a resolved timestamp.
	quietTicks, unresolvedTicks int
	highTS                      uint64
	heardAt                     time.Time
	current, last               roundSummary
}

type roundSummary struct {
	listed int
	// began is the stream's time at its first listing.
	lowTS, began uint64
}

// lagging reports whether the round listed a shard that was already well behind.
func (r roundSummary) lagging() bool { return tso.Sub(r.began, r.lowTS) >= regroupAfter/2 }

// newPulse assumes TiKV's default interval until one is measured.
func newPulse() pulse { return pulse{roundTicks: ticksPerSecond} }

// heard notes a resolved timestamp, and reports whether it is the highest so far.
func (p *pulse) heard(ts uint64) bool {
	p.unresolvedTicks, p.heardAt = 0, time.Now()
	if ts <= p.highTS {
		return false
	}
	p.highTS, p.highRound = ts, p.round
	return true
}

// stopped reports whether rounds keep coming with no higher timestamp, as when locks hold every group. A stream that is only late still advances.
func (p *pulse) stopped() bool { return p.round-p.highRound > 2 }

// list notes that a round has listed m at ts. A shard's second listing begins the next round.
func (p *pulse) list(m *member, ts, now uint64) {
	if m.round == p.round {
		p.round++
		p.roundTicks, p.ticksInRound = max(min(p.ticksInRound, 2*p.roundTicks+1), p.roundTicks-1, 1), 0
		p.last, p.current = p.current, roundSummary{lowTS: ts, began: now}
	}
	m.round = p.round
	p.current.listed++
	p.current.lowTS = min(p.current.lowTS, ts)
}

// suspect reports whether a sweep could find anything: a shard went unlisted, or is far behind.
// Age alone says nothing, since at TiKV's default interval the last round is always a second old.
func (p *pulse) suspect(shards int, now uint64) bool {
	return p.last.listed != shards || tso.Sub(now, p.last.lowTS) >= regroupAfter && (p.last.lagging() || p.current.lagging())
}

// tick counts a tick of silence. The arguments say whether any messages, and any rounds, are expected at present.
func (p *pulse) tick(messages, rounds bool) {
	p.quietTicks++
	p.unresolvedTicks++
	p.ticksInRound++
	if !messages {
		p.quietTicks = 0
	}
	if !rounds {
		p.unresolvedTicks, p.ticksInRound = 0, 0
	}
}

// missedRound reports whether a round is overdue, whatever the reason.
func (p *pulse) missedRound() bool {
	return time.Since(p.heardAt) > time.Duration(p.roundTicks+2)*tickInterval
}

func (p *pulse) silent() bool { return max(p.quietTicks, p.unresolvedTicks) > p.patience() }

// patience is how many ticks a sound stream may be silent for. It grows when every node is heard late, since the puller is then the cause.
func (p *pulse) patience() int { return max(silentRounds*(p.roundTicks+p.lateTicks), ticksPerSecond) }
