package queue_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// spender always has one more task for a budget, until it has had all that it wants.
type spender struct {
	task        queue.Task[*spender]
	cost        queue.Cost
	got, wanted int64
	doneAt      time.Duration
}

func (s *spender) Cost() queue.Cost { return s.cost }

func newSpender(lane queue.Lane, rank uint64, messageBytes, wanted int64) *spender {
	s := &spender{cost: queue.Cost{Bytes: messageBytes}, wanted: wanted}
	s.task.Order, s.task.Value = queue.Order{Lane: lane, Rank: rank}, s
	return s
}

const mb = 1_000_000

// spend runs a budget of a megabyte a second until every spender is done, and checks that it keeps to that rate, and uses it all.
func spend(t *testing.T, spenders ...*spender) {
	t.Helper()
	budget := queue.NewBudget[*spender](mb, 0)
	for _, s := range spenders {
		budget.Add(&s.task)
	}
	for now := time.Duration(0); ; {
		task, wait := budget.Next(now)
		switch allowed := int64(now.Seconds() * mb); {
		case budget.Used().Bytes > allowed+1:
			t.Fatalf("%d bytes went in %v", budget.Used().Bytes, now)
		case wait == queue.Forever && budget.Used().Bytes < allowed*99/100:
			t.Fatalf("only %d bytes went in %v", budget.Used().Bytes, now)
		case wait == queue.Forever:
			return
		case task == nil:
			now += wait
			continue
		}
		s := task.Value
		s.got, s.doneAt = s.got+s.cost.Bytes, now
		if s.got < s.wanted {
			budget.Add(task)
		}
	}
}

func TestABudgetServesTheOldestAndLetsASmallOnePass(t *testing.T) {
	large, small := queue.BySize(queue.Page, 450_000), queue.BySize(queue.Page, 10)
	second, first, third := newSpender(large, 2, 1000, 10*mb), newSpender(large, 1, 1000, 10*mb), newSpender(small, 3, 1000, mb)
	spend(t, second, first, third)
	if third.doneAt > 3*time.Second || first.doneAt > 11*time.Second {
		t.Errorf("the small one took %v, and the oldest %v", third.doneAt, first.doneAt)
	}
}

// Whatever the sizes of their messages, repairs get most of the rate, and newcomers some.
func TestABudgetSharesBytesByWeight(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := func() int64 { return 1000 << random.IntN(10) }
		repair, page := newSpender(queue.Lane{Class: queue.History}, 0, size(), 400*mb), newSpender(queue.Lane{Class: queue.Page}, 0, size(), 25*mb)
		spend(t, page, repair)
		if page.doneAt < 215*time.Second || page.doneAt > 235*time.Second {
			t.Fatalf("seed %d: with a ninth of the rate, the newcomer took %v", seed, page.doneAt)
		}
	}
}

func TestABudgetLendsOnlyTheMemoryItHas(t *testing.T) {
	budget := queue.NewBudget[*spender](mb, 100)
	starts := func(memory int64) bool {
		s := &spender{cost: queue.Cost{Memory: memory}}
		s.task.Value = s
		budget.Add(&s.task)
		defer budget.Remove(&s.task)
		task, _ := budget.Next(0)
		return task != nil
	}
	if !starts(40) || !starts(39) || starts(40) || starts(500) {
		t.Errorf("it has lent %d of 100", budget.Used().Memory)
	}
	budget.Settle(queue.Cost{Memory: -40})
	if !starts(500) || starts(1) {
		t.Errorf("with half free, a row larger than the budget goes, and nothing after it; it has lent %d", budget.Used().Memory)
	}
}

func TestSmallTasksThatKeepComingDoNotStarveALargeOne(t *testing.T) {
	budget := queue.NewBudget[*spender](mb, 0)
	large := newSpender(queue.Lane{}, 2, mb/2, 0)
	budget.Add(&large.task)
	for now := time.Duration(0); large.task.Waiting(); now += 10 * time.Millisecond {
		if now > 2*time.Second {
			t.Fatal("half of the rate is unused, and the large task still waits")
		}
		budget.Add(&newSpender(queue.Lane{}, 1, mb/200, 0).task)
		for task, _ := budget.Next(now); task != nil; {
			task, _ = budget.Next(now)
		}
	}
}

