package kafka

import (
	"fmt"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

const postponedBytes = 1 << 20

// postponed holds the inserts of one of the store's transactions until its end. It may yet delete
// the same key's values from another row id, and a reader who got that second would lose the row.
type postponed struct {
	disk              *scratch.Disk
	startTS, commitTS uint64
	// encoded follows the pieces of file, and is empty only if there are none.
	encoded []byte
	file    *scratch.File
	pieces  []scratch.Extent
}

// precede reports whether there are some of another transaction than c's.
func (p *postponed) precede(c *change.Change) bool {
	return len(p.encoded) > 0 && (c.CommitTS != p.commitTS || c.StartTS != p.startTS)
}

func (p *postponed) add(c *change.Change) error {
	if len(p.encoded) >= postponedBytes {
		if err := p.spill(); err != nil {
			return fmt.Errorf("keeping a large transaction in --data-dir, within --disk-limit: %w", err)
		}
	}
	insert := *c
	insert.PreviousValue = nil
	p.encoded, p.startTS, p.commitTS = change.Append(p.encoded, &insert), c.StartTS, c.CommitTS
	return nil
}

func (p *postponed) spill() (err error) {
	if p.file == nil {
		if p.file, err = p.disk.Create(); err != nil {
			return err
		}
	}
	piece, err := p.file.Append(p.encoded)
	p.pieces, p.encoded = append(p.pieces, piece), nil
	return err
}

// release reuses no bytes, since records point into them.
func (p *postponed) release(write func(*change.Change) error) (err error) {
	defer p.drop()
	c := new(change.Change)
	for i := range len(p.pieces) + 1 {
		encoded := p.encoded
		if i < len(p.pieces) {
			if encoded, err = p.file.Read(nil, p.pieces[i]); err != nil {
				return err
			}
		}
		for *c = range change.All(encoded) {
			if err := write(c); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *postponed) drop() {
	if p.file != nil {
		p.file.Remove()
	}
	*p = postponed{disk: p.disk}
}
