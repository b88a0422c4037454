// Package memory keeps what callers can make a puller allocate within its limit.
//
// Messages that a connection has yet to take share a fixed budget, and requests that are arriving another. Streams, and the
// work on a request, which can be many times its size, are let in only while the heap has room for them. When memory runs
// short, the connections that hold some and make no progress, or whose streams do, are closed. See journal/memory-limit.md.
package memory

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	// One part in transitDivisor of the heap is for bytes in transit.
	transitDivisor, minTransitBytes = 6, 16 << 20
	// However full the heap is, assuredStreams are served, and requests that need assuredBytes
	// together. Turning those away would stop the puller's work, and free next to nothing.
	assuredStreams, assuredBytes = 256, 8 << 20
	// connectionBytes is what an idle connection takes, in buffers and stacks.
	connectionBytes = 48 << 10
	// Stalled connections are closed once the heap is fuller than this.
	crowdedShare = 0.8
	// A connection may stall for maxPatience when memory first runs short, and for less as it gets shorter.
	minPatience, maxPatience = 100 * time.Millisecond, time.Second
	reviewInterval           = 25 * time.Millisecond
)

// Size describes a message, or what a call copies to make one.
type Size struct {
	// Elements counts the entries of its lists, such as key ranges.
	Elements, Bytes int64
}

// Config sizes a Guard.
type Config struct {
	// HeapBytes is the runtime's memory limit.
	HeapBytes int64
	// Copies returns how much of the puller's own data a request will be answered with.
	Copies func(request any) Size
	// Caller, if set, names the token in an Authorization header.
	Caller  func(authorization string) string
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Guard rations the memory behind one port.
type Guard struct {
	config Config
	heap   *heap

	transit      *transit
	transitBytes int64
	// wanted is the bytes that wait for the transit budget.
	wanted atomic.Int64
	room   workroom
	// slowShare comes before the transit budget, for the large messages of slow connections.
	slowShare   *semaphore.Weighted
	reserve     reserve
	promptWaits promptWaits
	// uploads is for requests that are arriving.
	uploads         *budget.Bytes
	uploadsWaiting  atomic.Int64
	streams, leases atomic.Int64

	refusals *prometheus.CounterVec

	mu      sync.Mutex
	conns   map[uint64]*conn
	callers map[string]*caller
	evicted map[seat]eviction
	lastID  uint64
}

// The reasons in the metric of refusals.
const (
	refusedConnection = "connection"
	refusedRequest    = "request"
	endedStream       = "message"
	closedStalled     = "stalled"
)

// New returns a guard, which closes nothing until Run.
func New(config Config) *Guard {
	transitBytes := max(config.HeapBytes/transitDivisor, minTransitBytes)
	g := &Guard{
		config: config, heap: newHeap(config.HeapBytes), conns: map[uint64]*conn{}, callers: map[string]*caller{},
		transit: newTransit(transitBytes), transitBytes: transitBytes, uploads: budget.New(transitBytes),
		refusals: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "fairfeed_memory_refusals_total", Help: "Connections, requests and messages refused, and stalled connections closed, for want of memory.",
		}, []string{"reason"}),
	}
	g.evicted, g.slowShare = make(map[seat]eviction), semaphore.NewWeighted(transitBytes/2)
	g.room.holders = make(map[*call]int64)
	g.room.slowTurnAt.set()
	g.resizeRoom()
	for _, reason := range []string{refusedConnection, refusedRequest, endedStream, closedStalled} {
		g.refusals.WithLabelValues(reason)
	}
	return g
}

// MaxRequestBytes returns the size of the largest request that can be received.
func (g *Guard) MaxRequestBytes() int64 { return g.transitBytes * 7 / 8 }

// Run closes stalled connections whenever memory is short, until ctx ends.
func (g *Guard) Run(ctx context.Context) {
	for reviews := 1; wait.Sleep(ctx, reviewInterval); reviews++ {
		if reviews%int(maxPatience/reviewInterval) == 0 {
			g.closeUnused()
			g.forgetEvictions()
		}
		if patience, short := g.patience(); short {
			g.closeStalled(patience)
			g.closeStalledStreams()
			g.endStalledHolders()
		}
		g.resizeRoom()
	}
}

// patience returns how long a connection may stall, if memory is short. It falls with the
// shortage, so that many stalled readers keep others waiting hardly longer than a few.
func (g *Guard) patience() (_ time.Duration, short bool) {
	share := float64(g.transitBytes) / float64(g.transitBytes+g.wanted.Load()+g.room.asked.Load())
	fullness := g.heap.fullness()
	if g.streams.Load() > assuredStreams {
		share = min(share, (1-fullness)/(1-crowdedShare))
	}
	return max(time.Duration(share*float64(maxPatience)), minPatience), share < 1
}

func (g *Guard) closeStalled(patience time.Duration) {
	var stalled []*conn
	g.mu.Lock()
	for _, c := range g.conns {
		if c.overdue(patience) {
			stalled = append(stalled, c)
		}
	}
	g.mu.Unlock()
	for _, c := range stalled {
		g.evict(c, "closed a connection that had stopped reading or sending, to stay within --memory-limit")
	}
}

// closeStalledStreams takes the budget back from streams that have stalled beside others that move, as those of relays and gateways do.
// gRPC cannot drop one stream's queue, so the others must reconnect. It therefore closes only as many connections as the waiting sends need.
func (g *Guard) closeStalledStreams() {
	wanted := g.wanted.Load()
	if wanted == 0 {
		return
	}
	stalled, excess := make(map[*conn]int64), -min(g.transitBytes/2, max(g.transitBytes-wanted, 0))
	g.mu.Lock()
	for _, c := range g.conns {
		if bytes := c.heldByStalledStreams(); bytes > 0 {
			stalled[c], excess = bytes, excess+bytes
		}
	}
	g.mu.Unlock()
	for _, c := range slices.SortedFunc(maps.Keys(stalled), func(a, b *conn) int { return cmp.Compare(stalled[b], stalled[a]) }) {
		if excess <= 0 {
			return
		}
		excess -= stalled[c]
		g.evict(c, "closed a connection on which some streams had stopped being read, to stay within --memory-limit")
	}
}

func (g *Guard) evict(c *conn, why string) {
	g.refusals.WithLabelValues(closedStalled).Inc()
	g.config.Logger.Warn(why, "remote", c.RemoteAddr().String())
	g.noteEviction(c)
	c.endStreams(errCrowded)
	_ = c.Close() // It is of no further use either way.
}
