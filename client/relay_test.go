package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/pipeline"
)

var errEnough = errors.New("the consumer has what it wanted")

// relayUntilOpened hangs up at the first event.
func relayUntilOpened(ctx context.Context, api *client.Client, request *fairfeedv1.SubscribeRequest) (opened bool) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	_ = api.Relay(ctx, request, budget.New(1<<20), pipeline.Sorting{}, func(*fairfeedv1.SubscribeResponse) error {
		opened = true
		hangUp()
		return errEnough
	})
	return opened
}

func TestARelayLeavesAFrozenPullerThoughItsConsumerHangsUpFirst(t *testing.T) {
	f := newFixture(t, 2)
	f.locked(func() { f.frozen = f.addrs[0] })
	for tries := 1; ; tries++ {
		ctx, hangUp := context.WithCancel(t.Context())
		timer := time.AfterFunc(2*time.Second, hangUp)
		opened := relayUntilOpened(ctx, f.client, &fairfeedv1.SubscribeRequest{Name: "orders", ReplacesSession: new(uint64)})
		timer.Stop()
		if opened {
			return
		} else if tries == 10 {
			t.Fatal("it still asks the frozen puller")
		}
	}
}

func TestClientsOfOtherTokensKnowThePullersThatOneHasFound(t *testing.T) {
	f := newFixture(t, 1)
	first, second := f.client.With(grpc.WithUserAgent("first")), f.client.With(grpc.WithUserAgent("second"))
	defer second.Close()
	if err := errors.Join(first.FindPullers(t.Context()), first.Close()); err != nil {
		t.Fatal(err)
	}
	f.servers[0].Stop()
	if !relayUntilOpened(t.Context(), second, &fairfeedv1.SubscribeRequest{Name: "orders"}) {
		t.Error("it knows only the puller that it was given")
	}
}

func TestARelayedConsumerKeepsItsLeaseForItsBuffersWhateverEndedItsStream(t *testing.T) {
	f := newFixture(t, 1)
	f.locked(func() { f.readErr = status.Error(codes.NotFound, "deleted") })
	err := f.client.Relay(t.Context(), &fairfeedv1.SubscribeRequest{Name: "orders"}, budget.New(1<<20), pipeline.Sorting{}, func(*fairfeedv1.SubscribeResponse) error {
		f.eventually(func() bool { return f.leases == 1 })
		return nil
	})
	ended := time.Now()
	f.eventually(func() bool { return f.leases == 0 })
	if kept := time.Since(ended); status.Code(err) != codes.NotFound || kept < time.Second {
		t.Errorf("the stream ended with %v, and its lease %s later", err, kept)
	}
}

func TestARelayedConsumerKeepsItsLeaseWhenItsOwnServerEndsTheCall(t *testing.T) {
	f := newFixture(t, 1)
	ctx, end := context.WithCancelCause(t.Context())
	var ended time.Time
	_ = f.client.Relay(ctx, &fairfeedv1.SubscribeRequest{Name: "orders"}, budget.New(1<<20), pipeline.Sorting{}, func(*fairfeedv1.SubscribeResponse) error {
		f.eventually(func() bool { return f.leases == 1 })
		ended = time.Now()
		end(status.Error(codes.Unavailable, "stopping"))
		return ctx.Err()
	})
	f.eventually(func() bool { return f.leases == 0 })
	if kept := time.Since(ended); kept < time.Second {
		t.Errorf("its lease ended %s after its stream", kept)
	}
}
