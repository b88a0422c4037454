package changelog

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A cursor that is behind gathers blocks up to either of these.
const (
	BatchBytes  = 256 << 10
	batchBlocks = 4096
)

// blocksPerLock keeps thousands of cursors from spending their time on the log's mutex.
const blocksPerLock = 8

// Cursor reads some key ranges of the log. The log keeps what it has yet to read, as far as its limits allow.
type Cursor struct {
	// AwaitDisk must wait until done is closed, or fail. A read calls it to wait for the disk, or for its turn there.
	AwaitDisk func(done <-chan struct{}) error
	// Pace judges its reads of the disk. A reader may pass it from one cursor to the next.
	Pace *scratch.Pace
	// MayHold says whether a batch may grow to so many bytes. It is asked before they are copied.
	MayHold func(bytes int) bool

	log    *Log
	ranges keys.Set
	next   atomic.Uint64
	// highTS is that of the last block read, and turnBytes how much of the disk its last turn passed.
	highTS    uint64
	turnBytes int
	// These are work space.
	turn     diskTurn
	span     scratch.Span
	chunk    rows
	runs     [][]byte
	runBytes int
	// fromDisk is the changes that follow runs.
	fromDisk []byte
	// buffers were made for the batch that is being read, and borrowed is the counts of the blocks that it has peeked at.
	buffers  [][]byte
	borrowed []*atomic.Int32
}

// Batch is a cursor's changes from one or more blocks.
type Batch struct {
	// Changes is encoded, and may be the log's own memory: do not write to it.
	Changes []byte
	// LowTS is at or below every change's commit timestamp.
	LowTS uint64
	// HasPrevious says that some changes may carry previous values.
	HasPrevious bool
	// Resolved is the highest stamp of these blocks.
	Resolved uint64
	// More says that the cursor has not reached the end.
	More bool
	// Refused is the size that MayHold refused, or 0.
	Refused int

	buffers  [][]byte
	borrowed []*atomic.Int32
}

// Recycle says, at most once, that nothing refers to Changes any more. Without it, that memory is never reused.
func (b *Batch) Recycle() {
	for _, buffer := range b.buffers {
		bufpool.Put(buffer)
	}
	for _, borrowers := range b.borrowed {
		borrowers.Add(-1)
	}
}

// Seek returns a cursor that will see every change of ranges above ts, and
// some below. It fails with ErrTruncated if ts is below the floor.
func (l *Log) Seek(ranges keys.Set, ts uint64) (*Cursor, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if ts < l.mu.floor {
		return nil, ErrTruncated
	}
	return l.seekLocked(ranges, ts), nil
}

// Pin keeps the changes above ts, or as many of them as are left, until the cursor is closed.
func (l *Log) Pin(ts uint64) *Cursor {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.seekLocked(nil, ts)
}

func (l *Log) seekLocked(ranges keys.Set, ts uint64) *Cursor {
	c := &Cursor{log: l, ranges: ranges, highTS: ts, turnBytes: BatchBytes, Pace: new(scratch.Pace)}
	c.AwaitDisk = func(done <-chan struct{}) error { <-done; return nil }
	c.MayHold = func(int) bool { return true }
	c.next.Store(l.mu.first + uint64(l.searchLocked(ts)))
	l.mu.cursors[c] = struct{}{}
	return c
}

// Close lets the log drop what the cursor has not read.
func (c *Cursor) Close() {
	c.log.mu.Lock()
	defer c.log.mu.Unlock()
	delete(c.log.mu.cursors, c)
}

// Passed returns how many blocks, since the log began, are behind the cursor.
func (c *Cursor) Passed() uint64 { return c.next.Load() }

// SkipTo passes the first blocks unread. The caller knows that they have nothing more for the cursor.
func (c *Cursor) SkipTo(blocks uint64) { c.next.Store(blocks) }

// Read returns the next changes without waiting for any. After an error, which is ErrTruncated, scratch.ErrSlow or that of AwaitDisk, the cursor is of no use.
func (c *Cursor) Read() (Batch, error) { return c.ReadTo(math.MaxUint64) }

