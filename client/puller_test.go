package client_test

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

const session = 7

// fakeCluster is pullers on loopback that serve the subscription "orders": one key, which
// changes at timestamps 2, 3 and so on. Each change is resolved only with the next.
type fakeCluster struct {
	pullerv1.UnimplementedPullerServer
	fairfeedv1.UnimplementedFairfeedServer
	pullerv1.UnimplementedLeasesServer
	addrs   []string
	servers []*grpc.Server

	mu sync.Mutex
	// ackErrors are the answers to the next acks.
	ackErrors  []error
	acked      []string
	subscribes []*fairfeedv1.SubscribeRequest
	tokens     []string
	// reading counts the open legs, and sent their changes.
	reading, sent int
	// narrowed has the pullers merge. subscribeErr ends every call of Subscribe.
	narrowed     bool
	subscribeErr error
	// unlisted is how many of the last pullers have yet to join.
	unlisted int
	// gateway has served the last call of Subscribe.
	gateway *grpc.Server

	// stored, if set, holds up Ack until it is closed.
	stored   chan struct{}
	ackCalls int

	// Leases are granted unless withheld, and reported as displaced or unknown if that is set.
	withheld, displaced, unknown bool
	ending                       pullerv1.Ending
	leases, holdCalls            int
	// turn, if set, holds up AwaitTurn until it is closed.
	turn      chan struct{}
	turnCalls int
	// rowsPerMessage is 1 unless set.
	rowsPerMessage uint64
	// These, if set, replace the value "paid" and the range of all keys, and hold up Open.
	value     []byte
	ranges    keys.Set
	openDelay time.Duration
	// frozen is the address of a puller that answers neither Open nor Hold. readErr ends every leg, and holdErr the next call of Hold.
	frozen           string
	readErr, holdErr error
	// wantedMs is what each request of Hold asked for. With a holdDelay, it gets that much after so long.
	wantedMs  []uint32
	holdDelay time.Duration
}

// startPuller is for examples, which have no test to hold their ports.
func startPuller() *fakeCluster {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	return startCluster(listener)
}

func startCluster(listeners ...net.Listener) *fakeCluster {
	return startClusterOf(version.Protocol, listeners...)
}

func startClusterOf(spoken int, listeners ...net.Listener) *fakeCluster {
	c := new(fakeCluster)
	for _, listener := range listeners {
		server := grpc.NewServer(protocol.ServerOptions(spoken, nil)...)
		pullerv1.RegisterPullerServer(server, c)
		pullerv1.RegisterLeasesServer(server, c)
		fairfeedv1.RegisterFairfeedServer(server, c)
		c.addrs, c.servers = append(c.addrs, listener.Addr().String()), append(c.servers, server)
		go func() { _ = server.Serve(listener) }()
	}
	return c
}

func (c *fakeCluster) stop() {
	for _, server := range c.servers {
		server.Stop()
	}
}

func (c *fakeCluster) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

func (c *fakeCluster) GetLayout(context.Context, *pullerv1.GetLayoutRequest) (*pullerv1.Layout, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	listed := c.addrs[:len(c.addrs)-c.unlisted]
	return &pullerv1.Layout{Version: uint64(len(listed)), Slices: []*fairfeedv1.Slice{{Range: keys.Everything.Proto(), Pullers: listed}}}, nil
}

func (c *fakeCluster) Probe(context.Context, *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	return new(pullerv1.ProbeResponse), nil
}

// freeze returns how long a call hangs.
func (c *fakeCluster) freeze(ctx context.Context) (hangs time.Duration) {
	c.locked(func() {
		if ends, _ := peer.FromContext(ctx); ends.LocalAddr.String() == c.frozen {
			hangs = time.Hour
		}
	})
	return hangs
}

func (c *fakeCluster) Open(ctx context.Context, request *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	var delay time.Duration
	c.locked(func() { c.tokens, delay = metadata.ValueFromIncomingContext(ctx, "authorization"), c.openDelay })
	wait.Sleep(ctx, max(delay, c.freeze(ctx)))
	if request.Name != "orders" {
		return nil, status.Error(codes.NotFound, "no such subscription")
	}
	_, at, _ := position.Decode(request.Position)
	reader := &pullerv1.Reader{Name: request.Name, Session: session}
	token, _ := position.Encode(reader, at)
	layout, err := c.GetLayout(ctx, nil)
	c.mu.Lock()
	defer c.mu.Unlock()
	ranges := c.ranges
	if ranges == nil {
		ranges = keys.Set{keys.Everything}
	}
	return &pullerv1.Plan{
		TurnWaitMs: math.MaxUint32,
		Reader:     reader, Position: token, Ranges: ranges.Proto(), ResumeTs: max(at.TS, 1), Layout: layout, Narrowed: c.narrowed,
	}, err
}

func (c *fakeCluster) rowValue() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.value == nil {
		return []byte("paid")
	}
	return c.value
}

