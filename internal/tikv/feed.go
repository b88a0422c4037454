package tikv

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"
)

// protocolVersion is what TiKV must hear before it sends batched resolved timestamps.
const protocolVersion = "8.5.0"

// finishGrace is how long a node has to end a stream that was half-closed.
const finishGrace = 500 * time.Millisecond

var feedFeatures = map[string]string{"features": "stream-multiplexing"}

// Request registers a shard on a stream, or ends that registration.
type Request struct {
	// Group is the protocol's request id. A registration is named by its group and
	// shard, and shards of one group hold back each other's resolved timestamps.
	Group uint64
	// Route.Range may be narrower than the shard.
	Route Route
	// Checkpoint is the timestamp above which past changes are sent.
	Checkpoint uint64
	Deregister bool
}

// Stream carries many shards' change feeds from one storage node. One
// goroutine may send while another receives.
type Stream interface {
	// Send sends requests together. The store does not acknowledge them.
	Send(...Request) error
	// Recv returns the next batch, which is valid until the next call.
	Recv() (*Batch, error)
	// Unanswered returns how long the node has left a ping unanswered. A quiet node is pinged within 300 ms.
	Unanswered() time.Duration
	// Hurry says whether batches are received as they arrive, as they are at first. Otherwise they may wait for Store.Tick.
	Hurry(bool)
}

// messages is a feed's transport.
type messages interface {
	Send(encoded ...[]byte) error
	CloseSend() error
	receive(*Batch) error
	Unanswered() time.Duration
	Hurry(bool)
}

// feedStream is half-closed when its context ends, upon which the node ends its registrations and the stream.
// Hanging up at once could fail one of the node's sends, and that ends the shard's registrations for every client.
type feedStream struct {
	ctx    context.Context
	hangUp func()
	// checkRelease fails once the node is known to run a release that its feed can crash.
	checkRelease func() error
	// doubted reports whether the node has failed, and not been heard since.
	doubted func() bool
	stream  messages
	header  *cdcpb.Header
	batch   Batch

	// sending keeps requests from following the half-close.
	sending sync.Mutex
	used    atomic.Bool
}

// OpenStream connects afresh, so success means that the node is answering, and is this store's.
// The stream and its connection end within half a second of ctx.
func (s *Store) OpenStream(ctx context.Context, node uint64) (_ Stream, err error) {
	defer func() { s.sleepers.doubt(node, err != nil) }()
	stream, err := s.dialStream(ctx, node)
	if err != nil {
		return nil, err
	}
	conn, err := s.dial(s.Address(node))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	greeting, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	// Any other failure shows on the stream, whose registrations name the cluster too.
	if err := s.greet(greeting, conn); isMismatch(err) {
		return nil, asAbsence(err, conn)
	}
	return stream, nil
}

// newFeedStream calls open with the context that cuts the transport off.
func (s *Store) newFeedStream(ctx context.Context, node uint64, open func(life context.Context) (messages, error)) (*feedStream, error) {
	life, end := context.WithCancelCause(context.WithoutCancel(ctx))
	stream := &feedStream{
		ctx: ctx, hangUp: func() { end(context.Cause(ctx)) }, checkRelease: s.releaseOf(node).check,
		doubted: func() bool { return s.sleepers.doubts(node) },
		header:  &cdcpb.Header{ClusterId: s.clusterID, TicdcVersion: protocolVersion},
	}
	err := stream.checkRelease()
	if err == nil {
		context.AfterFunc(ctx, stream.finish)
		stream.stream, err = open(life)
	}
	if err != nil {
		stream.hangUp()
		return nil, err
	}
	return stream, nil
}

// finish does not wait for a silent node, whose shards the caller is about to look for elsewhere.
func (s *feedStream) finish() {
	if !s.used.Load() || s.stream.Unanswered() > 0 || s.doubted() {
		s.hangUp()
		return
	}
	time.AfterFunc(finishGrace, s.hangUp) // This also ends a Send that waits for the node.
	s.sending.Lock()
	defer s.sending.Unlock()
	s.stream.Hurry(true)
	_ = s.stream.CloseSend() // It fails only if the stream has ended.
}

// drain discards what arrives until the stream ends.
func (s *feedStream) drain() {
	for err := error(nil); err == nil || errors.Is(err, ErrMessageTooLarge); err = s.stream.receive(&s.batch) {
		s.batch.empty()
	}
	s.batch.empty()
	s.hangUp()
}

// Send fills in one message again and again, since a cold start sends millions.
func (s *feedStream) Send(requests ...Request) (err error) {
	encoded := make([][]byte, len(requests))
	var space requestSpace
	for i, r := range requests {
		if encoded[i], err = space.message(s.header, r).Marshal(); err != nil {
			return err
		}
	}
	s.sending.Lock()
	defer s.sending.Unlock()
	if err := context.Cause(s.ctx); err != nil {
		return err
	}
	s.used.Store(true)
	return s.stream.Send(encoded...)
}

func (s *feedStream) Unanswered() time.Duration { return s.stream.Unanswered() }

func (s *feedStream) Hurry(hurry bool) { s.stream.Hurry(hurry) }

type requestSpace struct {
	request    cdcpb.ChangeDataRequest
	epoch      metapb.RegionEpoch
	start, end []byte
}

// message is valid until the next call.
func (s *requestSpace) message(header *cdcpb.Header, r Request) *cdcpb.ChangeDataRequest {
	message := &s.request
	*message = cdcpb.ChangeDataRequest{Header: header, RequestId: r.Group | r.Route.Name()&belowUnfed, RegionId: r.Route.Shard}
	if r.Deregister {
		message.Request = &cdcpb.ChangeDataRequest_Deregister_{Deregister: &cdcpb.ChangeDataRequest_Deregister{}}
		return message
	}
	// An empty bound would discard both, so even Infinity is spelled out.
	s.start, s.end = codec.EncodeBytes(s.start[:0], []byte(r.Route.Range.Start)), codec.EncodeBytes(s.end[:0], []byte(r.Route.Range.End))
	s.epoch = *r.Route.epoch()
	message.RegionEpoch, message.StartKey, message.EndKey = &s.epoch, s.start, s.end
	message.CheckpointTs = r.Checkpoint
	message.ExtraOp = kvrpcpb.ExtraOp_ReadOldValue
	return message
}

func (s *feedStream) Recv() (*Batch, error) {
	s.batch.empty() // The next may be long in coming, or wait for the room that this one had.
	err := s.stream.receive(&s.batch)
	if s.ctx.Err() != nil {
		if err == nil {
			s.drain()
		}
		s.hangUp()
		return nil, context.Cause(s.ctx)
	}
	if err = cmp.Or(err, s.checkRelease()); err != nil {
		return nil, err
	}
	s.batch.rename()
	return &s.batch, nil
}
