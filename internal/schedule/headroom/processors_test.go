package headroom

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/capacity"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// Two cores have room for 2,000 pages a second beside live changes. The store would serve 10,000, whose bytes are far below any floor.
func TestAScanOfTinyShardsIsHeldToWhatTheProcessorsCanSpare(t *testing.T) {
	passTinyTasks(t, queue.Page, false)
}

func TestTheHistoryOfQuietShardsIsHeldToWhatTheProcessorsCanSpare(t *testing.T) {
	passTinyTasks(t, queue.History, false)
}

func TestSmallMessagesThatAskAreHeldToWhatTheProcessorsCanSpare(t *testing.T) {
	passTinyTasks(t, queue.History, true)
}

func passTinyTasks(t *testing.T, class queue.Class, sends bool) {
	const spare, readers, pageTime, pageBytes = 2000, 150, 15 * time.Millisecond, 400
	synctest.Test(t, func(t *testing.T) {
		g := New(Config{Self: "a:1", Sockets: new(Sockets), Feeds: func(func(uint64, time.Duration, uint64)) {}, LinkQueue: func(time.Duration) {}})
		g.processors.controller = newController(processorTarget, 2*processorFloor)
		gate := map[bool]*Gate{false: g.Reads, true: g.Sends}[sends]
		ctx, stop := context.WithCancel(t.Context())
		var (
			reading sync.WaitGroup
			pages   atomic.Int64
		)
		defer reading.Wait()
		defer stop()
		for range readers {
			reading.Go(func() {
				for ctx.Err() == nil && gate.Wait(ctx, Request{Lane: queue.Lane{Class: class}, Cost: queue.Cost{Bytes: pageBytes}}) == nil {
					pages.Add(1)
					time.Sleep(pageTime)
				}
			})
		}
		// run returns the pages of each second, and the longest that live changes waited behind them.
		run := func(length time.Duration, spare int64) (perSecond float64, longest time.Duration) {
			var backlog time.Duration
			for range length / step {
				time.Sleep(step)
				synctest.Wait()
				read := pages.Swap(0)
				backlog = max(backlog+time.Duration(read)*time.Second/time.Duration(spare)-step, 0)
				perSecond, longest = perSecond+float64(read)/length.Seconds(), max(longest, backlog)
				if g.step(backlog); g.Pressure().ProcessorsFull {
					t.Fatalf("behind %v of pages, it says that live changes alone do not fit", backlog)
				}
			}
			return perSecond, longest
		}
		if got, longest := run(30*time.Second, spare); got < spare/2 || longest > 500*time.Millisecond {
			t.Errorf("with room for %d pages a second it read %.0f, and live changes waited up to %v", spare, got, longest)
		}
		if reason, _ := gate.Shortage(true); !strings.Contains(reason, "spare capacity on the CPU") {
			t.Errorf("the scan waits for %q", reason)
		}
		run(10*time.Second, 100*spare)
		if got, _ := run(time.Second, 100*spare); got < 4*spare {
			t.Errorf("with the processors free again, it read %.0f pages a second", got)
		}
	})
}

func TestStreamsSpeakLessOnlyWhileBulkWorkHasNoMoreToGive(t *testing.T) {
	var crowding Crowding
	processors := newController(processorTarget, processorFloor)
	after := func(steps int, delay time.Duration) float64 {
		for range steps {
			processors.step(delay, 0, min(processors.rate, 100*processorFloor))
			crowding.step(processors)
		}
		return crowding.Factor()
	}
	after(5*window, 0)
	if factor := after(window/2, 2*processorTarget); factor != 1 {
		t.Errorf("they speak %.1f times less while bulk work still gets %.0f bytes a second", factor, processors.rate)
	}
	if factor := after(2*window, time.Second); factor != 8 {
		t.Errorf("with bulk work at its floor, they speak %.1f times less", factor)
	}
	if factor := after(10*window, 0); factor != 1 {
		t.Errorf("ten seconds after the queue has gone, they speak %.1f times less", factor)
	}
}

// Under a quota, some steps fall between two stops of the process.
func TestAnOverloadWithLullsIsStillSaid(t *testing.T) {
	g := New(Config{})
	for i := range 10 * window {
		g.processors.step(time.Duration(min(i%6, 1))*10*processorTarget, 0, 0)
		g.processors.note(0.4, false)
		if cpu := capacity.CPU.In(g.Report()); i > 3*window && (!cpu.OverCapacity || cpu.Limit > 0.41) {
			t.Fatalf("at step %d it reports %v", i, cpu)
		}
	}
}

func TestABurstOfGoroutinesIsNotTakenForTheProcessorsLimit(t *testing.T) {
	g := New(Config{})
	for i := range 3 * window {
		g.processors.step(time.Duration(i/(3*window-3))*10*processorTarget, 0, 1e6)
		g.processors.note(0.1, false)
	}
	if cpu := capacity.CPU.In(g.Report()); !g.processors.scarce() || cpu.Limit != float64(runtime.GOMAXPROCS(0)) {
		t.Errorf("it reports %v", cpu)
	}
}

// A takeover has filled the processors, and now leaves half of them.
func TestBulkWorkTakesUpIdleProcessorsAtOnce(t *testing.T) {
	c := newController(processorTarget, processorFloor)
	for range 3 * window {
		c.step(time.Second, 0, c.floor())
	}
	c.idle = safeShare - 0.5
	for range window {
		c.step(0, 0, c.rate)
	}
	if c.rate < 10*processorFloor {
		t.Errorf("a second later it gets %.1f times its floor", c.rate/processorFloor)
	}
}
