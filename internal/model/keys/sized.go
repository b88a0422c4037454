package keys

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
)

const (
	// eventBytes keeps an event within every gRPC client's default limit.
	eventBytes = 1 << 20
	// rangeOverhead is the most that a range's encoding adds to its keys.
	rangeOverhead = 12
)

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

// EventCover returns part, or if that would not fit in an event, fewer ranges that cover it. It keeps the gaps that have most ranges of s.
func (s Set) EventCover(part Set) Set {
	size := 0
	for _, r := range part {
		size += len(r.Start) + len(r.End) + rangeOverhead
	}
	if size <= eventBytes {
		return part
	}
	type gap struct {
		Range
		ranges int
	}
	var gaps []gap
	for _, r := range (Set{part.Span()}).Subtract(part) {
		gaps = append(gaps, gap{r, len(s.Meeting(r))})
	}
	slices.SortStableFunc(gaps, func(a, b gap) int { return cmp.Compare(b.ranges, a.ranges) })
	var kept []Range
	for size = 0; len(gaps) > 0 && size < eventBytes; gaps = gaps[1:] {
		kept, size = append(kept, gaps[0].Range), size+len(gaps[0].Start)+len(gaps[0].End)+rangeOverhead
	}
	return Set{part.Span()}.Subtract(NewSet(kept...))
}
