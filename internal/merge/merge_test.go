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
		gapEvery, reconnects                int
		rewinds, mayRewind, rolling, zones  bool
	}{
		"recuts and failures":  {memoryBytes: plenty},
		"zones":                {memoryBytes: plenty, breakEvery: 50, gapEvery: 20, zones: true},
		"brittle legs":         {memoryBytes: plenty, breakEvery: 8},
		"slow consumer":        {memoryBytes: plenty, breakEvery: 50, stallEvery: 30},
		"reconnections":        {memoryBytes: plenty, breakEvery: 50, reconnects: 12},
		"rolling":              {memoryBytes: plenty, breakEvery: 12, stallEvery: 60, rolling: true},
		"rolling, reconnected": {memoryBytes: plenty, breakEvery: 50, reconnects: 12, rolling: true},
		"gaps":                 {memoryBytes: plenty, breakEvery: 50, gapEvery: 3},
		"rolling, with gaps":   {memoryBytes: plenty, breakEvery: 50, gapEvery: 3, rolling: true},
		"gaps and no memory":   {breakEvery: 50, gapEvery: 3, rewinds: true},
		"little memory":        {memoryBytes: 24 << 10, breakEvery: 50, rewinds: true},
		"some memory":          {memoryBytes: 40 << 10, breakEvery: 50, mayRewind: true},
		"no memory":            {breakEvery: 50, rewinds: true},
		"inversions":           {memoryBytes: plenty, breakEvery: 50, invertEvery: 100, rewinds: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rewinds := 0
			// A seed does not fix the goroutines' order, so more are played until the rewind that is due has been checked.
			for seed := uint64(0); seed < *seeds || kind.rewinds && rewinds == 0 && seed < 10**seeds; seed++ {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						cluster := newFakeCluster(seed)
						cluster.breakEvery, cluster.invertEvery, cluster.rolling = kind.breakEvery, kind.invertEvery, kind.rolling
						cluster.gapEvery = kind.gapEvery
						consumer := newConsumer(cluster, kind.memoryBytes)
						if consumer.stallEvery = kind.stallEvery; kind.zones {
							cluster.zones, cluster.live, consumer.zone = threeZones, true, "east"
						}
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
			if kind.rewinds != (rewinds > 0) && !kind.mayRewind {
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

func TestALegLeavesAFailedPullerAndReturns(t *testing.T) {
	for name, fault := range map[string]condition{"down": {down: true}, "hung": {hung: true}, "cut off": {cutOff: true}} {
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

// A move would make the heir register the slice, and add to whatever has made the owner late.
func TestALegStaysWithAnOwnerThatIsOnlyLate(t *testing.T) {
	script(t, plenty, writeFor, func(t *testing.T, c *fakeCluster) {
		c.set("a", condition{lag: 5 * time.Second})
		c.wantLegsSoon(t, map[string]int{"a": 1})
	})
}

func TestAMoveRepeatsOnlyTheKeysThatWereHeldBack(t *testing.T) {
	sentWith := func(fault condition) (bytes int) {
		c := script(t, plenty, writeFor, func(_ *testing.T, c *fakeCluster) {
			time.Sleep(3 * time.Second)
			c.hold(keyRange(3, 4))
			time.Sleep(15 * time.Second)
			c.set("a", fault)
			time.Sleep(time.Second)
			c.hold(keys.Range{})
		})
		return c.cluster.sentBytes
	}
	if calm, moved := sentWith(condition{}), sentWith(condition{down: true}); moved > calm*5/4 {
		t.Errorf("legs sent %d bytes with a move, and %d without", moved, calm)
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
	const ms = time.Millisecond
	says := func(response *pullerv1.ProbeResponse) answer { return answer{ProbeResponse: response} }
	var (
		idle, ready     = says(&pullerv1.ProbeResponse{}), says(&pullerv1.ProbeResponse{Abreast: true, Covers: true})
		lacking         = says(&pullerv1.ProbeResponse{Abreast: true})
		cutOff          = says(&pullerv1.ProbeResponse{Abreast: true, Covers: true, Unheard: 2})
		heldUp          = says(&pullerv1.ProbeResponse{Abreast: true, Covers: true, Unheard: 1, UnheardNodes: []uint64{1}, HeldBy: 1})
		muted           = says(&pullerv1.ProbeResponse{Abreast: true, Covers: true, UnheardNodes: []uint64{1}, HeldBy: 1})
		lateRound       = says(&pullerv1.ProbeResponse{Abreast: true, Covers: true, UnheardNodes: []uint64{1}})
		elsewhere       = says(&pullerv1.ProbeResponse{Unheard: 1, UnheardNodes: []uint64{2}})
		likewise        = says(&pullerv1.ProbeResponse{Unheard: 1, UnheardNodes: []uint64{1}})
		left            = answer{ProbeResponse: ready.ProbeResponse, handicap: time.Second}
		slow            = says(&pullerv1.ProbeResponse{Abreast: true, Covers: true, Slow: true})
		silent, refused = answer{}, answer{refused: true}
		stalled         = place{stalled: true}
	)
	for name, c := range map[string]struct {
		owner, heir   answer
		current, want int
		at            place
		mustLast      bool
	}{
		"a stall alone moves nothing":               {owner: lacking, heir: ready, at: stalled},
		"a dead owner is left at once":              {owner: refused, heir: idle, want: 1},
		"but not for an heir that does not answer":  {owner: refused, heir: silent},
		"one too busy to answer is not left":        {owner: silent, heir: idle, at: place{silent: 900 * ms}},
		"until its leg has long been silent":        {owner: silent, heir: idle, at: place{silent: 1600 * ms}, want: 1},
		"or briefly, if the heir is ready":          {owner: silent, heir: ready, at: place{silent: 900 * ms}, want: 1},
		"or has left a ping unanswered":             {owner: silent, heir: ready, at: place{suspected: true}, want: 1},
		"which is too little for a cold heir":       {owner: silent, heir: idle, at: place{suspected: true}},
		"or for one that was lately left":           {owner: silent, heir: left, at: place{suspected: true, silent: 900 * ms}},
		"a lost node is left before any stall":      {owner: muted, heir: ready, want: 1},
		"but not for a cold heir":                   {owner: muted, heir: idle},
		"nor for one that was lately left":          {owner: muted, heir: left},
		"nor at once if the heir has lost it too":   {owner: heldUp, heir: muted, at: stalled, want: 1, mustLast: true},
		"and a late round there sends nothing back": {owner: muted, heir: lateRound, current: 1, want: 1},
		"one that is cut off is left if that lasts": {owner: cutOff, heir: idle, at: stalled, want: 1, mustLast: true},
		"at once, if the heir is ready":             {owner: cutOff, heir: ready, at: stalled, want: 1},
		"but not while the leg gets on":             {owner: cutOff, heir: ready},
		"nor if the nodes are away for all":         {owner: cutOff, heir: cutOff, at: stalled},
		"also for an heir that lacks another node":  {owner: heldUp, heir: elsewhere, at: stalled, want: 1, mustLast: true},
		"where it then stays":                       {owner: heldUp, heir: elsewhere, at: stalled, current: 1, want: 1},
		"but not for one that lacks the same":       {owner: heldUp, heir: likewise, at: stalled},
		"nor if both are late":                      {owner: says(&pullerv1.ProbeResponse{Unheard: 1, Late: true}), heir: says(&pullerv1.ProbeResponse{Late: true}), at: stalled},
		"it returns to an owner that is ready":      {owner: ready, heir: ready, current: 1},
		"also from an heir too busy to answer":      {owner: ready, heir: silent, current: 1},
		"not to one that is starting":               {owner: idle, heir: ready, current: 1, want: 1},
		"nor to one that was lately left":           {owner: left, heir: ready, current: 1, want: 1},
		"nor to one that is slow":                   {owner: slow, heir: ready, current: 1, want: 1},
		"nor to one that has just woken":            {owner: says(&pullerv1.ProbeResponse{Abreast: true, Covers: true, Late: true}), heir: ready, current: 1, want: 1},
		"unless the heir sends it back":             {owner: slow, heir: refused, current: 1},
		"nor to one that is still cut off":          {owner: cutOff, heir: ready, current: 1, want: 1},
		"nor from a log to the store":               {owner: lacking, heir: ready, current: 1, want: 1},
		"nor to begin a read of the store again":    {owner: lacking, heir: lacking, current: 1, want: 1},
		"unless the heir has yet to register":       {owner: lacking, heir: idle, current: 1},
		"a rival does not end such a read either":   {owner: lacking, heir: answer{ProbeResponse: lacking.ProbeResponse, outruns: true}, at: stalled},
		"or the puller that reads is slow":          {owner: says(&pullerv1.ProbeResponse{Abreast: true, Slow: true}), heir: lacking, at: stalled, want: 1},
		"but not for a moment late in the read":     {owner: answer{ProbeResponse: &pullerv1.ProbeResponse{Abreast: true, Slow: true}, invested: true}, heir: lacking, at: stalled},
		"and its heir need not register":            {owner: says(&pullerv1.ProbeResponse{Abreast: true, Slow: true}), heir: idle, at: stalled},
		"unless its log has what is read":           {owner: lacking, heir: answer{ProbeResponse: ready.ProbeResponse, outruns: true}, at: stalled, want: 1},
	} {
		if got, mustLast := pick([]answer{c.owner, c.heir}, c.current, c.at); got != c.want || mustLast != c.mustLast {
			t.Errorf("%s: it picked %d, and that must last: %t", name, got, mustLast)
		}
	}
}

// Each letter is a probe, a second after the last: the puller reads the store, does so and is slow, or has the log. A dot is no probe.
func TestAPieceBearsASlowPullerForAsLongAsAMoveWouldThrowAway(t *testing.T) {
	for probes, leaves := range map[string]bool{
		"s": true, "rrrrrs": false, "rrrrrsss": false, "rrrrrssss": true, "rrrrrsssrsss": false, "rrrrrls": true, "rrrrr...........s": true,
	} {
		var read storeRead
		now, bears := time.Now(), false
		for _, probe := range probes {
			if now = now.Add(time.Second); probe != '.' {
				bears = read.outweighsSlowness("a", answer{ProbeResponse: &pullerv1.ProbeResponse{Abreast: true, Covers: probe == 'l', Slow: probe == 's'}}, now)
			}
		}
		if bears == leaves {
			t.Errorf("after %s it leaves: %t", probes, !bears)
		}
	}
}
