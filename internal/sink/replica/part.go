package replica

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/contain"
)

// part is one session. It belongs to the job that is running, or to the writer while none is.
type part struct {
	*writer
	number int
	jobs   chan job

	conn          Conn
	inTransaction bool
	// impatient says that its waits for locks are limited.
	impatient bool
	// request, unless nil, collects the statements of exec and ask.
	request *request
	// touched has the tables that it has written to. Others had deleted rows from those in emptied.
	touched map[*Table]bool
	emptied []*Table
	// spent has the samples that it has deleted, and an empty list if it has deleted rows from a table that has none.
	spent map[int64][]string
	// heirs has rows that could replace them.
	heirs map[*Table][]string
}

type job func(*part) error

// request is statements that cost one round trip together. readers has one for each query among them.
type request struct {
	statements []string
	readers    []func(rows [][][]byte)
}

func (w *writer) startPart(number int, conn Conn) *part {
	p := &part{
		writer: w, number: number, conn: conn, jobs: make(chan job, 1),
		touched: map[*Table]bool{}, spent: map[int64][]string{}, heirs: map[*Table][]string{},
	}
	w.running.Go(func() {
		for work := p.nextJob(); work != nil; work = p.nextJob() {
			if w.ctx.Err() == nil {
				if err := contain.Run(func() error { return work(p) }); err != nil {
					w.fail(err)
				}
			}
			w.unfinished.Done()
		}
	})
	return p
}

// nextJob prefers one that no other part can take. It returns nil once the writer is closed.
func (p *part) nextJob() (next job) {
	if len(p.jobs) > 0 {
		return <-p.jobs
	}
	select {
	case next = <-p.jobs:
	case next = <-p.sharedJobs:
	}
	return next
}

// start queues a job for a part, or with nil for the first that is free.
func (w *writer) start(p *part, work job) {
	w.unfinished.Add(1)
	if p == nil {
		w.sharedJobs <- work
	} else {
		p.jobs <- work
	}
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
	if p.request != nil {
		p.request.statements = append(p.request.statements, statements...)
		return nil
	}
	if err := p.begin(); err != nil {
		return err
	}
	return execAll(p.conn, statements...)
}

// ask is exec for statements of which the last is a query. Within together, read is called only later, if at all.
func (p *part) ask(read func(rows [][][]byte), statements ...string) error {
	if p.request == nil {
		return p.send(&request{statements, []func([][][]byte){read}})
	}
	p.request.readers = append(p.request.readers, read)
	return p.exec(statements...)
}

func (p *part) send(r *request) error {
	if err := p.begin(); err != nil {
		return err
	}
	answers := make([][][][]byte, len(r.readers))
	err := p.conn.ScanAll(r.statements, func(query int, cells [][]byte) {
		cells = slices.Clone(cells)
		for i := range cells {
			cells[i] = bytes.Clone(cells[i])
		}
		answers[query] = append(answers[query], cells)
	})
	for i := 0; i < len(answers) && err == nil; i++ {
		r.readers[i](answers[i])
	}
	return err
}

// together sends as one request all that quick asks for some items. If the server refuses anything, it undoes
// that, and careful takes each item in turn. Its statements then run one by one, and so their errors have a place.
func together[T any](p *part, items []T, quick, careful func(T) error) (err error) {
	const mostItems = 500
	for some := range slices.Chunk(items, mostItems) {
		r := &request{statements: []string{"SAVEPOINT together"}}
		p.request = r
		for _, item := range some {
			err = cmp.Or(err, quick(item))
		}
		if p.request = nil; err == nil && len(r.statements) > 1 {
			r.statements = append(r.statements, "RELEASE SAVEPOINT together")
			err = p.send(r)
		}
		if faultOf(err) != Passing {
			if unsent := errors.Is(err, ErrOversized); unsent {
				err = nil
			} else {
				err = p.exec("ROLLBACK TO SAVEPOINT together", "RELEASE SAVEPOINT together")
			}
			for i := 0; i < len(some) && err == nil; i++ {
				err = careful(some[i])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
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
