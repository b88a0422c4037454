package changelog

import (
	"bytes"
	"encoding/binary"
	"sort"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// block is guarded by Log.mu; what its fields point to does not change while it is borrowed.
type block struct {
	// lowTS is its lowest commit timestamp; highTS is the highest of it and every block before it.
	lowTS, highTS uint64
	stamp         keys.Timeline
	hasPrevious   bool
	size          int
	// covers is the time in which its changes were gathered.
	covers time.Duration

	// lost says that it could be kept neither in memory nor on disk.
	lost bool

	rows   rows // empty once on disk
	chunks []chunk
}

// indexBytes is the memory that it takes wherever its rows are. The list of blocks may be half empty.
func (b *block) indexBytes() int64 {
	bytes := int(unsafe.Sizeof(*b)+2*unsafe.Sizeof(b)) + cap(b.chunks)*int(unsafe.Sizeof(chunk{})) + cap(b.stamp)*int(unsafe.Sizeof(b.stamp[0]))
	for i := range b.chunks {
		bytes += len(b.chunks[i].firstKey)
	}
	for _, step := range b.stamp {
		bytes += len(step.Start)
	}
	return int64(bytes)
}

// rows is encoded changes in key order.
type rows struct {
	data []byte
	// starts holds the offset of each change, and then len(data).
	starts []uint32
	// Every key begins with prefix. abbreviations holds the eight bytes that
	// follow it, so that sorting and searching seldom touch data.
	prefix        string
	abbreviations []uint64
	// commitTSs is empty unless they are from the disk, or far apart, as when some came in a catch-up. Most readers then have the oldest already.
	commitTSs []uint64
	// borrowers counts those who read it without the log's mutex. Its memory is not reused until they are done.
	borrowers *atomic.Int32
}

func (r rows) count() int { return max(len(r.starts)-1, 0) }
func (r rows) bytes() int64 {
	return int64(cap(r.data) + len(r.prefix) + 4*cap(r.starts) + 8*(cap(r.abbreviations)+cap(r.commitTSs)))
}

func (r rows) key(i int) []byte { return change.Key(r.data[r.starts[i]:]) }

func abbreviate[T string | []byte](suffix T) uint64 {
	var first [8]byte
	copy(first[:], suffix)
	return binary.BigEndian.Uint64(first[:])
}

// search returns the first row from i on whose key is not before key.
func (r rows) search(i int, key string) int {
	suffix, shares := strings.CutPrefix(key, r.prefix)
	switch {
	case !shares && key < r.prefix:
		return i
	case !shares:
		return r.count()
	}
	short := abbreviate(suffix)
	return i + sort.Search(r.count()-i, func(j int) bool {
		if own := r.abbreviations[i+j]; own != short {
			return own > short
		}
		return string(r.key(i+j)) >= key
	})
}

func (r rows) touches(span keys.Range) bool {
	from := r.search(0, span.Start)
	return r.search(from, span.End) > from
}

// pick calls emit with each run of rows in set, less those that commitTSs shows to be at or below ts.
// It leaps through rows and ranges in turn, so the cost follows whichever are fewer.
func (r rows) pick(set keys.Set, ts uint64, emit func(run []byte)) {
	for i := 0; i < r.count() && len(set) > 0; {
		from := r.search(i, set[0].Start)
		i, set = r.search(from, set[0].End), set[1:]
		for row := from; ts > 0 && row < min(i, len(r.commitTSs)); row++ {
			if r.commitTSs[row] > ts {
				continue
			}
			if row > from {
				emit(r.data[r.starts[from]:r.starts[row]:r.starts[row]])
			}
			from = row + 1
		}
		if i > from {
			emit(r.data[r.starts[from]:r.starts[i]:r.starts[i]])
		}
		if i < r.count() && len(set) > 1 {
			key := r.key(i)
			set = set[sort.Search(len(set), func(j int) bool { return set[j].End > string(key) }):]
		}
	}
}

// index fills in the other fields for data.
func (r *rows) index() {
	r.starts, r.abbreviations, r.commitTSs = append(r.starts[:0], 0), r.abbreviations[:0], r.commitTSs[:0]
	var c change.Change
	for at, n := 0, change.Next(r.data, &c); n > 0; n = change.Next(r.data[at:], &c) {
		at += n
		r.starts, r.commitTSs = append(r.starts, uint32(at)), append(r.commitTSs, c.CommitTS)
	}
	r.prefix = string(sharedPrefix(r.key(0), r.key(max(r.count()-1, 0))))
	for i := range r.count() {
		r.abbreviations = append(r.abbreviations, abbreviate(r.key(i)[len(r.prefix):]))
	}
}

func sharedPrefix(a, b []byte) []byte {
	for !bytes.HasPrefix(b, a) {
		a = a[:len(a)-1]
	}
	return a
}
