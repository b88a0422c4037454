package merge

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

var seeds = flag.Uint64("seeds", 12, "how many histories of each kind to run")

const (
	plenty = 1 << 30
	// forever is in a bubble's time, and only turns a stall into a failure.
	forever = 10 * time.Minute
)

// readFor reads until the watermark reaches until, or for limit.
func (c *consumer) readFor(t *testing.T, limit, until time.Duration) (caughtUp bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	err := c.read(ctx, until)
	if !errors.Is(err, errCaughtUp) && !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
	return errors.Is(err, errCaughtUp)
}

func (c *consumer) catchUp(t *testing.T, until time.Duration) {
	t.Helper()
	if !c.readFor(t, forever, until) {
		t.Fatalf("the stream stalled at %v, waiting for %s", c.at, c.waitingFor)
	}
}

func TestPromisesHoldInHostileHistories(t *testing.T) {
	for name, kind := range map[string]struct {
		memoryBytes                         int64
		breakEvery, invertEvery, stallEvery int
		reconnects                          int
		rewinds                             bool
	}{
		"recuts and failures": {memoryBytes: plenty},
		"brittle legs":        {memoryBytes: plenty, breakEvery: 8},
		"slow consumer":       {memoryBytes: plenty, breakEvery: 50, stallEvery: 30},
		"reconnections":       {memoryBytes: plenty, breakEvery: 50, reconnects: 12},
		"little memory":       {memoryBytes: 40 << 10, breakEvery: 50, rewinds: true},
		"no memory":           {breakEvery: 50, rewinds: true},
		"inversions":          {memoryBytes: plenty, breakEvery: 50, invertEvery: 100, rewinds: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rewinds := 0
			for seed := range *seeds {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						cluster := newFakeCluster(seed)
						cluster.breakEvery, cluster.invertEvery = kind.breakEvery, kind.invertEvery
						consumer := newConsumer(cluster, kind.memoryBytes)
						consumer.stallEvery = kind.stallEvery
						var faults sync.WaitGroup
						faults.Go(func() { cluster.misbehave(t.Context()) })
						t.Cleanup(faults.Wait)
						for range kind.reconnects {
							consumer.readFor(t, time.Duration(cluster.roll(2000))*time.Millisecond, forever)
						}
						consumer.catchUp(t, writeFor+2*time.Second)
						rewinds += consumer.rewinds
					})
				})
			}
			if kind.rewinds != (rewinds > 0) {
				t.Errorf("there were %d rewinds", rewinds)
			}
		})
	}
}

// script runs a calm cluster, whose one slice is at a and b, until the watermark reaches until.
func script(t *testing.T, memoryBytes int64, until time.Duration, steps func(*testing.T, *fakeCluster)) (c *consumer) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(1)
		c = newConsumer(cluster, memoryBytes)
		var stepping sync.WaitGroup
		defer stepping.Wait()
		stepping.Go(func() { steps(t, cluster) })
		c.catchUp(t, until)
	})
	return c
}

func (c *fakeCluster) wantLegsSoon(t *testing.T, want map[string]int) {
	t.Helper()
	time.Sleep(deadAfter + abandonAfter)
	c.locked(func() {
		if maps.DeleteFunc(c.open, func(_ string, legs int) bool { return legs == 0 }); !maps.Equal(c.open, want) {
			t.Errorf("the open legs are %v, want %v", c.open, want)
		}
	})
}

func TestLegFollowsTheFreshPuller(t *testing.T) {
	for name, fault := range map[string]condition{"down": {down: true}, "hung": {hung: true}, "behind": {lag: 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			script(t, plenty, 2*writeFor, func(t *testing.T, c *fakeCluster) {
				c.wantLegsSoon(t, map[string]int{"a": 1})
				c.set("a", fault)
				c.wantLegsSoon(t, map[string]int{"b": 1})
				c.set("a", condition{})
				c.wantLegsSoon(t, map[string]int{"a": 1})
			})
		})
	}
}

func TestLegLeavesAnUnlistedPullerOnlyForAFreshOne(t *testing.T) {
	script(t, plenty, 2*writeFor, func(t *testing.T, c *fakeCluster) {
		c.wantLegsSoon(t, map[string]int{"a": 1})
		c.set("c", condition{lag: 5 * time.Second})
		c.cut([]int{20}, []string{"c"}, []string{"d"})
		c.wantLegsSoon(t, map[string]int{"a": 1, "d": 1})
		c.set("c", condition{})
		c.wantLegsSoon(t, map[string]int{"c": 1, "d": 1})
	})
}

