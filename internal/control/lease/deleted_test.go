package lease

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

func TestADeleteDoesNotReviveADisplacedConsumer(t *testing.T) {
	w := newWorld(t, time.Hour, time.Hour)
	displaced := w.takeOver(0)
	w.takeOver(0)
	w.round(w.a)
	if _, granted := w.hold(w.a, displaced); len(granted.Displaced) == 0 {
		t.Fatal("it has a lease beside its successor")
	}
	if err := w.a.catalog.Delete(t.Context(), "orders"); err != nil {
		t.Fatal(err)
	}
	w.round(w.a)
	var wrong error
	if _, granted := w.hold(w.a, displaced); granted.ValidMs > 0 && len(granted.Displaced) == 0 {
		wrong = errors.New("it is granted a lease again")
	}
	testtool.KnownIssue(t, "delete-revives-displaced-consumer", wrong)
}

func TestNoTurnComesOnceTheSubscriptionIsDeleted(t *testing.T) {
	w := newWorld(t, time.Hour, time.Hour)
	first := w.takeOver(0)
	holder, _ := w.hold(w.a, first)
	second, ended := w.takeOver(0), make(chan error, 1)
	go func() {
		_, err := w.a.AwaitTurn(t.Context(), second)
		ended <- err
	}()
	for waits := false; !waits; time.Sleep(time.Millisecond) {
		w.a.mu.Lock()
		waits = len(w.a.mu.handovers) > 0
		w.a.mu.Unlock()
	}
	if err := w.a.catalog.Delete(t.Context(), "orders"); err != nil {
		t.Fatal(err)
	}
	holder.ask(&pullerv1.HoldRequest{Release: []uint64{1}})
	catalogtest.WantError(t, <-ended, codes.NotFound, "orders")
}
