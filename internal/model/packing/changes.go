// Package packing shortens the changes that a leg sends over a connection. They come in key order and close in time,
// so each is written as its difference from the one before. It also cuts messages into small frames. It takes the place
// of protobuf's own copy at both ends, and no other code sees packed changes or half a message. See journal/packing.md.
package packing

import (
	"encoding/binary"
	"errors"
	"math/bits"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// A packed change is a byte with its op and these flags, and then varints: how many bytes its key shares with the last,
// and one for each flag, in this order. The rest of the key, the value and the previous value follow.
// Without its flag a number is as in the last change, but there is then no previous value.
const (
	opBits = 1<<3 - 1

	hasKeyLength = 4 << iota
	hasValueLength
	// hasCommitTS is signed, and relative to the last change's.
	hasCommitTS
	// hasDuration is the commit timestamp less the start timestamp.
	hasDuration
	hasPreviousLength
)

// maxHeaderBytes is the most that a packed change takes beside its key and values.
const maxHeaderBytes = 1 + 6*binary.MaxVarintLen64

var errDamaged = errors.New("the packed changes are damaged")

// numbers describes a change, for the next one to differ from.
type numbers struct{ keyLength, valueLength, commitTS, duration uint64 }

// appendChanges packs encoded changes while dst stays within limit. It returns the rest, and the size of those packed once they are unpacked.
func appendChanges(dst, encoded []byte, omitReplaced bool, limit int) (_, rest []byte, size int) {
	var (
		c       change.Change
		last    numbers
		lastKey []byte
	)
	for n := change.Next(encoded, &c); n > 0 && len(dst)+maxHeaderBytes+n <= limit; n = change.Next(encoded, &c) {
		encoded = encoded[n:]
		if omitReplaced && omitReplacedRow(&c) {
			n = change.Size(&c)
		}
		size += n
		next := numbers{uint64(len(c.Key)), uint64(len(c.Value)), c.CommitTS, c.CommitTS - c.StartTS}
		at, flags, shared := len(dst), byte(c.Op), sharedBytes(lastKey, c.Key)
		dst = binary.AppendUvarint(append(dst, 0), uint64(shared))
		if next.keyLength != last.keyLength {
			dst, flags = binary.AppendUvarint(dst, next.keyLength), flags|hasKeyLength
		}
		if next.valueLength != last.valueLength {
			dst, flags = binary.AppendUvarint(dst, next.valueLength), flags|hasValueLength
		}
		if next.commitTS != last.commitTS {
			dst, flags = binary.AppendVarint(dst, int64(next.commitTS-last.commitTS)), flags|hasCommitTS
		}
		if next.duration != last.duration {
			dst, flags = binary.AppendUvarint(dst, next.duration), flags|hasDuration
		}
		if c.HasPrevious() {
			dst, flags = binary.AppendUvarint(dst, uint64(len(c.PreviousValue))), flags|hasPreviousLength
		}
		dst[at] = flags
		dst = append(append(dst, c.Key[shared:]...), c.Value...)
		if len(c.PreviousValue) > 0 {
			dst = append(dst, c.PreviousValue...)
		}
		last, lastKey = next, c.Key
	}
	return dst, encoded, size
}

// omitReplacedRow reports whether c is a put that had one.
func omitReplacedRow(c *change.Change) bool {
	c.Keep(change.DeletedRows)
	return c.PreviousEmpty
}

func sharedBytes(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for ; n+8 <= most; n += 8 {
		if differing := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

// unpackChanges appends encoded changes of exactly that size.
func unpackChanges(encoded, packed []byte, size int) ([]byte, error) {
	size += len(encoded)
	var (
		r    = reader{data: packed}
		c    change.Change
		last numbers
	)
	for r.at < len(packed) {
		flags := packed[r.at]
		r.at++
		shared := r.uvarint()
		if flags&hasKeyLength != 0 {
			last.keyLength = r.uvarint()
		}
		if flags&hasValueLength != 0 {
			last.valueLength = r.uvarint()
		}
		if flags&hasCommitTS != 0 {
			zigzag := r.uvarint()
			last.commitTS += zigzag>>1 ^ -(zigzag & 1)
		}
		if flags&hasDuration != 0 {
			last.duration = r.uvarint()
		}
		var previousLength uint64
		if flags&hasPreviousLength != 0 {
			previousLength = r.uvarint()
		}
		if shared > min(uint64(len(c.Key)), last.keyLength) {
			return nil, errDamaged
		}
		c.Key = append(c.Key[:shared], r.bytes(last.keyLength-shared)...)
		c.Value, c.PreviousValue = r.bytes(last.valueLength), r.bytes(previousLength)
		c.Op, c.PreviousEmpty = fairfeedv1.Change_Op(flags&opBits), flags&hasPreviousLength != 0 && previousLength == 0
		c.CommitTS, c.StartTS = last.commitTS, last.commitTS-last.duration
		if encoded = change.Append(encoded, &c); r.short || len(encoded) > size {
			return nil, errDamaged
		}
	}
	if len(encoded) != size {
		return nil, errDamaged
	}
	return encoded, nil
}

// reader gives zero values for what data lacks, and is then short.
type reader struct {
	data  []byte
	at    int
	short bool
}

func (r *reader) uvarint() (value uint64) {
	for shift := uint(0); r.at < len(r.data); shift += 7 {
		b := r.data[r.at]
		r.at++
		if value |= uint64(b&0x7f) << (shift % 64); b < 0x80 {
			return value
		}
	}
	r.short = true
	return 0
}

func (r *reader) bytes(n uint64) []byte {
	rest := r.data[r.at:]
	if n > uint64(len(rest)) {
		r.short = true
		return nil
	}
	r.at += int(n)
	return rest[:n]
}
