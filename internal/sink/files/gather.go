package files

import (
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// A file has the rows of one table or partition, and a stream those of many in any order. An open file for each would
// take too much memory, so their rows are gathered as they came, on disk, and each file is then written in one go.
const (
	gatheredInMemory = 2 << 20
	// A spill ends at either of these, and its tables are written however few rows they have.
	mostSpillBytes, mostExtents = 512 << 20, 100_000
)

// spill is a file that several piles share.
type spill struct {
	*scratch.File
	users atomic.Int64
}

func (s *spill) release() {
	if s != nil && s.users.Add(-1) == 0 {
		s.Remove()
	}
}

// pile is rows of one physical id, as change.Append writes them: those of its extents, and then tail.
type pile struct {
	id      int64
	bytes   int
	spill   *spill
	extents []scratch.Extent
	tail    []byte
}

// read passes on the rows, in pieces that last until take returns.
func (p *pile) read(take func(rows []byte) error) (err error) {
	var rows []byte
	for _, extent := range p.extents {
		if rows, err = p.spill.Read(rows[:0], extent); err == nil {
			err = take(rows)
		}
		if err != nil {
			return err
		}
	}
	return take(p.tail)
}

// gatherer sorts rows into piles.
type gatherer struct {
	disk *scratch.Disk
	// emit takes a finished pile, and must release its spill.
	emit func(*pile)

	piles map[int64]*pile
	// fresh are the piles that have had a row since they were last spilled, and inMemory the bytes of those rows.
	fresh    []*pile
	inMemory int
	spill    *spill
	extents  int
	// joined is memory for what goes to the disk, and spare that of the longest tail that has gone.
	joined, spare []byte
}

// add finishes the id's pile once it has pileBytes.
func (g *gatherer) add(id int64, c *change.Change, pileBytes int) {
	p := g.piles[id]
	if p == nil {
		p = &pile{id: id}
		g.piles[id] = p
	}
	before := len(p.tail)
	if before == 0 {
		g.fresh, p.tail, g.spare = append(g.fresh, p), g.spare, nil
	}
	p.tail = change.Append(p.tail, c)
	p.bytes, g.inMemory = p.bytes+len(p.tail)-before, g.inMemory+len(p.tail)-before
	if p.bytes >= pileBytes {
		delete(g.piles, id)
		g.emit(p)
	}
	// A disk that is full or failing costs only smaller files.
	if g.inMemory >= gatheredInMemory && (g.moveToDisk() != nil || g.spill.Size() >= min(mostSpillBytes, g.disk.Limit()/8) || g.extents >= mostExtents) {
		g.finish()
	}
}

func (g *gatherer) moveToDisk() error {
	if g.spill == nil {
		file, err := g.disk.Create()
		if err != nil {
			return err
		}
		g.spill = &spill{File: file}
		g.spill.users.Add(1)
	}
	var moving []*pile
	var ends []int
	g.joined = g.joined[:0]
	for _, p := range g.fresh {
		if g.piles[p.id] == p {
			g.joined = append(g.joined, p.tail...)
			moving, ends = append(moving, p), append(ends, len(g.joined))
		}
	}
	extents, err := g.spill.AppendPieces(g.joined, ends)
	if err != nil {
		return err
	}
	for i, p := range moving {
		if p.spill == nil {
			p.spill = g.spill
			p.spill.users.Add(1)
		}
		if cap(p.tail) > cap(g.spare) {
			g.spare = p.tail[:0]
		}
		p.extents, p.tail = append(p.extents, extents[i]), nil
	}
	g.fresh, g.inMemory, g.extents = nil, 0, g.extents+len(extents)
	return nil
}

// finish emits every pile.
func (g *gatherer) finish() {
	for _, p := range g.piles {
		g.emit(p)
	}
	clear(g.piles)
	g.spill.release()
	g.fresh, g.inMemory, g.spill, g.extents, g.joined, g.spare = nil, 0, nil, 0, nil, nil
}
