package memory

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

func TestASlowReaderThatComesBackIsGivenTimeForALargeRow(t *testing.T) {
	t.Parallel()
	guard, dial := start(t, heapBytes)
	guard.wanted.Add(1) // Memory is always short.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		stream, err := dial().Subscribe(ctx, &fairfeedv1.SubscribeRequest{Name: "slow"})
		if err == nil {
			_, err = stream.Recv()
			wait.Sleep(ctx, maxPatience*3/2)
		}
		if err = readAll(stream, err); err == nil {
			return
		} else if status.Code(err) != codes.Unavailable {
			t.Fatalf("it never got past its pause: %v", err)
		}
	}
}
