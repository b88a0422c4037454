package puller

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// After each change of the cluster, an owner looks for its slices' logs until it has all that there is, or for maxInheritTries.
const inheritPoll, inheritRetry, maxInheritTries = 100 * time.Millisecond, time.Second, 10

// followed is a view, and the subscriptions' outlines, for which the feed has been told what to follow.
type followed struct {
	view *cluster.View
	subs []*catalog.Subscription
}

// inheritLogs copies what other pullers' logs have of the slices that this one owns, and a subscription still needs.
// So a slice's log goes with the slice, and no hand-over need wait for a reader that is behind.
func (p *Puller) inheritLogs(ctx context.Context) {
	var (
		copying sync.WaitGroup
		running atomic.Int32
		failed  atomic.Bool
		view    *cluster.View
		settled bool
		tries   int
		tried   time.Time
	)
	defer copying.Wait()
	for wait.Sleep(ctx, inheritPoll) {
		f := p.followed.Load()
		if f == nil {
			continue
		}
		idle := running.Load() == 0 // A copy that fails says so before it ends.
		if settled = !failed.Swap(false) && settled; f.view != view {
			view, settled, tries, tried = f.view, false, 0, time.Time{}
		}
		if settled || tries == maxInheritTries {
			if idle {
				p.inherited.Store(view.Layout.Version)
			}
			continue
		}
		if time.Since(tried) < inheritRetry {
			continue
		}
		var planning sync.WaitGroup
		silent := slices.ContainsFunc(p.otherMembers(), func(member string) bool { return p.health.Of(member).Gone }) // It may soon answer.
		for _, needs := range p.needs(f) {
			planning.Go(func() {
				copies, all := p.legs.Inherit(ctx, needs)
				failed.CompareAndSwap(false, !all)
				for _, copyLog := range copies {
					running.Add(1)
					copying.Go(func() {
						failed.CompareAndSwap(false, copyLog(ctx) != nil)
						running.Add(-1)
					})
				}
			})
		}
		planning.Wait()
		settled, tries, tried = !silent, tries+1, time.Now()
	}
}

// needs returns, for each slice that the puller owns, the earliest acknowledged position of each subscribed key.
func (p *Puller) needs(f *followed) (bySlice []keys.Timeline) {
	var positions []keys.Timeline
	for _, sub := range f.subs {
		for part, at := range p.acknowledged(sub) {
			positions = append(positions, keys.Timeline{{Range: sub.Parts[part].Ranges.Span(), TS: at.TS}}.Only(sub.Ranges))
		}
	}
	all := keys.Earliest(positions).Only(*p.subscribed.Load()) // An outline also has the keys between tables.
	for _, slice := range f.view.Layout.Slices {
		if needs := all.Clip(keys.FromProto(slice.Range)); slice.Pullers[0] == p.config.Advertise && len(needs) > 0 {
			bySlice = append(bySlice, needs)
		}
	}
	return bySlice
}

func (p *Puller) acknowledged(sub *catalog.Subscription) catalog.Progress {
	if len(sub.Parts) == 0 { // It stands for TiDB's definitions.
		return nil
	}
	return p.catalog.Progress(sub)
}

// reserveLog has a full disk keep to the last what unfinished snapshots will need. One copy is enough: the owner's, or else its heir's.
func (p *Puller) reserveLog(f *followed) {
	var kept []keys.Range
	present := func(puller string) bool { return puller == p.config.Advertise || !p.health.Of(puller).Gone }
	for _, slice := range f.view.Layout.Slices {
		if keeper := slices.IndexFunc(slice.Pullers, present); keeper >= 0 && slice.Pullers[keeper] == p.config.Advertise {
			kept = append(kept, keys.FromProto(slice.Range))
		}
	}
	for _, sub := range f.subs {
		for part, at := range p.acknowledged(sub) {
			for i := 0; i < len(kept) && len(at.Owed) > 0; i++ {
				if within := sub.Ranges.Clip(kept[i].Intersect(sub.Parts[part].Ranges.Span())); len(within) > 0 {
					p.legs.Reserve(sub, within, at.TS)
				}
			}
		}
	}
}

// lenders returns the pullers whose logs are worth asking for.
func (p *Puller) lenders() []string {
	return slices.DeleteFunc(p.otherPullers(), func(puller string) bool { return p.health.Of(puller).Gone })
}
