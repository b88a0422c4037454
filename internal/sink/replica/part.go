package replica

import (
	"context"
	"fmt"
	"hash/crc32"
	"sync"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

const (
	// chunkBytes of changes make a few statements.
	chunkBytes = 1 << 20
	// queuedChunks keep the server busy while the next is decoded.
	queuedChunks = 1
)

// part is one session, and the changes on their way to it.
type part struct {
	*writer
	number     int
	jobs       chan func() error
	unfinished sync.WaitGroup

	// chunk has encoded changes. Those from the offset open on committed at lastTS, and more of them may come.
	chunk  []byte
	open   int
	lastTS uint64
	// spill has the changes of lastTS whose old rows have been deleted, and whose new rows wait until all have.
	spill   *scratch.File
	spilled []scratch.Extent

	// The rest belongs to the job that is running, if any.
	conn          Conn
	inTransaction bool
	// impatient says that its waits for locks are limited.
	impatient bool
	// touched has the tables that it has written to. Others had deleted rows from those in emptied.
	touched map[*Table]bool
	emptied []*Table
	// spent has the samples that it has deleted, and an empty list if it has deleted rows from a table that has none.
	spent map[int64][]string
	// heirs has rows that could replace them.
	heirs map[*Table][]string
}

func (w *writer) startPart(number int, conn Conn) *part {
	p := &part{
		writer: w, number: number, conn: conn, jobs: make(chan func() error, queuedChunks),
		touched: map[*Table]bool{}, spent: map[int64][]string{}, heirs: map[*Table][]string{},
	}
	w.running.Go(func() {
		for job := range p.jobs {
			if w.ctx.Err() == nil {
				if err := contain.Run(job); err != nil {
					w.fail(err)
				}
			}
			p.unfinished.Done()
		}
	})
	return p
}

func (p *part) start(job func() error) {
	p.unfinished.Add(1)
	p.jobs <- job
}

// partOf keeps the rows that could wait for each other's locks in one part. Its answer changes only at a flush.
func (w *writer) partOf(e *encoder, key []byte) *part {
	switch {
	case !w.sharing || w.progress.Stale[e.Serial]:
		return w.lead
	case e.constrained:
		return w.parts[e.part]
	}
	// Without its last byte, so that neighbours share a part as they share a page.
	return w.parts[crc32.ChecksumIEEE(key[:len(key)-1])%uint32(len(w.parts))]
}

// add ends a chunk between two transactions if it can. Only there are a table's unique values sure to be unique.
func (p *part) add(c *change.Change) error {
	if c.CommitTS != p.lastTS || c.Op == fairfeedv1.Change_SNAPSHOT {
		if p.spill != nil {
			if err := p.sendAll(); err != nil {
				return err
			}
		}
		p.open, p.lastTS = len(p.chunk), c.CommitTS
	}
	var err error
	if full := p.chunk; len(full) >= chunkBytes {
		p.chunk = make([]byte, 0, chunkBytes+chunkBytes/8)
		if p.open > 0 {
			p.chunk, err = append(p.chunk, full[p.open:]...), p.send(full[:p.open], whole)
		} else {
			err = p.send(full, beginning)
		}
		p.open = 0
	}
	p.chunk = change.Append(p.chunk, c)
	return err
}

// sendAll comes at the end of a transaction.
func (p *part) sendAll() error {
	defer p.dropSpill()
	err := p.send(p.chunk, whole)
	p.chunk, p.open = nil, 0
	for i := 0; err == nil && i < len(p.spilled); i++ {
		var chunk []byte
		if chunk, err = p.spill.Read(nil, p.spilled[i]); err == nil {
			err = p.send(chunk, remainder)
		}
	}
	return err
}

// send decodes a chunk, and has it written after the earlier ones.
func (p *part) send(chunk []byte, kind chunkKind) error {
	all, postponed, err := p.prepare(chunk, kind)
	if err != nil {
		return err
	}
	if err := p.postpone(postponed); err != nil {
		return fmt.Errorf("a large transaction cannot be kept in --data-dir, within --disk-limit: %w", err)
	}
	if len(all) > 0 {
		p.start(func() error { return p.apply(all) })
	}
	return context.Cause(p.ctx)
}

func (p *part) postpone(changes []byte) (err error) {
	if len(changes) == 0 {
		return nil
	}
	if p.spill == nil {
		if p.spill, err = p.turn.Disk.Create(); err != nil {
			return err
		}
	}
	extent, err := p.spill.Append(changes)
	p.spilled = append(p.spilled, extent)
	return err
}

func (p *part) dropSpill() {
	if p.spill != nil {
		p.spill.Remove()
	}
	p.spill, p.spilled = nil, nil
}

func (p *part) begin() error {
	if p.inTransaction {
		return nil
	}
	p.inTransaction = true
	return execAll(p.conn, "BEGIN")
}

// exec runs statements within the part's transaction.
func (p *part) exec(statements ...string) error {
	if err := p.begin(); err != nil {
		return err
	}
	return execAll(p.conn, statements...)
}

func (p *part) checkCascades() error {
	if len(p.touched) == 0 {
		return nil
	}
	var names []Name
	for t := range p.touched {
		names = append(names, t.Name)
	}
	return p.conn.CheckCascades(names)
}
