package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// scanActivity is what a snapshot's open legs are doing, which is ahead of what is acknowledged.
type scanActivity struct {
	// heldBack covers the keys that are neither acknowledged nor begun by a leg.
	heldBack keys.Set
	// legs is those in the SNAPSHOT phase.
	legs             []*peerv1.LegReport
	queued, scanning uint64
}

func (o *observation) scanActivity() scanActivity {
	var a scanActivity
	for i, legs := range o.legs {
		owed := o.progress[i].Owed
		if len(owed) == 0 {
			continue
		}
		var released []keys.Range
		for _, leg := range legs {
			released = append(released, releasedSpan(leg))
			if leg.Phase == peerv1.LegReport_SNAPSHOT {
				a.legs = append(a.legs, leg)
				a.queued += leg.ShardsQueued
				a.scanning += leg.ShardsScanning
			}
		}
		for _, span := range owed.Subtract(keys.NewSet(released...)) {
			if o.sub.Parts[i].Ranges.Overlaps(span) {
				a.heldBack = append(a.heldBack, span)
			}
		}
	}
	a.heldBack = keys.NewSet(a.heldBack...)
	return a
}

// releasedSpan returns the keys that leg has begun or read.
func releasedSpan(leg *peerv1.LegReport) keys.Range {
	span := keys.FromProto(leg.Span)
	// An empty next_key is the first key of all, or an unbounded end once the leg has begun.
	begun := leg.ShardsDone+leg.ShardsScanning > 0
	if leg.Phase == peerv1.LegReport_SNAPSHOT && (len(leg.NextKey) > 0 || !begun) {
		span.End = min(span.End, string(leg.NextKey))
	}
	return span
}

// isRolling is true too of a scan that began in mid-stream, as after a DDL.
func (o *observation) isRolling() bool {
	for _, part := range o.progress {
		if len(part.Owed) > 0 && part.TS > o.sub.StartTS {
			return true
		}
	}
	return o.sub.Rolling
}

