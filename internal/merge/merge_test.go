package merge

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"strings"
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
		rewinds, rolling                    bool
	}{
		"recuts and failures":  {memoryBytes: plenty},
		"brittle legs":         {memoryBytes: plenty, breakEvery: 8},
		"slow consumer":        {memoryBytes: plenty, breakEvery: 50, stallEvery: 30},
		"reconnections":        {memoryBytes: plenty, breakEvery: 50, reconnects: 12},
		"rolling":              {memoryBytes: plenty, breakEvery: 12, stallEvery: 60, rolling: true},
		"rolling, reconnected": {memoryBytes: plenty, breakEvery: 50, reconnects: 12, rolling: true},
		"little memory":        {memoryBytes: 40 << 10, breakEvery: 50, rewinds: true},
		"no memory":            {breakEvery: 50, rewinds: true},
		"inversions":           {memoryBytes: plenty, breakEvery: 50, invertEvery: 100, rewinds: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rewinds := 0
			for seed := range *seeds {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						cluster := newFakeCluster(seed)
						cluster.breakEvery, cluster.invertEvery, cluster.rolling = kind.breakEvery, kind.invertEvery, kind.rolling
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
	time.Sleep(2*deadAfter + time.Second)
	c.locked(func() {
		maps.DeleteFunc(c.open, func(_ string, legs int) bool { return legs == 0 })
		if !maps.Equal(c.open, want) {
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
		c.readFor(t, time.Minute, 0)
		if !strings.HasPrefix(c.waitingFor, "puller a (") {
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
	type answers = []*pullerv1.ProbeResponse
	answer := func(lag, delay time.Duration) *pullerv1.ProbeResponse {
		return &pullerv1.ProbeResponse{ResolvedTs: tso.Add(1<<50, -lag), DelayMs: uint64(delay.Milliseconds()), DetourMs: 300}
	}
	const ms, none = time.Millisecond, -1
	fresh, slight, far, fromStore := answer(0, 0), answer(250*ms, 0), answer(time.Second, 0), answer(0, 30*time.Second)
	for name, c := range map[string]struct {
		answers                  answers
		current, preferred, want int
		at                       place
	}{
		"the owner, if all is equal":               {answers: answers{fresh, fresh}, current: none},
		"or the near one":                          {answers: answers{fresh, fresh}, current: none, preferred: 1, want: 1},
		"the standby, if the owner is silent":      {answers: answers{nil, far}, current: none, want: 1},
		"the owner, if nobody answers":             {answers: answers{nil, nil}, current: none},
		"no move for a slight lag":                 {answers: answers{slight, fresh}},
		"nor back, until it is gone":               {answers: answers{slight, fresh}, current: 1, want: 1},
		"back once it is":                          {answers: answers{fresh, fresh}, current: 1},
		"a move for a long lag":                    {answers: answers{far, fresh}, want: 1},
		"but not to a puller that is full":         {answers: answers{far, {ResolvedTs: 1 << 50, DetourMs: 3000}}},
		"unless the replay takes longer":           {answers: answers{far, fresh}, at: place{replay: time.Second}},
		"or the store must be read":                {answers: answers{answer(20*time.Second, 0), fromStore}},
		"which a very long lag is worth":           {answers: answers{answer(time.Minute, 0), fromStore}, at: place{age: time.Minute}, want: 1},
		"once its own leg has had as long":         {answers: answers{answer(time.Minute, 0), fromStore}, at: place{age: 20 * time.Second}},
		"away from the store to a log":             {answers: answers{fromStore, far}, want: 1},
		"not from one long read to a like one":     {answers: answers{fromStore, answer(0, 25*time.Second)}},
		"not from one too busy to answer":          {answers: answers{nil, fresh}, at: place{silent: 50 * ms}},
		"but from one whose leg is silent as well": {answers: answers{nil, fresh}, at: place{silent: 900 * ms}, want: 1},
	} {
		if got := pick(c.answers, c.current, c.preferred, c.at); got != c.want {
			t.Errorf("%s: it picked %d", name, got)
		}
	}
}
