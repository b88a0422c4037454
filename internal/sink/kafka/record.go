package kafka

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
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
	epochHeader    = "epoch"
	sourceHeader   = "subscription_id"
	storeHeader    = "store_id"
	previousHeader = "previous_value"
	omittedHeader  = "previous_value_omitted"
	noValueHeader  = "value_omitted"
	keyBytesHeader = "key_bytes"
	// writtenAsHeader is on tables' records. It has the URI's topic, before names are filled in, and the protocol's shape.
	writtenAsHeader = "written_as"

	// These are values of the op header.
	deleteOp    = "delete"
	clearOp     = "clear"
	watermarkOp = "watermark"
	ddlOp       = "ddl"

	// commonHeaders counts those that every record has, which come first.
	commonHeaders = 5

	// byKey, as a record's partition, leaves the choice to the hash of its key.
	byKey = -1
	// framingBytes is more than Kafka adds to a record that is alone in its batch, headers included.
	framingBytes = 256

	// Records and their bytes are cut from slabs, to spare the allocator.
	slabRecords = 128
	slabBytes   = 64 << 10
)

// noKeys is a range that has none.
var noKeys = encoding.Range{Start: []byte{0}, End: []byte{0}}

func isNoKeys(r encoding.Range) bool { return len(r.End) > 0 && bytes.Equal(r.Start, r.End) }

// recordMaker turns changes into records, which the producer keeps until the brokers have them.
type recordMaker struct {
	encoder  *encoding.Encoder
	maxBytes int
	stamp

	slots []slot
	free  []byte
}

// stamp is what a writer's records have in common.
type stamp struct {
	// now is their time. The commit's would let retention delete an old change on arrival.
	now time.Time
	// These are the values of those headers.
	epoch, source, store, writtenAs []byte
}

type slot struct {
	record  kgo.Record
	headers [commonHeaders + 2]kgo.RecordHeader
}

func newRecordMaker(encoder *encoding.Encoder, maxBytes int) *recordMaker {
	return &recordMaker{encoder: encoder, maxBytes: maxBytes}
}

func (m *recordMaker) setTime(now time.Time) {
	m.now = now
	m.encoder.SetTime(now)
}

// ofChange returns c's record, or why it can have none. A raw delete is its own tombstone, but Debezium's is followed by one.
func (m *recordMaker) ofChange(c *change.Change) (record, tombstone *kgo.Record, err error) {
	record, err = m.encode(c)
	if err == nil && m.encoder.Debezium && c.Op == fairfeedv1.Change_DELETE {
		tombstone = m.tombstone(record.Key, c.CommitTS)
		tombstone.Headers = append(tombstone.Headers, record.Headers[commonHeaders:]...)
	}
	return record, tombstone, err
}

// ofDelete returns the records of a clear's delete. No delete is refused: if the usual ones do not fit in maxBytes, bare stands in for them.
func (m *recordMaker) ofDelete(key []byte, bare *kgo.Record, commitTS uint64, maxBytes int) []*kgo.Record {
	record, tombstone, err := m.ofChange(&change.Change{Key: key, Op: fairfeedv1.Change_DELETE, CommitTS: commitTS})
	if err != nil || tombstone == nil || limitedBytes(record) > maxBytes || !bytes.Equal(record.Key, bare.Key) {
		return []*kgo.Record{bare}
	}
	return []*kgo.Record{record, tombstone}
}

func (m *recordMaker) tombstone(recordKey []byte, commitTS uint64) *kgo.Record {
	return m.newRecord(recordKey, nil, deleteOp, commitTS)
}

func (m *recordMaker) encode(c *change.Change) (*kgo.Record, error) {
	if m.encoder.Debezium {
		return m.envelope(c)
	}
	fields, err := m.encoder.Fields(c)
	if err != nil {
		return nil, err
	}
	record := m.newRecord(fields.Key, fields.Value, encoding.OpName(c.Op), c.CommitTS)
	switch {
	case fields.ValueOmitted:
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: noValueHeader, Value: []byte("true")})
	case fields.Previous != nil:
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: previousHeader, Value: fields.Previous})
	case fields.PreviousOmitted:
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: omittedHeader, Value: []byte("true")})
	}
	return record, nil
}

