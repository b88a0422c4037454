package slots

import (
	"cmp"
	"math"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// Stats reports this puller's own tasks by class, and the whole cluster's on the
// nodes homed here, windows aside. The reports of all pullers add up.
func (b *Broker) Stats() ([]*fairfeedv1.QueueStatus, []*fairfeedv1.NodeStatus) {
	queues, _ := b.borrower.stats(b.now())
	return queues, b.lender.stats()
}

// stats returns the tasks by class, and the running ones by node.
func (b *borrower) stats(now time.Duration) ([]*fairfeedv1.QueueStatus, map[uint64]uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	queues := make([]*fairfeedv1.QueueStatus, queue.Classes)
	byNode := make(map[uint64]uint64, len(b.nodes))
	for class := range queue.Classes {
		q := &fairfeedv1.QueueStatus{Class: class.String()}
		for _, n := range b.nodes {
			running := uint64(n.borrowed[class] + n.inWindow[class])
			byNode[n.id] += running
			q.Running += running
			q.Queued += uint64(n.waiting.Len(class))
			if since, ok := n.waiting.Oldest(class); ok {
				q.OldestWaitSeconds = max(q.OldestWaitSeconds, (now - since).Seconds())
			}
		}
		queues[class] = q
	}
	return queues, byNode
}

func (l *lender) stats() (nodes []*fairfeedv1.NodeStatus) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.pools {
		if len(p.accounts) > 0 {
			_, waiting := p.load()
			nodes = append(nodes, &fairfeedv1.NodeStatus{Id: p.id, ScansRunning: uint32(p.queue.Running() + p.kept), TasksQueued: waiting})
		}
	}
	slices.SortFunc(nodes, func(a, b *fairfeedv1.NodeStatus) int { return cmp.Compare(a.Id, b.Id) })
	return nodes
}

// timeRegistration leans to the quickest, since the others may have waited behind other pullers' work.
func (n *backlog) timeRegistration(t *Ticket) {
	switch took := max(t.held-n.window.Wire(), 1); {
	case t.outstanding > 2:
	case n.registration == 0:
		n.registration = took
	case took < n.registration:
		n.registration += (took - n.registration) / 8
	default:
		n.registration += (min(took, 2*n.registration) - n.registration) / 64
	}
}

// RegistrationTime estimates how long a registration holds a slot, over the number of nodes. It is 0 before the first.
func (b *Broker) RegistrationTime() time.Duration {
	b.borrower.mu.Lock()
	defer b.borrower.mu.Unlock()
	var sum time.Duration
	nodes := 0
	for _, n := range b.borrower.nodes {
		if n.registration > 0 {
			sum, nodes = sum+n.registration, nodes+1
		}
	}
	return sum / time.Duration(max(nodes*nodes, 1))
}

// occupancy is the mean number of slots that some tasks have held, over each of occupancyPeriods.
type occupancy struct {
	means [2]float64
	at    time.Duration
}

var occupancyPeriods = [2]time.Duration{3 * time.Second, 30 * time.Second}

func (o *occupancy) add(held, now time.Duration) {
	for i, period := range occupancyPeriods {
		o.means[i] = o.means[i]*math.Exp((o.at-now).Seconds()/period.Seconds()) + held.Seconds()/period.Seconds()
	}
	o.at = now
}

// OtherSlots returns how many of a node's slots this puller keeps from pages. A burst that is brief, or over, counts for little.
func (b *Broker) OtherSlots(node uint64) float64 {
	b.borrower.mu.Lock()
	defer b.borrower.mu.Unlock()
	n := b.borrower.nodes[node]
	if n == nil {
		return 0
	}
	n.others.add(0, b.borrower.now())
	return slices.Min(n.others.means[:])
}
