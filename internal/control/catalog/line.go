package catalog

import (
	"slices"
	"sync"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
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

// Ticket returns the place of s's snapshot among the others, for the scheduler and for forecasts alike.
// Among its like, the oldest subscription goes first, but see chargeForRestart.
func (s *Subscription) Ticket() admission.Ticket {
	return admission.Ticket{
		Name: s.Name, ID: max(s.ID, s.head.GetRequeuedTs()), Priority: ScanPriority(s.Priority), Rolling: s.Rolling,
		Shards: s.Census.Shards, Nodes: len(s.Census.ByNode),
	}
}

// chargeForRestart follows a seek that begins e's snapshot again. Once it has read more than a whole one in vain, it goes to the back of the line.
// If every seek lost the place, a line that outlasts the store's history would never move. If none did, a snapshot that does so alone would stop it.
func (e Standing) chargeForRestart(head *catalogv1.Head) {
	census, progress := e.Census, e.Progress.Snapshot()
	if len(progress.Unscanned) == 0 {
		head.WastedShards = 0
		return
	}
	finished := census.Shards - min(census.Count(progress.Unscanned), census.Shards)
	head.WastedShards += max(finished, min(progress.Rows, 1))
	if head.WastedShards > census.Shards {
		head.RequeuedTs, head.WastedShards = head.AcceptTs, 0
	}
}

// Snapshot sums the parts' progress in the snapshot. It leaves the timestamp out.
func (p Progress) Snapshot() position.Position {
	var sum position.Position
	var owed []keys.Range
	for _, part := range p {
		owed, sum.Rows, sum.Bytes = append(owed, part.Owed...), sum.Rows+part.Rows, sum.Bytes+part.Bytes
	}
	sum.Unscanned = keys.NewSet(owed...)
	return sum
}

// ScanBegan returns when the oldest of the parts' scans was accepted, or brought by a DDL, and how long it waited for its first consumer.
func (s *Subscription) ScanBegan(progress Progress) (_ time.Time, firstWait time.Duration) {
	var owing []uint64
	for _, part := range progress {
		if len(part.Owed) > 0 {
			owing = append(owing, part.ScanBeganTS)
		}
	}
	if len(owing) > 0 {
		if began := tso.Time(slices.Min(owing)); began.After(s.StartTime) {
			return began, 0
		}
	}
	return s.StartTime, s.FirstConsumerWait()
}
