package sink

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

type streamless struct {
	fairfeedv1.UnimplementedFairfeedServer
}

func (streamless) Ack(context.Context, *fairfeedv1.AckRequest) (*fairfeedv1.AckResponse, error) {
	return new(fairfeedv1.AckResponse), nil
}

func (streamless) Subscribe(*fairfeedv1.SubscribeRequest, fairfeedv1.Fairfeed_SubscribeServer) error {
	return status.Error(codes.Unavailable, "it refuses the peer token")
}

func TestRefusedStreamsAreReportedWhileOtherCallsSucceed(t *testing.T) {
	t.Parallel()
	server, listener := grpc.NewServer(), testtool.Listen(t)
	fairfeedv1.RegisterFairfeedServer(server, streamless{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	var reported error
	pool := peers.New(whileUnserved(func(err error) { reported = err })...)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for api := fairfeedv1.NewFairfeedClient(pool.Conn(listener.Addr().String())); reported == nil && wait.Sleep(ctx, 100*time.Millisecond); {
		_, _ = api.Ack(ctx, new(fairfeedv1.AckRequest))
		if stream, err := api.Subscribe(ctx, new(fairfeedv1.SubscribeRequest)); err == nil {
			_, _ = stream.Recv()
		}
	}
	if reported == nil || !strings.Contains(reported.Error(), "peer token") {
		t.Errorf("it reported %v", reported)
	}
}

func TestAWaitForItsTurnIsNoOutage(t *testing.T) {
	timesOut := func(context.Context, string, any, any, *grpc.ClientConn, ...grpc.CallOption) error {
		time.Sleep(time.Second)
		return status.FromContextError(context.DeadlineExceeded).Err()
	}
	for method, want := range map[string]bool{pullerv1.Leases_AwaitTurn_FullMethodName: false, fairfeedv1.Fairfeed_Ack_FullMethodName: true} {
		synctest.Test(t, func(t *testing.T) {
			reported := false
			calls := &outage{report: func(error) { reported = true }}
			for range 10 {
				_ = calls.watchCall(t.Context(), method, nil, nil, nil, timesOut)
			}
			if reported != want {
				t.Errorf("ten seconds of timeouts of %s were reported: %v", method, reported)
			}
		})
	}
}
