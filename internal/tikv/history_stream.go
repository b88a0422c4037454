package tikv

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/tikv/duplex"
)

// A read of history has a stream and a connection to itself, and reads the socket in its own goroutine. So no read waits for
// another, or for a hand-off. The stream then serves the node's next read. See journal/history-speed.md.

const (
	// historyWindowBytes bounds what a read has on the wire. History comes at the node's own pace, and would otherwise fill the network's queues.
	historyWindowBytes = 256 << 10
	// A stream is closed if the node takes confirmPatience to end its registrations, or if no read takes it for idleLife.
	// That outlasts the time between two polls.
	confirmPatience, idleLife = 2 * time.Second, 10 * time.Second
)

var errDisconnected = errors.New("the connection to the storage node was given up")

// historyStreams is those of one node. All of them end with life.
type historyStreams struct {
	address string
	life    context.Context
	end     context.CancelCauseFunc

	mu sync.Mutex
	// idle have no registration. The last was used most recently.
	idle []*historyStream
}

// historyStream belongs to one goroutine at a time.
type historyStream struct {
	*feedStream
	events *eventReader
	end    context.CancelCauseFunc
	// home is nil for one that is not used again.
	home *historyStreams
	// group is new for each registration, so that one's last rows cannot pass for the next one's.
	group uint64
	// open is the registrations whose end the node has not told. It tells each one's once.
	open []Request
	// closing runs while it is idle.
	closing *time.Timer
}

func (s *Store) takeHistoryStream(ctx context.Context, node uint64, long bool) (*historyStream, error) {
	if err := s.meet(ctx, node); err != nil {
		return nil, err
	}
	s.mu.Lock()
	n := s.mu.nodes[node]
	if n.histories == nil {
		n.histories = &historyStreams{address: n.address}
		n.histories.life, n.histories.end = context.WithCancelCause(context.Background())
	}
	home := n.histories
	s.mu.Unlock()
	if err := n.release.check(); err != nil {
		return nil, err
	}
	if !long {
		if stream := home.take(); stream != nil {
			return stream, nil
		}
	}
	return s.dialHistoryStream(ctx, node, home, long)
}

func (s *Store) dialHistoryStream(ctx context.Context, node uint64, home *historyStreams, long bool) (_ *historyStream, err error) {
	life, end := context.WithCancelCause(home.life)
	defer context.AfterFunc(ctx, func() { end(context.Cause(ctx)) })()
	stream := &historyStream{end: end, events: &eventReader{life: life, room: s.config.Room, long: long}}
	call := s.feedCall(home.address)
	if !long {
		stream.home, call.WindowBytes = home, historyWindowBytes
	}
	stream.feedStream, err = s.newFeedStream(life, node, func(life context.Context) (messages, error) {
		connecting, cancel := context.WithTimeout(life, connectTimeout)
		defer cancel()
		conn, err := s.dialReads(connecting, home.address)
		if err != nil {
			return nil, fmt.Errorf("connecting to storage node %d: %w", node, err)
		}
		stream.events.Stream, err = duplex.Open(life, conn, call)
		return stream.events, err
	})
	if err != nil {
		end(err)
	}
	return stream, err
}

// take returns an idle stream, or nil.
func (h *historyStreams) take() *historyStream {
	h.mu.Lock()
	defer h.mu.Unlock()
	for last := len(h.idle) - 1; last >= 0; last-- {
		stream := h.idle[last]
		if h.idle = slices.Delete(h.idle, last, last+1); stream.closing.Stop() && stream.ctx.Err() == nil {
			return stream
		}
	}
	return nil
}

func (h *historyStreams) put(stream *historyStream) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.idle = append(h.idle, stream)
	stream.closing = time.AfterFunc(idleLife, func() {
		h.mu.Lock()
		h.idle = slices.DeleteFunc(h.idle, func(other *historyStream) bool { return other == stream })
		h.mu.Unlock()
		stream.close()
	})
}

func (s *historyStream) register(route Route, checkpoint uint64) (group uint64, _ error) {
	s.group++
	request := Request{Group: s.group, Route: route, Checkpoint: checkpoint}
	s.open = append(s.open, request)
	return s.group, s.Send(request)
}

// next returns an event, which is valid until the next call. Any error but ErrMessageTooLarge ends the stream.
func (s *historyStream) next() (*Event, error) {
	batch, err := s.Recv()
	if err != nil {
		if !errors.Is(err, ErrMessageTooLarge) {
			s.end(err)
		}
		return nil, err
	}
	event := &batch.Events[0]
	if event.Err != nil {
		s.open = slices.DeleteFunc(s.open, func(r Request) bool { return r.Group == event.Group })
	}
	return event, nil
}

