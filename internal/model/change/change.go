// Package change encodes a change once, in the form in which it is logged and
// sent: as one element of fairfeed.v1.Changes. Any run of encoded changes is
// therefore a valid message, and serving one is a copy.
package change

import (
	"bytes"
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/bufpool"
)

// Change is a committed write, or a row of a snapshot.
type Change struct {
	Key, Value, PreviousValue []byte
	// StartTS is 0 in a snapshot row.
	StartTS, CommitTS uint64
	Op                fairfeedv1.Change_Op
	// PreviousEmpty says that the previous value has no bytes, and is not missing. Sinks find that out, and a leg of tables may omit the bytes.
	PreviousEmpty bool
	// OmitPrevious has a sink write only that there was one. It is not encoded.
	OmitPrevious bool
}

// HasPrevious reports whether c is known to have replaced a row.
func (c *Change) HasPrevious() bool { return len(c.PreviousValue) > 0 || c.PreviousEmpty }

// The one-byte protobuf tags of fairfeed.v1.Changes and Change.
const (
	tagChange   = 1<<3 | byte(protowire.BytesType)
	tagKey      = 1<<3 | byte(protowire.BytesType)
	tagCommitTS = 2<<3 | byte(protowire.Fixed64Type)
	tagOp       = 3<<3 | byte(protowire.VarintType)
	tagValue    = 4<<3 | byte(protowire.BytesType)
	tagPrevious = 5<<3 | byte(protowire.BytesType)
	tagStartTS  = 6<<3 | byte(protowire.Fixed64Type)

	stampBytes = 1 + 8 + 1 + 1 // commit_ts and op, with their tags
	startBytes = 1 + 8
)

// Append encodes c at the end of dst. Fields have a fixed order, which Next relies on.
func Append(dst []byte, c *Change) []byte {
	dst = binary.AppendUvarint(append(dst, tagChange), uint64(c.bodySize()))
	dst = appendField(dst, tagKey, c.Key)
	dst = binary.LittleEndian.AppendUint64(append(dst, tagCommitTS), c.CommitTS)
	dst = append(dst, tagOp, byte(c.Op))
	if len(c.Value) > 0 {
		dst = appendField(dst, tagValue, c.Value)
	}
	if c.HasPrevious() {
		dst = appendField(dst, tagPrevious, c.PreviousValue)
	}
	if c.StartTS != 0 {
		dst = binary.LittleEndian.AppendUint64(append(dst, tagStartTS), c.StartTS)
	}
	return dst
}

// BeginRow is Append for a snapshot's row, but for the bytes of its value, which the caller appends.
func BeginRow(dst, key []byte, valueBytes int, ts uint64) []byte {
	size := 1 + protowire.SizeBytes(len(key)) + stampBytes
	if valueBytes > 0 {
		size += 1 + protowire.SizeBytes(valueBytes)
	}
	dst = appendField(binary.AppendUvarint(append(dst, tagChange), uint64(size)), tagKey, key)
	dst = append(binary.LittleEndian.AppendUint64(append(dst, tagCommitTS), ts), tagOp, byte(fairfeedv1.Change_SNAPSHOT))
	if valueBytes > 0 {
		dst = binary.AppendUvarint(append(dst, tagValue), uint64(valueBytes))
	}
	return dst
}

// Size returns the bytes that Append would add.
func Size(c *Change) int { return 1 + protowire.SizeBytes(c.bodySize()) }

func (c *Change) bodySize() int {
	size := 1 + protowire.SizeBytes(len(c.Key)) + stampBytes + optionalSize(c.Value) + optionalSize(c.PreviousValue)
	if c.StartTS != 0 {
		size += startBytes
	}
	if c.PreviousEmpty {
		size += 1 + protowire.SizeBytes(0)
	}
	return size
}

// Next decodes the first change of encoded into c, which then points into
// encoded. It returns the change's length, or 0 if there is no valid one.
func Next(encoded []byte, c *Change) int {
	body, after := cutField(encoded, tagChange)
	c.Key, body = cutField(body, tagKey)
	if c.Key == nil || len(body) < stampBytes || body[0] != tagCommitTS || body[9] != tagOp {
		return 0
	}
	c.CommitTS = binary.LittleEndian.Uint64(body[1:])
	c.Op = fairfeedv1.Change_Op(body[10])
	c.Value, body = cutField(body[stampBytes:], tagValue)
	c.PreviousValue, body = cutField(body, tagPrevious)
	c.StartTS, c.PreviousEmpty = 0, c.PreviousValue != nil && len(c.PreviousValue) == 0
	if len(body) >= startBytes && body[0] == tagStartTS {
		c.StartTS = binary.LittleEndian.Uint64(body[1:])
	}
	return len(encoded) - len(after)
}

