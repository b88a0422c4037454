package protocol

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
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
type tooOldError struct {
	code    codes.Code
	message string
}

func (e tooOldError) Error() string              { return e.message }
func (e tooOldError) GRPCStatus() *status.Status { return status.New(e.code, e.message) }

// IsTooOld reports whether err says that the puller is of an earlier release than the client.
func IsTooOld(err error) bool { return errors.As(err, new(tooOldError)) }

// DialOptions makes a connection speak protocol own.
func DialOptions(own int) []grpc.DialOption {
	c := &client{own: own}
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(c.unary), grpc.WithChainStreamInterceptor(c.stream)}
}

type client struct {
	own int
	// checking holds the addresses whose pullers are known to check their callers' protocol.
	checking sync.Map
}

func (c *client) named(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, header, strconv.Itoa(c.own))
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
			return c.tooOld(codes.FailedPrecondition, conn, greeting, "nothing was done")
		}
	}
	err := invoke(c.named(ctx), method, request, reply, conn, append(slices.Clip(options), grpc.Header(&answer))...)
	if len(answer[header]) > 0 {
		c.checking.Store(conn.Target(), true)
	}
	switch {
	case numberIn(answer[header]) >= c.own:
	case changing && err == nil: // A load balancer has passed the two calls to different pullers.
		return status.Errorf(codes.Unknown, "puller %s is of an earlier release, and may have ignored some options: describe the subscription", conn.Target())
	case !changing && (err == nil || status.Code(err) == codes.FailedPrecondition):
		return c.tooOld(codes.FailedPrecondition, conn, answer, "it cannot serve this stream")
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

// stream asks for no leg from a puller that would not check its protocol. That one would misread the request, and blame the stream.
func (c *client) stream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if !carriesLegs(method) {
		return open(c.named(ctx), desc, conn, method, options...)
	}
	if _, known := c.checking.Load(conn.Target()); !known {
		greeting, err := c.ask(ctx, conn, nil)
		if err != nil {
			return nil, err
		}
		if len(greeting[header]) == 0 {
			return nil, c.awaitsUpgrade(conn)
		}
		c.checking.Store(conn.Target(), true)
	}
	stream, err := open(c.named(ctx), desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return &legStream{ClientStream: stream, client: c, conn: conn}, nil
}

// legStream passes on nothing that a puller says of a leg without naming its protocol, as one does that has been rolled back.
type legStream struct {
	grpc.ClientStream
	client  *client
	conn    *grpc.ClientConn
	checked bool
}

func (s *legStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if s.checked {
		return err
	}
	if answer, _ := s.Header(); len(answer[header]) > 0 {
		s.checked = true
		return err
	}
	s.client.checking.Delete(s.conn.Target())
	switch status.Code(err) {
	case codes.Unavailable, codes.Canceled, codes.DeadlineExceeded, codes.Unauthenticated, codes.PermissionDenied, codes.ResourceExhausted:
		return err // It came from the connection, or from a guard in front of the check.
	default:
		return s.client.awaitsUpgrade(s.conn)
	}
}

// awaitsUpgrade is retried. The stream's plan came from a puller of the client's protocol, so an upgrade is under way.
func (c *client) awaitsUpgrade(conn *grpc.ClientConn) error {
	return c.tooOld(codes.Unavailable, conn, nil, "the stream waits")
}

func (c *client) tooOld(code codes.Code, conn *grpc.ClientConn, answer metadata.MD, outcome string) error {
	return tooOldError{code, fmt.Sprintf("puller %s speaks protocol %d and this client speaks %d, so %s: upgrade the pullers first",
		conn.Target(), numberIn(answer[header]), c.own, outcome)}
}
