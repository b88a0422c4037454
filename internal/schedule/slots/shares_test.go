package slots_test

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
)

func TestSharesOfANodesMemoryFollowTheRatesAndAddUpToOne(t *testing.T) {
	t.Parallel()
	const node = 1
	pullers, rates := startCluster(t, 4, 6), []float64{7000e12, 2000e12, 1000e12, 0}
	for i, p := range pullers {
		for range 2 {
			p.SetFeedRates(map[uint64]uint64{node: uint64(rates[i]), node + 1: 1 << 30})
		}
	}
	for i, want := range []float64{0.61, 0.21, 0.13, 0.05} {
		await(t, "its share", func() bool { return math.Abs(pullers[i].FeedShare(node)-want) < 1e-9 })
	}
	// A rate that jumps gains nothing until the others have had time to hear of it.
	pullers[3].SetFeedRates(map[uint64]uint64{node: 1 << 62})
	await(t, "the others to give way", func() bool { return pullers[0].FeedShare(node) < 0.06 })
	if share := pullers[3].FeedShare(node); math.Abs(share-0.05) > 1e-9 {
		t.Errorf("its share has risen to %v", share)
	}
}

func TestSlightRatesShareANodesMemoryAboutEvenly(t *testing.T) {
	t.Parallel()
	pullers := startCluster(t, 2, 6)
	for range 2 {
		pullers[0].SetFeedRates(map[uint64]uint64{1: 1 << 20})
	}
	await(t, "a little less than half", func() bool { return pullers[1].FeedShare(1) > 0.45 && pullers[1].FeedShare(1) < 0.5 })
}

func TestAPullerThatHasSaidNothingIsTakenToBeAsBusy(t *testing.T) {
	t.Parallel()
	p := startPuller(t, 6)
	p.SetMembers([]string{p.addr, "127.0.0.1:1"})
	for range 2 {
		p.SetFeedRates(map[uint64]uint64{1: 1000})
	}
	await(t, "half of the node's memory", func() bool { return p.FeedShare(1) == 0.5 })
}

func TestPullersTogetherKeepToOneRateOfWakes(t *testing.T) {
	t.Parallel()
	const node, each, perSecond, saved = 1, 1400, 1500, 600
	pullers := startCluster(t, 3, 6)
	time.Sleep(time.Second / 2) // until each knows the members
	var started atomic.Int64
	began := time.Now()
	for _, p := range pullers {
		for range each {
			p.Submit(slots.Task{Node: node, Class: queue.Start, Wakes: true, Start: func(ticket *slots.Ticket) {
				started.Add(1)
				ticket.Served()
			}})
		}
	}
	await(t, "every registration", func() bool { return started.Load() == 3*each })
	// A tick's wakes come at its start, and a puller that has finished is heard of a tick late.
	if least := (3*each - saved - 2*perSecond/5) * time.Second / perSecond; time.Since(began) < least {
		t.Errorf("they took %v, want at least %v", time.Since(began), least)
	}
}

func TestPagesTakeHalfOfANodesReadThreadsAndOtherWorkTheRest(t *testing.T) {
	t.Parallel()
	const node = 1
	pullers := startCluster(t, 2, 6, func(c *slots.Config) {
		c.ReadThreads = func(context.Context, uint64) (uint32, error) { return 6, nil }
	})
	var running atomic.Int64
	for _, p := range pullers {
		for range 6 {
			p.Submit(slots.Task{Node: node, Class: queue.Page, Start: func(*slots.Ticket) { running.Add(1) }})
		}
	}
	await(t, "three pages", func() bool { return running.Load() >= 3 })
	for range 3 {
		pullers[0].probe(slots.Task{Node: node, Class: queue.History}).await(t)
	}
	if running.Load() != 3 || pullers[0].PageCap(6) != 3 {
		t.Errorf("%d pages run, and %d are expected to", running.Load(), pullers[0].PageCap(6))
	}
}
