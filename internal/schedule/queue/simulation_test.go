package queue_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidwall/btree"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// TestSimulation plays seeded hostile histories on three pullers, and checks, after every event,
// that no slot idles or leaks, the cap holds and nothing waits ten minutes. Each
// history offers no more work than some order could serve in time.
func TestSimulation(t *testing.T) {
	for seed := range uint64(2000) {
		if err := newSimulation(seed).run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

const (
	// Tasks are slow, so that a few hundred fill a node for minutes.
	registrationCost = time.Second
	pageCost         = 2 * time.Second
	// timeout is when a caller gives up on a task that runs on a dead node.
	timeout = 10 * time.Second
)

type job struct {
	task     queue.Task[*job]
	node     *node
	puller   int
	running  bool
	attempts int           // tells a stale completion from the current one
	failsTo  time.Duration // until then, each success is followed by another error
}

type node struct {
	queue *cluster[*job]
	cap   int
	// ceiling is the cap, or what ran when it was lowered, until that has drained.
	ceiling          int
	waiting, running int
	dead             bool
}

type simulation struct {
	random *rand.Rand
	now    time.Duration
	events btree.Map[time.Duration, func()]
	nodes  []*node // the first never dies
	jobs   []*job
}

func newSimulation(seed uint64) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0))}
	for range 1 + s.random.IntN(2) {
		n := &node{queue: newCluster[*job]()}
		s.setCap(n)
		s.nodes = append(s.nodes, n)
	}
	for owner := range s.random.Uint64N(4) {
		s.within(time.Minute, func() { s.scan(owner) })
	}
	for range s.random.IntN(3) {
		s.within(9*time.Minute, s.burst)
	}
	if s.random.IntN(3) == 0 {
		s.within(time.Minute, s.churn)
	}
	for range s.random.IntN(20) {
		s.within(10*time.Minute, s.outrun)
	}
	for range s.random.IntN(4) {
		s.within(10*time.Minute, func() { s.setCap(s.anyNode()) })
	}
	s.within(20*time.Minute, func() { s.deleteOwner(s.random.Uint64N(4)) })
	s.within(20*time.Minute, s.killNode)
	return s
}

func (s *simulation) run() error {
	for s.events.Len() > 0 {
		var event func()
		s.now, event, _ = s.events.PopMin()
		event()
		for i, n := range s.nodes {
			if err := s.step(n); err != nil {
				return fmt.Errorf("at %v on node %d: %w", s.now, i, err)
			}
		}
	}
	for i, n := range s.nodes {
		if n.waiting > 0 || n.queue.Running() > 0 {
			return fmt.Errorf("node %d ends with %d waiting and %d running", i, n.waiting, n.queue.Running())
		}
	}
	return nil
}

// step starts what the queue says, and checks it against the simulation's own
// counts as well as with the checks that run in production.
func (s *simulation) step(n *node) error {
	n.ceiling = max(n.cap, min(n.ceiling, n.running))
	for task := n.queue.next(s.now); task != nil; task = n.queue.next(s.now) {
		if wait := s.now - task.Since; wait > queue.MaxWait {
			return fmt.Errorf("a %v task started after %v", task.Class, wait)
		}
		s.start(task.Value)
	}
	if n.running > n.ceiling || n.running < n.cap && n.waiting > 0 {
		return fmt.Errorf("%d run and %d wait with a cap of %d", n.running, n.waiting, n.cap)
	}
	err := n.queue.CheckSlots(n.running)
	for i := range n.queue.pullers {
		err = errors.Join(err, n.queue.pullers[i].CheckWaits(s.now))
	}
	return err
}

func (s *simulation) within(limit time.Duration, event func()) {
	at := s.now + time.Duration(s.random.Int64N(int64(limit)))
	for _, taken := s.events.Get(at); taken; _, taken = s.events.Get(at) {
		at++
	}
	s.events.Set(at, event)
}

func (s *simulation) anyNode() *node { return s.nodes[s.random.IntN(len(s.nodes))] }

func (s *simulation) create(lane queue.Lane, rank uint64, dueIn time.Duration) *job {
	j := &job{node: s.anyNode(), puller: s.random.IntN(3)}
	j.task = queue.Task[*job]{Order: queue.Order{Lane: lane, Rank: rank, Due: s.now + dueIn}, Since: s.now, Value: j}
	s.jobs = append(s.jobs, j)
	s.submit(j)
	return j
}

func (s *simulation) submit(j *job) {
	if j.node.dead {
		j.node = s.nodes[0]
	}
	j.node.waiting++
	j.node.queue.add(j.puller, &j.task)
}

// release is what a caller does in every case: it cancels or frees.
func (s *simulation) release(j *job) (wasActive bool) {
	switch {
	case j.running:
		j.running = false
		j.node.running--
		j.node.queue.finish(j.puller, &j.task)
	case j.task.Waiting():
		j.node.waiting--
		j.node.queue.remove(j.puller, &j.task)
	default:
		return false
	}
	j.attempts++
	return true
}

func (s *simulation) start(j *job) {
	j.running = true
	j.node.waiting--
	j.node.running++
	cost := pageCost
	if j.task.Class.Registers() {
		cost = registrationCost
	}
	attempt := j.attempts
	s.within(cost, func() {
		if j.attempts != attempt || j.node.dead {
			return
		}
		s.release(j)
		if s.now < j.failsTo {
			j.task.Since, j.task.Due = s.now, s.now
			s.submit(j)
		}
	})
}

func (s *simulation) setCap(n *node) {
	n.cap = []int{1, 1, 2, 3, 6}[s.random.IntN(5)]
	n.queue.SetCap(n.cap)
}

// scan queues a subscription's pages, or a laggard's reads, spread over eight minutes.
func (s *simulation) scan(owner uint64) {
	count := 1 + s.random.IntN(100)
	lane := queue.BySize(queue.History+queue.Class(s.random.IntN(2)), uint64(count))
	for i := range count {
		s.create(lane, owner, 8*time.Minute*time.Duration(i)/time.Duration(count))
	}
}

func (s *simulation) burst() {
	class := queue.Class(s.random.IntN(int(queue.History)))
	for range s.random.IntN(60) {
		s.create(queue.Lane{Class: class, Owner: s.random.Uint64N(2)}, 0, time.Duration(class)*5*time.Second)
	}
}

// churn keeps more recoveries going than there are slots, for over ten minutes.
func (s *simulation) churn() {
	for range 20 {
		s.create(queue.Lane{Class: queue.Recovery}, 0, 0).failsTo = s.now + 11*time.Minute
	}
}

// outrun is an error that arrives before, or just after, its task has started.
func (s *simulation) outrun() {
	j := s.create(queue.Lane{Class: queue.Recovery}, 0, 0)
	s.within(registrationCost, func() { s.retry(j) })
}

// retry queues a task again without resetting its clock.
func (s *simulation) retry(j *job) {
	if s.release(j) {
		s.submit(j)
	}
}

func (s *simulation) deleteOwner(owner uint64) {
	for _, j := range s.jobs {
		if !j.task.Class.Registers() && j.task.Rank == owner {
			s.release(j)
		}
	}
}

// killNode makes a node's tasks hang until its shards are rerouted in bulk.
func (s *simulation) killNode() {
	n := s.anyNode()
	if n == s.nodes[0] {
		return
	}
	n.dead = true
	s.within(timeout, func() {
		for _, j := range s.jobs {
			if j.node == n {
				s.retry(j)
			}
		}
	})
}
