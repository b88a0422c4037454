package client

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

var errExpired = errors.New("client: a batch was read after the next was asked for")

// held is the rows that no batch has covered yet. Those that wait for long, or go to the disk, are sorted
// by time, so that a batch reads only its own. History comes in key order, and each part of it spans every batch.
type held struct {
	// runs is in the order of arrival, and so of falling level.
	runs       []*run
	memoryLeft int64
	// chunkBytes is the least that is read from the disk.
	chunkBytes int
	disk       *scratch.Disk
	// spilling takes the next chunks that go there.
	spilling *spillFile
}

func newHeld(memoryBytes int64, disk *scratch.Disk) held {
	return held{memoryLeft: memoryBytes, chunkBytes: int(min(max(memoryBytes/chunksInMemory, minChunkBytes), maxChunkBytes)), disk: disk}
}

// add keeps the rows even if it fails, in memory beyond the limit.
func (h *held) add(event Event) error {
	// The loop may end early, and then the rest comes as another event.
	c, rows, sorted := chunk{oldest: math.MaxUint64}, 0, true
	for row := range event.Changes() {
		rows, sorted = rows+1, sorted && row.CommitTS >= c.newest
		c.oldest, c.newest = min(c.oldest, row.CommitTS), max(c.newest, row.CommitTS)
	}
	if rows == 0 {
		return nil
	}
	c.encoded, _, _ = change.Cut(event.encoded, rows, math.MaxInt)
	h.runs = append(h.runs, &run{chunks: []chunk{h.charge(c)}, sorted: sorted})
	if h.memoryLeft >= 0 {
		return nil
	}
	if err := h.spill(); err != nil && h.memoryLeft < 0 {
		return fmt.Errorf("hold changes until their watermark: %w", err)
	}
	return nil
}

// charge counts a chunk that is only in memory.
func (h *held) charge(c chunk) chunk {
	c.memory = int64(len(c.encoded))
	h.memoryLeft -= c.memory
	return c
}

// newest returns the highest timestamp that is held.
func (h *held) newest() (ts uint64) {
	for _, r := range h.runs {
		ts = max(ts, r.newest())
	}
	return ts
}

func (h *held) rewind(ranges keys.Set, ts uint64) {
	for _, r := range h.runs {
		if r.newest() > ts {
			r.rewinds = append(r.rewinds, rewind{ranges, ts})
		}
	}
}

// dropThrough forgets what a batch up to ts has covered.
func (h *held) dropThrough(ts uint64) {
	h.runs = slices.DeleteFunc(h.runs, func(r *run) bool {
		for len(r.chunks) > 0 && r.chunks[0].newest <= ts {
			h.dropChunk(r)
		}
		if len(r.chunks) > 0 {
			r.dropThrough(ts)
		}
		return len(r.chunks) == 0
	})
}

func (h *held) dropAll() { h.dropThrough(math.MaxUint64) }

// dropChunk frees r's first.
func (h *held) dropChunk(r *run) {
	h.memoryLeft += r.chunks[0].memory
	if file := r.chunks[0].file; file != nil {
		file.chunks--
		h.removeIfEmpty(file)
	}
	r.chunks[0], r.chunks = chunk{}, r.chunks[1:]
}
