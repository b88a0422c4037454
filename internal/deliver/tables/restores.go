package tables

import (
	"context"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// A restore to a point in time ingests definitions, which look older than they are. A follower that was running hears of
// them at the restore's end. This file makes one that loads later tell the same story.

// lastIDAt returns an id above which no table that TiDB has numbered existed at ts, by the restores that began later.
func (s *Service) lastIDAt(ts uint64) int64 {
	last := int64(math.MaxInt64)
	if !s.hasTiDB() {
		return last
	}
	for _, r := range s.config.Imports.Latest() {
		if id, isKnown := r.LastIDBefore(); isKnown && ts < r.From {
			last = min(last, id)
		}
	}
	return last
}

// CheckedTS is sub.CheckedTS, less the time of any restore that had not ended by then.
// Such a restore may ingest a DDL behind a stream that has passed its date.
func (s *Service) CheckedTS(sub *catalog.Subscription, rules *view.Rules, acked catalog.Progress) uint64 {
	return s.beforeRestores(sub, rules, sub.CheckedTS(rules, acked))
}

// beforeRestores returns ts, or the start of the first restore that was running then. It goes back over no command.
func (s *Service) beforeRestores(sub *catalog.Subscription, rules *view.Rules, ts uint64) uint64 {
	first := ts
	for _, r := range s.config.Imports.Latest() {
		if r.MayDefineBehindStreams() && (r.Until == 0 || r.Until > ts) {
			first = min(first, r.From)
		}
	}
	return min(ts, max(first, rules.SettledTS(), sub.StartTS))
}

// checkRestored returns why the DDLs during a restore that ends at until must stop a stream, if they must.
// The stream may have passed their dates before they were ingested, and this puller have loaded them as old.
func (s *Service) checkRestored(ctx context.Context, sub *catalog.Subscription, rules *view.Rules, until uint64) (stop, _ error) {
	from, followed := s.beforeRestores(sub, rules, until-1), sub.Tables
	if from >= until-1 {
		return nil, nil
	}
	if rules.Narrows() {
		followed = filter.EveryTable
	}
	trail, err := s.Trail(ctx, followed, from, until, rules)
	if status.Code(err) == codes.OutOfRange {
		trail, err = s.Trail(ctx, followed, until-1, until, rules)
	}
	if err != nil {
		return nil, err
	}
	return rules.CheckTrail(trail, from), nil
}
