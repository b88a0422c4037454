package client

import (
	"iter"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// Kind says which fields of an Event are set.
type Kind int

// The kinds of event.
const (
	// Opened begins a stream, and each reconnection: changes above TS follow.
	Opened Kind = iota + 1
	// Rows carries changes; see Event.Changes.
	Rows
	// Checkpoint carries a Position that resumes above TS, and perhaps a Watermark.
	Checkpoint
	// SnapshotFinished follows the last snapshot row. TS is the snapshot's.
	SnapshotFinished
	// Rewind says that the changes above TS in Ranges come again, in order.
	Rewind
	// Heartbeat follows a second with no other event.
	Heartbeat
)

// Event is one step of a stream.
type Event struct {
	Kind Kind
	TS   uint64
	// Position covers every event before this one. Store it, or pass it to Stream.Ack.
	Position []byte
	// Watermark, unless 0, says that every change at or below it has been delivered.
	Watermark uint64
	// Snapshot, on Opened, says that snapshot rows follow.
	Snapshot   bool
	Ranges     []*fairfeedv1.KeyRange
	WaitingFor string

	encoded []byte
	handout *handout
}

// Change is a committed write, or a row of the snapshot. It has the fields Key,
// Value, PreviousValue, CommitTS and Op.
type Change = change.Change

// The values of Change.Op.
const (
	Put      = fairfeedv1.Change_PUT
	Delete   = fairfeedv1.Change_DELETE
	Snapshot = fairfeedv1.Change_SNAPSHOT
)

// Changes yields the changes of a Rows event, each key's in commit order. Their
// bytes belong to the event and stay valid; keeping one keeps the whole event.
//
// If the stream's lease lapses meanwhile, the loop over the latest event ends early. Next then
// returns the rest as another event, or ABORTED if a successor has taken over.
func (e Event) Changes() iter.Seq[Change] {
	if e.handout == nil {
		return change.All(e.encoded)
	}
	return e.handout.changes
}

func newEvent(response *fairfeedv1.SubscribeResponse) Event {
	switch e := response.Event.(type) {
	case *fairfeedv1.SubscribeResponse_Opened:
		return Event{Kind: Opened, TS: e.Opened.ResumeTs, Snapshot: e.Opened.Snapshot}
	case *fairfeedv1.SubscribeResponse_Changes:
		event := Event{Kind: Rows}
		for _, c := range e.Changes.Changes {
			event.encoded = change.Append(event.encoded, &Change{Key: c.Key, Value: c.Value, PreviousValue: c.PreviousValue, CommitTS: c.CommitTs, Op: c.Op})
		}
		return event
	case *fairfeedv1.SubscribeResponse_Checkpoint:
		return Event{Kind: Checkpoint, TS: e.Checkpoint.ResumeTs, Position: e.Checkpoint.Position, Watermark: e.Checkpoint.Watermark}
	case *fairfeedv1.SubscribeResponse_SnapshotFinished:
		return Event{Kind: SnapshotFinished, TS: e.SnapshotFinished.SnapshotTs}
	case *fairfeedv1.SubscribeResponse_Rewind:
		return Event{Kind: Rewind, TS: e.Rewind.Ts, Ranges: e.Rewind.Ranges}
	default:
		return Event{Kind: Heartbeat, WaitingFor: response.GetHeartbeat().GetWaitingFor()}
	}
}
