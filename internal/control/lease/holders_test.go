package lease

import (
	"context"
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

// At puller b, part 0's plain consumer is still waiting for its turn, and part 1's has had rows.
func TestAStoppedPullerHoldsUpOnlyThePartsThatItGaveRows(t *testing.T) {
	for name, restarts := range map[string]int{"it stays down": 0, "it restarts": 1, "it restarts twice": 2} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour, forever)
			first, _ := w.hold(w.a, w.takeOver(0))
			w.b.take(w.takeOver(1), time.Time{})
			ctx, disconnect := context.WithCancel(t.Context())
			defer disconnect()
			_ = w.b.Serve(ctx, w.syncedTakeOver(), func(event *fairfeedv1.SubscribeResponse) error {
				if event.GetHeartbeat() != nil {
					w.b.Drain(ctx)
					disconnect()
				}
				return nil
			}, func(send Send) error { return send(new(fairfeedv1.SubscribeResponse)) })
			w.b.server.Stop()
			w.stop(w.b)
			first.ask(&pullerv1.HoldRequest{Release: []uint64{1}})
			for left := restarts; left > 0; left-- {
				if restarted := w.restartB(w.a); left > 1 {
					w.stop(restarted)
				}
			}
			same, other := w.awaitTurn(w.takeOver(0)), w.awaitTurn(w.takeOver(1))
			select {
			case <-same:
			case <-time.After(time.Minute):
				t.Fatal("the consumer that had no rows waits anew")
			}
			w.wantWaiting(other)
		})
	}
}

// syncedTakeOver is one of part 0 that b knows of.
func (w *world) syncedTakeOver() *pullerv1.Reader {
	defer w.syncedRound(w.b)
	return w.takeOver(0)
}

// Puller b was alone, so nobody can vouch for it.
func TestASinksSuccessorDoesNotWaitOutTheGrace(t *testing.T) {
	for name, wasSink := range map[string]bool{"it follows a sink": true, "but it does if it follows a consumer": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Second, forever)
			runSink := func() *pullerv1.Reader {
				if sub := w.a.catalog.Cached("orders"); !sub.IsSink() {
					catalogtest.Must(w.a.catalog.SinkState.SetSink(t.Context(), sub, "http://127.0.0.1/rows"))
				}
				return readerOf(catalogtest.Must(w.a.catalog.TakeOverSink(t.Context(), "orders", 0, func(*catalog.Subscription) error { return nil })), 0)
			}
			reader := w.takeOver(0)
			if wasSink {
				reader = runSink()
			}
			w.b.members = nil
			for entry := (grantor{}); entry.Settled < w.a.catalog.Cached("orders").Revision(); entry, _ = w.entryOf(w.b) {
				time.Sleep(w.term / 10)
				w.syncedRound(w.b)
			}
			old, _ := w.hold(w.b, reader)
			w.separate(w.a, w.b)
			turn, began := w.awaitTurn(runSink()), time.Now()
			for lapses := began; time.Since(began) < time.Minute; {
				select {
				case <-turn:
					if left := time.Until(lapses); left > 0 || !wasSink {
						t.Errorf("the turn has come, and the predecessor's lease has %s left", left)
					}
					return
				case <-time.After(20 * time.Millisecond):
				}
				if !wasSink && time.Since(began) > 3*w.term {
					return
				}
				w.b.askPeers(t.Context())
				if asked, answer := time.Now(), old.renew(); isGranted(answer) {
					lapses = asked.Add(time.Duration(answer.ValidMs) * time.Millisecond)
				}
			}
			t.Error("the sink still waits")
		})
	}
}

// Puller b is silent, and nobody can vouch for it. The former sink holds its lease at a.
func TestASinksSuccessorWaitsForNoSilentPullerOnceItsPredecessorIsDone(t *testing.T) {
	for name, test := range map[string]struct{ hadTurn, anotherBetween, waits bool }{
		"it released its lease in its turn": {hadTurn: true},
		"but it does if that had no turn":   {waits: true},
		"or if another came between":        {hadTurn: true, anotherBetween: true, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour, forever)
			catalogtest.Must(w.a.catalog.SinkState.SetSink(t.Context(), w.a.catalog.Cached("orders"), "http://127.0.0.1/rows"))
			runSink := func() *pullerv1.Reader {
				return readerOf(catalogtest.Must(w.a.catalog.TakeOverSink(t.Context(), "orders", 0, func(*catalog.Subscription) error { return nil })), 0)
			}
			reader := runSink()
			entry, _ := w.entryOf(w.b)
			entry.Settled, entry.Witnesses = w.a.catalog.Cached("orders").Revision(), nil
			if err := w.b.registry.write(t.Context(), entry); err != nil {
				t.Fatal(err)
			}
			w.b.server.Stop()
			former, _ := w.hold(w.a, reader)
			if !test.hadTurn {
				former.ask(&pullerv1.HoldRequest{Take: map[uint64]*pullerv1.Reader{1: reader}, Waiting: []uint64{1}})
			}
			former.ask(&pullerv1.HoldRequest{Release: []uint64{1}})
			if test.anotherBetween {
				runSink()
			}
			if turn := w.awaitTurn(runSink()); test.waits {
				w.wantWaiting(turn)
			} else {
				<-turn
			}
		})
	}
}
