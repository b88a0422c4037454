package catalog

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
)

func TestOfSimultaneousSinksOfTheSameKeysOneIsServed(t *testing.T) {
	w := newWorld(t)
	var creating sync.WaitGroup
	var created atomic.Int32
	for i := range 8 {
		creating.Go(func() {
			if _, err := w.Create(w.ctx, sinkHere(fmt.Sprint("s", i), fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m")), admission.Census{}); err == nil {
				created.Add(1)
			}
		})
	}
	creating.Wait()
	served := 0
	for _, sub := range w.All() {
		if _, err := w.Identify(w.ctx, reader(sub, 0)); err == nil {
			served++
		}
	}
	if served != 1 {
		t.Errorf("%d were created, and %d are served", created.Load(), served)
	}
}
