package keys

import "google.golang.org/protobuf/proto"

// eventBytes keeps an event within every gRPC client's default limit.
const eventBytes = 1 << 20

// EventSized cuts s into pieces that each fit in an event. An empty set is one piece.
func (s Set) EventSized() (pieces []Set) {
	first, size := 0, 0
	for i, r := range s {
		if size >= eventBytes {
			pieces, first, size = append(pieces, s[first:i]), i, 0
		}
		size += proto.Size(r.Proto())
	}
	return append(pieces, s[first:])
}
