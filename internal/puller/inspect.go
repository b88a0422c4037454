package puller

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/front/admin"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// maxCountedLeaders bounds the shards that one Inspect visits. The forecasts of further snapshots go by their censuses.
const maxCountedLeaders = 500_000

// inspector answers other pullers' questions about this one.
type inspector struct {
	peerv1.UnimplementedPeerServer
	puller *Puller
}

func (i inspector) Load(_ context.Context, request *peerv1.LoadRequest) (*peerv1.LoadResponse, error) {
	p := i.puller
	var samples []*peerv1.LoadSample
	// A sample's load counts for the slice in which it starts, so none may span two.
	for _, slice := range p.member.View().Layout.Slices {
		if slice.Pullers[0] == p.config.Advertise {
			samples = append(samples, p.feed.Load(keys.Set{keys.FromProto(slice.Range)})...)
		}
	}
	if !request.WithoutReaders {
		countReaders(samples, p.outlines.of(p.tables.All()...))
	}
	return &peerv1.LoadResponse{Samples: samples}, nil
}

// countReaders gives each of the ascending samples the number of subscriptions
// that want its first key. That is right on average, however scattered they are.
func countReaders(samples []*peerv1.LoadSample, subs []*catalog.Subscription) {
	firstFrom := func(key string) int {
		return sort.Search(len(samples), func(i int) bool { return string(samples[i].Start) >= key })
	}
	steps := make([]int, len(samples)+1)
	for _, sub := range subs {
		for _, r := range sub.Ranges {
			steps[firstFrom(r.Start)]++
			steps[firstFrom(r.End)]--
		}
	}
	readers := 0
	for i, sample := range samples {
		readers += steps[i]
		sample.Readers = uint32(readers)
	}
}

func (i inspector) Inspect(ctx context.Context, request *peerv1.InspectRequest) (*peerv1.InspectResponse, error) {
	p := i.puller
	queues, nodes := p.slots.Stats()
	standby := cmp.Or(p.standby.Load(), &standbyState{undecided: true}) // before the counts, which are then no older
	response := &peerv1.InspectResponse{
		Puller: p.status(standby), Queues: queues, RegistrationSeconds: p.slots.RegistrationTime().Seconds(), LayoutVersion: standby.layoutVersion,
		InheritedVersion: p.inherited.Load(),
	}
	response.StandbyPending = standby.undecided || !cluster.Live(response.Puller.StandbyShards)
	followed := p.feed.Nodes(p.config.Advertise)
	response.Nodes = slices.DeleteFunc(append(nodes, followed...), func(node *fairfeedv1.NodeStatus) bool {
		return !request.Nodes && len(node.UnreachableFrom) == 0
	})
	var mayCount int
	if request.ScanCosts {
		response.ScanCosts, mayCount = p.scanCosts(followed), maxCountedLeaders
	}
	view := p.member.View()
	owned := view.Owned(p.config.Advertise)
	listed := slices.DeleteFunc(slices.Clone(view.Layout.Slices), func(s *fairfeedv1.Slice) bool { return !slices.Contains(s.Pullers, p.config.Advertise) })
	response.Slices = p.resolvedSlices(listed)
	var err error
	response.Subscriptions, err = reportEach(ctx, request.Subscriptions, func(name string) *peerv1.SubscriptionReport {
		sub, err := p.catalog.Get(ctx, name)
		if err != nil {
			return nil
		}
		narrowed := p.tables.Narrow(sub)
		report := p.report(p.outlines.of(narrowed)[0], owned, listed, int(request.Slowest))
		if unscanned := p.catalog.Progress(sub).Snapshot().Unscanned; mayCount > 0 && len(unscanned) > 0 {
			report.UnscannedByNode = p.feed.Leaders(unscanned.Intersect(owned).Intersect(narrowed.Ranges))
			mayCount -= int(report.Shards.Total)
		}
		return report
	})
	return response, err
}

// scanCosts adds to the costs of snapshots what else each node does for this puller. A node may have two entries, which add up.
func (p *Puller) scanCosts(followed []*fairfeedv1.NodeStatus) []*peerv1.ScanCost {
	costs := p.backfill.Costs.Report()
	for _, node := range followed {
		costs = append(costs, &peerv1.ScanCost{NodeId: node.Id, ShardsFollowed: node.Registrations, OtherSlots: p.slots.OtherSlots(node.Id)})
	}
	return costs
}

