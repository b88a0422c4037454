package standby

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
)

const (
	high, normal, low = fairfeedv1.SubscriptionSpec_HIGH, fairfeedv1.SubscriptionSpec_NORMAL, fairfeedv1.SubscriptionSpec_LOW
	// A model puller owns ten slices, and is heir to ten. Each has this many shards, and bytes a second.
	sliceShards, sliceBytes = 1000, 100
)

func span(from, to int) keys.Range {
	return keys.Range{Start: fmt.Sprintf("%02d", from), End: fmt.Sprintf("%02d", to)}
}

func subscription(priority catalog.Priority, from, to int) *catalog.Subscription {
	return &catalog.Subscription{Priority: priority, Ranges: keys.Set{span(from, to)}}
}

func tenSlices() (spans []keys.Range, load *Load) {
	load = new(Load)
	for i := range 10 {
		spans = append(spans, span(i, i+1))
		load.Add(spans[i].Start, Size{sliceShards, 100})
	}
	return spans, load
}

// model is a puller on a link.
type model struct {
	Keeper
	t          *testing.T
	link, mean float64
	// trouble adds to each reading.
	trouble func(*Reading)
	// changes counts the times that it has taken up or given up anything.
	changes int
}

func newModel(t *testing.T, link float64, subs ...*catalog.Subscription) *model {
	m := &model{Keeper: Keeper{MaxShards: 1e6}, t: t, link: link}
	m.subscribe(subs...)
	return m
}

func (m *model) subscribe(subs ...*catalog.Subscription) {
	spans, load := tenSlices()
	m.Consider(Survey{Pieces: Pieces(spans, Ranks(append(subs, subscription(low, 0, 10)), load), load), Load: load, Own: load.Total()})
}

func (m *model) run(d time.Duration) {
	for range d / Tick {
		r, before := Reading{LiveShards: m.size.Shards}, m.held
		demand := float64(10+m.size.Shards/sliceShards) * sliceBytes
		passes := min(demand, m.link)
		m.mean += (passes - m.mean) * Tick.Seconds() / headroom.MeanOver.Seconds()
		r.Bytes, r.LiveBytes, r.FeedBytes, r.LinkCapacity = passes, m.mean, m.mean, m.link
		r.LinkFull, r.Queued = demand > m.link, demand > m.link
		if m.trouble != nil {
			m.trouble(&r)
		}
		if m.Step(r); !slices.Equal(before, m.held) {
			m.changes++
		}
	}
}

func (m *model) expectAfter(d time.Duration, slicesHeld int) {
	m.t.Helper()
	if m.run(d); m.size.Shards != slicesHeld*sliceShards {
		m.t.Fatalf("at %v it holds %v, want %d slices", m.now, m.held, slicesHeld)
	}
}

func TestTheSecondCopyBeginsOnceTheFirstIsLive(t *testing.T) {
	m := newModel(t, 1e6)
	m.trouble = func(r *Reading) { r.Recovering, r.ProcessorsFull = true, true }
	m.expectAfter(time.Minute, 0)
	m.trouble = nil
	m.expectAfter(Tick, 10)
}

func TestItGivesWayAtOnceAndReturnsAfterARest(t *testing.T) {
	for want, test := range map[capacity.Kind]struct {
		trouble func(*Reading)
		within  time.Duration
	}{
		capacity.Memory:       {func(r *Reading) { r.HeapFull = true }, Tick},
		capacity.CPU:          {func(r *Reading) { r.ProcessorsFull, r.Late = true, true }, time.Second},
		capacity.InboundLink:  {func(r *Reading) { r.LinkFull, r.LinkCapacity = true, 1200 }, Tick},
		capacity.OutboundLink: {func(r *Reading) { r.OutboundShare, r.ReadsBegan = 0.8, true }, time.Second / 2},
		machine:               {func(r *Reading) { r.Delay, r.Slow, r.Recovering = time.Second, true, true }, behindPatience},
		disk:                  {func(r *Reading) { r.DiskSlow = true }, Tick},
		pathFromStore:         {func(r *Reading) { r.PathFull = true }, Tick},
	} {
		m := newModel(t, 1e6)
		m.expectAfter(time.Second, 10)
		m.trouble = test.trouble
		m.expectAfter(test.within, 0)
		m.expectAfter(10*time.Minute, 0)
		m.trouble = func(r *Reading) { r.Bytes = 1e6 }
		firstRest := firstRest
		if want == capacity.CPU {
			firstRest = sampledAfter
		}
		m.expectAfter(firstRest-time.Second, 0)
		if lacks, rest := m.Lacks(); lacks != want || rest != time.Second {
			t.Errorf("short of %s, it lacks %s for %v", want, lacks, rest)
		}
		m.expectAfter(time.Second, 10)
	}
}