// withdraw ends a registration, or for 0 all of them, and waits until the node has. That frees
// the scan slot of a catch-up. After a mere cancellation the next task could overlap it.
func (s *historyStream) withdraw(group uint64) error {
	wanted := func(r Request) bool { return group == 0 || r.Group == group }
	var requests []Request
	for _, r := range s.open {
		if r.Deregister = true; wanted(r) {
			requests = append(requests, r)
		}
	}
	err := s.Send(requests...)
	for err == nil && slices.ContainsFunc(s.open, wanted) {
		if _, err = s.next(); errors.Is(err, ErrMessageTooLarge) {
			err = nil
		}
	}
	return err
}

// rest ends the registrations, whose live rows would pile up at the node, and keeps the stream for another read.
func (s *historyStream) rest() {
	s.events.limit = &MessageLimit{MaxBytes: historyWindowBytes}
	patience := time.AfterFunc(confirmPatience, func() { s.end(nil) })
	sound := s.home != nil && s.withdraw(0) == nil
	if !patience.Stop() || !sound {
		s.close()
		return
	}
	s.batch.empty()
	s.events.release()
	s.home.put(s)
}

func (s *historyStream) close() {
	s.events.limit = new(MessageLimit)
	s.end(nil)
	s.drain()
}

// eventReader receives a batch for each event. A node joins whatever has piled up into messages of megabytes, and none is held whole.
type eventReader struct {
	*duplex.Stream
	life context.Context
	room *duplex.Room
	// long says that nothing else bounds the memory of its large events.
	long bool
	// limit may be nil.
	limit *MessageLimit

	// message is nil between two. event has the bytes of the last batch.
	message io.Reader
	event   []byte
	digit   [1]byte
}

func (r *eventReader) receive(batch *Batch) error {
	size, err := r.nextEvent()
	if err != nil {
		return err
	}
	if l := r.limit; l != nil {
		if l.LargestBytes = max(l.LargestBytes, size); size > l.MaxBytes && l.MaxBytes < MaxHistoryMessageBytes {
			if err := r.skip(size); err != nil {
				return err
			}
			return ErrMessageTooLarge
		}
	}
	if size > keptRowBytes || r.long {
		err = r.AwaitRoom(size)
	} else {
		r.room.Sweep(r.life, size)
	}
	if err != nil {
		return err
	}
	if size > keptRowBytes { // A write during the read can bring an event of any size.
		header := protowire.AppendVarint(protowire.AppendTag(nil, eventsField, protowire.BytesType), uint64(size))
		abridged, err := abridge(io.MultiReader(bytes.NewReader(header), io.LimitReader(r.message, int64(size))), len(header)+size)
		if err != nil {
			return err
		}
		return batch.decode(abridged)
	}
	if size > cap(r.event) || cap(r.event) > historyWindowBytes {
		r.release()
		r.event = bufpool.Get(size)
	}
	if _, err := io.ReadFull(r.message, r.event[:size]); err != nil {
		return err
	}
	return batch.decodeEvent(r.event[:size])
}

func (r *eventReader) release() {
	bufpool.Put(r.event)
	r.event = nil
}

// nextEvent passes all else in a cdcpb.ChangeDataEvent, such as resolved timestamps, and returns the size of the event that follows.
func (r *eventReader) nextEvent() (size int, err error) {
	for {
		if r.message == nil {
			if r.message, err = r.RecvReader(); err != nil {
				return 0, err
			}
		}
		tag, err := binary.ReadUvarint(r)
		if errors.Is(err, io.EOF) {
			r.message = nil
			continue
		}
		var value uint64
		if err == nil {
			value, err = binary.ReadUvarint(r)
		}
		switch number, kind := protowire.DecodeTag(tag); {
		case err != nil, kind == protowire.VarintType:
		case kind != protowire.BytesType || value > math.MaxInt32:
			err = errMalformed
		case number == eventsField:
			return int(value), nil
		default:
			err = r.skip(int(value))
		}
		if err != nil {
			return 0, err
		}
	}
}

func (r *eventReader) skip(size int) error {
	_, err := io.CopyN(io.Discard, r.message, int64(size))
	return err
}

func (r *eventReader) ReadByte() (byte, error) {
	_, err := io.ReadFull(r.message, r.digit[:])
	return r.digit[0], err
}
