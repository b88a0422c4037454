package memory

import (
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"sync/atomic"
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

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
)

// ServerOptions ration a gRPC server's streams. They must come before any option that looks at requests.
func (g *Guard) ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{encoding.GetCodecV2(protocodec.Name)}), grpc.ChainStreamInterceptor(g.rationStream), grpc.StaticStreamWindowSize(windowBytes),
	}
}

func (g *Guard) rationStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) (err error) {
	c, leave, err := g.newCall(stream.Context())
	if err != nil {
		return err
	}
	defer leave()
	switch from := c.caller; info.FullMethod {
	case peerv1.Slots_Borrow_FullMethodName: // Each other puller has one, and no scan ends without it.
	case pullerv1.Leases_Hold_FullMethodName: // These are counted apart, since the streams that have been let in cannot go on without them.
		defer g.leases.Add(-1)
		defer from.leases.count.Add(-1)
		surplus := from.leases.count.Add(1) - from.streams.count.Load()
		err = g.admitStream(c.ctx, from, &from.leases, g.leases.Add(1), surplus)
	default:
		defer g.streams.Add(-1)
		defer from.streams.count.Add(-1)
		err = g.admitStream(c.ctx, from, &from.streams, g.streams.Add(1), from.streams.count.Add(1))
	}
	if err != nil {
		return err
	}
	defer c.releaseIfReset(stream.Context())
	c.announces = info.FullMethod == pullerv1.Puller_Read_FullMethodName && len(metadata.ValueFromIncomingContext(c.ctx, announceKey)) > 0
	c.ctx, c.cancel = context.WithCancelCause(budget.WithClaims(context.WithValue(c.ctx, callKey{}, c), c.newClaim))
	defer c.cancel(nil)
	defer c.conn.addStream(c)()
	if err = handle(server, rationedStream{stream, c}); errors.Is(context.Cause(c.ctx), errCrowded) {
		return errCrowded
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
		opensLegs := "/"+plain.ServiceName+"/"+method.MethodName == pullerv1.Puller_Open_FullMethodName
		service.Methods[i].Handler = func(server any, ctx context.Context, _ func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			g := r.guard
			c, leave, err := g.newCall(ctx)
			if err != nil {
				return nil, err
			}
			defer leave()
			done, err := g.admitCall(c.caller)
			defer done()
			if err == nil && opensLegs { // A consumer that has no room should hear so before it displaces another.
				err = g.admitStream(ctx, c.caller, &c.caller.streams, g.streams.Load()+1, c.caller.streams.count.Load()+1)
			}
			if err != nil {
				return nil, err
			}
			reply, err := method.Handler(server, ctx, c.receiveOnly, intercept)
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
	if s.call.receiveErr == nil { // After a failure, the stream may be in the midst of a message.
		s.call.receiveErr = s.call.receive(request)
	}
	return s.call.receiveErr
}

func (s rationedStream) SendMsg(message any) error {
	s.call.end() // Its first message shows that the stream has what it needs.
	prepared, err := s.call.prepare(message)
	if err != nil {
		return err
	}
	s.call.conn.send()
	defer s.call.conn.sent()
	s.call.sending.Store(true)
	defer s.call.sending.Store(false)
	m, large := prepared.(*outgoing)
	if !large {
		return s.ServerStream.SendMsg(message)
	}
	if err := s.announce(m); err != nil {
		return err
	}
	if compressor := s.compressor(); compressor != nil {
		return s.sendCompressed(m, compressor)
	}
	return s.ServerStream.SendMsg(m)
}

// call is one RPC's dealings with the guard.
type call struct {
	ctx   context.Context
	guard *Guard
	// conn is the caller's, also if the JSON API relays the call.
	conn    *conn
	relayed bool
	caller  *caller
	// receiveErr belongs to the goroutine that receives.
	receiveErr error
	work       promises
	waits      budget.Waits

	// These are a stream's. progressedAt is when it last moved or gave up a claim, and excused counts its waits that are others' doing.
	cancel       context.CancelCauseFunc
	announces    bool
	sending      atomic.Bool
	progressedAt moment
	excused      atomic.Int32

	// waiting, which is under the workroom's mutex, is its claims that have yet to be granted, oldest first.
	waiting []*claim

	// These are under conn.mu. held is what its messages have of conn.held, and movedAt the connection's clock when they last moved.
	held    int64
	movedAt time.Duration
}

func (g *Guard) newCall(ctx context.Context) (_ *call, leave func(), _ error) {
	c := &call{guard: g}
	c.ctx = budget.WithWaits(ctx, &c.waits)
	from, _ := peer.FromContext(ctx)
	if local, direct := from.LocalAddr.(localAddr); direct {
		c.conn = local.conn
	} else if c.conn, c.relayed = g.relayedConn(ctx), true; c.conn == nil {
		return nil, nil, errClosed
	} else { // The puller finds a stream's socket by its peer, to learn whether the path to it is short.
		c.ctx = peer.NewContext(c.ctx, &peer.Peer{Addr: c.conn.RemoteAddr()})
	}
	authorization := append(metadata.ValueFromIncomingContext(ctx, "authorization"), "")[0]
	var left func()
	c.caller, left = g.enter(authorization, c.conn)
	return c, func() { c.end(); left() }, nil
}

// relayedConn returns the connection for which the JSON API makes a call, unless that has closed.
func (g *Guard) relayedConn(ctx context.Context) *conn {
	ids := metadata.ValueFromIncomingContext(ctx, connectionKey)
	if len(ids) == 0 {
		return nil
	}
	// The JSON API's value comes after any that a header has supplied.
	id, _ := strconv.ParseUint(ids[len(ids)-1], 10, 64) // No connection has the id 0.
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.conns[id]
}

func (c *call) end() { c.work.end() }

// receiveOnly is receive for a call that must have one request.
func (c *call) receiveOnly(request any) error {
	err := c.receive(request)
	if errors.Is(err, io.EOF) {
		return status.Error(codes.InvalidArgument, "the call has no request")
	}
	return err
}

// receive reads a request once there is room for it, and decodes it once there is room for that and for its answer.
func (c *call) receive(request any) error {
	u := upload{ctx: c.ctx, conn: c.conn, caller: c.caller, limit: min(maxRequestBytes, c.guard.MaxRequestBytes())}
	defer u.end()
	encoded, err := u.readMessage()
	if err != nil {
		return err
	}
	message := request.(proto.Message)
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
	if !c.announces { // A relay's connection has many consumers.
		c.conn.recognize(request)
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
	charge, queueBytes := int64(m.size), c.guard.room.limit.Load()
	if c.relayed { // The JSON API is for light consumers, and is turned away first.
		charge, queueBytes = charge*jsonCost.Bytes, queueBytes/2
	}
	c.waits.Begin()
	defer c.waits.End()
	defer c.excuse()()
	held, err := c.conn.take(c.ctx, charge, queueBytes)
	if err != nil {
		return nil, err
	}
	m.held = held
	c.hold(held)
	return m, nil
}

// codec is protobuf's, but for outgoing and for messages that encode themselves.
type codec struct{ encoding.CodecV2 }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	if m, large := v.(*outgoing); large {
		return m.encode()
	}
	return encodeSmall(v.(proto.Message))
}