// each calls send with every timestamp above from.
func (c *fakeCluster) each(from uint64, send func(ts uint64) error) (err error) {
	c.locked(func() { c.reading++ })
	defer c.locked(func() { c.reading-- })
	for ts := from + 1; err == nil; ts++ {
		err = send(ts)
		c.locked(func() { c.sent++ })
	}
	return err
}

func (c *fakeCluster) Read(stream pullerv1.Puller_ReadServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	var encoded []byte
	var rows uint64
	c.locked(func() { rows, err = max(c.rowsPerMessage, 1), c.readErr })
	if err != nil {
		return err
	}
	return c.each(request.Leg.ProgressTs, func(ts uint64) error {
		encoded = change.Append(encoded, &change.Change{Key: []byte("order/1"), Value: c.rowValue(), CommitTS: ts, Op: client.Put})
		if (ts-request.Leg.ProgressTs)%rows != 0 {
			return nil
		}
		message := &pullerv1.ReadResponse{Changes: encoded, ResolvedTs: ts - 1}
		encoded = nil
		time.Sleep(time.Millisecond)
		return stream.Send(message)
	})
}

func (c *fakeCluster) Hold(stream pullerv1.Leases_HoldServer) error {
	held := map[uint64]bool{}
	c.locked(func() { c.holdCalls++ })
	defer c.locked(func() { c.leases -= len(held) })
	for {
		request, err := stream.Recv()
		c.locked(func() { err, c.holdErr = cmp.Or(err, c.holdErr), nil })
		if err != nil {
			return err
		}
		response := &pullerv1.HoldResponse{ValidMs: 60_000}
		var delay time.Duration
		c.locked(func() {
			c.wantedMs, delay = append(c.wantedMs, request.WantedMs), c.holdDelay
			c.leases -= len(held)
			for id := range request.Take {
				held[id] = true
			}
			for _, id := range request.Release {
				delete(held, id)
			}
			c.leases += len(held)
			if delay > 0 {
				response.ValidMs = request.WantedMs
			}
			if c.withheld {
				response.ValidMs = 1
			}
			if c.unknown {
				response.Unknown = slices.Collect(maps.Keys(held))
			}
			if c.displaced {
				response.Displaced, response.Endings = slices.Collect(maps.Keys(held)), map[uint64]pullerv1.Ending{}
				for id := range held {
					response.Endings[id] = c.ending
				}
			}
		})
		wait.Sleep(stream.Context(), max(delay, c.freeze(stream.Context())))
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (c *fakeCluster) AwaitTurn(ctx context.Context, _ *pullerv1.Reader) (*pullerv1.AwaitTurnResponse, error) {
	var turn chan struct{}
	c.locked(func() { turn, c.turnCalls = c.turn, c.turnCalls+1 })
	if turn != nil {
		select {
		case <-turn:
		case <-ctx.Done():
		}
	}
	return new(pullerv1.AwaitTurnResponse), ctx.Err()
}

func (c *fakeCluster) Subscribe(request *fairfeedv1.SubscribeRequest, stream fairfeedv1.Fairfeed_SubscribeServer) error {
	ends, _ := peer.FromContext(stream.Context())
	c.locked(func() {
		c.subscribes, c.gateway = append(c.subscribes, request), c.servers[slices.Index(c.addrs, ends.LocalAddr.String())]
	})
	plan, err := c.Open(stream.Context(), request)
	c.locked(func() { err = cmp.Or(err, c.subscribeErr) })
	if err != nil {
		return err
	}
	// If one send fails, so does the last of its round.
	_ = stream.Send(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Opened{Opened: &fairfeedv1.Opened{ResumeTs: plan.ResumeTs}}})
	return c.each(plan.ResumeTs, func(ts uint64) error {
		changes := &fairfeedv1.Changes{Changes: []*fairfeedv1.Change{{Key: []byte("order/1"), Value: c.rowValue(), CommitTs: ts, Op: client.Put}}}
		_ = stream.Send(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Changes{Changes: changes}})
		time.Sleep(time.Millisecond)
		token, _ := position.Encode(plan.Reader, position.Position{TS: ts - 1})
		checkpoint := &fairfeedv1.Checkpoint{Position: token, ResumeTs: ts - 1, Watermark: ts - 1}
		return stream.Send(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Checkpoint{Checkpoint: checkpoint}})
	})
}

func (c *fakeCluster) Ack(ctx context.Context, request *fairfeedv1.AckRequest) (_ *fairfeedv1.AckResponse, err error) {
	var stored chan struct{}
	c.locked(func() { stored, c.ackCalls = c.stored, c.ackCalls+1 })
	if stored != nil {
		select {
		case <-stored:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	c.locked(func() {
		if len(c.ackErrors) > 0 {
			err, c.ackErrors = c.ackErrors[0], c.ackErrors[1:]
		} else {
			c.acked = append(c.acked, string(request.Position))
		}
	})
	return new(fairfeedv1.AckResponse), err
}

func (c *fakeCluster) acks() (acked []string) {
	c.locked(func() { acked = slices.Clone(c.acked) })
	return acked
}
