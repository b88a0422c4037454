package position

import (
	"cmp"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Receipt says how much one part has given a destination that stores its positions. The sink stamps it on each
// position, so the destination keeps the one that it has reached, and the catalog the one that it must have reached.
// The zero Receipt asks for nothing.
type Receipt struct {
	Base Base
	// TS is that of the last checkpoint that brought changes. Those that bring none need not be stored.
	TS uint64
	// Sequence is the highest number that a file sink has given a marker. Only acknowledgements have it, and it is no measure of rows.
	Sequence uint64
	// Ends is how far a Kafka sink has written its topics. Only acknowledgements have it.
	Ends string
}

// Base names the last checkpoint that brought what no replay of changes would bring again: an epoch, a clear or rows
// of a snapshot. For one part number it only rises, whatever becomes of the subscription.
type Base struct{ Epoch, Session, Serial uint64 }

// Compare orders bases by age.
func (b Base) Compare(other Base) int {
	return cmp.Or(cmp.Compare(b.Epoch, other.Epoch), cmp.Compare(b.Session, other.Session), cmp.Compare(b.Serial, other.Serial))
}

// Before reports whether r is from earlier in a stream than other.
func (r Receipt) Before(other Receipt) bool {
	return cmp.Or(r.Base.Compare(other.Base), cmp.Compare(r.TS, other.TS)) < 0
}

// Proto returns nil for the zero Receipt.
func (r Receipt) Proto() *fairfeedv1.SinkReceipt {
	if r == (Receipt{}) {
		return nil
	}
	return &fairfeedv1.SinkReceipt{Epoch: r.Base.Epoch, Session: r.Base.Session, Serial: r.Base.Serial, Ts: r.TS, Sequence: r.Sequence, Ends: []byte(r.Ends)}
}

// ReceiptFromProto undoes Proto.
func ReceiptFromProto(wire *fairfeedv1.SinkReceipt) Receipt {
	base := Base{Epoch: wire.GetEpoch(), Session: wire.GetSession(), Serial: wire.GetSerial()}
	return Receipt{Base: base, TS: wire.GetTs(), Sequence: wire.GetSequence(), Ends: string(wire.GetEnds())}
}

// Stamp returns token with r on it.
func Stamp(token []byte, r Receipt) ([]byte, error) {
	body, err := decodeBody(token)
	if err != nil {
		return nil, err
	}
	body.Receipt = r.Proto()
	return encodeBody(body)
}

// ReceiptOf returns a token's receipt. One that has none stands for all that its session delivered up to its timestamp.
func ReceiptOf(token []byte) (r Receipt, stamped bool) {
	body, _ := decodeBody(token)
	if body.GetReceipt() != nil {
		return ReceiptFromProto(body.Receipt), true
	}
	return Receipt{Base: Base{Epoch: body.GetReader().GetEpoch(), Session: body.GetReader().GetSession()}, TS: body.GetTs()}, false
}

// Due is what a destination must hold of one part number.
type Due struct {
	Receipt
	// Generation is set if the acknowledgement came from a release that wrote no receipts. Base.Epoch is then the edition
	// that was acknowledged, and TS the acknowledged timestamp, which an idle destination may not have stored.
	Generation uint64
	// Ceiling is a number up to which markers may have been added, beyond Sequence. The destination need not hold them.
	Ceiling uint64
	// Forgotten says that the catalog has lost acknowledgements, so any number up to Ceiling may have had one.
	Forgotten bool
}
