package security

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/peers"
)

// PeerOptions makes a connection to another puller use TLS and the peer token, as far as each is on.
func (g *Guard) PeerOptions() []grpc.DialOption {
	var options []grpc.DialOption
	if g.Encrypts() {
		options = append(options, peers.Credentials(peerTLS{credentials.NewTLS(nil), g}))
	}
	if g.Authenticates() {
		options = append(options, grpc.WithPerRPCCredentials(peerToken{g}), grpc.WithChainUnaryInterceptor(callPeer), grpc.WithChainStreamInterceptor(openPeerStream))
	}
	return options
}

// peerTLS verifies each new connection against the current authorities.
type peerTLS struct {
	credentials.TransportCredentials
	guard *Guard
}

func (c peerTLS) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: c.guard.authorities()}
	return credentials.NewTLS(config).ClientHandshake(ctx, authority, conn)
}

func (c peerTLS) Clone() credentials.TransportCredentials { return c }

// peerToken sends the current peer token with each call.
type peerToken struct{ guard *Guard }

func (t peerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + t.guard.access.get().peerToken}, nil
}

func (t peerToken) RequireTransportSecurity() bool { return t.guard.Encrypts() }

// blamePeer takes a puller that refuses the peer token for one that is away. Its caller then tries
// another, or the same with a token that has been replaced since, and no consumer blames its own.
func blamePeer(conn *grpc.ClientConn, err error) error {
	if code := status.Code(err); code == codes.Unauthenticated || code == codes.PermissionDenied {
		return status.Errorf(codes.Unavailable, "puller %s refuses the peer token: %s", conn.Target(), status.Convert(err).Message())
	}
	return err
}

func callPeer(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	return blamePeer(conn, invoke(ctx, method, request, reply, conn, options...))
}

func openPeerStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return peerStream{stream, conn}, nil
}

type peerStream struct {
	grpc.ClientStream
	conn *grpc.ClientConn
}

func (s peerStream) RecvMsg(message any) error {
	return blamePeer(s.conn, s.ClientStream.RecvMsg(message))
}
