// Package changelog holds recent changes for every subscription of a puller.
//
// The log is a sequence of blocks, each a few milliseconds of changes sorted by
// key. Any one key's changes ascend through the log. A cursor finds its ranges in
// a block by binary search and hands on the bytes as they are. Old blocks move to
// disk while someone may still want them, and then fall off: the log is a cache
// of the store, and Floor says what it has lost.
package changelog

import (
	"errors"
	"log/slog"
	"sort"
	"sync"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// ErrTruncated means that a cursor's next block is gone or unreadable.
var ErrTruncated = errors.New("the change log no longer holds this position")

// Config sizes a log.
type Config struct {
	Disk                   *scratch.Disk
	MemoryBytes, DiskBytes int64
	Logger                 *slog.Logger
}

// Log has one appender and any number of cursors.
type Log struct {
	config  Config
	sorter  sorter // the appender's
	crowded wait.Signal

	mu struct {
		sync.RWMutex
		blocks []*block
		// first is the sequence number of blocks[0].
		first uint64
		// blocks[:spilled] are on disk and the rest in memory.
		spilled                int
		memoryBytes, diskBytes int64
		// floor is the highest commit timestamp that has fallen off.
		floor uint64
		// keep is the timestamp above which changes are wanted even with no cursor on them.
		keep    uint64
		cursors map[*Cursor]struct{}
	}
}

// New returns an empty log. Run must be called for it to use its disk.
func New(config Config) *Log {
	l := &Log{config: config, crowded: wait.NewSignal()}
	l.mu.cursors = make(map[*Cursor]struct{})
	return l
}

// Append copies encoded changes into a new block, and returns a test for the ranges that they touch.
func (l *Log) Append(encoded []byte) (touches func(keys.Range) bool) {
	b := l.sorter.newBlock(encoded)
	touches = b.rows.touches

	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.mu.blocks); n > 0 {
		b.highTS = max(b.highTS, l.mu.blocks[n-1].highTS)
	}
	l.mu.blocks = append(l.mu.blocks, b)
	l.mu.memoryBytes += b.rows.bytes()
	// A disk that cannot keep up must not slow the feeds.
	for l.mu.memoryBytes > l.config.MemoryBytes && len(l.mu.blocks) > 1 {
		l.dropLocked(1)
	}
	if l.crowdedLocked() {
		l.crowded.Raise()
	}
	return touches
}

// Stamp records that a reader who has come this far has every change at or below
// resolved, which the log keeps and which must cover the whole key space.
func (l *Log) Stamp(resolved keys.Timeline) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.mu.blocks); n > 0 {
		l.mu.blocks[n-1].stamp, l.mu.blocks[n-1].stampLimit = resolved, resolved.Max()
	}
}

// Retract lowers every stamp to at most ts. It is called when a new range is
// followed from ts, as the blocks so far know nothing of it.
func (l *Log) Retract(ts uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range l.mu.blocks {
		b.stampLimit = min(b.stampLimit, ts)
	}
}

// Keep asks the log to keep the changes above ts, as far as its limits allow.
func (l *Log) Keep(ts uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mu.keep = ts
}

// Floor returns the timestamp above which nothing has fallen off.
func (l *Log) Floor() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mu.floor
}

// Size returns the bytes held in memory and on disk.
func (l *Log) Size() (memoryBytes, diskBytes int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mu.memoryBytes, l.mu.diskBytes
}

// searchLocked returns the index of the first block with a change above ts.
func (l *Log) searchLocked(ts uint64) int {
	return sort.Search(len(l.mu.blocks), func(i int) bool { return l.mu.blocks[i].highTS > ts })
}

// dropLocked lets the n oldest blocks fall off.
func (l *Log) dropLocked(n int) {
	for _, b := range l.mu.blocks[:n] {
		l.mu.floor = max(l.mu.floor, b.highTS)
		l.mu.memoryBytes -= b.rows.bytes()
	}
	clear(l.mu.blocks[:n])
	l.mu.blocks = l.mu.blocks[n:]
	l.mu.first += uint64(n)
	l.mu.spilled = max(l.mu.spilled-n, 0)
}

// dropBefore lets the blocks before seq fall off.
func (l *Log) dropBefore(seq uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if seq > l.mu.first {
		l.dropLocked(int(seq - l.mu.first))
	}
}
