package assembly

import (
	"sync"
	"unsafe"

	"github.com/fairfeed/fairfeed/internal/model/seen"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// The store reads a prewrite's previous value as of about its transaction's start. A pessimistic transaction may write
// a key that it never locked, and that another has changed since. Nothing in the row says so, but the feed has brought that other change.

// LastValues has a digest of the value that each key was last given, for as many recently changed keys as fit.
// It is safe for concurrent use, since keys move between nodes.
type LastValues struct {
	buckets []bucket
	mutexes [256]struct {
		sync.Mutex
		_ [56]byte // a cache line each
	}
}

// bucket is one cache line. A key that it has dropped last changed at or below all of its timestamps.
type bucket [4]lastValue

type lastValue struct {
	// ts is at or above every commit of the keys that share its tag.
	ts uint64
	// digest has some of the key's hash under tagBits. The rest is a hash of the key and the value, or 0 if that is unknown.
	digest uint64
}

const tagBits uint64 = 0xffff << 48

// NewLastValues returns an empty table of about that size.
func NewLastValues(bytes int64) *LastValues {
	return &LastValues{buckets: make([]bucket, max(bytes/int64(unsafe.Sizeof(bucket{})), 1))}
}

func digestOf(keyHash uint64, value []byte) uint64 { return keyHash ^ seen.Hash(value)&^tagBits }

func (v *LastValues) indexOf(keyHash uint64) uint64 {
	return uint64(uint32(keyHash)) * uint64(len(v.buckets)) >> 32
}

// Warm reads the buckets that events are about to write, in a loop whose cache misses overlap. v may be nil.
// It takes no mutex, since what it reads does not matter. The caller must keep the result.
//
//go:norace
func (v *LastValues) Warm(events []tikv.Event) (junk uint64) {
	if v == nil {
		return 0
	}
	var room [256]uint64
	indexes := room[:0]
	for i := range events {
		for j := range events[i].Rows {
			if row := &events[i].Rows[j]; row.CommitTS != 0 && len(indexes) < len(room) {
				indexes = append(indexes, v.indexOf(row.KeyHash()))
			}
		}
	}
	for _, index := range indexes {
		junk += v.buckets[index][0].ts
	}
	return junk
}

// swap notes a key's change, and returns what was known of the key before.
func (v *LastValues) swap(keyHash uint64, next lastValue) (last lastValue) {
	index := v.indexOf(keyHash)
	mutex, b := &v.mutexes[index%uint64(len(v.mutexes))], &v.buckets[index]
	mutex.Lock()
	defer mutex.Unlock()
	oldest := &b[0]
	for i := range b {
		if last = b[i]; last.ts != 0 && (last.digest^keyHash)&tagBits == 0 {
			if next.ts < last.ts { // a replay, which ends with the latest change again
				next = lastValue{last.ts, keyHash & tagBits}
			}
			b[i] = next
			return last
		}
		if b[i].ts < oldest.ts {
			oldest = &b[i]
		}
	}
	last, *oldest = lastValue{ts: oldest.ts}, lastValue{max(next.ts, oldest.ts), next.digest}
	return last
}

// recency is what a shard knows of when its keys last changed.
type recency struct {
	// LastValues may lack changes at or below missedTS.
	missedTS uint64
	// lastTS is its highest commit timestamp, and priorTS the next below. They serve a quiet shard for longer than the table can.
	lastTS, priorTS uint64
}

func (r *recency) inherit(from recency) {
	last := max(r.lastTS, from.lastTS)
	*r = recency{max(r.missedTS, from.missedTS), last, last}
}

// note records a commit, whose value may not be known, and reports whether its previous value is certain.
// The shard has been given every change above since. Without values nothing is recorded, or doubted.
func (r *recency) note(values *LastValues, keyHash uint64, row *tikv.Row, known bool, since uint64) (certain bool) {
	if values == nil {
		r.missedTS = max(r.missedTS, row.CommitTS)
		return true
	}
	next := lastValue{row.CommitTS, keyHash & tagBits}
	if known && row.Delete {
		next.digest = digestOf(keyHash, nil)
	} else if known {
		next.digest = digestOf(keyHash, row.Value)
	}
	last, otherTS := values.swap(keyHash, next), r.priorTS
	if row.CommitTS != r.lastTS {
		otherTS = r.lastTS
		r.lastTS, r.priorTS = max(r.lastTS, row.CommitTS), max(r.priorTS, min(r.lastTS, row.CommitTS))
	}
	switch {
	case row.Kind == tikv.Committed: // read as of its commit
		return true
	case row.StartTS < max(since, r.missedTS):
		return false
	}
	return min(last.ts, otherTS) <= row.StartTS || last.digest == digestOf(keyHash, row.OldValue)
}
