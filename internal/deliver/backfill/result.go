package backfill

import (
	"slices"
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// Page is encoded changes that bring the job's keys within Range up to TS.
type Page struct {
	keys.Step
	// Changes must not be written to.
	Changes []byte
	// shared is set if other jobs have the same bytes.
	shared *sharedBytes
}

// sharedBytes is a buffer that the last of its holders recycles.
type sharedBytes struct {
	buffer  []byte
	holders atomic.Int32
}

// Recycle says that the receiver keeps nothing of Changes. It is optional, and must not be repeated.
func (p Page) Recycle() {
	if p.shared == nil {
		bufpool.Put(p.Changes)
	} else if p.shared.holders.Add(-1) == 0 {
		bufpool.Put(p.shared.buffer)
	}
}

// result is the pages that one call to a node brought. It is held once, however many reads share it.
type result struct {
	pages []Page
	// memory is what it holds of gate's until its last reader has released it.
	gate    *headroom.Gate
	memory  int64
	repair  bool
	readers atomic.Int32
}

// newResult counts as a repair's only if no newcomer can hold on to it.
func newResult(pages []Page, readers ...*read) *result {
	r := &result{pages: pages, gate: readers[0].job.pool.Gate}
	r.repair = !slices.ContainsFunc(readers, func(reader *read) bool { return !reader.cost.Repair })
	r.setReaders(len(readers))
	for i := range pages {
		r.memory += int64(cap(pages[i].Changes))
	}
	r.gate.Settle(queue.Cost{Memory: r.memory, Repair: r.repair})
	return r
}

// setReaders must precede any use of r by a reader.
func (r *result) setReaders(n int) {
	r.readers.Store(int32(n))
	if n == 1 {
		return
	}
	for i := range r.pages {
		page := &r.pages[i]
		page.shared = &sharedBytes{buffer: page.Changes}
		page.shared.holders.Store(int32(n))
	}
}

// release does nothing to the zero result.
func (r *result) release() {
	if r.readers.Add(-1) == 0 {
		r.gate.Settle(queue.Cost{Memory: -r.memory, Repair: r.repair})
	}
}
