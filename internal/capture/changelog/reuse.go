package changelog

import (
	"slices"
	"time"
	"unsafe"
)

// spareFor is how long a block's memory waits for another use. Blocks fall off in bursts, about once a second.
const spareFor = 5 * time.Second

// spare is the memory of a block that has left it. New blocks would otherwise be half of what a puller
// allocates, and each garbage collection delays live rows.
type spare struct {
	rows  rows
	since time.Time
}

// spareBytes counts the place in the list too, which is most of a tiny block.
func spareBytes(r rows) int64 { return r.bytes() + int64(unsafe.Sizeof(spare{})) }

// vacateLocked takes b's rows out of memory. Those who have borrowed them may go on reading.
func (l *Log) vacateLocked(b *block) {
	if b.rows.data != nil {
		l.mu.spares = append(l.mu.spares, spare{b.rows, time.Now()})
		l.mu.MemoryBytes, l.mu.SpareBytes = l.mu.MemoryBytes-b.rows.bytes(), l.mu.SpareBytes+spareBytes(b.rows)
	}
	b.rows = rows{}
}

// takeSpare returns the smallest rows that nobody reads and that size bytes fill at least half of, or else empty ones.
func (l *Log) takeSpare(size int) (taken rows) {
	l.mu.Lock()
	defer l.mu.Unlock()
	best, bestRoom := -1, 2*size+1
	for i := range l.mu.spares {
		r := &l.mu.spares[i].rows
		if room := cap(r.data); size <= room && room < bestRoom && r.borrowers.Load() == 0 {
			best, bestRoom = i, room
		}
	}
	if best >= 0 {
		taken = l.mu.spares[best].rows
		l.mu.spares, l.mu.SpareBytes = slices.Delete(l.mu.spares, best, best+1), l.mu.SpareBytes-spareBytes(taken)
	}
	return taken
}

// trimSparesLocked leaves to the garbage collector those that are old, or that the log's share has no room for.
func (l *Log) trimSparesLocked() {
	for len(l.mu.spares) > 0 && (l.mu.MemoryBytes+l.mu.SpareBytes > l.roomLocked(l.config.MemoryBytes) || time.Since(l.mu.spares[0].since) > spareFor) {
		l.mu.SpareBytes -= spareBytes(l.mu.spares[0].rows)
		l.mu.spares[0], l.mu.spares = spare{}, l.mu.spares[1:]
	}
}
