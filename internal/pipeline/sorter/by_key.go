package sorter

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

const (
	// sortedBytes is the most that is read back from the disk to be sorted, and indexedBytes the most that is sorted
	// in memory, since no budget covers its index. A larger pile is cut at up to maxCuts keys.
	sortedBytes, indexedBytes = 4 << 20, 24 << 20
	maxCuts                   = 63
)

// ByKey reads a pile in the order of its keys, and each key's changes in the order of arrival.
type ByKey struct {
	pile *Pile
	disk *scratch.Disk
	// sorted is kept between readings, unless the pile is too large.
	sorted []keyed
}

type keyed struct {
	key, encoded []byte
	arrival      int
}

// ByKey lasts until the pile is released. A large pile takes as much of disk again while it is read.
func (p *Pile) ByKey(disk *scratch.Disk) *ByKey { return &ByKey{pile: p, disk: disk} }

// Read may be repeated. last says that a change's key has no more. Its bytes last until visit returns,
// or with no disk until the pile is released.
func (b *ByKey) Read(visit func(c *change.Change, last bool) error) (err error) {
	if len(b.pile.extents) > 0 && b.pile.Bytes > sortedBytes || b.disk != nil && b.pile.Bytes > indexedBytes {
		return b.readInRanges(visit)
	}
	if b.sorted == nil {
		err = b.sort()
	}
	var c change.Change
	for i := 0; i < len(b.sorted) && err == nil; i++ {
		change.Next(b.sorted[i].encoded, &c)
		err = visit(&c, i+1 == len(b.sorted) || !bytes.Equal(c.Key, b.sorted[i+1].key))
	}
	return err
}

func (b *ByKey) sort() error {
	err := b.pile.Read(func(encoded []byte) error {
		if len(b.pile.extents) > 0 {
			encoded = bytes.Clone(encoded)
		}
		for ; len(encoded) > 0; encoded = encoded[len(change.First(encoded)):] {
			b.sorted = append(b.sorted, keyed{change.Key(encoded), encoded, len(b.sorted)})
		}
		return nil
	})
	slices.SortFunc(b.sorted, func(a, b keyed) int { return cmp.Or(bytes.Compare(a.key, b.key), a.arrival-b.arrival) })
	return err
}

// readInRanges gives each cut's key a pile of its own, with an odd number. That needs no sorting, however large it is.
func (b *ByKey) readInRanges(visit func(*change.Change, bool) error) error {
	var cuts [][]byte
	err := b.pile.Each(func(c *change.Change, left int) error {
		if len(cuts)*b.pile.Bytes < maxCuts*(b.pile.Bytes-left) {
			cuts = append(cuts, bytes.Clone(c.Key))
		}
		return nil
	})
	slices.SortFunc(cuts, bytes.Compare)
	ranges := NewPiles(b.pile.memory, b.disk)
	defer ranges.Drop()
	err = cmp.Or(err, b.pile.Each(func(c *change.Change, _ int) error {
		place, isCut := slices.BinarySearchFunc(cuts, c.Key, bytes.Compare)
		if place *= 2; isCut {
			place++
		}
		_, err := ranges.Add(int64(place), c)
		return err
	}))
	for ids := ranges.IDs(); len(ids) > 0 && err == nil; ids = ids[1:] {
		pile := ranges.Take(ids[0])
		if pile.ID%2 == 0 {
			err = pile.ByKey(b.disk).Read(visit)
		} else {
			err = pile.Each(func(c *change.Change, left int) error { return visit(c, left == 0) })
		}
		pile.Release()
	}
	return err
}

// Each visits the changes in the order of arrival, with the bytes that follow each.
func (p *Pile) Each(visit func(c *change.Change, left int) error) error {
	var c change.Change
	left := p.Bytes
	return p.Read(func(encoded []byte) (err error) {
		for len(encoded) > 0 && err == nil {
			size := change.Next(encoded, &c)
			encoded, left = encoded[size:], left-size
			err = visit(&c, left)
		}
		return err
	})
}
