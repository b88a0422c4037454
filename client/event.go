package client

import (
	"iter"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Kind says which fields of an Event are set.
type Kind int

// The kinds of event.
const (
	// Opened begins a stream, and each reconnection: changes above TS follow.
	// For tables in several parts it has Keys, and every later event concerns only the rows with those.
	Opened Kind = iota + 1
	// Rows carries changes; see Event.Changes, and for tables Event.Rows.
	Rows
	// Checkpoint carries a Position that resumes above TS, and perhaps a Watermark.
	Checkpoint
	// SnapshotFinished follows the last snapshot row. TS is the snapshot's.
	SnapshotFinished
	// Rewind says that the changes above TS in Ranges come again, in order.
	Rewind
	// Heartbeat follows a second with no other event.
	Heartbeat
	// Clear says to delete Keys from your copy: they are no longer followed, TiDB has dropped them, or their rows come again.
	// It follows Opened, or for a DDL or an import a Checkpoint. Its version is (Epoch, TS).
	Clear
	// Reassigned says that the keys were divided anew, and that this part has no others than Keys.
	// If the part has a copy of its own, delete the others. If the parts share one, do nothing.
	Reassigned
	// ClearOwn is Clear for just the rows that this subscription wrote. It comes only if the spec says that the copy is shared.
	ClearOwn
	// Tables lists every table that is followed. It follows Opened. Go by the ids, and drop any other tables and partitions from your copy.
	Tables
	// SchemaChange has the TableChanges that commit at TS. Apply them as a whole, since tables can swap names.
	SchemaChange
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
	// KeysOnly, on Opened, says that every Value is empty, whatever was written, and that tables have just their primary keys.
	KeysOnly bool
	// Edition, on Opened, is the timestamp of the subscription's last change in place.
	Edition uint64
	// Generation, on Opened, is 1 until the subscription is sought.
	Generation uint64
	// Epoch rises whenever the subscription is created, sought, changed in place or imported. A row's version is
	// (Epoch, CommitTS). A copy is right in any order of arrival if the highest version wins, and a Clear removes only lower ones.
	Epoch uint64
	Keys  *Keys
	// ClearedIDs, on a Clear of tables, lists the partitions, and the tables that have none, of which it covers all of the part's rows.
	ClearedIDs []int64
	// The process's streams share their definitions of tables, so clone one before you change it.
	Tables       []*fairfeedv1.Table
	TableChanges []*fairfeedv1.TableChange

	encoded []byte
	handout *handout
	// tables is nil unless the subscription follows some.
	tables *row.Tables
	// replanTS, on Opened and unless 0, says that another Opened follows the first checkpoint at or above it.
	replanTS uint64
}

// Keys is some keys of one part. Its method Contains tests a key. It has all that are
// in its field Ranges, and some of those in HashedRanges. Both list ranges by Start and End.
type Keys = keys.Share

// Change is a committed write, or a row of the snapshot. It has the fields Key,
// Value, PreviousValue, StartTS, CommitTS and Op. The two timestamps name its transaction.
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
		event := Event{Kind: Opened, TS: e.Opened.ResumeTs, Snapshot: e.Opened.Snapshot, Edition: e.Opened.Edition, Generation: e.Opened.Generation, Epoch: e.Opened.Epoch}
		if event.KeysOnly = e.Opened.KeysOnly; e.Opened.Keys != nil {
			event.Keys = new(keys.ShareFromProto(e.Opened.Keys))
		}
		return event
	case *fairfeedv1.SubscribeResponse_Checkpoint:
		return Event{Kind: Checkpoint, TS: e.Checkpoint.ResumeTs, Position: e.Checkpoint.Position, Watermark: e.Checkpoint.Watermark}
	case *fairfeedv1.SubscribeResponse_SnapshotFinished:
		return Event{Kind: SnapshotFinished, TS: e.SnapshotFinished.SnapshotTs}
	case *fairfeedv1.SubscribeResponse_Rewind:
		return Event{Kind: Rewind, TS: e.Rewind.Ts, Ranges: e.Rewind.Ranges}
	case *fairfeedv1.SubscribeResponse_Clear:
		return Event{Kind: Clear, TS: e.Clear.BeforeTs, Keys: new(keys.ShareFromProto(e.Clear)), ClearedIDs: e.Clear.Ids}
	case *fairfeedv1.SubscribeResponse_ClearOwn:
		return Event{Kind: ClearOwn, Keys: new(keys.ShareFromProto(e.ClearOwn)), ClearedIDs: e.ClearOwn.Ids}
	case *fairfeedv1.SubscribeResponse_Tables:
		return Event{Kind: Tables, Tables: e.Tables.Tables}
	case *fairfeedv1.SubscribeResponse_SchemaChange:
		return Event{Kind: SchemaChange, TS: e.SchemaChange.Ts, TableChanges: e.SchemaChange.Tables}
	case *fairfeedv1.SubscribeResponse_Reassigned:
		return Event{Kind: Reassigned, Keys: new(keys.ShareFromProto(e.Reassigned))}
	default:
		return Event{Kind: Heartbeat, WaitingFor: response.GetHeartbeat().GetWaitingFor()}
	}
}
