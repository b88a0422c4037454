package slots

import (
	"errors"
	"fmt"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// session is the lender's end of one borrower's stream. It stands for a puller
// that may be running tasks, so it lasts however silent the stream, and outlives it a little.
type session struct {
	addr  string
	homes []string          // the borrower's view; empty for a member not heard from yet
	wake  wait.Signal       // raised when there is something to send
	ended chan struct{}     // closed when the lender has forgotten the session
	loads *peerv1.NodeLoads // nil until it has told them
	echo  int64             // the borrower's last stamp

	// lapsed is set from leaseEnd on. A lapsed borrower gets no grants, and may be borrowing elsewhere.
	leaseEnd    time.Duration
	lapsed      bool
	lapsedTicks int
	// ticksLeft is 0 while there is a stream, and otherwise counts down to the session's end.
	ticksLeft int

	unsent  []*peerv1.SlotGrant
	unseen  []*claim // one per grant that no report accounts for yet, oldest first
	settled uint64   // how many grants came before those
}

func newSession(addr string, wake wait.Signal, leaseEnd time.Duration) *session {
	return &session{addr: addr, wake: wake, leaseEnd: leaseEnd, ended: make(chan struct{})}
}

func (s *session) grant(c *claim, now time.Duration) {
	s.unseen = append(s.unseen, c)
	a := c.account
	if c.queued.Owner == LongOwner {
		a.pool.narrowUntil = now + term
	}
	widens := c.queued.Class.Registers() && c.wanted() && a.pool.mayWiden(c, now)
	if widens {
		a.wide, a.widenedBy = true, s.settled+uint64(len(s.unseen))
	}
	s.unsent = append(s.unsent, &peerv1.SlotGrant{
		NodeId: a.pool.id, Class: uint32(c.queued.Class), Priority: int32(c.queued.Priority), Owner: c.queued.Owner, WidensWindow: widens,
	})
	s.wake.Raise()
}

// settle accounts for the oldest n grants in flight, and returns their pools.
func (s *session) settle(n int) (pools []*pool) {
	for _, c := range s.unseen[:n] {
		c.settle()
		pools = append(pools, c.account.pool)
	}
	s.unseen = s.unseen[n:]
	s.settled += uint64(n)
	return pools
}

// validate refuses a request that would corrupt the lender's accounts.
func (s *session) validate(req *peerv1.BorrowRequest) error {
	if sent := s.settled + uint64(len(s.unseen)); req.GrantsSeen < s.settled || req.GrantsSeen > sent {
		return fmt.Errorf("grants_seen is %d, want %d to %d", req.GrantsSeen, s.settled, sent)
	}
	if req.View != nil && len(req.View.Homes) == 0 {
		return errors.New("the view names no home")
	}
	for _, usage := range req.Nodes {
		if len(usage.Running) != int(queue.Classes) {
			return fmt.Errorf("node %d counts %d classes of tasks, want %d", usage.NodeId, len(usage.Running), queue.Classes)
		}
		for _, d := range usage.Demands {
			if d.Class >= uint32(queue.Classes) {
				return fmt.Errorf("node %d has tasks of unknown class %d", usage.NodeId, d.Class)
			}
			if d.Priority < int32(queue.Aged) || d.Priority > int32(queue.Low) {
				return fmt.Errorf("node %d has tasks of unknown priority %d", usage.NodeId, d.Priority)
			}
		}
	}
	return nil
}
