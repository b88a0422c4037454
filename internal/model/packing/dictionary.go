package packing

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"sync"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// Many legs between two pullers have the same changes. A dictionary is one stream that has each of them once, and the
// legs' messages only say what to copy from it, as in LZ77. The writer compares bytes, so a copy is never of anything else.
//
// The reader keeps twice as much as the writer refers to. A leg that it reads later than that allows fails, and is opened again.

// bytesPerSlot sizes the writer's hash table at a few slots for each small change.
const bytesPerSlot = 64

// ErrOverwritten means that a message has waited too long to be expanded.
var ErrOverwritten = errors.New("the changes have left the dictionary")

// ring keeps the latest bytes of a stream, of which it has had end.
type ring struct {
	data []byte
	end  int64
}

func (r *ring) write(data []byte) {
	for len(data) > 0 {
		n := copy(r.data[r.end%int64(len(r.data)):], data)
		data, r.end = data[n:], r.end+int64(n)
	}
}

// read returns a run in two parts, if the ring has all of it.
func (r *ring) read(offset, length int64) (first, second []byte, ok bool) {
	size := int64(len(r.data))
	if offset < max(r.end-size, 0) || length < 0 || length > r.end-offset {
		return nil, nil, false
	}
	first = r.data[offset%size:]
	first = first[:min(length, int64(len(first)))]
	return first, r.data[:length-int64(len(first))], true
}

func (r *ring) has(offset int64, data []byte) bool {
	first, second, ok := r.read(offset, int64(len(data)))
	return ok && bytes.Equal(first, data[:len(first)]) && bytes.Equal(second, data[len(first):])
}

// DictionaryWriter is the sending end. It is not safe for concurrent use.
type DictionaryWriter struct {
	ring ring
	seed maphash.Seed
	// offsets has the last change with each hash.
	offsets         []int64
	added, stripped []byte
}

// NewDictionaryWriter returns one for a reader that keeps so many bytes.
func NewDictionaryWriter(readerBytes int) *DictionaryWriter {
	return &DictionaryWriter{ring: ring{data: make([]byte, readerBytes/2)}, seed: maphash.MakeSeed(), offsets: make([]int64, readerBytes/2/bytesPerSlot)}
}

// Fits reports whether encoded is small enough to leave the reader most of its slack.
func (w *DictionaryWriter) Fits(encoded []byte) bool { return len(encoded) <= len(w.ring.data)/4 }

// Write returns the copies that make up encoded, and the changes that the reader must be given for them. Those are valid until the next call.
func (w *DictionaryWriter) Write(encoded []byte, omitReplaced bool) (copies []int64, added []byte) {
	var c change.Change
	var end int64
	w.added = w.added[:0]
	for n := change.Next(encoded, &c); n > 0; n = change.Next(encoded, &c) {
		one := encoded[:n]
		if encoded = encoded[n:]; omitReplaced && omitReplacedRow(&c) {
			w.stripped = change.Append(w.stripped[:0], &c)
			one = w.stripped
		}
		offset := end
		if !w.ring.has(offset, one) {
			slot := &w.offsets[(maphash.Bytes(w.seed, c.Key)+maphash.Comparable(w.seed, c.CommitTS)+uint64(len(one)))%uint64(len(w.offsets))]
			if !w.ring.has(*slot, one) {
				*slot, w.added = w.ring.end, append(w.added, one...)
				w.ring.write(one)
			}
			offset = *slot
		}
		if offset != end || copies == nil {
			copies = append(copies, offset-end, 0)
		}
		copies[len(copies)-1] += int64(len(one))
		end = offset + int64(len(one))
	}
	return copies, w.added
}

// DictionaryReader is the receiving end. It is safe for concurrent use.
type DictionaryReader struct {
	mu   sync.RWMutex
	ring ring
	// grown is closed and replaced by each Add.
	grown chan struct{}
}

// NewDictionaryReader returns one that keeps so many bytes.
func NewDictionaryReader(bytes int) *DictionaryReader {
	return &DictionaryReader{ring: ring{data: make([]byte, bytes)}, grown: make(chan struct{})}
}

// Add takes what the writer has added, in order.
func (r *DictionaryReader) Add(added []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ring.write(added)
	close(r.grown)
	r.grown = make(chan struct{})
}

// Expand replaces a message's copies by its changes, once those have arrived. It first calls reserve with their size.
func (r *DictionaryReader) Expand(ctx context.Context, message *pullerv1.ReadResponse, reserve func(bytes int) error) error {
	copies := message.Copies
	if len(copies) == 0 {
		return nil
	}
	var size, end, needed int64
	for i := 0; i+1 < len(copies); i += 2 {
		copies[i] += end
		size, end = size+copies[i+1], copies[i]+copies[i+1]
		needed = max(needed, end)
	}
	if len(copies)%2 != 0 || size <= 0 || size > int64(len(r.ring.data)) {
		return errDamaged
	}
	if err := reserve(int(size)); err != nil {
		return err
	}
	for r.mu.RLock(); r.ring.end < needed; r.mu.RLock() {
		grown := r.grown
		r.mu.RUnlock()
		select {
		case <-grown:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer r.mu.RUnlock()
	message.Changes, message.Copies = make([]byte, 0, size), nil
	for i := 0; i < len(copies); i += 2 {
		first, second, ok := r.ring.read(copies[i], copies[i+1])
		if !ok {
			return ErrOverwritten
		}
		message.Changes = append(append(message.Changes, first...), second...)
	}
	return nil
}
