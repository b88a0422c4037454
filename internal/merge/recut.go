package merge

import (
	"context"
	"math"
	"slices"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// minScanWindow keeps a late piece's pages from all being overdue at once.
const minScanWindow = 10 * time.Second

// recut makes one piece per slice. A piece whose keys are unchanged carries on;
// the others stop, and their successors take over their progress.
func (m *merger) recut(ctx context.Context, layout *pullerv1.Layout) {
	if m.pieces == nil {
		// The first pieces succeed one that has no merger, never runs, and only carries the plan's position.
		m.pieces = []*piece{{span: keys.Everything, progress: progress{ts: m.at.TS, unscanned: m.at.Unscanned}}}
	}
	var pieces, retired []*piece
	for _, slice := range layout.Slices {
		ranges := m.ranges.Clip(keys.FromProto(slice.Range))
		if len(ranges) == 0 {
			continue
		}
		parents := slices.DeleteFunc(slices.Clone(m.pieces), func(p *piece) bool { return !ranges.Overlaps(p.span) })
		p := parents[0]
		if p.span != ranges.Span() || p.merger == nil {
			retired = append(retired, parents...)
			p = m.succeed(ranges, parents)
		}
		p.pullers.Store(&slice.Pullers)
		pieces = append(pieces, p)
	}
	for _, p := range retired {
		p.delivered.release()
	}
	m.pieces = pieces
	m.startPieces(ctx)
}

// succeed stops parents, and returns a piece that carries on from them within ranges.
func (m *merger) succeed(ranges keys.Set, parents []*piece) *piece {
	p := &piece{merger: m, ranges: ranges, span: ranges.Span(), progress: progress{ts: math.MaxUint64}, delivered: delivered{memory: m.Memory}}
	for _, parent := range parents {
		parent.stop()
		p.progress.absorb(&parent.progress, parent.span.Intersect(p.span))
		p.delivered.absorb(&parent.delivered)
		p.puller = parent.puller
	}
	m.inheritedTS = max(m.inheritedTS, p.delivered.earlier.MaxTS())
	if len(parents) > 1 {
		p.delivered.lostTS = max(p.delivered.lostTS, m.voidTS)
	}
	p.progress.ahead.Forget(p.progress.ts)
	p.merged.ts, p.merged.scanning = p.progress.ts, len(p.progress.unscanned) > 0
	// A parent may have sent its last page and been stopped before saying so.
	m.scanned = append(m.scanned, ranges.Subtract(p.progress.unscanned)...)
	return p
}

// scanLane is the unscanned pieces of one puller.
type scanLane struct {
	unstarted int
	busy      bool
	// free is when the pages of those that run have all fallen due.
	free time.Time
}

// startPieces starts every piece that can run. Each puller scans its pieces in order, so that a
// finished piece's changes are replayed while others scan. The next starts once the last leaves
// slots idle, unless there is a rate limit, of which each puller has one share.
func (m *merger) startPieces(ctx context.Context) {
	lanes := make(map[string]*scanLane)
	for _, p := range m.pieces {
		if !p.merged.scanning {
			continue
		}
		lane := lanes[p.owner()]
		if lane == nil {
			lane = &scanLane{free: time.Now()}
			lanes[p.owner()] = lane
		}
		if m.rateLimited && lane.busy {
			p.stop()
		}
		if p.cancel == nil {
			lane.unstarted++
			continue
		}
		lane.busy = lane.busy || m.rateLimited || !p.merged.slotsIdle
		if p.scanDeadline.After(lane.free) {
			lane.free = p.scanDeadline
		}
	}
	for _, p := range m.pieces {
		lane := lanes[p.owner()]
		if p.cancel != nil || p.merged.scanning && lane.busy {
			continue
		}
		if p.merged.scanning {
			lane.busy, p.scanLanes, p.scanBegin = true, len(lanes), lane.free
			p.scanDeadline = lane.free.Add(m.scanDeadline.Sub(lane.free) / time.Duration(lane.unstarted))
		}
		p.start(ctx)
	}
}
