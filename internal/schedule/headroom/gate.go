package headroom

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// TryTakeMemory succeeds only if plenty times the amount is free, since it does not wait its turn.
const plenty = 16

// Gate runs a queue.Budget by the clock. It is safe for concurrent use.
type Gate struct {
	origin time.Time
	memory int64
	// The quanta are unbounded unless the link is short, or for newcomers some path.
	quantum, newcomersQuantum atomic.Int64
	room                      atomic.Pointer[float64]

	mu     sync.Mutex
	budget *queue.Budget[*Pass]
	timer  *time.Timer
	// shortage says what the rate is short of, in words.
	shortage, newcomersShortage, memoryShortage string
}

// Request asks for a Pass. Due only orders the requests of one Rank.
type Request struct {
	queue.Lane
	Rank uint64
	Due  time.Time
	queue.Cost
}

// Pass is a place in a gate's queue.
type Pass struct {
	gate    *Gate
	task    queue.Task[*Pass]
	cost    queue.Cost
	granted chan struct{}
}

// NewGate returns a gate that keeps to a rate, and lends so much memory.
func NewGate(bytesPerSecond float64, memory int64) *Gate {
	g := &Gate{origin: time.Now(), memory: memory, budget: queue.NewBudget[*Pass](bytesPerSecond, memory), shortage: "spare capacity", memoryShortage: "memory"}
	g.timer = time.AfterFunc(queue.Forever, func() { g.Settle(queue.Cost{}) })
	g.quantum.Store(math.MaxInt32)
	g.newcomersQuantum.Store(math.MaxInt32)
	g.room.Store(new(math.Inf(1)))
	return g
}

// Quantum returns the most bytes to ask for at a time. They go in one burst, behind which live work must wait.
func (g *Gate) Quantum(newcomer bool) int {
	if newcomer {
		return int(g.newcomersQuantum.Load())
	}
	return int(g.quantum.Load())
}

// Room returns the rate that a newcomer can get, which is infinite unless a link, a path or the processors have lately been full.
func (g *Gate) Room() float64 { return *g.room.Load() }

// Memory returns how much the gate lends in all.
func (g *Gate) Memory() int64 { return g.memory }

// Ask queues a request. Once it is granted, the caller owes its memory to Settle.
func (g *Gate) Ask(r Request) *Pass {
	p := &Pass{gate: g, cost: r.Cost, granted: make(chan struct{})}
	p.task = queue.Task[*Pass]{Order: queue.Order{Lane: r.Lane, Rank: r.Rank, Due: r.Due.Sub(g.origin)}, Value: p}
	g.change(func() { g.budget.Add(&p.task) })
	return p
}

// Wait returns nil once r is granted, and takes nothing if ctx ends first.
func (g *Gate) Wait(ctx context.Context, r Request) error {
	p := g.Ask(r)
	select {
	case <-p.granted:
	case <-ctx.Done():
		if p.Withdraw() {
			return context.Cause(ctx)
		}
	}
	return nil
}

// Cost implements queue.Costly.
func (p *Pass) Cost() queue.Cost { return p.cost }

// Granted is closed when the work may go.
func (p *Pass) Granted() <-chan struct{} { return p.granted }

// Withdraw leaves the queue. It reports false if the pass has been granted.
func (p *Pass) Withdraw() (withdrawn bool) {
	p.gate.change(func() {
		withdrawn = p.task.Waiting()
		p.gate.budget.Remove(&p.task)
	})
	return withdrawn
}

// Settle takes more than was asked for, or gives back what is negative.
func (g *Gate) Settle(extra queue.Cost) { g.change(func() { g.budget.Settle(extra) }) }

// TryTakeMemory takes more for work that has begun, if plenty is free.
func (g *Gate) TryTakeMemory(bytes int64) (taken bool) {
	g.change(func() {
		taken = g.budget.Used().Memory+plenty*bytes <= g.memory
		if taken {
			g.budget.Settle(queue.Cost{Memory: bytes})
		}
	})
	return taken
}

// Shortage says what requests wait for, or "" if nothing is short, and whether that is memory.
func (g *Gate) Shortage(newcomer bool) (waitingFor string, memory bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch short, _ := g.budget.MemoryShortage(time.Since(g.origin)); {
	case short:
		return g.memoryShortage, true
	case g.budget.InTurn() == nil:
		return "", false
	case newcomer && g.newcomersShortage != "":
		return g.newcomersShortage, false
	}
	return g.shortage, false
}

// MemoryShortage reports whether a request lacks memory, and for how long its class has got none.
func (g *Gate) MemoryShortage() (short bool, lasted time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.budget.MemoryShortage(time.Since(g.origin))
}

func (g *Gate) setRates(rates queue.Rates, shortage, newcomersShortage string) {
	g.change(func() {
		g.budget.SetRates(rates, time.Since(g.origin))
		g.shortage, g.newcomersShortage = shortage, newcomersShortage
	})
}

// Used returns all the bytes let through so far, and the memory that is lent now.
func (g *Gate) Used() queue.Cost {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.budget.Used()
}

// holdsHistory reports whether an established stream's old changes wait here.
func (g *Gate) holdsHistory() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.budget.Len(queue.History) > 0
}

func (g *Gate) granted() (requests, newcomersBytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.budget.Started()
}

// change applies an event to the budget, and grants what can then go.
func (g *Gate) change(event func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	event()
	for now := time.Since(g.origin); ; {
		t, wait := g.budget.Next(now)
		if t == nil {
			if wait != queue.Forever {
				g.timer.Reset(wait)
			}
			return
		}
		close(t.Value.granted)
	}
}
