package admin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// HeldAfter is the lag from which a status names its slowest shard. A puller
// then reports that shard even if it was asked for none.
const HeldAfter = 2 * time.Second

// stalledAfter is the consumer delay from which a status blames the consumer.
const stalledAfter = 30 * time.Second

// observation is one subscription as the catalog and the pullers see it.
type observation struct {
	sub      *catalog.Subscription
	progress catalog.Progress
	now      uint64
	members  []member
	// ackWait is how long acknowledgements may queue through no fault of their consumers.
	ackWait time.Duration
	// flushInterval is how long its sink, if it has one, means to keep rows before it acknowledges them.
	flushInterval time.Duration
	// etcdError is set while this puller, or one that serves it, can store no position. Its consumers then cannot be judged.
	etcdError string
	// etcdDelay is the longest that any puller reports.
	etcdDelay time.Duration
	// legs is by part.
	legs [][]*peerv1.LegReport
	// consumerWait is how long the snapshot has waited for a consumer on any one leg, in seconds.
	consumerWait float64
	// silent is the pullers that own some of its keys and did not answer, and unseen is all that they own.
	silent []string
	unseen keys.Set
	// overCapacity says what its pullers' live work has run out of.
	overCapacity string
	// slow names those that are slower than the others.
	slow []string
	// resolved takes each slice at its fresher copy. It is 0 if some slice has no figure, since the minimum of the others would flatter.
	resolved uint64
	shards   *fairfeedv1.ShardCounts
	slowest  []*fairfeedv1.ShardStatus
	// turnWaits is what keeps new consumers from their turns, by part.
	turnWaits map[int]string
}

func observe(sub *catalog.Subscription, progress catalog.Progress, in *inspection) *observation {
	o := &observation{
		sub: sub, progress: progress, now: in.now, members: in.members,
		legs: make([][]*peerv1.LegReport, len(sub.Parts)), shards: &fairfeedv1.ShardCounts{}, turnWaits: map[int]string{},
	}
	var resolved keys.Timeline
	var exhausted []string
	var relays []*peerv1.RelayReport
	var schemaLegs []*peerv1.LegReport
	for _, m := range in.members {
		report := m.subscriptions[sub.Name]
		owner := overlap(m.owned, sub.Ranges)
		for _, slice := range report.GetResolved() {
			resolved.Raise(keys.FromProto(slice.Slice), slice.Ts)
		}
		if owner && m.err != nil {
			o.silent, o.unseen = append(o.silent, m.Address), o.unseen.Union(m.owned)
		}
		if owner || len(report.GetLegs()) > 0 {
			exhausted = append(exhausted, m.exhausted())
		}
		if cause := m.report.GetPuller().GetSlow(); cause != "" && len(report.GetLegs())+len(report.GetRelays()) > 0 {
			o.slow = append(o.slow, fmt.Sprintf("puller %s is slower than the others: %s", m.Address, cause))
		}
		if owner || len(report.GetLegs())+len(report.GetRelays()) > 0 {
			o.etcdError = cmp.Or(o.etcdError, m.etcdError())
		}
		o.etcdDelay = max(o.etcdDelay, admission.Seconds(m.report.GetPuller().GetEtcdDelaySeconds()))
		relays, schemaLegs = append(relays, report.GetRelays()...), append(schemaLegs, report.GetSchemaLegs()...)
		counts := report.GetShards()
		o.shards.Total += counts.GetTotal()
		o.shards.Live += counts.GetLive()
		o.shards.Queued += counts.GetQueued()
		o.shards.CatchingUp += counts.GetCatchingUp()
		o.shards.Retrying += counts.GetRetrying()
		for _, shard := range report.GetSlowestShards() {
			shard.Puller = m.Address
			o.slowest = append(o.slowest, shard)
		}
		for _, leg := range report.GetLegs() {
			o.consumerWait = max(o.consumerWait, leg.SecondsWaitingForConsumer)
			if int(leg.Part) < len(o.legs) {
				o.legs[leg.Part] = append(o.legs[leg.Part], leg)
			}
		}
	}
	o.overCapacity = phrase(overCapacityIntroduction, exhausted)
	o.blameRelays(relays)
	o.blameSchemas(schemaLegs)
	// A silent puller has got at least as far as the consumers have acknowledged.
	for _, span := range o.unseen {
		resolved.Raise(span, progress.Slowest().TS)
	}
	o.resolved = resolved.Min(sub.Ranges)
	slices.SortStableFunc(o.slowest, func(a, b *fairfeedv1.ShardStatus) int { return cmp.Compare(a.ResolvedTs, b.ResolvedTs) })
	return o
}

func (m member) etcdError() string {
	if failure := m.report.GetPuller().GetEtcdError(); failure != "" {
		return fmt.Sprintf("%s, says puller %s", failure, m.Address)
	}
	return ""
}

