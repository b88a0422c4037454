package tidb

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/writers"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// session has some tables to itself. It does one thing at a time, and so always knows what they hold.
type session struct {
	*server
	index int
	// random draws the DDL, and dml all whose number depends on timing.
	random, dml *rand.Rand
	// tables are those that SQL shows.
	tables, dropped []*table
	// statement names the DDL that is under way.
	statement string
	written   []record.RowWrite
	labelled  []int64
	tasks     []uint64
}

// run plays every kind of DDL once before it repeats any.
func (s *session) run(writing, faults context.Context) {
	s.statement = "create table"
	for i := range 4 {
		s.create(i%2 == 0)
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(statements)), func(name string) bool { return name == labelledImport && !s.Labels })
	for faults.Err() == nil && s.ctx.Err() == nil {
		for turn, i := range s.random.Perm(len(names)) {
			if s.work(faults, chance.Between(s.random, 0, 3*time.Second)); faults.Err() == nil && s.ctx.Err() == nil {
				s.begin(names[i])
				statements[s.statement](s)
				if s.Tangles && s.index == 0 && turn%3 == 1 && faults.Err() == nil {
					s.tangle()
				}
			}
		}
	}
	for writing.Err() == nil && s.ctx.Err() == nil {
		s.work(writing, time.Second)
	}
	if len(s.labelled) > 0 { // The pullers may have heard of the last only when the faults ended.
		s.work(s.ctx, mendTime)
	}
}

func (s *session) begin(statement string) {
	s.statement = statement
	s.Note(statement, "session", s.index)
}

func (s *session) commit(c writers.Commit) (startTS, commitTS uint64) {
	startTS, commitTS, err := s.Store.Insist(s.ctx, s.dml, c)
	s.failOn(err)
	return startTS, commitTS
}

// write commits a batch. A source other than 0 keeps it off the feed.
func (s *session) write(b batch, source uint64) {
	if len(b.writes) > 0 {
		startTS, commitTS := s.commit(writers.Commit{Values: b.values, Source: source})
		s.note(b, startTS, commitTS, source != 0)
	}
}

func (s *session) note(b batch, startTS, commitTS uint64, unfed bool) {
	for _, w := range b.writes {
		w.StartTS, w.CommitTS, w.Unfed = startTS, commitTS, unfed
		s.written = append(s.written, w)
	}
}

func (s *session) work(ctx context.Context, length time.Duration) {
	for end := record.Now() + length; record.Now() < end && s.ctx.Err() == nil && chance.Sleep(ctx, chance.Between(s.dml, 0, 60*time.Millisecond)); {
		s.transact(slices.DeleteFunc(slices.Clone(s.tables), func(t *table) bool { return t.importing || t.reserved })...)
	}
}

// transact changes a few rows of a few tables. It leaves every third row alone, so that only a snapshot can bring those.
func (s *session) transact(tables ...*table) {
	var b batch
	for _, i := range s.dml.Perm(len(tables))[:min(1+s.dml.IntN(2), len(tables))] {
		t := tables[i]
		offsets := s.dml.Perm(int(t.bound() - t.low))
		for _, offset := range offsets[:min(1+s.dml.IntN(3), len(offsets))] {
			switch number := t.low + int64(offset); {
			case number%3 == 0:
			case t.rows[number] != nil && s.dml.IntN(4) == 0:
				s.put(&b, t, number, nil)
			default:
				s.put(&b, t, number, s.drawRow(t, number))
			}
		}
	}
	s.write(b, 0)
}

// fill returns a row for each number from low up to high.
func (s *session) fill(t *table, low, high int64) (b batch) {
	for number := low; number < high; number++ {
		s.put(&b, t, number, s.drawRow(t, number))
	}
	return b
}

func (s *session) put(b *batch, t *table, number int64, r row) {
	if t.rows[number] = r; r == nil {
		delete(t.rows, number)
	}
	id := t.home(t.partitions, number)
	b.add(t, id, number, r, s.drawFormat())
	if mirror := t.home(t.mirrors, number); t.mirrors != nil && mirror != id {
		b.add(t, mirror, number, r, s.drawFormat())
	}
}

func (s *session) drawFormat() tidbenc.Format {
	return chance.Pick(s.dml, tidbenc.Format1, tidbenc.Format2, tidbenc.Format2, tidbenc.Format2Checksum)
}

func (s *session) drawRow(t *table, number int64) row {
	r := t.key(number)
	for _, c := range t.columns {
		switch {
		case c.isKey || !c.state.Writable():
		case c.source != 0:
			r[c.id] = converted(r[c.source])
		case c.state != tidbenc.StatePublic:
			r[c.id] = c.added
		case s.dml.IntN(8) == 0:
			r[c.id] = null
		default:
			r[c.id] = c.kind.draw(s.dml)
		}
	}
	return r
}

// backfill visits a table's rows in a few transactions, with other writes between them.
func (s *session) backfill(t *table, source uint64, visit func(b *batch, number int64, r row)) {
	for numbers := range slices.Chunk(slices.Sorted(maps.Keys(t.rows)), 16) {
		var b batch
		for _, number := range numbers {
			if r := t.rows[number]; r != nil {
				visit(&b, number, r)
			}
		}
		s.write(b, source)
		s.transact(t)
	}
}