func TestCopiesThatAreStillRegisteringGiveWayFirst(t *testing.T) {
	m := newModel(t, 1e6)
	m.MaxShards = 15 * sliceShards
	m.expectAfter(time.Minute, 5)
	m.MaxShards = 1e6
	m.trouble = func(r *Reading) {
		r.LiveShards = 5 * sliceShards
		r.ProcessorsFull, r.Late = m.size.Shards > r.LiveShards, true
	}
	if m.expectAfter(5*time.Second, 5); m.changes != 3 {
		t.Errorf("it changed %d times, and was to try the other five once", m.changes)
	}
	m.trouble = func(r *Reading) { r.ProcessorsFull, r.Late = true, true }
	m.expectAfter(time.Second, 0)
}

func TestEachFailedTryOnTheProcessorsDoublesTheRest(t *testing.T) {
	m := newModel(t, 1e6)
	m.trouble = func(r *Reading) { r.ProcessorsFull, r.Late = len(m.held) > 0, true }
	if m.run(time.Hour); m.changes != 2*8 { // after rests of 15 s to 16 minutes
		t.Errorf("it changed %d times", m.changes)
	}
}

func TestProcessorsThatWereFullAtLessThanTheirNumberBoundTheNextTry(t *testing.T) {
	for cores, want := range map[float64]int{1: 10, 1.9: 0, 2.6: 10} {
		m := newModel(t, 1e6)
		m.Cores = 4
		m.expectAfter(time.Second, 10)
		m.trouble = func(r *Reading) { r.ProcessorsFull, r.Late, r.Cores = true, true, 2 }
		m.expectAfter(time.Second, 0)
		m.trouble = func(r *Reading) { r.Cores = cores }
		m.expectAfter(time.Minute, want)
		m.expectAfter(firstRest, 10)
	}
}

func TestARecoveryOrAHiccupCostsNoCopy(t *testing.T) {
	m := newModel(t, 1e6)
	m.run(time.Second)
	m.trouble = func(r *Reading) {
		r.Recovering, r.Late, r.ProcessorsFull, r.LinkFull, r.BulkWaitsForPath = true, true, true, true, true
	}
	m.expectAfter(7*time.Second, 10)
}

func TestAPullerThatCatchesUpOrHasASlowStoreKeepsItsCopies(t *testing.T) {
	m := newModel(t, 1e6)
	m.run(time.Second)
	m.trouble = func(r *Reading) { r.Delay = 5 * time.Second }
	m.expectAfter(time.Minute, 10)
	delay := 5 * time.Second
	m.trouble = func(r *Reading) { delay -= Tick; r.Delay, r.Slow, r.Queued = delay, true, true }
	m.expectAfter(delay, 10)
}

func TestAPauseCostsNoCopy(t *testing.T) {
	m := newModel(t, 1e6)
	m.run(time.Second)
	delay := 12 * time.Second // It grows until the nodes' streams are open again.
	m.trouble = func(r *Reading) { delay += Tick; r.Delay, r.Slow, r.Late, r.ProcessorsFull = delay, true, true, true }
	m.expectAfter(7*time.Second, 10)
}

func TestCopiesAreAdmittedByFreeProcessorsOnceThePullerIsFresh(t *testing.T) {
	// A slice takes a twentieth of what the first copy does with its streams.
	for firstCores, want := range map[float64]int{0.3: 10, 0.63: 5, 0.85: 0} {
		m := newModel(t, 1e6)
		m.Cores = 1
		spans, load := []keys.Range{}, new(Load)
		for i := range 10 {
			spans = append(spans, span(i, i+1))
			load.Add(spans[i].Start, Size{sliceShards, leastTraffic})
		}
		m.Consider(Survey{Pieces: Pieces(spans, Ranks([]*catalog.Subscription{subscription(low, 0, 10)}, load), load), Load: load, Own: load.Total()})
		m.trouble = func(r *Reading) { r.Delay, r.Cores = time.Second, firstCores }
		m.expectAfter(time.Minute, 0)
		m.trouble = func(r *Reading) { r.Owed, r.Cores = true, firstCores }
		m.expectAfter(time.Minute, 0)
		m.trouble = func(r *Reading) { r.Cores = firstCores * (1 + float64(m.size.Shards/sliceShards)/20) }
		m.expectAfter(time.Minute, want)
		if lacks, _ := m.Lacks(); (lacks == capacity.CPU) != (want < 10) {
			t.Errorf("at %v cores it lacks %q", firstCores, lacks)
		}
	}
}

func TestASnapshotKeepsNineTenthsOfWhatTheFirstCopyLeaves(t *testing.T) {
	for link, kept := range map[float64]int{3100: 1, 12000: 10} {
		m := newModel(t, link)
		m.expectAfter(time.Minute, 10)
		m.trouble = func(r *Reading) { r.BulkWaitsForLink = true }
		m.expectAfter(bulkPatience, kept)
		m.expectAfter(time.Hour, kept)
	}
}

