package sorter

import (
	"math"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// run is rows that arrived together. Each key's are in order. Unless it is sorted, it has one chunk.
type run struct {
	chunks []chunk
	sorted bool
	// level counts the merges that its rows have been through.
	level int
	// The rows up to droppedTS are gone, as are the changes that have been rewound, from voidFrom on.
	droppedTS uint64
	voidFrom  keys.Timeline
}

// chunk is some rows, of which the lowest has the rank first. If it is in a file, encoded is nil until it is read.
type chunk struct {
	first   rank
	newest  uint64
	encoded []byte
	memory  int64
	file    *spillFile
	extent  scratch.Extent
}

// newRun takes memory for at least one row.
func (s *Sorter) newRun(encoded []byte) *run {
	c, sorted := chunk{first: rank{math.MaxUint64, math.MaxUint64}, encoded: encoded, memory: int64(len(encoded))}, true
	var last rank
	for row := range change.All(encoded) {
		at := rankOf(&row)
		if at.before(c.first) {
			c.first = at
		}
		sorted, last, c.newest = sorted && !at.before(last), at, max(c.newest, row.CommitTS)
	}
	s.charge(c.memory)
	return &run{chunks: []chunk{c}, sorted: sorted}
}

func (r *run) newest() uint64 { return r.chunks[len(r.chunks)-1].newest }

func (r *run) skipChunk() { r.chunks[0], r.chunks = chunk{}, r.chunks[1:] }

// has reports whether one of r's rows is still held.
func (r *run) has(row *change.Change) bool {
	if len(r.voidFrom) > 0 && row.Op != fairfeedv1.Change_SNAPSHOT {
		if from := r.voidFrom.At(row.Key); from != 0 && row.CommitTS >= from {
			return false
		}
	}
	return row.CommitTS > r.droppedTS
}

// hasAllFrom reports whether has is true of every row from ts on.
func (r *run) hasAllFrom(ts uint64) bool { return ts > r.droppedTS && len(r.voidFrom) == 0 }

func (c *chunk) read() ([]byte, error) {
	if c.encoded != nil {
		return c.encoded, nil
	}
	encoded, err := c.file.Read(nil, c.extent)
	if err != nil {
		return nil, err
	}
	return encoded, nil
}

// chunksThrough returns those that may have rows up to ts. It keeps in memory one that also has later ones.
func (r *run) chunksThrough(ts uint64) (_ []chunk, err error) {
	n := 0
	for n < len(r.chunks) && r.chunks[n].first.commitTS <= ts && r.droppedTS < ts {
		n++
	}
	if n > 0 && r.chunks[n-1].newest > ts {
		r.chunks[n-1].encoded, err = r.chunks[n-1].read()
	}
	return r.chunks[:n], err
}

func (r *run) rowsThrough(c *chunk, ts uint64) ([]byte, error) {
	encoded, err := c.read()
	if r.sorted && c.newest > ts {
		rest := chunk{first: c.first, encoded: encoded}
		rest.takeThrough(ts)
		encoded = slices.Clip(encoded[:len(encoded)-len(rest.encoded)])
	}
	if r.hasAllFrom(c.first.commitTS) && (r.sorted || c.newest <= ts) {
		return encoded, err
	}
	return change.Filter(encoded, func(row *change.Change) bool { return row.CommitTS <= ts && r.has(row) }), err
}

// dropThrough takes a timestamp below the first chunk's newest. Live rows often span one checkpoint, so only a second has them sorted.
func (r *run) dropThrough(ts uint64) {
	c := &r.chunks[0]
	if c.first.commitTS <= r.droppedTS && r.droppedTS < ts {
		r.sort()
	}
	if r.droppedTS = ts; r.sorted {
		c.takeThrough(ts)
	}
}

// take cuts the first row off a sorted chunk in memory.
func (c *chunk) take() (encoded []byte) {
	encoded = slices.Clip(change.First(c.encoded))
	c.encoded = c.encoded[len(encoded):]
	if next := new(change.Change); change.Next(c.encoded, next) > 0 {
		c.first = rankOf(next)
	}
	return encoded
}

func (c *chunk) takeThrough(ts uint64) {
	for c.first.commitTS <= ts && len(c.encoded) > 0 {
		c.take()
	}
}

func (r *run) sort() {
	if r.sorted {
		return
	}
	c := &r.chunks[0]
	_, _, rows := change.Cut(c.encoded, math.MaxInt, math.MaxInt)
	places := make([]place, 0, rows)
	for offset, row := 0, new(change.Change); len(places) < rows; {
		size := change.Next(c.encoded[offset:], row)
		places, offset = append(places, place{rankOf(row), offset}), offset+size
	}
	slices.SortFunc(places, place.compare)
	sorted := make([]byte, 0, len(c.encoded))
	for _, p := range places {
		sorted = append(sorted, change.First(c.encoded[p.arrival:])...)
	}
	c.encoded, r.sorted = sorted, true
}
