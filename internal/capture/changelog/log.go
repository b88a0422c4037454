// Package changelog holds recent changes for every subscription of a puller.
//
// The log is a sequence of blocks, each a few milliseconds of changes sorted by
// key. Any one key's changes ascend through the log. A cursor finds its ranges in
// a block by binary search and hands on the bytes as they are. Old blocks move to
// disk while someone may still want them, and then fall off: the log is a cache
// of the store, and FloorOf says what it has lost.
package changelog

import (
	"errors"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
)

// ErrTruncated means that a cursor's next block is gone or unreadable.
var ErrTruncated = errors.New("the change log no longer holds this position")

var errSlowDisk = errors.New("it does not keep up with the changes")

// uncountedIndexBytes lets even a log with next to no memory use its disk for a minute or so.
const uncountedIndexBytes = 2 << 20

// A burst may take one part in burstParts more than the log's memory, while the disk catches up.
const burstParts = 4

// maxCovered keeps a pause in the changes from counting as part of the next block.
const maxCovered = 200 * time.Millisecond

// Config sizes a log.
type Config struct {
	// Disk may have parts with other users. The log takes what they leave.
	Disk *scratch.Disk
	// MemoryBytes may be passed by a quarter, and by one block, while the disk catches up with a burst.
	// The index of the blocks counts, and the oldest fall off rather than let it take over half.
	MemoryBytes int64
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Log has one appender and any number of cursors.
type Log struct {
	config Config
	// These two are the appender's.
	sorter   sorter
	appended time.Time

	crowded wait.Signal
	dropped *prometheus.CounterVec
	turns   *headroom.Gate
	// onlyOnDisk is set for the log of an annex.
	onlyOnDisk bool

	mu struct {
		sync.RWMutex
		blocks []*block
		// first is the sequence number of blocks[0].
		first uint64
		// blocks[:spilled] are on disk or lost, and the rest in memory.
		spilled int
		// indexBytes is the sum of the blocks'.
		indexBytes int64
		// spares is oldest first. Its bytes fit in what the blocks leave of the memory.
		spares []spare
		// floor is the highest commit timestamp that has fallen off or been lost. floors is higher for keys whose segments went sooner.
		floor  uint64
		floors keys.Timeline
		// segments is oldest first. New ones have the keys up to one of sliceEnds.
		segments  []*segment
		sliceEnds []string
		// keep is the timestamp above which changes are wanted even with no cursor on them.
		keep    uint64
		cursors map[*Cursor]struct{}
		// reserved says when each reservation was last made.
		reserved map[reservation]time.Time
		// tight says that much of the disk is reserved.
		tight bool
		// annexes is replaced, and never changed in place. They share annexDisk, which is nil until there has been one.
		annexes   []*Annex
		annexDisk *scratch.Disk
		// The DiskError of Stats is the last failure, however old. It came at diskFailed.
		Stats
		diskFailed time.Time
	}
}

// New returns an empty log. Run must be called for it to use its disk.
func New(config Config) *Log {
	l := &Log{config: config, turns: newDiskTurns(), crowded: wait.NewSignal()}
	l.dropped = promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "fairfeed_log_dropped_bytes_total", Help: "Changes that left the log while a consumer might still have read them.",
	}, []string{"reason"})
	l.mu.cursors, l.mu.reserved = make(map[*Cursor]struct{}), make(map[reservation]time.Time)
	l.SetSlices(nil)
	return l
}

// Append copies runs of encoded changes into a new block. It returns a function that reports whether
// the block has a change within a range, which may be used until the next Append.
func (l *Log) Append(encoded ...[]byte) (touches func(keys.Range) bool) {
	covers := min(time.Since(l.appended), maxCovered)
	l.appended = time.Now()
	return l.append(covers, encoded...)
}

func (l *Log) append(covers time.Duration, encoded ...[]byte) (touches func(keys.Range) bool) {
	b := l.sorter.newBlock(encoded, l.takeSpare)
	touches, b.covers = b.rows.touches, covers

	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.mu.blocks); n > 0 {
		b.highTS = max(b.highTS, l.mu.blocks[n-1].highTS)
	}
	// A disk that cannot keep up must not slow the feeds.
	for l.mu.MemoryBytes > l.roomLocked(l.config.MemoryBytes+l.config.MemoryBytes/burstParts) {
		l.loseLocked(l.mu.first+uint64(l.mu.spilled), "disk_slow", errSlowDisk)
	}
	l.mu.blocks = append(l.mu.blocks, b)
	l.mu.MemoryBytes += b.rows.bytes()
	l.mu.indexBytes += b.indexBytes()
	l.trimIndexLocked()
	l.trimSparesLocked()
	if l.crowdedLocked() {
		l.crowded.Raise()
	}
	return touches
}

// Stamp marks the latest block: a reader that has passed it has seen every key's changes up to resolved.
// The timeline must cover the whole key space, and the caller must not change it afterwards.
func (l *Log) Stamp(resolved keys.Timeline) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.mu.blocks); n > 0 {
		b := l.mu.blocks[n-1]
		l.reindexLocked(b, func() { b.stamp = resolved })
	}
}

