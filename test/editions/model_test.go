package editions

import (
	"fmt"
	"iter"
	"math"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// keyCount is small, so that operations often meet on the same key.
const keyCount = 40

// key is a number below keyCount.
type key int

func (k key) String() string { return fmt.Sprintf("k%02d", int(k)) }

func keysIn(set keys.Set) iter.Seq[key] {
	return func(yield func(key) bool) {
		for k := range key(keyCount) {
			if set.Contains(k.String()) && !yield(k) {
				return
			}
		}
	}
}

var everything = keys.Set{keys.Everything}

// write sets a key to a value that no other write has, or with 0 deletes it.
type write struct {
	ts    uint64
	key   key
	value int
	// A bulk write reaches no stream. Only a scan finds it.
	bulk bool
	// An erased write is only in the pullers' logs.
	erased bool
}

// store is every write, in order.
type store []write

// latest returns the last write to k at or below ts.
func (s store) latest(k key, ts uint64) write {
	for i := len(s) - 1; i >= 0; i-- {
		if s[i].key == k && s[i].ts <= ts && !s[i].erased {
			return s[i]
		}
	}
	return write{key: k}
}

// promises says what a copy must hold. It has a timestamp for each key: every change after it reaches the
// copy. With wholeRow the key's existing row does too, and with absent the copy must not have the key at all.
type promises [keyCount]uint64

const (
	wholeRow = 0
	absent   = math.MaxUint64
	// anything is for a key that only a subscription that is forgotten followed.
	anything = absent - 1
)

func (p *promises) set(set keys.Set, promise uint64) {
	for k := range keysIn(set) {
		p[k] = promise
	}
}

// weaken gives up what was promised of set up to ts.
func (p *promises) weaken(set keys.Set, ts uint64) {
	for k := range keysIn(set) {
		p[k] = max(p[k], ts)
	}
}

// replay is a new generation at ts, of a copy that is known to have come as far as acked. It skips the
// changes in between and nothing else, so whatever was promised of another key still holds.
func (p *promises) replay(s store, set keys.Set, acked, ts uint64) {
	for k := range keysIn(set) {
		if last := s.latest(k, ts); last.ts > acked && !last.bulk || p[k] > ts {
			p[k] = ts
		}
	}
}

// expect returns k's value in a copy that is complete up to watermark. It reports false if that is not
// promised. A key that was written since is not, because changes arrive ahead of the watermark.
func (p *promises) expect(s store, k key, watermark uint64) (value int, promised bool) {
	last := s.latest(k, math.MaxUint64)
	switch {
	case p[k] == absent:
		return 0, true
	case last.ts > watermark:
		return 0, false
	}
	return last.value, p[k] == wholeRow || last.ts > p[k] && !last.bulk
}
