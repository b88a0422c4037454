package slots_test

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"
	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// puller is a broker behind a real gRPC server.
type puller struct {
	*slots.Broker
	addr     string
	registry *prometheus.Registry
	// network is write-locked to hold up all that the puller reads and writes.
	network sync.RWMutex
	stop    func()
}

type gatedConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gatedConn) pass() {
	c.gate.RLock()
	defer c.gate.RUnlock()
}

func (c gatedConn) Read(p []byte) (int, error) {
	defer c.pass()
	return c.Conn.Read(p)
}

func (c gatedConn) Write(p []byte) (int, error) {
	c.pass()
	return c.Conn.Write(p)
}

type gatedListener struct {
	net.Listener
	gate *sync.RWMutex
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return gatedConn{conn, l.gate}, err
}

func startPuller(t testing.TB, slotsPerNode int, options ...func(*slots.Config)) *puller {
	t.Helper()
	listener := testtool.Listen(t)
	p := &puller{addr: listener.Addr().String(), registry: prometheus.NewRegistry()}
	pool := peers.New(grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return gatedConn{conn, &p.network}, err
	}))
	config := slots.Config{
		Self: p.addr, Cap: slotsPerNode, Dial: pool.Conn,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), Metrics: p.registry,
	}
	for _, set := range options {
		set(&config)
	}
	p.Broker = slots.New(config)
	server := grpc.NewServer()
	p.Register(server)

	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { _ = server.Serve(gatedListener{listener, &p.network}) })
	wg.Go(func() {
		if err := p.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	p.stop = sync.OnceFunc(func() {
		cancel()
		server.Stop()
		wg.Wait()
		pool.Close()
	})
	t.Cleanup(p.stop)
	return p
}

func startCluster(t testing.TB, size, slotsPerNode int, options ...func(*slots.Config)) []*puller {
	t.Helper()
	pullers := make([]*puller, size)
	for i := range pullers {
		pullers[i] = startPuller(t, slotsPerNode, options...)
	}
	announce(pullers, 0)
	return pullers
}

// announce tells the pullers of each other, one at a time.
func announce(pullers []*puller, pause time.Duration) {
	var addrs []string
	for _, p := range pullers {
		addrs = append(addrs, p.addr)
	}
	for _, p := range pullers {
		p.SetMembers(addrs)
		time.Sleep(pause)
	}
}

// cutOff silences the puller's connections without closing them.
func (p *puller) cutOff(t *testing.T) (heal func()) {
	p.network.Lock()
	heal = sync.OnceFunc(p.network.Unlock)
	t.Cleanup(heal)
	return heal
}

// metric returns the sum of a counter or gauge over its labels.
func (p *puller) metric(t *testing.T, name string) (sum float64) {
	t.Helper()
	families, err := p.registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if strings.TrimPrefix(family.GetName(), "fairfeed_") == name {
			for _, m := range family.Metric {
				sum += m.GetGauge().GetValue() + m.GetCounter().GetValue()
			}
			return sum
		}
	}
	t.Fatalf("no metric %s", name)
	return 0
}

// lent returns what the puller, as its home, counts on a node.
func (p *puller) lent(node uint64) (running uint32, queued uint64) {
	_, nodes := p.Stats()
	for _, n := range nodes {
		if n.Id == node {
			return n.ScansRunning, n.TasksQueued
		}
	}
	return 0, 0
}

func (p *puller) awaitLent(t *testing.T, node uint64, running uint32, queued uint64) {
	t.Helper()
	await(t, "the home's counts", func() bool {
		r, q := p.lent(node)
		return r == running && q == queued
	})
}

// nodeHomedAt returns a node whose home is the first of the pullers.
func nodeHomedAt(pullers ...*puller) (node uint64) {
	var addrs []string
	for _, p := range pullers {
		addrs = append(addrs, p.addr)
	}
	for slots.HomeOf(node, addrs) != addrs[0] {
		node++
	}
	return node
}

// probe is a task that holds its slot until the test releases it.
type probe struct {
	*slots.Ticket
	started chan struct{}
}

func (p *puller) probe(task slots.Task) probe {
	started := make(chan struct{})
	task.Start = func(*slots.Ticket) { close(started) }
	return probe{p.Submit(task), started}
}

func (p *puller) page(node uint64) probe {
	return p.probe(slots.Task{Node: node, Class: queue.Page, Due: time.Now().Add(time.Minute)})
}

func (p probe) running() bool {
	select {
	case <-p.started:
		return true
	default:
		return false
	}
}

func (p probe) await(t *testing.T) probe {
	t.Helper()
	await(t, "a task to start", p.running)
	return p
}

func await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
