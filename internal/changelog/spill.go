package changelog

import (
	"context"
	"encoding/binary"
	"os"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	trimInterval = 250 * time.Millisecond
	// chunkBytes is the least that a cursor reads of a block on disk.
	chunkBytes = 32 << 10
	// segments is how many files share the disk limit; space is freed a file at a time.
	segments = 32
)

// chunk is a run of a block's rows on disk.
type chunk struct {
	firstKey string
	key      []byte
}

// segment is the unit in which space is freed: the blocks before the sequence number end.
type segment struct {
	size int64
	end  uint64
}

// spiller owns the segments.
type spiller struct {
	*Log
	db       *pebble.DB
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
			// Cursors may still be reading, so the database stays open until the process ends.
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

// open tunes Pebble for a cache of ascending keys: no write-ahead log, no compression, one chunk to a block.
func (s *spiller) open() (err error) {
	if err := os.RemoveAll(s.config.Dir); err != nil {
		return err
	}
	options := &pebble.Options{DisableWAL: true, MemTableSize: 16 << 20, CacheSize: 8 << 20, FormatMajorVersion: pebble.FormatNewest}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Levels[0].BlockSize, options.TargetFileSizes[0] = chunkBytes, 32<<20
	options.FlushSplitBytes = 32 << 20
	s.db, err = pebble.Open(s.config.Dir, options)
	return err
}

func chunkKey(seq uint64, i int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, seq), uint32(i))
}

func (s *spiller) write(seq uint64, r rows) (*pebble.DB, []chunk, error) {
	if s.db == nil {
		if err := s.open(); err != nil {
			return nil, nil, err
		}
	}
	if n := len(s.segments); n == 0 || s.segments[n-1].size >= s.config.DiskBytes/segments {
		s.segments = append(s.segments, new(segment))
	}
	seg := s.segments[len(s.segments)-1]
	seg.end, seg.size = seq+1, seg.size+int64(len(r.data))

	batch := s.db.NewBatch()
	defer batch.Close()
	var chunks []chunk
	for from := 0; from < r.count(); {
		limit := r.starts[from] + chunkBytes
		to := from + 1 + sort.Search(r.count()-from-1, func(i int) bool { return r.starts[from+1+i] >= limit })
		key := chunkKey(seq, len(chunks))
		if err := batch.Set(key, r.data[r.starts[from]:r.starts[to]], nil); err != nil {
			return nil, nil, err
		}
		chunks = append(chunks, chunk{firstKey: string(r.key(from)), key: key})
		from = to
	}
	return s.db, chunks, batch.Commit(pebble.NoSync)
}

// freeSegments removes the oldest files while they are unused or over the limit.
func (s *spiller) freeSegments() {
	var used int64
	for _, seg := range s.segments {
		used += seg.size
	}
	s.mu.RLock()
	first := s.mu.first
	s.mu.RUnlock()
	freed := false
	for len(s.segments) > 0 && (s.segments[0].end <= first || used > s.config.DiskBytes) {
		oldest := s.segments[0]
		s.dropBefore(oldest.end)
		used -= oldest.size
		if err := s.db.DeleteRange(chunkKey(0, 0), chunkKey(oldest.end, 0), pebble.NoSync); err != nil {
			s.config.Logger.Warn("cannot free the change log's disk", "error", err)
		}
		s.segments, freed = s.segments[1:], true
	}
	if freed {
		_, _ = s.db.AsyncFlush() // a deletion frees nothing until it is flushed
	}
	s.mu.Lock()
	s.mu.diskBytes = used
	s.mu.Unlock()
}
