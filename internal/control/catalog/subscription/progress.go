package subscription

import (
	"cmp"
	"slices"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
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

	// Edition is the last that is acknowledged. The scans of later ones are in Owed already.
	Edition uint64
	// Session acknowledged it. It is 0 if none has, or the parts have been divided or imported since.
	Session uint64
	// Receipt came with the acknowledgement, if a sink's destination stores positions (receipt.go).
	Receipt position.Receipt
	// AdvanceTS is when TS last rose, or the consumer came back.
	AdvanceTS uint64
	// Revision is 0 until the position is first stored.
	Revision int64
}

// StartOf returns the positions with which sub's generation began.
func StartOf(sub *Subscription) Progress {
	progress := make(Progress, len(sub.Parts))
	for i, part := range sub.Parts {
		progress[i] = PartProgress{TS: sub.StartTS, AdvanceTS: sub.Head.GetAcceptTs()} // A puller reads for itself with no head.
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
		return cmp.Or(cmp.Compare(a.TS, b.TS), cmp.Compare(a.AdvanceTS, b.AdvanceTS))
	})
}

func (p Progress) OldestEdition() uint64 {
	return slices.MinFunc(p, func(a, b PartProgress) int { return cmp.Compare(a.Edition, b.Edition) }).Edition
}

// DecodeProgress reads a part's position, which etcd stored at revision.
func DecodeProgress(stored *catalogv1.Progress, part Part, revision int64) PartProgress {
	return PartProgress{
		TS: stored.Ts, Owed: keys.SetFromProto(stored.Owed).Intersect(part.Territory.Bounds()), Rows: stored.SnapshotRows, Bytes: stored.SnapshotBytes,
		Edition: stored.Edition, Session: stored.Session, AdvanceTS: stored.AdvanceTs, Revision: revision,
		Receipt: position.ReceiptFromProto(stored.Receipt), ScanBeganTS: stored.ScanBeganTs,
	}
}

// Encode leaves out the gaps that only other parts' spans make, of which there may be one for each range.
func (p PartProgress) Encode(acceptTS uint64, part Part) *catalogv1.Progress {
	return &catalogv1.Progress{
		AcceptTs: acceptTS, Ts: p.TS, Owed: part.Territory.Bounds().Outline(p.Owed).Proto(), AdvanceTs: p.AdvanceTS, SnapshotRows: p.Rows, SnapshotBytes: p.Bytes,
		Edition: p.Edition, Session: p.Session, Receipt: p.Receipt.Proto(), ScanBeganTs: p.ScanBeganTS,
	}
}

func (p PartProgress) Position(part keys.Set) position.Position {
	return position.Position{TS: p.TS, Unscanned: part.Intersect(p.Owed), Rows: p.Rows, Bytes: p.Bytes}
}

// accept returns the stored position after reader's acknowledgement, and whether that differs from p.
//
// A session's acknowledgements may arrive in any order, so within one the position only moves forward. A later
// session's replaces it, even if it is older: that consumer may have begun from a backup, and its copy is what counts.
func (p PartProgress) accept(acked position.Position, reader *pullerv1.Reader, part Part, census admission.Census) (PartProgress, bool) {
	next, mayOwe := p, p.Owed
	switch {
	case reader.Session > p.Session:
		next.Rows, next.Bytes, mayOwe = 0, 0, p.Owed.Union(acked.Unscanned.Intersect(part.Territory.Bounds()))
	case acked.TS < p.TS || reader.Edition < p.Edition:
		return p, false
	case acked.TS > p.TS || reader.Edition > p.Edition: // Another scan may have begun.
		next.Rows, next.Bytes = 0, 0
	}
	next.TS, next.Edition, next.Session = acked.TS, reader.Edition, reader.Session
	next.Rows, next.Bytes = max(next.Rows, acked.Rows), max(next.Bytes, acked.Bytes)
	next.Owed = part.owedSpans(acked.Unscanned.Intersect(mayOwe), mayOwe, census)
	if KeyBytes(next.Owed) > max(maxOwedBytes, KeyBytes(p.Owed)) {
		next.Owed = part.owedSpans(mayOwe, keys.Set{keys.Everything}, census)
	}
	return next, next.TS != p.TS || next.Edition != p.Edition || next.Session != p.Session || !slices.Equal(next.Owed, p.Owed)
}

// owedSpans returns short spans that cover p's unscanned keys. They stay out of other parts'
// own spans, so that the parts' positions can be summed.
func (p Part) owedSpans(unscanned, before keys.Set, census admission.Census) keys.Set {
	return summarize(p.Ranges.Outline(unscanned), before, p.Ranges, census).Intersect(p.Territory.Bounds())
}

