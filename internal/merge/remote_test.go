package merge

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const scheme = "passthrough:///"

// remotePuller serves one puller of a fakeCluster over gRPC. While that hangs, it sends no byte.
type remotePuller struct {
	pullerv1.UnimplementedPullerServer
	*bufconn.Listener
	life    context.Context
	cluster *fakeCluster
	name    string
	pings   atomic.Int32
}

func (p *remotePuller) Read(stream pullerv1.Puller_ReadServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	return p.cluster.Read(stream.Context(), p.name, request, stream.Send)
}

func (p *remotePuller) Probe(ctx context.Context, leg *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	return p.cluster.Probe(ctx, p.name, leg)
}

func (p *remotePuller) GetLayout(ctx context.Context, _ *pullerv1.GetLayoutRequest) (*pullerv1.Layout, error) {
	p.pings.Add(1)
	return p.cluster.Layout(ctx, 0)
}

func (p *remotePuller) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	return hangingConn{conn, p}, err
}

type hangingConn struct {
	net.Conn
	puller *remotePuller
}

func (c hangingConn) Write(data []byte) (int, error) {
	for p, hung := c.puller, true; hung; {
		p.cluster.locked(func() { hung = p.cluster.pullers[p.name].hung })
		hung = hung && wait.Sleep(p.life, 10*time.Millisecond)
	}
	return c.Conn.Write(data)
}

type remoteCluster struct {
	Remote
	fake *fakeCluster
}

func (c remoteCluster) Layout(ctx context.Context, version uint64) (*pullerv1.Layout, error) {
	return c.fake.Layout(ctx, version)
}

// overGRPC streams for a minute from a slice at a and b, and plays steps once the snapshot is over.
func overGRPC(t *testing.T, pause time.Duration, steps func(_ *testing.T, _ *fakeCluster, owner *remotePuller), options ...grpc.DialOption) {
	synctest.Test(t, func(t *testing.T) {
		c, pullers := newFakeCluster(1), map[string]*remotePuller{}
		c.pause = pause
		c.cut(nil, []string{scheme + "a", scheme + "b"})
		for _, name := range []string{"a", "b"} {
			p := &remotePuller{Listener: bufconn.Listen(1 << 20), life: t.Context(), cluster: c, name: name}
			server := grpc.NewServer(protocol.ServerOptions(version.Protocol, nil)...)
			pullerv1.RegisterPullerServer(server, p)
			go func() { _ = server.Serve(p) }()
			t.Cleanup(server.Stop)
			pullers[name] = p
		}
		pool := peers.New(append(options, grpc.WithContextDialer(func(ctx context.Context, name string) (net.Conn, error) {
			return pullers[strings.TrimPrefix(name, scheme)].DialContext(ctx)
		}))...)
		defer pool.Close()
		time.AfterFunc(25*time.Second, func() { steps(t, c, pullers["a"]) })
		c.runAMinute(t, func(_ context.Context, config *Config) { config.Cluster = remoteCluster{Remote{Pool: pool}, c} })
	})
}

func (c *fakeCluster) legsAt(puller string) (legs int) {
	c.locked(func() { legs = c.open[puller] })
	return legs
}

func TestALegLeavesAFrozenPullerWithinASecond(t *testing.T) {
	for _, pause := range []time.Duration{0, 900 * time.Millisecond} {
		for phase := time.Duration(0); phase < time.Second; phase += 130 * time.Millisecond {
			overGRPC(t, pause, func(t *testing.T, c *fakeCluster, _ *remotePuller) {
				time.Sleep(phase)
				c.set("a", condition{hung: true})
				if time.Sleep(650 * time.Millisecond); c.legsAt("b") != 1 {
					t.Errorf("with %v between messages and a freeze at %v, the leg has not moved", pause, phase)
				}
			})
		}
	}
}

func TestALegLeavesAPullerAsSoonAsThatSaysItHasLostANode(t *testing.T) {
	overGRPC(t, 0, func(t *testing.T, c *fakeCluster, _ *remotePuller) {
		c.set("a", condition{cutOff: true, heldBy: 7})
		if time.Sleep(150 * time.Millisecond); c.legsAt("b") != 1 {
			t.Error("the leg has not moved")
		}
	})
}

func TestAStutteringPullerIsLeftOnlyAFewTimes(t *testing.T) {
	overGRPC(t, 0, func(t *testing.T, c *fakeCluster, _ *remotePuller) {
		for range 12 {
			c.set("a", condition{hung: true})
			time.Sleep(1200 * time.Millisecond)
			c.set("a", condition{})
			time.Sleep(1500 * time.Millisecond)
		}
		c.locked(func() {
			if c.reads != 4 {
				t.Errorf("it opened %d legs", c.reads)
			}
		})
	})
}

// The pool cannot see such a connection's bytes, only whole messages.
func TestACallersOwnCredentialsDoNotMakeAPullerSeemQuiet(t *testing.T) {
	overGRPC(t, 0, func(t *testing.T, _ *fakeCluster, owner *remotePuller) {
		before := owner.pings.Load()
		time.Sleep(20 * time.Second)
		if pings := owner.pings.Load() - before; pings > 0 {
			t.Errorf("a busy puller got %d pings", pings)
		}
	}, grpc.WithTransportCredentials(insecure.NewCredentials()))
}

func TestOnlyAQuietPullerIsPingedAndNoMoreThanItAsks(t *testing.T) {
	for _, test := range []struct {
		pause, rest time.Duration
		most        int32
	}{{0, 0, 0}, {900 * time.Millisecond, time.Second, 5}} {
		overGRPC(t, test.pause, func(t *testing.T, c *fakeCluster, owner *remotePuller) {
			c.locked(func() { c.probeRest = test.rest })
			time.Sleep(5 * time.Second)
			before := owner.pings.Load()
			if time.Sleep(20 * time.Second); owner.pings.Load()-before > test.most {
				t.Errorf("%+v: %d pings in 20 s", test, owner.pings.Load()-before)
			}
		})
	}
}
