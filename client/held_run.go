package client

import (
	"cmp"
	"iter"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// run is held rows that arrived together. Each key's are in order. Unless it is sorted by time, it has one chunk.
type run struct {
	chunks []chunk
	sorted bool
	// level counts the merges that its rows have been through.
	level int
	// The rows up to handedTS are gone, as are those that rewinds void.
	handedTS uint64
	rewinds  []rewind
}

// chunk is some rows with timestamps from oldest to newest. If it is in a file, encoded is nil until it is read.
type chunk struct {
	oldest, newest uint64
	encoded        []byte
	memory         int64
	file           *spillFile
	extent         scratch.Extent
}

// rewind voids the changes above ts in ranges, which come again.
type rewind struct {
	ranges keys.Set
	ts     uint64
}

func (r *run) newest() uint64 { return r.chunks[len(r.chunks)-1].newest }

// has reports whether one of r's rows is still to be handed over.
func (r *run) has(row *Change) bool {
	for _, void := range r.rewinds {
		if row.Op != Snapshot && row.CommitTS > void.ts && void.ranges.Contains(string(row.Key)) {
			return false
		}
	}
	return row.CommitTS > r.handedTS
}

func (c *chunk) read() ([]byte, error) {
	if c.encoded != nil {
		return c.encoded, nil
	}
	return c.file.Read(nil, c.extent)
}

// through yields the rows up to ts. It keeps in memory a chunk that also has later ones.
func (r *run) through(ts uint64) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for i := 0; i < len(r.chunks) && r.chunks[i].oldest <= ts && r.handedTS < ts; i++ {
			c := &r.chunks[i]
			encoded, err := c.read()
			if err != nil {
				yield(Change{}, err)
				return
			}
			if c.newest > ts {
				c.encoded = encoded
			}
			for row := range change.All(encoded) {
				if row.CommitTS > ts && r.sorted || row.CommitTS <= ts && r.has(&row) && !yield(row, nil) {
					return
				}
			}
		}
	}
}

// dropThrough takes a timestamp below the first chunk's newest. Live rows often span one checkpoint, so only a second has them sorted.
func (r *run) dropThrough(ts uint64) {
	c := &r.chunks[0]
	if c.oldest <= r.handedTS && r.handedTS < ts {
		r.sort()
	}
	for r.handedTS = ts; r.sorted && c.oldest <= ts && c.encoded != nil; {
		c.take(new(Change))
	}
}

// take cuts the first row off a sorted chunk in memory.
func (c *chunk) take(row *Change) (encoded []byte) {
	n := change.Next(c.encoded, row)
	encoded, c.encoded = c.encoded[:n], c.encoded[n:]
	if next := new(Change); change.Next(c.encoded, next) > 0 {
		c.oldest = next.CommitTS
	}
	return encoded
}

func (r *run) sort() {
	if r.sorted {
		return
	}
	type place struct {
		ts         uint64
		start, end int
	}
	var (
		places []place
		row    Change
	)
	c := &r.chunks[0]
	for start := 0; start < len(c.encoded); {
		end := start + change.Next(c.encoded[start:], &row)
		places, start = append(places, place{row.CommitTS, start, end}), end
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(a.ts, b.ts), a.start-b.start) })
	sorted := make([]byte, 0, len(c.encoded))
	for _, p := range places {
		sorted = append(sorted, c.encoded[p.start:p.end]...)
	}
	c.encoded, r.sorted = sorted, true
}
