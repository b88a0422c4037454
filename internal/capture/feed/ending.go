package feed

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/locks"
)

// ending is why the feed ends a registration by its own choice, or all of a node's.
type ending int

const (
	keep ending = iota

	// These end the node's stream.
	endBacklog
	endUnresolved
	endFailedOver

	endToTestNode
	endLongCatchUp
	endShedCatchUp
	endStalledCatchUp
	endSilent
	endMissedRound
	endHeldByTransaction
	endHeldByGroup
	endStaleLock
)

// What the feed observes, for reasonToEnd. A shard is barred while it may not be registered again: see barredFor.
type (
	// queuedAtNode has this puller's share of what all may have queued.
	queuedAtNode struct{ bytes, share float64 }
	nodeSilence  struct {
		unresolvedTicks, patience int
		up                        bool
	}
	// departure is one more of a node's shards found under another leader, with needed more to go for a failover.
	departure struct {
		needed int
		down   bool
	}
	growingCatchUp struct {
		bytes              int
		knownLong, crowded bool
	}
	// shedCatchUp drops all that it brings, of changes that are up to age old.
	shedCatchUp struct {
		lasted, age time.Duration
		skipped     bool
	}
	quietCatchUpFor struct{ quiet, patience time.Duration }
	// unheardShard has been left out of silentRounds rounds that were made after it went live.
	unheardShard struct{ barred bool }
	// passedShard has recovered, and a round has left it out. A new registration would resolve it to gainTS.
	passedShard struct {
		gainTS, worthTS uint64
		barred          bool
	}
	// heldShard is listed in its node's rounds, and behind.
	heldShard struct {
		lockAge, registeredFor                 time.Duration
		shared, groupFits, slowCommits, barred bool
		// heldUpTicks is how long only other shards of its group have held it.
		heldUpTicks, roundTicks int
	}
	// lockless is a shard in which a scan has found no lock that is old enough to hold it.
	lockless struct{ stillHeld, roundSince bool }
)

// reasonToEnd holds every rule by which the feed ends registrations. It takes no lock and reads no clock.
func reasonToEnd[T queuedAtNode | nodeSilence | departure | growingCatchUp | shedCatchUp | quietCatchUpFor | unheardShard | passedShard | heldShard | lockless](observed T) ending {
	switch o := any(observed).(type) {
	case queuedAtNode:
		return endBacklog.when(o.bytes > min(o.share*maxBacklogBytes, maxOwnBacklogBytes))
	case nodeSilence:
		if o.unresolvedTicks > max(unresolvedTicks, o.patience) {
			return endUnresolved
		}
		return endToTestNode.when(o.up && o.unresolvedTicks > o.patience)
	case departure:
		return endFailedOver.when(o.needed == 0 && !o.down)
	case growingCatchUp:
		return endLongCatchUp.when(o.bytes > longCatchUpBytes && o.crowded && !o.knownLong)
	case shedCatchUp:
		// Nobody can read those changes as history before it has ended, and a hot shard would have twice as many by then.
		return endShedCatchUp.when(o.lasted > time.Second/2 && o.age > o.lasted+time.Second && !o.skipped)
	case quietCatchUpFor:
		return endStalledCatchUp.when(o.quiet > o.patience)
	case unheardShard:
		return endSilent.when(!o.barred)
	case passedShard:
		// A shard that could not advance by it is left alone, or it would be registered again before every round.
		return endMissedRound.when(o.gainTS > o.worthTS && !o.barred)
	case lockless:
		return endStaleLock.when(o.stillHeld && o.roundSince)
	case heldShard:
		switch {
		case o.lockAge >= regroupAfter:
			mustLeave := o.shared && o.registeredFor >= leaveAfter && o.lockAge > locks.Lifetime+regroupAfter/2
			return endHeldByTransaction.when(!o.groupFits && (!o.barred || mustLeave))
		case o.shared:
			return endHeldByTransaction.when(o.slowCommits)
		default:
			return endHeldByGroup.when(!o.barred && o.heldUpTicks > max(o.roundTicks, 0))
		}
	}
	return keep
}

func (e ending) when(holds bool) ending {
	if holds {
		return e
	}
	return keep
}
