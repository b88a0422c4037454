package client

import (
	"iter"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Row is a change of one of a table's rows. It has the fields Table, PartitionID, Key, Op, StartTS, CommitTS,
// Values and PreviousValues, which are as in the API's Row. Values has one for each of Table.Columns.
type Row = row.Row

// Value is one column of a Row. Any has the methods IsNull, String, AppendSQL and AppendJSON.
// Int64, Uint64, Float64, Bytes, Time and Duration each suit some of the columns' types.
type Value = row.Value

var errNoTables = status.Error(codes.FailedPrecondition, "the subscription follows keys and not tables, so it has Changes and no Rows")

// Rows is Changes, decoded, for a subscription to tables. A row and its values are valid until the next is yielded.
// It ends with an error at a row that cannot be decoded. Acknowledge no later position then.
func (e Event) Rows() iter.Seq2[*Row, error] { return e.Decode(e.Changes()) }

// Rows is Changes, decoded as by Event.Rows.
func (b *Batch) Rows() iter.Seq2[*Row, error] { return decodeAll(b.tables, b.Changes()) }

func decodeAll(tables *row.Tables, all iter.Seq2[Change, error]) iter.Seq2[*Row, error] {
	return func(yield func(*Row, error) bool) {
		var failure error
		changes := func(yield func(Change) bool) {
			for c, err := range all {
				if failure = err; err != nil || !yield(c) {
					return
				}
			}
		}
		if (Event{tables: tables}).Decode(changes)(yield); failure != nil {
			yield(nil, failure)
		}
	}
}

// Decode is Rows for changes that you have kept. No Opened or SchemaChange may lie between them and e.
func (e Event) Decode(changes iter.Seq[Change]) iter.Seq2[*Row, error] {
	return func(yield func(*Row, error) bool) {
		var decoded Row
		var buffer row.Buffer
		for c := range changes {
			buffer.Reset()
			if e.tables == nil {
				yield(nil, errNoTables)
				return
			}
			if err := e.tables.Decode(&decoded, &buffer, &c); err != nil {
				yield(nil, status.Error(codes.FailedPrecondition, err.Error()))
				return
			}
			if !yield(&decoded, nil) {
				return
			}
		}
	}
}

// tableEvents follows a stream's definitions of tables.
type tableEvents struct {
	tracker row.Tracker
	any     bool
	// begun is a list whose end is still to come.
	begun Event
}

// join makes one event of a list that comes in several messages.
func (t *tableEvents) join(response *fairfeedv1.SubscribeResponse) (_ Event, whole bool) {
	t.tracker.See(response)
	event := newEvent(response)
	switch event.Kind {
	case Opened:
		t.begun = Event{}
	case Tables, SchemaChange:
		event.Tables, event.TableChanges = append(t.begun.Tables, event.Tables...), append(t.begun.TableChanges, event.TableChanges...)
		t.any, t.begun = true, Event{}
		if response.GetTables().GetMore() || response.GetSchemaChange().GetMore() {
			t.begun = event
			return event, false
		}
	}
	return event, true
}

func (t *tableEvents) current() *row.Tables {
	if !t.any {
		return nil
	}
	return t.tracker.Current()
}
