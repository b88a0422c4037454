package merge

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/seen"
)

const (
	// An entry is a timestamp, the length of a key, and the key.
	entryHeaderBytes = 8 + 4
	// indexBytesPerChange is what a replay adds for each entry.
	indexBytesPerChange = 4 * seen.EntryBytes
	minTrimBytes        = 2 << 10
)

// delivered remembers a piece's changes above its progress, so that they can be dropped when a leg sends them again.
// It keeps whole keys, since it must forget by key range while a few shards hold the piece back.
type delivered struct {
	memory  *budget.Bytes
	charged int64
	entries []byte
	// runs divides entries by message, so that most are dropped without being read again.
	runs []run
	// expected indexes the entries that were there when the last replay began. It is empty once that is over.
	// Until then those entries are kept whatever the memory, since the next replay's index is built from them too.
	expected seen.Set
	// trimAt is the size at which entries are next trimmed, so that trimming costs little per change.
	trimAt int
	// lostTS is the highest timestamp that it had no room for.
	lostTS uint64
}

// run is entries that were added together.
type run struct {
	bytes  int
	highTS uint64
}

// all yields each entry's key and timestamp.
func (d *delivered) all() iter.Seq2[[]byte, uint64] {
	return func(yield func([]byte, uint64) bool) {
		for rest := d.entries; len(rest) > 0; {
			ts, end := binary.LittleEndian.Uint64(rest), entryHeaderBytes+binary.LittleEndian.Uint32(rest[8:])
			if !yield(rest[entryHeaderBytes:end], ts) {
				return
			}
			rest = rest[end:]
		}
	}
}

func appendEntry(entries, key []byte, ts uint64) []byte {
	entries = binary.LittleEndian.AppendUint64(entries, ts)
	entries = binary.LittleEndian.AppendUint32(entries, uint32(len(key)))
	return append(entries, key...)
}

// forget drops the entries that match.
func (d *delivered) forget(match func(key []byte, ts uint64) bool) {
	kept, highTS := d.entries[:0], uint64(0) // writing in place never overtakes the reading
	for key, ts := range d.all() {
		if !match(key, ts) {
			kept, highTS = appendEntry(kept, key, ts), max(highTS, ts)
		}
	}
	d.runs = append(d.runs[:0], run{len(kept), highTS})
	d.keep(kept)
}

// dropPassed drops the first runs that ts covers, if they are at least a quarter of all. It reports whether they were.
func (d *delivered) dropPassed(ts uint64) bool {
	runs, bytes := 0, 0
	for ; runs < len(d.runs) && d.runs[runs].highTS <= ts; runs++ {
		bytes += d.runs[runs].bytes
	}
	if bytes == 0 || bytes < len(d.entries)/4 {
		return false
	}
	d.runs = slices.Delete(d.runs, 0, runs)
	d.keep(d.entries[:copy(d.entries, d.entries[bytes:])])
	return true
}

func (d *delivered) keep(kept []byte) {
	d.entries, d.trimAt = kept, 2*len(kept)+minTrimBytes
	if cap(kept) > 4*d.trimAt {
		d.entries = slices.Clone(kept)
	}
	d.recharge()
}

func (d *delivered) trim(progress keys.Progress) {
	d.forget(func(key []byte, ts uint64) bool {
		return ts <= progress.TS || len(progress.Ahead) > 0 && ts <= progress.Ahead.At(key)
	})
}

// expectReplay prepares for changes to come again from progress on.
func (d *delivered) expectReplay(progress keys.Progress) {
	d.trim(progress)
	d.expected = seen.Set{}
	for key, ts := range d.all() {
		d.expected.Add(seen.Hash(key), ts)
	}
	d.recharge()
}

// strip returns encoded without the changes that were delivered before. It stops at a change that
// belongs before a delivered one of its key, and returns that and all after it as the rest.
func (d *delivered) strip(encoded []byte) (fresh, rest []byte) {
	if d.expected.Len() == 0 {
		return encoded, nil
	}
	var c change.Change
	for n := change.Next(encoded, &c); n > 0; n = change.Next(encoded, &c) {
		switch d.expected.Check(seen.Hash(c.Key), c.CommitTS) {
		case seen.Inverted:
			return fresh, encoded
		case seen.Fresh:
			fresh = append(slices.Grow(fresh, len(encoded)), encoded[:n]...)
		case seen.Repeat:
		}
		encoded = encoded[n:]
	}
	return fresh, nil
}

// add remembers the changes that progress, which includes their message, does not cover. It returns their highest timestamp.
func (d *delivered) add(encoded []byte, progress keys.Progress) (highTS uint64) {
	entries := d.entries
	for key, ts, n := change.Version(encoded); n > 0; key, ts, n = change.Version(encoded) {
		if ts > progress.TS {
			entries = appendEntry(entries, key, ts)
		}
		highTS, encoded = max(highTS, ts), encoded[n:]
	}
	if added := len(entries) - len(d.entries); added > 0 {
		d.entries, d.runs = entries, append(d.runs, run{added, highTS})
	}
	if progress.TS >= d.expected.MaxTS() {
		d.expected = seen.Set{}
	}
	if len(d.entries) < d.trimAt {
		return highTS
	}
	if !d.dropPassed(progress.TS) || d.charged > d.memory.Free() {
		d.trim(progress)
	}
	// A record that is larger than the free memory is dropped, so that one held-back stream cannot cost the others theirs.
	if d.charged > d.memory.Free() {
		d.forget(func(key []byte, ts uint64) bool {
			if d.expected.Check(seen.Hash(key), ts) == seen.Repeat {
				return false
			}
			d.lostTS = max(d.lostTS, ts)
			return true
		})
	}
	return highTS
}

func (d *delivered) recharge() {
	charge := int64(max(d.trimAt, cap(d.entries)) + d.expected.Len()*indexBytesPerChange)
	d.memory.Add(charge - d.charged)
	d.charged = charge
}

// absorb adds what other remembers within r.
func (d *delivered) absorb(other *delivered, r keys.Range) {
	added := run{bytes: -len(d.entries)}
	for key, ts := range other.all() {
		if r.Contains(string(key)) {
			d.entries, added.highTS = appendEntry(d.entries, key, ts), max(added.highTS, ts)
		}
	}
	added.bytes += len(d.entries)
	d.runs = append(d.runs, added)
	d.lostTS = max(d.lostTS, other.lostTS)
}

// release forgets everything.
func (d *delivered) release() {
	if d.charged != 0 {
		d.memory.Add(-d.charged)
	}
	*d = delivered{memory: d.memory}
}
