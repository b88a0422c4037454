package pipeline

import fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"

// Output takes a stream. Its functions are called in order, and may block to slow it.
type Output struct {
	// Changes takes encoded changes, which it may keep but not write to.
	Changes func(encoded []byte) error
	// Event takes everything else.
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
