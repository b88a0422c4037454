package leg

import (
	"context"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// rateSteps is how many messages a second a rate-limited scan is cut into.
const rateSteps = 10

// rowsPerSecond returns this puller's share of sub's rate limit, or 0 if it has none.
func (s *Service) rowsPerSecond(sub *catalog.Subscription) float64 {
	if sub.ScanRowsPerSecond == 0 {
		return 0
	}
	var owed keys.Set
	for _, part := range s.config.Catalog.Progress(sub) {
		owed = owed.Union(part.Owed)
	}
	scanning := make(map[string]bool)
	for _, slice := range s.config.Layout().Slices {
		for _, r := range owed.Clip(keys.FromProto(slice.Range)) {
			if sub.Ranges.Overlaps(r) {
				scanning[slice.Pullers[0]] = true
			}
		}
	}
	return float64(sub.ScanRowsPerSecond) / float64(max(len(scanning), 1))
}

// scanPace spaces the rows of one subscription's legs.
type scanPace struct {
	mu sync.Mutex
	// It is booked until next, under that limit.
	next  time.Time
	limit uint64
}

// reserve books the pace for so long, and returns when that begins. Another limit voids the bookings so far.
func (p *scanPace) reserve(length time.Duration, limit uint64) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if limit != p.limit {
		p.next, p.limit = time.Time{}, limit
	}
	// A late timer is made up for, but not an idle spell.
	begins := time.Now().Add(max(time.Until(p.next), -time.Second/rateSteps))
	p.next = begins.Add(length)
	return begins
}

// booking is when a leg may send its next rows. It outlasts a recall of their page, or each new page would go to the back of the line.
type booking struct {
	rows   int
	limit  uint64
	begins time.Time
}

// bookRows returns the wait until so many rows may go. It keeps a booking that the leg has made under the present limit.
func (l *leg) bookRows(rows int) time.Duration {
	sub := l.sub.Load()
	if l.booking.limit != sub.ScanRowsPerSecond {
		l.booking = booking{rows: rows, limit: sub.ScanRowsPerSecond}
		if rate := l.service.rowsPerSecond(sub); rate > 0 {
			l.booking.begins = l.scanPace.reserve(time.Duration(float64(rows)/rate*float64(time.Second)), sub.ScanRowsPerSecond)
		}
	}
	return time.Until(l.booking.begins)
}

// awaitBooking returns when the leg's booking begins, if it has one. A change of the limit applies at once.
func (l *leg) awaitBooking(ctx context.Context) error {
	defer l.status.hinder(overScanRate)()
	for l.booking.limit != 0 {
		delay := l.bookRows(l.booking.rows)
		if delay <= 0 {
			break
		}
		if _, _, err := await(ctx, l, time.After(min(delay, heartbeatInterval))); err != nil {
			return err
		}
	}
	return nil
}
