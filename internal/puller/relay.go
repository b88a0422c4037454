package puller

import (
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/fairfeed/fairfeed/internal/sched"
	"github.com/fairfeed/fairfeed/internal/slots"
)

const (
	// relayDepth is how many pages beyond the cap a puller asks a home for, so that no slot waits for a round trip.
	relayDepth = 2
	homePoll   = 200 * time.Millisecond
	// cancelGrace is how long a cancelled read keeps its slot, as the node does not say when it has stopped.
	cancelGrace = 200 * time.Millisecond
	taskHeader  = "fairfeed-task"
	scanMethod  = "/tikvpb.Tikv/KvScan"
)

// relayService reads a page for another puller. Both messages pass through undecoded, as unknown fields.
var relayService = grpc.ServiceDesc{
	ServiceName: "fairfeed.peer.v1.Relay", HandlerType: (*any)(nil),
	Methods: []grpc.MethodDesc{{MethodName: "Scan", Handler: relayScan}},
}

func relayScan(server any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
	request := new(emptypb.Empty)
	if err := decode(request); err != nil {
		return nil, err
	}
	handle := func(ctx context.Context, _ any) (any, error) {
		var task slots.Task
		var dueIn int64
		var maxBytes int
		header := strings.Join(metadata.ValueFromIncomingContext(ctx, taskHeader), "")
		if _, err := fmt.Sscan(header, &task.Node, &task.Owner, &dueIn, &maxBytes); err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
		task.Due = time.Now().Add(time.Duration(dueIn))
		page := new(emptypb.Empty)
		return page, server.(*Puller).scanHere(ctx, task, request, page, grpc.MaxCallRecvMsgSize(maxBytes))
	}
	if intercept == nil {
		return handle(ctx, request)
	}
	return intercept(ctx, request, &grpc.UnaryServerInfo{Server: server, FullMethod: "/fairfeed.peer.v1.Relay/Scan"}, handle)
}

// scanHere waits for a slot and reads a page.
func (p *Puller) scanHere(ctx context.Context, task slots.Task, request, page any, options ...grpc.CallOption) error {
	conn, err := p.store.Conn(ctx, task.Node)
	if err != nil {
		return err
	}
	started := make(chan struct{})
	task.Class, task.Start = sched.Page, func(*slots.Ticket) { close(started) }
	ticket := p.slots.Submit(task)
	select {
	case <-started:
		if err = conn.Invoke(ctx, scanMethod, request, page, options...); ctx.Err() != nil {
			time.AfterFunc(cancelGrace, ticket.Release)
		} else {
			ticket.Release()
		}
		return err
	case <-ctx.Done():
		ticket.Release()
		return ctx.Err()
	}
}

// relay sends one page's call to its node's home.
type relay struct {
	grpc.ClientConnInterface
	puller *Puller
	task   slots.Task
}

func (p *Puller) via(task slots.Task) grpc.ClientConnInterface { return relay{puller: p, task: task} }

func (r relay) Invoke(ctx context.Context, _ string, request, page any, options ...grpc.CallOption) error {
	p := r.puller
	home := p.slots.Home(r.task.Node)
	if home == "" || home == p.config.Advertise {
		return p.scanHere(ctx, r.task, request, page, options...)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A frozen home is given up as soon as its lease is.
	var watch func()
	watch = func() {
		if ctx.Err() != nil || p.slots.Home(r.task.Node) != home {
			cancel()
			return
		}
		time.AfterFunc(homePoll, watch)
	}
	time.AfterFunc(homePoll, watch)

	maxBytes := 0
	for _, option := range options {
		if limit, ok := option.(grpc.MaxRecvMsgSizeCallOption); ok {
			maxBytes = limit.MaxRecvMsgSize
		}
	}
	header := fmt.Sprint(r.task.Node, r.task.Owner, int64(time.Until(r.task.Due)), maxBytes)
	return p.peers.Conn(home).Invoke(metadata.AppendToOutgoingContext(ctx, taskHeader, header), "/fairfeed.peer.v1.Relay/Scan", request, page, options...)
}