func TestStuckScanHoldsUpOthersOnlyUnderARateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(1)
		c.cut([]int{9, 20}, []string{"a"}, []string{"a"}, []string{"a"})
		c.set("a", condition{scanStuck: true})
		var stepping sync.WaitGroup
		defer stepping.Wait()
		stepping.Go(func() {
			c.wantLegsSoon(t, map[string]int{"a": 3})
			c.set("a", condition{scanStuck: true, rateLimited: true})
			c.wantLegsSoon(t, map[string]int{"a": 1})
			c.set("a", condition{})
		})
		newConsumer(c, plenty).catchUp(t, writeFor)
	})
}

func TestAbandonedSliceIsReadElsewhere(t *testing.T) {
	script(t, plenty, 2*writeFor, func(_ *testing.T, c *fakeCluster) {
		c.cut([]int{20}, []string{"a", "b"}, []string{"c"})
		c.set("a", condition{down: true})
		c.set("b", condition{hung: true})
	})
}

// An open transaction keeps a replay from ever ending, and the record of delivered changes from being trimmed.
func TestHeldStreamStaysWithinItsMemory(t *testing.T) {
	const memoryBytes = 96 << 10
	c := script(t, memoryBytes, writeFor, func(_ *testing.T, c *fakeCluster) {
		time.Sleep(4 * time.Second)
		c.hold(keys.Everything)
		time.Sleep(time.Second)
		c.set("a", condition{down: true})
		time.Sleep(writeFor)
		c.hold(keys.Range{})
	})
	if c.peakMemory > memoryBytes {
		t.Errorf("the stream took %d bytes of %d", c.peakMemory, memoryBytes)
	}
}

func TestSilenceIsExplained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(1)
		cluster.set("a", condition{down: true})
		cluster.set("b", condition{down: true})
		c := newConsumer(cluster, plenty)
		if c.readFor(t, time.Minute, 0); c.waitingFor != "a puller to answer" {
			t.Errorf("the stream is waiting for %q", c.waitingFor)
		}
	})
}

func TestRefusalEndsTheStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, gone := newFakeCluster(1), status.Error(codes.OutOfRange, "history is gone")
		cluster.cut([]int{20}, []string{"a"}, []string{"b"})
		cluster.set("b", condition{refusal: gone})
		if err := newConsumer(cluster, plenty).read(t.Context(), forever); !errors.Is(err, gone) {
			t.Errorf("the stream ended with %v", err)
		}
	})
}

func TestPick(t *testing.T) {
	const position = 100
	type answers = []*pullerv1.ProbeResponse
	behind := func(lag time.Duration, logStart uint64) *pullerv1.ProbeResponse {
		return &pullerv1.ProbeResponse{ResolvedTs: tso.Add(1<<50, -lag), LogStartTs: logStart}
	}
	best, slight, far, shortLog := behind(0, 1), behind(stayMargin, 1), behind(2*stayMargin, 1), behind(0, position+1)
	for name, c := range map[string]struct {
		answers             answers
		current, near, want int
	}{
		"nobody answers":                    {answers{nil, nil}, 0, -1, -1},
		"the owner comes first":             {answers{best, best}, 1, -1, 0},
		"a slight lag is no cause to go":    {answers{slight, best}, 0, -1, 0},
		"nor to come back":                  {answers{slight, best}, 1, -1, 1},
		"a long lag is":                     {answers{far, best}, 0, -1, 1},
		"the log beats the store":           {answers{shortLog, best}, 0, -1, 1},
		"but not if it is stale":            {answers{far, shortLog}, 0, -1, 1},
		"one that follows nothing serves":   {answers{nil, {}}, 0, -1, 1},
		"a cold start is left to the owner": {answers{{}, {}}, -1, 1, 0},
		"unless another has begun":          {answers{{}, {}}, 1, -1, 1},
		"a near standby saves a hop":        {answers{best, best}, 0, 1, 1},
		"if it is fresh":                    {answers{best, slight}, 0, 1, 0},
		"and has the log":                   {answers{best, shortLog}, 0, 1, 0},
	} {
		if got := pick(c.answers, c.current, c.near, place{ts: position}); got != c.want {
			t.Errorf("%s: picked %d, want %d", name, got, c.want)
		}
	}
}

func TestLongReplayIsWorthOnlyALargeGain(t *testing.T) {
	at := place{ts: 100, inertia: 4 * time.Second}
	for lag, want := range map[time.Duration]int{0: 1, 4 * time.Second: 1, 5 * time.Second: 0} {
		answers := []*pullerv1.ProbeResponse{{ResolvedTs: 1 << 50}, {ResolvedTs: tso.Add(1<<50, -lag)}}
		if got := pick(answers, 1, -1, at); got != want {
			t.Errorf("with the current one %v behind the owner, picked %d", lag, got)
		}
	}
}
