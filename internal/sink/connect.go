package sink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/merge"
)

const (
	lookupTimeout = 5 * time.Second
	// unservedAfter is how long all of a client's calls fail before that is reported.
	unservedAfter = 5 * time.Second
)

var errPullersReplaced = errors.New("the pullers that it read from do not answer, and others have started")

// Connect returns a new client of the pullers that are running now.
func (h *Host) Connect(ctx context.Context, options ...grpc.DialOption) (*client.Client, error) {
	addresses, err := h.lookUpPullers(ctx)
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{Addrs: addresses, Zone: h.Zone, DialOptions: slices.Concat(options, h.DialOptions)})
}

func (h *Host) lookUpPullers(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	return h.Pullers(ctx)
}

// connect is Connect for an attempt. A client retries the pullers that it knows for ever, and in
// silence. So the part reports that none serves it, and calls end once there are others to try.
func (d *delivery) connect(ctx context.Context, end context.CancelCauseFunc) (*client.Client, error) {
	known, err := d.host.lookUpPullers(ctx)
	if err != nil {
		return nil, err
	}
	return d.host.Connect(ctx, whileUnserved(func(failure error) {
		if ctx.Err() != nil {
			return
		}
		d.retrying(fmt.Errorf("no puller serves it: %s", status.Convert(failure).Message()))
		running, _ := d.host.lookUpPullers(ctx) // After an error, the next call looks again.
		if slices.ContainsFunc(running, func(address string) bool { return !slices.Contains(known, address) }) {
			end(errPullersReplaced)
		}
	})...)
}

// whileUnserved reports the latest failure every unservedAfter, for as long as no call is answered, or no stream of rows is.
func whileUnserved(report func(error)) []grpc.DialOption {
	calls, rows := &outage{report: report}, &outage{report: report}
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(calls.watchCall), grpc.WithChainStreamInterceptor(rows.watchRows)}
}

// outage times a run of failures.
type outage struct {
	report func(error)

	mu    sync.Mutex
	since time.Time
}

func (o *outage) note(err error) error {
	if o.due(err) {
		o.report(err)
	}
	return err
}

func (o *outage) due(err error) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case err == nil || merge.Final(err): // The client hides only what it retries.
		o.since = time.Time{}
	case o.since.IsZero():
		o.since = time.Now()
	case time.Since(o.since) >= unservedAfter:
		o.since = time.Now()
		return true
	}
	return false
}

func (o *outage) watchCall(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, reply, conn, options...)
	if method == pullerv1.Leases_AwaitTurn_FullMethodName && status.Code(err) == codes.DeadlineExceeded {
		return err // Its turn has not come, and another attempt would begin the wait again.
	}
	return o.note(err)
}

func (o *outage) watchRows(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	switch {
	case method != fairfeedv1.Fairfeed_Subscribe_FullMethodName && method != pullerv1.Puller_Read_FullMethodName:
		return stream, err
	case err != nil:
		return nil, o.note(err)
	}
	return watchedStream{stream, o}, nil
}

type watchedStream struct {
	grpc.ClientStream
	outage *outage
}

func (s watchedStream) RecvMsg(message any) error {
	return s.outage.note(s.ClientStream.RecvMsg(message))
}
