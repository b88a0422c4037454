package refill

import (
	"errors"
	"slices"
	"sort"
	"time"
	"unsafe"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	periodCount = 32
	// extentBytes is the most that is written at a time, and readBytes the least that is read.
	extentBytes, readBytes = 64 << 10, 192 << 10
	// fileBytes is the most that a file takes beyond its contents.
	fileBytes = 4 << 10
)

// ErrUnreadable means that a period has been damaged or given up.
var ErrUnreadable = errors.New("the old changes on the puller's disk can no longer be read")

// Period is the changes above the period before it, up to End. Each key's are in order, but the keys are as the store gave them.
type Period struct {
	End uint64
	// buffer is the changes that have not been written to file yet.
	buffer  []byte
	file    *scratch.File
	extents []scratch.Extent
}

// newPeriods makes the early ones short, so that a disk which holds a thousandth of the changes still holds one.
func newPeriods(from, to uint64) []Period {
	periods := make([]Period, periodCount)
	for i := range periods {
		share := float64(i+1) / periodCount
		periods[i].End = from + uint64(float64(to-from)*share*share)
	}
	periods[periodCount-1].End = to
	return periods
}

// afterLocked returns the index of the period that follows ts.
func (r *Refill) afterLocked(ts uint64) int {
	return sort.Search(len(r.periods), func(i int) bool { return r.periods[i].End > ts })
}

// add sorts the changes of pages into periods, and recycles the pages. It returns the memory that the periods' buffers then take.
// It writes the buffers out if they pass maxBytes, and gives up the latest period if the index of extents does.
func (r *Refill) add(pages []backfill.Page, maxBytes int64) (buffers int64) {
	r.waiting = r.shelf.config.Disk.Stopwatch()
	r.shelf.diskMu.Lock()
	defer r.shelf.diskMu.Unlock()
	defer func() { r.waited += r.waiting() }()
	var c change.Change
	for _, page := range pages {
		for rest, n := page.Changes, change.Next(page.Changes, &c); n > 0; n = change.Next(rest, &c) {
			r.bufferLocked(c.CommitTS, rest[:n])
			rest = rest[n:]
		}
		page.Recycle()
	}
	var index int64
	for i := range r.periods {
		buffers += int64(cap(r.periods[i].buffer))
		index += int64(len(r.periods[i].extents)) * int64(unsafe.Sizeof(scratch.Extent{}))
	}
	if len(pages) > 0 && index > maxBytes {
		r.dropLatestLocked()
	}
	if buffers <= maxBytes {
		return buffers
	}
	for i := range r.periods {
		r.writeLocked(i)
	}
	return 0
}

// awaitDevice holds no mutex while it waits, so that a short refill can pass a long one.
func (r *Refill) awaitDevice() {
	files := make([]*scratch.File, 0, periodCount)
	r.shelf.diskMu.Lock()
	for i := range r.periods {
		if file := r.periods[i].file; file != nil {
			files = append(files, file)
		}
	}
	r.shelf.diskMu.Unlock()
	began := time.Now()
	scratch.AwaitDevice(files)
	r.waited += time.Since(began)
}

// makeRoom reports whether the disk holds pages beside all refills' buffers. It takes room only from peeks, so no consumer's read is thrown away.
func (r *Refill) makeRoom(pages []backfill.Page) bool {
	r.shelf.diskMu.Lock()
	defer r.shelf.diskMu.Unlock()
	need := r.shelf.bufferBytes.Load() + periodCount*fileBytes
	for _, page := range pages {
		need += int64(len(page.Changes))
	}
	for r.shelf.config.Disk.Free() < need {
		victim := r.shelf.yielder(r)
		if !r.shelf.outranks(r, victim) {
			return false
		}
		victim.dropLatestLocked()
	}
	return true
}