func TestOnAnyLinkItComesToRest(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		m := newModel(t, 900+1500*rng.Float64())
		m.run(forgetLimit - time.Minute)
		if bytes := float64(10+m.size.Shards/sliceShards) * sliceBytes; m.changes > 3 || len(m.held) > 0 && bytes > m.link {
			t.Errorf("on a link of %.0f it changed %d times, and takes %.0f", m.link, m.changes, bytes)
		}
	}
}

func TestEachFailedTryDoublesTheRest(t *testing.T) {
	m := newModel(t, 1e6)
	m.trouble = func(r *Reading) { r.PathFull = len(m.held) > 0 }
	if m.run(time.Hour); m.changes != 2*5 { // at 0, 2, 6, 14 and 30 minutes
		t.Errorf("it changed %d times", m.changes)
	}
}

func TestAKnownLimitIsNeverTriedAndGoesByPriority(t *testing.T) {
	for _, limit := range []func(*model){func(m *model) { m.LinkSpeed = 1800 }, func(m *model) { m.MaxShards = 12 * sliceShards }} {
		m := newModel(t, 1800, subscription(high, 7, 9))
		limit(m)
		if m.run(time.Hour); m.changes != 1 || !slices.Equal(m.held, keys.Set{span(7, 9)}) {
			t.Errorf("after %d changes it holds %v", m.changes, m.held)
		}
		m.subscribe(subscription(normal, 7, 9), subscription(high, 3, 5))
		if m.run(time.Hour); m.changes != 2 || !slices.Equal(m.held, keys.Set{span(3, 5)}) {
			t.Errorf("with other priorities, after %d changes it holds %v", m.changes, m.held)
		}
	}
}

func TestANewPriorityWaitsForNoRestAndTakesNoMoreRoom(t *testing.T) {
	for name, trouble := range map[string]func(*Reading){
		"after a recovery": func(r *Reading) { r.Recovering = true },
		"after a shortage": func(r *Reading) { r.BulkWaitsForLink = true },
	} {
		m := newModel(t, 3100, subscription(high, 7, 9))
		m.MaxShards = 14 * sliceShards
		m.run(time.Minute)
		m.LinkSpeed, m.trouble = m.link, trouble
		m.run(bulkPatience)
		m.trouble = nil
		before := m.size
		m.subscribe(subscription(normal, 7, 9), subscription(high, 5, 6))
		if m.run(time.Second); !m.held.Contains(span(5, 6).Start) || m.size != before {
			t.Errorf("%s, it holds %v in place of %d shards", name, m.held, before.Shards)
		}
	}
}

func TestShardsAreRankedByPriorityAndThenByTheSmallestSubscription(t *testing.T) {
	_, load := tenSlices()
	ranks := Ranks([]*catalog.Subscription{subscription(low, 0, 1), subscription(normal, 1, 7), subscription(normal, 3, 4), subscription(high, 5, 9)}, load)
	slices.SortStableFunc(ranks, func(a, b keys.Step) int { return int(a.TS) - int(b.TS) })
	var order []keys.Range
	for _, step := range ranks {
		order = append(order, step.Range)
	}
	if want := []keys.Range{span(5, 9), span(3, 4), span(1, 3), span(4, 5), span(0, 1)}; !slices.Equal(order, want) {
		t.Errorf("the order is %v", order)
	}
}

func TestSecondCopiesGoByPriorityAndThenToQuietShards(t *testing.T) {
	load := new(Load)
	for i, rate := range []float64{0, 30, 10, 20, 500} {
		load.Add(span(i, i).Start, Size{sliceShards, rate})
	}
	ranks := Ranks([]*catalog.Subscription{subscription(low, 0, 5), subscription(normal, 1, 4), subscription(high, 4, 5)}, load)
	pieces := Pieces([]keys.Range{span(0, 3), span(3, 9)}, ranks, load)
	var order []string
	for _, piece := range pieces {
		order = append(order, piece.keys[0].Start)
	}
	if got := fmt.Sprint(order); got != "[04 02 03 01 00]" || !slices.Equal(union(pieces), keys.Set{span(0, 9)}) {
		t.Errorf("the pieces are %v", pieces)
	}
}

func TestItGivesWayToARollingSnapshotsChangesOnlyIfTheyLackProcessors(t *testing.T) {
	for limited, held := range map[bool]int{true: 0, false: 10} {
		m := newModel(t, 1e6)
		m.expectAfter(time.Second, 10)
		m.trouble = func(r *Reading) { r.Outpaced, r.ProcessorsLimitSends = true, limited }
		m.expectAfter(2*Tick, held)
	}
}
