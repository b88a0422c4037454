package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func (w *world) beat() { w.t.Helper(); check(w.t, w.Owner.Heartbeat(w.ctx)) }

func (w *world) importFrom(from *world) []*Subscription {
	return must(w.Import(w.ctx, must(from.Export(w.ctx)), noCensus))
}

func (w *world) claim(name string) *Subscription {
	return must(w.Claim(w.ctx, []string{name}, noCensus))[0]
}

// wantWithheld checks that nothing can read or change name, and that the error has cause and the remedy.
func (w *world) wantWithheld(name, cause string) {
	w.t.Helper()
	w.beat()
	sub := w.Cached(name)
	if reason, isHeld := w.Owner.Withheld(sub); !isHeld || !strings.Contains(reason, "resume "+name+" --claim") {
		w.t.Fatalf("it is not held, or not told how to go on: %q", reason)
	}
	_, identify := w.Identify(w.ctx, reader(sub, 0))
	_, takeOver := w.TakeOverSink(w.ctx, name, 0, anyOwner)
	_, change := w.Change(w.ctx, Change{Name: name, Rescan: sub.Ranges}, noCensus)
	_, seek := w.Seek(w.ctx, sub, 0, false, admission.Census{})
	_, resume := w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: name, Paused: new(false)})
	for _, err := range []error{identify, takeOver, change, seek, resume} {
		wantError(w.t, err, codes.FailedPrecondition, cause)
	}
}

// wantGoesOn checks that name is served under an epoch above after, and whether it sends its rows again.
func (w *world) wantGoesOn(name string, after uint64, refills bool) {
	w.t.Helper()
	sub := must(w.TakeOverSink(w.ctx, name, 0, anyOwner))
	if got := sub.OwesRefill(w.Progress(sub)[0]); sub.Epoch <= after || got != refills {
		w.t.Errorf("%s has epoch %d after %d, and sends its rows again: %t", name, sub.Epoch, after, got)
	}
}

// uncleared fails unless some part of orders begins by clearing key.
func (w *world) uncleared(key string) error {
	sub := w.Cached("orders")
	for part := range sub.Parts {
		if must(w.Resume(sub, uint32(part), nil, 0)).Clear.Contains([]byte(key)) {
			return nil
		}
	}
	return fmt.Errorf("no part clears %q", key)
}

func TestAnImportMovesASubscriptionAndHoldsItWhereItWas(t *testing.T) {
	first := newWorld(t)
	first.create("orders", 1, span("a", "m"))
	left := first.settle("orders")
	second := first.withNewEtcd()
	second.importFrom(first)
	second.wantGoesOn("orders", left.Epoch, false)
	stayed := first.consume("other")
	first.wantWithheld("orders", "another cluster")
	must(first.Identify(first.ctx, reader(stayed, 0)))
	if first.Cached("orders").IsCurrent(0, left.Parts[0].Session) {
		t.Error("its consumer keeps its lease")
	}

	changed := second.change(Change{Name: "orders", Add: keys.Set{span("x", "z")}})
	first.claim("orders")
	first.wantGoesOn("orders", changed.Epoch, true)
	check(t, first.uncleared("y"))
	second.wantWithheld("orders", "another cluster")

	first.settle("orders")
	second.importFrom(first)
	second.wantGoesOn("orders", first.Cached("orders").Epoch, false)
}

func TestAFileSinkThatIsClaimedAndSoughtOnItsReturnGoesOn(t *testing.T) {
	for name, historyIsGone := range map[string]bool{"soon": false, "once its history is gone": true} {
		t.Run(name, func(t *testing.T) {
			first, request := newWorld(t), spec("orders", 1, span("a", "z"))
			request.Options.Sink = "file:orders"
			must(first.Create(first.ctx, request, admission.Census{}))
			w := first.withNewEtcd()
			must(w.SeekRolling(w.ctx, w.importFrom(first)[0], 0, admission.Census{}))
			elsewhere := w.settle("orders")
			stored := token(elsewhere, 0, w.fake.Advance(time.Second))
			if historyIsGone {
				w.fake.Collect(w.fake.Advance(time.Hour))
			}
			sub := must(first.SeekRolling(w.ctx, first.claim("orders"), 0, admission.Census{}))
			if sub.ImportUndid(stored) || sub.Parts[0].Session <= elsewhere.Parts[0].Session {
				t.Errorf("it was %v, and is now %v", reader(elsewhere, 0), reader(sub, 0))
			}
		})
	}
}

