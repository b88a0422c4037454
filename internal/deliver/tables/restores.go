package tables

import (
	"context"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/deliver/imports"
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

// CheckRecord returns why a list does not hold at ts, if its command ran during a restore that has since backdated a DDL.
func (s *Service) CheckRecord(ctx context.Context, rules *view.Rules, ts uint64) (stop, _ error) {
	recorded := rules.RecordedTS()
	if !slices.ContainsFunc(s.config.Imports.Latest(), func(r *imports.Record) bool {
		return r.MayDefineBehindStreams() && r.From < recorded && (r.Until == 0 || r.Until > max(ts, recorded))
	}) {
		return nil, nil
	}
	trail, err := s.Trail(ctx, filter.EveryTable, recorded, recorded, rules)
	if status.Code(err) == codes.OutOfRange { // Whoever needs the DDLs since then compares the tables anyway.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return rules.CheckRecord(trail), nil
}

// checkRestored returns why the DDLs up to until must stop a stream at ts, if a restore was running then.
// The stream may have passed their dates before they were ingested, and this puller have loaded them as old.
func (s *Service) checkRestored(ctx context.Context, sub *catalog.Subscription, rules *view.Rules, ts, until uint64) (stop, _ error) {
	from, followed := s.beforeRestores(sub, rules, ts), sub.Tables
	if stop, err := s.CheckRecord(ctx, rules, ts); stop != nil || err != nil || from >= ts {
		return stop, err
	}
	if rules.Narrows() {
		followed = filter.EveryTable
	}
	trail, err := s.Trail(ctx, followed, from, until, rules)
	if status.Code(err) == codes.OutOfRange {
		trail, err = s.Trail(ctx, followed, ts, until, rules)
	}
	if err != nil {
		return nil, err
	}
	return rules.CheckTrail(trail, from), nil
}
