package lease

import (
	"context"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func (w *world) entryOf(p *puller) (_ grantor, found bool) {
	entry, found := catalogtest.Must(w.a.registry.list(w.t.Context()))[p.address]
	return entry, found
}

// stop ends p as a signal does. Its calls have a tenth of the term, so with a long one they succeed.
func (w *world) stop(p *puller) {
	stopped, stop := context.WithCancel(w.t.Context())
	stop()
	_ = p.Run(stopped)
}

// syncedRound is round for a puller with no watch.
func (w *world) syncedRound(p *puller) {
	if err := p.catalog.Sync(w.t.Context()); err != nil {
		w.t.Fatal(err)
	}
	w.round(p)
}

// replaceEtcd gives the pullers an empty one while they run.
func (w *world) replaceEtcd() {
	w.etcd = catalogtest.Etcd(w.t)
	for _, p := range []*puller{w.a, w.b} {
		p.config.Etcd, p.registry.grantors.Etcd = w.etcd, w.etcd
	}
}

func TestAPullerThatStopsCarriesNoRevisionToAnotherEtcd(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	w.b.take(w.takeOver(0), time.Time{})
	lost, _ := w.entryOf(w.b)
	w.replaceEtcd()
	for range lost.Settled {
		catalogtest.Must(w.etcd.Put(t.Context(), "takeover", ""))
	}
	w.stop(w.b)
	if entry, found := w.entryOf(w.b); !found || entry.Settled != 0 {
		t.Errorf("it knows of no takeover here, and its entry is %+v", entry)
	}
}

func TestALateWriteDoesNotReplaceAnotherEntry(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	late, _ := w.entryOf(w.b)
	restarted := &puller{address: w.b.address}
	w.boot(restarted)
	w.round(restarted)
	_ = w.b.registry.write(t.Context(), late)
	w.b.take(w.takeOver(0), time.Time{})
	w.stop(w.b)
	if entry, _ := w.entryOf(w.b); entry.ID != restarted.registry.id {
		t.Errorf("the former process has made the entry %+v", entry)
	}
}

// Release f4bab5e9 could store one, and each later process at that address kept it.
func TestAnEntryCannotHaveSettledLaterTakeovers(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	w.hold(w.b, w.takeOver(0))
	if err := w.b.registry.grantors.Put(t.Context(), w.b.registry.lease, grantor{Settled: 1e9}); err != nil {
		t.Fatal(err)
	}
	w.takeOver(0)
	w.wantHeldUp()
}

func TestAPullerThatStopsSoonAfterACrashKeepsItsFormerLeases(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	w.hold(w.b, w.takeOver(0))
	w.b.server.Stop()
	restarted := &puller{address: w.b.address}
	w.boot(restarted)
	w.round(restarted)
	w.stop(restarted)
	w.takeOver(0)
	w.wantHeldUp()
}

// wantHeldUp fails if the turn of part 0's latest consumer comes.
func (w *world) wantHeldUp() {
	w.t.Helper()
	brief, cancel := context.WithTimeout(w.t.Context(), time.Second)
	defer cancel()
	if _, over := w.a.vacated(brief, w.a.catalog.Cached("orders"), 0); over {
		w.t.Error("the successor's turn has come while its predecessor has a lease")
	}
}

func TestTheLeasesOfAKilledPullerOutlastItsEtcd(t *testing.T) {
	for name, imports := range map[string]bool{"the subscription is imported": true, "it is created again": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := &world{t: t, pool: peers.New(), etcd: catalogtest.Etcd(t), ledger: catalogtest.Etcd(t), store: catalogtest.NewStore(), term: time.Hour, grace: forever}
			t.Cleanup(w.pool.Close)
			w.a = w.start()
			w.createOrders()
			w.syncedRound(w.a)
			w.hold(w.a, w.takeOver(0))
			export := catalogtest.Must(w.a.catalog.ExportPage(t.Context(), nil))

			w.store.(*catalogtest.Store).Advance(time.Second)
			w.etcd, w.a = catalogtest.Etcd(t), &puller{address: w.a.address}
			w.boot(w.a)
			if export.Claim = true; imports {
				catalogtest.Must(w.a.catalog.Import(t.Context(), export, func(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, nil }))
			} else {
				w.createOrders()
			}
			successor := w.takeOver(0)
			w.wantHeldUp()
			w.syncedRound(w.a)
			w.wantHeldUp()
			if w.a.TurnWait(successor) == 0 {
				t.Error("the successor is not told to wait")
			}
		})
	}
}

func TestPullersThatKeepExcusingEachOtherTakeNoFurtherLease(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	before := len(catalogtest.Must(w.etcd.Leases(t.Context())).Leases)
	for range 5 {
		id := w.a.registry.id
		w.a.loseEtcd()
		w.b.loseEtcd()
		w.b.askPeers(t.Context())
		if w.round(w.a); w.a.registry.id == id {
			t.Fatal("a witness that has excused its peer kept its id")
		}
	}
	if after := len(catalogtest.Must(w.etcd.Leases(t.Context())).Leases); after != before {
		t.Errorf("etcd had %d leases, and now has %d", before, after)
	}
}

func TestAnEntryWhoseWriteWasNotAnsweredIsStillThePullersOwn(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	entry, _ := w.entryOf(w.a)
	entry.ID++
	if err := w.a.registry.grantors.Put(t.Context(), entry.lease, entry); err != nil {
		t.Fatal(err)
	}
	w.round(w.a)
	if now, _ := w.entryOf(w.a); now.ID != w.a.registry.id || now.lease != entry.lease || !w.a.registry.former.areNone() {
		t.Errorf("the entry is %+v, and the holders of a former process are %v", now, w.a.registry.former)
	}
}
