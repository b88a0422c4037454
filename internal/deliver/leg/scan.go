package leg

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// scanWindow is how long after acceptance a snapshot's last shard falls due.
	scanWindow = admission.DueWithin
)

// scanExact sends the leg's snapshot as of its progress.
func (l *leg) scanExact(ctx context.Context, unscanned keys.Set) error {
	ts := func() uint64 { return l.request.Leg.ProgressTs }
	if err := l.scan(ctx, unscanned, ts); err != nil {
		return err
	}
	return l.endScan(ctx, ts())
}

// scan sends the rows of unscanned, each page as of what ts then gives.
func (l *leg) scan(ctx context.Context, unscanned keys.Set, ts func() uint64) error {
	l.replaceUnsent(0, len(l.unsent), unscanned)
	for len(unscanned) > 0 {
		if err := l.scanOnce(ctx, unscanned, ts); !errors.Is(err, errRecalled) {
			return err
		}
		// It reads nothing more until a page could go.
		if err := cmp.Or(l.awaitBooking(ctx), l.awaitWindow(ctx)); err != nil {
			return err
		}
		unscanned = unscanned.Intersect(slices.Clone(l.unsent))
	}
	return nil
}

func (l *leg) scanOnce(ctx context.Context, unscanned keys.Set, ts func() uint64) error {
	turn := l.newcomerTurn()
	source := &backfill.Snapshot{Name: l.sub.Load().Name, TS: ts, Rolling: l.request.Rolling, KeysOnly: l.keysThatSuffice(), Holes: &l.holes}
	if source.Rolling {
		source.Ahead = func(set keys.Set) uint64 { return l.progress().Min(set) }
	}
	request := backfill.Request{Ranges: unscanned, Source: source, Lane: turn.lane, Rank: turn.rank, Clock: l.scanClock(unscanned)}
	return l.fetch(ctx, request, &l.status.snapshot, func(ctx context.Context, bytes, _ int) error {
		_, due := request.Clock(0)
		if err := l.awaitTurn(ctx, l.newcomerTurn(), due, bytes, nil); err != nil {
			return err
		}
		return l.awaitWindow(ctx)
	})
}

// replaceUnsent replaces so many of its ranges, in place.
func (l *leg) replaceUnsent(from, count int, with keys.Set) {
	with = l.ranges.Outline(with)
	l.unsent = slices.Replace(l.unsent, from, from+count, with...)
	l.holes.Store(int64(len(l.unsent)))
}

// noteScannedLocked follows a message of the snapshot that has been sent.
func (l *leg) noteScannedLocked(pages []*pullerv1.Progress, rows uint32) {
	done := make([]keys.Range, len(pages))
	for i, page := range pages {
		done[i] = keys.FromProto(page.Range)
	}
	// A message of large pages touches one of hundreds of ranges.
	sent := keys.NewSet(done...)
	touched := l.unsent.Meeting(sent.Span())
	l.replaceUnsent(len(l.unsent)-len(l.unsent.From(sent.Span().Start)), len(touched), touched.Subtract(sent))
	l.snapshotRows.Add(int(rows))
	l.status.update(func() { l.status.snapshotRows += uint64(rows) })
}

// endScan sends the last page of a snapshot, which covers the leg's whole span.
func (l *leg) endScan(ctx context.Context, ts uint64) error {
	l.status.update(func() { l.status.scanning = false })
	return l.send(ctx, &pullerv1.ReadResponse{Snapshot: true, Pages: []*pullerv1.Progress{{Range: l.request.Leg.Span, Ts: ts}}})
}

// scanClock times the shards of a snapshot. They fall due in key order across all of its legs, so a
// puller finishes one leg after another, and a later one gets only the slots that would be idle.
func (l *leg) scanClock(unscanned keys.Set) func(n int) (since, due time.Time) {
	sub := l.sub.Load()
	part := sub.Parts[l.request.Leg.Reader.Part].Ranges.Span()
	before := sub.Census.Count(keys.Set{{Start: part.Start, End: unscanned[0].Start}})
	perShard := scanWindow / time.Duration(max(sub.Census.Count(keys.Set{part}), 1))
	began := l.service.scanBegan(sub)
	waitingSince := began
	if time.Since(began) > scanWindow { // it is paced, or its consumer has been away
		waitingSince = time.Now()
	}
	var paced atomic.Bool
	forecasts := rate.Sometimes{Interval: time.Second}
	return func(n int) (since, due time.Time) {
		forecasts.Do(func() {
			paced.Store(paced.Load() || l.forecast().Paced)
		})
		due = began.Add(time.Duration(before+uint64(n)) * perShard)
		if paced.Load() {
			return time.Now(), due
		}
		return waitingSince.Add(l.status.excused()), due
	}
}

// scanBegan returns when a snapshot could first have been read, by this puller's clock. The store's may be minutes off.
func (s *Service) scanBegan(sub *catalog.Subscription) time.Time {
	acked := s.config.Catalog.Progress(sub)
	began, wait := sub.ScanBegan(acked)
	switch {
	case !slices.ContainsFunc(acked, func(part catalog.PartProgress) bool { return len(part.Owed) > 0 }):
		return time.Now() // A DDL has brought it since the last acknowledgement.
	case wait > 0: // that ends at a puller's time
		return began.Add(wait)
	}
	return time.Now().Add(began.Sub(tso.Time(s.config.Feed.Now())))
}

func (l *leg) forecast() admission.Forecast {
	s, sub := l.service, l.sub.Load()
	var spent time.Duration
	l.status.update(func() { spent = -l.status.consumerWaitLocked() })
	spent += time.Since(s.scanBegan(sub))
	pool, ticket := s.config.Backfill, s.config.Catalog.TicketLeft(sub)
	return admission.Scan{
		Census: sub.Census, Left: float64(ticket.Left), Spent: spent, Rivals: s.config.Catalog.Rivals(ticket), Costs: pool.Costs.ByNode(),
		Cap: pool.Slots.PageCap(pool.Slots.Cap()),
	}.Forecast()
}