func (r *Refill) bufferLocked(ts uint64, encoded []byte) {
	i := r.afterLocked(ts - 1)
	if i < len(r.periods) && len(r.periods[i].buffer)+len(encoded) > extentBytes {
		r.writeLocked(i)
	}
	if i < len(r.periods) {
		r.periods[i].buffer = append(bufpool.Grow(r.periods[i].buffer, len(encoded)), encoded...)
	}
}

// writeLocked empties a period's buffer. At the disk's limit, a refill gives up its latest periods.
func (r *Refill) writeLocked(i int) {
	for i < len(r.periods) && len(r.periods[i].buffer) > 0 {
		victim := r
		switch err := r.tryWriteLocked(&r.periods[i]); {
		case err == nil:
			return
		case errors.Is(err, scratch.ErrFull):
			victim = r.shelf.yielder(r)
		}
		victim.dropLatestLocked()
	}
}

// tooSlowLocked reports whether the disk has cost a quarter of the time that the refill covers, which has yet to be read back.
// No other refill then begins to write for a while, since each would lose as much.
func (r *Refill) tooSlowLocked() bool {
	if waited := r.waited + r.waiting(); waited > scratch.Slack+tso.Sub(r.To(), r.order.From)/4 {
		r.shelf.slowUntil = time.Now().Add(4 * waited)
		return true
	}
	return r.bytes.Load() == 0 && time.Now().Before(r.shelf.slowUntil)
}

func (r *Refill) tryWriteLocked(p *Period) (err error) {
	if r.tooSlowLocked() {
		return scratch.ErrSlow
	}
	if p.file == nil {
		if p.file, err = r.shelf.config.Disk.Create(); err != nil {
			return err
		}
		r.bytes.Add(p.file.Size())
	}
	before := p.file.Size()
	extent, err := p.file.Append(p.buffer)
	r.bytes.Add(p.file.Size() - before)
	if err != nil {
		return err
	}
	bufpool.Put(p.buffer)
	p.extents, p.buffer = append(p.extents, extent), nil
	return nil
}

func (r *Refill) dropLatestLocked() {
	last := len(r.periods) - 1
	if last < 0 {
		return
	}
	to := r.order.From
	if last > 0 {
		to = r.periods[last-1].End
	}
	r.to.Store(to)
	if file := r.periods[last].file; file != nil {
		r.bytes.Add(-file.Size())
		file.Remove()
	}
	r.periods = slices.Delete(r.periods, last, last+1)
}

func (r *Refill) discard() {
	r.shelf.diskMu.Lock()
	defer r.shelf.diskMu.Unlock()
	for len(r.periods) > 0 {
		r.dropLatestLocked()
	}
}

// After returns the period that follows ts, or nil. It may begin before ts. The refill must be ready.
func (r *Refill) After(ts uint64) *Period {
	r.shelf.diskMu.Lock()
	defer r.shelf.diskMu.Unlock()
	if i := r.afterLocked(ts); i < len(r.periods) {
		return new(r.periods[i])
	}
	return nil
}

// Read calls visit with one batch of a period's changes after another, which it may keep. It also says about what
// share of the period each is, and how long the disk kept it waiting. A damaged period fails the refill.
// It calls reserve with the size of what it is about to read for one visit.
func (r *Refill) Read(p *Period, reserve func(bytes int) error, visit func(changes []byte, share float64, waited time.Duration) error) error {
	for extents := p.extents; len(extents) > 0; {
		count, bytes := 0, 0
		for ; count < len(extents) && bytes < readBytes; count++ {
			bytes += extents[count].Size()
		}
		if err := reserve(bytes); err != nil {
			return err
		}
		waited := r.shelf.config.Disk.Stopwatch()
		changes, err := p.file.Read(nil, extents[:count]...)
		if err != nil {
			if p.End <= r.To() {
				r.discard()
			}
			return ErrUnreadable
		}
		if err := visit(changes, float64(count)/float64(len(p.extents)), waited()); err != nil {
			return err
		}
		extents = extents[count:]
	}
	return nil
}
