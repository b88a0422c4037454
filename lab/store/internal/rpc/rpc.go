// Package rpc carries the store's three kinds of gRPC traffic on one server:
// kvproto's messages, etcd's, and the lab's own Go values.
package rpc

import (
	"bytes"
	"context"
	"encoding/gob"
	"math"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/lab/store/internal/rawio"
)

// Service is the gRPC service of the lab's own methods.
const Service = "fairfeed.lab.Store"

// Method is one of the lab's own calls. Requests and replies travel as gob.
type Method[Request, Reply any] string

// None is an empty request or reply.
type None bool

// Call waits for the server to be reachable and calls the method.
func (m Method[Request, Reply]) Call(ctx context.Context, conn *grpc.ClientConn, request Request) (reply Reply, err error) {
	err = conn.Invoke(ctx, "/"+Service+"/"+string(m), &request, &reply)
	return reply, err
}

// Serve describes the method with its handler.
func (m Method[Request, Reply]) Serve(handle func(Request) (Reply, error)) grpc.MethodDesc {
	return grpc.MethodDesc{
		MethodName: string(m),
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var request Request
			if err := decode(&request); err != nil {
				return nil, err
			}
			reply, err := handle(request)
			return &reply, err
		},
	}
}

// Fixed windows spare each small message the ping with which gRPC would size them. The first is TiKV's.
const streamWindow, connWindow = 2 << 20, 16 << 20

// Dial returns a connection that reconnects quickly and for ever.
func Dial(address string) (*grpc.ClientConn, error) {
	retry := backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 200 * time.Millisecond}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(dial),
		grpc.WithStaticStreamWindowSize(streamWindow), grpc.WithStaticConnWindowSize(connWindow),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: 5 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32)))
}

func dial(ctx context.Context, address string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return rawio.Conn(c)
}

// ServerOptions returns what every server of the store needs.
func ServerOptions(workers uint32) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(math.MaxInt32),
		// Workers keep their grown stacks. A call that finds none idle gets a new goroutine.
		grpc.NumStreamWorkers(workers),
		// With the default of 32 KiB, a node of wide rows costs 5% more.
		grpc.WriteBufferSize(256 << 10),
		grpc.StaticStreamWindowSize(streamWindow), grpc.StaticConnWindowSize(connWindow),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Millisecond, PermitWithoutStream: true}),
	}
}

// generated is a kvproto message.
type generated interface {
	Marshal() ([]byte, error)
	Unmarshal([]byte) error
}

// codec picks the encoding by type. A mem.Buffer is already encoded, and a *[]byte stays so.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (_ mem.BufferSlice, err error) {
	var data []byte
	switch v := v.(type) {
	case mem.Buffer:
		return mem.BufferSlice{v}, nil
	case generated:
		data, err = v.Marshal()
	case proto.Message:
		data, err = proto.Marshal(v)
	default:
		var buf bytes.Buffer
		err = gob.NewEncoder(&buf).Encode(v)
		data = buf.Bytes()
	}
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

func (codec) Unmarshal(pieces mem.BufferSlice, v any) error {
	data := pieces.Materialize()
	switch v := v.(type) {
	case *[]byte:
		*v = data
		return nil
	case generated:
		return v.Unmarshal(data)
	case proto.Message:
		return proto.Unmarshal(data, v)
	default:
		return gob.NewDecoder(bytes.NewReader(data)).Decode(v)
	}
}
