// Package sorter holds changes until a timestamp has passed them, in memory and then on disk.
//
// It sorts by commit only what is asked for in that order, waits for long, or goes to the disk.
// History comes in key order, so unsorted it would all be read again for every timestamp.
package sorter

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// What a consumer's process gives its sorter, unless it is told otherwise.
const (
	DefaultMemoryBytes = 64 << 20
	DefaultDiskBytes   = 10 << 30
)

// DefaultDir is where that disk lies.
func DefaultDir() string { return filepath.Join(os.TempDir(), fmt.Sprint("fairfeed-", os.Getuid())) }

var errNoDisk = errors.New("memory is full, and there is no disk")

// Sorter belongs to one goroutine. It takes and yields encoded changes, to which nobody may write.
type Sorter struct {
	// Eager sorts changes as they are added, while they are in the processor's cache and the next are on their way.
	Eager bool
	// runs is in the order of arrival, and so of falling level.
	runs []*run
	// inMemory is what it has taken of memory.
	memory   *budget.Bytes
	inMemory int64
	// chunkBytes is the least that is read from the disk. Less than spillBytes is not written, whatever others have taken of memory.
	chunkBytes int
	spillBytes int64
	disk       *scratch.Disk
	// spilling takes the next chunks that go there.
	spilling *spillFile
}

// New returns an empty sorter. Others may share memory and disk, and disk may be nil. Call DropAll when done.
func New(memory *budget.Bytes, disk *scratch.Disk) *Sorter {
	chunkBytes := min(memory.Limit()/chunksInMemory, maxChunkBytes)
	return &Sorter{memory: memory, chunkBytes: max(int(chunkBytes), minChunkBytes), spillBytes: chunkBytes, disk: disk}
}

// Add keeps the changes even if it fails, in memory beyond the limit. Each key's must come in commit order.
func (s *Sorter) Add(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	added := s.newRun(encoded)
	if s.runs = append(s.runs, added); s.Eager {
		added.sort()
	}
	if !s.mustSpill() {
		return nil
	}
	return s.spill()
}

// InMemory returns how many bytes it holds there.
func (s *Sorter) InMemory() int64 { return s.inMemory }

// Spilled reports whether some of its changes have gone to the disk.
func (s *Sorter) Spilled() bool { return len(s.runs) > 0 && s.runs[0].level > 0 }

// HasRoom reports whether half of its disk is free. Changes that need not come yet should leave the rest to those that must.
func (s *Sorter) HasRoom() bool { return s.disk != nil && s.disk.Used() < s.disk.Limit()/2 }

func (s *Sorter) charge(bytes int64) {
	s.inMemory += bytes
	s.memory.Add(bytes)
}

// Newest returns the highest timestamp that is held.
func (s *Sorter) Newest() (ts uint64) {
	for _, r := range s.runs {
		ts = max(ts, r.newest())
	}
	return ts
}

// Rewind forgets the changes above ts in ranges, but no snapshot rows.
func (s *Sorter) Rewind(ranges keys.Set, ts uint64) {
	void := keys.Timeline{{Range: keys.Everything, TS: ts + 1}}.Only(ranges)
	for _, r := range s.runs {
		if r.newest() > ts {
			r.voidFrom = r.voidFrom.Earliest(void)
		}
	}
}

// Through yields the changes up to ts, many at a time. Only each key's are in order.
func (s *Sorter) Through(ts uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, r := range s.runs {
			chunks, err := r.chunksThrough(ts)
			for i := 0; i < len(chunks) && err == nil; i++ {
				var encoded []byte
				if encoded, err = r.rowsThrough(&chunks[i], ts); len(encoded) > 0 && !yield(encoded, nil) {
					return
				}
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// SortedThrough yields the changes up to ts one at a time, by commit timestamp and then by start timestamp.
// Snapshot rows follow the changes of their timestamp, which they include.
func (s *Sorter) SortedThrough(ts uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var copies []*run // A merge uses its runs up.
		for _, r := range s.runs {
			if r.chunks[0].first.commitTS > ts {
				continue
			}
			r.sort()
			chunks, err := r.chunksThrough(ts)
			if err != nil {
				yield(nil, err)
				return
			}
			copies = append(copies, &run{chunks: slices.Clone(chunks), droppedTS: r.droppedTS, voidFrom: r.voidFrom})
		}
		take := func(encoded []byte, at rank) bool { return at.commitTS <= ts && yield(encoded, nil) }
		if err := merge(copies, take, (*run).skipChunk); err != nil {
			yield(nil, err)
		}
	}
}

// DropThrough forgets the changes up to ts.
func (s *Sorter) DropThrough(ts uint64) {
	s.runs = slices.DeleteFunc(s.runs, func(r *run) bool {
		for len(r.chunks) > 0 && r.chunks[0].newest <= ts {
			s.dropChunk(r)
		}
		if len(r.chunks) > 0 {
			r.dropThrough(ts)
		}
		return len(r.chunks) == 0
	})
}

// DropAll gives back all of its memory and disk. It can be used again.
func (s *Sorter) DropAll() { s.DropThrough(math.MaxUint64) }

// dropChunk frees r's first.
func (s *Sorter) dropChunk(r *run) {
	s.charge(-r.chunks[0].memory)
	if file := r.chunks[0].file; file != nil {
		file.chunks--
		s.removeIfEmpty(file)
	}
	r.skipChunk()
}