// scanStatus describes the snapshot and what it waits for. It returns nil once that is finished.
func (s *Service) scanStatus(o *observation) (*fairfeedv1.ScanStatus, string) {
	activity, census, acked := o.scanActivity(), o.sub.Census, o.progress.Snapshot()
	// Once it is all sent, only a consumer that acknowledges as it goes is waited for.
	sent := len(activity.heldBack) == 0 && len(activity.legs) == 0
	if sent && (len(acked.Unscanned) == 0 || acked.Rows == 0) && !o.sinkOwesSnapshot() {
		return nil, ""
	}
	progress := census.Progress(acked.Unscanned, acked.Rows)
	began, firstWait := o.sub.ScanBegan(o.progress)
	elapsed := max(tso.Time(o.now).Sub(began), 0)
	consumerWait := min(firstWait+admission.Seconds(o.consumerWait), elapsed)
	var spent time.Duration
	switch {
	case !o.unread():
		spent = elapsed - consumerWait
	case progress.Share == 0:
		consumerWait = elapsed
	}
	scan := &fairfeedv1.ScanStatus{
		Rolling: o.isRolling(), ShareDone: progress.RowShare, Rows: acked.Rows, Bytes: acked.Bytes,
		ShardsTotal: max(census.Shards, 1), ShardsDone: progress.ShardsDone, ShardsQueued: activity.queued, ShardsScanning: activity.scanning,
		SecondsSinceAccepted: elapsed.Seconds(), SecondsWaitingForConsumer: consumerWait.Seconds(),
	}
	scan.SharedWith = activity.sharedWith()
	scan.Underestimated = progress.Underestimated && !sent
	if !scan.Underestimated {
		estimateTotals(scan, census.Total(), progress.Left)
	}
	if sent && o.sinkOwesSnapshot() {
		return scan, "waiting for the sink to make the snapshot durable"
	}

	// A census is coarse, and may see no shard in a short span.
	held := max(census.Count(activity.heldBack), min(uint64(len(activity.heldBack)), 1))
	// The legs know better than the acknowledgements of a consumer that seldom sends any.
	left := min(progress.Left.Shards, float64(held+max(activity.queued+activity.scanning, 1)))
	plan := s.scanPlan(s.cfg.Catalog.TicketLeft(o.sub), census, left, spent)
	plan.Leaders = o.unscannedByNode(acked.Unscanned)
	forecast := plan.Forecast()
	if !o.sub.Paused && o.sub.Failure == "" && !sent {
		scan.Behind = forecast.Behind
	}
	byPast := leftAtPastPace(elapsed-firstWait, progress.Share)
	limit := o.tightestLimit(activity, progress, elapsed, byPast)
	if !scan.Underestimated {
		// The store has no known cost until a whole shard has been read.
		scan.SecondsLeftEstimate = cmp.Or(max(forecast.Left, limit.left), byPast).Seconds()
	}
	if !scan.Rolling && progress.Share == 0 {
		scan.Advice = cmp.Or(o.crowdedLinkAdvice(), plan.RollingAdvice(max(forecast.Left, limit.left)))
	}

	var pacing string
	switch {
	case o.sub.Paused || o.sub.Failure != "":
	case limit.own && (limit.left > forecast.Left || limit.left == 0 || sent):
		if o.connected() {
			o.setLimit(scan, cmp.Or(limit.kind, activity.limit(len(forecast.Behind) > 0)))
			return scan, limit.reason
		}
	case forecast.Paced && len(forecast.Behind) > 0:
		pacing = fmt.Sprintf("paced, since it is queued behind %s, and cannot start every shard within ten minutes of acceptance: %s", snapshotsOf(forecast.Behind), forecast)
	case forecast.Paced:
		pacing = fmt.Sprintf("paced, since the store cannot start every shard within ten minutes of acceptance: %s", forecast)
	case !limit.own && limit.reason != "" && spent+limit.left > admission.StartWithin:
		pacing = "paced, since the pullers cannot take every shard within ten minutes of acceptance: " + limit.reason
	}
	if pacing != "" {
		scan.Pacing = &fairfeedv1.Pacing{Reason: pacing, ShardsHeldBack: min(held, scan.ShardsTotal), HeldBack: activity.heldBack.Proto()}
	}
	if o.unread() {
		return scan, join("waiting for a consumer to read the snapshot", pacing)
	}
	if !o.connected() {
		return scan, pacing // Only a silent puller could say more.
	}
	o.setLimit(scan, activity.limit(len(forecast.Behind) > 0))
	if scan.Limit == fairfeedv1.ScanStatus_OTHER_SNAPSHOTS {
		return scan, cmp.Or(pacing, "waiting for scan slots, behind "+snapshotsOf(forecast.Behind))
	}
	return scan, cmp.Or(pacing, activity.reason())
}

// unscannedByNode returns nil unless every puller that owns some of the unscanned keys has counted their leaders.
func (o *observation) unscannedByNode(unscanned keys.Set) map[uint64]uint64 {
	unscanned, sum := unscanned.Intersect(o.sub.Ranges), map[uint64]uint64{}
	for _, m := range o.members {
		counted := m.subscriptions[o.sub.Name].GetUnscannedByNode()
		if len(counted) == 0 && overlap(m.owned, unscanned) {
			return nil
		}
		for node, shards := range counted {
			sum[node] += shards
		}
	}
	return sum
}

// warnOfExpiry is for an exact snapshot that has become too slow for its hold since it was admitted.
func warnOfExpiry(sub *fairfeedv1.Subscription) {
	if sub.Scan == nil || sub.Scan.Rolling || sub.HoldExpireTime == nil {
		return
	}
	needs, has := admission.Seconds(sub.Scan.SecondsLeftEstimate), sub.HoldExpireTime.AsTime().Sub(tso.Time(sub.NowTs))
	if needs > has {
		sub.StateReason = join(sub.StateReason, fmt.Sprintf("its exact snapshot needs about %s more, and will fail, since its history is held for %s (--hold-ttl): "+
			"raise any scan rate, or seek with a rolling snapshot", needs.Round(time.Second), has.Round(time.Second)))
	}
}

// leftAtPastPace returns how much longer a snapshot needs that has been open for so long, or 0 if it is too soon to say.
func leftAtPastPace(open time.Duration, share float64) time.Duration {
	// An acknowledgement is about this old. Early in a scan, taking it for the present would add many times that.
	const ackAge = time.Second
	if share == 0 || open <= ackAge {
		return 0
	}
	return max(admission.Seconds((open-ackAge).Seconds()/share)-open, ackAge)
}

