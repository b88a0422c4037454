package client_test

import (
	"context"
	"fmt"
	"net"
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
