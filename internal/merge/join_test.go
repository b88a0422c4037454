package merge

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// joinedAfter is enough for steadyMessages of a fake leg.
const joinedAfter = 10 * time.Second

// interleaved runs six slices, which a and b own in turn, until all that was written has been checked.
func interleaved(t *testing.T, seed uint64, memoryBytes int64, steps func(*testing.T, *fakeCluster)) (c *consumer) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(seed)
		cluster.live = true
		cluster.interleave("a", "b")
		c = newConsumer(cluster, memoryBytes)
		var stepping sync.WaitGroup
		defer stepping.Wait()
		stepping.Go(func() { time.Sleep(joinedAfter); steps(t, cluster) })
		c.catchUp(t, 4*writeFor)
	})
	return c
}

func (c *fakeCluster) interleave(one, other string) {
	c.cut([]int{4, 8, 16, 21, 26}, []string{one, "c"}, []string{other, "c"}, []string{one, "d"}, []string{other, "d"}, []string{one, other}, []string{other, one})
}

func TestSteadyPiecesReadOneLegFromEachPuller(t *testing.T) {
	interleaved(t, 1, plenty, func(t *testing.T, c *fakeCluster) {
		time.Sleep(writeFor)
		c.wantLegsSoon(t, map[string]int{"a": 1, "b": 1})
		var reads int
		c.locked(func() { reads = c.reads })
		c.interleave("a", "b")
		time.Sleep(5 * time.Second)
		c.locked(func() {
			if c.reads != reads {
				t.Errorf("a layout that moves nothing took %d new legs", c.reads-reads)
			}
		})
	})
}

func TestPiecesDoNotJoinIfThatWouldBeARewind(t *testing.T) {
	c := interleaved(t, 1, 0, func(t *testing.T, c *fakeCluster) { c.wantLegsSoon(t, map[string]int{"a": 3, "b": 3}) })
	if c.rewinds > 0 {
		t.Errorf("there were %d rewinds", c.rewinds)
	}
}

func TestJoinedPiecesGoToTheirOwnHeirsAsSoonAsOthersWould(t *testing.T) {
	// A fake leg takes up to 110 ms to fail, and two do in turn. A hung puller takes a stall, and then a probe that it does not answer.
	for fault, within := range map[condition]time.Duration{{down: true}: 230 * time.Millisecond, {hung: true}: stallAfter + probeTimeout + 50*time.Millisecond} {
		interleaved(t, 1, plenty, func(t *testing.T, c *fakeCluster) {
			time.Sleep(writeFor)
			c.wantLegsSoon(t, map[string]int{"a": 1, "b": 1})
			c.set("a", fault)
			if time.Sleep(within); c.legsAt("b") != 2 || c.legsAt("c") != 1 || c.legsAt("d") != 1 {
				t.Errorf("%v after %+v, not all have moved", within, fault)
			}
		})
	}
}

func TestPiecesThatKeepFallingBehindTogetherSeldomJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(1)
		c.live = true
		c.cut([]int{4, 16}, []string{"a"}, []string{"b"}, []string{"a"})
		c.runAMinute(t, func(_ context.Context, config *Config) { config.Cluster = narrowFlows{c} })
		if c.joins != 2 {
			t.Errorf("they joined %d times, want once while there were writes, and once four times as late", c.joins)
		}
	})
}

// narrowFlows delays a joined leg's messages more and more, but never by as much as a stall.
type narrowFlows struct{ *fakeCluster }

func (c narrowFlows) Read(ctx context.Context, puller string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) error {
	var delay time.Duration
	return c.fakeCluster.Read(ctx, puller, request, func(message *pullerv1.ReadResponse) error {
		if len(request.Leg.Spans) > 0 && len(message.Changes) > 0 {
			time.Sleep(delay)
			delay = min(delay+20*time.Millisecond, 380*time.Millisecond)
		}
		return deliver(message)
	})
}

func TestPromisesHoldWhenTroubleMeetsJoinedPieces(t *testing.T) {
	joins := 0
	for seed := range 4 * *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := interleaved(t, seed, plenty, func(t *testing.T, c *fakeCluster) {
				// One's progress is now well past the other's, and must not be taken for it.
				c.set("b", condition{hung: seed%2 == 0})
				time.Sleep(400 * time.Millisecond)
				c.cutAnywhere()
				c.misbehave(t.Context())
			})
			if joins += c.cluster.joins; c.rewinds > 0 {
				t.Errorf("there were %d rewinds", c.rewinds)
			}
		})
	}
	if joins == 0 {
		t.Error("no pieces joined")
	}
}

func TestAShardThatIsHeldBackSeparatesOnlyItsOwnPullersPieces(t *testing.T) {
	interleaved(t, 1, plenty, func(t *testing.T, c *fakeCluster) {
		time.Sleep(writeFor)
		c.hold(keyRange(0, 1))
		c.wantLegsSoon(t, map[string]int{"a": 3, "b": 1})
		c.hold(keys.Range{})
	})
}
