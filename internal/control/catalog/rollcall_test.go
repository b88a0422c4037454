package catalog

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// newListedWorld is a puller named peer, with a data directory and its catalog in pd. No call waits for a roll call.
func newListedWorld(t *testing.T, pd *clientv3.Client) *world {
	return (&world{t: t, ctx: Stepped(t.Context()), fake: catalogtest.NewStore(), pd: pd}).start(pd, Config{Self: "peer", Witness: scratch.NewNotebook(t.TempDir())})
}

// electing returns another client of etcd, to which it seems to have had an election after each call of elect.
func electing(t testing.TB, etcd *clientv3.Client) (_ *clientv3.Client, elect func()) {
	var elections atomic.Uint64
	raise := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, reply, conn, options...)
		if resp, isTxn := reply.(*etcdserverpb.TxnResponse); isTxn && err == nil {
			resp.Header.RaftTerm += elections.Load()
		}
		return err
	}
	client := must(clientv3.New(clientv3.Config{Endpoints: etcd.Endpoints(), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(raise)}}))
	t.Cleanup(func() { _ = client.Close() })
	return client, func() { elections.Add(1) }
}

func (w *world) wantTakeoverWaits(cause string) {
	w.t.Helper()
	_, err := w.TakeOver(w.ctx, "orders", 0, nil)
	wantError(w.t, err, codes.Unavailable, cause)
}

func TestAfterPDIsRestoredNoPullerServesBeforeItsListedPeersHaveLooked(t *testing.T) {
	w := newListedWorld(t, catalogtest.Etcd(t))
	sub := w.consume("orders")
	backup, elect := electing(t, w.backUpEtcd())
	w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "z")}})
	w.fake.Advance(2 * ownership.ListedFor) // In the backup, the peer's listing looks lapsed.
	elect()

	empty := w.restorePD(backup, nil)
	w.fake.Advance(ownership.ListedFor - ownership.ShortPeerWait)
	empty.beat()
	empty.wantTakeoverWaits("until puller peer has confirmed")
	_, err := empty.Identify(w.ctx, reader(sub, 0))
	wantError(t, err, codes.Unavailable, "until puller peer has confirmed")
	w.restorePD(backup, w.config.Witness).wantWithheld("orders", "")
}

func TestAfterPDIsRestoredAPullerWaitsForPeersThatTheBackupDoesNotListAsRunning(t *testing.T) {
	for name, test := range map[string]struct {
		keepsDisk, hadPeer bool
		want               string
	}{
		"an empty disk, and a peer that had stopped": {false, true, "until puller stopped has confirmed"},
		"an old disk, and a peer that had stopped":   {true, true, "until puller stopped has confirmed"},
		"an empty disk, and peers that came later":   {false, false, "for a puller that has kept its --data-dir"},
	} {
		t.Run(name, func(t *testing.T) {
			pd, elect := electing(t, catalogtest.Etcd(t))
			w := newListedWorld(t, pd)
			if w.consume("orders"); test.hadPeer {
				w.start(pd, Config{Self: "stopped"}).Owner.Unlist(w.ctx)
			}
			w.Owner.Unlist(w.ctx)
			w.fake.Advance(2 * ownership.ListedFor)
			elect()
			config := Config{Self: "peer", Witness: scratch.NewNotebook(t.TempDir())}
			if test.keepsDisk {
				config.Witness = w.config.Witness
			}
			w.start(pd, config).wantTakeoverWaits(test.want)
			w = w.start(pd, config) // A restart does not end the wait.
			w.fake.Advance(ownership.ListedFor - ownership.ShortPeerWait)
			w.beat()
			w.wantTakeoverWaits(test.want)
			w.fake.Advance(ownership.ShortPeerWait)
			w.wantGoesOn("orders", 0, false)
		})
	}
}

