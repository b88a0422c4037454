package kafka

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sync"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// A batch begins with its first offset and the length of the rest. Its checksum covers all that follows that.
	batchLengthAt, batchHeadBytes, checksumAt, recordsAt = 8, 12, 17, 61
	transactionalBit                                     = 0x10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	buffers    = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// batch is some records of one partition, which the brokers take or refuse together.
type batch struct {
	to      *partition
	records []*kgo.Record
	// bytes is at least its size before compression.
	bytes int
	// sequence is that of the first of count records.
	sequence, count int32
	// encoded takes the place of records, until the brokers have confirmed it.
	encoded []byte
}

// batchID tells a batch from any other at its offset. Compaction keeps what it is made of.
type batchID uint32

func newBatchID(producer int64, epoch int16, sequence int32) batchID {
	return batchID(crc32.Checksum(kbin.AppendInt32(kbin.AppendInt16(kbin.AppendInt64(nil, producer), epoch), sequence), castagnoli))
}

// batchedBytes is at least what a record adds to a batch.
func batchedBytes(record *kgo.Record) int {
	const lengthsBytes, headerLengthsBytes = 24, 3
	size := len(record.Key) + len(record.Value) + lengthsBytes
	for i := range record.Headers {
		size += len(record.Headers[i].Key) + len(record.Headers[i].Value) + headerLengthsBytes
	}
	return size
}

// encode compresses the records, unless that saves nothing. Any goroutine may call it.
func (p *producer) encode(b *batch) {
	plain, packed := buffers.Get().(*bytes.Buffer), buffers.Get().(*bytes.Buffer)
	defer buffers.Put(plain)
	defer buffers.Put(packed)
	plain.Reset()
	plain.Grow(b.bytes)
	e := kmsg.RecordBatch{
		PartitionLeaderEpoch: -1, Magic: 2, Attributes: transactionalBit, FirstTimestamp: b.records[0].Timestamp.UnixMilli(),
		ProducerID: p.id, ProducerEpoch: p.epoch, FirstSequence: b.sequence,
		NumRecords: b.count, LastOffsetDelta: b.count - 1, Records: plain.AvailableBuffer(),
	}
	for i, record := range b.records {
		millis := record.Timestamp.UnixMilli()
		e.Records, e.MaxTimestamp = appendRecord(e.Records, record, millis-e.FirstTimestamp, int32(i)), max(e.MaxTimestamp, millis)
	}
	if packed.Reset(); p.compressor != nil {
		if compressed, codec := p.compressor.Compress(packed, e.Records); compressed != nil && len(compressed) < len(e.Records) {
			e.Records, e.Attributes = compressed, e.Attributes|int16(codec)
		}
	}
	e.Length = int32(recordsAt - batchHeadBytes + len(e.Records))
	b.records, b.encoded = nil, e.AppendTo(make([]byte, 0, recordsAt+len(e.Records)))
	binary.BigEndian.PutUint32(b.encoded[checksumAt:], crc32.Checksum(b.encoded[checksumAt+crc32.Size:], castagnoli))
}

func appendRecord(dst []byte, r *kgo.Record, millisDelta int64, offsetDelta int32) []byte {
	field := func(size int) int { return kbin.VarintLen(int32(size)) + size }
	size := 1 + kbin.VarlongLen(millisDelta) + kbin.VarintLen(offsetDelta) + field(len(r.Key)) + field(len(r.Value)) + kbin.VarintLen(int32(len(r.Headers)))
	for i := range r.Headers {
		size += field(len(r.Headers[i].Key)) + field(len(r.Headers[i].Value))
	}
	dst = append(kbin.AppendVarint(dst, int32(size)), 0) // A record has no attributes.
	dst = kbin.AppendVarint(kbin.AppendVarlong(dst, millisDelta), offsetDelta)
	dst = kbin.AppendVarintBytes(kbin.AppendVarintBytes(dst, r.Key), r.Value)
	dst = kbin.AppendVarint(dst, int32(len(r.Headers)))
	for i := range r.Headers {
		dst = kbin.AppendVarintBytes(kbin.AppendVarintString(dst, r.Headers[i].Key), r.Headers[i].Value)
	}
	return dst
}
