package server

import (
	"context"
	"math"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/test/bufconn"

	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/front/memory"
)

const maxHeaderBytes = 64 << 10

var grpcOptions = []grpc.ServerOption{
	grpc.MaxHeaderListSize(maxHeaderBytes),
	grpc.InitialConnWindowSize(16 << 20),
	// A watermark wakes every connection at once, and each then holds a write buffer.
	grpc.WriteBufferSize(64 << 10),
	grpc.ReadBufferSize(4 << 10),
	grpc.ConnectionTimeout(greetingTimeout),
	// The timeout outlasts the five seconds that gRPC's C library may take to answer while its program is busy elsewhere.
	grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingAfter, Timeout: longestSilence - pingAfter}),
	grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 500 * time.Millisecond, PermitWithoutStream: true}),
}

func (s *Server) newGRPCServer(puller Puller, memoryGuard *memory.Guard) *grpc.Server {
	cluster, _ := puller.(protocol.Cluster)
	var identity []grpc.ServerOption
	if member, ok := puller.(protocol.Member); ok {
		identity = protocol.MemberOptions(member)
	}
	server := grpc.NewServer(slices.Concat(
		containPanics, identity, memoryGuard.ServerOptions(), s.config.Guard.ServerOptions(), protocol.ServerOptions(version.Protocol, cluster), grpcOptions,
	)...)
	puller.Register(memoryGuard.Registrar(server))
	reflection.Register(server)
	return server
}

// dialPipe connects the JSON API to this process's own gRPC server. A direct
// call would not do: Subscribe sends changes already encoded, for a client to decode.
func dialPipe(pipe *bufconn.Listener) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///self",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return pipe.DialContext(ctx) }),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		// The least window, since what a stalled HTTP reader holds there is not counted.
		grpc.WithInitialWindowSize(64<<10), grpc.WithInitialConnWindowSize(pipeBytes*4),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
}
