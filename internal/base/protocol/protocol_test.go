package protocol

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// fakePuller counts the public calls that reach it.
type fakePuller struct {
	pullerv1.UnimplementedPullerServer
	fairfeedv1.UnimplementedFairfeedServer
	calls atomic.Int32
}

func (*fakePuller) GetLayout(context.Context, *pullerv1.GetLayoutRequest) (*pullerv1.Layout, error) {
	return new(pullerv1.Layout), nil
}

func (*fakePuller) Open(context.Context, *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	return new(pullerv1.Plan), nil
}

func (*fakePuller) Read(stream pullerv1.Puller_ReadServer) error {
	return stream.Send(new(pullerv1.ReadResponse))
}

func (p *fakePuller) CreateSubscription(context.Context, *fairfeedv1.CreateSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	p.calls.Add(1)
	return new(fairfeedv1.Subscription), nil
}

func (p *fakePuller) Subscribe(*fairfeedv1.SubscribeRequest, fairfeedv1.Fairfeed_SubscribeServer) error {
	p.calls.Add(1)
	return nil
}

type upgrading bool

func (u upgrading) AnySpeaks(int) bool { return bool(u) }

// unnamed stands for a program that knows nothing of this package, such as a plain gRPC client.
const unnamed = 0

// connect joins a client and a server of two protocols.
func connect(t *testing.T, client, server int, cluster Cluster) (*fakePuller, *grpc.ClientConn) {
	var serverOptions []grpc.ServerOption
	if server != unnamed {
		serverOptions = ServerOptions(server, cluster)
	}
	puller, s := new(fakePuller), grpc.NewServer(serverOptions...)
	pullerv1.RegisterPullerServer(s, puller)
	fairfeedv1.RegisterFairfeedServer(s, puller)
	return puller, serve(t, s, client)
}

// serve runs s, and connects to it with a protocol.
func serve(t *testing.T, s *grpc.Server, client int) *grpc.ClientConn {
	listener := testtool.Listen(t)
	go func() { _ = s.Serve(listener) }()
	t.Cleanup(s.Stop)

	options := []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}
	if client != unnamed {
		options = append(options, DialOptions(client)...)
	}
	conn, err := grpc.NewClient(listener.Addr().String(), options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestEachPairOfReleasesWorksOrSaysWhyNot(t *testing.T) {
	const ok, wait, refused = codes.OK, codes.Unavailable, codes.FailedPrecondition
	for _, c := range []struct {
		client, server     int
		upgrading          upgrading
		open, leg, changes codes.Code
	}{
		{3, 3, false, ok, ok, ok},
		{unnamed, 3, false, refused, refused, ok},
		{unnamed, 3, true, wait, wait, ok},
		{3, 4, false, refused, refused, ok},
		{3, 4, true, wait, wait, ok},
		{3, unnamed, false, refused, ok, refused}, // No leg follows a refused open.
		{4, 3, false, refused, refused, refused},
		{4, 3, true, wait, wait, refused},
	} {
		puller, conn := connect(t, c.client, c.server, c.upgrading)
		want := func(call string, err error, code codes.Code) {
			if status.Code(err) != code || err != nil && !strings.Contains(err.Error(), "speaks protocol") {
				t.Errorf("%+v: %s gave %v, want %s", c, call, err, code)
			}
		}
		_, err := pullerv1.NewPullerClient(conn).GetLayout(t.Context(), new(pullerv1.GetLayoutRequest))
		want("a layout", err, ok)
		_, err = pullerv1.NewPullerClient(conn).Open(t.Context(), new(fairfeedv1.SubscribeRequest))
		want("an open", err, c.open)
		leg, err := pullerv1.NewPullerClient(conn).Read(t.Context())
		if err == nil {
			_, err = leg.Recv()
		}
		want("a leg", err, c.leg)
		_, err = fairfeedv1.NewFairfeedClient(conn).CreateSubscription(t.Context(), new(fairfeedv1.CreateSubscriptionRequest))
		want("a create", err, c.changes)
		if done := puller.calls.Load() == 1; done != (c.changes == ok) {
			t.Errorf("%+v: the create was done: %t", c, done)
		}
	}
}

func TestAnOptionThatThePullerDoesNotKnowIsRefusedBeforeAnythingIsDone(t *testing.T) {
	puller, conn := connect(t, unnamed, 3, nil)
	api, option := fairfeedv1.NewFairfeedClient(conn), protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	want := func(err error, cause string) {
		if status.Code(err) != codes.Unimplemented || !strings.Contains(err.Error(), cause) || puller.calls.Load() > 0 {
			t.Errorf("got %v after %d calls, want %q", err, puller.calls.Load(), cause)
		}
	}
	spec := &fairfeedv1.SubscriptionSpec{Ranges: []*fairfeedv1.KeyRange{{}, {}}}
	spec.Ranges[1].ProtoReflect().SetUnknown(option)
	_, err := api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec})
	want(err, "field 999 of KeyRange")

	request := new(fairfeedv1.SubscribeRequest)
	request.ProtoReflect().SetUnknown(option)
	stream, err := api.Subscribe(t.Context(), request)
	if err == nil {
		_, err = stream.Recv()
	}
	want(err, "field 999 of SubscribeRequest")
}
