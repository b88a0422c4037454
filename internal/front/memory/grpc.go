package memory

import (
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"sync/atomic"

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
	ended := func() {}
	switch from := c.caller; info.FullMethod {
	case peerv1.Slots_Borrow_FullMethodName: // Each other puller has one, and no scan ends without it.
	case pullerv1.Leases_Hold_FullMethodName: // These are counted apart, since the streams that have been let in cannot go on without them.
		defer from.leases.count.Add(-1)
		surplus := from.leases.count.Add(1) - from.streams.count.Load()
		ended, err = g.admitStream(c.ctx, from, &from.leases, &g.leases, surplus)
	default:
		defer from.streams.count.Add(-1)
		ended, err = g.admitStream(c.ctx, from, &from.streams, &g.streams, from.streams.count.Add(1))
	}
	if err != nil {
		return err
	}
	defer ended()
	defer c.releaseIfReset(stream.Context())
	if info.FullMethod == pullerv1.Puller_Read_FullMethodName || info.FullMethod == pullerv1.Puller_ReadLog_FullMethodName {
		c.room = g.legs
	}
	c.ctx, c.cancel = context.WithCancelCause(budget.WithClaims(c.ctx, c.newClaim))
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
				var ended func()
				if ended, err = g.admitStream(ctx, c.caller, &c.caller.streams, &g.streams, c.caller.streams.count.Load()+1); err == nil {
					ended()
				}
			}
			if err != nil {
				return nil, err
			}
			reply, err := method.Handler(server, ctx, c.receiveOnly, intercept)
			if err != nil {
				return nil, err
			}
			if probed, is := reply.(*pullerv1.ProbeResponse); is {
				probed.Full = probed.Full || g.isFull(c.caller) // A proxy passes on the owner's answer.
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
	if _, frame := message.(mem.Buffer); frame {
		s.call.moved()
	}
	if !large {
		return s.ServerStream.SendMsg(message)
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

	room *room
	account
	// movedAt is when it last got further with a large message, and movedOnLink the connection's clock then.
	movedAt     moment
	movedOnLink atomic.Int64
	// sweeping says that it waits for the collector, which is no stall of its own.
	sweeping atomic.Bool

	// These are a stream's.
	cancel  context.CancelCauseFunc
	sending atomic.Bool
	seat    atomic.Pointer[seat]
}

func (c *call) isLeg() bool { return c.room == c.guard.legs }

func (g *Guard) newCall(ctx context.Context) (_ *call, leave func(), _ error) {
	c := &call{guard: g, room: g.others}
	c.ctx = budget.WithWaits(ctx, &c.waits)
	from, _ := peer.FromContext(ctx)
	if local, direct := from.LocalAddr.(localAddr); direct {
		c.conn = local.conn
	} else if c.conn, c.relayed = g.relayedConn(ctx), true; c.conn == nil {
		return nil, nil, errClosed
	} else { // The puller finds a stream's socket by its peer, to learn whether the path to it is short.
		c.ctx = peer.NewContext(c.ctx, &peer.Peer{Addr: c.conn.RemoteAddr()})
	}
	c.ctx = context.WithValue(c.ctx, connKey{}, c.conn)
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
	c.recognize(request)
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

// prepare waits until there is room for a large message, and returns what to give gRPC.
func (c *call) prepare(message any) (_ any, err error) {
	whole, isWhole := message.(proto.Message)
	if !isWhole { // It is a frame.
		return message, nil
	}
	size := proto.Size(whole)
	if size <= smallBytes {
		return message, nil
	}
	m := &outgoing{message: whole, size: size, call: c}
	if m.claim, err = c.claimCopy(size); err != nil {
		return nil, err
	}
	if c.charge(size) >= largeClaimBytes { // Encoding makes more garbage.
		c.sweeping.Store(true)
		c.guard.heap.awaitSweep(c.ctx, c.charge(size))
		c.moved()
		c.sweeping.Store(false)
	}
	return m, c.conn.queue(m)
}

// codec is protobuf's, but for outgoing and for a leg's frames, which are encoded already.
type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	switch m := v.(type) {
	case *outgoing:
		return m.encode()
	case mem.Buffer:
		return mem.BufferSlice{m}, nil
	}
	return c.CodecV2.Marshal(v)
}