func TestANameOfAnotherClusterIsTakenOnlyOnRequest(t *testing.T) {
	first := newWorld(t)
	first.create("orders", 1, span("a", "z"))
	second, request := first.withNewEtcd(), spec("orders", 1, span("a", "m"))
	_, err := second.Create(second.ctx, request, admission.Census{})
	wantError(t, err, codes.FailedPrecondition, "--claim")

	request.Claim = true
	namesake := must(second.Create(second.ctx, request, admission.Census{}))
	if !second.wantDuties("orders", namesake.Ranges, namesake.Ranges).Reassigned {
		t.Error("the copy is not told which keys to keep")
	}
	first.wantWithheld("orders", "another cluster")
	_, err = first.withNewEtcd().Import(first.ctx, must(first.Export(first.ctx)), noCensus)
	wantError(t, err, codes.FailedPrecondition, "--claim")

	check(t, second.Delete(second.ctx, "orders"))
	first.wantWithheld("orders", "another cluster")
	first.withNewEtcd().create("orders", 1, span("a", "z"))
}

func TestANewOwnerWaitsUntilTheFormerHasStopped(t *testing.T) {
	for how, stop := range map[string]func(first *world){
		"it says so":                     (*world).beat,
		"it is silent":                   func(first *world) { first.fake.Advance(ownership.ListedFor) },
		"another puller has its address": func(first *world) { first.start(catalogtest.Etcd(first.t), Config{Self: "first"}) },
		"it stops": func(first *world) {
			ctx, cancel := context.WithCancel(first.ctx)
			cancel()
			check(first.t, first.Run(ctx))
		},
	} {
		t.Run(how, func(t *testing.T) {
			second := newStillWorld(t)
			first := second.start(catalogtest.Etcd(t), Config{Self: "first"})
			first.consume("orders")
			export := must(first.Export(first.ctx))
			_, err := second.Import(second.ctx, export, noCensus)
			wantError(t, err, codes.FailedPrecondition, "whose puller first runs")

			export.Claim = true
			sub := must(second.Import(second.ctx, export, noCensus))[0]
			second.change(Change{Name: "orders", Add: keys.Set{span("0", "1")}}) // A new stamp must not end the wait.
			_, err = second.TakeOver(second.ctx, "orders", 0, nil)
			wantError(t, err, codes.Unavailable, "waiting until puller first")
			stop(first)
			second.wantGoesOn("orders", sub.Epoch, false)
		})
	}
}

func TestAFormerOwnerGivesItsWordOnlyOnceItsLeasesAreOver(t *testing.T) {
	second := newStillWorld(t)
	first := second.start(catalogtest.Etcd(t), Config{Self: "first", LeaseTerm: time.Hour})
	first.consume("orders")
	request := spec("orders", 1, span("a", "z"))
	request.Claim = true
	must(second.Create(second.ctx, request, admission.Census{}))
	first.wantWithheld("orders", "another cluster")
	_, err := second.TakeOver(second.ctx, "orders", 0, nil)
	wantError(t, err, codes.Unavailable, "waiting until puller first")
}

func TestAPullerServesOnlyForAWhileWithoutTheLedger(t *testing.T) {
	w := newStillWorld(t)
	sub := w.consume("orders")
	w.fake.SetDown(true)
	if w.Owner.Heartbeat(w.ctx) == nil {
		t.Fatal("it has reached PD")
	}
	check(t, w.Owner.CheckListed())
	must(w.Identify(w.ctx, reader(sub, 0)))
	must(w.TakeOver(w.ctx, "orders", 0, nil))

	w.fake.SetDown(false)
	wantError(t, w.start(w.etcd, Config{LedgerGrace: time.Nanosecond}).Owner.CheckListed(), codes.Unavailable, "ledger")
}

