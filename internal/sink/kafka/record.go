package kafka

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

const (
	opHeader       = "op"
	commitTSHeader = "commit_ts"
	previousHeader = "previous_value"

	// byKey, as a record's partition, leaves the choice to the hash of its key.
	byKey = -1
	// framingBytes is more than Kafka adds to a record that is alone in its batch, headers included.
	framingBytes = 192

	// Records and their bytes are cut from slabs, to spare the allocator.
	slabRecords = 128
	slabBytes   = 64 << 10
)

// recordMaker turns changes into records, which the client keeps until the brokers have them.
type recordMaker struct {
	encoder  *encoding.Encoder
	maxBytes int
	// now stamps the records. The commit's time would let retention delete an old change on arrival.
	now time.Time

	slots   []slot
	bytes   []byte
	scratch []byte
}

type slot struct {
	record  kgo.Record
	headers [3]kgo.RecordHeader
}

func newRecordMaker(encoder *encoding.Encoder, maxBytes int) *recordMaker {
	return &recordMaker{encoder: encoder, maxBytes: maxBytes}
}

func (m *recordMaker) setTime(now time.Time) {
	m.now = now
	m.encoder.SetTime(now)
}

// ofChange returns c's record. A raw delete is its own tombstone, but Debezium's is followed by one.
func (m *recordMaker) ofChange(c *change.Change) (record, tombstone *kgo.Record, _ error) {
	fields, err := m.fields(c)
	if err != nil {
		return nil, nil, err
	}
	// A record that the brokers refused would fail alone, and later ones of its key would overtake it.
	if size := len(fields.Key) + len(fields.Value) + len(fields.Previous) + framingBytes; size > m.maxBytes {
		return nil, nil, destination.Permanentf("%s takes %d bytes, over the limit of %d; raise the topic's max.message.bytes, and max-message-bytes if it is set",
			destination.Row(c), size, m.maxBytes)
	}
	record = m.newRecord(fields.Key, fields.Value, encoding.OpName(c.Op), c.CommitTS)
	if fields.Previous != nil {
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: previousHeader, Value: fields.Previous})
	}
	if m.encoder.Debezium && c.Op == fairfeedv1.Change_DELETE {
		tombstone = m.newRecord(fields.Key, nil, encoding.OpName(c.Op), c.CommitTS)
	}
	return record, tombstone, nil
}

func (m *recordMaker) fields(c *change.Change) (f encoding.Fields, err error) {
	if !m.encoder.Debezium {
		return m.encoder.Fields(c)
	}
	if m.scratch, err = m.encoder.AppendKey(m.scratch[:0], c); err != nil {
		return f, err
	}
	f.Key = m.keep(m.scratch)
	m.scratch, err = m.encoder.AppendJSON(m.scratch[:0], c)
	f.Value = m.keep(m.scratch)
	return f, err
}

// ofNotice gives the record a key, which a compacted topic demands. There each
// part's last watermark replaces its earlier ones, but every clear must stay.
func (m *recordMaker) ofNotice(kind string, notice encoding.Notice, partition int32) *kgo.Record {
	name := fmt.Sprintf("fairfeed/%s/%s/%d", kind, notice.Subscription, notice.Part)
	if len(notice.Clear) > 0 {
		name += "/" + rand.Text()
	}
	record := m.newRecord(m.encoder.MessageKey(name), m.encoder.Message(notice), kind, notice.Watermark)
	record.Partition = partition
	return record
}

func (m *recordMaker) newRecord(key, value []byte, op string, commitTS uint64) *kgo.Record {
	if len(m.slots) == 0 {
		m.slots = make([]slot, slabRecords)
	}
	s := &m.slots[0]
	m.slots = m.slots[1:]
	m.scratch = strconv.AppendUint(append(m.scratch[:0], op...), commitTS, 10)
	text := m.keep(m.scratch)
	s.headers[0], s.headers[1] = kgo.RecordHeader{Key: opHeader, Value: text[:len(op)]}, kgo.RecordHeader{Key: commitTSHeader, Value: text[len(op):]}
	s.record.Key, s.record.Value, s.record.Headers = key, value, s.headers[:2]
	s.record.Timestamp, s.record.Partition = m.now, byKey
	return &s.record
}

// keep returns a copy of data.
func (m *recordMaker) keep(data []byte) []byte {
	if len(data) > cap(m.bytes)-len(m.bytes) {
		m.bytes = make([]byte, 0, max(len(data), slabBytes))
	}
	start := len(m.bytes)
	m.bytes = append(m.bytes, data...)
	return m.bytes[start:]
}
