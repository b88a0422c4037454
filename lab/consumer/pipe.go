package consumer

import (
	"bufio"
	"encoding/binary"
	"encoding/gob"
	"io"
	"iter"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

// A schema change holds an added column's value in an interface.
func init() { gob.Register(new(fairfeedv1.Value_Int)) }

// relayed is an event or a final status, on its way from a consumer's own process.
type relayed struct {
	Event client.Event
	Keys  *fairfeedv1.PartKeys
	// ChangeBytes is the size of its changes. They follow it bare, since gob would copy them three times more.
	ChangeBytes int
	// ReceivedBytes and CrossedBytes are the process's traffic since the last event.
	ReceivedBytes, CrossedBytes int64
	Code                        codes.Code
	Failure                     string
}

// Each change is its two timestamps, its operation and two lengths, and then its key and value.
const changeHeadBytes = 2*8 + 3*4

type eventWriter struct {
	pipe    io.Writer
	events  *gob.Encoder
	changes []byte
}

func newEventWriter(pipe io.Writer) *eventWriter {
	return &eventWriter{pipe: pipe, events: gob.NewEncoder(pipe)}
}

func (w *eventWriter) write(m relayed, changes iter.Seq[client.Change]) error {
	le, data := binary.LittleEndian, w.changes[:0]
	if m.Event.Kind == client.Rows && changes != nil {
		for c := range changes {
			data = le.AppendUint32(le.AppendUint64(le.AppendUint64(data, c.StartTS), c.CommitTS), uint32(c.Op))
			data = le.AppendUint32(le.AppendUint32(data, uint32(len(c.Key))), uint32(len(c.Value)))
			data = append(append(data, c.Key...), c.Value...)
		}
	}
	w.changes, m.ChangeBytes = data, len(data)
	if err := w.events.Encode(m); err != nil || len(data) == 0 {
		return err
	}
	_, err := w.pipe.Write(data)
	return err
}

type eventReader struct {
	// The decoder reads no further than its message, since pipe is an io.ByteReader.
	pipe   *bufio.Reader
	events *gob.Decoder
}

func newEventReader(pipe io.Reader) eventReader {
	buffered := bufio.NewReader(pipe)
	return eventReader{buffered, gob.NewDecoder(buffered)}
}

// spareChanges holds buffers that are likely to be in the processor's cache still.
var spareChanges = sync.Pool{New: func() any { return new([]byte) }}

// read returns an event whose changes can be walked only once.
func (r eventReader) read() (m relayed, e event, err error) {
	if err := r.events.Decode(&m); err != nil {
		return m, e, err
	}
	if m.ChangeBytes == 0 {
		return m, event{m.Event, func(func(client.Change) bool) {}, m.Keys}, nil
	}
	data := spareChanges.Get().(*[]byte)
	*data = slices.Grow((*data)[:0], m.ChangeBytes)[:m.ChangeBytes]
	_, err = io.ReadFull(r.pipe, *data)
	return m, event{m.Event, func(yield func(client.Change) bool) {
		defer spareChanges.Put(data)
		for le, rest := binary.LittleEndian, *data; len(rest) > 0; {
			valueAt := changeHeadBytes + le.Uint32(rest[20:])
			end := valueAt + le.Uint32(rest[24:])
			c := client.Change{
				StartTS: le.Uint64(rest), CommitTS: le.Uint64(rest[8:]), Op: fairfeedv1.Change_Op(le.Uint32(rest[16:])),
				Key: rest[changeHeadBytes:valueAt], Value: rest[valueAt:end],
			}
			if rest = rest[end:]; !yield(c) {
				return
			}
		}
	}, m.Keys}, err
}
