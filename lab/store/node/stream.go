package node

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// TiKV's limits on a response, and on the scan rows queued for one stream.
const (
	maxMessageEvents = 64
	maxMessageBytes  = 6 << 20
	maxQueuedChunks  = 128
	chunkBytes       = 32 << 10
)

// eventRoom is enough for all of an event but its body.
const eventRoom = 48

// maxUsualBytes is the most room that a message gets in advance.
const maxUsualBytes = 256 << 10

// stream is one EventFeed call. Live rows, errors and resolved timestamps share
// a queue that only the node's quota bounds. Catch-ups have a short queue of their own.
type stream struct {
	node        *node
	endpoint    int
	multiplexed bool
	ctx         context.Context
	abort       context.CancelCauseFunc
	chunks      chan chunk
	wake        chan struct{}
	// blockedSince is the node's local time when the send in progress began, or 0.
	blockedSince atomic.Uint64
	// These are the sender's: the local times of its last message of each kind.
	lastRows, lastResolved uint64
	filler                 filler

	// The node's lock guards these.
	version       clientVersion
	use           *streamUse
	registrations map[identity]*registration
	requests      map[uint64]*request
	open          []byte  // the message being built
	outline       outline // the events that open lacks
	behind        bool    // whether the reader was, at the last message
	openEvents    int
	idleScans     []*catchUp
	usualBytes    int  // the size of recent messages, for which a new one gets room
	listed        bool // in node.unsealed
	closed        bool

	live backlog
}

func (n *node) newStream(ctx context.Context, endpoint int, multiplexed bool) *stream {
	st := &stream{
		node: n, endpoint: endpoint, multiplexed: multiplexed, chunks: make(chan chunk, maxQueuedChunks), wake: make(chan struct{}, 1),
		registrations: map[identity]*registration{}, requests: map[uint64]*request{},
	}
	st.ctx, st.abort = context.WithCancelCause(ctx)
	return st
}

// chunk is some of a catch-up's rows. The last ends with INITIALIZED.
type chunk struct {
	registration *registration
	rows         []byte
	last         bool
}

// add appends an event to the open message, under the node's lock.
func (st *stream) add(id identity, tag byte, body []byte) {
	st.extend(appendEvent(st.room(len(body)), id, tag, body))
}

func (st *stream) addRows(id identity, b *batch) {
	if !st.behind || slices.ContainsFunc(b.marks, func(m mark) bool { return m.origin == origin{} }) {
		st.add(id, tagEntries, b.rows)
		return
	}
	size := eventSize(id, len(b.rows))
	st.outline.add(len(st.open), id, b.marks, size)
	st.node.unsealedBytes += int64(size)
	st.extend(st.open)
}

// room returns the open message, with space for an event whose body is at most that long.
func (st *stream) room(body int) []byte {
	st.open = reserve(st.open, max(eventRoom+body, st.usualBytes-len(st.open)))
	return st.open
}

func (st *stream) extend(longer []byte) {
	st.node.unsealedBytes += int64(len(longer) - len(st.open))
	st.open = longer
	st.openEvents++
	if st.openEvents == maxMessageEvents || len(st.open)+st.outline.size >= maxMessageBytes {
		st.seal()
	} else if !st.listed {
		st.listed, st.node.unsealed = true, append(st.node.unsealed, st)
	}
}

func (st *stream) addError(id identity, err *cdcpb.Error) {
	if st.closed {
		return
	}
	if st.use != nil && id == st.use.last {
		st.use.failedAt = st.node.clock.now()
	}
	body, _ := err.Marshal() // it cannot fail
	st.add(id, tagError, body)
}

// addResolved queues a message of its own, behind every row so far.
func (st *stream) addResolved(request, ts uint64, regions []uint64) {
	st.seal()
	st.extend(appendResolved(st.room(binary.MaxVarintLen64*len(regions)), request, ts, regions))
	st.seal()
}

