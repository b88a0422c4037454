package memory

import (
	"context"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// legs sends each leg as many bytes as its min_page_ts says, and then keeps it open.
type legs struct {
	pullerv1.UnimplementedPullerServer
}

func (legs) Open(context.Context, *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	return new(pullerv1.Plan), nil
}

func (legs) Probe(context.Context, *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	return new(pullerv1.ProbeResponse), nil
}

func (legs) Read(stream pullerv1.Puller_ReadServer) error {
	request, err := stream.Recv()
	if err == nil {
		err = stream.Send(&pullerv1.ReadResponse{Changes: noise(request.MinPageTs)})
	}
	if err == nil {
		_, err = stream.Recv()
	}
	return err
}

func readLeg(ctx context.Context, client pullerv1.PullerClient) error {
	stream, err := client.Read(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(new(pullerv1.ReadRequest)) // Recv has the reason for any failure
	_, err = stream.Recv()
	return err
}

func TestLegsAreRationedLikeOtherStreams(t *testing.T) {
	_, dial := startPort(t, 1<<20)
	client := pullerv1.NewPullerClient(dial())
	wantFull := func(want bool) {
		if answer, err := client.Probe(t.Context(), new(pullerv1.Leg)); err != nil || answer.Full != want {
			t.Fatalf("a probe got %v, %v", answer, err)
		}
	}
	for range assuredStreams {
		wantFull(false)
		if err := readLeg(t.Context(), client); err != nil {
			t.Fatal(err)
		}
	}
	wantFull(true)
	if err := readLeg(t.Context(), client); status.Code(err) != codes.Unavailable {
		t.Errorf("one leg more got: %v", err)
	}
	if _, err := client.Open(t.Context(), new(fairfeedv1.SubscribeRequest)); status.Code(err) != codes.Unavailable {
		t.Errorf("one consumer more got: %v", err)
	}
}

func TestStreamsThatWaitTakeNoAssuredPlace(t *testing.T) {
	guard, dial := startPort(t, 1<<20)
	client := pullerv1.NewPullerClient(dial())
	served, leave := context.WithCancel(t.Context())
	defer leave()
	for range assuredStreams {
		if err := readLeg(served, client); err != nil {
			t.Fatal(err)
		}
	}
	guard.mu.Lock()
	line := &guard.callers[""].streams
	guard.mu.Unlock()
	line.first <- struct{}{} // as if one were waiting for a collection
	var gaveUp atomic.Int64
	for range assuredStreams {
		go func() {
			if readLeg(t.Context(), client) != nil {
				gaveUp.Add(1)
			}
		}()
	}
	awaitStreams := func(count int64) {
		for line.count.Load()+gaveUp.Load() != count {
			time.Sleep(time.Millisecond)
		}
	}
	awaitStreams(2 * assuredStreams)
	leave()
	awaitStreams(assuredStreams)
	if err := readLeg(t.Context(), client); err != nil {
		t.Errorf("with no stream being served, a leg got: %v", err)
	}
}

func TestATokenWithFewStreamsIsLetInAfterOneWithManyIsRefused(t *testing.T) {
	guard, dial := startPort(t, 4*heapBytes)
	client := pullerv1.NewPullerClient(dial())
	greedy, modest := metadata.AppendToOutgoingContext(t.Context(), "authorization", "a"), metadata.AppendToOutgoingContext(t.Context(), "authorization", "b")
	if err := readLeg(greedy, client); err != nil {
		t.Fatal(err)
	}
	guard.mu.Lock()
	guard.streams.served.Add(10_000)
	guard.callers["a"].streams.count.Add(10_000)
	guard.callers["a"].calls.Add(10_000)
	guard.mu.Unlock()
	// Twice, since a pool keeps what earlier tests have left through one collection.
	runtime.GC()
	runtime.GC()
	guard.heap.fullness()
	ballast := make([]byte, guard.heap.unused()-guard.transitBytes*3/2)
	defer runtime.KeepAlive(ballast)
	runtime.GC()
	guard.heap.fullness()

	if err := readLeg(greedy, client); status.Code(err) != codes.Unavailable {
		t.Errorf("the token with many got: %v", err)
	}
	if err := readLeg(modest, client); err != nil {
		t.Errorf("the token with none got: %v", err)
	}
}

func TestUnusedConnectionsMakeWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := New(Config{HeapBytes: heapBytes, Logger: slog.New(slog.DiscardHandler)})
		connect := func() *conn {
			pipe, _ := net.Pipe()
			return guard.enrol(pipe)
		}
		busy := connect()
		guard.enter("", busy)
		for connect() != nil {
		}
		time.Sleep(2 * maxPatience)
		guard.closeUnused()
		if connect() == nil || busy.open.Err() != nil {
			t.Errorf("there are %d connections, and the one with a call has: %v", len(guard.conns), busy.open.Err())
		}
	})
}
