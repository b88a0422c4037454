package admin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// scanProgress sums the acknowledged positions and the open legs of a snapshot.
type scanProgress struct {
	// heldBack covers the keys that are neither acknowledged nor queued by a leg.
	heldBack keys.Set
	// legs is those in the SNAPSHOT phase.
	legs             []*peerv1.LegReport
	queued, scanning uint64
	// rows came from sampled shards, on the legs still open.
	rows, sampled uint64
}

func (o *observation) scanProgress() scanProgress {
	var p scanProgress
	for i, legs := range o.legs {
		owed := o.progress[i].Owed
		if len(owed) == 0 {
			continue
		}
		var released []keys.Range
		for _, leg := range legs {
			released = append(released, releasedSpan(leg))
			p.rows += leg.SnapshotRows
			p.sampled += leg.ShardsDone
			if leg.Phase == peerv1.LegReport_SNAPSHOT {
				p.legs = append(p.legs, leg)
				p.queued += leg.ShardsQueued
				p.scanning += leg.ShardsScanning
			}
		}
		for _, span := range owed.Subtract(keys.NewSet(released...)) {
			if o.sub.Parts[i].Ranges.Overlaps(span) {
				p.heldBack = append(p.heldBack, span)
			}
		}
	}
	p.heldBack = keys.NewSet(p.heldBack...)
	return p
}

// releasedSpan returns the keys that leg has queued or read.
func releasedSpan(leg *peerv1.LegReport) keys.Range {
	span := keys.FromProto(leg.Span)
	// An empty next_key is the first key of all, or an unbounded end once the leg has begun.
	begun := leg.ShardsDone+leg.ShardsQueued+leg.ShardsScanning > 0
	if leg.Phase == peerv1.LegReport_SNAPSHOT && (len(leg.NextKey) > 0 || !begun) {
		span.End = min(span.End, string(leg.NextKey))
	}
	return span
}

// scanStatus describes the snapshot and what it waits for. It returns nil once that is finished.
func (s *Service) scanStatus(o *observation) (*fairfeedv1.ScanStatus, string) {
	p := o.scanProgress()
	if len(p.heldBack) == 0 && len(p.legs) == 0 {
		return nil, ""
	}
	census := o.sub.Census
	// A census is coarse, and may see no shard in a short span.
	held := max(census.Count(p.heldBack), min(uint64(len(p.heldBack)), 1))
	left := held + p.queued + p.scanning
	total := max(census.Shards, p.queued+p.scanning, 1)
	left = min(left, total)
	elapsed := max(tso.Time(o.now).Sub(o.sub.StartTime), 0)
	consumerWait := min(o.sub.FirstConsumerWait()+admission.Seconds(o.consumerWait), elapsed)
	var spent time.Duration
	switch {
	case o.connected():
		spent = elapsed - consumerWait
	case left == total:
		consumerWait = elapsed
	}
	scan := &fairfeedv1.ScanStatus{
		ShardsTotal: total, ShardsDone: total - left, ShardsQueued: p.queued, ShardsScanning: p.scanning, Rows: p.rows,
		SecondsSinceAccepted: elapsed.Seconds(), SecondsWaitingForConsumer: consumerWait.Seconds(),
	}
	forecast := s.forecast(o.sub.Name, census, left, spent)
	scan.SecondsLeftEstimate = forecast.Left.Seconds()
	if own, reason := p.ownLimit(o.sub.ScanRowsPerSecond, left); own > forecast.Left {
		scan.SecondsLeftEstimate = own.Seconds()
		return scan, reason
	}
	var pacing string
	if forecast.Paced && !o.sub.Paused && o.sub.Failure == "" {
		pacing = fmt.Sprintf("paced, since the store cannot start every shard within ten minutes of acceptance: %s", forecast)
		scan.Pacing = &fairfeedv1.Pacing{Reason: pacing, ShardsHeldBack: min(held, left), HeldBack: p.heldBack.Proto()}
	}
	if !o.connected() {
		return scan, join("waiting for a consumer to read the snapshot", pacing)
	}
	return scan, cmp.Or(pacing, p.reason())
}

// ownLimit returns how long the subscription's own rate limit or consumer,
// whichever is slower, needs for left shards, judging by those read so far.
func (p scanProgress) ownLimit(rowsPerSecond, left uint64) (time.Duration, string) {
	var byRate, consumerPace float64
	if rowsPerSecond > 0 && p.sampled > 0 {
		byRate = float64(p.rows) / float64(p.sampled) * float64(left) / float64(rowsPerSecond)
	}
	for _, leg := range p.legs {
		if leg.ConsumerKeepsUp || leg.SecondsWaitingForConsumer < 1 {
			consumerPace = math.Inf(1)
			break
		}
		consumerPace += float64(max(leg.ShardsDone, 1)) / leg.SecondsWaitingForConsumer
	}
	if consumerPace > 0 && float64(left)/consumerPace > byRate {
		return admission.Seconds(float64(left) / consumerPace), "waiting for its consumer, which reads more slowly than the store can scan"
	}
	return admission.Seconds(byRate), fmt.Sprintf("waiting for its own rate limit of %d rows a second", rowsPerSecond)
}

// reason says what a scan that is on time waits for.
func (p scanProgress) reason() string {
	if i := slices.IndexFunc(p.legs, func(leg *peerv1.LegReport) bool { return leg.WaitingFor != "" }); i >= 0 {
		return waitingFor(p.legs[i].WaitingFor)
	}
	return fmt.Sprintf("waiting for the store: %d shards are being scanned, and %d are queued for a scan slot", p.scanning, p.queued)
}
