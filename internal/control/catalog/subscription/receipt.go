package subscription

import (
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

// A stream that begins at the acknowledged position is right only for a destination that has had all that came before.
// So each acknowledgement records its receipt, and each seek, change and export carries the receipts on in the head, by
// part number. They are dropped only when the destination is to be filled afresh. Package sink compares them.

// SinkKind returns what the copy that s's sink fills can do.
func (s *Subscription) SinkKind() sinkkind.Kind { return SinkKindOf(s.Head) }

// SinkKindOf is SinkKind for a head.
func SinkKindOf(head *catalogv1.Head) sinkkind.Kind {
	kind, ofTables := sinkkind.Of(head.GetSpec().GetSink()), len(head.GetSpec().GetTables()) > 0
	kind.Mirrors, kind.ByAddress = kind.Mirrors && ofTables, kind.ByAddress && ofTables
	kind.SilentClears, kind.EventsOnly = kind.SilentClears && !ofTables, kind.EventsOnly && ofTables
	return kind
}

// carried returns the receipts from before s's acceptance. They are nil if an earlier release made that, and left the field as it was.
func (s *Subscription) carried() *fairfeedv1.SinkReceipts {
	if receipts := s.Head.SinkReceipts; receipts.GetEpoch() == s.Epoch {
		return receipts
	}
	return nil
}

// MovedAt returns the epoch at which s's sink last moved to another destination, or 0.
func (s *Subscription) MovedAt() uint64 { return s.Head.SinkReceipts.GetMovedAt() }

// needsReceipts reports whether a destination that stores positions or has offsets is s's, or may be again.
func (s *Subscription) needsReceipts() bool {
	if uri, version := s.Sink(); uri != "" || version == 0 && s.Head.SinkReceipts == nil && s.Head.SinkIdentity == nil {
		return s.SinkKind().KeepsPositions || s.SinkKind().HasOffsets
	}
	return true
}

// receiptAfter returns a part's receipt once session has acknowledged token.
func (e Standing) receiptAfter(part uint32, session uint64, token []byte) position.Receipt {
	receipt, stamped := position.ReceiptOf(token)
	// What a consumer takes while the sink is removed is due as well. A sink of an earlier release stamps nothing.
	if !stamped && (e.Head.Spec.Sink != "" || !e.needsReceipts()) {
		return position.Receipt{}
	}
	before := e.Progress[part]
	if session == before.Session && receipt.Before(before.Receipt) {
		return before.Receipt
	}
	receipt.Sequence = max(receipt.Sequence, before.Receipt.Sequence) // A consumer knows of none.
	return receipt
}

func (e Standing) Dues() []position.Due {
	carried := e.carried()
	dues := make([]position.Due, max(len(carried.GetParts()), len(e.Progress)))
	for part, wire := range carried.GetParts() {
		dues[part] = position.Due{Receipt: position.ReceiptFromProto(wire), Generation: wire.GetGeneration()}
	}
	for part, acked := range e.Progress {
		switch {
		case acked.Receipt != position.Receipt{}:
			dues[part] = position.Due{Receipt: acked.Receipt}
		case acked.Acknowledged() || carried == nil && e.showsDelivery(acked):
			dues[part] = position.Due{Receipt: position.Receipt{Base: position.Base{Epoch: acked.Edition}, TS: acked.TS}, Generation: e.Generation}
		}
	}
	// A part is let in only if the destination holds what the ended ones gave it, so its own receipt now stands for theirs.
	if e.Progress.hasReceipt() {
		dues = dues[:len(e.Progress)]
	}
	numbers := e.markerNumbers()
	dues = padded(dues, len(numbers))
	for part, used := range numbers {
		dues[part].Sequence = used
	}
	return dues
}

// markerNumbers returns the highest that each part number is known to have used. Unlike what is due, these hold
// whatever becomes of the part or of its rows, since the place's readers have passed them.
func (e Standing) markerNumbers() (used []uint64) {
	for part, receipt := range e.Head.SinkReceipts.GetParts() {
		used = raise(used, part, receipt.GetSequence())
	}
	for part, acked := range e.Progress {
		used = raise(used, part, acked.Receipt.Sequence)
	}
	return used
}

func padded[T any](s []T, length int) []T { return append(s, make([]T, max(length-len(s), 0))...) }

func raise(used []uint64, part int, number uint64) []uint64 {
	if number == 0 {
		return used
	}
	used = padded(used, part+1)
	used[part] = max(used[part], number)
	return used
}

func (p Progress) hasReceipt() bool {
	return slices.ContainsFunc(p, func(acked PartProgress) bool { return acked.Receipt != position.Receipt{} })
}

// showsDelivery reports whether a position from an earlier release's export rests on rows that its part has delivered.
func (s *Subscription) showsDelivery(acked PartProgress) bool {
	return (acked.TS > s.StartTS || acked.Rows > 0) && acked.Edition >= s.Division && !s.OwesRefill(acked)
}

// Receipts returns e's dues as an acceptance at epoch stores them, or nil if it needs none.
func (e Standing) Receipts(epoch uint64) *fairfeedv1.SinkReceipts {
	receipts := &fairfeedv1.SinkReceipts{Epoch: epoch, MovedAt: e.MovedAt()}
	if !e.needsReceipts() && receipts.MovedAt == 0 {
		return nil
	} else if !e.needsReceipts() {
		return receipts
	}
	for _, due := range e.Dues() {
		receipts.Parts = append(receipts.Parts, &fairfeedv1.SinkReceipt{
			Epoch: due.Base.Epoch, Session: due.Base.Session, Serial: due.Base.Serial, Ts: due.TS, Generation: due.Generation, Sequence: due.Sequence,
			Ends: []byte(due.Ends),
		})
	}
	return receipts
}

// ReceiptsAfterSeek is receipts for a generation that begins at startTS, and so sends the later changes again.
func (e Standing) ReceiptsAfterSeek(epoch, startTS uint64, snapshot bool) *fairfeedv1.SinkReceipts {
	receipts := e.Receipts(epoch)
	if snapshot && receipts != nil {
		receipts.Parts = OnlySequences(receipts.Parts)
	}
	for _, receipt := range receipts.GetParts() {
		receipt.Ts = min(receipt.Ts, startTS)
	}
	return receipts
}

// OnlySequences returns receipts that ask for no rows. A place that is filled afresh still has readers who have passed those numbers.
func OnlySequences(parts []*fairfeedv1.SinkReceipt) (kept []*fairfeedv1.SinkReceipt) {
	if !slices.ContainsFunc(parts, func(r *fairfeedv1.SinkReceipt) bool { return r.GetSequence() != 0 }) {
		return nil
	}
	for _, receipt := range parts {
		kept = append(kept, &fairfeedv1.SinkReceipt{Sequence: receipt.GetSequence()})
	}
	return kept
}

// ExportedReceipts is nil while the positions say as much.
func (e Standing) ExportedReceipts() *fairfeedv1.SinkReceipts {
	if e.carried() == nil && !e.Progress.hasReceipt() {
		return nil
	}
	return e.Receipts(0)
}
