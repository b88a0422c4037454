package leg

import (
	"cmp"
	"slices"

	"github.com/fairfeed/fairfeed/internal/change"
)

// sorter holds changes, in the log's own memory, until they are resolved.
type sorter struct {
	held  []heldChange
	ready []heldChange
}

type heldChange struct {
	ts      uint64
	encoded []byte
}

func (s *sorter) add(encoded []byte) {
	var c change.Change
	for n := change.Next(encoded, &c); n > 0; n = change.Next(encoded, &c) {
		s.held, encoded = append(s.held, heldChange{c.CommitTS, encoded[:n]}), encoded[n:]
	}
}

// release returns the changes at or below resolved, in commit order.
func (s *sorter) release(resolved uint64) []byte {
	size := 0
	s.held = slices.DeleteFunc(s.held, func(c heldChange) bool {
		if c.ts <= resolved {
			s.ready, size = append(s.ready, c), size+len(c.encoded)
		}
		return c.ts <= resolved
	})
	slices.SortFunc(s.ready, func(a, b heldChange) int { return cmp.Compare(a.ts, b.ts) })
	encoded := make([]byte, 0, size)
	for _, c := range s.ready {
		encoded = append(encoded, c.encoded...)
	}
	clear(s.ready)
	s.ready = s.ready[:0]
	return encoded
}
