package workload

import (
	"bytes"
	"iter"
	"math"
	"sort"
	"strconv"

	"github.com/fairfeed/fairfeed/lab/scenario"
)

// Row numbers the background rows densely, in key order. A shard with no rows
// still takes one number, whose key never has a value.
type Row int64

// Span is a half-open range of rows. As a key range it also holds the keys
// that sort between its last row and the next.
type Span struct{ Lo, Hi Row }

// Empty reports whether s holds no row.
func (s Span) Empty() bool { return s.Lo >= s.Hi }

// Contains reports whether row is in s.
func (s Span) Contains(row Row) bool { return s.Lo <= row && row < s.Hi }

// Intersect returns what s and t share.
func (s Span) Intersect(t Span) Span { return Span{max(s.Lo, t.Lo), min(s.Hi, t.Hi)} }

// Layout maps scenario positions, rows and keys to each other. A row's key is
// "k<initial shard>.<row in shard>", both zero-padded, as in "k0042.007". The
// letter is r for the rows of store.r_keys, and s for those after them.
// Tables and their definitions have TiDB's keys.
type Layout struct {
	tableLayout
	raw         Span
	unencoded   Row // or 0
	segments    []segment
	shards      int64
	rows        Row
	shardDigits int
	keyLen      int
	prose       bool
}

// RawLetter begins the keys that TiKV's feed mistakes for RawKV's.
const RawLetter = 'r'

// segment is one entry of store.data.
type segment struct {
	firstShard int64
	firstRow   Row
	perShard   int64
	empty      bool
	sizes      sizes
}

// NewLayout returns the layout of a valid scenario.
func NewLayout(s *scenario.Scenario) *Layout {
	l := &Layout{shards: int64(s.Store.Shards), shardDigits: len(strconv.Itoa(s.Store.Shards)), prose: s.Store.RealisticValues}
	l.planTables(s)
	for _, d := range s.Store.Data {
		perShard := int64(max(d.RowsPerShard, 1))
		l.keyLen = max(l.keyLen, len("k.")+l.shardDigits+len(strconv.FormatInt(perShard-1, 10)))
		if d.Range == s.DefinitionShards() {
			perShard = int64(math.Ceil(float64(l.countDefinitions()) / d.Range.Width()))
		}
		l.segments = append(l.segments, segment{int64(d.Range[0]), l.rows, perShard, d.RowsPerShard == 0, newSizes(d.ValueBytes)})
		l.rows += Row(int64(d.Range.Width()) * perShard)
	}
	l.defining, l.firstCreatedRow = Span{math.MaxInt64, math.MaxInt64}, math.MaxInt64
	if l.tableCount > 0 {
		l.placeTables(l.Span(s.DefinitionShards()))
	}
	l.unencoded = l.RowAt(float64(s.Store.UnencodedBoundary))
	l.raw = Span{math.MaxInt64, math.MaxInt64}
	if raw := s.Store.RKeys; raw.Width() > 0 {
		l.raw = l.Span(raw)
	}
	return l
}

// Raw returns the rows whose keys begin with RawLetter. If there are none, it lies past every row.
func (l *Layout) Raw() Span { return l.raw }

func (l *Layout) letter(row Row) byte {
	switch {
	case row < l.raw.Lo:
		return 'k'
	case row < l.raw.Hi:
		return RawLetter
	}
	return RawLetter + 1
}

// Rows returns the number of rows, which is also the row just past the last.
func (l *Layout) Rows() Row { return l.rows }

func (l *Layout) segmentOfShard(shard int64) *segment {
	return &l.segments[sort.Search(len(l.segments)-1, func(i int) bool { return l.segments[i+1].firstShard > shard })]
}

func (l *Layout) segmentOfRow(row Row) *segment {
	return &l.segments[sort.Search(len(l.segments)-1, func(i int) bool { return l.segments[i+1].firstRow > row })]
}

// RowAt returns the first row at or after a position, measured in initial shards.
func (l *Layout) RowAt(position float64) Row {
	const rounding = 1e-4 // of a row: 0.3 * 10 is row 3
	shard, part := math.Modf(min(position, float64(l.shards)))
	return l.firstRow(int64(shard)) + Row(math.Ceil(part*float64(l.segmentOfShard(int64(shard)).perShard)-rounding))
}

func (l *Layout) firstRow(shard int64) Row {
	s := l.segmentOfShard(shard)
	return s.firstRow + Row((shard-s.firstShard)*s.perShard)
}

// Span returns the rows of a scenario's range.
func (l *Layout) Span(r scenario.Range) Span { return Span{l.RowAt(r[0]), l.RowAt(r[1])} }

// KeyAt returns the key at a position. Both ends of a scenario's range map through it.
// Where the letter changes it is that letter alone, so a neighbour of the r keys spans none.
func (l *Layout) KeyAt(position float64) []byte {
	row := l.RowAt(position)
	if row == l.raw.Lo || row == l.raw.Hi {
		return []byte{l.letter(row)}
	}
	return l.appendStart(nil, row)
}

