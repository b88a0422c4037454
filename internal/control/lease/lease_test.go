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
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

const forever = 24 * time.Hour

// world is two pullers that share an etcd. The tests run their rounds by hand.
type world struct {
	t           *testing.T
	pool        *peers.Pool
	etcd        *clientv3.Client
	store       catalog.Store
	term, grace time.Duration
	a, b        *puller
	// ledger, if set, lists the pullers as running.
	ledger *clientv3.Client
}

type puller struct {
	*Service
	catalog *catalog.Catalog
	server  *grpc.Server
	address string
	// members is its view of the others.
	members []string
}

// newWorld has the subscription "orders", of two parts. Puller b's watch delivers nothing.
func newWorld(t *testing.T, term, grace time.Duration) *world {
	t.Parallel()
	w := &world{t: t, pool: peers.New(), etcd: catalogtest.Etcd(t), store: catalogtest.NewStore(), term: term, grace: grace}
	t.Cleanup(w.pool.Close)
	w.a = w.start()
	catalogtest.Background(t, w.a.catalog.Run)
	w.createOrders()
	w.b = w.start()
	w.a.members, w.b.members = []string{w.b.address}, []string{w.a.address}
	w.round(w.a, w.b, w.a)
	return w
}

func (w *world) createOrders() {
	spec := catalogtest.Must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "orders", Prefixes: [][]byte{{'a'}, {'b'}}, Parts: 2}))
	spec.Claim = w.ledger != nil
	catalogtest.Must(w.a.catalog.Create(w.t.Context(), spec, admission.Census{}))
}

func (w *world) start() *puller {
	listener := testtool.Listen(w.t)
	p := &puller{server: grpc.NewServer(), address: listener.Addr().String()}
	w.boot(p)
	pullerv1.RegisterLeasesServer(p.server, p)
	go func() { _ = p.server.Serve(listener) }()
	w.t.Cleanup(p.server.Stop)
	return p
}

// boot gives p a fresh process. Nobody may be calling it.
func (w *world) boot(p *puller) {
	config := catalog.Config{Etcd: w.etcd, Store: w.store, Logger: slog.New(slog.DiscardHandler)}
	if w.ledger != nil {
		config.Ledger, config.Self = w.ledger, p.address
	}
	p.catalog = catalogtest.Must(catalog.Open(w.t.Context(), config))
	p.Service = New(Config{
		Catalog: p.catalog, Etcd: w.etcd, Self: p.address, Peers: func() []string { return slices.Clone(p.members) }, Dial: w.pool.Conn, term: w.term, grace: w.grace,
	})
}

// round has each puller in turn ask etcd, until that answers in time.
func (w *world) round(pullers ...*puller) {
	for _, p := range pullers {
		for began := time.Now(); p.mu.confirmedAt.Before(began); {
			p.askEtcd(w.t.Context())
		}
	}
}

// age makes all that p knows an hour older.
func (p *puller) age() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.completeAt, p.mu.confirmedAt = p.mu.completeAt.Add(-time.Hour), p.mu.confirmedAt.Add(-time.Hour)
}

// loseEtcd makes it seem that p has missed some rounds.
func (p *puller) loseEtcd() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.confirmedAt = p.mu.confirmedAt.Add(-3 * p.period())
}

func (w *world) separate(pullers ...*puller) {
	closed := peers.New()
	closed.Close()
	for _, p := range pullers {
		p.config.Dial = closed.Conn
	}
}

func (w *world) takeOver(part uint32) *pullerv1.Reader {
	return readerOf(catalogtest.Must(w.a.catalog.TakeOver(w.t.Context(), "orders", part, nil)), part)
}

func readerOf(sub *catalog.Subscription, part uint32) *pullerv1.Reader {
	return &pullerv1.Reader{Name: sub.Name, SubscriptionId: sub.ID, Generation: sub.Generation, Epoch: sub.Epoch, Part: part, Session: sub.Parts[part].Session}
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
		"close":   func(h *holder) { _ = h.stream.CloseSend() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour, forever)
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
	w := newWorld(t, time.Hour, forever)
	old := w.takeOver(0)
	<-w.awaitTurn(w.takeOver(0))
	if _, answer := w.hold(w.b, old); len(answer.Displaced) == 0 {
		t.Errorf("a puller that missed the takeover in etcd answered %v", answer)
	}
}

