package lease

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

// world is two pullers that share an etcd. The tests run their rounds by hand.
type world struct {
	t    *testing.T
	pool *peers.Pool
	a, b *puller
}

type puller struct {
	*Service
	catalog *catalog.Catalog
	server  *grpc.Server
	address string
}

// newWorld has the subscription "orders", of two parts. Puller b's watch delivers nothing.
func newWorld(t *testing.T, term time.Duration) *world {
	t.Parallel()
	w := &world{t: t, pool: peers.New()}
	t.Cleanup(w.pool.Close)
	etcd, store := catalogtest.Etcd(t), catalogtest.NewStore()
	w.a = w.start(etcd, store, term, func() []string { return []string{w.b.address} })
	catalogtest.Background(t, w.a.catalog.Run)
	spec := catalogtest.Must(catalog.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "orders", Prefixes: [][]byte{{'a'}, {'b'}}, Parts: 2}))
	catalogtest.Must(w.a.catalog.Create(t.Context(), spec, admission.Census{}))
	w.b = w.start(etcd, store, term, func() []string { return []string{w.a.address} })
	w.a.askEtcd(t.Context())
	w.b.askEtcd(t.Context())
	return w
}

func (w *world) start(etcd *clientv3.Client, store catalog.Store, term time.Duration, others func() []string) *puller {
	c := catalogtest.Must(catalog.Open(w.t.Context(), catalog.Config{Etcd: etcd, Store: store, Logger: slog.New(slog.DiscardHandler)}))
	listener := testtool.Listen(w.t)
	p := &puller{New(Config{Catalog: c, Peers: others, Dial: w.pool.Conn, term: term}), c, grpc.NewServer(), listener.Addr().String()}
	pullerv1.RegisterLeasesServer(p.server, p)
	go func() { _ = p.server.Serve(listener) }()
	w.t.Cleanup(p.server.Stop)
	return p
}

// age makes all that p knows an hour older.
func (p *puller) age() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.completeAt, p.mu.confirmedAt = p.mu.completeAt.Add(-time.Hour), p.mu.confirmedAt.Add(-time.Hour)
}

func (w *world) takeOver(part uint32) *pullerv1.Reader {
	sub := catalogtest.Must(w.a.catalog.TakeOver(w.t.Context(), "orders", part, nil))
	return &pullerv1.Reader{Name: sub.Name, SubscriptionId: sub.ID, Generation: sub.Generation, Part: part, Session: sub.Parts[part].Session}
}

// holder is a Go client's call of Hold.
type holder struct {
	stream pullerv1.Leases_HoldClient
	crash  context.CancelFunc
}

func (w *world) hold(p *puller, reader *pullerv1.Reader) (*holder, *pullerv1.HoldResponse) {
	ctx, cancel := context.WithCancel(w.t.Context())
	h := &holder{catalogtest.Must(pullerv1.NewLeasesClient(w.pool.Conn(p.address)).Hold(ctx)), cancel}
	return h, h.ask(&pullerv1.HoldRequest{Take: map[uint64]*pullerv1.Reader{1: reader}})
}

func (h *holder) ask(request *pullerv1.HoldRequest) *pullerv1.HoldResponse {
	_ = h.stream.Send(request)
	return catalogtest.Must(h.stream.Recv())
}

func (h *holder) renew() *pullerv1.HoldResponse { return h.ask(&pullerv1.HoldRequest{Renew: true}) }

// awaitTurn returns a channel that is closed in reader's turn.
func (w *world) awaitTurn(reader *pullerv1.Reader) <-chan struct{} {
	turn := make(chan struct{})
	go func() {
		if _, err := w.a.AwaitTurn(w.t.Context(), reader); err == nil {
			close(turn)
		}
	}()
	return turn
}

func (w *world) wantWaiting(turn <-chan struct{}) {
	w.t.Helper()
	select {
	case <-turn:
		w.t.Fatal("the wait ended too soon")
	case <-time.After(100 * time.Millisecond):
	}
}

// With a term of an hour, a test ends only if nobody waits for a lease to lapse.
func TestSuccessorWaitsUntilEveryPredecessorHasStopped(t *testing.T) {
	for name, stop := range map[string]func(*holder){
		"release": func(h *holder) { h.ask(&pullerv1.HoldRequest{Release: []uint64{1}}) },
		"crash":   func(h *holder) { h.crash() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour)
			neighbour, _ := w.hold(w.b, w.takeOver(1))
			first, _ := w.hold(w.b, w.takeOver(0))
			w.takeOver(0)
			turn := w.awaitTurn(w.takeOver(0))
			for !slices.Equal(first.renew().Displaced, []uint64{1}) {
				time.Sleep(5 * time.Millisecond)
			}
			w.wantWaiting(turn)
			stop(first)
			<-turn
			if displaced := neighbour.renew().Displaced; len(displaced) > 0 {
				t.Error("another part's consumer was displaced")
			}
		})
	}
}

func TestPredecessorGetsNoLeaseOnceItsSuccessorsTurnHasCome(t *testing.T) {
	w := newWorld(t, time.Hour)
	old := w.takeOver(0)
	<-w.awaitTurn(w.takeOver(0))
	if _, answer := w.hold(w.b, old); len(answer.Displaced) == 0 {
		t.Errorf("a puller that missed the takeover in etcd answered %v", answer)
	}
}