func (m *recordMaker) envelope(c *change.Change) (*kgo.Record, error) {
	key, needsBytes, err := m.encoder.AppendKey(m.room(len(c.Key)), c)
	if err != nil {
		return nil, err
	}
	m.claim(key)
	value, err := m.encoder.AppendJSON(m.room(len(c.Key)+len(c.Value)+len(c.PreviousValue)), c)
	if err != nil {
		return nil, err
	}
	m.claim(value)
	record := m.newRecord(key, value, encoding.OpName(c.Op), c.CommitTS)
	if needsBytes {
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: keyBytesHeader, Value: c.Key})
	}
	return record, nil
}

// limitedBytes is what record takes of the topic's limit.
func limitedBytes(record *kgo.Record) int {
	size := len(record.Key) + len(record.Value) + framingBytes
	for _, header := range record.Headers[commonHeaders:] {
		// The framing has room for the mark of an omitted value, so that a row fits with it if it fits alone.
		if header.Key != omittedHeader {
			size += len(header.Value)
		}
	}
	return size
}

// ofNotice gives the record a key, which a compacted topic demands. There each
// part's last watermark replaces its earlier ones, and so does its last clear of no keys. Every other clear must stay.
func (m *recordMaker) ofNotice(kind string, notice encoding.Notice, partition int32) (*kgo.Record, error) {
	name := fmt.Sprintf("fairfeed/%s/%s/%d", kind, notice.Subscription, notice.Part)
	if kind == clearOp && !slices.ContainsFunc(notice.Clear, isNoKeys) {
		name += "/" + rand.Text()
	}
	record := m.newRecord(m.encoder.MessageKey(name), m.encoder.Message(notice), kind, notice.Watermark)
	record.Partition = partition
	if size := limitedBytes(record); size > m.maxBytes {
		return record, destination.Permanentf("the notice of a %s is refused: it takes %d bytes, over the limit of %d, "+
			"which is the lower of the topic's max.message.bytes and the URI's max-message-bytes; raise that limit", kind, size, m.maxBytes)
	}
	return record, nil
}

func (m *recordMaker) newRecord(key, value []byte, op string, commitTS uint64) *kgo.Record {
	if len(m.slots) == 0 {
		m.slots = make([]slot, slabRecords)
	}
	s := &m.slots[0]
	m.slots = m.slots[1:]
	text := strconv.AppendUint(append(m.room(0), op...), commitTS, 10)
	m.claim(text)
	s.headers[0], s.headers[1] = kgo.RecordHeader{Key: opHeader, Value: text[:len(op)]}, kgo.RecordHeader{Key: commitTSHeader, Value: text[len(op):]}
	s.headers[2], s.headers[3] = kgo.RecordHeader{Key: epochHeader, Value: m.epoch}, kgo.RecordHeader{Key: sourceHeader, Value: m.source}
	s.headers[4] = kgo.RecordHeader{Key: storeHeader, Value: m.store}
	s.record.Key, s.record.Value, s.record.Headers = key, value, s.headers[:commonHeaders]
	s.record.Timestamp, s.record.Partition = m.now, byKey
	return &s.record
}

// headers are those of a record that is read back. One that is absent is zero.
type headers struct {
	op                                 string
	version                            destination.Version
	source, keyBytes, writtenAs, store []byte
}

func readHeaders(record *kgo.Record) (h headers) {
	if len(record.Headers) == 0 || record.Headers[0].Key != opHeader {
		return h // It is another producer's.
	}
	for _, header := range record.Headers {
		switch header.Key {
		case opHeader:
			h.op = string(header.Value)
		case epochHeader:
			h.version.Epoch, _ = strconv.ParseUint(string(header.Value), 10, 64)
		case commitTSHeader:
			h.version.CommitTS, _ = strconv.ParseUint(string(header.Value), 10, 64)
		case sourceHeader:
			h.source = header.Value
		case keyBytesHeader:
			h.keyBytes = header.Value
		case writtenAsHeader:
			h.writtenAs = header.Value
		case storeHeader:
			h.store = header.Value
		}
	}
	return h
}

func (h headers) isChange() bool { return h.op == "put" || h.op == "snapshot" || h.op == deleteOp }

// room returns an empty slice that will probably hold the encoding of size bytes. Pass claim what it has become.
func (m *recordMaker) room(size int) []byte {
	const envelopeBytes = 512
	if wanted := size*3/2 + envelopeBytes; len(m.free) < wanted {
		m.free = make([]byte, max(wanted, slabBytes))
	}
	return m.free[:0]
}

func (m *recordMaker) claim(data []byte) { m.free = m.free[min(len(data), len(m.free)):] }
