package changelog

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// A cursor that is behind gathers blocks up to either of these.
const (
	BatchBytes  = 256 << 10
	batchBlocks = 4096
)

// A copy of over maxJoinedBytes would leave the CPU's cache, and mostly go to new memory.
const maxJoinedBytes = 4 * BatchBytes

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

	// Class says who waits for its reads of the disk. The more urgent goes first.
	Class queue.Class
	// Above says that its reader has every change up to that timestamp. A batch may still repeat some.
	Above uint64
	// Enough is how many bytes end a batch at its next stamp.
	Enough int

	log *Log
	// all changes under Log.mu. The cursor has read the blocks before front for all but ranges, and reads only those until it is back there.
	all, ranges keys.Set
	front       uint64
	next        atomic.Uint64
	// pin says that it only keeps the log, and spare that its reader has another to read.
	pin, spare bool
	// highTS is that of the last block read, and turnBytes how much of the disk its last turn passed.
	highTS    uint64
	turnBytes int
	// These are work space.
	bounds   bounds
	turn     diskTurn
	spans    map[*segment]scratch.Span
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
	// Earlier has the changes that precede those, if they are too many to be worth a copy.
	Earlier [][]byte
	// LowTS is at or below every change's commit timestamp.
	LowTS uint64
	// HasPrevious says that some changes may carry previous values.
	HasPrevious bool
	// Resolved is the highest stamp of these blocks, for all of the cursor's keys.
	Resolved uint64
	// Covers is the time in which these blocks were written.
	Covers time.Duration
	// More says that the cursor has not reached the end, and Early that the batch is not full, but Enough.
	More, Early bool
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

// NewCursor returns one with no keys.
func (l *Log) NewCursor() *Cursor {
	c := &Cursor{log: l, Class: queue.Page, Enough: BatchBytes, turnBytes: BatchBytes, Pace: new(scratch.Pace), spans: make(map[*segment]scratch.Span)}
	c.AwaitDisk = func(done <-chan struct{}) error { <-done; return nil }
	c.MayHold = func(int) bool { return true }
	return c
}

// Pin keeps the changes of ranges above ts, or as many of them as are left, until the cursor is closed.
func (l *Log) Pin(ranges keys.Set, ts uint64) *Cursor { return l.pin(ranges, ts, false) }

func (l *Log) pin(ranges keys.Set, ts uint64, spare bool) *Cursor {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &Cursor{log: l, all: ranges, Above: ts, pin: true, spare: spare}
	c.next.Store(l.mu.first + uint64(l.searchLocked(ts)))
	l.mu.cursors[c] = struct{}{}
	return c
}

