package slots

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

var (
	errNotLending   = status.Error(codes.Unavailable, "this puller is starting or stopping, and lends no slots")
	errSessionEnded = status.Error(codes.Aborted, "the lease on slots has ended")
)

// lender schedules the whole cluster's tasks on the nodes homed at this puller.
// Every method leaves no slot free that it could grant.
type lender struct {
	self string
	// sparesThreads keeps pages to half of each node's read pool.
	sparesThreads bool

	mu       sync.Mutex // guards the rest, and every session and pool
	cap      int
	members  []string
	aside    []string            // the members that stand aside
	lending  bool                // from the first setMembers until stop
	sessions map[string]*session // by borrower, this puller included
	pools    map[uint64]*pool
	// absent has the members with no session, and for how many more ticks each is taken for dead. One that fell silent, or
	// stays a member, may only be cut off, and be lending its own share.
	absent map[string]int
	// lapses counts the leases that ran out, but for those of borrowers that were leaving anyway.
	lapses atomic.Int64
}

func newLender(self string) *lender {
	return &lender{self: self, sessions: make(map[string]*session), pools: make(map[uint64]*pool), absent: make(map[string]int)}
}

func (l *lender) setCap(slots int, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cap = slots
	l.reviewLocked(now)
}

// setMembers holds a place for each new member, so that nothing is granted until
// it has said what it runs.
func (l *lender) setMembers(members []string, now time.Duration, aside ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, addr := range members {
		if l.sessions[addr] == nil && !slices.Contains(l.members, addr) {
			s := newSession(addr, nil, now+patienceTicks*tick)
			l.sessions[addr], s.ticksLeft = s, absenceTicks
		}
	}
	for addr, s := range l.sessions {
		if s.ticksLeft > 0 && !slices.Contains(members, addr) {
			s.ticksLeft = min(s.ticksLeft, partingTicks)
		}
	}
	maps.DeleteFunc(l.absent, func(addr string, _ int) bool { return !slices.Contains(members, addr) })
	l.members, l.aside, l.lending = members, aside, true
	l.reviewLocked(now)
}

// open begins a session in place of the borrower's previous one. This puller's own never lapses.
func (l *lender) open(addr string, wake wait.Signal, now time.Duration) (*session, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.lending {
		return nil, errNotLending
	}
	if old := l.sessions[addr]; old != nil {
		l.endLocked(old)
	}
	s := newSession(addr, wake, now+lease)
	l.sessions[addr] = s
	delete(l.absent, addr)
	l.reviewLocked(now)
	return s, nil
}

// receive applies a borrower's report and renews its lease.
func (l *lender) receive(s *session, req *peerv1.BorrowRequest, now time.Duration) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sessions[s.addr] != s {
		return errSessionEnded
	}
	if err := s.validate(req); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	s.leaseEnd, s.echo = leaseEnd(req.Stamp, now), req.Stamp.GetSentNanos()
	s.loads = cmp.Or(req.Loads, s.loads)
	touched := s.settle(int(req.GrantsSeen - s.settled))
	if req.View != nil {
		s.homes = req.View.Homes
		for _, p := range l.pools {
			l.enrolLocked(p, s)
		}
	}
	for _, usage := range req.Nodes {
		p := l.poolLocked(usage.NodeId)
		if a := p.accounts[s]; a != nil {
			wasUnanswered := a.unanswered
			a.update(usage, now)
			resized := usage.ReadThreads != 0 && usage.ReadThreads != p.readThreads
			if resized {
				p.readThreads = usage.ReadThreads
			}
			if resized || wasUnanswered || !a.eligible() { // what it holds bears on the others' limit
				l.tallyLocked(p)
			}
			touched = append(touched, p)
		}
	}
	if l.noteLapsesLocked(now) || req.View != nil {
		l.reviewLocked(now)
	}
	for _, p := range touched {
		p.dispatch(now)
	}
	return nil
}

// respond returns the grants that the borrower has yet to be sent.
func (l *lender) respond(s *session, now time.Duration) *peerv1.BorrowResponse {
	l.mu.Lock()
	defer l.mu.Unlock()
	resp := &peerv1.BorrowResponse{Grants: s.unsent, Stamp: &peerv1.Stamp{SentNanos: int64(now), EchoNanos: s.echo}}
	s.unsent = nil
	return resp
}

