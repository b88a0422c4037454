package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/front/security"
)

func TestOnePortServesEverything(t *testing.T) {
	t.Parallel()
	f := start(t, newConfig(t, security.Files{}))
	for path, want := range map[string]string{
		"/healthz": "ok", "/readyz": "ok", "/": "<title>fairfeed", "/assets/page.css": "body",
		"/metrics": "go_goroutines", "/debug/pprof/goroutine?debug=1": "goroutine profile",
	} {
		if code, body := f.fetch("GET "+path, ""); code != http.StatusOK || !strings.Contains(body, want) {
			t.Errorf("GET %s: %d %.200s", path, code, body)
		}
	}
	reflection, err := grpc_reflection_v1.NewServerReflectionClient(f.dial()).ServerReflectionInfo(t.Context())
	check(t, err)
	check(t, reflection.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}))
	services, err := reflection.Recv()
	check(t, err)
	if !strings.Contains(services.String(), "fairfeed.v1.Fairfeed") {
		t.Errorf("reflection lists %v", services)
	}
}

func TestDrainsBeforeStopping(t *testing.T) {
	t.Parallel()
	f := start(t, newConfig(t, security.Files{}))
	stream := f.subscribe("", "orders")
	_, jsonStream := f.open("GET /v1/subscriptions/orders/events", "")

	f.signal()
	<-f.puller.draining
	if code, body := f.fetch("GET /readyz", ""); code != http.StatusServiceUnavailable || !strings.Contains(body, "draining") {
		t.Errorf("readiness while draining: %d %s", code, body)
	}
	if code, _ := f.fetch("GET /healthz", ""); code != http.StatusOK {
		t.Errorf("health while draining: %d", code)
	}
	f.subscribe("", "still-served")

	f.puller.drained <- struct{}{}
	<-f.done
	check(t, f.err)
	_, err := stream.Recv()
	wantCode(t, "the open stream", err, codes.Unavailable)
	if rest, _ := io.ReadAll(jsonStream); !strings.Contains(string(rest), `{"error":{"code":14,`) {
		t.Errorf("the JSON stream ended with %s", rest)
	}
}

func TestStopsWhenThePullerFails(t *testing.T) {
	t.Parallel()
	f := start(t, newConfig(t, security.Files{}))
	failure := errors.New("another cluster")
	f.puller.fail <- failure
	<-f.done
	if !errors.Is(f.err, failure) {
		t.Errorf("Serve returned %v", f.err)
	}
}

func TestExposure(t *testing.T) {
	t.Parallel()
	files, _ := writeCredentials(t)
	onlyTLS, onlyTokens := security.Files{Cert: files.Cert, Key: files.Key}, security.Files{Access: files.Access}
	for _, c := range []struct {
		ip       string
		files    security.Files
		insecure bool
		want     string
	}{
		{ip: "127.0.0.1"},
		{ip: "::1"},
		{ip: "", want: "--insecure"},
		{ip: "0.0.0.0", want: "--insecure"},
		{ip: "192.0.2.1", files: onlyTLS, want: "needs tokens"},
		{ip: "192.0.2.1", files: onlyTokens, want: "needs TLS"},
		{ip: "192.0.2.1", files: files},
		{ip: "192.0.2.1", insecure: true},
	} {
		config := newConfig(t, c.files)
		config.Insecure = c.insecure
		if err := checkExposure(&net.TCPAddr{IP: net.ParseIP(c.ip)}, config); (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestListenNamesTheMistake(t *testing.T) {
	t.Parallel()
	taken := start(t, newConfig(t, security.Files{})).addr
	for _, c := range []struct{ listen, advertise, want string }{
		{":0", "", "--insecure"},
		{"7480", "", "HOST:PORT"},
		{taken, "", "another address"},
		{"127.0.0.1:0", "feed1", "--advertise-addr"},
		{"127.0.0.1:0", "0.0.0.0:7480", "--advertise-addr"},
	} {
		config := newConfig(t, security.Files{})
		config.Listen, config.Advertise = c.listen, c.advertise
		if _, err := Listen(config); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestRequestSizeLimit(t *testing.T) {
	t.Parallel()
	client := fairfeedv1.NewFairfeedClient(start(t, newConfig(t, security.Files{})).dial())
	spec := &fairfeedv1.SubscriptionSpec{Name: "many"}
	for i := range 1_000_000 {
		spec.Ranges = append(spec.Ranges, &fairfeedv1.KeyRange{Start: fmt.Appendf(nil, "%024d", 2*i), End: fmt.Appendf(nil, "%024d", 2*i+1)})
	}
	_, err := client.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec})
	check(t, err)
	_, err = client.Ack(t.Context(), &fairfeedv1.AckRequest{Position: make([]byte, 64<<20)})
	wantCode(t, "a request over the limit", err, codes.ResourceExhausted)
}

func TestHalfOpenConnectionIsDropped(t *testing.T) {
	t.Parallel()
	f := start(t, newConfig(t, security.Files{}))
	var frozen sync.RWMutex
	stream, err := fairfeedv1.NewFairfeedClient(f.dialWith(freezableDialer(&frozen))).Subscribe(t.Context(), &fairfeedv1.SubscribeRequest{})
	check(t, err)
	_, err = stream.Recv()
	check(t, err)
	frozen.Lock()
	defer frozen.Unlock()
	eventually(t, "the stream's end", func() bool { return len(f.puller.streamEnded) > 0 })
}

// freezableDialer's connections stay open but say nothing while frozen is locked.
func freezableDialer(frozen *sync.RWMutex) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return freezableConn{conn, frozen}, err
	})
}

type freezableConn struct {
	net.Conn
	frozen *sync.RWMutex
}

func (c freezableConn) Write(p []byte) (int, error) {
	c.frozen.RLock()
	defer c.frozen.RUnlock()
	return c.Conn.Write(p)
}

func (c freezableConn) Close() error {
	c.frozen.RLock()
	defer c.frozen.RUnlock()
	return c.Conn.Close()
}