// Publishable returns spans that cover owed, and that are short enough for all the parts' positions to fit one write to etcd.
func (s *Shape) Publishable(part int, owed keys.Set) keys.Set {
	spans, budget := s.Parts[part].Territory.Bounds().Outline(owed), ChunkBytes/len(s.Parts)
	if KeyBytes(spans)+spanOverhead*len(spans) <= budget {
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
func (p PartProgress) Acknowledged() bool { return p.Session != 0 }

// Follows reports whether the position was acknowledged after sub's last change in place.
func (p PartProgress) Follows(sub *Subscription) bool {
	return p.Acknowledged() && p.Edition >= sub.Edition
}

// AfterAck returns a part's stored position once reader has acknowledged token, and the token's own under the present edition.
func (e Standing) AfterAck(reader *pullerv1.Reader, token []byte) (next PartProgress, at position.Position, isNews bool) {
	_, acked, _ := e.PositionKey().Open(token) // It has been decoded once.
	at = e.Shape.Editions.Advance(acked, reader.Edition)
	stored := e.Progress[reader.Part]
	if at.TS > stored.TS || reader.Edition > stored.Edition { // A DDL, an import or new rules may have brought rows.
		stored.Owed = stored.Owed.Union(at.Unscanned.Clip(schema.TableKeys))
	}
	next, moved := stored.accept(at, reader, e.Parts[reader.Part], e.Census)
	next.Receipt = e.receiptAfter(reader.Part, reader.Session, token)
	return next, at, moved || next.Receipt != stored.Receipt
}

// OwedAgain returns the keys that acked owes, and that a stream from last would never scan.
func (s *Subscription) OwedAgain(acked position.Position, last PartProgress) keys.Set {
	again := acked.Unscanned.Subtract(last.Owed)
	for since, brought := range acked.OwedSince.ByTS() {
		isEdition := slices.ContainsFunc(s.Shape.Editions.Edits, func(e Edit) bool { return e.Edition == since })
		if isEdition && since > last.Edition || !isEdition && since > last.TS {
			again = again.Subtract(brought)
		}
	}
	return again
}

// CheckAck says why a position of reader cannot be merged into e, which is empty if there is no such subscription.
func (e Standing) CheckAck(reader *pullerv1.Reader) error {
	if e.Subscription == nil {
		return fail.NotFound(reader.Name)
	}
	// A consumer that has just subscribed again may still have an acknowledgement on its way, and must not be told to stop.
	if e.HasSuccessor(reader) && !position.WasTakenOverEarlier(reader, e.Fence()) &&
		(int(reader.Part) >= len(e.Progress) || !e.Progress[reader.Part].Acknowledged()) {
		return fail.Unavailable("an import has ended this session of subscription %q, and a later one has begun", reader.Name)
	}
	if err := e.CheckReader(reader); err != nil {
		return err
	}
	if !e.Shape.Editions.Knows(reader.Edition) {
		return fail.Invalid("the position is of edition %d, which subscription %q does not know", reader.Edition, reader.Name)
	}
	return nil
}

// Snapshot sums the parts' progress in the snapshot. It leaves the timestamp out.
func (p Progress) Snapshot() position.Position {
	var sum position.Position
	var owed []keys.Range
	for _, part := range p {
		owed, sum.Rows, sum.Bytes = append(owed, part.Owed...), sum.Rows+part.Rows, sum.Bytes+part.Bytes
	}
	sum.Unscanned = keys.NewSet(owed...)
	return sum
}

// ScanBegan returns when the oldest of the parts' scans was accepted, or brought by a DDL, and how long it waited for its first consumer.
func (s *Subscription) ScanBegan(progress Progress) (_ time.Time, firstWait time.Duration) {
	var owing []uint64
	for _, part := range progress {
		if len(part.Owed) > 0 {
			owing = append(owing, part.ScanBeganTS)
		}
	}
	if len(owing) > 0 {
		if began := tso.Time(slices.Min(owing)); began.After(s.StartTime) {
			return began, 0
		}
	}
	return s.StartTime, s.FirstConsumerWait()
}

// Ticket returns the place of s's snapshot among the others, for the scheduler and for forecasts alike.
// Among its like, the oldest subscription goes first, but see chargeForRestart.
func (s *Subscription) Ticket() admission.Ticket {
	return admission.Ticket{
		Name: s.Name, ID: max(s.ID, s.Head.GetRequeuedTs()), Priority: ScanPriority(s.Priority), Rolling: s.Rolling,
		Shards: s.Census.Shards, Nodes: len(s.Census.ByNode),
	}
}

// Earlier is min for timestamps, of which 0 stands for none.
func Earlier(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