// ReadTo is Read for a log that ends after so many blocks.
func (c *Cursor) ReadTo(end uint64) (batch Batch, err error) {
	defer func() {
		batch.Changes = c.join()
		batch.buffers, batch.borrowed, c.buffers, c.borrowed = c.buffers, c.borrowed, nil, nil
	}()
	batch.LowTS = math.MaxUint64
	var space [blocksPerLock]block
	var ahead []block
	defer func() { err = cmp.Or(err, c.finishTurn()) }()
	for blocks := 0; c.runBytes+len(c.fromDisk) < BatchBytes && blocks < batchBlocks && c.turn.bytes < maxTurnBytes; blocks++ {
		if c.next.Load() >= end {
			return batch, nil
		}
		if len(ahead) == 0 {
			ahead, err = c.peek(space[:0])
			if len(ahead) == 0 {
				return batch, err
			}
		}
		b := &ahead[0]
		ahead = ahead[1:]
		if b.lost {
			return batch, ErrTruncated
		}
		if bytes, allowed := c.pickOrWeigh(b); !allowed {
			batch.More, batch.Refused = true, bytes
			return batch, nil
		}
		if b.file != nil {
			if err := c.readInTurn(b); err != nil {
				return batch, err
			}
		} else {
			*c.Pace = scratch.Pace{} // it has left the disk behind
		}
		c.highTS = b.highTS
		batch.LowTS, batch.Resolved = min(batch.LowTS, b.lowTS), max(batch.Resolved, c.stampOf(b))
		batch.HasPrevious = batch.HasPrevious || b.hasPrevious
		c.next.Add(1)
	}
	batch.More = true
	return batch, nil
}

// pickOrWeigh returns the most that the batch comes to with b. If that is allowed, and b is in memory, it takes b's runs.
func (c *Cursor) pickOrWeigh(b *block) (bytes int, allowed bool) {
	if b.file != nil {
		bytes = c.runBytes + len(c.fromDisk)
		for i := range b.chunks {
			if c.ranges.Overlaps(b.chunkSpan(i)) {
				bytes += b.chunks[i].extent.Size()
			}
		}
		return bytes, c.MayHold(bytes)
	}
	c.takeFromDisk()
	runs, runBytes := len(c.runs), c.runBytes
	b.rows.pick(c.ranges, c.take)
	if bytes = c.runBytes; bytes == runBytes || c.MayHold(bytes) {
		return bytes, true
	}
	c.runs, c.runBytes = slices.Delete(c.runs, runs, len(c.runs)), runBytes
	return bytes, false
}

func (c *Cursor) stampOf(b *block) uint64 {
	if len(c.ranges) == 0 {
		return 0
	}
	ts := b.stamp.Max()
	for _, step := range b.stamp {
		if step.TS < ts && c.ranges.Overlaps(step.Range) {
			ts = step.TS
		}
	}
	return ts
}

// peek fills space with copies of the next blocks.
func (c *Cursor) peek(space []block) ([]block, error) {
	c.log.mu.RLock()
	defer c.log.mu.RUnlock()
	next := c.next.Load()
	if next < c.log.mu.first {
		return nil, ErrTruncated
	}
	for i := next - c.log.mu.first; i < uint64(len(c.log.mu.blocks)) && len(space) < cap(space); i++ {
		b := c.log.mu.blocks[i]
		space = append(space, *b)
		if b.rows.data != nil {
			b.rows.borrowers.Add(1)
			c.borrowed = append(c.borrowed, b.rows.borrowers)
		}
	}
	return space, nil
}

func (c *Cursor) take(run []byte) { c.runs, c.runBytes = append(c.runs, run), c.runBytes+len(run) }

// join returns the runs taken. A lone run, the usual case, is not copied.
func (c *Cursor) join() (changes []byte) {
	c.takeFromDisk()
	if len(c.runs) == 1 {
		changes = c.runs[0]
	} else if len(c.runs) > 1 {
		changes = bufpool.Concat(c.runs)
		c.buffers = append(c.buffers, changes)
	}
	clear(c.runs)
	c.runs, c.runBytes = c.runs[:0], 0
	return changes
}
