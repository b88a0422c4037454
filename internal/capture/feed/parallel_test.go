package feed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// TestNodesInParallel gives each of the feed's jobs a goroutine, for the race
// detector and the order of the mutexes. They share each instant of the fake clock.
func TestNodesInParallel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, seed, func(s *simulation) {
				p := &parallel{simulation: s}
				jobs := []func(*rand.Rand){p.mutate, p.routeOnce, p.observe, func(*rand.Rand) { s.publishOnce() }}
				for id := range uint64(modelNodes) {
					s.mu.Lock()
					n := s.nodeLocked(1 + id)
					s.mu.Unlock()
					jobs = append(jobs, func(random *rand.Rand) { p.talk(n, random) })
				}
				var all sync.WaitGroup
				for i, job := range jobs {
					all.Go(func() {
						random := rand.New(rand.NewPCG(seed, uint64(i)))
						for range 500 {
							job(random)
							time.Sleep(20 * time.Millisecond)
						}
					})
				}
				all.Wait()
				if s.memoryLimit < plentyOfMemory { // Which locks were shed can be told only in TestSimulation, which goes step by step.
					s.shedCommits = s.gaps("commit_without_prewrite")
					for n := range modelKeys {
						s.shedding[modelKey(n)] = s.store.clock
					}
				}
				s.check()
			})
		})
	}
}

type parallel struct {
	*simulation
	// storeMu guards the model, and is never held in a call to the feed.
	storeMu sync.Mutex
}

func (p *parallel) withStore(do func(*model)) {
	p.storeMu.Lock()
	defer p.storeMu.Unlock()
	do(p.store)
}

func (p *parallel) mutate(random *rand.Rand) {
	p.withStore(func(m *model) {
		for range 4 {
			m.write(m.anyKey())
		}
		switch random.IntN(20) {
		case 0, 1:
			m.split(m.anyKey())
		case 2:
			m.merge(m.anyKey())
		case 3:
			m.moveLeader(m.anyKey(), m.anyNode())
		default:
			m.publishResolved(m.anyNode())
		}
		p.now.Store(m.timestamp())
	})
}

func (p *parallel) talk(n *node, random *rand.Rand) {
	if random.IntN(100) == 0 {
		n.markDown(errors.New("crashed"))
		p.withStore(func(m *model) { m.nodes[n.id] = modelStream{} })
	}
	n.markUp(idleStream{}, func(error) {})
	_, requests := n.takeRequests()
	var batches []tikv.Batch
	p.withStore(func(m *model) {
		for m.nodes[n.id].inbox = requests; len(m.nodes[n.id].inbox) > 0; {
			m.serve(n.id)
		}
		for batch, ok := m.next(n.id); ok; batch, ok = m.next(n.id) {
			batches = append(batches, batch)
		}
	})
	for _, batch := range batches {
		if err := n.apply(&batch); err != nil {
			p.t.Error(err)
		}
	}
}

func (p *parallel) routeOnce(*rand.Rand) {
	recoveries, starts, _ := p.takeDue(time.Now())
	asked := recoveries.Union(starts)
	var routes []tikv.Route
	p.withStore(func(m *model) { routes = slices.Clone(m.shards) })
	p.useRoutes(slices.DeleteFunc(routes, func(r tikv.Route) bool { return !asked.Overlaps(r.Range) }))
	p.retryUnrouted(asked, nil)
	p.readSafepoint(0)
}

func (p *parallel) observe(random *rand.Rand) {
	some := set(modelKey(random.IntN(modelKeys)), "")
	watch := p.Watch(some, p.Now(), change.Previous(random.IntN(3)))
	defer watch.Close()
	watch.Mark()
	p.Missing(some, change.NoPrevious, keys.Progress{})
	p.Slowest(keys.Set{keys.Everything}, 5)
	p.Nodes("self")
	p.Load(some)
	for _, n := range p.allNodes() {
		n.check(false, true)
	}
	if random.IntN(30) == 0 {
		p.Retain(nil)
	}
}
