package tikv

import (
	"context"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// protocolVersion is what TiKV must hear before it sends batched resolved timestamps.
const protocolVersion = "8.5.0"

// Unfed is the keys whose live writes the store leaves out of every feed, because
// it takes them for raw keys. Snapshots and catch-ups do have them.
var Unfed = keys.Set{keys.Prefix([]byte("r"))}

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
type Stream struct {
	stream grpc.ClientStream
	header *cdcpb.Header
	batch  Batch
}

// OpenStream connects afresh, so success means that the node is answering.
// The stream and its connection end with ctx.
func (s *Store) OpenStream(ctx context.Context, node uint64) (*Stream, error) {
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

func (s *Store) openStream(ctx context.Context, conn *grpc.ClientConn) (*Stream, error) {
	ctx = metadata.AppendToOutgoingContext(ctx, "features", "stream-multiplexing")
	stream, err := cdcpb.NewChangeDataClient(conn).EventFeedV2(ctx, grpc.ForceCodecV2(feedCodec{}))
	if err != nil {
		return nil, err
	}
	return &Stream{stream: stream, header: &cdcpb.Header{ClusterId: s.clusterID, TicdcVersion: protocolVersion}}, nil
}

// Send sends one request. The store does not acknowledge it.
func (s *Stream) Send(r Request) error {
	message := &cdcpb.ChangeDataRequest{Header: s.header, RequestId: r.Group, RegionId: r.Route.Shard}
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

// Recv returns the next batch, which is valid until the next call.
func (s *Stream) Recv() (*Batch, error) {
	if err := s.stream.RecvMsg(&s.batch); err != nil {
		return nil, err
	}
	return &s.batch, nil
}
