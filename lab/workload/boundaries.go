package workload

import (
	"bytes"
	"sort"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// A shard can begin at any background row, or at the start of any of TiDB's tables.
// So the numbers of rows go on past the last: one for the keys before the tables that clients write, then one for each id that is free for those.

// MaxTableID is the highest id that TiDB gives.
const MaxTableID = 1<<48 - 1

// TableStart returns where the table or partition with a free id begins.
func (l *Layout) TableStart(id int64) Row { return l.rows + 1 + Row(id-l.freeID) }

// End returns where the last shard ends.
func (l *Layout) End() Row { return l.TableStart(MaxTableID + 1) }

// Background returns the background rows of a shard.
func (l *Layout) Background(s Span) Span { return Span{min(s.Lo, l.rows), min(s.Hi, l.rows)} }

func (l *Layout) appendStart(dst []byte, row Row) []byte {
	if l.defining.Hi <= row && row < l.rows {
		if id := l.idOf(row); l.rowsOf(id).Lo == row {
			return tidbenc.AppendTablePrefix(dst, id)
		}
	}
	if row <= l.rows {
		return l.AppendKey(dst, row)
	}
	return tidbenc.AppendTablePrefix(dst, int64(row-l.TableStart(0)))
}

// Bounds returns the keys that enclose a shard. Shards cover the whole key space, so the first start and the last end are empty.
func (l *Layout) Bounds(s Span) (start, end []byte) {
	space := make([]byte, 2*l.keyLen)
	if s.Lo > 0 {
		start = l.appendStart(space[:0:l.keyLen], s.Lo)
	}
	if s.Hi < l.End() {
		end = l.appendStart(space[l.keyLen:l.keyLen], s.Hi)
	}
	return start, end
}

// AppendBoundary appends the start of a shard that begins at row, as PD has it:
// encoded, or for store.unencoded_boundary cut short, which keeps its place in the order.
func (l *Layout) AppendBoundary(dst []byte, row Row) []byte {
	var key [48]byte
	dst = codec.EncodeBytes(dst, l.appendStart(key[:0], row))
	if row == l.unencoded && row > 0 {
		return dst[:len(dst)-1]
	}
	return dst
}

// StartsBelow returns how many of the places where a shard can begin are below key.
func (l *Layout) StartsBelow(key []byte) Row {
	var buf [48]byte
	if row := l.Ceil(key); row < l.rows {
		if row >= l.defining.Hi && bytes.Compare(l.appendStart(buf[:0], row), key) < 0 {
			row++ // A table starts before its first row.
		}
		return row
	}
	return l.rows + Row(sort.Search(int(l.End()-l.rows), func(i int) bool { return bytes.Compare(l.appendStart(buf[:0], l.rows+Row(i)), key) >= 0 }))
}

// Home returns a row of the shard that holds key.
func (l *Layout) Home(key []byte) Row {
	if row, ok := l.parse(key); ok {
		return row
	}
	if len(key) > 0 && key[0] == 't' {
		if _, id, err := codec.DecodeInt(key[1:]); err == nil && l.freeID <= id && id <= MaxTableID {
			return l.TableStart(id)
		}
	}
	return max(l.StartsBelow(append(key[:len(key):len(key)], 0))-1, 0)
}
