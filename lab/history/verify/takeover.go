package verify

import (
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

const never record.Time = math.MaxInt64

// successorsFirstRow returns when a consumer that certainly took over from this stream's session first got a row, or was told to clear.
func (s *stream) successorsFirstRow() record.Time {
	first := never
	if s.Peek || len(s.Events) == 0 {
		return first
	}
	for _, r := range s.g.streams {
		if r.Part == s.Part && r.tookOverFrom(s) {
			first = min(first, firstRow(r.Stream))
		}
	}
	before, divided := s.g.Generation, false
	for _, next := range s.g.later {
		// After a change of parts, or a create under the same name, any part may have its keys.
		divided = divided || next.Divides != nil || before.Deleted && next.Restores == nil
		for _, r := range next.Streams {
			if (r.Part == s.Part || divided) && !r.Peek {
				first = min(first, firstRow(r))
			}
		}
		before = next
	}
	return first
}

// firstRow returns when the stream first got an event that changes a copy. Opened comes before its turn, and may name its keys.
func firstRow(s *record.Stream) record.Time {
	if i := slices.IndexFunc(s.Events, func(e record.Event) bool {
		return len(e.Rows)+len(e.TypedRows) > 0 || e.Keys != nil && e.Kind != record.Opened || e.Kind == record.Tables
	}); i >= 0 {
		return s.Events[i].At
	}
	return never
}

// checkHandedOut checks that the Go client gave nothing to a replaced consumer.
func (s *stream) checkHandedOut(e *record.Event) (late bool) {
	late = e.Asked > s.succeeded && s.Via != record.GRPC
	if late {
		s.fail(Takeover, "it was handed %s %v, %s after its successor began", e.Kind, e.Rows[:min(len(e.Rows), 1)], e.Asked-s.succeeded)
	}
	return late
}

// handOut applies an event to the copies.
func (s *stream) handOut(e *record.Event) {
	s.applyVersioned(e)
	late := s.checkHandedOut(e)
	// A process can freeze with an event in its hands, and plain gRPC buffers. The manual leaves those to the consumer.
	if late || s.holdsCopies(e) {
		s.g.copies.apply(s.Part, e)
		s.g.copies.spoiled = s.g.copies.spoiled || late
	}
}

// holdsCopies reports whether the stream was its part's last to be served, when an event came.
func (s *stream) holdsCopies(e *record.Event) bool { return !s.Peek && e.At < s.succeeded }
