package kafka

import (
	"iter"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
)

// blockBytes is of rows as the store has them.
const blockBytes = 64 << 10

// block is some changes that a worker turns into records, while the writer's goroutine keeps their order.
type block struct {
	maker   rowMaker
	changes []blockChange
	bytes   int
	records []*kgo.Record
}

type blockChange struct {
	change.Change
	table *table
	// end is that of its records in the block's.
	end int
}

// Write takes changes in commit order.
func (w *tableWriter) Write(changes iter.Seq[change.Change]) error {
	return w.withTimeout(func() error {
		w.setTime()
		if err := w.checkNoneLost(); err != nil {
			return err
		}
		for c := range changes {
			t, err := w.tableOf(c.Key)
			if err != nil {
				return err
			}
			b := w.blocks.Filling()
			if b.maker.recordMaker == nil {
				b.maker = w.newRowMaker(new(recordMaker))
			}
			b.maker.stamp = w.records.stamp
			b.changes, b.bytes = append(b.changes, blockChange{Change: c, table: t}), b.bytes+change.Size(&c)
			if b.bytes < blockBytes {
				continue
			}
			if err := w.blocks.Submit(); err != nil {
				return err
			}
		}
		return w.blocks.Drain()
	})
}

func (b *block) encode() error {
	for i := range b.changes {
		c := &b.changes[i]
		b.records = b.appendPlain(c.table, &c.Change)
		c.end = len(b.records)
	}
	return nil
}

// appendPlain appends nothing for a change that is refused, is postponed, or takes a delete and an insert.
func (b *block) appendPlain(t *table, c *change.Change) []*kgo.Record {
	m := &b.maker
	switch values, previous, err := t.Decode(&m.buffer, c); {
	case err != nil || t.encoder.Check(values) != nil || t.encoder.CheckKey(previous) != nil:
	case c.Op == fairfeedv1.Change_DELETE:
		return m.appendDelete(b.records, t, t.encoder, c, previous)
	case previous == nil && (!t.Wanders || c.Op == fairfeedv1.Change_SNAPSHOT):
		return m.appendInsert(b.records, t, c, values)
	case previous != nil && m.keepsKey(t, c, previous, values) && !m.moves(t, previous, values):
		return m.appendUpdate(b.records, t, c, previous, values)
	}
	return b.records
}

// emit makes the records of a change itself if the worker has none, if they are large, or if the register has a say in them.
func (w *tableWriter) emit(b *block) (err error) {
	for i, from := 0, 0; i < len(b.changes) && err == nil; i++ {
		c := &b.changes[i]
		records := b.records[from:c.end]
		if from = c.end; c.StartTS != w.startTS || c.CommitTS != w.commitTS {
			w.startTS, w.commitTS, err = c.StartTS, c.CommitTS, w.postponed.Drain(w.insert)
		}
		switch {
		case err != nil:
		case len(records) == 0 || slices.ContainsFunc(records, w.isLarge) || w.register.flawed[addressed.IDOf(c.Key)]:
			err = w.write(&c.Change)
		default:
			err = w.add(records...)
		}
	}
	clear(b.changes)
	clear(b.records)
	b.changes, b.bytes, b.records = b.changes[:0], 0, b.records[:0]
	return err
}
