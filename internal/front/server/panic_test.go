package server

import (
	"context"
	"errors"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/front/security"
	"github.com/prometheus/client_golang/prometheus/testutil"
)

type panickingPuller struct{ *fakePuller }

func (p panickingPuller) Register(server grpc.ServiceRegistrar) {
	fairfeedv1.RegisterFairfeedServer(server, p)
}

func (panickingPuller) Drain(context.Context, func()) error { return nil }

func (panickingPuller) Ack(context.Context, *fairfeedv1.AckRequest) (*fairfeedv1.AckResponse, error) {
	panic("a planted bug")
}

func (panickingPuller) Subscribe(*fairfeedv1.SubscribeRequest, grpc.ServerStreamingServer[fairfeedv1.SubscribeResponse]) error {
	panic("a planted bug")
}

func TestAPanicEndsOnlyItsRequest(t *testing.T) {
	t.Setenv("GOTRACEBACK", "single")
	server, err := Listen(newConfig(t, security.Files{}))
	check(t, err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = server.Serve(t.Context(), panickingPuller{new(fakePuller)}) })
	api, before := fairfeedv1.NewFairfeedClient((&fixture{t: t, addr: server.Advertise()}).dial()), testutil.ToFloat64(panicCounter)
	_, err = api.Ack(t.Context(), &fairfeedv1.AckRequest{Name: "a"})
	wantCode(t, "the request", err, codes.Internal)
	stream, err := api.Subscribe(t.Context(), &fairfeedv1.SubscribeRequest{Name: "a"})
	check(t, err)
	if _, err = stream.Recv(); !errors.Is(err, contain.ErrPanic) {
		t.Errorf("the stream ended with %v", err)
	}
	if counted := testutil.ToFloat64(panicCounter) - before; counted != 2 {
		t.Errorf("%v panics were counted", counted)
	}
}
