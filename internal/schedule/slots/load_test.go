package slots_test

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
)

const loadNodes = 12

// store checks the cap as the storage nodes would see it.
type store struct {
	t            *testing.T
	cap, pullers int

	mu     sync.Mutex
	random *rand.Rand
	nodes  [loadNodes]struct{ pages, all, served int }
	// excess is the last time that the cap was broken.
	excess string
	// stalled says that the machine has kept the test waiting.
	stalled bool
}

func (s *store) serve(node uint64, class queue.Class, ticket *slots.Ticket) {
	pages := 1
	if class.Registers() {
		pages = 0
	}
	n := &s.nodes[node]
	s.mu.Lock()
	n.pages, n.all = n.pages+pages, n.all+1
	if n.pages > s.cap || n.all > s.cap+s.pullers {
		s.excess = fmt.Sprintf("node %d runs %d pages and %d tasks in all", node, n.pages, n.all)
	}
	cost := time.Duration(s.random.Int64N(int64(2*time.Millisecond))) * time.Duration(1+10*pages)
	s.mu.Unlock()

	time.Sleep(cost)

	s.mu.Lock()
	defer s.mu.Unlock()
	n.pages, n.all, n.served = n.pages-pages, n.all-1, n.served+pages
	ticket.Release()
}

func (s *store) watchForStalls() {
	for last := time.Now(); s.t.Context().Err() == nil; time.Sleep(time.Millisecond) {
		now := time.Now()
		s.mu.Lock()
		s.stalled, last = s.stalled || now.Sub(last) > 50*time.Millisecond, now
		s.mu.Unlock()
	}
}

// judge fails the test if the cap was broken, unless the machine is to blame. One that stalls for a
// second makes leases lapse, and the homes then lend more on purpose, as they do beside a frozen puller.
func (s *store) judge(pullers iter.Seq[*puller]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for p := range pullers {
		if s.stalled && p.metric(s.t, "slot_leases_lapsed_total") > 0 {
			s.t.Log("a lease has lapsed in a stall, so the cap is no longer judged")
			return
		}
	}
	if s.excess != "" {
		s.t.Fatal(s.excess)
	}
}

// awaitProgress returns once every node has served some more pages.
func (s *store) awaitProgress() {
	s.mu.Lock()
	before := s.nodes
	s.mu.Unlock()
	for node := range before {
		await(s.t, "pages on every node", func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.nodes[node].served > before[node].served+2*s.cap
		})
	}
}

// load keeps a task of each class going on every node, until stopped.
func (s *store) load(p *puller) (stop func()) {
	done := make(chan struct{})
	var wg sync.WaitGroup
	for node := range uint64(loadNodes) {
		for class := range queue.Classes {
			wg.Go(func() {
				for {
					task := p.probe(slots.Task{Node: node, Class: class})
					select {
					case <-done:
						task.Release()
						return
					case <-task.started:
						s.serve(node, class, task.Ticket)
					}
				}
			})
		}
	}
	stop = sync.OnceFunc(func() {
		close(done)
		wg.Wait()
	})
	s.t.Cleanup(stop)
	return stop
}

// TestCapHoldsThroughARollingRestart replaces every puller of a busy cluster that
// has more pullers than slots, with the news of each change spreading slowly.
func TestCapHoldsThroughARollingRestart(t *testing.T) {
	const size, slotsPerNode, newsDelay = 4, 2, 20 * time.Millisecond
	s := &store{t: t, cap: slotsPerNode, pullers: size + 1, random: rand.New(rand.NewPCG(1, 0))}
	go s.watchForStalls()
	pullers := startCluster(t, size, slotsPerNode)
	stops := make(map[*puller]func())
	for _, p := range pullers {
		stops[p] = s.load(p)
	}
	for round := range size {
		s.awaitProgress()
		joiner, leaver := startPuller(t, slotsPerNode), pullers[0]
		stops[joiner] = s.load(joiner)
		pullers = append(pullers, joiner)
		order := slices.Clone(pullers)
		if round%2 == 0 {
			slices.Reverse(order) // the joiner hears first
		}
		announce(order, newsDelay)
		s.awaitProgress()
		s.judge(maps.Keys(stops))

		stops[leaver]()
		leaver.stop()
		pullers = pullers[1:]
		announce(pullers, newsDelay)
	}
	s.awaitProgress()
	s.judge(maps.Keys(stops))

	for _, p := range pullers {
		stops[p]()
	}
	for _, p := range pullers {
		for node := range uint64(loadNodes) {
			p.awaitLent(t, node, 0, 0)
		}
		if n := p.metric(t, "scheduler_invariant_violations_total"); n > 0 {
			t.Errorf("%v invariant violations", n)
		}
	}
}

// BenchmarkColdStart registers a million shards on 60 nodes of 6 slots. With tasks
// that cost nothing, it shows the brokers' own limit.
func BenchmarkColdStart(b *testing.B) {
	const tasks, nodes = 1_000_000, 60
	for _, run := range []struct {
		pullers int
		cost    time.Duration
	}{{1, 0}, {3, 0}, {1, 2 * time.Millisecond}, {3, 2 * time.Millisecond}} {
		b.Run(fmt.Sprintf("pullers=%d,cost=%v", run.pullers, run.cost), func(b *testing.B) {
			c := startCluster(b, run.pullers, 6)
			for b.Loop() {
				var wg sync.WaitGroup
				wg.Add(tasks)
				start := func(ticket *slots.Ticket) {
					time.AfterFunc(run.cost, func() {
						ticket.Served()
						wg.Done()
					})
				}
				for i := range tasks {
					c[i/nodes%run.pullers].Submit(slots.Task{Node: uint64(i % nodes), Class: queue.Start, Start: start})
				}
				wg.Wait()
			}
		})
	}
}

// BenchmarkBacklog queues five million tasks, and cancels them in random order.
func BenchmarkBacklog(b *testing.B) {
	const tasks, nodes = 5_000_000, 600
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	tickets := make([]*slots.Ticket, tasks)
	order := rand.New(rand.NewPCG(1, 0)).Perm(tasks)
	for b.Loop() {
		clear(tickets)
		broker := slots.New(slots.Config{})
		empty, began := heap(), time.Now()
		for i := range tickets {
			tickets[i] = broker.Submit(slots.Task{Node: uint64(i % nodes), Class: queue.Start, Since: began, Due: began})
		}
		b.ReportMetric(float64(time.Since(began))/tasks, "ns/submit")
		b.ReportMetric((heap()-empty)/tasks, "B/task")
		began = time.Now()
		for _, i := range order {
			tickets[i].Release()
		}
		b.ReportMetric(float64(time.Since(began))/tasks, "ns/cancel")
	}
}