// failingKV fails every transaction while down is set, and counts the others.
type failingKV struct {
	clientv3.KV
	down  atomic.Bool
	calls atomic.Int64
}

func (kv *failingKV) Txn(ctx context.Context) clientv3.Txn {
	if kv.calls.Add(1); kv.down.Load() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		cancel()
	}
	return kv.KV.Txn(ctx)
}

// withFailingLedger returns another puller of w's cluster.
func (w *world) withFailingLedger() (*world, *failingKV) {
	kv, client := &failingKV{KV: w.pd.KV}, clientv3.NewCtxClient(w.ctx)
	client.KV, client.Watcher = kv, w.pd.Watcher
	return w.start(w.etcd, Config{Ledger: client}), kv
}

// An export from before a clear must stop matching before any consumer gets that clear, since etcd may be lost at that moment.
func TestNothingIsServedUntilTheLedgerHasItsStamp(t *testing.T) {
	w := newStillWorld(t)
	sub := w.consume("orders")
	export := must(w.Export(w.ctx))
	cutOff, ledger := w.withFailingLedger()
	ledger.down.Store(true)
	changed := cutOff.change(Change{Name: "orders", Rescan: sub.Ranges})
	_, err := cutOff.Identify(w.ctx, reader(changed, 0))
	wantError(t, err, codes.Unavailable, "ledger")
	_, err = cutOff.TakeOver(w.ctx, "orders", 0, nil)
	wantError(t, err, codes.Unavailable, "ledger")

	must(w.TakeOver(w.ctx, "orders", 0, nil)) // Any puller finishes it.
	lost := w.withNewEtcd()
	must(lost.Import(w.ctx, export, noCensus))
	lost.wantGoesOn("orders", changed.Epoch, true)
}

func TestOfTwoClustersThatStampAtOnceOneIsHeld(t *testing.T) {
	first := newStillWorld(t)
	sub := first.consume("orders")
	export := must(first.Export(first.ctx))
	slow, ledger := first.withFailingLedger()
	ledger.down.Store(true)
	slow.change(Change{Name: "orders", Rescan: sub.Ranges})
	second := first.withNewEtcd()
	must(second.Import(second.ctx, export, noCensus))
	ledger.down.Store(false)
	slow.wantWithheld("orders", "another cluster")
	second.wantGoesOn("orders", sub.Epoch, false)
}

func TestAFormerClusterThatOnlyStartsLeavesAnExportCurrent(t *testing.T) {
	first := newWorld(t)
	first.consume("orders")
	second := first.withNewEtcd()
	second.importFrom(first)
	moved, export := second.settle("orders"), must(second.Export(second.ctx))
	check(t, first.start(first.etcd, Config{}).Delete(first.ctx, "orders"))
	lost := second.withNewEtcd()
	must(lost.Import(lost.ctx, export, noCensus))
	lost.wantGoesOn("orders", moved.Epoch, false)
}

func TestAnAcknowledgementThatGoesBackOutdatesExports(t *testing.T) {
	w := newWorld(t)
	w.consume("orders")
	backup := w.Acked(w.settle("orders"), 0).TS
	w.settle("orders")
	export := must(w.Export(w.ctx))
	sub := must(w.TakeOver(w.ctx, "orders", 0, nil))
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, backup)))
	wantPosition(t, w.deaf().Acked(sub, 0), backup)
	lost := w.withNewEtcd()
	must(lost.Import(w.ctx, export, noCensus))
	lost.wantGoesOn("orders", sub.Epoch, true)
}

