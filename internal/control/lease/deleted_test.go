package lease

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

func (w *world) deleteOrders() {
	if err := w.a.catalog.Delete(w.t.Context(), "orders"); err != nil {
		w.t.Fatal(err)
	}
}

func isGranted(answer *pullerv1.HoldResponse) bool {
	return answer.ValidMs > 0 && len(answer.Displaced)+len(answer.Unknown) == 0
}

func TestADeleteDoesNotReviveADisplacedConsumer(t *testing.T) {
	for name, restarts := range map[string]bool{"the puller knew of the takeover": false, "it has started since": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour, forever)
			displaced, p := w.takeOver(0), w.a
			w.takeOver(0)
			w.deleteOrders()
			if restarts {
				p = w.start()
			}
			w.round(p)
			h, answer := w.hold(p, displaced)
			if isGranted(answer) {
				t.Fatal("it is granted a lease again")
			}
			w.round(p)
			if answer = h.renew(); !slices.Equal(answer.Displaced, []uint64{1}) {
				t.Fatalf("it is not told to stop: %v", answer)
			}
			catalogtest.WantError(t, position.Ended(displaced, answer.Endings[1]), codes.NotFound, "orders")
		})
	}
}

func TestADeleteDoesNotReviveADisplacedPlainStream(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	err := w.a.Serve(t.Context(), w.takeOver(0), func(*fairfeedv1.SubscribeResponse) error { return nil }, func(send Send) error {
		_ = send(new(fairfeedv1.SubscribeResponse))
		w.takeOver(0)
		w.deleteOrders()
		return send(new(fairfeedv1.SubscribeResponse))
	})
	catalogtest.WantError(t, err, codes.NotFound, "orders")
}

// Puller b has lost etcd, and so has heard of neither the takeover nor the delete.
func TestAWitnessDoesNotVouchForATakeoverThatADeleteHasErased(t *testing.T) {
	for name, test := range map[string]struct{ takesOver, restarts bool }{
		"the witness knew of the takeover": {true, false},
		"it has restarted since":           {true, true},
		"there was none":                   {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour, forever)
			old, _ := w.hold(w.b, w.takeOver(0))
			if err := w.b.catalog.Sync(t.Context()); err != nil {
				t.Fatal(err)
			}
			if test.takesOver {
				w.takeOver(0)
			}
			w.deleteOrders()
			if test.restarts {
				w.boot(w.a)
			}
			w.round(w.a)
			w.b.age()
			w.b.askPeers(t.Context())
			if answer := old.renew(); isGranted(answer) == test.takesOver {
				t.Errorf("the first consumer got %v", answer)
			}
		})
	}
}

func TestANewSubscriptionIsNotTakenForDeleted(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	spec := catalogtest.Must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "new", Prefixes: [][]byte{{'c'}}}))
	sub := catalogtest.Must(w.a.catalog.Create(t.Context(), spec, admission.Census{}))
	h, answer := w.hold(w.b, &pullerv1.Reader{Name: sub.Name, SubscriptionId: sub.ID, Session: 1})
	if len(answer.Displaced) > 0 {
		t.Errorf("a puller that has yet to hear of it answered %v", answer)
	}
	catalogtest.Must(w.b.catalog.Get(t.Context(), sub.Name))
	if answer := h.renew(); !isGranted(answer) {
		t.Errorf("a puller that knows it answered %v", answer)
	}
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
	w.deleteOrders()
	holder.ask(&pullerv1.HoldRequest{Release: []uint64{1}})
	catalogtest.WantError(t, <-ended, codes.NotFound, "orders")
}

func TestAPlainConsumerThatAwaitsItsTurnIsToldOfATakeover(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	w.hold(w.a, w.takeOver(0))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	displace := sync.OnceFunc(func() { w.takeOver(0) })
	err := w.a.Serve(ctx, w.takeOver(0), func(*fairfeedv1.SubscribeResponse) error {
		displace()
		return nil
	}, func(send Send) error { return send(new(fairfeedv1.SubscribeResponse)) })
	catalogtest.WantError(t, err, codes.Aborted, "orders")
}
