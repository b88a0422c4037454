package memory

import (
	"slices"
	"sort"
	"time"

	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/budget"
)

// claimCost is for a message and the buffers that it is made from.
const claimCost = 2

// claim is some of a room. It implements budget.Claim.
type claim struct {
	call *call
	// made says that it is for the encoded copy of a message that is being sent.
	made bool
	// active is false while it has nothing and asks for nothing, which spares small messages the mutex.
	active bool

	// These are under the room's mutex. reserved is the reserve's part of bytes.
	bytes, reserved int64
	// The next three are set while it is in line.
	due     time.Duration
	wanted  int64
	granted chan struct{}
	// since is when it was asked for, and then when it was granted.
	since moment
}

func (c *call) newClaim() budget.Claim { return &claim{call: c} }

// charge returns what one copy of a message takes on its way to the caller.
func (c *call) charge(bytes int) int64 {
	if c.relayed {
		return int64(bytes) * jsonCost.Bytes
	}
	return int64(bytes)
}

// furtherLocked reports whether the call has another message under way, so that this one need not be made yet.
func (c *claim) furtherLocked() bool { return !c.made && c.call.held() > c.bytes }

func (c *claim) Cover(bytes int) bool {
	if bytes <= smallBytes {
		return true
	}
	r := c.call.room
	r.mu.Lock()
	defer r.mu.Unlock()
	c.active = true
	more := claimCost*c.call.charge(bytes) - c.bytes
	return more <= 0 || r.takeLocked(c, more, len(r.line) == 0)
}

func (c *claim) Ask(bytes int) <-chan struct{} {
	c.Release()
	c.call.room.mu.Lock()
	defer c.call.room.mu.Unlock()
	c.active = true
	return c.askLocked(claimCost * c.call.charge(bytes))
}

func (c *claim) askLocked(bytes int64) <-chan struct{} {
	r, granted := c.call.room, make(chan struct{})
	// It is due once all in line could have had as long a turn. So quicker calls pass it, but not for ever.
	c.wanted, c.granted, c.due = bytes, granted, time.Since(started)+time.Duration(len(r.line)+1)*c.call.likelyTurn()
	r.line = slices.Insert(r.line, sort.Search(len(r.line), func(i int) bool { return r.line[i].due > c.due }), c)
	c.since.set()
	c.call.waits.Begin()
	r.grantLocked()
	return granted
}

func (c *claim) Moved() {
	if c.active {
		c.call.moved()
	}
}

func (c *claim) Release() {
	if c.active {
		c.active = false
		c.giveBack()
	}
}

// giveBack may be called more than once, and from any goroutine.
func (c *claim) giveBack() {
	r := c.call.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.granted != nil {
		r.leaveLineLocked(slices.Index(r.line, c))
	} else if c.bytes > 0 {
		c.call.stalled = c.call.stalled * 3 / 4
		c.call.turn = max(c.since.age(), c.call.turn*3/4, 1) // A socket's buffer makes some of a slow reader's turns seem quick.
		r.addLocked(c, -c.bytes, -c.reserved)
	}
	r.grantLocked()
}

// claimCopy returns a claim for the encoded copy of a message. That needs no turn if the call's claims have allowed for it.
// Any other message is in memory while it waits, so it fails if too many wait already.
func (c *call) claimCopy(size int) (*claim, error) {
	r, copied, bytes := c.room, &claim{call: c, made: true}, c.charge(size)
	mayWait := r.limit.Load()
	if c.relayed { // The JSON API is for light consumers, and is turned away first.
		mayWait /= 2
	}
	r.mu.Lock()
	if bytes <= c.claimed {
		defer r.mu.Unlock()
		r.addLocked(copied, bytes, min(bytes, c.reserved))
		return copied, nil
	}
	for _, other := range r.line {
		if other.made {
			mayWait -= other.wanted
		}
	}
	granted := copied.askLocked(bytes)
	refused := mayWait < 0 && copied.granted != nil
	r.mu.Unlock()
	if refused {
		copied.giveBack()
		c.guard.refusals.WithLabelValues(endedStream).Inc()
		return nil, errCrowded
	}
	select {
	case <-granted:
		return copied, nil
	case <-c.ctx.Done():
		copied.giveBack()
		return nil, status.FromContextError(c.ctx.Err()).Err()
	}
}
