// Package budget counts bytes against a limit.
package budget

import "sync/atomic"

// Bytes is safe for concurrent use. It never blocks: whoever is refused decides what to do without.
type Bytes struct {
	limit int64
	used  atomic.Int64
}

// New returns a budget of limit bytes.
func New(limit int64) *Bytes { return &Bytes{limit: limit} }

// TryTake takes n bytes if that many are free.
func (b *Bytes) TryTake(n int64) bool {
	if b.used.Add(n) > b.limit {
		b.used.Add(-n)
		return false
	}
	return true
}

// Add takes n bytes regardless of the limit, or returns them if n is negative.
func (b *Bytes) Add(n int64) { b.used.Add(n) }

// Used returns the bytes taken.
func (b *Bytes) Used() int64 { return b.used.Load() }

// Free returns the bytes left, which is negative past the limit.
func (b *Bytes) Free() int64 { return b.limit - b.used.Load() }

// Limit returns the bytes that it has in all.
func (b *Bytes) Limit() int64 { return b.limit }
