package catalog

import (
	"slices"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/admission"
)

// lineReuse is how long the line is reused for each hundred subscriptions. Drawing it up
// visits them all, which would make a burst of creates, or a listing, quadratic.
const lineReuse = 2 * time.Millisecond

// maxSharedRanges bounds the cost of a forecast. One for a subscription with more does not count on shared pages.
const maxSharedRanges = 256

// cohortGap is between two creates, since a script may take minutes for hundreds of them.
const cohortGap = 5 * time.Second

// snapshotLine is the order of the unfinished snapshots, as last drawn up.
type snapshotLine struct {
	sync.Mutex
	admission.Line
	cohortEnd, expires time.Time
}

// Rivals returns the unfinished snapshots that the holder of ticket shares the store with. Paused
// and failed ones take no turns. One with no consumer counts, since that may come at any moment.
func (c *Catalog) Rivals(ticket admission.Ticket) admission.Rivals {
	c.line.Lock()
	defer c.line.Unlock()
	c.refreshLineLocked()
	return c.line.Rivals(ticket)
}

// FirstCohortEnd returns when the creates that began with the oldest subscription had paused for cohortGap.
func (c *Catalog) FirstCohortEnd() time.Time {
	c.line.Lock()
	defer c.line.Unlock()
	c.refreshLineLocked()
	return c.line.cohortEnd
}

func (c *Catalog) refreshLineLocked() {
	now := time.Now()
	if now.Before(c.line.expires) {
		return
	}
	subs := c.All()
	c.line.Line, c.line.cohortEnd = c.drawUpLine(subs), now
	for i, sub := range slices.SortedFunc(slices.Values(subs), func(a, b *Subscription) int { return a.CreateTime.Compare(b.CreateTime) }) {
		if i == 0 || sub.CreateTime.Before(c.line.cohortEnd) {
			c.line.cohortEnd = sub.CreateTime.Add(cohortGap)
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