func TestAPullerThatWaitedForItsWitnessOpensTheCatalogAgain(t *testing.T) {
	w := newListedWorld(t, catalogtest.Etcd(t))
	w.consume("orders")
	backup, elect := electing(t, w.backUpEtcd())
	w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "z")}})
	w.beat()
	elect()

	empty := w.restorePD(backup, nil)
	witness := w.restorePD(backup, w.config.Witness)
	wantError(t, empty.Owner.Heartbeat(w.ctx), codes.Unavailable, "restored")
	if err := empty.Owner.Err(); !errors.Is(err, ownership.ErrReopen) {
		t.Fatalf("it stopped with %v", err)
	}
	if again := w.restorePD(backup, nil); again.Owner.ID() != witness.Owner.ID() {
		t.Errorf("it opened catalog %d, and its witness %d", again.Owner.ID(), witness.Owner.ID())
	}
}

func TestAPullerThatMissedTheLastClaimLetsItsPeersLookAfterAnElection(t *testing.T) {
	pd, elect := electing(t, catalogtest.Etcd(t))
	peer := newListedWorld(t, pd)
	sub := peer.consume("orders")
	w := peer.start(pd, Config{Self: "other"})
	peer.beat()
	w.beat()
	elect()
	w.wantTakeoverWaits("waiting up to 3s")
	must(w.Identify(w.ctx, reader(sub, 0))) // Streams go on.
	w.fake.Advance(ownership.ShortPeerWait) // A peer that died with etcd's leader costs no more.
	must(w.TakeOver(w.ctx, "orders", 0, nil))
}

func TestARollCallEnds(t *testing.T) {
	for when, test := range map[string]struct {
		elects bool
		end    func(peer *world)
	}{
		"at the peer's next look":       {false, func(peer *world) { check(peer.t, peer.Owner.Look(peer.ctx)) }},
		"soon after a crash":            {false, func(peer *world) { peer.fake.Advance(ownership.ShortPeerWait) }},
		"later if PD has restarted too": {true, func(peer *world) { peer.fake.Advance(ownership.ListedFor) }},
	} {
		t.Run(when, func(t *testing.T) {
			pd, elect := electing(t, catalogtest.Etcd(t))
			peer := newListedWorld(t, pd)
			if peer.consume("orders"); test.elects {
				elect()
			}
			w := peer.start(pd, Config{Self: "other"})
			w.wantTakeoverWaits("was not restored")
			test.end(peer)
			w.wantGoesOn("orders", 0, false)
		})
	}
}

func TestAPullerThatRestartsWithItsDiskDoesNotWaitLongForADeadPeer(t *testing.T) {
	pd, elect := electing(t, catalogtest.Etcd(t))
	w := newListedWorld(t, pd)
	w.consume("orders")
	w.start(pd, Config{Self: "dead"})
	elect()
	w = w.start(pd, Config{Self: "peer", Witness: w.config.Witness})
	w.wantTakeoverWaits("waiting up to 3s")
	w.fake.Advance(ownership.ShortPeerWait)
	w.wantGoesOn("orders", 0, false)
}

func TestACloneThatIsStartedBeforeTheNextHeartbeatLeavesItsOriginalRunning(t *testing.T) {
	w := newStillWorld(t)
	w.ctx = Stepped(w.ctx)
	w = w.start(w.etcd, Config{Self: "original"})
	sub := w.consume("orders")
	w.beat()
	copied, later := w.copyOf(w.etcd), w.consume("later")
	clone := w.start(copied, Config{Self: "clone"})
	clone.beat()
	_, err := clone.Change(w.ctx, Change{Name: "orders", Rescan: sub.Ranges}, noCensus)
	wantError(t, err, codes.Unavailable, "was not restored")
	check(t, w.Owner.Look(w.ctx))
	clone.wantTakeoverWaits(ownership.RestoredMessage)
	clone = w.start(copied, Config{Self: "clone"})
	w.beat()
	clone.wantWithheld("orders", "another cluster")
	must(w.Identify(w.ctx, reader(sub, 0)))
	must(w.Identify(w.ctx, reader(later, 0)))
}
