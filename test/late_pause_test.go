package test

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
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

	var wrong error
	if arriveLate() == nil {
		sh.prints(`fairfeed subscription describe late-pause --json`, "PAUSED")
		wrong = errors.New("it is paused again")
	}
	testtool.KnownIssue(t, "late-seek-skips-changes", wrong)
	sh.ok(`fairfeed subscription delete late-pause --force`)
}