// First returns the first change of encoded, or nothing.
func First(encoded []byte) []byte {
	_, rest := cutField(encoded, tagChange)
	return encoded[:len(encoded)-len(rest)]
}

// Key returns the key of the first change of encoded.
func Key(encoded []byte) []byte {
	body, _ := cutField(encoded, tagChange)
	key, _ := cutField(body, tagKey)
	return key
}

// Cut splits encoded after at most maxChanges changes and maxBytes bytes, but
// no earlier than after the first change. It also returns the number in head.
func Cut(encoded []byte, maxChanges, maxBytes int) (head, rest []byte, changes int) {
	rest = encoded
	for cold := len(rest); changes < maxChanges; changes++ {
		if len(rest) <= cold {
			cold = max(len(rest)-warmBytes, 0)
			Warm(rest[:len(rest)-cold])
		}
		body, after := cutField(rest, tagChange)
		if body == nil || changes > 0 && len(encoded)-len(after) > maxBytes {
			break
		}
		rest = after
	}
	size := len(encoded) - len(rest)
	return encoded[:size:size], rest, changes
}

const warmBytes, cacheLineBytes = 32 << 10, 64

// smallChangeBytes is the size up to which a walk touches so many of the lines that it pays to warm them all.
const smallChangeBytes = 8 * cacheLineBytes

// Warm brings b into the processor's cache, many lines at once. A walk from change to change would wait for each in turn.
//
//go:noinline
func Warm(b []byte) (sum byte) {
	for i := 0; i < len(b); i += cacheLineBytes {
		sum += b[i]
	}
	return sum
}

// All yields the changes in encoded.
func All(encoded []byte) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		var c Change
		for rest := encoded; ; {
			n := Next(rest, &c)
			if n == 0 || !yield(c) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Filter returns the changes in encoded that keep accepts. keep may also remove a
// change's previous value. Only if something is removed is encoded copied.
func Filter(encoded []byte, keep func(*Change) bool) []byte {
	var kept []byte
	var c Change
	run, at := 0, 0 // encoded[run:at] is kept as it is
	for n, warm := Next(encoded, &c), 0; n > 0; n = Next(encoded[at:], &c) {
		if at >= warm && n <= smallChangeBytes {
			warm = min(at+warmBytes, len(encoded))
			Warm(encoded[at:warm])
		}
		previous, empty := len(c.PreviousValue), c.PreviousEmpty
		if wanted := keep(&c); !wanted || len(c.PreviousValue) != previous || c.PreviousEmpty != empty {
			if kept == nil && (wanted || at > run) {
				kept = bufpool.Get(len(encoded) - run) // Often only a little of it is needed.
			}
			kept, run = append(kept, encoded[run:at]...), at+n
			if wanted {
				kept = Append(kept, &c)
			}
		}
		at += n
	}
	if kept == nil {
		return encoded[run:at]
	}
	defer bufpool.Put(kept)
	return bytes.Join([][]byte{kept, encoded[run:at]}, nil)
}

// WithoutValues returns the changes in encoded with no values, previous or new. Only if one has any is encoded copied.
func WithoutValues(encoded []byte) []byte {
	var bare []byte
	for rest := encoded; len(rest) > 0; {
		body, after := cutField(rest, tagChange)
		_, tail := cutField(body, tagKey)
		head := body[:len(body)-len(tail)+stampBytes]
		_, tail = cutField(body[len(head):], tagValue)
		_, tail = cutField(tail, tagPrevious)
		size := len(head) + len(tail)
		if bare == nil && size < len(body) {
			bare = append(bufpool.Get(min(len(encoded), 1<<20)), encoded[:len(encoded)-len(rest)]...)
		}
		if rest = after; bare != nil {
			bare = append(append(binary.AppendUvarint(append(bare, tagChange), uint64(size)), head...), tail...)
		}
	}
	if bare == nil {
		return encoded
	}
	defer bufpool.Put(bare)
	return bytes.Clone(bare)
}

func optionalSize(field []byte) int {
	if len(field) == 0 {
		return 0
	}
	return 1 + protowire.SizeBytes(len(field))
}

func appendField(dst []byte, tag byte, field []byte) []byte {
	return append(binary.AppendUvarint(append(dst, tag), uint64(len(field))), field...)
}

// cutField returns nil and b unless b begins with a whole field that has tag.
func cutField(b []byte, tag byte) (field, rest []byte) {
	if len(b) < 2 || b[0] != tag {
		return nil, b
	}
	size, n := uint64(b[1]), 1
	if size >= 0x80 {
		size, n = binary.Uvarint(b[1:])
	}
	if n <= 0 || size > uint64(len(b)-1-n) {
		return nil, b
	}
	end := 1 + n + int(size)
	return b[1+n : end : end], b[end:]
}