func TestEachJobThatWaitsInALaneBringsItATurn(t *testing.T) {
	const crowd = 9
	alone := newSpender(queue.Lane{Owner: 1}, 0, 1000, mb)
	spenders := []*spender{alone}
	for rank := range uint64(crowd) {
		spenders = append(spenders, newSpender(queue.Lane{Owner: 2}, rank, 1000, 10*mb))
	}
	spend(t, spenders...)
	if alone.doneAt.Round(time.Second) != (crowd+1)*time.Second {
		t.Errorf("as one job of %d, a second's work took %v", crowd+1, alone.doneAt)
	}
}

// Neither the budget nor a class saves up while it is idle: the one would flood the link, and the other shut a class out.
func TestIdleTimeEarnsNoCredit(t *testing.T) {
	budget := queue.NewBudget[*spender](mb, 0)
	page, repair := newSpender(queue.Lane{Class: queue.Page}, 0, 1000, 0), newSpender(queue.Lane{Class: queue.History}, 0, 1000, 0)
	now := time.Hour
	run := func(length time.Duration) {
		for end := now + length; now < end; {
			task, wait := budget.Next(now)
			now += wait
			if task != nil {
				task.Value.got += task.Value.cost.Bytes
				budget.Add(task)
			}
		}
	}
	budget.Add(&page.task)
	run(time.Second)
	alone := page.got
	budget.Add(&repair.task)
	run(time.Second)
	if alone > mb*1.1 || page.got-alone < mb/10 {
		t.Errorf("in a second the newcomer had %d bytes alone, and %d beside a repair", alone, page.got-alone)
	}
}

func TestWhatNewcomersMayNotUseGoesToRepairs(t *testing.T) {
	budget := queue.NewBudget[*spender](mb, 0)
	budget.SetRates(queue.Rates{Bytes: mb, PageBytes: mb / 100, Tasks: math.Inf(1)}, 0)
	newcomer, repair := newSpender(queue.Lane{Class: queue.Page}, 1, 1000, 0), newSpender(queue.Lane{Class: queue.History}, 1, 1000, 5*mb)
	budget.Add(&newcomer.task)
	budget.Add(&repair.task)
	for now := time.Duration(0); now < 10*time.Second; {
		task, wait := budget.Next(now)
		if task == nil {
			now += wait
			continue
		}
		s := task.Value
		s.got, s.doneAt = s.got+s.cost.Bytes, now
		if s == newcomer || s.got < s.wanted {
			budget.Add(task)
		}
	}
	if newcomer.got < mb/11 || newcomer.got > mb/9 || repair.doneAt > 5100*time.Millisecond {
		t.Errorf("the newcomer got %d bytes, and the repair took %v", newcomer.got, repair.doneAt)
	}
}

func TestWhatMayPassATaskThatLacksMemory(t *testing.T) {
	budget := queue.NewBudget[*spender](math.MaxFloat32, 800)
	ask := func(class queue.Class, rank uint64, memory int64) *queue.Task[*spender] {
		s := newSpender(queue.Lane{Class: class}, rank, 0, 0)
		s.cost = queue.Cost{Bytes: int64(rank), Memory: memory, Repair: class == queue.History}
		budget.Add(&s.task)
		for task, _ := budget.Next(time.Second); task != nil; {
			task, _ = budget.Next(time.Second)
		}
		return &s.task
	}
	ask(queue.Page, 0, 5000) // a huge row
	large, small := ask(queue.Page, 0, 400), ask(queue.Page, 1, 1)
	if relay, repair := ask(queue.Page, 2, 0), ask(queue.History, 1000, 100); relay.Waiting() || repair.Waiting() || !large.Waiting() {
		t.Errorf("behind a large page, a relay waits: %t, and a repair: %t", relay.Waiting(), repair.Waiting())
	}
	budget.Settle(queue.Cost{Memory: -4600})
	if repair := ask(queue.History, 1000, 100); !repair.Waiting() || !small.Waiting() {
		t.Error("a small page, or a repair beyond the reserve, took the memory that the large page waits for")
	}
	if short, lasted := budget.MemoryShortage(time.Minute + time.Second); !short || lasted != time.Minute {
		t.Errorf("memory is short: %t, for %v", short, lasted)
	}
	budget.Settle(queue.Cost{Memory: -400})
	if ask(queue.Page, 3, 0); large.Waiting() || small.Waiting() {
		t.Error("the pages wait though there is room")
	}
}