// estimateTotals adds what is left to what is done.
func estimateTotals(scan *fairfeedv1.ScanStatus, total, left admission.Amount) {
	if total.Rows == 0 {
		return
	}
	scan.RowsEstimate = scan.Rows + uint64(max(left.Rows, 1))
	// The store gives small shards no size in bytes, so the rows so far say how much of that they hide.
	hidden := left.Shards * admission.UnsizedBytes
	switch {
	case scan.Rows > 0:
		byRows := left.Rows * float64(scan.Bytes) / float64(scan.Rows)
		scan.BytesEstimate = scan.Bytes + uint64(max(min(byRows, left.Bytes+hidden), left.Bytes, 0))
	case left.Bytes > hidden:
		scan.BytesEstimate = uint64(left.Bytes)
	}
}

// scanLimit is something other than the store that bounds a snapshot's speed.
type scanLimit struct {
	// left is 0 if it is unknown.
	left   time.Duration
	reason string
	// own says that the limit is the subscription's: its rate or its consumer.
	own  bool
	kind fairfeedv1.ScanStatus_Limit
}

// tightestLimit weighs the rate limit against what the snapshot's pace so far
// leaves. Only its past tells what a slow consumer, or a puller with no room, will allow.
func (o *observation) tightestLimit(activity scanActivity, progress admission.Progress, elapsed, byPast time.Duration) scanLimit {
	var byRate time.Duration
	rate := o.sub.ScanRowsPerSecond
	if rate > 0 {
		byRate = admission.Seconds(progress.Left.Rows / float64(rate))
	}
	keepsUp := func(leg *peerv1.LegReport) bool { return leg.ConsumerKeepsUp || leg.SecondsWaitingForConsumer < 1 }
	heldBack := slices.IndexFunc(activity.legs, (*peerv1.LegReport).GetHeldBack)
	switch {
	case len(activity.legs) == 0 && len(activity.heldBack) == 0:
		return scanLimit{byPast, "waiting for its consumer to acknowledge the last of the snapshot", true, fairfeedv1.ScanStatus_LIMIT_UNSPECIFIED}
	case len(activity.legs) > 0 && !slices.ContainsFunc(activity.legs, keepsUp):
		return scanLimit{max(byPast, byRate), "waiting for its consumer, which reads more slowly than the store can scan", true, fairfeedv1.ScanStatus_CONSUMER}
	case heldBack >= 0 && byPast > byRate:
		return scanLimit{byPast, waitingFor(activity.legs[heldBack].WaitingFor), false, fairfeedv1.ScanStatus_PULLER_CAPACITY}
	case rate > 0 && activity.obstacle() != "" && elapsed > 2*admission.Seconds(float64(o.progress.Snapshot().Rows)/float64(rate))+monitor.PromisedLag:
		return scanLimit{byRate, activity.obstacle(), true, fairfeedv1.ScanStatus_LIMIT_UNSPECIFIED} // it has come nowhere near its limit, so its legs know better
	case rate > 0:
		return scanLimit{byRate, fmt.Sprintf("waiting for its own rate limit of %d rows a second", rate), true, fairfeedv1.ScanStatus_SCAN_RATE}
	}
	return scanLimit{}
}

// sharedWith names the first few subscriptions with which some leg shares its reads.
func (a scanActivity) sharedWith() (names []string) {
	const most = 20
	for _, leg := range a.legs {
		names = append(names, leg.SharedWith...)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), most)]
}

// obstacle says what some leg waits for, or returns "". One that has no slot says more than those that have taken them all.
func (a scanActivity) obstacle() (what string) {
	for _, leg := range a.legs {
		isCapped := leg.Limit == fairfeedv1.ScanStatus_SCAN_CAP
		switch {
		case leg.WaitingFor == "":
		case what == "" && !isCapped, isCapped && leg.ShardsScanning == 0:
			return waitingFor(leg.WaitingFor)
		case what == "":
			what = waitingFor(leg.WaitingFor)
		}
	}
	return what
}

// reason says what a scan that is on time waits for.
func (a scanActivity) reason() string {
	if obstacle := a.obstacle(); obstacle != "" {
		return obstacle
	}
	if len(a.legs) == 0 {
		return "waiting for its stream to reach the pullers that have the rest of the snapshot"
	}
	return fmt.Sprintf("waiting for the store: %d shards are being scanned, and %d are queued for a scan slot", a.scanning, a.queued)
}
