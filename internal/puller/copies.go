package puller

import (
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/front/memory"
)

// statusElements is about how many key ranges a subscription's status weighs.
const statusElements = 12

// HeapBytes returns the limit that the puller has set for the runtime.
func (p *Puller) HeapBytes() int64 { return heapOf(p.config.MemoryLimit) }

// Copies returns how much of the catalog the answer to request repeats.
func (p *Puller) Copies(request any) (size memory.Size) {
	add := func(times int64, subs ...*catalog.Subscription) {
		for _, sub := range subs {
			if sub != nil {
				size.Elements += times*int64(len(sub.Ranges)) + statusElements
				size.Bytes += times * int64(sub.KeyBytes())
			}
		}
	}
	switch r := request.(type) {
	case *fairfeedv1.ListSubscriptionsRequest:
		add(0, p.catalog.All()...)
	case *fairfeedv1.ExportSubscriptionsRequest:
		page, _ := p.catalog.Page(r.After)
		add(1, page...)
	case *fairfeedv1.SubscribeRequest:
		add(2, p.catalog.Cached(r.Name)) // in the plan, and in its legs
	case *fairfeedv1.DescribeSubscriptionRequest:
		if !r.WithoutKeys {
			add(2, p.catalog.Cached(r.Name)) // in the spec, and in the parts
		}
	case *fairfeedv1.UpdateSubscriptionRequest:
		add(2, p.catalog.Cached(r.Name))
	case *fairfeedv1.SeekSubscriptionRequest:
		add(4, p.catalog.Cached(r.Name)) // described, and stored anew
	case *fairfeedv1.ChangeSubscriptionRequest:
		add(4, p.catalog.Cached(r.Name))
	}
	return size
}