// disconnect stops granting to a borrower whose stream broke.
func (l *lender) disconnect(s *session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.ticksLeft = partingTicks
	l.requeueLocked(s)
}

// tick takes back the slots of disconnected borrowers, whom it returns, and has the
// others sent a heartbeat.
func (l *lender) tick(now time.Duration) (expired []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for addr, s := range l.sessions {
		if s.ticksLeft == 1 {
			l.endLocked(s)
			expired = append(expired, addr)
			if slices.Contains(l.members, addr) {
				l.absent[addr] = absenceTicks
				if s.lapsed && s.lapsedTicks > holdTicks {
					l.absent[addr] = 0
				}
			}
		}
		s.ticksLeft = max(s.ticksLeft-1, 0)
		s.lapsedTicks++
		s.wake.Raise()
	}
	for addr, ticks := range l.absent {
		l.absent[addr] = max(ticks-1, 0)
	}
	for _, p := range l.pools {
		p.disputeTicks++
		p.cutTicks++
	}
	l.reviewLocked(now)
	return expired
}

// stop ends every session, so that a server can shut down gracefully.
func (l *lender) stop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lending = false
	for _, s := range l.sessions {
		l.endLocked(s)
	}
}

func (l *lender) endLocked(s *session) {
	s.homes = nil
	for _, p := range l.pools {
		l.enrolLocked(p, s)
	}
	s.settle(len(s.unseen))
	delete(l.sessions, s.addr)
	close(s.ended)
}

// enrolLocked leaves the borrower with an empty account if its view makes this
// puller the pool's home, and otherwise with none.
func (l *lender) enrolLocked(p *pool, s *session) {
	a := p.accounts[s]
	if a != nil {
		a.update(&peerv1.NodeUsage{Running: make([]uint32, queue.Classes)}, 0)
	}
	switch {
	case homeOf(p.id, s.homes) != l.self:
		delete(p.accounts, s)
	case a == nil:
		p.accounts[s] = &account{pool: p, session: s, claims: make(map[queue.Lane]*claim)}
	}
}

func (l *lender) poolLocked(node uint64) *pool {
	p := l.pools[node]
	if p == nil {
		p = &pool{id: node, queue: queue.NewNode[*claim](l.cap), accounts: make(map[*session]*account)}
		l.pools[node] = p
		for _, s := range l.sessions {
			l.enrolLocked(p, s)
		}
		l.tallyLocked(p)
	}
	return p
}

// reviewLocked follows up on a change that may concern every pool.
func (l *lender) reviewLocked(now time.Duration) {
	l.noteLapsesLocked(now)
	for _, p := range l.pools {
		l.tallyLocked(p)
		p.dispatch(now)
	}
}

// tallyLocked divides p's slots among all the pullers that may be alive.
func (l *lender) tallyLocked(p *pool) {
	shares := len(l.sessions)
	for _, ticks := range l.absent {
		if ticks == 0 {
			shares++
		}
	}
	// One that stands aside gives its share up only by its own word, and to the home that counts its tasks.
	for s, a := range p.accounts {
		if a.share = 1; slices.Contains(l.aside, s.addr) && !slices.Contains(s.homes, s.addr) {
			a.share, shares = 0, shares-1
		}
	}
	pages := l.cap
	if l.sparesThreads {
		pages = min(pages, pagesFor(p.readThreads))
	}
	p.tally(l.sessions, shares, l.cap, pages)
}

// noteLapsesLocked reports whether any lease has run out or been restored.
func (l *lender) noteLapsesLocked(now time.Duration) (changed bool) {
	for _, s := range l.sessions {
		if lapsed := now >= s.leaseEnd && s.addr != l.self; lapsed != s.lapsed {
			s.lapsed, s.lapsedTicks, changed = lapsed, 0, true
			if leaving := s.ticksLeft > 0 && s.ticksLeft <= partingTicks; lapsed && !leaving {
				l.lapses.Add(1)
			}
			l.requeueLocked(s)
		}
	}
	return changed
}

// requeueLocked follows a change in whether a borrower can use slots.
func (l *lender) requeueLocked(s *session) {
	for _, p := range l.pools {
		if a := p.accounts[s]; a != nil {
			a.requeue()
		}
	}
}
