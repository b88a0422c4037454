package node

import (
	"bytes"
	"context"

	"github.com/pingcap/kvproto/pkg/cdcpb"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// startCatchUpLocked takes the snapshot from which live rows flow. They
// overtake the scan, which has its setup time still to pay. With
// catchup_waits_for_backlog it first waits, in its slot, for all that its stream has queued.
func (n *node) startCatchUpLocked(reg *registration, keys keyRange) {
	n.noteLocked(link.Served, reg.shard, reg.stream.endpoint)
	n.wakeLocked(reg.shard, reg.stream.endpoint)
	if reg.stream.endpoint > 0 && reg.checkpoint+workload.Ticks(control.HistoryAge) < n.frontier {
		n.recorder.Usage.HistoryReads++
	}
	c := reg.stream.idleScan()
	c.snapshot = n.snapshotLocked(reg.shard)
	n.pinLocked(reg.shard, &c.snapshot, keys)
	reg.first = !reg.shard.observed()
	reg.phase, reg.scan = scanning, c
	if reg.keys != nil {
		keys = *reg.keys
	}
	c.keys, c.pace, c.walkBytes, c.backlogSent = keys, n.pace(n.config.CatchupSetup.Duration()), n.walkLocked(reg, keys), nil
	if n.config.CatchupWaitsForBacklog {
		c.backlogSent = reg.stream.barrier()
	}
	c.next <- reg
}

// walkLocked returns the bytes that a catch-up reads beside its changes. TiKV skips the files that are older than
// the checkpoint. But compactions mix new versions into every file sooner or later, and then none is older.
func (n *node) walkLocked(reg *registration, keys keyRange) int {
	age := workload.Ticks(n.config.FullCatchupAfter.Duration())
	if age == 0 || reg.checkpoint+age > n.frontier || reg.checkpoint < n.workload.BaseTS() { // The last sends every row anyway.
		return 0
	}
	size := int(n.workload.Bytes(n.workload.RowsIn(keys.start, keys.end)))
	if reg.stream.endpoint > 0 {
		n.recorder.Usage.WalkedBytes += int64(size)
	}
	return size
}

// initialized frees the slot just before INITIALIZED is sent, so a client that
// waits for that is never counted as over its cap.
func (n *node) initialized(reg *registration) {
	n.mu.Lock()
	defer n.unlock()
	reg.phase = live
	n.slots.release(&reg.ticket)
}

// catchUp is a goroutine that reads for one registration of its stream after another, until one is cancelled.
// A cold start has millions, so they share stacks, contexts and buffers (journal/lab-tape.md).
type catchUp struct {
	next   chan *registration
	cancel context.CancelFunc

	// These are set for each registration.
	snapshot    snapshot
	keys        keyRange
	pace        pace
	walkBytes   int
	backlogSent <-chan struct{} // or nil

	registration *registration
	rows         []byte
	readBytes    int // of the keys and values in rows
}

// idleScan and dismissScans need the node's lock.
func (st *stream) idleScan() *catchUp {
	if last := len(st.idleScans) - 1; last >= 0 {
		c := st.idleScans[last]
		st.idleScans = st.idleScans[:last]
		return c
	}
	ctx, cancel := context.WithCancel(context.Background())
	c := &catchUp{next: make(chan *registration, 1), cancel: cancel}
	go c.serve(ctx, st)
	return c
}

func (st *stream) dismissScans() {
	for _, c := range st.idleScans {
		close(c.next)
	}
	st.idleScans = nil
}

func (c *catchUp) serve(ctx context.Context, st *stream) {
	defer c.cancel()
	n := st.node
	for c.registration = range c.next {
		if c.backlogSent != nil {
			select {
			case <-ctx.Done():
				return
			case <-c.backlogSent:
				c.pace = n.pace(n.config.CatchupSetup.Duration())
			}
		}
		c.run(ctx)
		n.mu.Lock()
		reusable := ctx.Err() == nil && !st.closed
		if c.registration.scan = nil; reusable {
			st.idleScans = append(st.idleScans, c)
		}
		if n.unlock(); !reusable {
			return
		}
	}
}

// run sends, for each key, its lock and then its versions above the checkpoint, newest first.
func (c *catchUp) run(ctx context.Context) {
	snap, keys := &c.snapshot, c.keys
	if c.walkBytes > 0 {
		c.registration.ticket.readBytes.Add(int64(c.walkBytes))
		if !c.pace.read(ctx, c.walkBytes) {
			return
		}
	}
	for h := range snap.historiesSince(keys, c.registration.checkpoint) {
		lock, locked, latest := h.state()
		from := h.at(c.registration.checkpoint) + 1
		if from == 1 && c.registration.checkpoint < snap.workload.BaseTS() {
			from = 0
		}
		oldest := snap.oldest(h)
		add := func(kind cdcpb.Event_LogType, v change, previous int64) bool {
			r := row{kind: kind, key: h.key(), change: v}
			if previous >= oldest {
				r.old = h.value(previous).value
			}
			return v.unfed || c.add(ctx, &r)
		}
		if lock.Writes() && !add(cdcpb.Event_PREWRITE, locked, min(latest, h.at(lock.OldValueTS()))) {
			return
		}
		for n := latest; n >= max(from, oldest); n-- {
			if !add(cdcpb.Event_COMMITTED, h.version(n), n-1) {
				return
			}
		}
	}
	c.rows, _ = appendRow(c.rows, &row{kind: cdcpb.Event_INITIALIZED})
	c.flush(ctx, true)
}

func (c *catchUp) add(ctx context.Context, r *row) bool {
	c.rows, _ = appendRow(c.rows, r)
	c.readBytes += len(r.key) + r.value.size()
	return len(c.rows) < chunkBytes || c.flush(ctx, false)
}

// flush keeps the slot for as long as the stream's queue is full.
func (c *catchUp) flush(ctx context.Context, last bool) bool {
	c.registration.ticket.readBytes.Add(int64(c.readBytes))
	patience := ctx
	if last { // A plain sleep is cheaper, and whoever cancels meanwhile frees the slot.
		patience = context.Background()
	}
	if c.pace.read(patience, c.readBytes); ctx.Err() != nil {
		return false
	}
	st, next := c.registration.stream, chunk{c.registration, bytes.Clone(c.rows), last}
	c.rows, c.readBytes = c.rows[:0], 0
	defer st.signal()
	select {
	case st.chunks <- next: // without making ctx a channel
		return true
	default:
	}
	select {
	case <-ctx.Done():
		return false
	case st.chunks <- next:
		return true
	}
}
