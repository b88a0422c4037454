package consumer

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/clock"
)

const (
	retryGap = 200 * time.Millisecond
	ackGap   = time.Second
	// A stream has a heartbeat every second, so one this quiet is dead.
	silenceLimit    = 3 * time.Second
	maxMessageBytes = 256 << 20
)

// gateway reads through one puller at a time with nothing but gRPC and
// protobuf, as a consumer in another language would.
type gateway struct {
	ctx       context.Context
	cancel    context.CancelFunc
	pullers   []string
	transport grpc.DialOption
	// request follows the stream, so that it always resumes from the last checkpoint.
	request *fairfeedv1.SubscribeRequest
	tried   int

	// stream is nil between connections.
	stream fairfeedv1.Fairfeed_SubscribeClient
	hangUp context.CancelFunc
	conn   atomic.Pointer[grpc.ClientConn]

	unacked atomic.Pointer[[]byte]
	acking  sync.WaitGroup
}

func openGateway(ctx context.Context, t target, transport grpc.DialOption) (source, error) {
	g := &gateway{pullers: t.Pullers, transport: transport, request: &fairfeedv1.SubscribeRequest{Name: t.Name, Part: t.Part, Position: t.Position, LastWatermark: t.Watermark}}
	g.request.OrderByTable = t.OrderByTable
	g.request.ReplacesSession = new(uint64)
	g.ctx, g.cancel = context.WithCancel(ctx)
	g.acking.Go(func() { clock.Every(g.ctx, ackGap, func() { g.sendAck(t.Name) }) })
	return g, nil
}

// final reports whether err is one of the answers that a retry cannot change.
func final(err error) bool {
	return slices.Contains([]codes.Code{codes.NotFound, codes.Aborted, codes.OutOfRange, codes.InvalidArgument}, status.Code(err))
}

var namesSession = regexp.MustCompile(`the current session is (\d+)`)

// currentSession returns the session that a refused takeover names, or nil. The manual has a plain consumer
// say which one it replaces, so that a call which it has given up on cannot arrive late and displace it.
func currentSession(err error) *uint64 {
	match := namesSession.FindStringSubmatch(status.Convert(err).Message())
	if status.Code(err) != codes.Aborted || match == nil {
		return nil
	}
	session, _ := strconv.ParseUint(match[1], 10, 64)
	return &session
}

func (g *gateway) next() (event, error) {
	for {
		response, err := g.receiveWhole()
		if err == nil {
			if opened := response.GetOpened(); opened != nil {
				g.request.Session, g.request.ReplacesSession = opened.Session, nil
			} else if c := response.GetCheckpoint(); c != nil {
				g.request.Position, g.request.LastWatermark = c.Position, max(g.request.LastWatermark, c.Watermark)
			}
			return eventOf(response), nil
		}
		g.disconnect()
		if current := currentSession(err); current != nil && g.request.Session == 0 {
			g.request.ReplacesSession = current
			g.tried-- // that puller answers, so it is asked again
			continue
		}
		if final(err) || !clock.Sleep(g.ctx, retryGap) {
			return event{}, err
		}
	}
}

// receiveWhole joins a list of tables that comes in several messages. The lab's schema changes have one table each.
func (g *gateway) receiveWhole() (plainResponse, error) {
	first, err := g.receive()
	for last := first; err == nil && last.GetTables().GetMore(); {
		last, err = g.receive()
		first.GetTables().Tables = append(first.GetTables().Tables, last.GetTables().GetTables()...)
	}
	return first, err
}

func (g *gateway) receive() (response plainResponse, err error) {
	if g.stream == nil {
		if err := g.connect(); err != nil {
			return response, err
		}
	}
	defer time.AfterFunc(silenceLimit, g.hangUp).Stop()
	err = g.stream.RecvMsg(&response)
	return response, err
}

func (g *gateway) connect() error {
	conn, err := grpc.NewClient(g.pullers[g.tried%len(g.pullers)], g.transport, grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)))
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	g.tried++
	g.conn.Store(conn)
	var ctx context.Context
	ctx, g.hangUp = context.WithCancel(g.ctx)
	defer time.AfterFunc(silenceLimit, g.hangUp).Stop()
	g.stream, err = fairfeedv1.NewFairfeedClient(conn).Subscribe(ctx, g.request, grpc.ForceCodecV2(newPlainCodec()))
	return err
}

func (g *gateway) disconnect() {
	if conn := g.conn.Swap(nil); conn != nil {
		g.hangUp()
		_ = conn.Close()
	}
	g.stream = nil
}

func (g *gateway) ack(position []byte) { g.unacked.Store(&position) }

func (g *gateway) sendAck(name string) {
	position, conn := g.unacked.Load(), g.conn.Load()
	if position == nil || conn == nil {
		return
	}
	ctx, cancel := context.WithTimeout(g.ctx, silenceLimit)
	defer cancel()
	if _, err := fairfeedv1.NewFairfeedClient(conn).Ack(ctx, &fairfeedv1.AckRequest{Name: name, Position: *position}); err == nil {
		g.unacked.CompareAndSwap(position, nil)
	}
}

func (g *gateway) close() {
	g.cancel()
	g.acking.Wait()
	g.disconnect()
}
