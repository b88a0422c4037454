package catalog

import (
	"cmp"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

const (
	// owedBytes is the budget for the keys in one stored position. Past it, the
	// shortest scanned stretches are forgotten: they would be scanned again.
	owedBytes = 8 << 10
	// maxOwedBytes allows for the ends of spans moving to very long keys.
	maxOwedBytes = 8 * owedBytes
	// spanOverhead is roughly what a span costs beside its keys.
	spanOverhead = 6
)

// Progress is the acknowledged position of each part of a subscription.
type Progress []PartProgress

// PartProgress is one part's acknowledged position.
type PartProgress struct {
	TS uint64
	// Owed covers the part's unscanned keys, and may cover keys that are not the
	// part's. So it is short, however many ranges the part has.
	Owed keys.Set
	// Rows and Bytes count the snapshot acknowledged so far.
	Rows, Bytes uint64
	// ScanBeganTS is when it last came to owe keys after owing none, as after a DDL.
	ScanBeganTS uint64

	// edition is the last that is acknowledged. The scans of later ones are in Owed already.
	edition uint64
	// session acknowledged it. It is 0 if none has, or the parts have been divided or imported since.
	session uint64
	// receipt came with the acknowledgement, if a sink's destination stores positions (receipt.go).
	receipt position.Receipt
	// advanceTS is when TS last rose, or the consumer came back.
	advanceTS uint64
	// revision is 0 until the position is first stored.
	revision int64
}

func startOf(sub *Subscription) Progress {
	progress := make(Progress, len(sub.Parts))
	for i, part := range sub.Parts {
		progress[i] = PartProgress{TS: sub.StartTS, advanceTS: sub.head.GetAcceptTs()} // A puller reads for itself with no head.
		if sub.Snapshot {
			progress[i].Owed = part.Territory.Bounds().Clip(part.Ranges.Span())
		}
	}
	return progress
}

// Slowest returns the lowest position, and of
// equals the one that has stood still for longest.
func (p Progress) Slowest() PartProgress {
	return slices.MinFunc(p, func(a, b PartProgress) int {
		return cmp.Or(cmp.Compare(a.TS, b.TS), cmp.Compare(a.advanceTS, b.advanceTS))
	})
}

func (p Progress) oldestEdition() uint64 {
	return slices.MinFunc(p, func(a, b PartProgress) int { return cmp.Compare(a.edition, b.edition) }).edition
}

func decodeProgress(stored *catalogv1.Progress, part Part, revision int64) PartProgress {
	return PartProgress{
		TS: stored.Ts, Owed: keys.SetFromProto(stored.Owed).Intersect(part.Territory.Bounds()), Rows: stored.SnapshotRows, Bytes: stored.SnapshotBytes,
		edition: stored.Edition, session: stored.Session, advanceTS: stored.AdvanceTs, revision: revision,
		receipt: position.ReceiptFromProto(stored.Receipt), ScanBeganTS: stored.ScanBeganTs,
	}
}

// encode leaves out the gaps that only other parts' spans make, of which there may be one for each range.
func (p PartProgress) encode(acceptTS uint64, part Part) *catalogv1.Progress {
	return &catalogv1.Progress{
		AcceptTs: acceptTS, Ts: p.TS, Owed: part.Territory.Bounds().Outline(p.Owed).Proto(), AdvanceTs: p.advanceTS, SnapshotRows: p.Rows, SnapshotBytes: p.Bytes,
		Edition: p.edition, Session: p.session, Receipt: p.receipt.Proto(), ScanBeganTs: p.ScanBeganTS,
	}
}

func (p PartProgress) position(part keys.Set) position.Position {
	return position.Position{TS: p.TS, Unscanned: part.Intersect(p.Owed), Rows: p.Rows, Bytes: p.Bytes}
}

// accept returns the stored position after reader's acknowledgement, and whether that differs from p.
//
// A session's acknowledgements may arrive in any order, so within one the position only moves forward. A later
// session's replaces it, even if it is older: that consumer may have begun from a backup, and its copy is what counts.
func (p PartProgress) accept(acked position.Position, reader *pullerv1.Reader, part Part, census admission.Census) (PartProgress, bool) {
	next, mayOwe := p, p.Owed
	switch {
	case reader.Session > p.session:
		next.Rows, next.Bytes, mayOwe = 0, 0, p.Owed.Union(acked.Unscanned.Intersect(part.Territory.Bounds()))
	case acked.TS < p.TS || reader.Edition < p.edition:
		return p, false
	case acked.TS > p.TS || reader.Edition > p.edition: // Another scan may have begun.
		next.Rows, next.Bytes = 0, 0
	}
	next.TS, next.edition, next.session = acked.TS, reader.Edition, reader.Session
	next.Rows, next.Bytes = max(next.Rows, acked.Rows), max(next.Bytes, acked.Bytes)
	next.Owed = part.owedSpans(acked.Unscanned.Intersect(mayOwe), mayOwe, census)
	if keyBytes(next.Owed) > max(maxOwedBytes, keyBytes(p.Owed)) {
		next.Owed = part.owedSpans(mayOwe, keys.Set{keys.Everything}, census)
	}
	return next, next.TS != p.TS || next.edition != p.edition || next.session != p.session || !slices.Equal(next.Owed, p.Owed)
}

// owedSpans returns short spans that cover p's unscanned keys. They stay out of other parts'
// own spans, so that the parts' positions can be summed.
func (p Part) owedSpans(unscanned, before keys.Set, census admission.Census) keys.Set {
	return summarize(p.Ranges.Outline(unscanned), before, p.Ranges, census).Intersect(p.Territory.Bounds())
}

// publishable returns spans that cover owed, and that are short enough for all the parts' positions to fit one write to etcd.
func (s *shape) publishable(part int, owed keys.Set) keys.Set {
	spans, budget := s.parts[part].Territory.Bounds().Outline(owed), chunkBytes/len(s.parts)
	if keyBytes(spans)+spanOverhead*len(spans) <= budget {
		return spans
	}
	span, longest := spans.Span(), (budget-spanOverhead)/2
	if span.Start = span.Start[:min(len(span.Start), longest)]; span.End != keys.Infinity && len(span.End) > longest {
		span.End = keys.Prefix([]byte(span.End[:longest])).End
	}
	return keys.Set{span}
}

// summarize returns spans that cover unscanned, within the budget if it can.
// They never cover a key of part that is outside before, so no range that was
// once stored as scanned is owed again.
func summarize(unscanned, before, part keys.Set, census admission.Census) keys.Set {
	if len(unscanned) == 0 {
		return nil
	}
	type gap struct {
		keys.Range
		shards uint64
	}
	var kept []keys.Range
	var optional []gap
	budget := owedBytes
	keep := func(r keys.Range) {
		kept = append(kept, r)
		budget -= len(r.Start) + len(r.End) + spanOverhead
	}
	for i := 1; i < len(unscanned); i++ {
		between := keys.Range{Start: unscanned[i-1].End, End: unscanned[i].Start}
		switch {
		case !part.Overlaps(between):
		case len(part.Clip(between).Subtract(before)) > 0:
			keep(between)
		default:
			optional = append(optional, gap{between, census.Count(keys.Set{between})})
		}
	}
	slices.SortStableFunc(optional, func(a, b gap) int { return cmp.Compare(b.shards, a.shards) })
	for _, g := range optional {
		if budget <= 0 {
			break
		}
		keep(g.Range)
	}
	return keys.Set{unscanned.Span()}.Subtract(keys.NewSet(kept...))
}

// Acknowledged reports whether a consumer has acknowledged anything since the last seek, import or change of parts.
func (p PartProgress) Acknowledged() bool { return p.session != 0 }

// Follows reports whether the position was acknowledged after sub's last change in place.
func (p PartProgress) Follows(sub *Subscription) bool {
	return p.Acknowledged() && p.edition >= sub.Edition
}
