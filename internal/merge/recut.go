package merge

import (
	"context"
	"slices"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// recut makes one piece per slice. A piece whose keys are unchanged carries on;
// the others stop, and their successors take over their progress. added has that of the keys which no piece had.
func (m *merger) recut(ctx context.Context, layout *pullerv1.Layout, added keys.Timeline) {
	m.separateOutdated(layout)
	joined := slices.DeleteFunc(slices.Clone(m.pieces), func(p *piece) bool { return p.members == nil })
	pieces := slices.Clone(joined)
	for _, slice := range layout.Slices {
		ranges := m.ranges.Clip(keys.FromProto(slice.Range))
		if len(ranges) == 0 || slices.ContainsFunc(joined, func(p *piece) bool { return p.ranges.Contains(ranges[0].Start) }) {
			continue
		}
		parents := slices.DeleteFunc(slices.Clone(m.pieces), func(p *piece) bool { return p.members != nil || !ranges.Overlaps(p.span) })
		var p *piece
		if len(parents) == 1 && slices.Equal(parents[0].ranges, ranges) {
			p = parents[0]
		} else {
			p = m.succeed(ranges, parents, added.Clip(ranges.Span()))
		}
		if len(parents) == 0 { // New keys cost an heir no more than their owner.
			p.puller = slice.Pullers[max(slices.IndexFunc(slice.Pullers, func(puller string) bool { return m.record.Handicap(puller) == 0 }), 0)]
		}
		p.pullers.Store(&slice.Pullers)
		pieces = append(pieces, p)
	}
	m.retire(slices.DeleteFunc(m.pieces, func(p *piece) bool { return slices.Contains(pieces, p) }))
	m.pieces = pieces
	m.startPieces(ctx)
}

func (m *merger) startPieces(ctx context.Context) {
	for _, p := range m.pieces {
		if p.cancel == nil {
			p.start(ctx)
		}
	}
}

func (m *merger) retire(pieces []*piece) {
	for _, p := range pieces {
		p.stop()
		p.delivered.release()
	}
}

func (m *merger) newPiece(ranges keys.Set, from progress) *piece {
	p := &piece{merger: m, urgent: make(chan report), ranges: ranges, span: ranges.Span(), progress: from, delivered: delivered{memory: m.Memory}}
	p.merged.ts, p.merged.scanning = from.TS, len(from.unscanned) > 0
	p.selection.Store(m.Selection)
	return p
}

// succeed stops parents, and returns a piece that carries on from them within ranges.
func (m *merger) succeed(ranges keys.Set, parents []*piece, added keys.Timeline) *piece {
	from := progress{established: len(parents) == 0 && m.established}
	for _, parent := range parents {
		parent.stop()
		from.absorb(&parent.progress, parent.span.Intersect(ranges.Span()))
	}
	if owed := added.Reached(1).Intersect(m.at.Unscanned); len(owed) > 0 {
		from.unscanned, from.highTS = from.unscanned.Union(owed), max(from.highTS, m.Plan.MinPageTs)
	}
	from.unscanned = from.unscanned.Intersect(ranges)
	if len(added) > 0 {
		from.Ahead = from.Ahead.Only(keys.Set{keys.Everything}.Subtract(added.Reached(1))).Join(added)
	}
	from.Progress = from.Advance(from.Min(ranges), nil)
	p := m.newPiece(ranges, from)
	for _, parent := range parents {
		p.delivered.absorb(&parent.delivered, p.span)
	}
	if len(parents) == 1 { // that puller follows the keys already, and the new owner may not yet
		p.puller, p.insists = parents[0].puller, parents[0].insists
	}
	return p
}