func TestSuccessorOutwaitsALeaseThatItCannotReach(t *testing.T) {
	w := newWorld(t, 2*time.Second, forever)
	old := w.takeOver(0)
	asked := time.Now()
	_, answer := w.hold(w.b, old)
	w.separate(w.a, w.b)
	<-w.awaitTurn(w.takeOver(0))
	if left := time.Until(asked.Add(time.Duration(answer.ValidMs) * time.Millisecond)); left > 0 {
		t.Errorf("the predecessor's lease has %s left", left)
	}
}

// In each case b goes on granting leases without etcd, and a, which has it, cannot reach b.
func TestSuccessorOutwaitsAPullerThatMayNeverHearOfIt(t *testing.T) {
	loseEtcdTogether := func(w *world) {
		w.a.loseEtcd()
		w.b.loseEtcd()
		w.b.askPeers(w.t.Context())
	}
	for name, prepare := range map[string]func(*world){
		"they lost etcd together": loseEtcdTogether,
		"and a has regained it": func(w *world) {
			loseEtcdTogether(w)
			w.round(w.a, w.a)
		},
		"and a has restarted": func(w *world) {
			loseEtcdTogether(w)
			w.boot(w.a)
			w.round(w.a)
		},
		"b was alone": func(w *world) {
			w.b.members = nil
			w.round(w.b, w.b)
			w.b.loseEtcd()
		},
		"a is new": func(w *world) {
			loseEtcdTogether(w)
			w.a.server.Stop()
			w.a = w.start()
			w.round(w.a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 400*time.Millisecond, 3*time.Second)
			prepare(w)
			old, _ := w.hold(w.b, w.takeOver(0))
			w.separate(w.a, w.b)
			turn := w.awaitTurn(w.takeOver(0))
			for over := false; !over; {
				select {
				case <-turn:
					over = true
				case <-time.After(20 * time.Millisecond):
				}
				w.b.askPeers(t.Context())
				if answer := old.renew(); over && answer.ValidMs > 0 && len(answer.Displaced) == 0 {
					t.Errorf("in its successor's turn, the predecessor got %v", answer)
				}
			}
		})
	}
}

func TestPullerNamesItsWitnessesAsSoonAsItStarts(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	c := w.start()
	c.members = []string{w.a.address}
	c.askPeers(t.Context())
	w.round(c)
	if entry := catalogtest.Must(c.registry.list(t.Context()))[c.address]; entry.Witnesses[w.a.address] != w.a.registry.id {
		t.Errorf("if it crashed, takeovers would wait out its grace: its entry is %+v", entry)
	}
}

func TestWitnessCountsAgainOnceItsPeerHasRegainedEtcd(t *testing.T) {
	w := newWorld(t, 400*time.Millisecond, forever)
	w.a.loseEtcd()
	w.b.loseEtcd()
	w.b.askPeers(t.Context())
	w.round(w.a)
	time.Sleep(w.term) // for the leases that b granted meanwhile
	for witnesses := 0; witnesses == 0; {
		w.round(w.a, w.b)
		if catalogtest.Must(w.a.registry.list(t.Context()))[w.b.address].Witnesses[w.a.address] == w.a.registry.id && !w.a.mu.excuses.needNewID() {
			witnesses++
		}
	}
	w.takeOver(0)
	w.separate(w.a, w.b)
	<-w.awaitTurn(w.takeOver(0))
}

func TestSuccessorOutwaitsTheLeasesOfAPullersFormerProcess(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	w.hold(w.b, w.takeOver(0))
	restarted := &puller{address: w.b.address}
	w.boot(restarted)
	w.round(restarted)
	answer := catalogtest.Must(restarted.Vacate(t.Context(), &pullerv1.VacateRequest{Fence: w.a.catalog.Cached("orders").Fence()}))
	if !answer.Occupied {
		t.Error("it has forgotten them")
	}
}

