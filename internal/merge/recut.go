package merge

import (
	"context"
	"math"
	"slices"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// recut makes one piece per slice. A piece whose keys are unchanged carries on;
// the others stop, and their successors take over their progress.
func (m *merger) recut(ctx context.Context, layout *pullerv1.Layout) {
	if m.pieces == nil {
		// The first pieces succeed one that has no merger, never runs, and only carries the plan.
		start := progress{ts: m.at.TS, unscanned: m.ranges.Intersect(m.at.Unscanned), highTS: m.Plan.MinPageTs, established: m.Plan.Established}
		m.pieces = []*piece{{span: keys.Everything, progress: start}}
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
	for _, p := range pieces {
		if p.cancel == nil {
			p.start(ctx)
		}
	}
}

// succeed stops parents, and returns a piece that carries on from them within ranges.
func (m *merger) succeed(ranges keys.Set, parents []*piece) *piece {
	p := &piece{merger: m, first: make(chan report), ranges: ranges, span: ranges.Span(), progress: progress{ts: math.MaxUint64}, delivered: delivered{memory: m.Memory}}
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
	return p
}
