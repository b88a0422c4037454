package catalog

import (
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/admission"
)

// lineReuse is how long the line is reused for each hundred subscriptions. Drawing it up
// visits them all, which would make a burst of creates, or a listing, quadratic.
const lineReuse = 2 * time.Millisecond

// maxSharedRanges bounds the cost of a forecast. One for a subscription with more does not count on shared pages.
const maxSharedRanges = 256

// snapshotLine is the order of the unfinished snapshots, as last drawn up.
type snapshotLine struct {
	sync.Mutex
	admission.Line
	firstCreated, expires time.Time
}

// Rivals returns the unfinished snapshots that the holder of ticket shares the store with. Paused
// and failed ones take no turns. One with no consumer counts, since that may come at any moment.
func (c *Catalog) Rivals(ticket admission.Ticket) admission.Rivals {
	c.line.Lock()
	defer c.line.Unlock()
	c.refreshLineLocked()
	return c.line.Rivals(ticket)
}

// FirstCreated returns when the oldest subscription was created.
func (c *Catalog) FirstCreated() time.Time {
	c.line.Lock()
	defer c.line.Unlock()
	c.refreshLineLocked()
	return c.line.firstCreated
}

func (c *Catalog) refreshLineLocked() {
	now := time.Now()
	if now.Before(c.line.expires) {
		return
	}
	subs := c.All()
	c.line.Line, c.line.firstCreated = c.drawUpLine(subs), now
	for _, sub := range subs {
		if sub.CreateTime.Before(c.line.firstCreated) {
			c.line.firstCreated = sub.CreateTime
		}
	}
	c.line.expires = time.Now().Add(time.Duration(len(subs)/100) * lineReuse)
}

func (c *Catalog) drawUpLine(subs []*Subscription) admission.Line {
	var tickets []admission.Ticket
	for _, sub := range subs {
		if sub.Census.Shards == 0 || sub.Paused || sub.Failure != "" {
			continue
		}
		if ticket := c.TicketLeft(sub); ticket.Left > 0 {
			tickets = append(tickets, ticket)
		}
	}
	return admission.NewLine(tickets)
}

// TicketLeft is sub's Ticket, with what its snapshot has yet to have acknowledged.
func (c *Catalog) TicketLeft(sub *Subscription) admission.Ticket {
	ticket, unscanned := sub.Ticket(), c.Progress(sub).Snapshot().Unscanned
	ticket.Left = sub.Census.Count(unscanned)
	if sub.Rolling && !sub.KeysOnly && len(sub.Ranges) <= maxSharedRanges {
		ticket.Owed, ticket.Census = unscanned.Intersect(sub.Ranges), &sub.Census
	}
	return ticket
}
