package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type fixture struct {
	*fakeCluster
	t      *testing.T
	client *client.Client
	// last is the timestamp of the last change, and watermark the highest.
	last, watermark uint64
}

// newFixture starts two pullers, and tells the client of the first seeds.
func newFixture(t *testing.T, seeds int) *fixture {
	t.Parallel()
	f := &fixture{fakeCluster: startCluster(testtool.Listen(t), testtool.Listen(t)), t: t}
	t.Cleanup(f.stop)
	var err error
	if f.client, err = client.New(client.Config{Addrs: f.addrs[:seeds], Token: "secret"}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.client.Close() })
	return f
}

func (f *fixture) subscribe(options client.Options) *client.Stream {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel() // the stream outlives it
	stream, err := f.client.Subscribe(ctx, "orders", options)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(stream.Close)
	return stream
}

// until checks the events up to the first that done accepts. Only a new Opened event may repeat a change.
func (f *fixture) until(stream *client.Stream, done func(client.Event) bool) client.Event {
	f.t.Helper()
	for {
		event, err := stream.Next(f.t.Context())
		if err != nil {
			f.t.Fatal(err)
		}
		for c := range event.Changes() {
			f.last++
			if c.CommitTS != f.last || string(c.Value) != "paid" {
				f.t.Fatalf("got %+v, want the change at %d", c, f.last)
			}
		}
		switch event.Kind {
		case client.Opened:
			f.last = event.TS
			if event.TS != max(f.watermark, 1) {
				f.t.Fatalf("it opened at %d, after watermark %d", event.TS, f.watermark)
			}
		case client.Checkpoint:
			if event.Watermark < f.watermark || event.Watermark > f.last {
				f.t.Fatalf("watermark %d follows watermark %d and the change at %d", event.Watermark, f.watermark, f.last)
			}
			f.watermark = event.Watermark
		}
		if done(event) {
			return event
		}
	}
}

func reaches(ts uint64) func(client.Event) bool {
	return func(event client.Event) bool { return event.Watermark >= ts }
}

func drain(ctx context.Context, stream *client.Stream) error {
	for {
		if _, err := stream.Next(ctx); err != nil {
			return err
		}
	}
}

// eventually waits for done until the test's own deadline.
func (f *fixture) eventually(done func() bool) {
	for met := false; !met; time.Sleep(5 * time.Millisecond) {
		f.locked(func() { met = done() })
	}
}

func TestNewNeedsAnAddress(t *testing.T) {
	for _, addrs := range [][]string{nil, {""}} {
		if _, err := client.New(client.Config{Addrs: addrs}); err == nil {
			t.Errorf("%q was accepted", addrs)
		}
	}
}

// A frozen process takes connections and says nothing. Without a time limit, a call to one would never end.
func TestACallSkipsFrozenPullers(t *testing.T) {
	f := newFixture(t, 1)
	frozen := []string{testtool.Listen(t).Addr().String(), testtool.Listen(t).Addr().String()}
	patient := grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: time.Hour})
	c, err := client.New(client.Config{Addrs: append(frozen, f.addrs[0]), DialOptions: []grpc.DialOption{patient}})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = c.Close() }()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := c.Ack(ctx, new(fairfeedv1.AckRequest)); err != nil {
		t.Fatal(err)
	}
}

func TestSubscribeSkipsADeadPullerAndReturnsARefusal(t *testing.T) {
	f := newFixture(t, 2)
	f.servers[0].Stop()
	if _, err := f.client.Subscribe(t.Context(), "other", client.Options{}); status.Code(err) != codes.NotFound {
		t.Errorf("Subscribe: %v", err)
	}
	f.locked(func() {
		if !slices.Equal(f.tokens, []string{"Bearer secret"}) {
			t.Errorf("the call carried %q", f.tokens)
		}
	})
}

func TestSubscribeGivesUpWithItsContext(t *testing.T) {
	f := newFixture(t, 2)
	f.stop()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := f.client.Subscribe(ctx, "orders", client.Options{}); err == nil || ctx.Err() == nil {
		t.Errorf("Subscribe returned %v, with its context at %v", err, ctx.Err())
	}
}

func TestStreamAndAcksOutliveTheOnlySeed(t *testing.T) {
	f := newFixture(t, 1)
	stream := f.subscribe(client.Options{})
	f.until(stream, reaches(5))
	f.servers[0].Stop()
	checkpoint := f.until(stream, reaches(300))
	stream.Ack(checkpoint.Position)
	if err := stream.Flush(t.Context()); err != nil || !slices.Equal(f.acks(), []string{string(checkpoint.Position)}) {
		t.Errorf("Flush returned %v, with %q acknowledged", err, f.acks())
	}

	stream.Close()
	f.until(f.subscribe(client.Options{Position: checkpoint.Position}), reaches(310))
}

