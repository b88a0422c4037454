package tikv

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"google.golang.org/grpc/mem"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// RowKind is the step of a transaction that a row reports.
type RowKind = cdcpb.Event_LogType

// The kinds of row.
const (
	Prewrite    = cdcpb.Event_PREWRITE
	Commit      = cdcpb.Event_COMMIT // a long value is only in its Prewrite
	Rollback    = cdcpb.Event_ROLLBACK
	Committed   = cdcpb.Event_COMMITTED   // self-contained
	Initialized = cdcpb.Event_INITIALIZED // ends a registration's catch-up
)

// Row is one step of one key's write.
type Row struct {
	Kind                          RowKind
	Delete                        bool
	StartTS, CommitTS, Generation uint64
	Key, Value, OldValue          []byte
}

// Clone returns a copy that outlives the row's batch.
func (r *Row) Clone() Row {
	clone := *r
	data, keyEnd, valueEnd := slices.Concat(r.Key, r.Value, r.OldValue), len(r.Key), len(r.Key)+len(r.Value)
	clone.Key, clone.Value, clone.OldValue = data[:keyEnd], data[keyEnd:valueEnd], data[valueEnd:]
	return clone
}

// Change returns the change that a committed row with its values makes.
func (r *Row) Change(previousValue bool) change.Change {
	c := change.Change{Key: r.Key, CommitTS: r.CommitTS, Op: fairfeedv1.Change_DELETE}
	if !r.Delete {
		c.Op, c.Value = fairfeedv1.Change_PUT, r.Value
	}
	if previousValue {
		c.PreviousValue = r.OldValue
	}
	return c
}

// Event is some rows of one registration, or the error that ends it. Shard is the Name of its route.
type Event struct {
	Group, Shard uint64
	Rows         []Row
	Err          *ShardError
}

// Resolved says that the listed registrations have sent every commit at or below TS.
type Resolved struct {
	Group, TS uint64
	Shards    []uint64
}

// Batch is one message of a stream. It is decoded by hand, pointing into the
// received bytes, because the generated code allocates seven times a row.
type Batch struct {
	Events   []Event
	Resolved Resolved

	rows   []Row
	buffer mem.Buffer
}

var errMalformed = errors.New("malformed change feed message")

// feedCodec sends generated requests and receives Batches.
type feedCodec struct{}

func (feedCodec) Name() string { return "proto" }

func (feedCodec) Marshal(v any) (mem.BufferSlice, error) {
	data, err := v.(interface{ Marshal() ([]byte, error) }).Marshal()
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

func (feedCodec) Unmarshal(data mem.BufferSlice, v any) error {
	b := v.(*Batch)
	if b.buffer != nil {
		b.buffer.Free()
	}
	b.buffer = data.MaterializeToBuffer(mem.DefaultBufferPool())
	return b.decode(b.buffer.ReadOnlyData())
}

// decode reads a cdcpb.ChangeDataEvent.
func (b *Batch) decode(data []byte) error {
	clear(b.rows) // or they would pin the buffers of earlier, larger messages
	b.Events, b.rows = b.Events[:0], b.rows[:0]
	b.Resolved = Resolved{Shards: b.Resolved.Shards[:0]}
	f := fields{message: data}
	for f.next() {
		switch f.number {
		case 1:
			f.check(b.decodeEvent(f.bytes()))
		case 2:
			f.check(b.Resolved.decode(f.bytes()))
		}
	}
	return f.err
}

// decodeEvent reads a cdcpb.Event.
func (b *Batch) decodeEvent(data []byte) error {
	var event Event
	first := len(b.rows)
	f := fields{message: data}
	for f.next() {
		switch f.number {
		case 1:
			event.Shard = f.varint
		case 7:
			event.Group = f.varint
		case 3:
			f.check(b.decodeRows(f.bytes()))
		case 5:
			var failure cdcpb.Error
			f.check(failure.Unmarshal(f.bytes()))
			event.Err = feedError(&failure)
		}
	}
	event.Rows = b.rows[first:]
	b.Events = append(b.Events, event)
	return f.err
}

// decodeRows reads a cdcpb.Event_Entries.
func (b *Batch) decodeRows(data []byte) error {
	f := fields{message: data}
	for f.next() {
		if f.number == 1 {
			b.rows = append(b.rows, Row{})
			f.check(b.rows[len(b.rows)-1].decode(f.bytes()))
		}
	}
	return f.err
}

// decode reads a cdcpb.Event_Row.
func (r *Row) decode(data []byte) error {
	f := fields{message: data}
	for f.next() {
		switch f.number {
		case 1:
			r.StartTS = f.varint
		case 2:
			r.CommitTS = f.varint
		case 3:
			r.Kind = RowKind(f.varint)
		case 4:
			r.Delete = f.varint == uint64(cdcpb.Event_Row_DELETE)
		case 5:
			r.Key = f.bytes()
		case 6:
			r.Value = f.bytes()
		case 7:
			r.OldValue = f.bytes()
		case 10:
			r.Generation = f.varint
		}
	}
	return f.err
}

// decode reads a cdcpb.ResolvedTs.
func (r *Resolved) decode(data []byte) error {
	f := fields{message: data}
	for f.next() {
		switch f.number {
		case 1:
			if f.bytes() == nil {
				r.Shards = append(r.Shards, f.varint)
			}
			for packed := f.bytes(); len(packed) > 0; {
				shard, n := binary.Uvarint(packed)
				if n <= 0 {
					return errMalformed
				}
				r.Shards, packed = append(r.Shards, shard), packed[n:]
			}
		case 2:
			r.TS = f.varint
		case 3:
			r.Group = f.varint
		}
	}
	return f.err
}
