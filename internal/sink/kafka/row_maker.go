package kafka

import (
	"bytes"

	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// rowMaker turns tables' rows into records. It only reads the tables, so each goroutine may have one.
type rowMaker struct {
	*recordMaker
	tombstones bool
	java       kgo.TopicPartitioner

	buffer row.Buffer
	row    row.Row
	// addedBytes is how much longer the last record was than its row in the store.
	addedBytes   int
	hashed       kgo.Record
	hashedValues []row.Value
}

func (w *writer) newRowMaker(records *recordMaker) rowMaker {
	return rowMaker{recordMaker: records, tombstones: w.tombstones, java: javaPartitioner(w.topic)}
}

func (m *rowMaker) keepsKey(t *table, c *change.Change, previous, values []row.Value) bool {
	if t.Handle == fairfeedv1.Table_INTEGER {
		return true
	}
	former := t.encoder.AppendKey(m.room(0), c.Key, previous)
	return bytes.Equal(former, t.encoder.AppendKey(former, c.Key, values)[len(former):])
}

// moves reports whether an update changes the columns that TiCDC's hash takes.
func (m *rowMaker) moves(t *table, previous, values []row.Value) bool {
	r := t.router
	return r.hasher != nil && r.hasher.Sum(m.room(0), previous, r.places) != r.hasher.Sum(m.room(0), values, r.places)
}

func (m *rowMaker) appendInsert(records []*kgo.Record, t *table, c *change.Change, values []row.Value) []*kgo.Record {
	if m.row = (row.Row{Op: fairfeedv1.Row_INSERT, Values: values}); c.Op == fairfeedv1.Change_SNAPSHOT {
		m.row.Op = fairfeedv1.Row_SNAPSHOT
	}
	return m.appendRow(records, t, t.encoder, c, encoding.OpName(c.Op))
}

func (m *rowMaker) appendUpdate(records []*kgo.Record, t *table, c *change.Change, previous, values []row.Value) []*kgo.Record {
	m.row = row.Row{Op: fairfeedv1.Row_UPDATE, Values: values, PreviousValues: previous}
	return m.appendRow(records, t, t.encoder, c, encoding.OpName(c.Op))
}

func (m *rowMaker) appendDelete(records []*kgo.Record, t *table, encoder encoding.Table, c *change.Change, deleted []row.Value) []*kgo.Record {
	m.row = row.Row{Op: fairfeedv1.Row_DELETE, Values: deleted}
	return m.withTombstones(m.appendRow(records, t, encoder, c, deleteOp), len(records))
}

// withTombstones appends one for each of the deletes from a place on, if the URI asks for them.
func (m *rowMaker) withTombstones(records []*kgo.Record, from int) []*kgo.Record {
	if !m.tombstones {
		return records
	}
	for _, record := range records[from:] {
		tombstone := m.tombstone(record.Key, 0)
		tombstone.Topic, tombstone.Partition, tombstone.Headers = record.Topic, record.Partition, record.Headers
		records = append(records, tombstone)
	}
	return records
}

// appendRow appends the record of m.row, once for each partition that gets it.
func (m *rowMaker) appendRow(records []*kgo.Record, t *table, encoder encoding.Table, c *change.Change, op string) []*kgo.Record {
	m.row.CommitTS = c.CommitTS
	storedBytes := len(c.Value) + len(c.PreviousValue)
	key := t.encoder.AppendKey(m.room(storedBytes+m.addedBytes), c.Key, m.row.Values)
	both := encoder.AppendValue(key, &m.row, m.now.UnixMilli())
	m.claim(both)
	m.addedBytes = max(len(both)-storedBytes, 0)

	record := m.address(m.newRecord(both[:len(key)], both[len(key):], op, c.CommitTS), c.Key, t.topic, 0)
	if len(record.Value) == 0 {
		record.Value = nil
	}
	if !t.router.everywhere {
		record.Partition = int32(m.partitionOf(t.router, record, c.Key))
		return append(records, record)
	}
	for record.Partition = range int32(t.router.partitions) {
		records = append(records, new(*record))
	}
	return records
}

func (m *rowMaker) partitionOf(r *router, record *kgo.Record, storeKey []byte) int {
	switch {
	case r.hasher != nil:
		return int(r.hasher.Sum(m.room(0), m.row.Values, r.places) % uint32(r.partitions))
	case r.first == nil:
		return m.java.Partition(record, r.partitions)
	}
	m.hashedValues = m.hashedValues[:0]
	for _, place := range r.places {
		m.hashedValues = append(m.hashedValues, m.row.Values[place])
	}
	m.hashed.Key = r.first.AppendKey(m.hashed.Key[:0], storeKey, m.hashedValues)
	return m.java.Partition(&m.hashed, r.partitions)
}

// address gives a record its place, and the headers that tables' records have.
func (m *rowMaker) address(record *kgo.Record, storeKey []byte, topic string, partition int32) *kgo.Record {
	record.Headers = append(record.Headers, kgo.RecordHeader{Key: keyBytesHeader, Value: storeKey}, kgo.RecordHeader{Key: writtenAsHeader, Value: m.writtenAs})
	record.Topic, record.Partition = topic, partition
	return record
}
