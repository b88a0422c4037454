package catalog

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/control/admission"
)

func TestASubscriptionThatKeepsTakingOverLeavesHalfOfTheBudget(t *testing.T) {
	w := newWorld(t)
	w.consume("greedy")
	w.consume("modest")
	w.shareOf("greedy").takeovers.charge(2 * shareBurstBytes)
	must(w.TakeOver(w.ctx, "greedy", 0, nil)) // There is budget to spare.

	w.budget.heads.charge(headBurstBytes * 3 / 4)
	if _, err := w.TakeOver(w.ctx, "greedy", 0, nil); status.Code(err) != codes.Unavailable {
		t.Errorf("past its share, it got: %v", err)
	}
	if _, err := w.Renew(w.ctx, reader(w.Cached("greedy"), 0)); status.Code(err) != codes.Unavailable {
		t.Errorf("a renewal got: %v", err)
	}
	must(w.TakeOver(w.ctx, "modest", 0, nil))
}

func TestAConsumerMaySeekOnlySoOften(t *testing.T) {
	w := newWorld(t)
	seeks := func(sub *Subscription) (count int) {
		for ; count < 1000 && w.AdmitConsumerSeek(sub) == nil; count++ {
			sub = must(w.Seek(w.ctx, sub, 0, true, admission.Census{}))
		}
		return count
	}
	small, large := seeks(w.create("small", 1, span("a", "b"))), seeks(w.create("large", 1, scattered(20_000)...))
	if small < shareBurstBytes/seekBytes || small == 1000 || large == 0 || large > small/2 {
		t.Errorf("a small subscription could be sought %d times, and a large one %d", small, large)
	}
}

func TestASubscriptionMustFitTheSmallestPuller(t *testing.T) {
	w := newWorld(t)
	w.config.Smallest = func() (string, int64) { return "tiny:1", 1280 << 10 }
	w.create("first", 1, scattered(1000)...)
	w.create("second", 1, scattered(1000)...)
	_, err := w.Create(w.ctx, spec("third", 1, scattered(1200)...), admission.Census{})
	if status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "--memory-limit of tiny:1") {
		t.Errorf("got: %v", err)
	}
	w.create("third", 1, span("a", "b"))
}
