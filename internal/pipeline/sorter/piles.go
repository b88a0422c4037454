package sorter

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

const (
	// pageBytes is the unit of a large pile's memory, which is never copied to grow. A small pile has one smaller page.
	pageBytes = 32 << 10
	// leastSpillBytes stay in memory whatever others have taken of it, and one write to the disk takes as many.
	leastSpillBytes = 2 << 20
)

var freePages = sync.Pool{New: func() any { return new([pageBytes]byte) }}

// Piles groups changes by a number, such as a table's id or a hash of the key, in memory and then on disk.
// A pile keeps the order of arrival. Piles belongs to one goroutine, and a pile that was taken may go to another.
type Piles struct {
	memory *budget.Bytes
	disk   *scratch.Disk

	piles map[int64]*Pile
	// last is the pile of the latest change.
	last *Pile
	// fresh has the piles that have pages, which take inMemory.
	fresh    map[*Pile]bool
	inMemory int
	file     *sharedFile
	extents  int
}

// Pile is the changes of one number: those of its extents, and then those of its pages.
type Pile struct {
	ID int64
	// Bytes is the size of its changes, as change.Append writes them.
	Bytes int

	memory   *budget.Bytes
	inMemory int
	file     *sharedFile
	extents  []scratch.Extent
	pages    [][]byte
}

type sharedFile struct {
	*scratch.File
	users atomic.Int64
}

func (f *sharedFile) release() {
	if f != nil && f.users.Add(-1) == 0 {
		f.Remove()
	}
}

// NewPiles returns empty ones. Others may share memory and disk, and disk may be nil. Call Drop when done.
func NewPiles(memory *budget.Bytes, disk *scratch.Disk) *Piles {
	return &Piles{memory: memory, disk: disk, piles: map[int64]*Pile{}, fresh: map[*Pile]bool{}}
}

// Add keeps a copy of c, and returns the Bytes of its pile. If the disk fails, c is kept in memory beyond the limit.
func (p *Piles) Add(id int64, c *change.Change) (pileBytes int, _ error) {
	if p.last == nil || p.last.ID != id {
		if p.last = p.piles[id]; p.last == nil {
			p.last = &Pile{ID: id, memory: p.memory}
			p.piles[id] = p.last
		}
	}
	pile := p.last
	grown := pile.add(c)
	if grown == 0 {
		return pile.Bytes, nil
	}
	p.memory.Add(int64(grown))
	p.fresh[pile], p.inMemory = true, p.inMemory+grown
	if p.inMemory < leastSpillBytes || p.memory.Free() >= 0 {
		return pile.Bytes, nil
	}
	return pile.Bytes, p.spill()
}

// add returns how much more memory the pile has taken.
func (p *Pile) add(c *change.Change) (grown int) {
	size, last := change.Size(c), len(p.pages)-1
	switch {
	case last >= 0 && len(p.pages[last])+size <= cap(p.pages[last]):
	case last == 0 && 2*(len(p.pages[0])+size) < pageBytes:
		grown -= cap(p.pages[0])
		p.pages[0] = append(make([]byte, 0, 2*(len(p.pages[0])+size)), p.pages[0]...)
		grown += cap(p.pages[0])
	case last >= 0 && size <= pageBytes/4:
		p.pages, grown = append(p.pages, freePages.Get().(*[pageBytes]byte)[:0]), pageBytes
	default:
		p.pages, grown = append(p.pages, make([]byte, 0, size)), size
	}
	page := &p.pages[len(p.pages)-1]
	*page, p.Bytes, p.inMemory = change.Append(*page, c), p.Bytes+size, p.inMemory+grown
	return grown
}

// spill moves every page to the disk.
func (p *Piles) spill() error {
	if p.disk == nil {
		return errNoDisk
	}
	if p.file == nil {
		file, err := p.disk.Create()
		if err != nil {
			return err
		}
		p.file = &sharedFile{File: file}
		p.file.users.Add(1)
	}
	joined := make([]byte, 0, leastSpillBytes+pageBytes)
	for len(p.fresh) > 0 {
		if err := p.spillSome(joined); err != nil {
			return err
		}
	}
	return nil
}

// spillSome makes one write, of the first pages of some piles.
func (p *Piles) spillSome(joined []byte) error {
	var moving []*Pile
	var counts, ends []int
	for pile := range p.fresh {
		count := 0
		for ; count < len(pile.pages) && len(joined) < leastSpillBytes; count++ {
			joined = append(joined, pile.pages[count]...)
		}
		if moving, counts, ends = append(moving, pile), append(counts, count), append(ends, len(joined)); len(joined) >= leastSpillBytes {
			break
		}
	}
	extents, err := p.file.AppendPieces(joined, ends)
	for i := 0; i < len(moving) && err == nil; i++ {
		pile := moving[i]
		if pile.file == nil {
			pile.file = p.file
			pile.file.users.Add(1)
		}
		pile.extents, p.extents = append(pile.extents, extents[i]), p.extents+1
		if p.inMemory -= pile.freePages(counts[i]); len(pile.pages) == 0 {
			delete(p.fresh, pile)
		}
	}
	return err
}

// OnDisk returns the size of what has gone there since it was last empty, and in how many pieces. Each costs some memory.
func (p *Piles) OnDisk() (bytes int64, extents int) {
	if p.file == nil {
		return 0, 0
	}
	return p.file.Size(), p.extents
}

// Has reports whether there is a pile of some number.
func (p *Piles) Has(id int64) bool { return p.piles[id] != nil }

// IDs returns the numbers of the piles, in order.
func (p *Piles) IDs() []int64 { return slices.Sorted(maps.Keys(p.piles)) }

// Take removes a pile, which the caller must Release. It returns nil if there is none.
func (p *Piles) Take(id int64) *Pile {
	pile := p.piles[id]
	if pile == nil {
		return nil
	}
	delete(p.piles, id)
	delete(p.fresh, pile)
	if p.last, p.inMemory = nil, p.inMemory-pile.inMemory; len(p.piles) == 0 {
		p.file.release()
		p.file, p.extents = nil, 0
	}
	return pile
}

// Drop releases every pile. The Piles can be used again.
func (p *Piles) Drop() {
	for id := range p.piles {
		p.Take(id).Release()
	}
}

// Read passes on the changes, as change.Append writes them, in pieces that last until take returns.
func (p *Pile) Read(take func(encoded []byte) error) (err error) {
	var encoded []byte
	for i := 0; i < len(p.extents) && err == nil; i++ {
		if encoded, err = p.file.Read(encoded[:0], p.extents[i]); err == nil {
			err = take(encoded)
		}
	}
	for i := 0; i < len(p.pages) && err == nil; i++ {
		err = take(p.pages[i])
	}
	return err
}

// Release gives back the pile's memory and disk.
func (p *Pile) Release() {
	p.freePages(len(p.pages))
	p.file.release()
	p.file, p.extents = nil, nil
}

// freePages frees the first ones.
func (p *Pile) freePages(count int) (freed int) {
	for _, page := range p.pages[:count] {
		if freed += cap(page); cap(page) == pageBytes {
			freePages.Put((*[pageBytes]byte)(page[:pageBytes]))
		}
	}
	p.pages, p.inMemory = slices.Delete(p.pages, 0, count), p.inMemory-freed
	p.memory.Add(-int64(freed))
	return freed
}
