package test

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// The try is kept as the client sent it, and arrives again after a resume.
func TestAPauseThatArrivesLateChangesNothing(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create late-pause --prefix late-pause/ --start now`)
	var arriveLate func() error
	api := connect(t, grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if update, ok := request.(*fairfeedv1.UpdateSubscriptionRequest); ok {
			kept, reply := proto.CloneOf(update), proto.Clone(reply.(proto.Message))
			arriveLate = func() error { return invoke(t.Context(), method, kept, reply, conn) }
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}))
	_, err := api.UpdateSubscription(t.Context(), &fairfeedv1.UpdateSubscriptionRequest{Name: "late-pause", Paused: new(true)})
	check(t, err)
	sh.ok(`fairfeed subscription resume late-pause`)

	if err := arriveLate(); status.Code(err) != codes.Aborted {
		t.Errorf("the late pause got %v", err)
	}
	sh.ok(`fairfeed subscription delete late-pause --force`)
}
