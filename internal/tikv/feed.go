package tikv

import (
	"context"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// protocolVersion is what TiKV must hear before it sends batched resolved timestamps.
const protocolVersion = "8.5.0"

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
	// Send sends one request. The store does not acknowledge it.
	Send(Request) error
	// Recv returns the next batch, which is valid until the next call.
	Recv() (*Batch, error)
}

type feedStream struct {
	stream grpc.ClientStream
	header *cdcpb.Header
	batch  Batch
}

// OpenStream connects afresh, so success means that the node is answering.
// The stream and its connection end with ctx.
func (s *Store) OpenStream(ctx context.Context, node uint64) (Stream, error) {
	return s.dialStream(ctx, node)
}

func (s *Store) dialStream(ctx context.Context, node uint64) (*feedStream, error) {
	address, err := s.locate(ctx, node)
	if err != nil {
		return nil, err
	}
	conn, err := s.dial(address, feedInFlightBytes)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return s.openStream(ctx, conn)
}

func (s *Store) openStream(ctx context.Context, conn *grpc.ClientConn) (*feedStream, error) {
	ctx = metadata.AppendToOutgoingContext(ctx, "features", "stream-multiplexing")
	stream, err := cdcpb.NewChangeDataClient(conn).EventFeedV2(ctx, grpc.ForceCodecV2(feedCodec{}))
	if err != nil {
		return nil, err
	}
	return &feedStream{stream: stream, header: &cdcpb.Header{ClusterId: s.clusterID, TicdcVersion: protocolVersion}}, nil
}

func (s *feedStream) Send(r Request) error {
	message := &cdcpb.ChangeDataRequest{Header: s.header, RequestId: r.Group | r.Route.Name()&belowUnfed, RegionId: r.Route.Shard}
	if r.Deregister {
		message.Request = &cdcpb.ChangeDataRequest_Deregister_{Deregister: &cdcpb.ChangeDataRequest_Deregister{}}
		return s.stream.SendMsg(message)
	}
	message.RegionEpoch = r.Route.epoch()
	message.CheckpointTs = r.Checkpoint
	message.ExtraOp = kvrpcpb.ExtraOp_ReadOldValue
	// An empty bound would discard both, so even Infinity is spelled out.
	message.StartKey, message.EndKey = encodeKey(r.Route.Range.Start), encodeKey(r.Route.Range.End)
	return s.stream.SendMsg(message)
}

func (s *feedStream) Recv() (*Batch, error) {
	if err := s.stream.RecvMsg(&s.batch); err != nil {
		return nil, err
	}
	s.batch.rename()
	return &s.batch, nil
}