func TestSettledTakeoverWaitsForNobody(t *testing.T) {
	w := newWorld(t, 400*time.Millisecond, forever)
	catalogtest.Background(t, w.b.catalog.Run)
	w.takeOver(0)
	reader := w.takeOver(0)
	for w.a.TurnWait(reader) > 0 {
		time.Sleep(w.term / 10)
		w.round(w.b, w.a)
	}
	restarted := &puller{address: w.a.address}
	w.boot(restarted)
	w.round(restarted)
	if wait := restarted.TurnWait(reader); wait > 0 {
		t.Errorf("after a restart, its consumer waits up to %s", wait)
	}
}

func TestPullerThatStopsLeavesTheGrantors(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	_ = w.b.Run(stopped)
	w.separate(w.a, w.b)
	w.takeOver(0)
	<-w.awaitTurn(w.takeOver(0))
}

func TestSuccessorOutwaitsALeaseFromAPullerThatIsNoLongerAMember(t *testing.T) {
	w := newWorld(t, 2*time.Second, forever)
	old := w.takeOver(0)
	w.b.age()
	w.b.askPeers(t.Context())
	asked := time.Now()
	_, answer := w.hold(w.b, old)
	w.a.members = nil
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
			w := newWorld(t, time.Hour, forever)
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
	w := newWorld(t, time.Hour, forever)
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
	w := newWorld(t, time.Hour, forever)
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
	_ = h.stream.CloseSend()
	<-drained
}