// Add makes the cursor see every change of some further keys above ts, and some below. It goes back for them if it must,
// and repeats nothing of the others. It must not be Rereading. Add fails with ErrTruncated if ts is below their floor.
func (c *Cursor) Add(ranges keys.Set, ts uint64) error {
	l, all := c.log, ranges
	if len(c.all) > 0 {
		all = c.all.Union(ranges)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if ts < l.floorOfLocked(ranges) {
		return ErrTruncated
	}
	from := l.mu.first + uint64(l.searchLocked(ts))
	if c.front = from; len(c.all) > 0 {
		c.front = c.Passed()
	}
	if from <= c.front {
		c.highTS = ts
	}
	c.all, c.ranges, l.mu.cursors[c] = all, ranges, struct{}{}
	c.SkipTo(min(from, c.front))
	return nil
}

// Remove makes it read some keys no more.
func (c *Cursor) Remove(ranges keys.Set) {
	all := c.all.Subtract(ranges)
	c.log.mu.Lock()
	c.all = all
	c.log.mu.Unlock()
	if c.ranges = c.ranges.Subtract(ranges); len(c.ranges) == 0 {
		c.SkipTo(max(c.Passed(), c.front))
	}
}

// Ranges returns the keys of the next batch.
func (c *Cursor) Ranges() keys.Set { return c.ranges }

// Rereading reports whether it has gone back for some keys, and has yet to return.
func (c *Cursor) Rereading() bool { return c.Passed() < c.front }

// wantsLocked returns the first block that the log should keep for c, if any. A pin that has fallen off still wants the rest.
func (c *Cursor) wantsLocked() (from uint64, wants bool) {
	next, first := c.Passed(), c.log.mu.first
	return max(next, first), len(c.all) > 0 && (next >= first || c.pin)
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
func (c *Cursor) SkipTo(blocks uint64) {
	if c.next.Store(blocks); blocks >= c.front {
		c.ranges = c.all
	}
}

// Read returns the next changes without waiting for any. After an error, which is ErrTruncated,
// scratch.ErrSlow or that of AwaitDisk, it gets no further with the keys that it was reading.
func (c *Cursor) Read() (batch Batch, err error) {
	end := uint64(math.MaxUint64)
	if c.Rereading() {
		end = c.front
	}
	defer func() {
		batch.Earlier, batch.Changes = c.join()
		batch.buffers, batch.borrowed, c.buffers, c.borrowed = c.buffers, c.borrowed, nil, nil
	}()
	batch.LowTS = math.MaxUint64
	var space [blocksPerLock]block
	var ahead []block
	defer func() { err = cmp.Or(err, c.finishTurn()) }()
	for blocks := 0; c.runBytes+len(c.fromDisk) < BatchBytes && blocks < batchBlocks && c.turn.bytes < maxTurnBytes; blocks++ {
		if c.Passed() >= end {
			break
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
		if len(b.chunks) > 0 {
			if err := c.readInTurn(b); err != nil {
				return batch, err
			}
		} else {
			*c.Pace = scratch.Pace{} // it has left the disk behind
		}
		if len(b.rows.commitTSs) > 0 || len(b.chunks) > 0 {
			b.lowTS = max(b.lowTS, c.Above+1) // in the cursor's own copy
		}
		c.highTS, batch.Covers = b.highTS, batch.Covers+b.covers
		batch.LowTS, batch.Resolved = min(batch.LowTS, b.lowTS), max(batch.Resolved, c.stampOf(b))
		batch.HasPrevious = batch.HasPrevious || b.hasPrevious
		if c.SkipTo(c.Passed() + 1); batch.Resolved > c.Above && c.runBytes+len(c.fromDisk) > c.Enough {
			batch.Early = c.runBytes+len(c.fromDisk) < BatchBytes
			break
		}
	}
	batch.More = c.Passed() < c.log.length()
	return batch, nil
}

func (l *Log) length() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mu.first + uint64(len(l.mu.blocks))
}

// pickOrWeigh returns the most that the batch comes to with b. If that is allowed, and b is in memory, it takes b's runs.
func (c *Cursor) pickOrWeigh(b *block) (bytes int, allowed bool) {
	if len(b.chunks) > 0 {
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
	c.bounds.pick(b.rows, c.ranges, c.Above, c.take)
	if bytes = c.runBytes; bytes == runBytes || c.MayHold(bytes) {
		return bytes, true
	}
	c.runs, c.runBytes = slices.Delete(c.runs, runs, len(c.runs)), runBytes
	return bytes, false
}

func (c *Cursor) stampOf(b *block) uint64 {
	if len(c.all) == 0 {
		return 0
	}
	ts := b.stamp.Max()
	for _, step := range b.stamp {
		if step.TS < ts && c.all.Overlaps(step.Range) {
			ts = step.TS
		}
	}
	return ts
}

// FirstStampAbove returns the first watermark above ts that the log has for the cursor's keys, or 0.
func (c *Cursor) FirstStampAbove(ts uint64) uint64 {
	l := c.log
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, b := range l.mu.blocks[l.searchLocked(ts):] {
		if stamp := c.stampOf(b); stamp > ts {
			return stamp
		}
	}
	return 0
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

// join returns the runs taken. A lone run, the usual case, is not copied, and nor are the large ones of a large block.
func (c *Cursor) join() (earlier [][]byte, last []byte) {
	c.takeFromDisk()
	for runs := c.runs; len(runs) > 0; {
		n := len(runs)
		if c.runBytes > maxJoinedBytes {
			n = 1
			for bytes := len(runs[0]); n < len(runs) && bytes+len(runs[n]) <= BatchBytes; n++ {
				bytes += len(runs[n])
			}
		}
		if last != nil {
			earlier = append(earlier, last)
		}
		if last = runs[0]; n > 1 {
			last = bufpool.Concat(runs[:n])
			c.buffers = append(c.buffers, last)
		}
		runs = runs[n:]
	}
	clear(c.runs)
	c.runs, c.runBytes = c.runs[:0], 0
	return earlier, last
}
