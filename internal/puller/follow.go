package puller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// lingerFor is how long keys stay followed after nobody wants them, in case someone soon does.
	lingerFor = 10 * time.Second
	// recentFor is how much of the log is kept for a stream that changes legs, whatever is acknowledged.
	recentFor    = 3 * time.Second
	keepInterval = time.Second

	// A new feed starts early enough for about three quarters of its readers, and for any
	// within resumeSpread of those, but no more than resumeAge ago. The stragglers fetch their own.
	resumeSpread = 10 * time.Second
	resumeAge    = 3 * time.Minute

	// restMultiple keeps a burst of new subscriptions from taking more than a tenth of a core.
	restMultiple = 10
)

// followCluster keeps the feed, the log and the scheduler in step with the catalog and the layout.
func (p *Puller) followCluster(ctx context.Context) {
	linger, keep := time.NewTicker(lingerFor), time.NewTicker(keepInterval)
	defer linger.Stop()
	defer keep.Stop()
	var wanted, wantedLately keys.Set
	var viewChanged, catalogChanged <-chan struct{}
	// A change arms rested, and the changes that come before it fires are taken together.
	rested := time.After(0)
	var lastNow uint64
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.headroom.ShedChanged:
			wanted = p.followAssigned()
			wantedLately = wanted
			p.feed.Retain(wanted)
		case <-keep.C:
			if now := p.feed.Now(); now == lastNow {
				p.silentSeconds.Add(1)
			} else {
				p.silentSeconds.Store(0)
				lastNow = now
			}
			subs := p.catalog.All()
			p.log.Keep(p.oldestUseful(subs))
			p.standBy(p.member.View(), subs) // streams that came to a standby may have gone back to its owner
		case <-linger.C:
			p.feed.Retain(wantedLately)
			wantedLately = wanted
		case <-rested:
			catalogChanged = p.catalog.Changed()
			viewChanged = p.member.Changed()
			wanted = p.followAssigned()
			wantedLately = wantedLately.Union(wanted)
		case <-viewChanged:
			viewChanged, catalogChanged, rested = nil, nil, time.After(0)
		case <-catalogChanged:
			catalogChanged, rested = nil, time.After(restMultiple*p.followCost)
		}
	}
}

// followAssigned follows the subscribed keys of this puller's slices, and returns them.
func (p *Puller) followAssigned() keys.Set {
	began := time.Now()
	view, subs := p.member.View(), p.catalog.All()
	members := make([]string, len(view.Members))
	for i, member := range view.Members {
		members[i] = member.Address
	}
	p.slots.SetMembers(members)
	p.slots.SetCap(cmp.Or(p.catalog.ScanCap(), p.config.ScanCap))

	var subscribed []keys.Range
	previousValues := false
	for _, sub := range subs {
		subscribed = append(subscribed, sub.Ranges...)
		previousValues = previousValues || sub.PreviousValues
	}
	wanted := p.assigned(view, keys.NewSet(subscribed...))
	p.feed.LogPreviousValues(previousValues)
	spans := make([]keys.Range, len(view.Layout.Slices))
	for i, slice := range view.Layout.Slices {
		spans[i] = keys.FromProto(slice.Range)
	}
	p.feed.SetSlices(spans)
	p.standBy(view, subs)
	for _, point := range p.resumePoints(view, wanted, subs) {
		p.feed.Follow(wanted.Clip(point.Range), point.TS)
	}
	p.followCost = time.Since(began)
	return wanted
}

// assigned returns the subscribed keys of the slices that this puller owns or is about to, and of those that it has room to stand by for.
func (p *Puller) assigned(view *cluster.View, subscribed keys.Set) keys.Set {
	awaited := view.Awaited(p.config.Advertise)
	standby := subscribed.Intersect(view.Standby(p.config.Advertise).Subtract(awaited))
	var spans []keys.Range
	for _, slice := range view.Layout.Slices {
		if span := keys.FromProto(slice.Range); standby.Overlaps(span) {
			spans = append(spans, span)
		}
	}
	p.standbySlices.Store(int64(len(spans)))
	kept := spans[:max(len(spans)-p.headroom.Shed(), 0)]
	p.shedKeys.Store(new(keys.Set(spans[len(kept):])))
	return subscribed.Intersect(view.Owned(p.config.Advertise).Union(awaited).Union(kept))
}

// shed returns the keys of other pullers that this one has no room to follow.
func (p *Puller) shed() keys.Set {
	if p.headroom.Room().Full {
		view := p.member.View()
		return keys.Set{keys.Everything}.Subtract(view.Owned(p.config.Advertise).Union(view.Awaited(p.config.Advertise)))
	}
	return *cmp.Or(p.shedKeys.Load(), new(keys.Set))
}

// placementSilence returns for how long the placement server has given this puller no timestamp.
func (p *Puller) placementSilence() time.Duration {
	return time.Duration(p.silentSeconds.Load()) * keepInterval
}

// standBy tells the feed which keys another puller serves, and how far it has.
func (p *Puller) standBy(view *cluster.View, subs []*catalog.Subscription) {
	standby := view.Standby(p.config.Advertise)
	p.feed.SetStandby(standby)
	p.feed.SetServed(p.resumePoints(view, standby, subs))
}

// resumePoints returns, for each slice that meets set, where to start a feed so
// that one catch-up serves most consumers. Only the slice's own readers count: when it
// is lost they all stop, and beside the ones that carry on they would pass for stragglers.
func (p *Puller) resumePoints(view *cluster.View, set keys.Set, subs []*catalog.Subscription) (points keys.Timeline) {
	now := p.feed.Now()
	for _, slice := range view.Layout.Slices {
		if span := keys.FromProto(slice.Range); set.Overlaps(span) {
			points = append(points, keys.Step{Range: span, TS: resumePoint(p.acked(subs, span, tso.Add(now, -resumeAge)), now)})
		}
	}
	return points
}

// resumePoint picks among ascending positions.
func resumePoint(positions []uint64, now uint64) uint64 {
	if len(positions) == 0 {
		return now
	}
	first, _ := slices.BinarySearch(positions, tso.Add(positions[(len(positions)+2)/4], -resumeSpread))
	return min(positions[first], now)
}

// acked returns, ascending, the acknowledged positions at or above floor of the parts that meet span.
func (p *Puller) acked(subs []*catalog.Subscription, span keys.Range, floor uint64) (positions []uint64) {
	for _, sub := range subs {
		if !sub.Ranges.Overlaps(span) {
			continue
		}
		for i, part := range p.catalog.Progress(sub) {
			if part.TS >= floor && sub.Parts[i].Ranges.Overlaps(span) {
				positions = append(positions, part.TS)
			}
		}
	}
	slices.Sort(positions)
	return positions
}

// oldestUseful returns the timestamp above which the log could still spare a consumer a read from the store.
func (p *Puller) oldestUseful(subs []*catalog.Subscription) uint64 {
	return slices.Min(append(p.acked(subs, keys.Everything, p.log.Floor()), tso.Add(p.feed.Now(), -recentFor)))
}
