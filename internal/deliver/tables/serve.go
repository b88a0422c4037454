package tables

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Select implements leg.Selector.
func (s *Service) Select(ctx context.Context, sub *catalog.Subscription, leg *pullerv1.Leg, within keys.Set) (set keys.Set, err error) {
	switch asked := leg.Selection; {
	case asked == nil:
		return nil, status.Errorf(codes.FailedPrecondition, "subscription %q follows tables: use a Go client, gateway or `fairfeed` command from the pullers' release", sub.Name)
	case asked.Schemas:
		return keys.Set{schema.Keys}, nil
	case len(sub.Tables) == 0:
		return within, nil
	default:
		err = s.when(ctx, asked.FromTs, max(asked.FromTs, asked.ToTs, 1), func(k *known) {
			earlier := set
			if set = k.selection(sub.Tables).during(k.from, min(k.to, asked.ToTs), within.Span()); len(earlier) > 0 {
				set = set.Union(earlier)
			}
		})
		if status.Code(err) == codes.OutOfRange && leg.ProgressTs > asked.FromTs {
			return nil, position.Changed() // A selection outlasts the positions on the way to its end, and so may begin before the GC hold.
		}
		// There are none if the stream has heard of a table from a puller that differs on a restore's ingested definitions.
		return row.Selected(set.Intersect(within), sub.Parts[leg.Reader.Part].Ranges), err
	}
}

// Picked implements catalog.Definitions.
func (s *Service) Picked(ctx context.Context, rules []string, from, to uint64) (set keys.Set, err error) {
	err = s.when(ctx, from, to, func(k *known) { set = set.Union(k.selection(rules).during(k.from, k.to, keys.Everything)) })
	return set, err
}

// Keys returns those of the tables that rules have lately picked. It waits for the definitions only if the puller has none.
func (s *Service) Keys(ctx context.Context, rules []string) (keys.Set, error) {
	if _, err := filter.Parse(rules); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if k := s.furthest(); k != nil {
		return k.selection(rules).latest(), nil
	}
	var set keys.Set
	err := s.when(ctx, s.config.Now(), 1, func(k *known) { set = k.selection(rules).latest() })
	return set, err
}

// Count returns how many tables sub follows now, unless the puller has yet to read the definitions.
func (s *Service) Count(sub *catalog.Subscription) (tables int, known bool) {
	if k := s.furthest(); k != nil {
		return k.selection(sub.Tables).tables, true
	}
	return 0, false
}

// Latest returns the tables that Count counts.
func (s *Service) Latest(sub *catalog.Subscription) []*schema.Definition {
	if k := s.furthest(); k != nil {
		return k.selection(sub.Tables).at(k.history.To)
	}
	return nil
}

// Narrow returns sub with only the keys that its tables are known to have now. That serves for statuses and for planning.
func (s *Service) Narrow(sub *catalog.Subscription) *catalog.Subscription {
	if len(sub.Tables) == 0 {
		return sub
	}
	var set keys.Set
	if k := s.furthest(); k != nil {
		set = k.selection(sub.Tables).latest()
	}
	narrowed := *sub
	narrowed.Ranges, narrowed.Parts = row.Selected(set, sub.Ranges), slices.Clone(sub.Parts)
	for i, part := range sub.Parts {
		narrowed.Parts[i].Ranges = row.Selected(set, part.Ranges)
	}
	return &narrowed
}

// Loaded reports whether the puller has read the definitions. Until then Narrow finds no table.
func (s *Service) Loaded() bool { return s.furthest() != nil }

// All returns every subscription, narrowed. If any follows tables, one more stands for the definitions, for which they all wait.
func (s *Service) All() []*catalog.Subscription {
	subs := slices.Clone(s.config.Catalog.All())
	for i, sub := range subs {
		subs[i] = s.Narrow(sub)
	}
	if slices.ContainsFunc(subs, func(sub *catalog.Subscription) bool {
		return len(sub.Tables) > 0 || s.hasTiDB() && sub.Ranges.Overlaps(schema.TableKeys)
	}) {
		subs = append(subs, &catalog.Subscription{Ranges: keys.Set{schema.Keys}, Priority: fairfeedv1.SubscriptionSpec_HIGH})
	}
	return subs
}
