package lease

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Send passes one event to a consumer.
type Send func(*fairfeedv1.SubscribeResponse) error

// Serve holds the lease for a consumer that speaks only the public API, while run streams to it.
// The first event passes at once, and the rest only in the consumer's turn. ctx ends when the consumer leaves.
func (s *Service) Serve(ctx context.Context, reader *pullerv1.Reader, send Send, run func(Send) error) error {
	l := s.take(reader, time.Time{})
	opened := false
	err := run(func(event *fairfeedv1.SubscribeResponse) error {
		if !opened {
			opened = true
			s.setWaiting(l, true)
			err := s.open(ctx, reader, event, send)
			s.setWaiting(l, err != nil)
			return err
		}
		if err := s.check(reader); err != nil {
			return err
		}
		return send(event)
	})
	// Whatever ended the stream, a consumer that is still connected has rows in its buffers, and will not say when it is done with them.
	// After Drain it is the server that ends ctx.
	wait.Sleep(ctx, partingTime)
	if !peers.HungUp(ctx) || s.isDraining() {
		s.leave(l, s.config.term, s.cutShort(s.config.term))
	} else {
		s.leave(l, 0, departure{})
	}
	return err
}

func (s *Service) isDraining() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.draining
}

func (s *Service) setWaiting(l *lease, waiting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l.waiting = waiting
}

// open sends the first event, and then heartbeats until it is reader's turn.
func (s *Service) open(ctx context.Context, reader *pullerv1.Reader, first *fairfeedv1.SubscribeResponse, send Send) error {
	if err := send(first); err != nil || s.TurnWait(reader) == 0 {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	turn := make(chan error, 1)
	go func() {
		_, err := s.AwaitTurn(ctx, reader)
		turn <- err
	}()
	heartbeat := &fairfeedv1.SubscribeResponse_Heartbeat{Heartbeat: &fairfeedv1.Heartbeat{WaitingFor: position.WaitingForTurn}}
	for {
		select {
		case err := <-turn:
			return err
		case <-time.After(time.Second):
		}
		if err := s.ending(reader); err != nil {
			return err
		}
		if err := send(&fairfeedv1.SubscribeResponse{Event: heartbeat}); err != nil {
			return err
		}
	}
}

// ending returns why reader's turn will never come, or nil.
func (s *Service) ending(reader *pullerv1.Reader) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ending, ended := s.endingLocked(reader, s.config.Catalog.Cached(reader.GetName())); ended {
		return position.Ended(reader, ending)
	}
	return nil
}

func (s *Service) check(reader *pullerv1.Reader) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ending, ended := s.endingLocked(reader, s.config.Catalog.Cached(reader.GetName())); ended {
		return position.Ended(reader, ending)
	}
	if s.mu.stopped {
		return status.Error(codes.Unavailable, "this puller is stopping; try another")
	}
	if !s.inTouchLocked() {
		return status.Error(codes.Unavailable, "this puller is cut off from etcd, and cannot tell whether another consumer has taken over; try another")
	}
	return nil
}
