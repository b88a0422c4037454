package node

import (
	"context"

	"github.com/pingcap/kvproto/pkg/cdcpb"

	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// startCatchUpLocked takes the snapshot from which live rows flow. They
// overtake the scan, which has its setup time still to pay. With
// catchup_waits_for_backlog it first waits, in its slot, for all that its stream has queued.
func (n *node) startCatchUpLocked(reg *registration, keys keyRange) {
	n.noteLocked(link.Served, reg.shard, reg.stream.endpoint)
	n.wakeLocked(reg.shard, reg.stream.endpoint)
	ctx, cancel := context.WithCancel(context.Background())
	snap := n.snapshotLocked(reg.shard)
	n.pinLocked(reg.shard, snap, keys)
	reg.first = !reg.shard.observed()
	reg.phase, reg.cancelScan = scanning, cancel
	if reg.keys != nil {
		keys = *reg.keys
	}
	setup := n.config.CatchupSetup.Duration()
	c := &catchUp{registration: reg, pace: n.pace(setup), walkBytes: n.walkLocked(reg, keys)}
	if !n.config.CatchupWaitsForBacklog {
		go c.run(ctx, snap, keys)
		return
	}
	backlogSent := reg.stream.barrier()
	go func() {
		select {
		case <-ctx.Done():
		case <-backlogSent:
			c.pace = n.pace(setup)
			c.run(ctx, snap, keys)
		}
	}()
}

// walkLocked returns the bytes that a catch-up reads beside its changes. TiKV skips the files that are older than
// the checkpoint. But compactions mix new versions into every file sooner or later, and then none is older.
func (n *node) walkLocked(reg *registration, keys keyRange) int {
	age := workload.Ticks(n.config.FullCatchupAfter.Duration())
	if age == 0 || reg.checkpoint+age > n.frontier || reg.checkpoint < n.workload.BaseTS() { // The last sends every row anyway.
		return 0
	}
	bytes := int(n.workload.Bytes(n.workload.RowsIn(keys.start, keys.end)))
	if reg.stream.endpoint > 0 {
		n.recorder.Usage.WalkedBytes += int64(bytes)
	}
	return bytes
}

// initialized frees the slot just before INITIALIZED is sent, so a client that
// waits for that is never counted as over its cap.
func (n *node) initialized(reg *registration) {
	n.mu.Lock()
	defer n.unlock()
	reg.cancelScan()
	reg.phase, reg.cancelScan = live, func() {}
	n.slots.release(&reg.ticket)
}

type catchUp struct {
	registration *registration
	pace         pace
	walkBytes    int
	rows         []byte
	readBytes    int // of the keys and values in rows
}

// run sends, for each key, its lock and then its versions above the checkpoint, newest first.
func (c *catchUp) run(ctx context.Context, snap *snapshot, keys keyRange) {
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
	next := chunk{c.registration, c.rows, last}
	c.rows, c.readBytes = nil, 0
	select {
	case c.registration.stream.chunks <- next: // without making ctx a channel
		return true
	default:
	}
	select {
	case <-ctx.Done():
		return false
	case c.registration.stream.chunks <- next:
		return true
	}
}
