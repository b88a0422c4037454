package lease

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

// restartB gives the callers a new process at b's address. However slowly the test runs, it has only just started.
func (w *world) restartB(callers ...*puller) *puller {
	w.b.server.Stop()
	listener, p := testtool.Listen(w.t), &puller{server: grpc.NewServer(), address: w.b.address}
	w.boot(p)
	p.mu.formerLeasesLapse = time.Now().Add(forever)
	w.round(p)
	pullerv1.RegisterLeasesServer(p.server, p)
	go func() { _ = p.server.Serve(listener) }()
	w.t.Cleanup(p.server.Stop)
	for _, caller := range callers {
		caller.config.Dial = func(address string) grpc.ClientConnInterface {
			if address == p.address {
				address = listener.Addr().String()
			}
			return w.pool.Conn(address)
		}
	}
	w.round(callers...)
	return p
}

// vacatedAt has p ask whether the turn of part 0's latest consumer has come.
func (w *world) vacatedAt(p *puller) (map[string]*pullerv1.VacateResponse, bool) {
	return p.vacated(w.t.Context(), p.catalog.Cached("orders"), 0)
}

func (w *world) wantTurnAt(p *puller) {
	w.t.Helper()
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
		if _, over := w.vacatedAt(p); over {
			return
		}
	}
	w.t.Fatal("the successor waits for the restarted puller")
}

// answerOf has a ask until p has answered.
func (w *world) answerOf(p *puller) {
	for {
		if answers, _ := w.vacatedAt(w.a); answers[p.address] != nil {
			return
		}
	}
}

// Each case returns the puller at which the successor goes on waiting.
func TestARestartDoesNotBeginASuccessorsWaitAgain(t *testing.T) {
	for name, play := range map[string]func(*world) *puller{
		"the puller had answered": func(w *world) *puller {
			w.takeOver(0)
			w.answerOf(w.b)
			return w.a
		},
		"it had answered another puller": func(w *world) *puller {
			w.takeOver(0)
			w.answerOf(w.b)
			w.restartB(w.a)
			c := w.start()
			w.round(c, w.a)
			w.answerOf(c)
			return c
		},
		"it had stopped": func(w *world) *puller {
			w.b.server.Stop()
			for w.b.withdraw(w.t.Context()) != nil {
			}
			w.takeOver(0)
			w.answerOf(w.a)
			return w.a
		},
		"it had crashed": func(w *world) *puller {
			w.b.server.Stop()
			w.takeOver(0)
			w.answerOf(w.a)
			return w.a
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Second, forever)
			for catalogtest.Must(w.a.registry.list(t.Context()))[w.b.address].Witnesses[w.a.address] != w.a.registry.id {
				w.round(w.b)
			}
			w.b.take(w.takeOver(0), time.Time{})
			began := time.Now()
			p := play(w)
			w.restartB(p)
			w.wantTurnAt(p)
			if waited := time.Since(began); waited < w.term {
				t.Errorf("the turn came after %s, when the predecessor may have had rows in its buffers", waited)
			}
		})
	}
}

func TestASuccessorOutwaitsAFormerProcessThatNeverHeardOfIt(t *testing.T) {
	w := newWorld(t, time.Second, forever)
	for !w.b.mu.cutOff[w.a.address] {
		w.a.loseEtcd()
		w.b.loseEtcd()
		w.b.askPeers(t.Context())
	}
	w.takeOver(0)
	w.answerOf(w.b) // for the predecessor
	w.separate(w.a)
	w.takeOver(0)
	w.answerOf(w.a)
	time.Sleep(w.term)
	crashed := time.Now()
	w.restartB(w.a)
	w.wantTurnAt(w.a)
	if waited := time.Since(crashed); waited < w.term {
		t.Errorf("the turn came %s after the former process may have granted a lease", waited)
	}
}

func TestANewProcessesWitnessesDoNotVouchForTheFormerOne(t *testing.T) {
	w := newWorld(t, time.Second, forever)
	w.b.members = nil
	for len(catalogtest.Must(w.a.registry.list(t.Context()))[w.b.address].Witnesses) > 0 {
		w.round(w.b)
	}
	w.separate(w.a)
	w.takeOver(0)
	w.takeOver(0)
	w.answerOf(w.a)
	time.Sleep(w.term)
	crashed, restarted := time.Now(), &puller{address: w.b.address, members: []string{w.a.address}}
	w.boot(restarted)
	w.round(restarted, w.a)
	w.wantTurnAt(w.a)
	if waited := time.Since(crashed); waited < w.term {
		t.Errorf("the turn came %s after the former process may have granted a lease", waited)
	}
}
