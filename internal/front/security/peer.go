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
		options = append(options, grpc.WithPerRPCCredentials(peerToken{g}), grpc.WithChainStreamInterceptor(peerToken{g}.outlast))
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

// outlast has a stream opened again if it ends for a token that has been replaced since it began.
func (t peerToken) outlast(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	sent := t.guard.access.get().peerToken
	stream, err := open(ctx, desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return peerStream{stream, t.guard, sent}, nil
}

type peerStream struct {
	grpc.ClientStream
	guard *Guard
	token string
}

func (s peerStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if status.Code(err) == codes.Unauthenticated && s.guard.access.get().peerToken != s.token {
		return status.Error(codes.Unavailable, "the peer token has been replaced")
	}
	return err
}