// blameRelays corrects the legs of the streams that wait at a gateway, which take that for a slow consumer or do not notice.
func (o *observation) blameRelays(relays []*peerv1.RelayReport) {
	for _, relay := range relays {
		if int(relay.Part) >= len(o.legs) {
			continue
		}
		if relay.AwaitsTurn {
			o.turnWaits[int(relay.Part)], relay = relay.WaitingFor, &peerv1.RelayReport{Part: relay.Part}
		}
		for _, leg := range o.legs[relay.Part] {
			leg.WaitingFor, leg.HeldBack, leg.ConsumerKeepsUp, leg.SecondsBlocked = relay.WaitingFor, relay.HeldBack, true, 0
		}
	}
}

// blameSchemas corrects the legs that are well ahead of their leg of schemas. Their stream holds back what they count as sent.
func (o *observation) blameSchemas(schemaLegs []*peerv1.LegReport) {
	for _, schemas := range schemaLegs {
		if int(schemas.Part) >= len(o.legs) {
			continue
		}
		waitingFor := "TiDB's definitions of its tables, which wait for " + schemas.WaitingFor
		for _, leg := range o.legs[schemas.Part] {
			if tso.Sub(leg.SentTs, schemas.SentTs) > HeldAfter {
				leg.SentTs, leg.WaitingFor = schemas.SentTs, waitingFor
			}
		}
		if tso.Sub(o.now, schemas.SentTs) > HeldAfter && schemas.WaitingFor != "" {
			o.standIn(int(schemas.Part), waitingFor)
		}
	}
}

// standIn reports for the legs that a stream has given up while it waits. They count as far as the part has acknowledged.
func (o *observation) standIn(part int, waitingFor string) {
	acked, phase := o.progress[part], peerv1.LegReport_LOG
	if len(acked.Owed) > 0 {
		phase = peerv1.LegReport_SNAPSHOT
	}
	for _, span := range o.withoutLeg(part).Subtract(o.unseen) {
		if o.sub.Parts[part].Ranges.Overlaps(span) {
			o.legs[part] = append(o.legs[part], &peerv1.LegReport{Span: span.Proto(), Phase: phase, SentTs: acked.TS, WaitingFor: waitingFor, ConsumerKeepsUp: true})
		}
	}
}

// status leaves out the key ranges.
func (s *Service) status(standing catalog.Standing, in *inspection, slowest uint32) *fairfeedv1.Subscription {
	sub := standing.Subscription
	if len(sub.Tables) > 0 {
		sub = s.cfg.Tables.Narrow(sub)
	}
	o := observe(sub, standing.Progress, in)
	o.ackWait, o.etcdError = s.cfg.Catalog.AckWait(), cmp.Or(s.cfg.Catalog.EtcdError(), o.etcdError)
	if uri, _ := sub.Sink(); uri != "" {
		o.flushInterval = s.cfg.Sinks.FlushInterval(uri)
	}
	out := &fairfeedv1.Subscription{
		TableCount: s.tableCount(sub), IfEpoch: new(sub.NamedEpoch()), IfRevision: new(sub.SettingsRevision()),
		Spec: sub.Options(), CreateTime: timestamppb.New(sub.CreateTime), StartTs: sub.StartTS, Generation: sub.Generation, Edition: sub.Edition,
		ResolvedTs: o.resolved, WatermarkTs: o.watermark(), CheckpointTs: o.progress.Slowest().TS,
		Shards: o.shards, SlowestShards: o.slowest[:min(len(o.slowest), int(slowest))], SilentPullers: o.silent, EtcdError: o.etcdError,
	}
	if o.shards.Total > 0 && len(o.silent) == 0 {
		out.Protection = in.protectionOf(sub.Name, s.scanCap())
	}
	if until, kept := s.cfg.Catalog.Hold(sub, o.now); kept {
		out.HoldExpireTime = timestamppb.New(until)
	}
	out.CollectorLifetimeSeconds = s.cfg.Catalog.CollectorLifetime().Seconds()
	// The reports may be a moment newer than the clock, and no lag is negative.
	out.NowTs = max(o.now, out.ResolvedTs, out.WatermarkTs, out.CheckpointTs)
	for i, progress := range o.progress {
		delay := o.consumerDelay(i)
		out.Parts = append(out.Parts, &fairfeedv1.Part{
			CheckpointTs: progress.TS, Connected: len(o.legs[i]) > 0, ConsumerDelaySeconds: delay.Seconds(), Stalled: delay > stalledAfter,
		})
	}
	var scanReason string
	out.Scan, scanReason = s.scanStatus(o)
	switch withheld, isHeld := s.cfg.Catalog.Owner.Withheld(sub); {
	case isHeld:
		out.State, out.StateReason = fairfeedv1.Subscription_HELD, withheld
	case sub.Failure != "":
		out.State, out.StateReason = fairfeedv1.Subscription_FAILED, sub.Failure
	case sub.Paused:
		out.State, out.StateReason = fairfeedv1.Subscription_PAUSED, "paused; waiting to be resumed"
	case sub.CheckCopyIsKnown() != nil:
		out.State, out.StateReason = o.activeState(out.Scan), status.Convert(sub.CheckCopyIsKnown()).Message()
	case o.etcdError != "":
		out.State, out.StateReason = o.activeState(out.Scan), "waiting for etcd, without which no position is stored and no stream lasts: "+o.etcdError
	case withheld != "":
		out.State, out.StateReason = o.activeState(out.Scan), withheld
	case out.Scan == nil:
		out.State, out.StateReason = o.activeState(out.Scan), o.runningReason()
	case o.unread():
		out.State, out.StateReason = o.activeState(out.Scan), scanReason
	default:
		out.State, out.StateReason = o.activeState(out.Scan), join(o.consumerReason(), scanReason, o.changesReason())
	}
	s.addSinkStatus(out, sub)
	warnOfExpiry(out)
	s.addNarrowing(out, standing)
	s.addImports(out, standing.Subscription)
	out.OverCapacity, out.StateReason = o.overCapacity, join(out.StateReason, o.overCapacity, join(o.slow...))
	if len(o.silent) > 0 {
		out.StateReason = join(out.StateReason, fmt.Sprintf(
			"no answer from puller %s, so its shards and streams are not counted, and its keys count as far as they are acknowledged", monitor.Some(o.silent)))
	}
	if in.placementErr != nil {
		out.StateReason = join(out.StateReason, "no answer from "+catalog.Placement)
	}
	out.StateReason = join(lackSummary(out), out.StateReason)
	return out
}

