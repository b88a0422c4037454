package memory

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// callBytes is what a call takes while it waits: its goroutine and its headers.
	callBytes = 32 << 10
	// A caller may have assuredCalls under way, however full the heap is.
	assuredCalls = 1024
)

// caller is all who present one token. The more it has, the more of the heap it must leave free, so the others are let in after it is refused.
type caller struct {
	// users is under Guard.mu.
	users int
	// calls counts those that have not been admitted as streams.
	calls, uploading atomic.Int64
	streams, leases  line
}

// line is a caller's streams of one kind.
type line struct {
	count atomic.Int64
	// first is held by the stream whose turn it is to be given memory.
	first chan struct{}
}

// population is all callers' streams of one kind.
type population struct {
	// count includes those that wait to be let in, and served does not. If the waiting took the assured places, enough of them would keep each other out for ever.
	count, served atomic.Int64
}

// takeAssuredPlace serves one more if that needs no room in the heap.
func (p *population) takeAssuredPlace() bool {
	if p.served.Add(1) <= assuredStreams {
		return true
	}
	p.served.Add(-1)
	return false
}

// enter returns the caller who sent that Authorization header, and marks its connection as busy until leave is called.
func (g *Guard) enter(authorization string, on *conn) (_ *caller, leave func()) {
	var name string
	if g.config.Caller != nil {
		name = g.config.Caller(authorization)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.callers[name]
	if c == nil {
		c = &caller{streams: line{first: make(chan struct{}, 1)}, leases: line{first: make(chan struct{}, 1)}}
		g.callers[name] = c
	}
	c.users++
	on.calls++
	return c, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		on.calls--
		on.usedAt.set()
		if c.users--; c.users == 0 {
			delete(g.callers, name)
		}
	}
}

// admitCall never waits, since a call that waited would take as much. Call done whatever it returns.
func (g *Guard) admitCall(from *caller) (done func(), err error) {
	if calls := from.calls.Add(1); calls > assuredCalls && g.heap.unused() < min(calls*callBytes, 2*g.transitBytes) {
		g.refusals.WithLabelValues(refusedRequest).Inc()
		err = status.Error(codes.Unavailable, "more calls are under way at this puller than its --memory-limit allows; try again, or at another puller")
	}
	return func() { from.calls.Add(-1) }, err
}

// admitStream waits for room for one more among all, of which own are this caller's. Call leave once it ends, unless there is an error.
func (g *Guard) admitStream(ctx context.Context, from *caller, in *line, all *population, own int64) (leave func(), err error) {
	all.count.Add(1)
	if !all.takeAssuredPlace() {
		if err := g.awaitPlace(ctx, from, in, all, own); err != nil {
			all.count.Add(-1)
			return nil, err
		}
	}
	return func() { all.served.Add(-1); all.count.Add(-1) }, nil
}

func (g *Guard) awaitPlace(ctx context.Context, from *caller, in *line, all *population, own int64) error {
	done, err := g.admitCall(from)
	defer done()
	if err != nil {
		return err
	}
	// Only the first in line watches the heap. Thousands doing so would take the CPU from the collection that they wait for.
	select {
	case in.first <- struct{}{}:
		defer func() { <-in.first }()
	case <-time.After(requestPatience):
		g.refusals.WithLabelValues(refusedRequest).Inc()
		return status.Error(codes.Unavailable, "more streams wait for memory than this puller's --memory-limit allows; try again, or at another puller")
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	if all.takeAssuredPlace() {
		return nil
	}
	begun, err := g.promise(ctx, streamBytes, g.spare(all, own))
	if status.Code(err) == codes.ResourceExhausted { // nothing is wrong with the call, and consumers take this code to another puller
		return status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	if err == nil {
		// By then its goroutines have started, so that the next collection will count them.
		time.AfterFunc(maxPatience, begun)
		all.served.Add(1)
	}
	return err
}

// spare is what one more stream must leave free. Idle streams may not fill the heap: there must be room for the moment when all have something to send.
func (g *Guard) spare(all *population, own int64) int64 {
	return min(all.served.Load()*streamBytes/2, g.transitBytes) + min(max(own, 0)*streamBytes/2, g.transitBytes)
}

// isFull reports whether one more of a caller's streams would be refused, however long it waited.
func (g *Guard) isFull(from *caller) bool {
	return g.streams.served.Load() >= assuredStreams && g.heap.unused() < streamBytes+g.spare(&g.streams, from.streams.count.Load()+1)
}

// closeUnused keeps connections with no call from taking the place of those that have one. Their owners reconnect when they need to.
func (g *Guard) closeUnused() {
	type unused struct {
		conn *conn
		age  time.Duration
	}
	var all []unused
	allowed := int(g.transitBytes / connectionBytes)
	g.mu.Lock()
	if len(g.conns) > allowed {
		for _, c := range g.conns {
			if age := c.usedAt.age(); c.calls == 0 && age > maxPatience {
				all = append(all, unused{c, age})
			}
		}
	}
	g.mu.Unlock()
	slices.SortFunc(all, func(a, b unused) int { return cmp.Compare(a.age, b.age) })
	for _, u := range all[min(allowed, len(all)):] {
		g.refusals.WithLabelValues(refusedConnection).Inc()
		_ = u.conn.Close() // It is of no further use either way.
	}
}