func TestGatewayStreamResumesAsTheSameConsumer(t *testing.T) {
	f := newFixture(t, 2)
	stream := f.subscribe(client.Options{Gateway: true})
	f.until(stream, reaches(5))
	var stop func()
	f.locked(func() { stop = f.gateway.Stop })
	stop()
	f.until(stream, func(event client.Event) bool { return event.Kind == client.Opened })
	f.locked(func() {
		if len(f.subscribes[0].Position) == 0 {
			t.Error("its first request has no position, and would be served after a seek")
		}
		if again := f.subscribes[len(f.subscribes)-1]; again.Session != session || again.LastWatermark != f.watermark {
			t.Errorf("after watermark %d, it asked for %v", f.watermark, again)
		}
	})
	f.until(stream, reaches(f.watermark+5))
}

func TestOnlyTheLatestAckIsSentAndItIsRetried(t *testing.T) {
	f := newFixture(t, 1)
	busy := status.Error(codes.Unavailable, "etcd has no leader")
	f.ackErrors = []error{busy, busy, busy}
	stream := f.subscribe(client.Options{})
	stream.Ack([]byte("first"))
	stream.Ack([]byte("second"))
	for range 2 {
		if err := stream.Flush(t.Context()); err != nil || !slices.Equal(f.acks(), []string{"second"}) {
			t.Fatalf("Flush returned %v, with %q acknowledged", err, f.acks())
		}
	}
	stream.Ack([]byte("unflushed"))
	f.eventually(func() bool { return slices.Contains(f.acked, "unflushed") })
}

func TestStreamsThatWaitForATurnAcknowledgeTheirLatestPosition(t *testing.T) {
	f := newFixture(t, 1)
	f.stored = make(chan struct{})
	streams := make([]*client.Stream, 50)
	for i := range streams {
		streams[i] = f.subscribe(client.Options{})
		streams[i].Ack([]byte("early"))
	}
	f.eventually(func() bool { return f.ackCalls >= client.AcksAtOnce })
	for i, stream := range streams {
		stream.Ack(fmt.Append(nil, "late ", i))
	}
	close(f.stored)
	early := func() int {
		return len(slices.DeleteFunc(slices.Clone(f.acked), func(p string) bool { return p != "early" }))
	}
	f.eventually(func() bool { return len(f.acked)-early() >= len(streams) })
	f.locked(func() {
		if early() > client.AcksAtOnce {
			t.Errorf("%d early positions were on their way at once", early())
		}
	})
}

func TestFlushEndsWithItsContextBehindAnAckThatIsStuck(t *testing.T) {
	f := newFixture(t, 1)
	f.stored = make(chan struct{})
	stream := f.subscribe(client.Options{})
	f.client.WaitLongForAcks()
	stream.Ack([]byte("position"))
	f.eventually(func() bool { return f.ackCalls > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	flushed := make(chan error, 1)
	go func() { flushed <- stream.Flush(ctx) }()
	select {
	case err := <-flushed:
		if status.Code(err) != codes.DeadlineExceeded {
			t.Errorf("Flush returned %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("Flush has outlasted its context")
	}
	close(f.stored)
	if err := stream.Flush(t.Context()); err != nil || !slices.Equal(f.acks(), []string{"position"}) {
		t.Errorf("once the cluster answered, Flush returned %v, with %q acknowledged", err, f.acks())
	}
}

func TestRefusedAckEndsTheStream(t *testing.T) {
	f := newFixture(t, 1)
	fenced := status.Error(codes.Aborted, "another consumer has taken over")
	f.ackErrors = []error{fenced, fenced}
	stream := f.subscribe(client.Options{})
	stream.Ack([]byte("position"))
	if next, flush := drain(t.Context(), stream), stream.Flush(t.Context()); !errors.Is(next, fenced) || !errors.Is(flush, fenced) {
		t.Errorf("Next returned %v, and Flush %v", next, flush)
	}
}

func TestCloseEndsAStreamThatNobodyReads(t *testing.T) {
	for name, options := range map[string]client.Options{"direct": {}, "gateway": {Gateway: true}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			stream := f.subscribe(options)
			cancelled, cancel := context.WithCancel(t.Context())
			cancel()
			if _, err := stream.Next(cancelled); !errors.Is(err, context.Canceled) {
				t.Errorf("Next, cancelled: %v", err)
			}
			f.until(stream, reaches(3))
			time.Sleep(50 * time.Millisecond) // let its buffer fill
			stream.Close()
			if err := drain(t.Context(), stream); status.Code(err) != codes.Canceled {
				t.Errorf("Next, after Close: %v", err)
			}
			f.eventually(func() bool { return f.reading == 0 })
		})
	}
}
