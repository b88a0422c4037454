package puller

import (
	"cmp"
	"context"
	"time"

	"github.com/fairfeed/fairfeed/internal/catalog"
	"github.com/fairfeed/fairfeed/internal/keys"
	"github.com/fairfeed/fairfeed/internal/tso"
)

const (
	// lingerFor is how long keys stay followed after nobody wants them, in case someone soon does.
	lingerFor = 10 * time.Second
	// recentFor is how much of the log is kept for a stream that changes legs, whatever is acknowledged.
	recentFor    = 3 * time.Second
	keepInterval = time.Second

	// A new feed starts from the acknowledged positions within resumeSpread of the
	// newest, unless that is older than resumeAge. The stragglers fetch their own.
	resumeSpread = 10 * time.Second
	resumeAge    = 5 * time.Minute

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
	for {
		select {
		case <-ctx.Done():
			return
		case <-keep.C:
			p.log.Keep(p.oldestUseful(p.catalog.All()))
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
	standby := view.Standby(p.config.Advertise)
	wanted := keys.NewSet(subscribed...).Intersect(view.Owned(p.config.Advertise).Union(standby))
	p.feed.LogPreviousValues(previousValues)
	slices := make([]keys.Range, len(view.Layout.Slices))
	for i, slice := range view.Layout.Slices {
		slices[i] = keys.FromProto(slice.Range)
	}
	p.feed.SetSlices(slices)
	p.feed.SetStandby(standby)
	for _, slice := range slices {
		if set := wanted.Clip(slice); len(set) > 0 {
			p.feed.Follow(set, p.resumeTS(readersOf(slice, subs)))
		}
	}
	p.followCost = time.Since(began)
	return wanted
}

// readersOf returns the subscriptions that meet a slice. When the slice is lost
// they all stop, and beside the ones that carry on they would pass for stragglers.
func readersOf(slice keys.Range, subs []*catalog.Subscription) (readers []*catalog.Subscription) {
	for _, sub := range subs {
		if sub.Ranges.Overlaps(slice) {
			readers = append(readers, sub)
		}
	}
	return readers
}

// lowestAcked returns the lowest acknowledged position that is at least floor, or limit if that is lower.
func (p *Puller) lowestAcked(subs []*catalog.Subscription, floor, limit uint64) uint64 {
	for _, sub := range subs {
		for _, part := range p.catalog.Progress(sub) {
			if part.TS >= floor {
				limit = min(limit, part.TS)
			}
		}
	}
	return limit
}

// resumeTS returns where to start a feed so that one catch-up serves most consumers.
func (p *Puller) resumeTS(subs []*catalog.Subscription) uint64 {
	now := p.feed.Now()
	newest := tso.Add(now, -resumeAge)
	for _, sub := range subs {
		for _, part := range p.catalog.Progress(sub) {
			newest = max(newest, part.TS)
		}
	}
	return p.lowestAcked(subs, tso.Add(newest, -resumeSpread), now)
}

// oldestUseful returns the timestamp above which the log could still spare a consumer a read from the store.
func (p *Puller) oldestUseful(subs []*catalog.Subscription) uint64 {
	return p.lowestAcked(subs, p.log.Floor(), tso.Add(p.feed.Now(), -recentFor))
}
