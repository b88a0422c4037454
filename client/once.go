package client

import (
	"bytes"
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// lapseHeartbeats is how long a batch waits for its lease, whatever its context. A lease lapses briefly whenever it moves to another puller.
const lapseHeartbeats = 5

var errOvertaken = status.Error(codes.FailedPrecondition,
	"the previous consumer took further batches after this one had read its position; read it again and subscribe again, as Options.Load does")

// subscribeInTurn opens a stream at the position that is stored once no predecessor can store another.
func (c *Client) subscribeInTurn(ctx context.Context, name string, options Options) (_ *Stream, err error) {
	// A position that is refused should displace nobody, so it is read before the takeover too.
	if !options.AnyPart {
		if options.Position, options.LastWatermark, err = options.LoadPart(ctx, options.Part); err != nil {
			return nil, err
		}
	}
	s, err := c.subscribe(ctx, name, options)
	if err != nil || s.lease == nil {
		return s, err
	}
	select {
	case <-s.turn:
		options.Position, options.LastWatermark, err = options.LoadPart(ctx, s.part)
	case <-s.life.Done():
		return s, nil // That it was displaced in turn is for Next to say. From Subscribe, ABORTED means a void position.
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil && bytes.Equal(options.Position, s.given) {
		return s, nil
	}
	var later *Stream
	if err == nil {
		options.Part, options.Session = s.part, s.lease.reader.Session
		if later, err = c.subscribe(ctx, name, options); status.Code(err) == codes.Aborted {
			s.cancel(err)
			return s, nil
		}
	}
	s.Close()
	return later, err
}

// checkGiven ends a stream whose predecessor has gone beyond the position that it was given. If they share a
// database, that has the changes between the two; if not, it lacks them. Only the stored position tells which.
func (s *Stream) checkGiven() error {
	if !s.unchecked || s.predecessor == nil {
		return nil
	}
	s.unchecked = false
	given := handedAt(s.given)
	if given == nil || cmp.Or(cmp.Compare(given.Ts, s.predecessor.Ts), cmp.Compare(given.SnapshotRows, s.predecessor.SnapshotRows)) >= 0 {
		return nil
	}
	// A later session's position was issued once that predecessor had stopped. The pullers may have forgotten who came between.
	if given.Session > cmp.Or(s.predecessor.Session, given.Session) {
		return nil
	}
	s.cancel(errOvertaken)
	return s.ended(errOvertaken)
}

// handedAt returns nil for no position.
func handedAt(token []byte) *pullerv1.Handed {
	reader, at, err := position.Decode(token)
	if err != nil {
		return nil
	}
	return &pullerv1.Handed{Ts: at.TS, SnapshotRows: at.Rows, Session: reader.Session}
}

// batchGuard keeps a batch's changes within its stream's lease. It is nil for a peek.
type batchGuard struct {
	stream *Stream
	// abandoned returns the error of the context that the batch was asked for with.
	abandoned func() error
}

// await returns once the stream may hand out a change.
func (g *batchGuard) await() error {
	// A consumer that has closed the stream may still look at what it kept.
	if g == nil || g.stream.lease.valid() || context.Cause(g.stream.life) == errClosed { //nolint:errorlint // It is never wrapped.
		return nil
	}
	for heartbeats := 1; ; heartbeats++ {
		waitingFor, err := g.stream.awaitLease(context.Background())
		if err != nil || waitingFor == "" {
			return err
		}
		if heartbeats >= lapseHeartbeats && g.abandoned() != nil {
			return status.Error(codes.Unavailable, "a batch is still waiting for "+waitingFor)
		}
	}
}

// taken notes that the consumer has had every change up to a position, and may store it.
func (g *batchGuard) taken(token []byte) {
	if g != nil && token != nil {
		g.stream.handed.Store(handedAt(token))
	}
}
