package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Next blocks for the next event. An error other than ctx's is final, and is a gRPC status.
// It tells a successor that this consumer has stopped.
func (s *Stream) Next(ctx context.Context) (Event, error) {
	if err := ctx.Err(); err != nil {
		return Event{}, err
	}
	if rest := s.latest.settle(); len(rest) > 0 {
		s.pending = &Event{Kind: Rows, Epoch: s.latest.epoch, encoded: rest, tables: s.latest.tables}
	}
	s.latest = nil
	event, err := s.receive(ctx)
	if err != nil || s.lease == nil || event.Kind == Opened {
		return event, err
	}
	waitingFor, err := s.awaitLease(ctx)
	switch {
	case err != nil || waitingFor != "":
		if event.Kind != Heartbeat {
			s.pending = new(event)
		}
		if err != nil {
			return Event{}, err
		}
		return Event{Kind: Heartbeat, WaitingFor: waitingFor}, nil
	case event.Kind == Rows:
		s.latest = &handout{stream: s, epoch: event.Epoch, tables: event.tables, encoded: event.encoded}
		event.handout = s.latest
	}
	return event, nil
}

func (s *Stream) receive(ctx context.Context) (Event, error) {
	if s.life.Err() != nil {
		return Event{}, s.ended(context.Cause(s.life))
	}
	if pending := s.pending; pending != nil {
		s.pending = nil
		return *pending, nil
	}
	select {
	case event, open := <-s.events:
		if !open {
			return Event{}, s.ended(s.err)
		}
		return event, nil
	case <-ctx.Done():
		return Event{}, ctx.Err()
	}
}

// awaitLease returns when the stream may hand out an event, or else in time for a heartbeat, with what it waits for.
func (s *Stream) awaitLease(ctx context.Context) (waitingFor string, _ error) {
	var heartbeat <-chan time.Time
	for turn := s.turn; ; {
		select {
		case <-turn:
			turn = nil
		default:
		}
		waitingFor = position.WaitingForTurn
		if turn == nil {
			if s.lease.valid() {
				return "", nil
			}
			waitingFor = "a puller to confirm that no other consumer has taken over"
		}
		if heartbeat == nil {
			heartbeat = time.After(merge.HeartbeatAfter)
		}
		select {
		case <-turn:
		case <-s.lease.granted:
		case <-heartbeat:
			return waitingFor, nil
		case <-s.life.Done():
			return "", s.ended(context.Cause(s.life))
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
}

// ended gives up the lease, as the consumer is about to learn of err.
func (s *Stream) ended(err error) error {
	if !s.relayed {
		s.release()
	}
	return err
}

func (s *Stream) release() {
	if s.lease == nil {
		return
	}
	var handed *pullerv1.Handed
	if status.Code(context.Cause(s.life)) == codes.Aborted {
		handed = s.handed.Load()
	}
	s.leases.release(s.lease, handed)
}

// handout guards the rows of the latest event. A slow consumer may still be going through them when its lease lapses.
// No position covers them until the next call of Next, so those that it has not reached can be taken back and handed out later.
type handout struct {
	stream *Stream
	epoch  uint64
	tables *row.Tables

	mu      sync.Mutex
	encoded []byte
	// rest was taken back from encoded.
	rest    []byte
	settled bool
}

func (h *handout) changes(yield func(Change) bool) {
	h.mu.Lock()
	// A consumer that has closed the stream may still look at what it kept.
	encoded, guarded := h.encoded, !h.settled && context.Cause(h.stream.life) != errClosed //nolint:errorlint // It is never wrapped.
	h.mu.Unlock()
	var c Change
	for at := 0; at < len(encoded); {
		if guarded && !h.stream.lease.valid() && h.takeBack(at) {
			return
		}
		n := change.Next(encoded[at:], &c)
		if n == 0 || !yield(c) {
			return
		}
		at += n
	}
}

// takeBack shortens the event to its first bytes, unless it is too late.
func (h *handout) takeBack(keep int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.settled && keep < len(h.encoded) {
		h.encoded, h.rest = h.encoded[:keep], h.encoded[keep:len(h.encoded)+len(h.rest)]
	}
	return keep >= len(h.encoded)
}

// settle fixes the event's rows for good, and returns those that were taken back.
func (h *handout) settle() []byte {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.settled = true
	return h.rest
}
