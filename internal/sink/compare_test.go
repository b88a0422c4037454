package sink

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
)

type silentRunner struct{ peerv1.SinksClient }

func (silentRunner) CompareCopy(ctx context.Context, _ *peerv1.CompareCopyRequest, _ ...grpc.CallOption) (peerv1.Sinks_CompareCopyClient, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestASilentRunnerIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := compareAt(t.Context(), silentRunner{}, nil, nil); !errors.Is(err, errSilent) {
			t.Fatalf("got %v", err)
		}
	})
}