// Retract lowers to at most ts the stamps' steps that meet set. It is called when keys there are newly followed
// from ts, as the blocks so far know nothing of them. Readers that are behind in other slices keep their watermarks.
func (l *Log) Retract(set keys.Set, ts uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range l.mu.blocks {
		for i, step := range b.stamp {
			if step.TS > ts && set.Overlaps(step.Range) {
				l.reindexLocked(b, func() { b.stamp = slices.Clone(b.stamp) }) // a cursor may be reading it
				b.stamp[i].TS = ts
			}
		}
	}
}

// Keep asks the log to keep the changes above ts, as far as its limits allow.
func (l *Log) Keep(ts uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mu.keep = ts
}

// FloorOf returns the timestamp above which no change of set has fallen off.
func (l *Log) FloorOf(set keys.Set) uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.floorOfLocked(set)
}

func (l *Log) floorOfLocked(set keys.Set) uint64 {
	floor := l.mu.floor
	for _, step := range l.mu.floors {
		if set.Overlaps(step.Range) {
			floor = max(floor, step.TS)
		}
	}
	return floor
}

// Floor is at or below that of any keys.
func (l *Log) Floor() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mu.floor
}

// Stats is what a log holds, and the state of its disk.
type Stats struct {
	// SpareBytes is the memory of blocks that have left it, and that is kept a while for new ones.
	MemoryBytes, SpareBytes, DiskBytes int64
	// DiskError is why the disk has lately failed, been full or been too slow, or nil. Reaching its limit is no failure.
	DiskError error
}

// DiskIsSlow reports whether changes were lately dropped because the disk took too few.
func (s Stats) DiskIsSlow() bool { return errors.Is(s.DiskError, errSlowDisk) }

// Stats may be called at any time.
func (l *Log) Stats() Stats {
	l.mu.RLock()
	defer l.mu.RUnlock()
	stats := l.mu.Stats
	if l.mu.annexDisk != nil {
		stats.DiskBytes += l.mu.annexDisk.Used()
	}
	if time.Since(l.mu.diskFailed) > 3*diskCheckInterval {
		stats.DiskError = nil
	}
	return stats
}

// searchLocked returns the index of the first block with a change above ts.
func (l *Log) searchLocked(ts uint64) int {
	return sort.Search(len(l.mu.blocks), func(i int) bool { return l.mu.blocks[i].highTS > ts })
}

// roomLocked returns what the index leaves of limit for rows.
func (l *Log) roomLocked(limit int64) int64 {
	return limit - min(max(l.mu.indexBytes-uncountedIndexBytes, 0), l.config.MemoryBytes/2)
}

func (l *Log) reindexLocked(b *block, change func()) {
	before := b.indexBytes()
	change()
	l.mu.indexBytes += b.indexBytes() - before
}

// trimIndexLocked keeps a log of many small blocks, or of long keys, from outgrowing its memory before its disk.
func (l *Log) trimIndexLocked() {
	for l.mu.indexBytes-uncountedIndexBytes > l.config.MemoryBytes/2 && len(l.mu.blocks) > 1 {
		l.dropped.WithLabelValues("memory_limit").Add(float64(l.mu.blocks[0].size))
		l.dropLocked(1)
	}
}

// dropLocked lets the n oldest blocks fall off.
func (l *Log) dropLocked(n int) {
	for _, b := range l.mu.blocks[:n] {
		l.mu.floor = max(l.mu.floor, b.highTS)
		l.mu.indexBytes -= b.indexBytes()
		l.vacateLocked(b)
	}
	clear(l.mu.blocks[:n])
	l.mu.blocks = l.mu.blocks[n:]
	l.mu.first += uint64(n)
	l.mu.spilled = max(l.mu.spilled-n, 0)
}

// loseLocked gives up one block. The cursors before it still read as far as that.
func (l *Log) loseLocked(seq uint64, reason string, err error) {
	if seq < l.mu.first {
		return
	}
	l.noteFailureLocked(err)
	at := int(seq - l.mu.first)
	b := l.mu.blocks[at]
	l.dropped.WithLabelValues(reason).Add(float64(b.size))
	l.mu.floor, l.mu.spilled = max(l.mu.floor, b.highTS), max(l.mu.spilled, at+1)
	l.vacateLocked(b)
	l.reindexLocked(b, func() { *b = block{highTS: b.highTS, lost: true} })
	if at == 0 {
		l.dropLocked(1)
	}
}

func (l *Log) lose(seq uint64, reason string, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.loseLocked(seq, reason, err)
}

func (l *Log) noteFailureLocked(err error) {
	if err == nil || errors.Is(err, scratch.ErrFull) {
		return
	}
	if time.Since(l.mu.diskFailed) > diskCheckInterval {
		l.config.Logger.Warn("the change log's disk is failing; consumers that are behind will read from the store", "error", err)
	}
	l.mu.DiskError, l.mu.diskFailed = err, time.Now()
}

func (l *Log) noteFailure(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.noteFailureLocked(err)
}
