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

	"github.com/fairfeed/fairfeed/client"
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
	return client.New(client.Config{Addrs: addresses, DialOptions: slices.Concat(options, h.DialOptions)})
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
	return d.host.Connect(ctx, grpc.WithChainUnaryInterceptor(whileUnserved(func(failure error) {
		if ctx.Err() != nil {
			return
		}
		d.retrying(fmt.Errorf("no puller serves it: %s", status.Convert(failure).Message()))
		running, _ := d.host.lookUpPullers(ctx) // After an error, the next call looks again.
		if slices.ContainsFunc(running, func(address string) bool { return !slices.Contains(known, address) }) {
			end(errPullersReplaced)
		}
	})))
}

// whileUnserved reports the latest failure every unservedAfter, for as long as no call is answered.
func whileUnserved(report func(error)) grpc.UnaryClientInterceptor {
	var mu sync.Mutex
	var failingSince time.Time
	due := func(code codes.Code) bool {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case code != codes.Unavailable && code != codes.DeadlineExceeded && code != codes.Canceled:
			failingSince = time.Time{}
		case failingSince.IsZero():
			failingSince = time.Now()
		case time.Since(failingSince) >= unservedAfter:
			failingSince = time.Now()
			return true
		}
		return false
	}
	return func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, reply, conn, options...)
		if due(status.Code(err)) {
			report(err)
		}
		return err
	}
}
