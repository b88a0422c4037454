package pipeline

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// pauseBytes is over a second of a very busy stream.
const pauseBytes = 128 << 20

// heldRows is the changes that have come before their schema is known, or before a schema change that they must follow.
// Once they are many, the pieces that are past the limit wait. One that is behind must be read on, so they may overflow still.
type heldRows struct {
	memory *budget.Bytes
	chunks []chunk
	bytes  int64
	// overflowed says that all changes above the limit are dropped, and must be read again.
	overflowed bool
	pause      atomic.Pointer[pause]
}

type chunk struct {
	encoded []byte
	lowTS   uint64
}

type pause struct {
	above uint64
	over  chan struct{}
}

// sift holds the changes of tables above limit, and returns the others.
func (h *heldRows) sift(encoded []byte, limit uint64) (ready []byte) {
	later := chunk{lowTS: math.MaxUint64}
	waits := func(c *change.Change) bool { return c.CommitTS > limit && schema.IsTableKey(c.Key) }
	ready = change.Filter(encoded, func(c *change.Change) bool {
		if !waits(c) {
			return true
		}
		later.lowTS = min(later.lowTS, c.CommitTS)
		return false
	})
	if len(ready) == len(encoded) || h.overflowed {
		return ready
	}
	if later.encoded = encoded; len(ready) > 0 {
		later.encoded = change.Filter(encoded, waits)
	}
	h.chunks = append(h.chunks, later)
	h.charge(len(later.encoded))
	return ready
}

// release passes on the changes up to limit, in the order in which they came.
func (h *heldRows) release(limit uint64, pass func(encoded []byte) error) error {
	all := h.chunks
	h.chunks = all[:0] // writing in place never overtakes the reading
	for _, c := range all {
		if c.lowTS > limit {
			h.chunks = append(h.chunks, c)
			continue
		}
		h.charge(-len(c.encoded))
		if err := pass(h.sift(c.encoded, limit)); err != nil {
			return err
		}
	}
	clear(all[len(h.chunks):])
	return nil
}

func (h *heldRows) rewind(set keys.Set, ts uint64) {
	for i, c := range h.chunks {
		h.chunks[i].encoded = change.Filter(c.encoded, func(c *change.Change) bool {
			return c.CommitTS <= ts || c.Op == fairfeedv1.Change_SNAPSHOT || !set.Contains(string(c.Key))
		})
		h.charge(len(h.chunks[i].encoded) - len(c.encoded))
	}
	h.chunks = slices.DeleteFunc(h.chunks, func(c chunk) bool { return len(c.encoded) == 0 })
}

func (h *heldRows) charge(bytes int) {
	h.bytes += int64(bytes)
	h.memory.Add(int64(bytes))
}

func (h *heldRows) drop() {
	h.charge(-int(h.bytes))
	h.chunks, h.overflowed = nil, false
}

// regulate follows any change to what is held, or to the limit.
func (h *heldRows) regulate(limit uint64) {
	free := h.memory.Free()
	if free < 0 && h.bytes > 0 {
		h.drop()
		h.overflowed = true
	}
	full, current := h.overflowed || h.bytes > max(min(free, pauseBytes), 0), h.pause.Load()
	if current != nil && (!full || current.above != limit) {
		h.pause.Store(nil)
		defer close(current.over)
	}
	if full && h.pause.Load() == nil {
		h.pause.Store(&pause{limit, make(chan struct{})})
	}
}

func (h *heldRows) await(ctx context.Context, ts uint64) {
	for p := h.pause.Load(); p != nil && ts > p.above; p = h.pause.Load() {
		select {
		case <-p.over:
		case <-ctx.Done():
			return
		}
	}
}
