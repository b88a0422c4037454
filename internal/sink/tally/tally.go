// Package tally sums up each key's records in bounded memory, for those who read a destination back.
package tally

import (
	"context"
	"encoding/binary"
	"hash/maphash"
	"math"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
)

const (
	// EntryBytes is roughly what a map spends on a summary besides its texts.
	EntryBytes = 96
	// Summaries on disk are in buckets, by the highest bits of their keys' hashes.
	bucketBits = 8
	buckets    = 1 << bucketBits
)

// Summary is what is kept of some records of one key.
type Summary[S any] interface {
	// Then adds records that were read later.
	Then(later S) S
	// Size counts the bytes that it points to.
	Size() int
	// Append writes uvarints and calls AppendText. Read undoes that.
	Append([]byte) []byte
	Read(*Reader) S
}

// Hashes is a range of keys' hashes, with both its ends.
type Hashes struct{ from, to uint64 }

// All has every key.
var All = Hashes{to: math.MaxUint64}

var hashSeed = maphash.MakeSeed()

func seededHash(key string) uint64 { return maphash.String(hashSeed, key) }
func bucketOf(hash uint64) int     { return int(hash >> (64 - bucketBits)) }

// Tally collects summaries. What does not fit in memory goes to disk. If that is full
// too, the tally gives up the upper half of its hashes, for which the records must be read again.
type Tally[S Summary[S]] struct {
	Hashes
	maxBytes, bytes int
	summaries       map[string]S
	hashOf          func(key string) uint64
	// spill may be nil.
	spill *spill
}

// New returns a tally that lasts until it is closed, or ctx ends. disk may be nil.
func New[S Summary[S]](ctx context.Context, wanted Hashes, maxBytes int, disk *scratch.Disk) *Tally[S] {
	t := inMemory[S](wanted, maxBytes, seededHash)
	t.spill = newSpill(ctx, disk, nil)
	return t
}

func inMemory[S Summary[S]](wanted Hashes, maxBytes int, hashOf func(string) uint64) *Tally[S] {
	return &Tally[S]{Hashes: wanted, maxBytes: maxBytes, summaries: map[string]S{}, hashOf: hashOf}
}

func (t *Tally[S]) contain(key string) bool {
	return t.Hashes == All || t.hashOf(key)-t.from <= t.to-t.from
}

// Rest returns the hashes above t's, if there are any.
func (t *Tally[S]) Rest() (_ Hashes, some bool) { return Hashes{t.to + 1, All.to}, t.to != All.to }

// IsLost reports whether its file is removed or damaged.
func (t *Tally[S]) IsLost() bool { return t.spill.isLost() }

// Close frees its disk.
func (t *Tally[S]) Close() { t.spill.close() }

// Add takes what is known of a key's records that come after all that it was given before.
func (t *Tally[S]) Add(key string, later S) {
	if !t.contain(key) {
		return
	}
	sizeOf := func(key string, s S) int { return len(key) + s.Size() + EntryBytes }
	if earlier, known := t.summaries[key]; known {
		later = earlier.Then(later)
		t.bytes -= sizeOf(key, earlier)
	}
	t.summaries[key], t.bytes = later, t.bytes+sizeOf(key, later)
	if t.bytes > t.maxBytes && t.spill != nil && t.writeRun() == nil {
		clear(t.summaries)
		t.bytes = 0
	}
	for t.bytes > t.maxBytes && len(t.summaries) > 1 && t.from < t.to {
		t.to = t.from + (t.to-t.from)/2
		for key, s := range t.summaries {
			if !t.contain(key) {
				delete(t.summaries, key)
				t.bytes -= sizeOf(key, s)
			}
		}
	}
}

func (t *Tally[S]) addAll(encoded []byte) {
	var s S
	for r := (&Reader{encoded}); len(r.rest) > 0; {
		t.Add(r.Text(), s.Read(r))
	}
}

// MayHave is false only of a key that has not been added.
func (t *Tally[S]) MayHave(key []byte) bool {
	_, held := t.summaries[string(key)]
	return held || t.spill != nil && len(t.spill.runs) > 0
}

// Each visits the whole summary of every key of the tally's hashes, in groups that fit in memory.
func (t *Tally[S]) Each(visit func(map[string]S) error) error {
	if t.spill == nil || len(t.spill.runs) == 0 {
		return visit(t.summaries)
	}
	latest := t.inBuckets()
	for from := t.from; ; {
		bucket := bucketOf(from)
		group := inMemory[S](Hashes{from, min(t.to, from|math.MaxUint64>>bucketBits)}, t.maxBytes, t.hashOf)
		err := t.spill.read(bucket, group.addAll)
		if err != nil {
			return err
		}
		for _, key := range latest[bucket] {
			group.Add(key, t.summaries[key])
		}
		if err := visit(group.summaries); err != nil || group.to == t.to {
			return err
		}
		from = group.to + 1
	}
}

func (t *Tally[S]) inBuckets() (keys [buckets][]string) {
	for key := range t.summaries {
		bucket := bucketOf(t.hashOf(key))
		keys[bucket] = append(keys[bucket], key)
	}
	return keys
}

func (t *Tally[S]) writeRun() error {
	var data []byte
	var ends []int
	for _, keys := range t.inBuckets() {
		for _, key := range keys {
			data = t.summaries[key].Append(AppendText(data, key))
		}
		ends = append(ends, len(data))
	}
	return t.spill.write(data, ends)
}

// AppendText writes what Reader.Text reads.
func AppendText(data []byte, text string) []byte {
	return append(binary.AppendUvarint(data, uint64(len(text))), text...)
}

// Reader has data that has passed its checksum.
type Reader struct{ rest []byte }

// Number reads a uvarint.
func (r *Reader) Number() uint64 {
	value, size := binary.Uvarint(r.rest)
	r.rest = r.rest[size:]
	return value
}

// Text undoes AppendText.
func (r *Reader) Text() string {
	size := r.Number()
	value := string(r.rest[:size])
	r.rest = r.rest[size:]
	return value
}
