package node

import (
	"encoding/binary"
	"slices"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// The change feed and pages are encoded by hand, so that a computed value is generated
// straight into its message. These are the tags of the fields.
const (
	varintField, bytesField = 0, 2

	tagEvents, tagResolved = 1<<3 | bytesField, 2<<3 | bytesField // ChangeDataEvent

	tagRegionID, tagRequestID = 1<<3 | varintField, 7<<3 | varintField // Event
	tagEntries, tagError      = 3<<3 | bytesField, 5<<3 | bytesField
	tagOldStyleResolved       = 6<<3 | varintField

	tagRow = 1<<3 | bytesField // Event.Entries

	tagStartTS, tagCommitTS       = 1<<3 | varintField, 2<<3 | varintField // Event.Row
	tagType, tagOp                = 3<<3 | varintField, 4<<3 | varintField
	tagKey, tagValue, tagOldValue = 5<<3 | bytesField, 6<<3 | bytesField, 7<<3 | bytesField

	tagRegions                        = 1<<3 | bytesField // ResolvedTs
	tagResolvedTS, tagResolvedRequest = 2<<3 | varintField, 3<<3 | varintField

	tagPairs                 = 2<<3 | bytesField                    // ScanResponse
	tagPairKey, tagPairValue = 2<<3 | bytesField, 3<<3 | bytesField // KvPair
)

// maxShortValue is the longest value that TiKV keeps in a lock or a commit record.
const maxShortValue = 255

// value is either computed or stored.
type value struct {
	computed workload.Version
	stored   []byte
}

func (v *value) size() int { return v.computed.Size + len(v.stored) }

func (v *value) appendTo(b []byte) []byte { return append(v.computed.AppendValue(b), v.stored...) }

// change is a version of a key, or what a lock would make one.
type change struct {
	startTS, commitTS uint64
	deletes           bool
	value             value
	unfed             bool
}

func computedChange(v workload.Version) change {
	return change{v.StartTS, v.CommitTS, v.Delete, value{computed: v}, false}
}

func storedChange(v mvcc.Version) change {
	return change{v.StartTS, v.CommitTS, v.Op == kvrpcpb.Op_Del, value{stored: v.Value}, v.Unfed()}
}

// row is a row of the feed before it is trimmed to what its kind carries.
type row struct {
	kind cdcpb.Event_LogType
	key  []byte
	change
	old value
}

func (r *row) hasOldValue() bool {
	return r.kind == cdcpb.Event_PREWRITE || r.kind == cdcpb.Event_COMMITTED
}

// trim returns the row's op after removing what TiKV would not send.
func (r *row) trim() (op cdcpb.Event_Row_OpType) {
	if !r.hasOldValue() {
		r.old = value{}
	}
	if r.kind == cdcpb.Event_PREWRITE || r.kind == cdcpb.Event_ROLLBACK {
		r.commitTS = 0
	}
	if r.kind == cdcpb.Event_ROLLBACK || r.kind == cdcpb.Event_COMMIT && r.value.size() > maxShortValue {
		r.value = value{}
	}
	switch {
	case r.kind == cdcpb.Event_ROLLBACK || r.kind == cdcpb.Event_INITIALIZED:
		return cdcpb.Event_Row_UNKNOWN
	case r.deletes:
		return cdcpb.Event_Row_DELETE
	}
	return cdcpb.Event_Row_PUT
}

func numberSize(v uint64) int {
	if v == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(v)
}

func bytesSize(length int) int { return numberSize(uint64(length)) + length }

// appendNumber appends a number, or the length that precedes some bytes, unless it is 0.
func appendNumber(b []byte, tag byte, v uint64) []byte {
	b = slices.Grow(b, numberRoom)
	return b[:putNumber(b[:cap(b)], len(b), tag, v)]
}

const numberRoom = 1 + binary.MaxVarintLen64

// putNumber is appendNumber at a place that has numberRoom, and returns the next place.
// It writes eight bytes at once, since a loop over them is most of what a small row costs.
func putNumber(b []byte, at int, tag byte, v uint64) int {
	if v == 0 {
		return at
	}
	room, size := b[at:at+numberRoom], protowire.SizeVarint(v)
	x := v&0xfffffff | v<<4&0xfffffff00000000
	x = x&0x3fff00003fff | x<<2&0x3fff00003fff0000
	x = x&0x7f007f007f007f | x<<1&0x7f007f007f007f00
	binary.LittleEndian.PutUint64(room[1:], x|0x8080808080808080)
	room[0], room[9], room[10] = tag, byte(v>>56)|0x80, 1
	room[size] &= 0x7f
	return at + 1 + size
}

// rowRoom is more than writing a row or a pair needs beyond its size.
const rowRoom = 6 * numberRoom

// appendRow appends one of Event.Entries, and returns where its key is.
func appendRow(b []byte, r *row) (_ []byte, keyAt int) {
	op := r.trim()
	valueSize, oldSize := r.value.size(), r.old.size()
	size := numberSize(r.startTS) + numberSize(r.commitTS) + numberSize(uint64(r.kind)) + numberSize(uint64(op)) +
		bytesSize(len(r.key)) + bytesSize(valueSize) + bytesSize(oldSize)
	at := len(b)
	b = slices.Grow(b, size+rowRoom)
	b = b[:cap(b)]
	at = putNumber(b, at, tagRow, uint64(size))
	at = putNumber(b, at, tagStartTS, r.startTS)
	at = putNumber(b, at, tagCommitTS, r.commitTS)
	if b[at], b[at+1], at = tagType, byte(r.kind), at+2; op != cdcpb.Event_Row_UNKNOWN {
		b[at], b[at+1], at = tagOp, byte(op), at+2
	}
	keyAt = putNumber(b, at, tagKey, uint64(len(r.key)))
	b = append(b[:keyAt], r.key...)
	if valueSize > 0 {
		b = r.value.appendTo(appendNumber(b, tagValue, uint64(valueSize)))
	}
	if oldSize > 0 {
		b = r.old.appendTo(appendNumber(b, tagOldValue, uint64(oldSize)))
	}
	return b, keyAt
}

// appendEvent appends one of ChangeDataEvent.Events, holding encoded entries or an encoded error.
func appendEvent(b []byte, id identity, tag byte, body []byte) []byte {
	return append(appendEventHead(b, id, tag, uint64(len(body)), len(body)), body...)
}

func eventSize(id identity, body int) int {
	return bytesSize(numberSize(id.region) + numberSize(id.request) + bytesSize(body))
}

// appendEventHead ends with the number of the event's last field, after which so many bytes are to follow.
func appendEventHead(b []byte, id identity, tag byte, v uint64, rest int) []byte {
	b = slices.Grow(b, eventRoom)
	room := b[:cap(b)]
	at := putNumber(room, len(b), tagEvents, uint64(numberSize(id.region)+numberSize(id.request)+numberSize(v)+rest))
	at = putNumber(room, at, tagRegionID, id.region)
	at = putNumber(room, at, tagRequestID, id.request)
	return b[:putNumber(room, at, tag, v)]
}

// appendOldStyleResolved appends the deprecated event that clients before 4.0.8 get.
func appendOldStyleResolved(b []byte, id identity, ts uint64) []byte {
	return appendEventHead(b, id, tagOldStyleResolved, ts, 0)
}

// appendResolved appends a whole ChangeDataEvent.
func appendResolved(b []byte, request, ts uint64, regions []uint64) []byte {
	packed := 0
	for _, id := range regions {
		packed += protowire.SizeVarint(id)
	}
	b = appendNumber(b, tagResolved, uint64(bytesSize(packed)+numberSize(ts)+numberSize(request)))
	b = appendNumber(b, tagRegions, uint64(packed))
	at := len(b)
	b = slices.Grow(b, packed)[:at+packed]
	for _, id := range regions {
		at += binary.PutUvarint(b[at:], id)
	}
	return appendNumber(appendNumber(b, tagResolvedTS, ts), tagResolvedRequest, request)
}

// appendPair appends one of ScanResponse.Pairs to a buffer from reserve.
func appendPair(b, key []byte, v *value) []byte {
	size := bytesSize(len(key)) + bytesSize(v.size())
	b = appendNumber(reserve(b, size+rowRoom), tagPairs, uint64(size))
	b = append(appendNumber(b, tagPairKey, uint64(len(key))), key...)
	return v.appendTo(appendNumber(b, tagPairValue, uint64(v.size())))
}
