package memory

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

const (
	heapBytes    = 192 << 20
	messageBytes = 2 << 20
	messages     = 8
)

// service sends each stream large messages, and accepts any create.
type service struct {
	fairfeedv1.UnimplementedFairfeedServer
}

var large = &fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Heartbeat{
	Heartbeat: &fairfeedv1.Heartbeat{WaitingFor: strings.Repeat("x", messageBytes)},
}}

func (service) Subscribe(request *fairfeedv1.SubscribeRequest, stream fairfeedv1.Fairfeed_SubscribeServer) (err error) {
	for i := 0; i < messages && err == nil; i++ {
		if err = stream.Send(large); request.Name == "reset" {
			Reset(stream.Context(), errCrowded)
		}
	}
	return err
}

func (service) CreateSubscription(context.Context, *fairfeedv1.CreateSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	return new(fairfeedv1.Subscription), nil
}

func (service) DescribeSubscription(context.Context, *fairfeedv1.DescribeSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	return new(fairfeedv1.Subscription), nil
}

// start returns a guard, and a way to open connections to the server behind it.
func start(t *testing.T, heapBytes int64) (*Guard, func() fairfeedv1.FairfeedClient) {
	guard, dial := startPort(t, heapBytes)
	return guard, func() fairfeedv1.FairfeedClient { return fairfeedv1.NewFairfeedClient(dial()) }
}

func startPort(t *testing.T, heapBytes int64) (*Guard, func(...grpc.DialOption) *grpc.ClientConn) {
	guard := New(Config{HeapBytes: heapBytes, Logger: slog.New(slog.DiscardHandler), Caller: strings.TrimSpace, Copies: func(request any) Size {
		if describe, ok := request.(*fairfeedv1.DescribeSubscriptionRequest); ok && describe.Name == "vast" {
			return Size{Elements: 2_000_000}
		}
		return Size{}
	}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(guard.ServerOptions()...)
	fairfeedv1.RegisterFairfeedServer(guard.Registrar(server), service{})
	pullerv1.RegisterPullerServer(guard.Registrar(server), legs{})
	go func() { _ = server.Serve(guard.Listener(listener)) }()
	go guard.Run(t.Context())
	t.Cleanup(server.Stop)
	return guard, func(options ...grpc.DialOption) *grpc.ClientConn {
		options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithInitialWindowSize(64<<10))
		conn, err := grpc.NewClient(listener.Addr().String(), options...)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
}

func readAll(stream fairfeedv1.Fairfeed_SubscribeClient, err error) error {
	for err == nil {
		_, err = stream.Recv()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Together the stalled readers want four times the room, and they answer pings, so nothing else would end them.
func TestStalledReadersMakeWayAndLeakNothing(t *testing.T) {
	guard, dial := start(t, heapBytes)
	var stalled []fairfeedv1.Fairfeed_SubscribeClient
	for range 2 * guard.others.limit.Load() / messageBytes {
		stream, err := dial().Subscribe(t.Context(), new(fairfeedv1.SubscribeRequest))
		if err != nil {
			t.Fatal(err)
		}
		stalled = append(stalled, stream)
	}
	for _, stream := range stalled {
		_, _ = stream.Header() // It has been sent something, or turned away.
	}
	for client := dial(); ; {
		err := readAll(client.Subscribe(t.Context(), new(fairfeedv1.SubscribeRequest)))
		if err == nil {
			break
		}
		if status.Code(err) != codes.Unavailable {
			t.Fatal(err)
		}
	}
	ended := 0
	for _, stream := range stalled {
		if err := readAll(stream, nil); status.Code(err) == codes.Unavailable {
			ended++
		} else if err != nil {
			t.Errorf("a stalled reader was told: %v", err)
		}
	}
	if ended < len(stalled)/2 {
		t.Errorf("only %d of %d stalled readers were ended", ended, len(stalled))
	}
	guard.others.awaitEmpty()
}

func TestAStalledReaderIsLeftAloneWhileThereIsRoom(t *testing.T) {
	guard, dial := start(t, heapBytes)
	stalled, err := dial().Subscribe(t.Context(), new(fairfeedv1.SubscribeRequest))
	if err := readAll(dial().Subscribe(t.Context(), new(fairfeedv1.SubscribeRequest))); err != nil {
		t.Fatal(err)
	}
	if guard.others.wanted() > 0 {
		t.Error("memory is short with one reader")
	}
	if err := readAll(stalled, err); err != nil {
		t.Fatal(err)
	}
}

func TestAResetReachesAReaderAheadOfWhatItHasNotRead(t *testing.T) {
	guard, dial := startPort(t, heapBytes)
	conn := dial()
	stream, err := fairfeedv1.NewFairfeedClient(conn).Subscribe(t.Context(), &fairfeedv1.SubscribeRequest{Name: "reset"})
	if err == nil {
		conn.WaitForStateChange(t.Context(), connectivity.Ready) // A read that began sooner could take the whole message.
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.Unavailable {
		t.Errorf("its first read brought %v", err)
	}
	guard.others.awaitEmpty()
}

func TestCallsAreWeighedBeforeTheyAreDecodedOrAnswered(t *testing.T) {
	_, dial := start(t, heapBytes)
	client := dial()
	create := func(ranges int) error {
		spec := new(fairfeedv1.SubscriptionSpec)
		spec.ProtoReflect().SetUnknown([]byte(strings.Repeat("\x12\x00", ranges))) // empty ranges
		_, err := client.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec})
		return err
	}
	_, vast := client.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "vast"})
	for _, err := range []error{create(1_000_000), vast} {
		if status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "--memory-limit") {
			t.Errorf("got %v", err)
		}
	}
	// Each takes a quarter of the heap, so these pass only if what they were promised comes back.
	for range 8 {
		if err := create(100_000); err != nil {
			t.Fatal(err)
		}
	}
}

// The puller's own work may fill a small heap, and turning its few callers away would cure nothing.
func TestAFullHeapStillServesAFewCallers(t *testing.T) {
	guard, dial := start(t, 1<<20)
	client := dial()
	if err := readAll(client.Subscribe(t.Context(), new(fairfeedv1.SubscribeRequest))); err != nil {
		t.Error(err)
	}
	spec := &fairfeedv1.SubscriptionSpec{Prefixes: make([][]byte, 1000)}
	if _, err := client.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec}); err != nil {
		t.Error(err)
	}
	if _, short := guard.patience(); short {
		t.Error("slow readers would be closed")
	}
}

func TestCountElements(t *testing.T) {
	spec := &fairfeedv1.SubscriptionSpec{Name: "not a list", Ranges: []*fairfeedv1.KeyRange{{}, {Start: []byte("a")}}, Prefixes: [][]byte{{}}}
	export := &fairfeedv1.Export{Subscriptions: []*fairfeedv1.ExportedSubscription{{Spec: spec}, {Spec: spec}}}
	encoded, err := proto.Marshal(export)
	if err != nil {
		t.Fatal(err)
	}
	for cut, want := range map[int]int64{0: 8, 1: 4} {
		if got := countElements(export.ProtoReflect().Descriptor(), encoded[:len(encoded)-cut]); got != want {
			t.Errorf("less %d bytes, it has %d elements, want %d", cut, got, want)
		}
	}
}
