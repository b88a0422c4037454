package kafka

import (
	"bytes"
	"errors"
	"iter"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// tableWriter produces tables' rows, for readers who know only inserts, updates and deletes, and find a row by its
// schema.Address and its key's values. So whatever else takes rows away is written as their deletes.
type tableWriter struct {
	*writer
	register register
	// tables is by physical id.
	tables map[int64]*table
	// lost, unless nil, says that a topic has gone with rows in it. cleared is the keys that have been cleared since.
	lost    error
	cleared keys.Set

	java      kgo.TopicPartitioner
	nowMillis int64
	row       row.Row
	buffer    row.Buffer
	postponed postponed
}

// table is one version of a table.
type table struct {
	*fairfeedv1.Table
	address, topic string
	keyColumns     []int
	// wanders says that its key's values can move from one of the store's keys to another.
	wanders bool

	// These are set at its first row, since most tables of a large subscription are quiet.
	decoder    *row.Decoder
	encoder    encoding.Table
	partitions int
	// addedBytes is how much longer its last record was than the row in the store.
	addedBytes int
}

func newTableWriter(w *writer) *tableWriter {
	return &tableWriter{writer: w, java: javaPartitioner(w.topic), postponed: postponed{disk: w.part.Disk}}
}

func (w *tableWriter) newTable(definition *fairfeedv1.Table) (*table, error) {
	t := &table{Table: definition, address: schema.Address(definition), topic: topicOf(w.path, definition), keyColumns: schema.KeyColumns(definition)}
	if t.wanders = t.Handle == fairfeedv1.Table_ROW_ID && t.keyColumns != nil; t.wanders && w.part.Count > 1 {
		return nil, destination.Permanentf("the key of table %q.%q is not clustered, so the changes of one of its values would come from several parts, "+
			"out of order; change the subscription to one part, or remove that table from it", t.Database, t.Name)
	}
	return t, nil
}

func (w *tableWriter) tableOf(key []byte) (_ *table, err error) {
	id, _, _ := row.SplitKey(key)
	t := w.tables[id]
	switch {
	case t == nil:
		return nil, destination.Permanentf("key hex:%.128x is in none of the stream's tables", key)
	case t.decoder != nil:
		return t, nil
	}
	if t.partitions = w.register.topics[t.topic].Partitions; !w.isIntact(w.topics[t.topic]) {
		return nil, t.errLost()
	}
	if t.decoder, err = row.NewDecoder(t.Table); err != nil {
		return nil, destination.Permanentf("%w", err)
	}
	t.encoder = w.protocol.Table(t.Table)
	return t, nil
}

func (w *tableWriter) setTime() {
	w.records.now = time.Now()
	w.nowMillis = w.records.now.UnixMilli()
}

// Write takes changes in commit order.
func (w *tableWriter) Write(changes iter.Seq[change.Change]) error {
	return w.withTimeout(func() error {
		if w.setTime(); w.lost != nil {
			return w.lost
		}
		for c := range changes {
			if w.postponed.precede(&c) {
				if err := w.postponed.release(w.insert); err != nil {
					return err
				}
			}
			if err := w.write(&c); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *tableWriter) write(c *change.Change) error {
	t, values, previous, err := w.decode(c)
	switch {
	case err != nil:
		return err
	case c.Op == fairfeedv1.Change_DELETE:
		return w.delete(t, c, previous)
	case previous != nil:
		update := w.newRecord(t, c, fairfeedv1.Row_UPDATE, values, previous)
		if t.Handle == fairfeedv1.Table_INTEGER || bytes.Equal(update.Key, t.encoder.AppendKey(w.records.room(len(update.Key)), c.Key, previous)) {
			if err := w.addRow(update, nil); !isTooLarge(err) {
				return err
			}
		}
		// Its key has changed, or its two rows do not fit in one record.
		if err := w.delete(t, c, previous); err != nil {
			return err
		}
	}
	if t.wanders && c.Op != fairfeedv1.Change_SNAPSHOT {
		return w.postponed.add(c)
	}
	return w.put(t, c, values)
}

// decode returns nil for a row that c lacks. The values last until the next call.
func (w *tableWriter) decode(c *change.Change) (t *table, values, previous []row.Value, err error) {
	if t, err = w.tableOf(c.Key); err != nil {
		return nil, nil, nil, err
	}
	if c.PreviousEmpty { // No row is empty.
		return nil, nil, nil, errors.New("a puller has left out the row that an update replaced")
	}
	w.buffer.Reset()
	if c.Op != fairfeedv1.Change_DELETE {
		values, err = t.decoder.Decode(&w.buffer, c.Key, c.Value)
	}
	if err == nil && (c.Op == fairfeedv1.Change_DELETE || len(c.PreviousValue) > 0) {
		previous, err = t.decoder.Decode(&w.buffer, c.Key, c.PreviousValue)
	}
	if err != nil {
		err = destination.Permanentf("%w", err)
	}
	return t, values, previous, err
}

func (w *tableWriter) insert(c *change.Change) error {
	t, values, _, err := w.decode(c)
	if err != nil {
		return err
	}
	return w.put(t, c, values)
}

func (w *tableWriter) put(t *table, c *change.Change, values []row.Value) error {
	op := fairfeedv1.Row_INSERT
	if c.Op == fairfeedv1.Change_SNAPSHOT {
		op = fairfeedv1.Row_SNAPSHOT
	}
	return w.refuseIfLarge(c, w.addRow(w.newRecord(t, c, op, values, nil), nil))
}

// delete makes do with the key's columns if the row is too large: readers may hold an earlier one that was not.
func (w *tableWriter) delete(t *table, c *change.Change, values []row.Value) error {
	err := w.addDelete(w.newRecord(t, c, fairfeedv1.Row_DELETE, values, nil), c.CommitTS)
	if !isTooLarge(err) {
		return err
	}
	bare := make([]row.Value, len(values))
	for _, i := range t.keyColumns {
		bare[i] = values[i]
	}
	return w.refuseIfLarge(c, w.addDelete(w.newRecord(t, c, fairfeedv1.Row_DELETE, bare, nil), c.CommitTS))
}

func (w *tableWriter) addDelete(record *kgo.Record, commitTS uint64) error {
	if !w.tombstones {
		return w.addRow(record, nil)
	}
	tombstone := w.records.tombstone(record.Key, commitTS)
	tombstone.Topic, tombstone.Partition, tombstone.Headers = record.Topic, record.Partition, record.Headers
	return w.addRow(record, tombstone)
}

func (w *tableWriter) newRecord(t *table, c *change.Change, op fairfeedv1.Row_Op, values, previous []row.Value) *kgo.Record {
	w.row = row.Row{Op: op, CommitTS: c.CommitTS, Values: values, PreviousValues: previous}
	storedBytes := len(c.Value) + len(c.PreviousValue)
	key := t.encoder.AppendKey(w.records.room(storedBytes+t.addedBytes), c.Key, values)
	both := t.encoder.AppendValue(key, &w.row, w.nowMillis)
	w.records.claim(both)
	t.addedBytes = len(both) - storedBytes

	name := encoding.OpName(c.Op)
	if op == fairfeedv1.Row_DELETE {
		name = deleteOp
	}
	record := w.records.newRecord(both[:len(key)], both[len(key):], name, c.CommitTS)
	return w.address(record, c.Key, t.topic, int32(w.java.Partition(record, t.partitions)))
}

// address gives a record its place, and the headers that tables' records have.
func (w *tableWriter) address(record *kgo.Record, storeKey []byte, topic string, partition int32) *kgo.Record {
	record.Headers = append(record.Headers, kgo.RecordHeader{Key: keyBytesHeader, Value: storeKey}, kgo.RecordHeader{Key: writtenAsHeader, Value: w.writtenAs})
	record.Topic, record.Partition = topic, partition
	return record
}

func (w *tableWriter) Flush(checkpoint destination.Checkpoint) error {
	err := w.withTimeout(func() error {
		w.setTime()
		if err := w.postponed.release(w.insert); err != nil || !w.watermarks || checkpoint.Watermark <= w.watermark {
			return err
		}
		w.watermark = checkpoint.Watermark
		return w.addWatermarks()
	})
	if err != nil {
		return err
	}
	return w.writer.Flush(checkpoint)
}

// addWatermarks includes the topics whose tables are gone, since a reader may hold their last rows back until one comes.
func (w *tableWriter) addWatermarks() error {
	key, value := w.protocol.Watermark(w.watermark, w.nowMillis)
	for name, topic := range w.topics {
		if w.register.tablesIn[name] == 0 && w.register.vacated[name] == 0 {
			continue
		}
		if w.watermark > w.register.vacated[name] {
			delete(w.register.vacated, name)
		}
		for partition := range int32(topic.allPartitions) {
			if err := w.add(w.address(w.records.newRecord(key, value, watermarkOp, w.watermark), nil, name, partition)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *tableWriter) Close() {
	w.postponed.drop()
	w.writer.Close()
}
