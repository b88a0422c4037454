package packing

import (
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// A message goes as frames, each a gRPC message of at most frameBytes. One with changes begins with a field of tagChanges,
// which has a byte of flags, their size once unpacked, a bound on that of the later frames' changes, and then the changes.
// The message's other fields are in its last frame.
const (
	frameBytes = budget.SmallBytes - 5 // With gRPC's header, it fills two of HTTP/2's.
	tagChanges = 11<<3 | byte(protowire.BytesType)

	// continued is on all but the last frame. A verbatim one has changes as they are, or part of one that fits no frame.
	continued, verbatim = 1, 2
	// compressed says that zstd has been applied to all after the two sizes.
	compressed = 4
)

// Options say how a message's changes are shortened.
type Options struct {
	// OmitReplaced leaves a put only the fact that it has a previous value.
	OmitReplaced bool
	// Verbatim leaves them as they are, whatever else is asked. That takes a sixth of the time at both ends, and a fifth more bytes.
	Verbatim bool
	// Compressor may be nil.
	Compressor *Compressor
}

// Frames returns what to give SendMsg, in order. They refer to none of the message's changes.
// Each is a mem.Buffer, but for a last one whose lists of keys did not fit.
func Frames(message *pullerv1.ReadResponse, options Options) (frames []any, err error) {
	encoded, omitReplaced := message.Changes, options.OmitReplaced
	message.Changes = nil
	defer func() { message.Changes = encoded }()
	w := framer{width: protowire.SizeVarint(uint64(2*len(encoded) + maxHeaderBytes)), restBytes: proto.Size(message), compressor: options.Compressor}
	for rest := encoded; len(rest) > 0; {
		if w.begin(len(rest)); options.Verbatim {
			w.addVerbatim(rest, 0)
			break
		}
		var size int
		if w.frame, rest, size = appendChanges(w.frame, rest, omitReplaced, frameBytes); size > 0 {
			w.describe(0, size, len(rest))
			continue
		}
		var c change.Change
		n := change.Next(rest, &c)
		if n == 0 {
			return nil, errDamaged
		}
		large := rest[:n]
		if rest = rest[n:]; omitReplaced && omitReplacedRow(&c) {
			large = change.Append(nil, &c)
		}
		w.addVerbatim(large, len(rest))
	}
	if w.frame == nil || len(w.frame)+w.restBytes > frameBytes {
		w.flush()
		return append(w.frames, proto.CloneOf(message)), nil
	}
	w.frame[1+w.width] &^= continued
	w.frame, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(w.frame, message)
	w.flush()
	return w.frames, err
}

// Bytes returns the size of the frames that have changes.
func Bytes(frames []any) (bytes int) {
	for _, frame := range frames {
		if packed, ok := frame.(mem.Buffer); ok {
			bytes += packed.Len()
		}
	}
	return bytes
}

type framer struct {
	frames []any
	frame  []byte
	// width is that of each size in a frame's header. They are known only afterwards, so they get room for more than they can be.
	width      int
	restBytes  int
	compressor *Compressor
}

// begin starts a frame for some of so many bytes.
func (w *framer) begin(bytes int) {
	w.flush()
	w.frame = bufpool.Get(min(w.headerBytes()+bytes+w.restBytes, frameBytes))[:w.headerBytes()]
}

func (w *framer) headerBytes() int { return 2 + 3*w.width }

func (w *framer) describe(flags byte, size, later int) {
	if n, shrank := w.compressor.shrink(w.frame[w.headerBytes():]); shrank {
		w.frame, flags = w.frame[:w.headerBytes()+n], flags|compressed
	}
	header := w.frame
	header[0], header[1+w.width] = tagChanges, flags|continued
	fillVarint(header[1:][:w.width], len(w.frame)-1-w.width)
	fillVarint(header[2+w.width:][:w.width], size)
	fillVarint(header[2+2*w.width:][:w.width], later)
}

// addVerbatim needs a frame that has just begun.
func (w *framer) addVerbatim(large []byte, later int) {
	for {
		n := min(len(large), frameBytes-len(w.frame))
		w.frame, large = append(w.frame, large[:n]...), large[n:]
		if w.describe(verbatim, n, len(large)+later); len(large) == 0 {
			return
		}
		w.begin(len(large))
	}
}

func (w *framer) flush() {
	if w.frame != nil {
		w.frames, w.frame = append(w.frames, mem.NewBuffer(new(w.frame), bufpool.Pool{})), nil
	}
}

func fillVarint(room []byte, value int) {
	for i := range room {
		room[i] = byte(value>>(7*i)) | 0x80
	}
	room[len(room)-1] &^= 0x80
}

// Framed is needed by a call to Read whose frames go to Receive.
func Framed() grpc.CallOption { return grpc.ForceCodecV2(codec{encoding.GetCodecV2(protocodec.Name)}) }

type codec struct{ encoding.CodecV2 }

func (codec) Unmarshal(data mem.BufferSlice, frame any) error {
	*frame.(*mem.Buffer) = data.MaterializeToBuffer(bufpool.Pool{})
	return nil
}

// Receive joins the frames of the next message. Before it takes each one's changes, it calls reserve with the most that all come to.
func Receive(stream interface{ RecvMsg(any) error }, reserve func(bytes int) error) (*pullerv1.ReadResponse, error) {
	j := joiner{reserve: reserve}
	for j.message == nil {
		var frame mem.Buffer
		if err := stream.RecvMsg(&frame); err != nil {
			return nil, err
		}
		err := j.add(frame.ReadOnlyData())
		if frame.Free(); err != nil {
			return nil, err
		}
	}
	return j.message, nil
}

type joiner struct {
	reserve func(bytes int) error
	changes []byte
	// message is set by the last frame.
	message *pullerv1.ReadResponse
}

func (j *joiner) add(frame []byte) error {
	if len(frame) > 0 && frame[0] == tagChanges {
		field, fieldBytes := protowire.ConsumeBytes(frame[1:])
		if len(field) == 0 {
			return errDamaged
		}
		if err := j.addChanges(field[0], reader{data: field, at: 1}); err != nil || field[0]&continued != 0 {
			return err
		}
		frame = frame[1+fieldBytes:]
	}
	j.message = &pullerv1.ReadResponse{Changes: j.changes}
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(frame, j.message)
}

func (j *joiner) addChanges(flags byte, r reader) (err error) {
	size, later := r.uvarint(), r.uvarint()
	if r.short || max(size, later) > math.MaxInt32 {
		return errDamaged
	}
	most := cap(j.changes)
	if j.changes == nil {
		most = int(size + later)
	}
	if err := j.reserve(most); err != nil {
		return err
	}
	if j.changes == nil {
		j.changes = make([]byte, 0, most)
	}
	data := r.data[r.at:]
	if flags&compressed != 0 {
		if data, err = decompressor().DecodeAll(data, bufpool.Get(frameBytes)); err != nil {
			return errDamaged
		}
		defer bufpool.Put(data)
	}
	switch {
	case len(j.changes)+int(size) > most || flags&verbatim != 0 && len(data) != int(size):
		return errDamaged
	case flags&verbatim != 0:
		j.changes = append(j.changes, data...)
	default:
		j.changes, err = unpackChanges(j.changes, data, int(size))
	}
	return err
}