// Shard returns the initial shard that holds row.
func (l *Layout) Shard(row Row) int {
	s := l.segmentOfRow(row)
	return int(s.firstShard + int64(row-s.firstRow)/s.perShard)
}

// Key returns the key of a row from 0 to Rows.
func (l *Layout) Key(row Row) []byte { return l.AppendKey(make([]byte, 0, l.keyLen), row) }

// AppendKey appends the key of row to dst.
func (l *Layout) AppendKey(dst []byte, row Row) []byte {
	if row >= l.defining.Lo {
		return l.appendTiDBKey(dst, row)
	}
	s := l.segmentOfRow(row)
	n := int64(row - s.firstRow)
	dst = appendDigits(append(dst, l.letter(row)), s.firstShard+n/s.perShard, l.shardDigits)
	return appendDigits(append(dst, '.'), n%s.perShard, l.keyLen-l.shardDigits-len("k."))
}

// ClientKey returns a key just after row's that is never a computed key.
func (l *Layout) ClientKey(row Row, name string) []byte {
	return append(append(l.Key(row), "/c"...), name...)
}

// Ceil returns the first row whose key is at least key, or Rows.
func (l *Layout) Ceil(key []byte) Row {
	if row, ok := l.parse(key); ok {
		if l.hasSuffix(row, key) {
			row++
		}
		return row
	}
	var buf [48]byte
	rows := l.around(key)
	return rows.Lo + Row(sort.Search(int(rows.Hi-rows.Lo), func(i int) bool {
		return bytes.Compare(l.AppendKey(buf[:0], rows.Lo+Row(i)), key) >= 0
	}))
}

// Floor returns the last row whose key is at most key, or 0.
func (l *Layout) Floor(key []byte) Row {
	if row, ok := l.parse(key); ok {
		return row
	}
	return max(l.Ceil(key)-1, 0)
}

// RowsIn returns the rows whose keys are in [start, end). An empty end is unbounded.
func (l *Layout) RowsIn(start, end []byte) Span {
	if len(end) == 0 {
		return Span{l.Ceil(start), l.rows}
	}
	return Span{l.Ceil(start), l.Ceil(end)}
}

// ValueSize returns the size of a value near row, picked by the random number draw.
func (l *Layout) ValueSize(row Row, draw uint64) int { return l.segmentOfRow(row).sizes.pick(draw) }

// filled yields how many rows of s are in each segment that is not empty.
func (l *Layout) filled(s Span) iter.Seq2[*segment, Row] {
	return func(yield func(*segment, Row) bool) {
		for i := range l.segments {
			whole := Span{l.segments[i].firstRow, l.rows}
			if i+1 < len(l.segments) {
				whole.Hi = l.segments[i+1].firstRow
			}
			part := whole.Intersect(s)
			if !part.Empty() && !l.segments[i].empty && !yield(&l.segments[i], part.Hi-part.Lo) {
				return
			}
		}
	}
}

// Filled returns how many rows of s begin with a value.
func (l *Layout) Filled(s Span) (total Row) {
	for _, rows := range l.filled(s) {
		total += rows
	}
	return total
}

// Bytes returns the expected size of the keys and values of s.
func (l *Layout) Bytes(s Span) (total float64) {
	for seg, rows := range l.filled(s) {
		total += float64(rows) * (float64(l.keyLen) + seg.sizes.mean)
	}
	return total
}

// hasSuffix reports whether a key that parses as row is longer than the row's own.
func (l *Layout) hasSuffix(row Row, key []byte) bool {
	return len(key) > l.keyLen && row < l.defining.Lo
}

// parse returns the row whose key is a prefix of key. One of TiDB's must be all of it.
func (l *Layout) parse(key []byte) (Row, bool) {
	if l.tableCount > 0 && len(key) > 0 && key[0] != 'k' {
		return l.parseTiDBKey(key)
	}
	dot := 1 + l.shardDigits
	if len(key) < l.keyLen || key[dot] != '.' {
		return 0, false
	}
	shard, n := parseDigits(key[1:dot]), parseDigits(key[dot+1:l.keyLen])
	if shard < 0 || n < 0 || shard >= l.shards {
		return 0, false
	}
	s := l.segmentOfShard(shard)
	row := s.firstRow + Row((shard-s.firstShard)*s.perShard+n)
	return row, n < s.perShard && key[0] == l.letter(row)
}

func appendDigits(dst []byte, n int64, width int) []byte {
	dst = append(dst, "0000000000000000000"[:width]...)
	for i, u := len(dst)-1, uint64(n); u > 0; i, u = i-1, u/10 {
		dst[i] = byte('0' + u%10)
	}
	return dst
}

// parseDigits returns -1 for anything but digits.
func parseDigits(text []byte) (n int64) {
	for _, c := range text {
		if c < '0' || c > '9' {
			return -1
		}
		n = n*10 + int64(c-'0')
	}
	return n
}
