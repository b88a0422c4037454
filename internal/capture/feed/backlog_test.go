package feed

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestStreamIsEndedBeforeItsBacklogHarmsTheNodesOtherClients(t *testing.T) {
	const mib = 1 << 20
	value := strings.Repeat("x", mib)
	for name, test := range map[string]struct {
		// In each of its seconds the node writes so many MiB, and the puller takes readIn to read them.
		mibAt  func(second int) int
		readIn time.Duration
		// wantEndAt is the second at which the node holds over maxOwnBacklogBytes, or 0.
		wantEndAt int
	}{
		"a puller that keeps up":        {func(int) int { return 4 }, time.Second, 0},
		"a slow puller":                 {func(int) int { return 4 }, 8 * time.Second, 7},
		"a slow puller of a quiet node": {func(int) int { return 0 }, time.Minute, 0},
		"a burst with little behind it": {func(second int) int { return map[int]int{6: 16}[second] }, 8 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.startLive(left)
				var cause error
				r.nodes[1].cancel = func(err error) { cause = err }
				began, endedAt := r.Now(), 0
				r.resolve(began, left)
				for second := 1; second <= 10 && endedAt == 0; second++ {
					r.pass(test.readIn)
					ts := tso.Add(began, time.Duration(second)*time.Second)
					for i := range test.mibAt(second) {
						r.receive(1, tikv.Batch{Events: []tikv.Event{{Group: sharedGroup, Shard: left.Shard, Rows: []tikv.Row{committed("b", value, ts-100+uint64(i))}}}})
					}
					r.resolve(ts, left)
					if errors.Is(cause, errBacklog) {
						endedAt = second
					}
				}
				if endedAt != test.wantEndAt {
					t.Fatalf("the stream was ended at second %d, want %d", endedAt, test.wantEndAt)
				}
			})
		})
	}
}

// A slow puller takes long to read the three seconds by which it measures a stream's rate.
func TestANewStreamIsJudgedByTheRateOfTheLast(t *testing.T) {
	var b backlog
	for second := range 5 {
		b.count(1000, 0)
		ts := tso.Add(1<<50, time.Duration(second)*time.Second)
		b.reached(ts, ts, 10)
	}
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.nodes[1].backlog = b
		r.crash(1)
		if rate := r.nodes[1].backlog.rate(5); rate != 500 {
			r.t.Errorf("half of the shards are taken to bring %v bytes a second", rate)
		}
		if rate := r.nodes[1].backlog.rate(10_000); rate != 1000 {
			r.t.Errorf("many more shards are taken to bring %v bytes a second", rate)
		}
	})
}

func TestASuddenRateIsBelievedWithinHalfASecondUnlessItIsOneTransaction(t *testing.T) {
	const beganTS, bytesPerMS = 1 << 50, 1000
	for _, oneTransaction := range []bool{false, true} {
		var b backlog
		for ms := range 500 {
			ts := tso.Add(beganTS, time.Duration(ms)*time.Millisecond)
			startTS := ts
			if oneTransaction {
				startTS = beganTS
			}
			b.count(bytesPerMS, startTS)
			b.reached(ts, ts, 1)
			if oneTransaction && b.rate(1) > 0 {
				t.Fatalf("after %d ms one transaction counts as %v bytes a second", ms, b.rate(1))
			}
		}
		if !oneTransaction && b.rate(1) != 1000*bytesPerMS {
			t.Errorf("the rate is %v", b.rate(1))
		}
	}
}

func TestRowsOfAShardThatWasGivenUpCountInTheBacklog(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.send(right, committed("x", "value", r.Now()))
		if r.nodes[1].backlog.steady.bytes == 0 {
			r.t.Error("they are left out")
		}
		if r.nodes[1].backlog.reachedTS != 0 {
			r.t.Error("they may be a catch-up's, and yet say how far the stream has come")
		}
	})
}
