package puller

import (
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// outlines spares statuses and surveys a step for each table. A subscription's outline is the fewest ranges that
// have its keys and no others that the puller follows.
type outlines struct {
	latest atomic.Pointer[map[edition]keys.Set]

	// followCluster owns these. The keys that have left the union in the last two periods of lingerFor may be followed still.
	union             keys.Union[string]
	left, leftEarlier keys.Set
}

type edition struct{ subscription, number uint64 }

// update takes all subscriptions, with the keys of their tables. It returns the union of their keys.
func (o *outlines) update(subs []*catalog.Subscription) keys.Set {
	sets, latest := make(map[string]keys.Set, len(subs)), make(map[edition]keys.Set)
	for _, sub := range subs {
		sets[sub.Name] = sub.Ranges
	}
	all, left := o.union.Update(sets)
	o.left = o.left.Union(left)
	lingering := o.left.Union(o.leftEarlier).Subtract(all)
	for _, sub := range subs {
		if len(sub.Tables) > 0 {
			latest[edition{sub.ID, sub.Edition}] = all.Outline(sub.Ranges).Subtract(lingering)
		}
	}
	o.latest.Store(&latest)
	return all
}

// age is called every lingerFor.
func (o *outlines) age() { o.left, o.leftEarlier = nil, o.left }

// of replaces each of subs that has an outline by a copy with those ranges, and returns subs.
func (o *outlines) of(subs ...*catalog.Subscription) []*catalog.Subscription {
	for i, latest := 0, o.latest.Load(); latest != nil && i < len(subs); i++ {
		if outline := (*latest)[edition{subs[i].ID, subs[i].Edition}]; outline != nil {
			subs[i] = new(*subs[i])
			subs[i].Ranges = outline.Union(subs[i].Ranges.After(outline.Span().End)) // Tables may have been made since.
		}
	}
	return subs
}
