package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// runningReason says what a subscription that is past its snapshot waits for.
func (o *observation) runningReason() string {
	if reason := join(o.consumerReason(), o.streamReason()); reason != "" || len(o.silent) > 0 {
		return reason
	}
	var unacknowledged time.Duration
	for part := range o.legs {
		unacknowledged = max(unacknowledged, o.unacknowledged(part), o.consumerDelay(part))
	}
	if unacknowledged > monitor.PromisedLag && unacknowledged <= o.flushInterval {
		return fmt.Sprintf("%s, which comes every %s", monitor.AwaitsFlush, o.flushInterval)
	}
	// So short a delay may be the network's, so nobody is blamed for it.
	if unacknowledged > monitor.PromisedLag {
		return fmt.Sprintf("%s of the last %s that were sent", monitor.AwaitsAck, unacknowledged.Round(time.Second))
	}
	watermark := o.watermark()
	if watermark == 0 || o.unreached() {
		return "waiting for its stream to reach the pullers of some of its keys"
	}
	if unsent := tso.Sub(o.resolved, watermark); unsent > HeldAfter {
		return fmt.Sprintf("sending the last %s of changes, which the pullers already have", unsent.Round(time.Second))
	}
	return monitor.AwaitsRound
}

// consumerReason names the parts that have no consumer, or a stalled one.
func (o *observation) consumerReason() string {
	var missing, stalled []int
	var longest time.Duration
	var turnWait string
	for i, legs := range o.legs {
		switch delay := o.consumerDelay(i); {
		case o.turnWaits[i] != "":
			turnWait = o.turnWaits[i]
		case len(legs) == 0 && !overlap(o.unseen, o.sub.Parts[i].Ranges):
			missing = append(missing, i)
		case delay > stalledAfter:
			stalled, longest = append(stalled, i), max(longest, delay)
		}
	}
	reasons := []string{waitingFor(turnWait)}
	if len(missing) > 0 {
		reasons = append(reasons, "waiting for a consumer to connect"+o.someParts(" to", missing))
		if o.etcdDelay > 0 {
			reasons = append(reasons, fmt.Sprintf("each that tries must wait for etcd, which takes %s to answer", o.etcdDelay.Round(time.Second)))
		}
	}
	if uri, _ := o.sub.Sink(); uri != "" && len(stalled) > 0 {
		reasons = append(reasons, fmt.Sprintf("waiting for its sink%s, which is %s late in making the stream durable at its destination",
			o.someParts(" in", stalled), longest.Round(time.Second)))
	} else if len(stalled) > 0 {
		reasons = append(reasons, fmt.Sprintf("waiting for its consumer%s, which is connected but has left %s of the stream unacknowledged",
			o.someParts(" of", stalled), longest.Round(time.Second)))
	}
	return join(reasons...)
}

// someParts lists parts after a preposition, unless they are all there are.
func (o *observation) someParts(preposition string, parts []int) string {
	if len(parts) == len(o.legs) {
		return ""
	}
	return fmt.Sprintf("%s parts %v", preposition, parts)
}

// streamReason says what holds the watermark where it is, if anything does.
func (o *observation) streamReason() string {
	var shards string
	if c := o.shards; c.Live < c.Total {
		shards = fmt.Sprintf("waiting for %d of %d shards: %d queued for a scan slot, %d catching up, %d retrying",
			c.Total-c.Live, c.Total, c.Queued, c.CatchingUp, c.Retrying)
	}
	shards = join(shards, o.heldShardReason(HeldAfter))
	if !o.connected() {
		return shards
	}
	last := slices.MinFunc(slices.Concat(o.legs...), bySent)
	reason := waitingFor(last.WaitingFor)
	if last.Phase == peerv1.LegReport_HISTORY {
		reason = join("reading old changes from the store", reason)
	}
	return join(reason, shards)
}

// heldShardReason names the slowest shard, if its lag is over so much.
func (o *observation) heldShardReason(lag time.Duration) string {
	if len(o.slowest) == 0 || tso.Sub(o.now, max(o.resolved, o.slowest[0].ResolvedTs)) <= lag {
		return ""
	}
	shard := o.slowest[0]
	return fmt.Sprintf("shard %d on node %d is waiting for %s", shard.ShardId, shard.NodeId, shard.WaitingFor)
}

// changesReason says what holds back the changes that a snapshot needs, if they are late. Rolling pages
// are read as of them, and once all rows are sent a consumer or a sink may be waiting for its first watermark.
func (o *observation) changesReason() string {
	switch watermark := o.watermark(); {
	case watermark != 0 && tso.Sub(o.now, watermark) > monitor.PromisedLag:
		return o.streamReason()
	case o.isRolling():
		return o.heldShardReason(monitor.PromisedLag)
	}
	return ""
}

func waitingFor(what string) string {
	if what == "" {
		return ""
	}
	return "waiting for " + what
}

// join joins the clauses that are not empty.
func join(clauses ...string) string {
	return strings.Join(slices.DeleteFunc(clauses, func(clause string) bool { return clause == "" }), "; ")
}