func TestConnected(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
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

func TestAConsumerThatStopsRenewingIsConnectedButNotAlive(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	w.a.take(w.takeOver(0), time.Now().Add(time.Hour))
	w.a.take(w.takeOver(1), time.Now().Add(-2*lateRenewal))
	sub := w.a.catalog.Cached("orders")
	if !w.a.Alive(t.Context(), sub, 0) || w.a.Alive(t.Context(), sub, 1) || !w.a.Connected(t.Context(), sub, 1) {
		t.Error("only part 0 has a consumer that is alive, and both have one that is connected")
	}
}

func TestPlainStreamKeepsItsSuccessorWaitingOnlyIfItIsStillThere(t *testing.T) {
	for name, leaves := range map[string]bool{"it leaves": true, "it stays": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour, forever)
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

// The old consumer's stream ends with NOT_FOUND, after which the Go client still hands out what it has buffered.
func TestDeletingAndCreatingAgainFencesTheOldConsumer(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	old, _ := w.hold(w.a, w.takeOver(0))
	w.store.(*catalogtest.Store).Advance(time.Second)
	if err := w.a.catalog.Delete(t.Context(), "orders"); err != nil {
		t.Fatal(err)
	}
	w.createOrders()
	first, second := w.awaitTurn(w.takeOver(0)), w.awaitTurn(w.takeOver(1)) // Any part of the new subscription may have the old consumer's keys.
	w.wantWaiting(first)
	w.wantWaiting(second)
	if answer := old.renew(); len(answer.Displaced) == 0 {
		t.Errorf("the old consumer's lease is renewed for %d ms", answer.ValidMs)
	}
	old.ask(&pullerv1.HoldRequest{Release: []uint64{1}})
	<-first
	<-second
}

// A proxy may have broken the call, and left the client none the wiser.
func TestABrokenCallKeepsItsLeasesUntilTheyLapse(t *testing.T) {
	w := newWorld(t, 2*time.Second, forever)
	old := w.takeOver(0)
	w.round(w.a)
	asked := time.Now()
	h, answer := w.hold(w.a, old)
	h.crash()
	<-w.awaitTurn(w.takeOver(0))
	if left := time.Until(asked.Add(time.Duration(answer.ValidMs) * time.Millisecond)); left > 0 {
		t.Errorf("the predecessor's lease has %s left", left)
	}
}

// Otherwise a consumer that keeps crashing before its predecessor's lease has lapsed would never get a row.
func TestNobodyWaitsForAConsumerThatCrashedBeforeItsTurn(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	first, _ := w.hold(w.a, w.takeOver(0))
	first.ask(&pullerv1.HoldRequest{Release: []uint64{1}})
	first.ask(&pullerv1.HoldRequest{Take: map[uint64]*pullerv1.Reader{2: w.takeOver(0)}, Waiting: []uint64{2}})
	first.renew()
	first.crash()
	select {
	case <-w.awaitTurn(w.takeOver(0)):
	case <-time.After(time.Minute):
		t.Fatal("the successor waits for a lease that was never used")
	}
}

func TestACrashedPredecessorIsNotTakenForConnected(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	h, _ := w.hold(w.b, w.takeOver(0))
	h.crash()
	h, _ = w.hold(w.b, w.takeOver(0))
	h.ask(&pullerv1.HoldRequest{Release: []uint64{1}})
	for w.a.Connected(t.Context(), w.a.catalog.Cached("orders"), 0) {
		t.Log("the crash has not been noticed yet")
	}
}

func TestAConsumerThatHasYetToTakeItsLeaseCountsAsConnected(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	reader := w.takeOver(0)
	// The lease is taken as the second round of questions begins.
	rounds := 0
	w.a.config.Peers = func() []string {
		if rounds++; rounds == 2 {
			w.hold(w.b, reader)
		}
		return w.a.members
	}
	sub := w.a.catalog.Cached("orders")
	if !w.a.Connected(t.Context(), sub, 0) && time.Since(sub.Learned) < arrivalTime {
		t.Error("it would have been displaced")
	}
}

func TestOtherPartsTakeoversDoNotProlongTheWaitForASilentPuller(t *testing.T) {
	w := newWorld(t, 400*time.Millisecond, forever)
	w.separate(w.a, w.b)
	w.takeOver(0)
	reader := w.takeOver(0)
	time.Sleep(w.term)
	w.takeOver(1)
	if takeover := w.a.catalog.Cached("orders").TakeoverOf(0); time.Since(takeover.Learned) < w.term {
		t.Errorf("part 0 waits from %v", takeover.Learned)
	}
	if wait := w.a.TurnWait(reader); wait > w.grace-w.term {
		t.Errorf("part 0 may wait for %s", wait)
	}
	<-w.awaitTurn(reader)
}

func TestASuccessorHearsHowFarItsOwnPredecessorCame(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	turnOf := func(reader *pullerv1.Reader) *pullerv1.Handed {
		return catalogtest.Must(w.a.AwaitTurn(t.Context(), reader)).Handed
	}
	first, _ := w.hold(w.b, w.takeOver(0))
	reader := w.takeOver(0)
	second, _ := w.hold(w.a, reader)
	first.ask(&pullerv1.HoldRequest{Release: []uint64{1}, Handed: map[uint64]*pullerv1.Handed{1: {Ts: 42}}})
	if handed := turnOf(reader); handed.GetTs() != 42 {
		t.Errorf("the second consumer heard %v", handed)
	}
	second.ask(&pullerv1.HoldRequest{Release: []uint64{1}})
	if handed := turnOf(w.takeOver(0)); handed != nil {
		t.Errorf("the third consumer heard %v", handed)
	}
}

func TestPlainStreamKeepsItsSuccessorWaitingWhateverEndedIt(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	_ = w.b.Serve(t.Context(), w.takeOver(0), nil, func(Send) error { return status.Error(codes.NotFound, "deleted") })
	w.wantWaiting(w.awaitTurn(w.takeOver(0)))
}

func TestAStoppedPullerKeepsItsPlainConsumersSuccessorWaiting(t *testing.T) {
	for name, connected := range map[string]bool{"it is connected": true, "it has left": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour, forever)
			ctx, disconnect := context.WithCancel(t.Context())
			defer disconnect()
			_ = w.b.Serve(ctx, w.takeOver(0), nil, func(Send) error {
				if connected {
					w.b.Drain(ctx)
				}
				disconnect() // The consumer's doing, or the server's once it has drained.
				return ctx.Err()
			})
			w.b.server.Stop()
			if !connected {
				for !w.b.stopGranting().areNone() {
					time.Sleep(time.Millisecond)
				}
			}
			_ = w.b.Run(ctx)
			turn := w.awaitTurn(w.takeOver(0))
			if !connected {
				<-turn
				return
			}
			w.wantWaiting(turn)
			entry := catalogtest.Must(w.a.registry.list(t.Context()))[w.b.address]
			if lifetime := catalogtest.Must(w.etcd.TimeToLive(t.Context(), entry.lease)).GrantedTTL; lifetime != int64(w.term.Seconds()) {
				t.Errorf("the puller stays among the grantors for %d s, want one term", lifetime)
			}
		})
	}
}
