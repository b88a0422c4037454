package pipeline

import (
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/merge"
)

// Output takes a stream. Its functions are called in order, and may block to slow it.
type Output struct {
	// Changes takes encoded changes, which it may keep but not write to.
	Changes func(encoded []byte) error
	// Event takes everything else. It must keep no bytes of decoded rows.
	Event func(*fairfeedv1.SubscribeResponse) error
}

// ToMessages makes messages for a gRPC server to send.
func ToMessages(send func(*fairfeedv1.SubscribeResponse) error) Output {
	return Output{Event: send, Changes: func(encoded []byte) error { return send(changesEvent(encoded)) }}
}

// changesEvent decodes nothing: the changes travel as the message's unknown fields, which are written out as they are.
func changesEvent(encoded []byte) *fairfeedv1.SubscribeResponse {
	changes := new(fairfeedv1.Changes)
	changes.ProtoReflect().SetUnknown(encoded)
	return &fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Changes{Changes: changes}}
}

// timed notes when out is used. keepAlive wraps a stage before it that may hold changes back or drop them.
// The merge sends no heartbeat while it has changes, and a consumer takes silence for a lost connection.
func timed(out Output) (_ Output, keepAlive func(func([]byte) error) func([]byte) error) {
	used := time.Now()
	note := func(err error) error {
		used = time.Now()
		return err
	}
	keepAlive = func(stage func([]byte) error) func([]byte) error {
		return func(encoded []byte) error {
			if err := stage(encoded); err != nil || time.Since(used) < merge.HeartbeatAfter {
				return err
			}
			return note(out.Event(Heartbeat("the next checkpoint")))
		}
	}
	return Output{
		Changes: func(encoded []byte) error { return note(out.Changes(encoded)) },
		Event:   func(event *fairfeedv1.SubscribeResponse) error { return note(out.Event(event)) },
	}, keepAlive
}

// Heartbeat returns that event.
func Heartbeat(waitingFor string) *fairfeedv1.SubscribeResponse {
	return &fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Heartbeat{Heartbeat: &fairfeedv1.Heartbeat{WaitingFor: waitingFor}}}
}
