package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Each slow transfer below takes 5 s or more, which no fixed limit would allow.
const slowBytes = 500 << 10

// slowConn reads at most 100 KiB a second.
type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 1<<10)])
	time.Sleep(time.Duration(n) * 10 * time.Millisecond / (1 << 10))
	return n, err
}

// awaitRow reads until a row comes, over a slow link.
func (f *fixture) awaitRow(options client.Options) {
	api, err := client.New(client.Config{Addrs: f.addrs, DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return slowConn{conn}, err
		}),
	}})
	if err != nil {
		f.t.Fatal(err)
	}
	defer api.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Minute)
	defer cancel()
	stream, err := api.Subscribe(ctx, "orders", options)
	if err != nil {
		f.t.Fatal(err)
	}
	defer stream.Close()
	for event := (client.Event{}); count(event) == 0; {
		if event, err = stream.Next(ctx); err != nil {
			f.t.Fatal(err)
		}
	}
}

func TestARowThatIsSlowToCrossTheLinkArrives(t *testing.T) {
	for name, options := range map[string]client.Options{"direct": {}, "gateway": {Gateway: true}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.locked(func() { f.value = make([]byte, slowBytes) })
			f.awaitRow(options)
		})
	}
}

func TestAPlanThatIsSlowToCrossTheLinkArrives(t *testing.T) {
	f := newFixture(t, 1)
	f.locked(func() {
		for i := range slowBytes / 200 {
			k := fmt.Sprintf("%0100d", i)
			f.ranges = append(f.ranges, keys.Range{Start: k, End: keys.Next(k)})
		}
	})
	f.awaitRow(client.Options{})
}

func TestAPullerThatIsSlowToAdmitIsWaitedFor(t *testing.T) {
	for name, options := range map[string]client.Options{"direct": {}, "gateway": {Gateway: true}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.locked(func() { f.openDelay = 4500 * time.Millisecond })
			f.awaitRow(options)
		})
	}
}

// freezingConn holds back all that arrives while frozen says so.
type freezingConn struct {
	net.Conn
	frozen func() bool
}

func (c freezingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for c.frozen() {
		time.Sleep(10 * time.Millisecond)
	}
	return n, err
}

func TestAMergedStreamLeavesAFrozenPullerWithoutWaitingForHeartbeats(t *testing.T) {
	f := newFixture(t, 2)
	var frozen atomic.Value
	api, err := client.New(client.Config{Addrs: f.addrs, DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return freezingConn{conn, func() bool { return frozen.Load() == address }}, err
		}),
	}})
	if err != nil {
		t.Fatal(err)
	}
	api.SetGatewaySilence(time.Hour)
	defer api.Close()
	defer frozen.Store("")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	stream, err := api.Subscribe(ctx, "orders", client.Options{Gateway: true})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	f.until(stream, reaches(5))
	f.locked(func() { frozen.Store(f.addrs[slices.Index(f.servers, f.gateway)]) })
	f.until(stream, func(event client.Event) bool { return event.Kind == client.Opened })
}
