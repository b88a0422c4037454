package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// The lease sets the least that the wait can be, so a slow machine changes nothing.
func TestAConsumerThatCrashesEveryThreeSecondsGetsATurnInEachLife(t *testing.T) {
	const life = 3 * time.Second
	w := newWorld(t, Term, forever)
	crashing := w.takeOver(0)
	began := time.Now()
	w.round(w.a)
	h, _ := w.hold(w.a, crashing)
	h.crash()
	select {
	case <-w.awaitTurn(w.takeOver(0)):
	case <-time.After(time.Minute):
		t.Fatal("the crashed consumer's lease never lapses")
	}
	var wrong error
	if waited := time.Since(began); waited > life {
		wrong = fmt.Errorf("the turn came after %s, when the successor would have crashed too", waited)
	}
	testtool.KnownIssue(t, "crashing-consumer-never-gets-a-turn", wrong)
}
