package lease

import (
	"context"
	"errors"
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// holdFor takes a lease of so many milliseconds.
func (w *world) holdFor(wantedMs uint32) *holder {
	ctx, cancel := context.WithCancel(w.t.Context())
	h := &holder{catalogtest.Must(pullerv1.NewLeasesClient(w.pool.Conn(w.a.address)).Hold(ctx)), cancel}
	if answer := h.ask(&pullerv1.HoldRequest{Take: map[uint64]*pullerv1.Reader{1: w.takeOver(0)}, WantedMs: wantedMs}); answer.ValidMs != wantedMs {
		w.t.Errorf("a client that asked for %d ms got %d", wantedMs, answer.ValidMs)
	}
	return h
}

// The client may never get the last answer, so the longer one before it counts.
func TestACrashedConsumerIsWaitedForOnlyAsLongAsItAsked(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	asked := time.Now()
	h := w.holdFor(1000)
	h.ask(&pullerv1.HoldRequest{Renew: true, WantedMs: 1})
	h.crash()
	select {
	case <-w.awaitTurn(w.takeOver(0)):
	case <-time.After(time.Minute):
		t.Fatal("the successor waits for the whole term")
	}
	if waited := time.Since(asked); waited < time.Second+partingTime {
		t.Errorf("the turn came after %s, when the predecessor may have had a row in hand", waited)
	}
}

func TestAConnectedConsumerHasTheWholeTermToFinishHoweverLittleItAsked(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	h := w.holdFor(1)
	turn := w.awaitTurn(w.takeOver(0))
	time.Sleep(2 * partingTime)
	w.wantWaiting(turn)
	h.ask(&pullerv1.HoldRequest{Release: []uint64{1}})
	<-turn
}

func TestAPlainConsumerKeepsItsLeaseWhenThePullerEndsItsCall(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	ctx, revoke := context.WithCancelCause(t.Context())
	_ = w.a.Serve(ctx, w.takeOver(0), nil, func(Send) error {
		revoke(errors.New("its token was revoked"))
		return ctx.Err()
	})
	w.wantWaiting(w.awaitTurn(w.takeOver(0)))
}

func TestAConsumerWhoseLeaseIsAtASilentPullerCountsAsConnected(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	reader := w.takeOver(0)
	sub := w.a.catalog.Cached("orders")
	w.hold(w.b, reader)
	w.separate(w.a)
	time.Sleep(arrivalTime)
	connected := make(chan bool, 1)
	go func() { connected <- w.a.Connected(t.Context(), sub, 0) }()
	time.Sleep(partingTime)
	w.hold(w.a, reader)
	if !<-connected {
		t.Error("its part was called vacant")
	}
}

func TestAConsumerCountsAsConnectedAfterAChangeInPlace(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	reader := w.takeOver(0)
	w.hold(w.b, reader)
	rescan := catalog.Change{Name: "orders", Rescan: keys.Set{keys.Everything}}
	sub := catalogtest.Must(w.a.catalog.Change(t.Context(), rescan, func(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, nil }))
	w.separate(w.a)
	connected := make(chan bool, 1)
	go func() { connected <- w.a.Connected(t.Context(), sub, 0) }()
	time.Sleep(arrivalTime + 4*partingTime)
	w.hold(w.a, reader)
	if !<-connected {
		t.Error("its part was called vacant")
	}
}

func TestASilentPullerKeepsAPartFromSeemingVacantForOneTerm(t *testing.T) {
	w := newWorld(t, time.Second, forever)
	w.takeOver(0)
	w.separate(w.a)
	if w.a.Connected(t.Context(), w.a.catalog.Cached("orders"), 0) {
		t.Error("it has a consumer")
	}
}

func TestAConsumerAtAPullerThatHasLostEtcdCountsAsConnected(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	w.hold(w.b, w.takeOver(0))
	w.a.members = nil
	if !w.a.Connected(t.Context(), w.a.catalog.Cached("orders"), 0) {
		t.Error("its part was called vacant")
	}
}

func TestAConsumerThatAcknowledgesThroughASilentPullerCountsAsConnected(t *testing.T) {
	w := newWorld(t, 10*time.Second, forever)
	reader := w.takeOver(0)
	sub := w.a.catalog.Cached("orders")
	w.hold(w.b, reader)
	w.separate(w.a)
	catalogtest.Background(t, func(ctx context.Context) error {
		for ts := sub.StartTS + 1; wait.Sleep(ctx, partingTime); ts++ {
			_ = w.a.catalog.Ack(ctx, sub.Name, catalogtest.Must(position.Encode(reader, position.Position{TS: ts})))
		}
		return nil
	})
	if !w.a.Connected(t.Context(), sub, 0) {
		t.Error("its part was called vacant")
	}
}

func TestALeaseSaysWhyItHasEnded(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	old, _ := w.hold(w.a, w.takeOver(0))
	sub := w.a.catalog.Cached("orders")
	catalogtest.Must(w.a.catalog.Seek(t.Context(), sub, 0, false, sub.Census))
	if answer := old.renew(); len(answer.Displaced) != 1 || answer.Endings[1] != pullerv1.Ending_ENDING_MOVED {
		t.Errorf("after a seek the answer is {%v}", answer)
	}
}

func TestAConsumerWhoseLeaseIsBetweenTwoPullersCountsAsConnected(t *testing.T) {
	for name, leave := range map[string]func(*world, *holder){
		"its puller drains": func(w *world, h *holder) {
			go w.b.Drain(w.t.Context())
			for h.renew().ValidMs > 0 {
			}
			_ = h.stream.CloseSend()
			_, _ = h.stream.Recv()
		},
		"its puller has left": func(w *world, _ *holder) {
			w.b.server.Stop()
			w.a.members = nil
		},
		"its call broke": func(_ *world, h *holder) { h.crash() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour, forever)
			w.a.config.returnTime, w.b.config.returnTime = time.Hour, time.Hour
			reader := w.takeOver(0)
			sub := w.a.catalog.Cached("orders")
			h, _ := w.hold(w.b, reader)
			time.Sleep(arrivalTime)
			leave(w, h)
			connected := make(chan bool, 1)
			go func() { connected <- w.a.Connected(t.Context(), sub, 0) }()
			time.Sleep(partingTime)
			w.hold(w.a, reader)
			if !<-connected {
				t.Error("its part was called vacant")
			}
		})
	}
}

func TestAConsumerThatWasSentAwayAndDidNotReturnIsNotConnected(t *testing.T) {
	w := newWorld(t, Term, forever)
	h, _ := w.hold(w.b, w.takeOver(0))
	w.b.age()
	h.renew()
	_ = h.stream.CloseSend()
	_, _ = h.stream.Recv()
	if w.a.Connected(t.Context(), w.a.catalog.Cached("orders"), 0) {
		t.Error("it has a consumer")
	}
}
