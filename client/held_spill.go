package client

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
)

const (
	// spillFileBytes is the unit in which the disk is given back.
	spillFileBytes = 16 << 20
	// A chunk on disk is one part in chunksInMemory of the memory, within bounds. One write takes chunksPerWrite.
	chunksInMemory, chunksPerWrite = 256, 16
	minChunkBytes, maxChunkBytes   = 1 << 10, 256 << 10
	// mergeWidth runs of one level are merged into one, since each keeps a chunk in memory.
	mergeWidth = 16
)

type spillFile struct {
	*scratch.File
	chunks int
}

// spill is an external merge sort. The runs in memory become one on disk, and so does each level that is then full.
func (h *held) spill() error {
	for level := 0; ; level++ {
		first, diskBytes := len(h.runs), 0
		for ; first > 0 && h.runs[first-1].level <= level; first-- {
			for _, c := range h.runs[first-1].chunks {
				diskBytes += c.extent.Size()
			}
		}
		if level > 0 && (len(h.runs)-first < mergeWidth || int64(diskBytes) > h.disk.Free()/2) {
			return nil
		}
		if err := h.merge(first, level); err != nil {
			return err
		}
	}
}

// merge moves the runs from first on into one, oldest rows first. So if it fails, all rows are still held, and in order.
func (h *held) merge(first, level int) error {
	m := merger{held: h, merged: &run{sorted: true, level: level + 1}}
	for i, r := range h.runs[first:] {
		r.sort()
		m.sources = append(m.sources, source{r, i})
	}
	err := m.run()
	unwritten := &run{sorted: true, level: level}
	if n := len(m.chunks); n > 0 {
		unwritten.chunks = []chunk{h.charge(chunk{oldest: m.chunks[0].oldest, newest: m.chunks[n-1].newest, encoded: m.buffer})}
	}
	h.runs = slices.DeleteFunc(slices.Insert(h.runs, first, m.merged, unwritten), func(r *run) bool { return len(r.chunks) == 0 })
	return err
}

type merger struct {
	*held
	sources sources
	merged  *run
	// buffer is the rows of the next write. Its chunks begin at starts.
	buffer []byte
	chunks []chunk
	starts []int
}

func (m *merger) run() (err error) {
	var row Change
	for heap.Init(&m.sources); len(m.sources) > 0; {
		r := m.sources[0].run
		c := &r.chunks[0]
		if c.encoded, err = c.read(); err != nil {
			return err
		}
		if encoded := c.take(&row); r.has(&row) {
			m.add(encoded, row.CommitTS)
		}
		if len(c.encoded) == 0 {
			m.dropChunk(r)
		}
		if len(r.chunks) == 0 {
			heap.Pop(&m.sources)
		} else {
			heap.Fix(&m.sources, 0)
		}
		if len(m.buffer) >= chunksPerWrite*m.chunkBytes || len(m.sources) == 0 && len(m.buffer) > 0 {
			if err := m.write(); err != nil {
				return err
			}
		}
	}
	return nil
}

// add gives a large row a chunk of its own, which no checkpoint can divide and so keep in memory.
func (m *merger) add(encoded []byte, ts uint64) {
	if n := len(m.starts); n == 0 || len(m.buffer)+len(encoded)-m.starts[n-1] > m.chunkBytes {
		m.chunks, m.starts = append(m.chunks, chunk{oldest: ts}), append(m.starts, len(m.buffer))
	}
	m.buffer, m.chunks[len(m.chunks)-1].newest = append(m.buffer, encoded...), ts
}

func (m *merger) write() error {
	if m.spilling == nil || m.spilling.Size() >= spillFileBytes {
		file, err := m.disk.Create()
		if err != nil {
			return err
		}
		m.spilling = &spillFile{File: file}
	}
	file := m.spilling
	extents, err := file.AppendPieces(m.buffer, append(m.starts[1:], len(m.buffer)))
	if err != nil {
		m.removeIfEmpty(file)
		return err
	}
	for i, c := range m.chunks {
		c.file, c.extent = file, extents[i]
		m.merged.chunks = append(m.merged.chunks, c)
	}
	file.chunks += len(m.chunks)
	m.buffer, m.chunks, m.starts = m.buffer[:0], m.chunks[:0], m.starts[:0]
	return nil
}

func (h *held) removeIfEmpty(file *spillFile) {
	if file.chunks > 0 {
		return
	}
	file.Remove()
	if h.spilling == file {
		h.spilling = nil
	}
}

type source struct {
	*run
	arrival int
}

// sources is a heap by the next row's timestamp.
type sources []source

func (s sources) Len() int      { return len(s) }
func (s sources) Swap(i, j int) { s[i], s[j] = s[j], s[i] }
func (s sources) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(s[i].chunks[0].oldest, s[j].chunks[0].oldest), s[i].arrival-s[j].arrival) < 0
}
func (s *sources) Push(added any) { *s = append(*s, added.(source)) }
func (s *sources) Pop() (last any) {
	last, *s = (*s)[len(*s)-1], (*s)[:len(*s)-1]
	return last
}
