package protocol

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
)

// changingCalls have options that an earlier release would ignore, and then do something else than was asked.
var changingCalls = []string{
	fairfeedv1.Fairfeed_CreateSubscription_FullMethodName,
	fairfeedv1.Fairfeed_UpdateSubscription_FullMethodName,
	fairfeedv1.Fairfeed_ChangeSubscription_FullMethodName,
	fairfeedv1.Fairfeed_SeekSubscription_FullMethodName,
	fairfeedv1.Fairfeed_ImportSubscriptions_FullMethodName,
	fairfeedv1.Fairfeed_UpdateCluster_FullMethodName,
}

// tooOldError says that a puller is of an earlier release than the client. Another puller may not be.
type tooOldError struct{ message string }

func (e tooOldError) Error() string { return e.message }
func (e tooOldError) GRPCStatus() *status.Status {
	return status.New(codes.FailedPrecondition, e.message)
}

// IsTooOld reports whether err says that the puller is of an earlier release than the client.
func IsTooOld(err error) bool { return errors.As(err, new(tooOldError)) }

// DialOptions makes a connection speak protocol own.
func DialOptions(own int) []grpc.DialOption {
	c := &client{own: own}
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(c.unary), grpc.WithChainStreamInterceptor(c.stream)}
}

type client struct{ own int }

func (c *client) named(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, header, strconv.Itoa(c.own), exportHeader, strconv.Itoa(version.ExportFormat))
}

func (c *client) unary(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	changing := slices.Contains(changingCalls, method)
	if !changing && !carriesLegs(method) {
		return invoke(c.named(ctx), method, request, reply, conn, options...)
	}
	var answer metadata.MD
	if changing {
		greeting, err := c.ask(ctx, conn, options)
		if err != nil {
			return err
		}
		if numberIn(greeting[header]) < c.own {
			return c.tooOld(conn, greeting, "nothing was done")
		}
	}
	err := invoke(c.named(ctx), method, request, reply, conn, append(slices.Clip(options), grpc.Header(&answer))...)
	switch {
	case numberIn(answer[header]) >= c.own:
	case changing && err == nil: // A load balancer has passed the two calls to different pullers.
		return status.Errorf(codes.Unknown, "puller %s is of an earlier release, and may have ignored some options: describe the subscription", conn.Target())
	case !changing && (err == nil || status.Code(err) == codes.FailedPrecondition):
		return c.tooOld(conn, answer, "it cannot serve this stream")
	}
	return err
}

// ask returns the header with which a puller answers. A refusal has one too.
func (c *client) ask(ctx context.Context, conn *grpc.ClientConn, options []grpc.CallOption) (answer metadata.MD, err error) {
	options = append(slices.Clip(options), grpc.Header(&answer))
	err = conn.Invoke(c.named(ctx), pullerv1.Puller_GetLayout_FullMethodName, new(pullerv1.GetLayoutRequest), new(pullerv1.Layout), options...)
	if len(answer[header]) > 0 {
		return answer, nil
	}
	return answer, err
}

func (c *client) stream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return open(c.named(ctx), desc, conn, method, options...)
}

func (c *client) tooOld(conn *grpc.ClientConn, answer metadata.MD, outcome string) error {
	return tooOldError{fmt.Sprintf("puller %s speaks protocol %d and this client speaks %d, so %s: upgrade the pullers first",
		conn.Target(), numberIn(answer[header]), c.own, outcome)}
}
