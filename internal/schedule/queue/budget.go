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
	// The class Page also has a limit of its own on its bytes, and all classes have one on their number of tasks.
	pageBytes, tasks meter
	// served is the bytes that each class has had, divided by its weight. The class with the least goes next.
	served [Classes]float64
}

// NewBudget returns an empty budget.
func NewBudget[T Costly](bytesPerSecond float64, memory int64) *Budget[T] {
	return &Budget[T]{bytesPerSecond: bytesPerSecond, pageBytes: unlimited, tasks: unlimited, memory: newMemory[T](memory)}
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

// Rates are a Budget's limits for each second, which must be above 0. What PageBytes denies the class Page goes to the others.
type Rates struct{ Bytes, PageBytes, Tasks float64 }

// SetRates applies from now on.
func (b *Budget[T]) SetRates(r Rates, now time.Duration) {
	b.accrue(now)
	b.bytesPerSecond, b.pageBytes.perSecond, b.tasks.perSecond = r.Bytes, r.PageBytes, r.Tasks
}

// Started returns how many tasks have started, and the bytes that those of the class Page asked for.
func (b *Budget[T]) Started() (tasks, pageBytes int64) { return b.tasks.used, b.pageBytes.used }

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
		if wait := b.pageBytes.wait(); b.Len(Page) > 0 && wait > 0 {
			return nil, wait
		}
		return nil, Forever
	}
	cost := t.Value.Cost()
	short := float64(cost.Bytes) - b.credit
	if wait := max(time.Duration(math.Ceil(short/b.bytesPerSecond*float64(time.Second))), b.tasks.wait()); wait > 0 {
		return nil, wait
	}
	if b.tasks.use(1); t.Class == Page {
		b.pageBytes.use(cost.Bytes)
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
		if class == Page && b.pageBytes.wait() > 0 {
			continue
		}
		if t := b.inTurnOf(class); t != nil && (best == nil || b.servedWith(t) < b.servedWith(best)) {
			best = t
		}
	}
	return best
}

// servedWith charges a task for the rate of which it takes more: that of bytes, or that of tasks.
func (b *Budget[T]) servedWith(t *Task[T]) float64 {
	return b.served[t.Class] + max(float64(t.Value.Cost().Bytes), b.bytesPerSecond/b.tasks.perSecond)/float64(t.Class.weight(false))
}

func (b *Budget[T]) accrue(now time.Duration) {
	b.credit += b.bytesPerSecond * (now - b.creditAt).Seconds()
	b.pageBytes.accrue(now - b.creditAt)
	b.tasks.accrue(now - b.creditAt)
	b.creditAt = now
}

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
