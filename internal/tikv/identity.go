package tikv

import (
	"context"
	"errors"
	"net"
	"strings"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/vet"
)

// Stores that were set up alike have the same ids for their nodes, shards and peers, and may come to have each other's
// addresses. So every request names its cluster, and where it cannot, the server is asked first.

// nodeMismatch is how a storage node refuses a request that names another cluster.
const nodeMismatch = "cluster id of the request does not match"

func (s *Store) placementServers() vet.Servers[uint64] {
	return vet.Servers[uint64]{Credentials: s.credentials, Ask: askClusterID, Same: func(a, b uint64) bool { return a == b }}
}

func askClusterID(ctx context.Context, conn *grpc.ClientConn) (uint64, error) {
	response, err := pdpb.NewPDClient(conn).GetMembers(ctx, new(pdpb.GetMembersRequest))
	if err == nil && response.GetHeader().GetClusterId() == 0 {
		err = errors.New("the placement server has not started yet")
	}
	return response.GetHeader().GetClusterId(), err
}

// DialPlacement connects to a placement server, unless it is another store's. It is for its etcd and its HTTP API.
func (s *Store) DialPlacement(ctx context.Context, address string) (net.Conn, error) {
	return s.placementServers().Dial(ctx, address, s.clusterID)
}

// placementOptions make another store's placement server count as one that is away. The official
// client, which resolves locks, ends the process if it meets the server's own words for that.
var placementOptions = []grpc.DialOption{
	grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		return asAbsence(invoke(ctx, method, request, reply, conn, options...), conn)
	}),
	grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, options...)
		return placementStream{stream, conn}, err
	}),
}

type placementStream struct {
	grpc.ClientStream
	conn *grpc.ClientConn
}

func (p placementStream) RecvMsg(message any) error {
	return asAbsence(p.ClientStream.RecvMsg(message), p.conn)
}

// asAbsence rewords the refusal of a server that is another store's, and returns any other error as it is.
func asAbsence(err error, conn *grpc.ClientConn) error {
	if !isMismatch(err) {
		return err
	}
	return status.Errorf(codes.Unavailable, "the server at %s belongs to another store", strings.TrimPrefix(conn.Target(), "passthrough:///"))
}

func isMismatch(err error) bool {
	message := status.Convert(err).Message()
	return strings.Contains(message, nodeMismatch) || strings.Contains(message, tikverr.MismatchClusterID)
}

// greeting is the cheapest request that names the cluster: a node answers it without its read pool.
func (s *Store) greeting() *kvrpcpb.GetHealthFeedbackRequest {
	return &kvrpcpb.GetHealthFeedbackRequest{Context: &kvrpcpb.Context{ClusterId: s.clusterID}}
}

func (s *Store) greet(ctx context.Context, conn *grpc.ClientConn) error {
	_, err := tikvpb.NewTikvClient(conn).GetHealthFeedback(ctx, s.greeting())
	if status.Code(err) == codes.Unimplemented {
		return nil // An earlier TiKV still checks each registration and read.
	}
	return err
}
