package memory

import (
	"context"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/base/budget"
)

// ServerOptions ration a gRPC server's streams. They must come before any option that looks at requests.
func (g *Guard) ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ForceServerCodecV2(codec{encoding.GetCodecV2(protocodec.Name)}), grpc.ChainStreamInterceptor(g.rationStream)}
}

func (g *Guard) rationStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if !info.IsClientStream { // Streams both ways carry slots and leases, without which no work ends.
		defer g.streams.Add(-1)
		if err := g.admitStream(stream.Context(), g.streams.Add(1)); err != nil {
			return err
		}
	}
	c := g.newCall(stream.Context())
	defer c.end()
	defer c.releaseIfReset()
	return handle(server, rationedStream{stream, c})
}

// admitStream waits for room for the last of so many streams.
func (g *Guard) admitStream(ctx context.Context, streams int64) error {
	if streams <= assuredStreams {
		return nil
	}
	// Only the first in line watches the heap. Thousands doing so would take the CPU from the collection that they wait for.
	select {
	case g.admitting <- struct{}{}:
		defer func() { <-g.admitting }()
	case <-time.After(requestPatience):
		g.refusals.WithLabelValues(refusedRequest).Inc()
		return status.Error(codes.Unavailable, "more streams wait for memory than this puller's --memory-limit allows; try again, or at another puller")
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	// Idle streams may not fill the heap: there must be room for the moment when all have something to send.
	done, err := g.promise(ctx, streamBytes, min(streams*streamBytes, 2*g.transitBytes))
	if status.Code(err) == codes.ResourceExhausted { // nothing is wrong with the call, and consumers take this code to another puller
		return status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	if err == nil {
		// By then its goroutines have started, so that the next collection will count them.
		time.AfterFunc(maxPatience, done)
	}
	return err
}

// Registrar returns one whose services' unary calls g rations. An interceptor
// would not do: it sees such a request only once that has been decoded.
func (g *Guard) Registrar(server grpc.ServiceRegistrar) grpc.ServiceRegistrar {
	return registrar{server, g}
}

type registrar struct {
	server grpc.ServiceRegistrar
	guard  *Guard
}

func (r registrar) RegisterService(plain *grpc.ServiceDesc, implementation any) {
	service := *plain
	service.Methods = slices.Clone(plain.Methods)
	for i, method := range plain.Methods {
		service.Methods[i].Handler = func(server any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			c := r.guard.newCall(ctx)
			defer c.end()
			reply, err := method.Handler(server, ctx, func(request any) error { return c.receive(decode, request) }, intercept)
			if err != nil {
				return nil, err
			}
			return c.prepare(reply)
		}
	}
	r.server.RegisterService(&service, implementation)
}

type rationedStream struct {
	grpc.ServerStream
	call *call
}

func (s rationedStream) Context() context.Context { return s.call.ctx }

func (s rationedStream) RecvMsg(request any) error {
	return s.call.receive(s.ServerStream.RecvMsg, request)
}

func (s rationedStream) SendMsg(message any) error {
	s.call.end() // Its first message shows that the stream has what it needs.
	prepared, err := s.call.prepare(message)
	if err != nil {
		return err
	}
	s.call.conn.send()
	defer s.call.conn.sent()
	return s.ServerStream.SendMsg(prepared)
}

// call is one RPC's dealings with the guard.
type call struct {
	ctx   context.Context
	guard *Guard
	// conn is the caller's, also if the JSON API relays the call.
	conn    *conn
	relayed bool
	work    promises
	waits   budget.Waits

	// These are under conn.mu. held is what its messages have of conn.held, and movedAt the connection's clock when they last moved.
	held    int64
	movedAt time.Duration
}

func (g *Guard) newCall(ctx context.Context) *call {
	c := &call{guard: g}
	c.ctx = budget.WithWaits(ctx, &c.waits)
	caller, _ := peer.FromContext(ctx)
	if local, direct := caller.LocalAddr.(localAddr); direct {
		c.conn = local.conn
		return c
	}
	// The JSON API's value comes after any that a header has supplied.
	if ids := metadata.ValueFromIncomingContext(ctx, connectionKey); len(ids) > 0 {
		id, _ := strconv.ParseUint(ids[len(ids)-1], 10, 64) // No connection has the id 0.
		g.mu.Lock()
		c.conn, c.relayed = g.conns[id], true
		g.mu.Unlock()
	}
	if c.conn != nil { // The puller finds a stream's socket by its peer, to learn whether the path to it is short.
		c.ctx = peer.NewContext(c.ctx, &peer.Peer{Addr: c.conn.RemoteAddr()})
	}
	return c
}

func (c *call) end() { c.work.end() }

// receive decodes a request, once there is room for it and for its answer.
func (c *call) receive(decode func(any) error, request any) error {
	if c.conn == nil {
		return errClosed
	}
	var raw undecoded
	err := decode(&raw)
	defer c.conn.requestReceived()
	if err != nil {
		return err
	}
	message, encoded := request.(proto.Message), raw.data.Materialize()
	raw.data.Free()
	size := Size{Elements: countElements(message.ProtoReflect().Descriptor(), encoded), Bytes: int64(len(encoded))}
	c.end()
	if c.relayed {
		c.conn.work.end() // The JSON has been decoded.
	}
	if err := c.promise(size, requestCost); err != nil {
		return err
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return status.Errorf(codes.InvalidArgument, "the request is not a %s: %v", message.ProtoReflect().Descriptor().Name(), err)
	}
	return c.promise(c.guard.config.Copies(request), copyCost)
}

func (c *call) promise(size, cost Size) error {
	bytes, work := size.times(cost), &c.work
	if c.relayed {
		// The answer is still to be turned into JSON when the call ends.
		bytes, work = bytes+size.times(jsonCost), &c.conn.work
	}
	done, err := c.guard.promise(c.ctx, bytes, 0)
	if err == nil {
		work.add(done)
	}
	return err
}

// prepare waits until a large message fits in the transit budget, and returns what to give gRPC.
func (c *call) prepare(message any) (any, error) {
	m := &outgoing{message: message.(proto.Message), call: c}
	m.size = proto.Size(m.message)
	if m.size <= smallBytes {
		return message, nil
	}
	charge, queueBytes := int64(m.size), c.guard.transitBytes
	if c.relayed { // The JSON API is for light consumers, and is turned away first.
		charge, queueBytes = charge*jsonCost.Bytes, queueBytes/2
	}
	c.waits.Begin()
	defer c.waits.End()
	held, err := c.conn.take(c.ctx, charge, queueBytes)
	if err != nil {
		return nil, err
	}
	m.held = held
	c.hold(held)
	return m, nil
}

// undecoded stands in for a request whose size is not known yet.
type undecoded struct{ data mem.BufferSlice }

// codec is protobuf's, but for undecoded and outgoing.
type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	m, ours := v.(*outgoing)
	if !ours {
		return c.CodecV2.Marshal(v)
	}
	return m.encode()
}

func (c codec) Unmarshal(data mem.BufferSlice, v any) error {
	raw, ours := v.(*undecoded)
	if !ours {
		return c.CodecV2.Unmarshal(data, v)
	}
	data.Ref()
	raw.data = data
	return nil
}
