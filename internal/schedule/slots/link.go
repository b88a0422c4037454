package slots

import (
	"slices"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// link is the borrower's end of its conversation with one lender.
type link struct {
	addr string
	wake wait.Signal // raised when there is something to report
	// reachable starts out true, so that a new member is not passed over while
	// the first connection is being made.
	reachable bool
	silence   int    // ticks since the lender last spoke in time
	hangUp    func() // ends the current stream; nil between streams

	grantsSeen uint64            // on the current stream
	echo       int64             // its last stamp
	resync     bool              // the next report must be a whole one
	changed    []*backlog        // otherwise it covers these
	loads      *peerv1.NodeLoads // the last that were sent
}

// setMembers returns the links that must now be run. Those to former members
// are hung up, and refuse to open again.
func (b *borrower) setMembers(members []string, aside ...string) (added []*link) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.members, b.aside = members, aside
	for _, addr := range members {
		if b.links[addr] == nil {
			b.links[addr] = &link{addr: addr, wake: wait.NewSignal(), reachable: true}
			added = append(added, b.links[addr])
		}
	}
	for addr, l := range b.links {
		if addr != b.self && !slices.Contains(members, addr) {
			delete(b.links, addr)
			if l.hangUp != nil {
				l.hangUp()
			}
		}
	}
	b.rehomeLocked()
	return added
}

// rehomeLocked gives every node to its first reachable member. From here on the
// old homes' grants are refused, so the running tasks that the new homes are about
// to hear of are all there are.
func (b *borrower) rehomeLocked() {
	// A slow puller keeps losing sight of the others, and each change of its mind would hold up their grants.
	isAside := slices.Contains(b.aside, b.self)
	homes := slices.DeleteFunc(slices.Clone(b.members), func(addr string) bool {
		return slices.Contains(b.aside, addr) || !b.links[addr].reachable && !isAside
	})
	if len(homes) == 0 {
		homes = []string{b.self}
	}
	if slices.Equal(homes, b.homes) {
		return
	}
	b.homes = homes
	for _, n := range b.nodes {
		n.home, n.changed = b.links[homeOf(n.id, homes)], false
	}
	for _, l := range b.links {
		l.resync, l.changed = true, nil
		l.wake.Raise()
	}
}

// open begins a stream, unless the lender is no longer a member.
func (b *borrower) open(l *link, hangUp func()) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	l.hangUp, l.grantsSeen, l.echo, l.resync = hangUp, 0, 0, true
	l.wake.Raise()
	return b.links[l.addr] == l
}

// lose ends a stream. It reports whether a reachable member was thereby lost.
func (b *borrower) lose(l *link) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	lost := l.reachable && b.links[l.addr] == l
	l.hangUp, l.reachable = nil, false
	b.rehomeLocked()
	return lost
}

// tick passes over the lenders that have fallen silent, whom it returns, and has
// all sent a heartbeat. A silent one's stream stays open, as a sign that this puller lives.
func (b *borrower) tick() (silent []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, l := range b.links {
		l.silence++
		if l.silence > leaseTicks && l.reachable && l.addr != b.self {
			l.reachable, silent = false, append(silent, l.addr)
			b.rehomeLocked()
		}
		l.wake.Raise()
	}
	for _, n := range b.nodes {
		n.fillWindow() // which finds a leave that has run out
	}
	return silent
}

// receive spends a lender's grants. Late ones go back, since their slots may be another's by now.
func (b *borrower) receive(l *link, resp *peerv1.BorrowResponse, now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	prompt := l.addr == b.self || now < leaseEnd(resp.Stamp, now)
	l.echo = resp.Stamp.GetSentNanos()
	for _, g := range resp.Grants {
		l.grantsSeen++
		if n := b.nodes[g.NodeId]; n != nil && n.home == l && g.Class < uint32(queue.Classes) {
			n.touch()
			if prompt {
				n.use(queue.Lane{Class: queue.Class(g.Class), Priority: queue.Priority(g.Priority), Owner: g.Owner}, now+term)
			}
			n.takeLeave(prompt && g.WidensWindow, now)
		}
	}
	if !prompt {
		return
	}
	l.silence = 0
	if !l.reachable {
		l.reachable = true
		b.rehomeLocked()
	}
}

// report returns what the lender has not been told yet, which may be nothing.
func (b *borrower) report(l *link, now time.Duration) *peerv1.BorrowRequest {
	b.mu.Lock()
	defer b.mu.Unlock()
	req := &peerv1.BorrowRequest{GrantsSeen: l.grantsSeen, Stamp: &peerv1.Stamp{SentNanos: int64(now), EchoNanos: l.echo}}
	if l.resync || l.loads != b.loadsMessage {
		req.Loads, l.loads = b.loadsMessage, b.loadsMessage
	}
	if l.resync {
		req.View = &peerv1.BorrowerView{Address: b.self, Homes: b.homes}
		l.resync = false
		for _, n := range b.nodes {
			if n.home == l {
				n.touch()
			}
		}
	}
	for _, n := range l.changed {
		req.Nodes, n.changed = append(req.Nodes, n.usage(now)), false
	}
	l.changed = l.changed[:0]
	return req
}

// usage is all that the borrower runs on the node's slots, and all that could start there.
func (n *backlog) usage(now time.Duration) *peerv1.NodeUsage {
	usage := &peerv1.NodeUsage{
		NodeId: n.id, Running: slices.Clone(n.borrowed[:]), Unanswered: n.probe.unanswered, WideWindow: n.wide, ReadThreads: n.readPool.threads,
	}
	for lane := range n.waiting.Lanes() {
		if n.holds(lane.Class) {
			continue
		}
		first, tasks, ranks := n.waiting.First(lane)
		usage.Demands = append(usage.Demands, &peerv1.SlotDemand{
			Class: uint32(lane.Class), Priority: int32(lane.Priority), Owner: lane.Owner, Waiting: uint64(tasks), Ranks: uint32(ranks),
			Rank: first.Rank, DueInNanos: int64(first.Due - now), TookNanos: int64(n.took[lane.Class]),
		})
	}
	return usage
}
