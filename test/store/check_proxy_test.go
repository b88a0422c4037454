package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/store/storetest"
)

type dialer = func(ctx context.Context, address string) (net.Conn, error)

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

type rawCodec struct{}

func (rawCodec) Name() string                       { return "proto" }
func (rawCodec) Marshal(v any) ([]byte, error)      { return v.([]byte), nil }
func (rawCodec) Unmarshal(data []byte, v any) error { *v.(*[]byte) = bytes.Clone(data); return nil }

// tamper changes a node's answer to a method. It may wait for ctx, which ends with the call.
type tamper func(ctx context.Context, method string, answer []byte) []byte

// tamperedNodes puts a gRPC proxy before each node.
func tamperedNodes(t *testing.T, lab *storetest.Store, change tamper) dialer {
	proxies := map[string]string{}
	for _, node := range lab.Nodes {
		conn := must(grpc.NewClient(node.Address, grpc.WithTransportCredentials(insecure.NewCredentials())))
		listener := testtool.Listen(t)
		server := grpc.NewServer(grpc.ForceServerCodec(rawCodec{}),
			grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}),
			grpc.UnknownServiceHandler(func(_ any, client grpc.ServerStream) error { return forward(client, conn, change) }))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { server.Stop(); _ = conn.Close() })
		proxies[node.Address] = listener.Addr().String()
	}
	return func(ctx context.Context, address string) (net.Conn, error) { return dialTCP(ctx, proxies[address]) }
}

func forward(client grpc.ServerStream, conn *grpc.ClientConn, change tamper) error {
	method, _ := grpc.MethodFromServerStream(client)
	ctx := client.Context()
	features := metadata.MD{"features": metadata.ValueFromIncomingContext(ctx, "features")}
	node, err := conn.NewStream(metadata.NewOutgoingContext(ctx, features),
		&grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, grpc.ForceCodec(rawCodec{}))
	if err != nil {
		return err
	}
	go func() {
		for request := []byte(nil); client.RecvMsg(&request) == nil && node.SendMsg(request) == nil; {
		}
		_ = node.CloseSend()
	}()
	for answer := []byte(nil); err == nil; {
		if err = node.RecvMsg(&answer); err == nil {
			err = client.SendMsg(change(ctx, method, answer))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// inFeeds changes only the messages of feeds.
func inFeeds(change func(*cdcpb.ChangeDataEvent)) tamper {
	return func(_ context.Context, method string, answer []byte) []byte {
		var message cdcpb.ChangeDataEvent
		if method != "/cdcpb.ChangeData/EventFeedV2" || message.Unmarshal(answer) != nil {
			return answer
		}
		change(&message)
		return must(message.Marshal())
	}
}

// deafToPings loses the client's PING frames, each of which it writes alone.
type deafToPings struct{ net.Conn }

func (c deafToPings) Write(p []byte) (int, error) {
	if header, err := http2.ReadFrameHeader(bytes.NewReader(p)); err == nil && header.Type == http2.FramePing && header.Flags == 0 {
		return len(p), nil
	}
	return c.Conn.Write(p)
}
