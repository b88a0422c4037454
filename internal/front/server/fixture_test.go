package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/front/memory"
	"github.com/fairfeed/fairfeed/internal/front/security"
)

// fakePuller answers UNIMPLEMENTED to most calls, which shows that they got past the guard.
type fakePuller struct {
	fairfeedv1.UnimplementedFairfeedServer

	calls       atomic.Int64
	lastRequest atomic.Pointer[proto.Message]
	lastCaller  atomic.Pointer[peer.Peer]
	draining    chan struct{}
	drained     chan struct{}
	fail        chan error
	streamEnded chan struct{}
}

func (p *fakePuller) Register(r grpc.ServiceRegistrar) {
	fairfeedv1.RegisterFairfeedServer(r, p)
	pullerv1.RegisterPullerServer(r, fakeLegs{})
	peerv1.RegisterPeerServer(r, peerv1.UnimplementedPeerServer{})
}

// fakeLegs serves nothing, but receives a leg's request first, as a real puller does. That is when its subscription is checked.
type fakeLegs struct {
	pullerv1.UnimplementedPullerServer
}

func (l fakeLegs) Read(stream pullerv1.Puller_ReadServer) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	return l.UnimplementedPullerServer.Read(stream)
}

func (p *fakePuller) Run(ctx context.Context, fail func(error)) {
	select {
	case <-ctx.Done():
	case err := <-p.fail:
		fail(err)
	}
}

func (p *fakePuller) Drain(context.Context, func()) error {
	close(p.draining)
	<-p.drained
	return nil
}

func (*fakePuller) Ready() error                        { return nil }
func (p *fakePuller) Sense(l net.Listener) net.Listener { return l }
func (p *fakePuller) API() fairfeedv1.FairfeedServer    { return p }

func (*fakePuller) HeapBytes() int64       { return 2 << 30 }
func (*fakePuller) Copies(any) memory.Size { return memory.Size{} }

func (p *fakePuller) record(request proto.Message) {
	p.calls.Add(1)
	p.lastRequest.Store(&request)
}

func (p *fakePuller) CreateSubscription(_ context.Context, r *fairfeedv1.CreateSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	p.record(r)
	return &fairfeedv1.Subscription{StartTs: 1<<60 + 1}, nil
}

func (p *fakePuller) UpdateSubscription(_ context.Context, r *fairfeedv1.UpdateSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	p.record(r)
	return &fairfeedv1.Subscription{}, nil
}

func (p *fakePuller) Ack(_ context.Context, r *fairfeedv1.AckRequest) (*fairfeedv1.AckResponse, error) {
	p.record(r)
	return &fairfeedv1.AckResponse{}, nil
}

// Subscribe sends one change already encoded, as the real puller does, and stays open.
func (p *fakePuller) Subscribe(r *fairfeedv1.SubscribeRequest, stream fairfeedv1.Fairfeed_SubscribeServer) error {
	p.record(r)
	caller, _ := peer.FromContext(stream.Context())
	p.lastCaller.Store(caller)
	if r.GetName() == "missing" {
		return status.Error(codes.NotFound, "no such subscription")
	}
	encoded, err := proto.Marshal(&fairfeedv1.Changes{Changes: []*fairfeedv1.Change{{Key: []byte("k"), CommitTs: 7, Op: fairfeedv1.Change_PUT}}})
	if err != nil {
		return err
	}
	changes := &fairfeedv1.Changes{}
	changes.ProtoReflect().SetUnknown(encoded)
	if err := stream.Send(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Changes{Changes: changes}}); err != nil {
		return err
	}
	<-stream.Context().Done()
	p.streamEnded <- struct{}{}
	return stream.Context().Err()
}

// fixture is a server on a real port.
type fixture struct {
	t      *testing.T
	addr   string
	guard  *security.Guard
	puller *fakePuller
	// clientTLS is nil for plain text.
	clientTLS *tls.Config
	signal    context.CancelFunc
	done      chan struct{}
	err       error
}

func newConfig(t *testing.T, files security.Files) Config {
	t.Helper()
	guard, err := security.Load(files)
	check(t, err)
	return Config{Listen: "127.0.0.1:0", Guard: guard, Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)}
}

func start(t *testing.T, config Config) *fixture {
	t.Helper()
	server, err := Listen(config)
	check(t, err)
	ctx, signal := context.WithCancel(context.Background())
	f := &fixture{t: t, addr: server.Advertise(), guard: config.Guard, signal: signal, done: make(chan struct{}), puller: &fakePuller{
		draining: make(chan struct{}), drained: make(chan struct{}), fail: make(chan error), streamEnded: make(chan struct{}, 100),
	}}
	go func() {
		defer close(f.done)
		f.err = server.Serve(ctx, f.puller)
	}()
	t.Cleanup(func() {
		signal()
		select {
		case f.puller.drained <- struct{}{}:
			<-f.done
		case <-f.done:
		}
	})
	return f
}

func (f *fixture) dial() grpc.ClientConnInterface {
	if f.clientTLS == nil {
		return f.dialWith()
	}
	return f.dialWith(grpc.WithTransportCredentials(credentials.NewTLS(f.clientTLS)))
}

func (f *fixture) dialWith(options ...grpc.DialOption) grpc.ClientConnInterface {
	pool := peers.New(options...)
	f.t.Cleanup(pool.Close)
	return pool.Conn(f.addr)
}

// subscribe returns a stream that has delivered its one change.
func (f *fixture) subscribe(token, name string) fairfeedv1.Fairfeed_SubscribeClient {
	f.t.Helper()
	stream, err := fairfeedv1.NewFairfeedClient(f.dial()).Subscribe(withToken(f.t, token), &fairfeedv1.SubscribeRequest{Name: name})
	check(f.t, err)
	_, err = stream.Recv()
	check(f.t, err)
	return stream
}

// open sends a request such as "GET /path", with headers given as names and values.
func (f *fixture) open(request, body string, headers ...string) (int, io.Reader) {
	f.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	scheme := "http"
	if f.clientTLS != nil {
		scheme = "https"
	}
	r, err := http.NewRequestWithContext(f.t.Context(), method, fmt.Sprintf("%s://%s%s", scheme, f.addr, path), strings.NewReader(body))
	check(f.t, err)
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded") // What curl -d says.
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	r.Host = r.Header.Get("Host")
	// It offers HTTP/2 over TLS, like curl and browsers.
	client := http.Client{Transport: &http.Transport{TLSClientConfig: f.clientTLS.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true}}
	response, err := client.Do(r)
	check(f.t, err)
	f.t.Cleanup(func() { response.Body.Close() })
	return response.StatusCode, response.Body
}

func (f *fixture) fetch(request, body string, headers ...string) (int, string) {
	f.t.Helper()
	code, reader := f.open(request, body, headers...)
	text, err := io.ReadAll(reader)
	check(f.t, err)
	return code, string(text)
}

func withToken(t *testing.T, token string) context.Context {
	if token == "" {
		return t.Context()
	}
	return metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
}

// replaceFile swaps the contents in at once, as an operator should.
func replaceFile(t *testing.T, path, contents string) {
	t.Helper()
	next := filepath.Join(filepath.Dir(path), "next")
	check(t, os.WriteFile(next, []byte(contents), 0o600))
	check(t, os.Rename(next, path))
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened:", what)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantCode(t *testing.T, what string, err error, want codes.Code) {
	t.Helper()
	if status.Code(err) != want {
		t.Errorf("%s: got %v, want %v", what, err, want)
	}
}
