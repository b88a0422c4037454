package changelog

import (
	"context"
	"sort"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
)

const (
	trimInterval = 250 * time.Millisecond
	// chunkBytes is the least that a cursor reads of a block on disk.
	chunkBytes = 32 << 10
	// segments is how many files share the disk limit; space is freed a file at a time.
	segments = 64
)

// chunk is a run of a block's rows on disk.
type chunk struct {
	firstKey string
	extent   scratch.Extent
}

// segment is a file that holds blocks before the sequence number end.
type segment struct {
	file *scratch.File
	end  uint64
}

// spiller owns the segments.
type spiller struct {
	*Log
	segments []*segment
}

// Run drops the blocks that nobody wants, and moves old ones to disk, until ctx
// ends. With every consumer up to date, it never writes.
func (l *Log) Run(ctx context.Context) {
	s := spiller{Log: l}
	ticker := time.NewTicker(trimInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			for _, seg := range s.segments {
				seg.file.Remove()
			}
			return
		case <-ticker.C:
		case <-l.crowded:
		}
		l.dropUnwanted()
		for ctx.Err() == nil && s.spillOldest() {
			s.freeSegments()
		}
		s.freeSegments()
	}
}

// crowdedLocked leaves a quarter of the memory for what arrives during a write.
func (l *Log) crowdedLocked() bool { return l.mu.memoryBytes > l.config.MemoryBytes/4*3 }

func (l *Log) dropUnwanted() {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := uint64(l.searchLocked(l.mu.keep))
	for c := range l.mu.cursors {
		switch next := c.next.Load(); {
		case next >= l.mu.first:
			n = min(n, next-l.mu.first)
		case c.ranges == nil:
			n = 0 // a pin that has fallen off still wants the rest
		}
	}
	l.dropLocked(int(n))
}

// spillOldest reports whether there was a block to move.
func (s *spiller) spillOldest() bool {
	s.mu.RLock()
	if !s.crowdedLocked() || s.mu.spilled == len(s.mu.blocks) {
		s.mu.RUnlock()
		return false
	}
	seq, b := s.mu.first+uint64(s.mu.spilled), s.mu.blocks[s.mu.spilled]
	s.mu.RUnlock()

	file, chunks, err := s.write(seq, b.rows)
	if err != nil {
		s.config.Logger.Warn("cannot write the change log to disk; consumers that are behind will read from the store", "error", err)
		s.dropBefore(seq + 1)
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if seq >= s.mu.first {
		s.mu.memoryBytes -= b.rows.bytes()
		b.rows, b.file, b.chunks = rows{}, file, chunks
		s.mu.spilled++
	}
	return true
}

func (s *spiller) write(seq uint64, r rows) (*scratch.File, []chunk, error) {
	if n := len(s.segments); n == 0 || s.segments[n-1].file.Size() >= s.config.DiskBytes/segments {
		file, err := s.config.Disk.Create()
		if err != nil {
			return nil, nil, err
		}
		s.segments = append(s.segments, &segment{file: file})
	}
	seg := s.segments[len(s.segments)-1]
	seg.end = seq + 1

	var chunks []chunk
	for from := 0; from < r.count(); {
		limit := r.starts[from] + chunkBytes
		to := from + 1 + sort.Search(r.count()-from-1, func(i int) bool { return r.starts[from+1+i] >= limit })
		extent, err := seg.file.Append(r.data[r.starts[from]:r.starts[to]])
		if err != nil {
			return nil, nil, err
		}
		chunks = append(chunks, chunk{firstKey: string(r.key(from)), extent: extent})
		from = to
	}
	return seg.file, chunks, nil
}

// freeSegments removes the oldest files while they are unused or over the limit.
func (s *spiller) freeSegments() {
	var used int64
	for _, seg := range s.segments {
		used += seg.file.Size()
	}
	s.mu.RLock()
	first := s.mu.first
	s.mu.RUnlock()
	for len(s.segments) > 0 && (s.segments[0].end <= first || used > s.config.DiskBytes) {
		oldest := s.segments[0]
		s.dropBefore(oldest.end)
		used -= oldest.file.Size()
		oldest.file.Remove()
		s.segments = s.segments[1:]
	}
	s.mu.Lock()
	s.mu.diskBytes = used
	s.mu.Unlock()
}
