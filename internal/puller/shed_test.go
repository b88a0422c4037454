package puller

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestAMergedStreamIsSentAwayOnlyIfItIsLateAndAnotherPullerWouldDoBetter(t *testing.T) {
	for name, c := range map[string]struct {
		// pace is how many seconds of changes the stream gets in a second.
		pace      float64
		cause     string
		sentAways int
	}{
		"it is fresh at a slow puller":     {1, "it is slow", 0},
		"it is late, as it would be there": {0.5, "", 0},
		// Its consumer keeps coming back, and is then left alone for 10, 30 and 90 s.
		"it is late at a slow puller": {0.5, "it is slow", 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, sentAways := newShedder(), 0
			twoMinutes, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			for twoMinutes.Err() == nil {
				ctx, sent, stop := s.watch(twoMinutes, &pullerv1.Reader{Session: 1}, func(bool) (string, bool) { return c.cause, false })
				for reached := time.Now().Add(-time.Hour); wait.Sleep(ctx, time.Second); { // The clocks need not agree.
					reached = reached.Add(time.Duration(c.pace * float64(time.Second)))
					sent(tso.FromTime(reached))
				}
				if stop(); status.Code(context.Cause(ctx)) == codes.Unavailable {
					sentAways++
				}
			}
			if sentAways != c.sentAways {
				t.Errorf("%s: it was sent away %d times", name, sentAways)
			}
		})
	}
}

func TestAStreamThatOpensLateIsGivenLongerBeforeItIsSentAwayAgain(t *testing.T) {
	for lag, want := range map[time.Duration]time.Duration{time.Second: shedAfter, 2 * shedAfter: 3 * shedAfter, time.Hour: 5 * shedAfter} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newShedder(), time.Now()
			ctx, sent, stop := s.watch(t.Context(), &pullerv1.Reader{Session: 1}, func(bool) (string, bool) { return "its path is slow", true })
			defer stop()
			sent(tso.FromTime(began.Add(-lag)))
			if <-ctx.Done(); time.Since(began) != want {
				t.Errorf("with a lag of %v it was sent away after %v", lag, time.Since(began))
			}
		})
	}
}

func newShedder() *shedder {
	return &shedder{logger: slog.New(slog.DiscardHandler), now: func() uint64 { return tso.FromTime(time.Now()) }}
}

func TestAStreamThatIsFarBehindNeedsAStrongerReasonToBeSentAway(t *testing.T) {
	for lag, want := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, sent, stop := newShedder().watch(t.Context(), &pullerv1.Reader{Session: 1}, func(isFarBehind bool) (string, bool) {
				return map[bool]string{false: "its path is busy"}[isFarBehind], true
			})
			defer stop()
			sent(tso.FromTime(time.Now().Add(-lag)))
			if sentAway := !wait.Sleep(ctx, time.Minute); sentAway != want {
				t.Errorf("with a lag of %v, its being sent away is %v", lag, sentAway)
			}
		})
	}
}

func TestAConsumerThatResumesIsTurnedAwayUnlessItComesBack(t *testing.T) {
	s, resuming := newShedder(), &fairfeedv1.SubscribeRequest{Name: "billing", Session: 1}
	if err := s.turnAway(&fairfeedv1.SubscribeRequest{Name: "billing"}); err != nil {
		t.Errorf("a new consumer got %v", err)
	}
	if first, second := s.turnAway(resuming), s.turnAway(resuming); status.Code(first) != codes.Unavailable || second != nil {
		t.Errorf("it got %v, and then %v", first, second)
	}
}