func TestManyNamesAreClaimedInFewTransactionsAndNoneIsForgotten(t *testing.T) {
	const count = 1000
	first := newStillWorld(t)
	first.create("orders", 1, span("a", "z"))
	export := must(first.Export(first.ctx))
	for i := 1; i < count; i++ {
		more := proto.CloneOf(export.Subscriptions[0])
		more.Spec.Name, more.Id = fmt.Sprint("orders-", i), more.Id-uint64(i)
		export.Subscriptions = append(export.Subscriptions, more)
	}
	must(first.Import(first.ctx, export, noCensus))
	second, ledger := first.start(catalogtest.Etcd(t), Config{}).withFailingLedger()
	if second.importFrom(first); ledger.calls.Load() > count/20 {
		t.Errorf("it took %d transactions", ledger.calls.Load())
	}
	claimed := must(first.Claim(first.ctx, nil, noCensus))
	if len(claimed) != count || slices.ContainsFunc(claimed, func(sub *Subscription) bool { return !sub.OwesRefill(first.Progress(sub)[0]) }) {
		t.Errorf("%d were held, or some get no rows", len(claimed))
	}
}

func TestADeleteThatMissedTheLedgerFreesItsNameLater(t *testing.T) {
	w := newStillWorld(t)
	w.create("orders", 1, span("a", "z"))
	cutOff, ledger := w.withFailingLedger()
	ledger.down.Store(true)
	check(t, cutOff.Delete(w.ctx, "orders"))
	other := w.withNewEtcd()
	if _, err := other.Create(w.ctx, spec("orders", 1, span("a", "z")), admission.Census{}); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("the create gave %v", err)
	}
	w.start(w.etcd, Config{})
	other.create("orders", 1, span("a", "z"))
}

func TestAClaimIsForgottenOnceNoPositionFromBeforeItsDeleteIsUsable(t *testing.T) {
	w := newWorld(t)
	w.createAt("gone", span("a", "m"))
	w.createAt("kept", span("n", "z"))
	check(t, w.Delete(w.ctx, "gone"))
	k, later := newUpkeep(w.Catalog), w.fake.Advance(w.Catalog.pd.Holds.MaxAge()+time.Minute)
	for _, want := range []int64{4, 2} {
		w.lead(k, provisionalTTL)
		left := must(w.pd.Get(w.ctx, ownership.Prefix+ownership.NamesDir, clientv3.WithRange(ownership.Prefix+ownership.PullersDir), clientv3.WithCountOnly()))
		if left.Count != want {
			t.Errorf("the ledger has %d claims, want %d", left.Count, want)
		}
		w.fake.Collect(later)
	}
	if w.consume("gone").Edition == 0 {
		t.Error("its name passes for new")
	}
}

// hookedKV calls a function, if one is set, before its next transaction.
type hookedKV struct {
	clientv3.KV
	next func()
}

func (kv *hookedKV) Txn(ctx context.Context) clientv3.Txn {
	if hook := kv.next; hook != nil {
		kv.next = nil
		hook()
	}
	return kv.KV.Txn(ctx)
}

// A heartbeat reads the ledger and then the catalog. With a slow etcd, several commands fit in between.
func TestAHeadThatIsNewerThanTheMirrorIsNeitherMendedNorHeld(t *testing.T) {
	rescan := func(w *world) { w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "b")}}) }
	for name, first := range map[string]func(w, other *world){
		"two changes":            func(w, _ *world) { rescan(w) },
		"an import and a change": func(w, other *world) { w.importFrom(other) },
	} {
		t.Run(name, func(t *testing.T) {
			other := newStillWorld(t)
			other.consume("orders")
			w := other
			if name != "two changes" {
				w = other.start(catalogtest.Etcd(t), Config{})
			}
			kv, client := &hookedKV{KV: w.etcd.KV}, clientv3.NewCtxClient(w.ctx)
			client.KV = kv
			slow := w.start(client, Config{})
			kv.next = func() {
				first(w, other)
				rescan(w)
				must(slow.Refresh(w.ctx, "orders"))
			}
			slow.beat()
			if epoch, sub := w.Cached("orders").Epoch, must(w.Refresh(w.ctx, "orders")); sub.Epoch != epoch || sub.Head.Held != "" {
				t.Errorf("it has a new epoch: %t, and is held for %q", sub.Epoch != epoch, sub.Head.Held)
			}
		})
	}
}
