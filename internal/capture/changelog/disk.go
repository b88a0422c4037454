package changelog

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"weak"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// maxTurnBytes is how much of the log one turn may pass, whether or not it finds any of the cursor's keys.
const maxTurnBytes = 16 << 20

// newDiskTurns returns a gate that keeps reads of the disk to half of the processors. A cursor with few keys reads much
// and sends little, so no limit on sending holds it back, and thousands of them would leave the feeds no time to run.
// A turn borrows maxTurnBytes of the gate's memory, and takes nothing of its rate.
func newDiskTurns() *headroom.Gate {
	return headroom.NewGate(1, int64(max(runtime.GOMAXPROCS(0)/2, 1))*maxTurnBytes)
}

// takeTurn returns when c may read the disk, or with the error of AwaitTurn. The cursor that is furthest behind goes
// first, so a crowd gathers at one place in the log and shares what is read there. See journal/many-consumers.md.
func (c *Cursor) takeTurn() error {
	pass := c.log.turns.Ask(headroom.Request{Rank: c.Passed(), Cost: queue.Cost{Memory: maxTurnBytes}})
	select {
	case <-pass.Granted():
		return nil
	default:
	}
	err := c.AwaitTurn(pass.Granted())
	if err != nil && !pass.Withdraw() {
		c.log.endTurn()
	}
	return err
}

func (l *Log) endTurn() { l.turns.Settle(queue.Cost{Memory: -maxTurnBytes}) }

// chunk is a run of a block's rows on disk.
type chunk struct {
	firstKey string
	extent   scratch.Extent
	// shared is its rows, if a cursor read them while others were waiting. They last until the next garbage collection.
	shared atomic.Pointer[weak.Pointer[rows]]
}

// sharedRows returns nil if they must be read from the disk.
func (k *chunk) sharedRows() *rows {
	if shared := k.shared.Load(); shared != nil {
		return shared.Value()
	}
	return nil
}

// readChunks adds the cursor's changes in b to fromDisk.
// chunkSpan includes the next chunk's first key, which may have earlier changes in this one.
func (b *block) chunkSpan(i int) keys.Range {
	span := keys.Range{Start: b.chunks[i].firstKey, End: keys.Infinity}
	if i+1 < len(b.chunks) {
		span.End = keys.Next(b.chunks[i+1].firstKey)
	}
	return span
}

func (c *Cursor) readChunks(b *block) error {
	for i := range b.chunks {
		chunk, span := &b.chunks[i], b.chunkSpan(i)
		wanted := c.ranges.Meeting(span)
		if len(wanted) == 0 {
			continue
		}
		if c.fromDisk == nil {
			c.fromDisk = bufpool.Get(BatchBytes + 2*chunkBytes)
		}
		keep := func(run []byte) { c.fromDisk = append(c.fromDisk, run...) }
		if shared := chunk.sharedRows(); shared != nil {
			shared.pick(wanted, keep)
			continue
		}
		read, err := b.file.Read(c.fromDisk, chunk.extent)
		if err != nil {
			return err
		}
		if wanted[0].Intersect(span) == span {
			c.fromDisk = read
			continue
		}
		c.fromDisk, c.chunk.data = read[:len(c.fromDisk)], read[len(c.fromDisk):]
		if _, othersWait := c.log.turns.Shortage(); othersWait {
			shared := &rows{data: bytes.Clone(c.chunk.data)}
			shared.index()
			chunk.shared.Store(new(weak.Make(shared)))
			shared.pick(wanted, keep)
		} else {
			c.chunk.index()
			c.chunk.pick(wanted, keep)
		}
		c.chunk.data = nil
	}
	return nil
}

func (c *Cursor) takeFromDisk() {
	switch n := len(c.fromDisk); {
	case n > cap(c.fromDisk)/4:
		c.take(c.fromDisk[:n:n])
		c.buffers = append(c.buffers, c.fromDisk)
	case n > 0: // so that a few rows do not keep the whole buffer
		c.take(bytes.Clone(c.fromDisk))
		fallthrough
	default:
		bufpool.Put(c.fromDisk)
	}
	c.fromDisk = nil
}
