package feed

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/fairfeed/fairfeed/internal/source"
)

const (
	redialDelay = 200 * time.Millisecond
	// Repeated failures on one node share this budget.
	retriesPerSecond = 5000
)

// node is a storage node on which shards are followed.
type node struct {
	id uint64
	// stream is nil while the node is down.
	stream *stream
	// parked lists shards that wait for it to come back or fail over; some may have moved on.
	parked []*shard
	// failingOver says that a look-up found one of its shards led elsewhere.
	failingOver bool
	retries     *rate.Limiter
}

// stream is one connection's registrations.
type stream struct {
	shards map[uint64]*shard
	// retired holds the registrations that were ended from here and whose last
	// event is still to come. A successor must not take their name.
	retired map[registration]struct{}
	outbox  []source.Request
	pending signal
	cancel  context.CancelCauseFunc
	pulse   pulse
}

type registration struct{ group, shard uint64 }

func newStream() *stream {
	return &stream{
		shards: make(map[uint64]*shard), retired: make(map[registration]struct{}),
		pending: newSignal(), pulse: pulse{roundTicks: defaultRoundTicks},
	}
}

func (st *stream) register(s *shard) {
	for {
		if _, taken := st.retired[registration{s.group, s.route.Shard}]; !taken {
			break
		}
		s.group++
	}
	st.shards[s.route.Shard] = s
	st.send(source.Request{Group: s.group, Route: s.route, Checkpoint: s.resolved()})
}

// deregister does nothing for a registration that the store has already ended.
func (st *stream) deregister(s *shard) {
	if st.shards[s.route.Shard] == s {
		delete(st.shards, s.route.Shard)
		st.retired[registration{s.group, s.route.Shard}] = struct{}{}
		st.send(source.Request{Group: s.group, Route: s.route, Deregister: true})
	}
}

func (st *stream) send(r source.Request) {
	st.outbox = append(st.outbox, r)
	st.pending.raise()
}

// parkIfDownLocked parks s if its node is down, and connects to a node that is new.
func (f *Feed) parkIfDownLocked(s *shard) bool {
	n := f.nodes[s.route.Node]
	if n == nil {
		n = &node{id: s.route.Node, stream: newStream(), retries: rate.NewLimiter(retriesPerSecond, 2*retriesPerSecond)}
		f.nodes[n.id] = n
		if f.life.Err() == nil {
			f.workers.Go(func() { f.serveNode(f.life, n) })
		}
	}
	if n.stream != nil {
		return false
	}
	s.attempt.ticket = nil
	s.setState(parked)
	n.parked = append(n.parked, s)
	return true
}

// unparkLocked sends the first count parked shards to look up their routes.
func (f *Feed) unparkLocked(n *node, count int) {
	now := time.Now()
	count = min(count, len(n.parked))
	for _, s := range n.parked[:count] {
		if s.state == parked && s.route.Node == n.id {
			f.backOffLocked(s, now)
		}
	}
	clear(n.parked[:count])
	n.parked = n.parked[count:]
}

// serveNode keeps a stream open to n. While n is down this is all that dials it, whatever its number of shards.
func (f *Feed) serveNode(ctx context.Context, n *node) {
	for {
		err := f.serveStream(ctx, n)
		if ctx.Err() != nil {
			return
		}
		f.markDown(n, err)
		if !sleep(ctx, redialDelay) || f.retireIfUnused(n) {
			return
		}
	}
}

func (f *Feed) serveStream(ctx context.Context, n *node) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	conn, err := f.store.OpenStream(ctx, n.id)
	if err != nil {
		return err
	}
	st := f.markUp(n, cancel)
	f.workers.Go(func() { f.sendRequests(ctx, st, conn) })
	for {
		batch, err := conn.Recv()
		if err != nil {
			cancel(err)
			return context.Cause(ctx)
		}
		if err := f.apply(st, batch); err != nil {
			return err
		}
	}
}

func (f *Feed) sendRequests(ctx context.Context, st *stream, conn *source.Stream) {
	for st.pending.wait(ctx) {
		f.mu.Lock()
		requests := st.outbox
		st.outbox = nil
		f.mu.Unlock()
		for _, r := range requests {
			if conn.Send(r) != nil {
				return // Recv has the reason
			}
		}
	}
}

func (f *Feed) markUp(n *node, cancel context.CancelCauseFunc) *stream {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.stream == nil {
		n.stream = newStream()
		f.logger.Info("storage node is back", "node", n.id)
	}
	n.stream.cancel = cancel
	f.unparkLocked(n, len(n.parked))
	return n.stream
}

// markDown parks all of n's shards at once. The watchdog finds out when they have new leaders.
func (f *Feed) markDown(n *node, cause error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	st := n.stream
	if st == nil {
		return
	}
	f.logger.Warn("lost a storage node", "node", n.id, "shards", len(st.shards), "error", cause)
	f.metrics.retries.WithLabelValues("node_down").Add(float64(len(st.shards)))
	f.store.Disconnect(n.id)
	shards := st.shards
	st.shards = nil
	for _, s := range shards {
		f.interruptLocked(s)
	}
	n.stream, n.failingOver = nil, false
	why := fmt.Sprintf("node %d went down", n.id)
	for _, s := range shards {
		s.attempt.cause = why
		f.parkIfDownLocked(s)
	}
}

// retireIfUnused forgets a node that is down and that no shard waits for.
func (f *Feed) retireIfUnused(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(n.parked) > 0 {
		return false
	}
	delete(f.nodes, n.id)
	return true
}