// activeState is the state of a subscription that is neither paused nor failed.
func (o *observation) activeState(scan *fairfeedv1.ScanStatus) fairfeedv1.Subscription_State {
	switch {
	case scan == nil:
		return fairfeedv1.Subscription_RUNNING
	case o.unread():
		return fairfeedv1.Subscription_PENDING
	}
	return fairfeedv1.Subscription_SCANNING
}

func (o *observation) connected() bool {
	return slices.ContainsFunc(o.legs, func(legs []*peerv1.LegReport) bool { return len(legs) > 0 })
}

// unread reports whether the subscription surely has no consumer. One might be reading from a silent puller.
func (o *observation) unread() bool { return !o.connected() && len(o.silent) == 0 }

// watermark returns how far every open stream has been sent, or 0 if one has no watermark or there are none.
func (o *observation) watermark() uint64 {
	if !o.connected() {
		return 0
	}
	lowest := uint64(math.MaxUint64)
	for part, legs := range o.legs {
		if len(legs) > 0 {
			lowest = min(lowest, o.partWatermark(part))
		}
	}
	return lowest
}

// partWatermark is 0 unless all of the part's keys are past their snapshot. Those with no leg count as far as they are acknowledged.
func (o *observation) partWatermark(part int) uint64 {
	lowest, ranges := uint64(math.MaxUint64), o.sub.Parts[part].Ranges
	for _, leg := range o.legs[part] {
		if leg.Phase == peerv1.LegReport_SNAPSHOT {
			return 0
		}
		lowest = min(lowest, leg.SentTs)
	}
	withoutLeg, acked := o.withoutLeg(part), o.progress[part]
	switch {
	case !overlap(withoutLeg, ranges):
		return lowest
	case len(acked.Owed) > 0:
		return 0
	}
	return min(lowest, acked.TS)
}

// unreached reports whether a part that has a consumer lacks a leg at some puller that answers.
func (o *observation) unreached() bool {
	for part, legs := range o.legs {
		if len(legs) > 0 && overlap(o.withoutLeg(part).Subtract(o.unseen), o.sub.Parts[part].Ranges) {
			return true
		}
	}
	return false
}

// withoutLeg returns the keys for which no puller reports a leg of part.
func (o *observation) withoutLeg(part int) keys.Set {
	var spans []keys.Range
	for _, leg := range o.legs[part] {
		spans = append(spans, keys.FromProto(leg.Span))
	}
	return keys.Set{keys.Everything}.Subtract(keys.NewSet(spans...))
}

// consumerDelay returns how long a part's consumer has left what was sent unread or unacknowledged.
// A stuck consumer shows in its acknowledgements first: buffers on the way take minutes of a quiet stream.
func (o *observation) consumerDelay(part int) time.Duration {
	if o.sub.Paused || o.etcdError != "" {
		return 0
	}
	delay := max(o.unacknowledged(part)-o.flushInterval, 0)
	for _, leg := range o.legs[part] {
		delay = max(delay, admission.Seconds(leg.SecondsBlocked))
	}
	return delay
}

// unacknowledged returns how much more of its stream a part could have acknowledged.
// That is nothing before its turn, or while some of its keys have no leg, however far the others have come.
func (o *observation) unacknowledged(part int) time.Duration {
	if len(o.legs[part]) == 0 || o.turnWaits[part] != "" || overlap(o.withoutLeg(part), o.sub.Parts[part].Ranges) {
		return 0
	}
	delay := time.Duration(math.MaxInt64)
	for _, leg := range o.legs[part] {
		delay = min(delay, tso.Sub(leg.SentTs, o.progress[part].TS)-admission.Seconds(leg.SecondsGained)-o.ackWait)
	}
	return max(delay, 0)
}

func bySent(a, b *peerv1.LegReport) int { return cmp.Compare(a.SentTs, b.SentTs) }
