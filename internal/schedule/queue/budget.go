package queue

import (
	"math"
	"time"
)

// Forever is the wait of a Budget in which time alone will start nothing.
const Forever = time.Duration(math.MaxInt64)

// burst is how much unused rate a Budget saves up. It covers a late timer, and fits a link's queue.
const burst = 20 * time.Millisecond

// Cost is what a task takes from a Budget: bytes of its rate, and memory until it gives that back.
type Cost struct {
	Bytes, Memory int64
	// Repair says that the memory is an established stream's, for which some is kept.
	Repair bool
}

// Costly is a value that knows its task's cost, which must not change while it waits.
type Costly interface{ Cost() Cost }

// Budget lets one puller's bulk work go at a rate, and within some memory.
type Budget[T Costly] struct {
	Backlog[T]

	bytesPerSecond float64
	// credit is the bytes that may go, as of creditAt.
	credit   float64
	creditAt time.Duration
	// savingFor is the most that a task in turn has cost since none waited. Small tasks that pass it leave its savings alone.
	savingFor int64
	spent     int64
	memory    memory[T]
	// The class Page also has limits of its own, on its bytes and on its number of tasks.
	pageBytes, pages meter
	// served is the bytes that each class has had, divided by its weight. The class with the least goes next.
	served [Classes]float64
}

// NewBudget returns an empty budget.
func NewBudget[T Costly](bytesPerSecond float64, memory int64) *Budget[T] {
	return &Budget[T]{bytesPerSecond: bytesPerSecond, pageBytes: unlimited, pages: unlimited, memory: newMemory[T](memory)}
}

// Add makes a task wait.
func (b *Budget[T]) Add(t *Task[T]) {
	b.Backlog.Add(t)
	b.memory.add(t)
}

// Remove cancels a task. It does nothing if the task is not waiting.
func (b *Budget[T]) Remove(t *Task[T]) {
	b.memory.remove(t)
	b.Backlog.Remove(t)
}

// SetRate changes the rate, which must be above 0.
func (b *Budget[T]) SetRate(bytesPerSecond float64, now time.Duration) {
	b.accrue(now)
	b.bytesPerSecond = bytesPerSecond
}

// SetPageRates limits the class Page from now on. What that leaves goes to the other classes.
func (b *Budget[T]) SetPageRates(bytesPerSecond, tasksPerSecond float64, now time.Duration) {
	b.accrue(now)
	b.pageBytes.perSecond, b.pages.perSecond = bytesPerSecond, tasksPerSecond
}

// PagesUsed returns how many tasks of the class Page have started, and the bytes that they asked for.
func (b *Budget[T]) PagesUsed() (tasks, bytes int64) { return b.pages.used, b.pageBytes.used }

// Used returns all the bytes spent so far, and the memory that is held now.
func (b *Budget[T]) Used() Cost { return Cost{Bytes: b.spent, Memory: b.memory.used} }

// Settle takes more, or gives back what is negative. It corrects estimates and frees memory.
func (b *Budget[T]) Settle(extra Cost) {
	b.credit -= float64(extra.Bytes)
	b.spent += extra.Bytes
	b.memory.settle(extra)
}

// Next starts the task in turn, or one that may pass it while it lacks memory, and returns it. If that must
// wait, it says for how long, which is Forever if nothing waits, or memory is short.
func (b *Budget[T]) Next(now time.Duration) (_ *Task[T], wait time.Duration) {
	b.accrue(now)
	b.noteShortage(now)
	inTurn := b.pick()
	t := inTurn
	if t != nil && !b.memory.fits(t) {
		t = b.passer()
	}
	// Tasks are saved up for, since a debt would hold up a repair that comes next.
	if t != nil {
		b.savingFor = max(b.savingFor, t.Value.Cost().Bytes)
	}
	b.credit = min(b.credit, float64(b.savingFor)+b.bytesPerSecond*burst.Seconds())
	if t == nil {
		if inTurn == nil {
			b.savingFor = 0
		}
		if wait := b.pageWait(); b.Len(Page) > 0 && wait > 0 {
			return nil, wait
		}
		return nil, Forever
	}
	cost := t.Value.Cost()
	if short := float64(cost.Bytes) - b.credit; short > 0 {
		return nil, time.Duration(math.Ceil(short / b.bytesPerSecond * float64(time.Second)))
	}
	if t.Class == Page {
		b.pageBytes.use(cost.Bytes)
		b.pages.use(1)
	}
	if t == inTurn {
		b.useTurn(t)
	}
	b.Remove(t)
	b.Settle(cost)
	if cost.Memory > 0 {
		b.memory.short[t.Class] = false
	}
	return t, 0
}

// useTurn is not called for a task that passes, which takes only what the one in turn could not use.
func (b *Budget[T]) useTurn(t *Task[T]) {
	b.served[t.Class] = b.servedWith(t)
	for class := range Classes {
		if b.Len(class) == 0 { // it gets no credit for the time in which it wants nothing
			b.served[class] = max(b.served[class], b.served[t.Class])
		}
	}
	b.memory.remove(t)
	b.Take(t)
}

// pick is the whole ordering rule for a budget: the lane in turn of the class that would
// then have had the least for its weight.
func (b *Budget[T]) pick() (best *Task[T]) {
	for class := range Classes {
		if class == Page && b.pageWait() > 0 {
			continue
		}
		if t := b.inTurnOf(class); t != nil && (best == nil || b.servedWith(t) < b.servedWith(best)) {
			best = t
		}
	}
	return best
}

func (b *Budget[T]) servedWith(t *Task[T]) float64 {
	return b.served[t.Class] + float64(t.Value.Cost().Bytes)/float64(t.Class.weight(false))
}

func (b *Budget[T]) accrue(now time.Duration) {
	b.credit += b.bytesPerSecond * (now - b.creditAt).Seconds()
	b.pageBytes.accrue(now - b.creditAt)
	b.pages.accrue(now - b.creditAt)
	b.creditAt = now
}

func (b *Budget[T]) pageWait() time.Duration { return max(b.pageBytes.wait(), b.pages.wait()) }

// meter holds something to a rate, which may be infinite. More may be used while nothing is owed at that rate.
type meter struct {
	perSecond, debt float64
	used            int64
}

var unlimited = meter{perSecond: math.Inf(1)}

func (m *meter) use(amount int64) { m.debt, m.used = m.debt+float64(amount), m.used+amount }

func (m *meter) accrue(elapsed time.Duration) {
	if math.IsInf(m.perSecond, 1) {
		m.debt = 0
	} else {
		m.debt = max(m.debt-m.perSecond*elapsed.Seconds(), -m.perSecond*burst.Seconds())
	}
}

func (m *meter) wait() time.Duration {
	return time.Duration(math.Ceil(max(m.debt, 0) / m.perSecond * float64(time.Second)))
}
