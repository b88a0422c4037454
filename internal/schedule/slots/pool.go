package slots

import (
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// pool is one storage node's slots, at its home. The queue's running tasks are those that the
// accounts report plus the grants still on their way. Those of a borrower that is away are set aside.
type pool struct {
	id    uint64
	slots int
	// readThreads is the node's, or 0 until a borrower has said.
	readThreads uint32
	queue       *queue.Node[*claim]
	accounts    map[*session]*account // of the borrowers that name this puller as the home
	// disputed is set while only some borrowers have an account. The others may
	// run tasks that are not counted here.
	disputed     bool
	disputeTicks int
	// cutTicks is how long the node has answered some borrowers and not others.
	cutTicks int
	// kept is how many slots are kept for borrowers that are away. If that leaves none, the pool is
	// overdrawn: it lends one more, to registrations alone, whose windows need the leave that comes with it.
	kept      int
	overdrawn bool
	// wide is set while some borrower's window is.
	wide bool
	// failoverAt is the time of the last look at the queue if such a window then had many recoveries to make, and otherwise 0.
	failoverAt time.Duration
	// Until narrowUntil, a long catch-up that it has granted may still be waiting at the node.
	narrowUntil time.Duration
}

// account is one borrower's use of a pool.
type account struct {
	pool    *pool
	session *session
	running [queue.Classes]uint32
	// share is 1, or 0 if the borrower stands aside.
	share int
	// holder counts those, and the grants on their way to the borrower.
	holder queue.Holder
	claims map[queue.Lane]*claim
	// unanswered is set while the borrower cannot get through to the node.
	unanswered bool
	// wide is set while its window may hold several registrations. The session's grant number widenedBy last allowed that.
	wide      bool
	widenedBy uint64
}

// claim stands in the queue for all of a borrower's tasks in one lane.
// It is in the queue exactly when it is wanted and may start.
type claim struct {
	queued  queue.Claim[*claim]
	account *account
	waiting uint64        // as last reported
	unseen  uint64        // grants that the borrower had not seen by then
	took    time.Duration // by its last task
}

func (p *pool) suspended() bool { return p.disputed && p.disputeTicks <= patienceTicks }

// tally starts or ends a dispute over the home, and sets how many of the node's slots are lent.
// That is only the share of the borrowers who are certain to use no other home. So
// pullers that lose sight of each other split the slots instead of each taking all.
func (p *pool) tally(sessions map[string]*session, shares, slots, pages int) {
	// present and dissenting count the prompt borrowers that do and do not name this puller as the home, and sharing the former's shares.
	// kept is the slots of those that lapsed lately or have no share, cutOff of those that the node does not answer, and answered the others' work.
	var present, sharing, dissenting, answered, kept, cutOff, registering int
	for _, s := range sessions {
		switch a := p.accounts[s]; {
		case a == nil:
			if !s.lapsed {
				dissenting++
			}
		case s.lapsed && (s.lapsedTicks <= holdTicks || a.share == 0):
			kept += a.holder.Held()
		case s.lapsed:
		case a.unanswered:
			present, sharing, cutOff = present+1, sharing+a.share, cutOff+a.holder.Held()
			registering += a.registrations()
		default:
			present, sharing, answered = present+1, sharing+a.share, answered+a.holder.Held()+len(a.claims)
		}
	}
	if disputed := present > 0 && dissenting > 0; disputed != p.disputed {
		p.disputed, p.disputeTicks = disputed, 0
	}
	// Only a borrower with tasks probes the node, and so can vouch for it.
	if cutOff == 0 || answered == 0 {
		p.cutTicks = 0
	} else if p.cutTicks >= absenceTicks { // until then its requests may only be slow, and still arrive
		cutOff = 0
	} else if p.cutTicks >= leaseTicks { // registrations may queue at a node, as they do in a window
		cutOff -= registering
	}
	share := max(1, slots*sharing/max(1, shares))
	lent := min(slots-kept, share) - cutOff
	p.slots, p.kept, p.overdrawn = slots, kept+cutOff, lent <= 0 && kept+cutOff > 0
	if p.overdrawn {
		lent = 1
	}
	p.queue.SetCap(lent)
	if pages < slots {
		pages = max(1, pages*sharing/max(1, shares))
	}
	p.queue.SetPageCap(pages)
	for _, a := range p.accounts {
		p.queue.SetAside(&a.holder, a.away())
		a.requeue()
	}
}

// dispatch grants every free slot.
func (p *pool) dispatch(now time.Duration) {
	if p.suspended() {
		return
	}
	for won := p.next(now); won != nil; won = p.next(now) {
		c := won.Value
		c.unseen++
		c.requeue()
		c.account.session.grant(c, now)
	}
}

// load returns the slots that borrowers hold and the tasks that wait for one.
func (p *pool) load() (held int, waiting uint64) {
	for _, a := range p.accounts {
		for _, n := range a.running {
			held += int(n)
		}
		for _, c := range a.claims {
			if c.wanted() {
				waiting += c.waiting - c.unseen
			}
		}
	}
	return held, waiting
}

// update replaces what the borrower last reported.
func (a *account) update(usage *peerv1.NodeUsage, now time.Duration) {
	for class, running := range usage.Running {
		a.pool.queue.Finish(&a.holder, queue.Class(class), int(a.running[class]))
		a.pool.queue.Adopt(&a.holder, queue.Class(class), int(running))
		a.running[class] = running
	}
	a.wide = usage.WideWindow || a.session.settled < a.widenedBy
	a.unanswered = usage.Unanswered
	for _, c := range a.claims {
		c.waiting = 0
	}
	for _, d := range usage.Demands {
		lane := queue.Lane{Class: queue.Class(d.Class), Priority: queue.Priority(d.Priority), Owner: d.Owner}
		c := a.claims[lane]
		if c == nil {
			c = &claim{account: a}
			c.queued.Lane, c.queued.Holder, c.queued.Value = lane, &a.holder, c
			a.claims[lane] = c
		}
		c.waiting, c.took = d.Waiting, time.Duration(d.TookNanos)
		c.queued.Rank, c.queued.Ranks, c.queued.Due = d.Rank, int(d.Ranks), now+time.Duration(d.DueInNanos)
	}
	a.requeue()
}

func (a *account) registrations() (count int) {
	for class, running := range a.running {
		if queue.Class(class).Registers() {
			count += int(running)
		}
	}
	return count
}

// away reports whether the borrower's tasks are stuck: it is not prompt, or the node does not answer it.
func (a *account) away() bool { return a.session.lapsed || a.unanswered }

// eligible reports whether the borrower could use a slot.
func (a *account) eligible() bool { return !a.away() && a.session.ticksLeft == 0 }

func (a *account) requeue() {
	for _, c := range a.claims {
		c.requeue()
	}
}

// settle ends a grant's time in flight. If the borrower used the slot, the same
// report counts it among the running tasks and brings the claim up to date.
func (c *claim) settle() {
	c.account.pool.queue.Finish(&c.account.holder, c.queued.Class, 1)
	c.unseen--
	c.waiting -= min(c.waiting, 1)
	c.requeue()
}

// eligible reports whether the pool has any slot that the claim could use.
func (c *claim) eligible() bool {
	return c.account.eligible() && (c.queued.Class.Registers() || !c.account.pool.overdrawn)
}

func (c *claim) wanted() bool { return c.waiting > c.unseen && c.eligible() }

func (c *claim) requeue() {
	queue := c.account.pool.queue
	if c.wanted() && c.mayStart() {
		queue.Add(&c.queued)
	} else {
		queue.Remove(&c.queued)
	}
	if c.waiting == 0 && c.unseen == 0 && c.account.claims[c.queued.Lane] == c {
		delete(c.account.claims, c.queued.Lane)
	}
}