func TestSuccessorOutwaitsALeaseThatItCannotReach(t *testing.T) {
	w := newWorld(t, 2*time.Second)
	old := w.takeOver(0)
	asked := time.Now()
	_, answer := w.hold(w.b, old)
	closed := peers.New()
	closed.Close()
	w.a.config.Dial = func(string) grpc.ClientConnInterface { return closed.Conn(w.b.address) }
	<-w.awaitTurn(w.takeOver(0))
	if left := time.Until(asked.Add(time.Duration(answer.ValidMs) * time.Millisecond)); left > 0 {
		t.Errorf("the predecessor's lease has %s left", left)
	}
}

func TestSuccessorOutwaitsALeaseFromAPullerThatIsNoLongerAMember(t *testing.T) {
	w := newWorld(t, 2*time.Second)
	old := w.takeOver(0)
	w.b.age()
	w.b.askPeers(t.Context())
	asked := time.Now()
	_, answer := w.hold(w.b, old)
	w.a.config.Peers = func() []string { return nil }
	<-w.awaitTurn(w.takeOver(0))
	if left := time.Until(asked.Add(time.Duration(answer.ValidMs) * time.Millisecond)); left > 0 {
		t.Errorf("the predecessor's lease has %s left", left)
	}
}

func TestPullerWithoutEtcdGrantsLeasesOnlyOnItsPeersWord(t *testing.T) {
	for name, test := range map[string]struct {
		cut    func(*world)
		grants bool
	}{
		"the peer has etcd":    {func(*world) {}, true},
		"the peer has no etcd": {func(w *world) { w.a.age() }, true},
		"the peer is silent":   {func(w *world) { w.a.server.Stop() }, false},
		"the peer had etcd, and is silent": {func(w *world) {
			w.b.askPeers(w.t.Context())
			w.a.server.Stop()
		}, false},
		"the peer had no etcd, and is silent": {func(w *world) {
			w.a.age()
			w.b.askPeers(w.t.Context())
			w.a.server.Stop()
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour)
			old, _ := w.hold(w.b, w.takeOver(0))
			current, _ := w.hold(w.b, w.takeOver(0))
			w.b.age()
			test.cut(w)
			w.b.age()
			w.b.askPeers(t.Context())
			if answer := current.renew(); (answer.ValidMs > 0) != test.grants || len(answer.Displaced) > 0 {
				t.Errorf("the current consumer got %v", answer)
			}
			if answer := old.renew(); answer.ValidMs > 0 && len(answer.Displaced) == 0 {
				t.Errorf("its predecessor got %v", answer)
			}
		})
	}
}

func TestStuckWatchIsNotTakenForCurrent(t *testing.T) {
	w := newWorld(t, time.Hour)
	old, _ := w.hold(w.b, w.takeOver(0))
	w.b.age()
	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	w.b.askEtcd(brief)
	if answer := old.renew(); answer.ValidMs > 0 {
		t.Errorf("it answered %v", answer)
	}
}

func TestDrainWaitsForTheClientsToLeave(t *testing.T) {
	w := newWorld(t, time.Hour)
	h, _ := w.hold(w.b, w.takeOver(0))
	drained := make(chan struct{})
	go func() {
		w.b.Drain(t.Context())
		close(drained)
	}()
	for h.renew().ValidMs > 0 {
		time.Sleep(5 * time.Millisecond)
	}
	w.wantWaiting(drained)
	h.crash()
	<-drained
}

func TestConnected(t *testing.T) {
	w := newWorld(t, time.Hour)
	h, _ := w.hold(w.b, w.takeOver(0))
	sub := w.a.catalog.Cached("orders")
	if !w.a.Connected(t.Context(), sub, 0) || w.a.Connected(t.Context(), sub, 1) {
		t.Error("only part 0 has a consumer")
	}
	h.crash()
	for w.a.Connected(t.Context(), sub, 0) {
		t.Log("the crash has not been noticed yet")
	}
}

func TestPlainStreamKeepsItsSuccessorWaitingOnlyIfItIsStillThere(t *testing.T) {
	for name, leaves := range map[string]bool{"it leaves": true, "it stays": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour)
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			reader, streaming, ended := w.takeOver(0), make(chan struct{}), make(chan error)
			started := sync.OnceFunc(func() { close(streaming) })
			go func() {
				ended <- w.b.Serve(ctx, reader, func(*fairfeedv1.SubscribeResponse) error { started(); return nil }, func(send Send) (err error) {
					for ; err == nil; time.Sleep(time.Millisecond) {
						err = send(new(fairfeedv1.SubscribeResponse))
					}
					return err
				})
			}()
			<-streaming
			if leaves {
				leave()
			}
			turn := w.awaitTurn(w.takeOver(0))
			if err := <-ended; status.Code(err) != codes.Aborted {
				t.Errorf("the stream ended with %v", err)
			}
			if leaves {
				<-turn
			} else {
				w.wantWaiting(turn)
			}
		})
	}
}
