package slots

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// A node serves its tasks in the order of their arrival. Pages, or a long catch-up, that came behind a window full of
// registrations would wait there with all of their work. So only as much of that may meet a wide window as claim.fits allows:
//
//   - A window holds more than one registration only by its home's leave, which comes with a grant.
//   - The home gives no leave while more than that runs or waits, and while a window is wide it grants no more.
//
// Each wide window may keep queue.StandingWork at the node, so only a few pullers have leave at a time.

// wideFor is how long a leave lasts. It spans the time between one term's end and the next grant.
const wideFor = 2 * term

// mostWide windows, and the pages beside them, fill the 100 ms that may wait at a node. If more pullers have a queue, their narrow ones take the place of one.
const mostWide = 3

// tookHoldsFor is how long one page stands for the next. On a short link they come seldom, and
// if each were taken for the first of a new job, each would close the windows.
const tookHoldsFor = 10 * time.Second

const (
	// failoverTasks is more recoveries than a rebalance leaves waiting at one node.
	failoverTasks = 200
	// standbyPatience is how long past its due time a standby waits for them.
	standbyPatience = 30 * time.Second
)

// fillWindow starts waiting registrations without asking the home. If that
// empties a lane, the home finds out from the next grant that it gets back.
func (n *backlog) fillWindow() {
	mayBeWide := n.borrower.now() < n.wideUntil
	for range n.window.Room() {
		t := n.nextRegistration()
		if t == nil || !mayBeWide && n.window.Used() > 0 {
			break
		}
		t.Value.inWindow = true
		n.inWindow[t.Class]++
		n.window.Enter()
		n.start(t)
	}
	if n.registrations() == 0 { // the run is over, and no page need wait for the leave to end
		n.wideUntil, mayBeWide = 0, false
	}
	if n.wide && !mayBeWide && n.window.Used() <= 1 {
		n.wide = false
		n.touch()
	}
}

// takeLeave follows a grant, which renews or ends the leave for a wide window.
func (n *backlog) takeLeave(widens bool, now time.Duration) {
	n.wideUntil = 0
	if widens {
		n.wide, n.wideUntil = true, now+wideFor
	}
	n.fillWindow()
}

// nextRegistration returns the most urgent one that waits, or nil. A long one keeps its turn until it has a slot.
func (n *backlog) nextRegistration() *queue.Task[*Ticket] {
	t := n.waiting.InTurn()
	if t == nil || !t.Class.Registers() || t.Owner == LongOwner || n.holds(t.Class) || t.Class == queue.Standby && n.reads() {
		return nil
	}
	return t
}

// reads reports whether this puller has pages or history to read at the node. A window is outside the shares of the slots, so standbys then do without.
func (n *backlog) reads() bool {
	return n.waiting.Len(queue.History)+n.waiting.Len(queue.Page) > 0 || n.borrowed[queue.History]+n.borrowed[queue.Page] > 0
}

// registrations counts those that have started, with a slot or in the window.
func (n *backlog) registrations() int {
	count := n.window.Used()
	for class := range queue.Classes {
		if class.Registers() {
			count += int(n.borrowed[class])
		}
	}
	return count
}

// fits reports whether so many of the claim's tasks, waiting at the node together, are no more of its work
// than all windows together. A page that has not been measured may be any amount.
func (c *claim) fits(tasks int) bool {
	if c.queued.Class.Registers() || c.queued.Owner == LongOwner {
		return c.queued.Owner != LongOwner
	}
	return c.took > 0 && time.Duration(tasks)*c.took <= time.Duration(c.account.pool.slots)*queue.StandingWork
}

// mayWiden reports whether a grant may bring leave for a wide window.
func (p *pool) mayWiden(granted *claim, now time.Duration) bool {
	for _, a := range p.accounts {
		for _, c := range a.claims {
			if c.eligible() && (granted.yieldsTo(c, now) || !c.fits(max(1, p.queue.RunningIn(c.queued.Class)))) {
				return false
			}
		}
	}
	return now >= p.narrowUntil && p.hasPlaceFor(granted.account)
}

// hasPlaceFor reports whether a's window is among the few that may be wide. Those with the most urgent queues go first, and
// among equals each node has an order of its own. So every puller has leave on some nodes, and none is left to the last.
func (p *pool) hasPlaceFor(a *account) bool {
	var wide, queued, before int
	own := a.urgency()
	for _, other := range p.accounts {
		if other == a || !other.eligible() {
			continue
		}
		if other.wide {
			wide++
		}
		if urgency := other.urgency(); urgency > 0 {
			queued++
			if urgency > own || urgency == own && homeOf(p.id, []string{a.session.addr, other.session.addr}) != a.session.addr {
				before++
			}
		}
	}
	if queued >= mostWide {
		return max(wide, before) < mostWide-1
	}
	return max(wide, before) < mostWide
}

// urgency is 0 for a borrower with no long queue of registrations, and highest for one of recoveries.
func (a *account) urgency() (most int) {
	for lane, c := range a.claims {
		if lane.Class.Registers() && lane.Owner != LongOwner && c.waiting > longQueue {
			most = max(most, int(queue.Classes-lane.Class))
		}
	}
	return most
}

// yieldsTo reports whether the claim does without a wide window, which is outside the shares of the slots, for the sake of other.
// A standby's would take as much of the node as a window that streams wait for. It would also leave reads
// only a few slots, however little use the puller made of it, but those it passes once it is overdue.
func (c *claim) yieldsTo(other *claim, now time.Duration) bool {
	switch class := other.queued.Class; {
	case c.account.awaited():
		return false // Its window serves those first, and each grant renews or ends its leave.
	case class.Registers():
		return class != queue.Standby && other.waiting > longQueue
	default:
		return c.queued.Due > now
	}
}

// awaited reports whether the borrower has registrations waiting that are no standby's.
func (a *account) awaited() bool {
	for lane := range a.claims {
		if lane.Class.Registers() && lane.Class != queue.Standby {
			return true
		}
	}
	return false
}

// mayStart reports whether the claim may have another slot, given the windows.
func (c *claim) mayStart() bool {
	p := c.account.pool
	return !p.wide || c.fits(1+p.queue.RunningIn(c.queued.Class)) && !c.sitsOut()
}

// sitsOut reports whether the claim waits for the end of a failover. The one slot that each class keeps otherwise would prolong that by a third.
func (c *claim) sitsOut() bool {
	switch p := c.account.pool; {
	case p.failoverAt == 0:
		return false
	case c.queued.Class == queue.Standby:
		return c.queued.Due+standbyPatience > p.failoverAt
	default:
		return c.queued.Class == queue.Page && c.queued.Due > p.failoverAt
	}
}

// failsOver reports whether many of the borrower's shards wait to recover. Those that keep failing, or are polled, have other lanes.
func (a *account) failsOver() bool {
	c := a.claims[queue.Lane{Class: queue.Recovery}]
	return c != nil && c.waiting >= failoverTasks
}

// next gives a free slot to a claim that may start, if there is one.
func (p *pool) next(now time.Duration) *queue.Claim[*claim] {
	wasWide := p.wide
	p.wide, p.failoverAt = false, 0
	for _, a := range p.accounts {
		if a.wide && a.eligible() {
			if p.wide = true; a.failsOver() {
				p.failoverAt = now
			}
		}
	}
	if p.wide || wasWide {
		for _, a := range p.accounts {
			a.requeue()
		}
	}
	return p.queue.Next(now)
}