// reportEach leaves out the reports that say nothing. It stops once its caller has gone:
// each report queues for the feed's mutex many times, and on a busy puller they would pile up there.
func reportEach(ctx context.Context, names []string, report func(name string) *peerv1.SubscriptionReport) (reports []*peerv1.SubscriptionReport, _ error) {
	for _, name := range names {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if r := report(name); len(r.GetResolved())+len(r.GetLegs())+len(r.GetRelays()) > 0 {
			reports = append(reports, r)
		}
	}
	return reports, nil
}

// resolvedSlices tells the coordinator whether this puller is ready to own each of them.
func (p *Puller) resolvedSlices(listed []*fairfeedv1.Slice) (resolved []*peerv1.Resolved) {
	knowsTables, subscribed := p.allSubscribed.Load() != nil, p.subscribed.Load()
	if subscribed == nil {
		return nil
	}
	for _, slice := range listed {
		reach := &peerv1.Resolved{Slice: slice.Range, Ts: p.feed.Now()}
		if within := subscribed.Clip(keys.FromProto(slice.Range)); len(within) > 0 {
			reach.Ts, reach.Shards = p.feed.Resolved(within), p.feed.Count(keys.Set{within.Span()})
			if reach.CaughtUpTs = reach.Ts; reach.Ts != 0 && tso.Sub(p.feed.Now(), reach.Ts) > feed.ResolvedSpread {
				reach.CaughtUpTs = p.feed.CaughtUp(within)
			}
		}
		if !knowsTables && !schema.TableKeys.Intersect(keys.FromProto(slice.Range)).Empty() {
			reach.Ts, reach.CaughtUpTs = 0, 0
		}
		resolved = append(resolved, reach)
	}
	return resolved
}

func (p *Puller) status(standby *standbyState) *fairfeedv1.PullerStatus {
	log := p.log.Stats()
	headroom := p.headroom.Report()
	headroom.HeldBack, headroom.HotStandby = p.legs.HeldBack(), p.config.Standby == StandbyAlways
	for _, kind := range []capacity.Kind{capacity.InboundLink, capacity.OutboundLink} {
		// A link that has been full at less than its stated speed has shown what it really carries.
		if link, stated := kind.In(headroom), p.config.LinkSpeed; stated > 0 {
			link.Limit = min(cmp.Or(link.Limit, stated), stated)
		}
	}
	inbound := capacity.InboundLink.In(headroom)
	inbound.LiveUse = max(inbound.LiveUse-standby.bytesPerSecond, 0)
	inUse := p.inUse()
	status := &fairfeedv1.PullerStatus{
		Headroom: headroom, EtcdError: p.catalog.EtcdError(), EtcdDelaySeconds: p.consumers.leases.EtcdDelay().Seconds(),
		Address: p.config.Advertise, Version: p.config.Version, Draining: p.draining.Load(),
		Shards: p.feed.Count(inUse), ResolvedTs: p.feed.Checkpoint(inUse), ChangesPerSecond: p.feed.ChangesPerSecond(inUse),
		StandbyShards: p.feed.Count(p.feed.Standby()), StandbyShortage: standby.shortage,
		LogMemoryBytes: uint64(log.MemoryBytes), LogDiskBytes: uint64(log.DiskBytes), ZoneTraffic: p.traffic.rates.Load(),
	}
	if p.health.Slow(p.config.Advertise) {
		status.Slow = p.health.Of(p.config.Advertise).Cause
	}
	if log.DiskError != nil {
		status.DiskError = strings.ToValidUTF8(log.DiskError.Error(), "?") // It quotes a path.
	}
	return status
}

func (p *Puller) report(sub *catalog.Subscription, owned keys.Set, listed []*fairfeedv1.Slice, slowest int) *peerv1.SubscriptionReport {
	ranges := sub.Ranges.Intersect(owned)
	report := p.legs.Report(sub.Name)
	report.Shards = p.feed.Count(ranges)
	for _, slice := range listed {
		within := sub.Ranges.Clip(keys.FromProto(slice.Range))
		if len(within) == 0 {
			continue
		}
		resolved := p.feed.Checkpoint(within)
		report.Resolved = append(report.Resolved, &peerv1.Resolved{Slice: slice.Range, Ts: resolved, Shards: p.feed.Count(within)})
		if tso.Sub(p.feed.Now(), resolved) > admin.HeldAfter {
			slowest = max(slowest, 1)
		}
	}
	report.SlowestShards = p.feed.Slowest(ranges, slowest)
	report.Relays = append(report.Relays, p.consumers.awaitingTurns(sub)...)
	return report
}
