package memory

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// One part in reserveDivisor of a room is for claims that pass the line.
	reserveDivisor = 3
	// Such a claim must leave a quarter of its size free there, and its size again for each quickTurn that its call's turns take.
	quickTurn = 250 * time.Millisecond
	// Claims of largeClaimBytes make garbage faster than a collector that is short of CPU removes it, so they wait for it.
	largeClaimBytes = 4 << 20
)

// room is the memory for large messages, from before they are copied or joined until they have been written out.
//
// Most of it goes in turn, which gives calls equal shares of its time. The reserve goes out of turn, and the
// longer a call keeps what it gets, the less of that it can fill. So slow readers never hold up quick ones.
type room struct {
	heap *heap
	// limit follows what the heap has free.
	limit atomic.Int64

	mu sync.Mutex
	// inTurn and reserved are what is in use of the two parts.
	inTurn, reserved int64
	// stuck is what is claimed by calls that wait in line to send. None of that comes back before their turn.
	stuck   int64
	holders map[*call]struct{}
	line    []*claim
	// turns counts the times that a call has become a holder.
	turns uint64
	// longTurn is the latest of those turns to have been made long. No other is before nextLongTurn.
	longTurn     uint64
	nextLongTurn time.Time
}

// account is a call's standing in its room, and is under that room's mutex.
type account struct {
	// claimed is for messages that are being made, and queued for those that its consumer has yet to take.
	claimed, queued int64
	// reserved is the reserve's part of claimed.
	reserved int64
	// turn is how long it has lately kept memory at a time, or 0 before the first.
	turn time.Duration
	// stalled is how long it had kept memory when its consumer's last call was ended.
	stalled time.Duration
	// heldSince orders the holders by when they last had nothing.
	heldSince uint64
}

func (a *account) held() int64 { return a.claimed + a.queued }

func (a *account) likelyTurn() time.Duration { return cmp.Or(a.turn, quickTurn) }

func newRoom(heap *heap) *room { return &room{heap: heap, holders: make(map[*call]struct{})} }

// takeLocked gives c more bytes, if they fit. inTurn says that nobody is before it.
func (r *room) takeLocked(c *claim, bytes int64, inTurn bool) bool {
	reserve := r.limit.Load() / reserveDivisor
	rest := r.limit.Load() - reserve
	slowness := float64(c.call.likelyTurn()) / float64(quickTurn)
	switch spare := int64(float64(c.bytes+bytes) * (0.25 + slowness)); {
	// A message of any size is let in once the room is nearly empty.
	case inTurn && (r.inTurn+bytes <= rest || r.inTurn-r.stuck <= rest/8) && r.heapAllowsLocked(c, bytes):
		r.addLocked(c, bytes, 0)
	case r.reserved+bytes+spare <= reserve && r.heapAllowsLocked(c, bytes):
		r.addLocked(c, bytes, bytes)
	default:
		return false
	}
	return true
}

// heapAllowsLocked has the last word, since the room's limit is as old as the last collection.
func (r *room) heapAllowsLocked(c *claim, bytes int64) bool {
	if bytes < largeClaimBytes || c.made {
		return true
	}
	var unmade int64
	for c := range r.holders {
		unmade += c.claimed
	}
	crowded, littered := r.heap.outlook(unmade + bytes)
	return !littered && (!crowded || unmade-r.stuck <= r.limit.Load()/8)
}

func (r *room) countStuckLocked() {
	r.stuck = 0
	for _, c := range r.line {
		if c.made {
			r.stuck += c.call.claimed
		}
	}
}

// addLocked changes what c has by bytes, of which reserved are the reserve's.
func (r *room) addLocked(c *claim, bytes, reserved int64) {
	call := c.call
	if c.bytes == 0 {
		c.since.set()
	}
	if call.held() == 0 {
		r.turns++
		call.heldSince = r.turns
	}
	if bytes < 0 || call.held() == 0 || c.made && call.queued == 0 {
		call.moved()
	}
	c.bytes, c.reserved = c.bytes+bytes, c.reserved+reserved
	r.inTurn, r.reserved = r.inTurn+bytes-reserved, r.reserved+reserved
	if c.made {
		call.queued += bytes
	} else {
		call.claimed, call.reserved = call.claimed+bytes, call.reserved+reserved
	}
	if r.holders[call] = struct{}{}; call.held() == 0 {
		delete(r.holders, call)
	}
}

// grantLocked serves the line. A call sends one message at a time, so its further claims come after all others.
func (r *room) grantLocked() {
	r.countStuckLocked()
	defer r.countStuckLocked()
	inTurn := true
	for _, further := range []bool{false, true} {
		for i := 0; i < len(r.line); i++ {
			switch c := r.line[i]; {
			case c.furtherLocked() != further:
			case r.takeLocked(c, c.wanted, inTurn):
				close(c.granted)
				r.leaveLineLocked(i)
				i--
			default:
				inTurn = inTurn && further
			}
		}
	}
}

func (r *room) leaveLineLocked(i int) {
	c := r.line[i]
	c.wanted, c.granted, r.line = 0, nil, slices.Delete(r.line, i, i+1)
	c.call.waits.End()
}

// demandLocked returns the oldest claim in line that does not wait for its own consumer, and the bytes that all such want.
func (r *room) demandLocked() (first *claim, bytes int64) {
	for _, c := range r.line {
		if !c.furtherLocked() || !c.call.awaitsConsumerLocked() {
			if bytes += c.wanted; first == nil || c.since.sinceStart.Load() < first.since.sinceStart.Load() {
				first = c
			}
		}
	}
	return first, bytes
}

// resize also sweeps the heap if the line waits for that.
func (r *room) resize(limit int64) {
	r.limit.Store(limit)
	r.mu.Lock()
	_, wanted := r.demandLocked()
	r.mu.Unlock()
	if wanted >= largeClaimBytes {
		if _, littered := r.heap.outlook(wanted + limit); littered {
			r.heap.sweep()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grantLocked()
}
