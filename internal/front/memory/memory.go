// Package memory keeps what callers can make a puller allocate within its limit.
//
// Large messages share two rooms: one for legs, and one for all other calls. Requests that are arriving have a budget too. Streams,
// and the work on a request, which can be many times its size, are let in only while the heap has space for them.
// When memory runs short, the calls that hold some and make no progress are ended. See journal/memory-limit.md and journal/frames.md.
package memory

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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

	// transitBytes is the least size of a room.
	transitBytes int64
	// A leg may wait for room at the puller that reads it. If they shared one, two pullers' legs could wait for each other.
	legs, others *room
	// uploads is for requests that are arriving.
	uploads         *budget.Bytes
	uploadsWaiting  atomic.Int64
	streams, leases population

	refusals *prometheus.CounterVec

	mu      sync.Mutex
	conns   map[uint64]*conn
	callers map[string]*caller
	ended   map[seat]ending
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
		ended: map[seat]ending{}, transitBytes: transitBytes, uploads: budget.New(transitBytes),
		refusals: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "fairfeed_memory_refusals_total", Help: "Connections, requests and messages refused, and stalled connections closed, for want of memory.",
		}, []string{"reason"}),
	}
	g.legs, g.others = newRoom(g.heap), newRoom(g.heap)
	g.reviewRooms()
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
			g.forgetEndings()
		}
		if patience, short := g.patience(); short {
			g.closeStalled(patience)
		}
		g.reviewRooms()
	}
}

// reviewRooms gives them about half of what the heap has free. Requests and the puller's own work need the rest.
func (g *Guard) reviewRooms() {
	for _, r := range []*room{g.legs, g.others} {
		r.resize(max(g.transitBytes, (g.heap.unused()+g.transitBytes)/4))
		for _, stall := range r.stalls() {
			g.end(stall)
		}
	}
}

// patience returns how long any connection may stall, if the heap is short. It falls with the shortage.
func (g *Guard) patience() (_ time.Duration, short bool) {
	share := (1 - g.heap.fullness()) / (1 - crowdedShare)
	return max(time.Duration(share*float64(maxPatience)), minPatience), share < 1 && g.streams.count.Load() > assuredStreams
}

func (g *Guard) closeStalled(patience time.Duration) {
	var stalled []*conn
	g.mu.Lock()
	for _, c := range g.conns {
		if c.stalledFor() > patience {
			stalled = append(stalled, c)
		}
	}
	g.mu.Unlock()
	for _, c := range stalled {
		g.evict(c, "closed a connection that had stopped reading or sending, to stay within --memory-limit")
	}
}

func (g *Guard) evict(c *conn, why string) {
	g.refusals.WithLabelValues(closedStalled).Inc()
	g.config.Logger.Warn(why, "remote", c.RemoteAddr().String())
	c.endStreams(errCrowded)
	_ = c.Close() // It is of no further use either way.
}