// seal queues the open message.
func (st *stream) seal() {
	size := int64(len(st.open) + st.outline.size)
	if size == 0 {
		return
	}
	st.node.unsealedBytes -= size
	st.node.queuedBytes.Add(size)
	if st.endpoint > 0 {
		st.node.recorder.Usage.LiveBytes += size
	}
	st.openEvents = 0
	if st.behind {
		st.enqueue(queued{outline: st.outline.finish(st.open)})
		st.open = st.open[:0]
		return
	}
	st.usualBytes = min(max(len(st.open), st.usualBytes-st.usualBytes/8), maxUsualBytes)
	st.enqueue(queued{message: handOver(st.open)})
	st.open = nil
}

// barrier returns a channel that is closed once every live row so far has been sent. It needs the node's lock.
func (st *stream) barrier() <-chan struct{} {
	st.seal()
	passed := make(chan struct{})
	st.enqueue(queued{barrier: passed})
	return passed
}

func (st *stream) enqueue(q queued) {
	q.at = st.node.frontier
	st.behind = st.live.add(q)
	st.signal()
}

func (st *stream) signal() {
	select {
	case st.wake <- struct{}{}:
	default:
	}
}

// takeLive returns the oldest live message, or nil.
func (st *stream) takeLive() mem.Buffer {
	q, size := st.live.take()
	if st.node.queuedBytes.Add(-int64(size)); q.outline != nil {
		return st.filler.fill(st.node.workload, q.outline)
	}
	return q.message
}

// discardLive gives the quota back what a closed stream had queued.
func (st *stream) discardLive() {
	for _, size := st.live.take(); size > 0; _, size = st.live.take() {
		st.node.queuedBytes.Add(-int64(size))
	}
}

// pump sends until the stream ends, merging the two queues at random.
func (st *stream) pump(out grpc.ServerStream) error {
	defer context.AfterFunc(st.ctx, st.signal)()
	var scratch []byte
	for st.ctx.Err() == nil {
		var message mem.Buffer
		catchupBytes := 0
		switch live, chunks := !st.live.empty(), len(st.chunks) > 0; {
		case live && (!chunks || rand.IntN(2) == 0):
			message = st.takeLive()
		case chunks:
			if scratch, catchupBytes = st.appendChunks(scratch[:0], <-st.chunks); len(scratch) > 0 {
				message = mem.Copy(scratch, &buffers)
			}
		default:
			<-st.wake
		}
		if message == nil {
			continue
		}
		now := st.node.clock.local()
		if st.endpoint > 0 {
			st.count(message.ReadOnlyData(), catchupBytes, now)
		}
		st.blockedSince.Store(now)
		if err := out.SendMsg(message); err != nil {
			return err
		}
		st.blockedSince.Store(0)
	}
	return context.Cause(st.ctx)
}

// count records a message that is about to be sent.
func (st *stream) count(message []byte, catchupBytes int, now uint64) {
	sent := &st.node.sent
	sent.Lock()
	defer sent.Unlock()
	kind, last := &sent.Rows, &st.lastRows
	if catchupBytes > 0 {
		kind, last = &sent.Catchups, new(uint64)
	} else if message[0] == tagResolved {
		kind, last = &sent.Resolved, &st.lastResolved
	}
	sent.FeedBytes += int64(len(message))
	size := int64(len(message))
	sent.AddSent(st.endpoint-1, control.Sent{Feeds: size, CrossingFeeds: st.node.crossing(st.endpoint, size)})
	sent.CatchupBytes += int64(catchupBytes)
	kind.Count++
	kind.Bytes += int64(len(message))
	const burst = workload.Millisecond
	if *last != 0 && now-*last > burst {
		kind.Times.Add(workload.Duration(now - *last))
	}
	*last = now
}

// appendChunks appends c and those queued behind it, just before the send. An error queued later
// is sent later, so nothing follows it; and so is any resolved timestamp that a last chunk allows.
func (st *stream) appendChunks(message []byte, c chunk) (_ []byte, rowBytes int) {
	for events := 1; ; events, c = events+1, <-st.chunks {
		reg := c.registration
		ended := reg.ended.Load()
		if c.last && !ended {
			st.node.initialized(reg)
		}
		if !ended && !reg.silent.Load() {
			message, rowBytes = appendEvent(message, reg.identity, tagEntries, c.rows), rowBytes+len(c.rows)
		}
		if events == maxMessageEvents || len(message) >= maxMessageBytes || len(st.chunks) == 0 {
			return message, rowBytes
		}
	}
}
