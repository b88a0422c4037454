package health

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
)

// machine answers heartbeats, unless it is frozen or has a code to fail with.
type machine struct {
	grpc.ClientConnInterface
	delay     time.Duration
	roundTrip time.Duration
	frozen    bool
	congested []string
	code      codes.Code
}

func (m machine) Invoke(ctx context.Context, _ string, _, reply any, _ ...grpc.CallOption) error {
	if m.frozen {
		<-ctx.Done()
		return ctx.Err()
	}
	time.Sleep(m.roundTrip)
	reply.(*peerv1.HeartbeatResponse).DelayMs = uint64(m.delay.Milliseconds())
	reply.(*peerv1.HeartbeatResponse).Congested = m.congested
	return status.Error(m.code, "")
}

func run(t *testing.T, own func() time.Duration, peer machine) *Board {
	board := NewBoard(Config{
		Self: "self", Measure: func() Health { return Health{Delay: own()} },
		Peers: func() []string { return []string{"peer"} }, Dial: func(string) grpc.ClientConnInterface { return peer },
	})
	var running sync.WaitGroup
	running.Go(func() { board.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return board
}

func TestAPullerIsSlowOnlyBesideOneThatIsFresh(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		own                       time.Duration
		peer                      machine
		slow, peerSlow, declining bool
	}{
		"both are fresh":         {},
		"within the margin":      {own: Margin},
		"it alone is late":       {own: s, slow: true, declining: true},
		"the peer alone is late": {peer: machine{delay: s}, peerSlow: true},
		"both are late":          {own: 5 * s, peer: machine{delay: 9 * s}, declining: true},
		"the peer is far worse":  {own: s, peer: machine{delay: 9 * s}},
		"the peer is frozen":     {own: 9 * s, peer: machine{frozen: true}},
		"the peer is dead":       {peer: machine{code: codes.Unavailable}, peerSlow: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			board := run(t, func() time.Duration { return c.own }, c.peer)
			time.Sleep(2 * s)
			slow, peerSlow, declining := board.Slow("self"), board.Slow("peer"), board.Of("self").Declines(board.Of("peer"), false)
			if slow != c.slow || peerSlow != c.peerSlow || declining != c.declining {
				t.Errorf("%s: it is slow: %t, its peer: %t, and it declines: %t", name, slow, peerSlow, declining)
			}
		})
	}
}

func TestAHiccupMakesNoPullerLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		board := run(t, func() time.Duration { return time.Since(began) % time.Second * 5 }, machine{})
		for range 50 {
			if time.Sleep(100 * time.Millisecond); board.Of("self").Late() || board.Proven() && time.Since(began) > interval {
				t.Fatalf("it is late or proven after %v", time.Since(began))
			}
		}
	})
}

func TestAnHeirWithNoRoomTakesASliceOnlyFromAnOwnerThatIsGone(t *testing.T) {
	var fresh Health
	if late := (Health{Delay: time.Minute}); fresh.Declines(late, false) || !fresh.Declines(late, true) || fresh.Declines(Health{Gone: true}, true) {
		t.Error("it has not gone by its room and the owner's heartbeats")
	}
}

func TestAStreamLeavesASlowPathOnlyIfTheOtherPullersAreFreeOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		peer   machine
		leaves bool
	}{
		"the other waits for another host": {machine{congested: []string{"10.0.0.2"}}, true},
		"it waits for the same":            {machine{congested: []string{"10.0.0.1"}}, false},
		"it is late":                       {machine{delay: time.Minute}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			board := run(t, func() time.Duration { return 0 }, c.peer)
			if time.Sleep(time.Second); board.HasBetterPath("10.0.0.1") != c.leaves {
				t.Errorf("%s, and leaving is %v", name, !c.leaves)
			}
		})
	}
}

func TestAPullerThatIsFreshForAMomentIsNoAlternative(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		board := run(t, func() time.Duration { return time.Duration(delay.Load()) }, machine{delay: time.Minute})
		for _, step := range []struct {
			delay, lasts time.Duration
			peerSlow     bool
		}{
			{time.Second, time.Second, false}, {0, time.Second, true}, // a hiccup
			{time.Second, time.Minute, false}, {0, 5 * time.Second, false}, {0, 5 * time.Second, true},
		} {
			delay.Store(int64(step.delay))
			if time.Sleep(step.lasts + time.Millisecond); board.Slow("peer") != step.peerSlow {
				t.Errorf("after a delay of %v for %v, the later puller's being slow is %v", step.delay, step.lasts, !step.peerSlow)
			}
		}
	})
}

func TestASaturatedPullerIsAvoidedOnlyBesideOneThatHasRoom(t *testing.T) {
	for peerDelay, want := range map[time.Duration]bool{0: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			board := NewBoard(Config{
				Self: "self", Measure: func() Health { return Health{Saturated: true} },
				Peers: func() []string { return []string{"peer"} }, Dial: func(string) grpc.ClientConnInterface { return machine{delay: peerDelay} },
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if board.Run(ctx); board.Avoids("self") != want || board.Slow("self") {
				t.Errorf("beside a delay of %v it is avoided: %v, and slow: %v", peerDelay, board.Avoids("self"), board.Slow("self"))
			}
		})
	}
}

func TestAPullerLimpsThroughTheLullsAfterItHasBeenSlowForAWhile(t *testing.T) {
	for slowFor, want := range map[time.Duration]bool{2 * time.Second: false, 3 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			board := run(t, func() time.Duration { return map[bool]time.Duration{true: time.Second}[time.Since(began) < slowFor] }, machine{})
			if time.Sleep(limpsFor); board.Limps() != want {
				t.Errorf("after %v of being late, its limping is %t", slowFor, !want)
			}
			if time.Sleep(slowFor); board.Limps() {
				t.Error("it limps for ever")
			}
		})
	}
}

func TestAPullerThatLimpsStaysSlowWhileAFreshPeersAnswersAreTardy(t *testing.T) {
	for slowFor, want := range map[time.Duration]bool{0: false, 3 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			own := func() time.Duration { return map[bool]time.Duration{true: time.Second}[time.Since(began) < slowFor] }
			board := run(t, own, machine{roundTrip: 2 * Margin})
			if time.Sleep(time.Minute); board.Limps() != want || board.Slow("self") != want {
				t.Errorf("a minute after %v of being late, its limping or slowness is %t", slowFor, !want)
			}
		})
	}
}
