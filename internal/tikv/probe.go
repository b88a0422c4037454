package tikv

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/tikv/unary"
)

// refusalWithin is how soon a call fails if the node is down rather than out of reach.
const refusalWithin = 100 * time.Millisecond

// Probe returns once the node has answered anything, or at once if it refuses connections.
// It shares the connection of pages, and so meets whatever holds them up.
func (s *Store) Probe(ctx context.Context, node uint64) {
	began := time.Now()
	for ctx.Err() == nil {
		conn, err := s.pageConn(ctx, node)
		if err != nil {
			return
		}
		err = conn.Do(ctx, unary.Call{Method: "/tikvpb.Tikv/GetHealthFeedback", Request: s.greeting()})
		// A connection that timed out, or that Disconnect closed, is no sign of life.
		code := status.Code(err)
		if code != codes.Canceled && (code != codes.Unavailable || time.Since(began) < refusalWithin) {
			return
		}
		wait.Sleep(ctx, refusalWithin)
	}
}
