package catalog

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// withNewEtcd returns a second cluster on w's store.
func (w *world) withNewEtcd() *world {
	other := w.start(catalogtest.Etcd(w.t), Config{})
	catalogtest.Background(w.t, other.Run)
	return other
}

// leadInformed runs a round of a keeper that has heard of every write.
func (w *world) leadInformed(k *upkeep, d time.Duration) {
	w.t.Helper()
	check(w.t, w.Sync(w.ctx))
	w.lead(k, d)
}

func TestAnImportHasOneHoldUntilTheClustersCoversIt(t *testing.T) {
	for _, hasLed := range []bool{false, true} {
		w := newWorld(t)
		k, oldest := newUpkeep(w.Catalog), w.consume("first").StartTS
		for i := range 20 {
			w.consume(fmt.Sprint("later-", i))
		}
		export := must(w.Export(w.ctx))
		for _, sub := range w.All() {
			check(t, w.Delete(w.ctx, sub.Name))
		}
		if hasLed {
			w.lead(k, 0)
		}
		must(w.Import(w.ctx, export, noCensus))
		w.wantHeld(oldest)
		w.leadInformed(k, time.Second)
		w.wantHeld(oldest)
		for _, sub := range w.All() {
			check(t, w.Delete(w.ctx, sub.Name))
		}
		w.leadInformed(k, 10*time.Second)
		w.wantHeld()
	}
}

func TestAnImportWhoseHoldWasSweptPublishesNothing(t *testing.T) {
	w := newWorld(t)
	w.consume("a")
	w.consume("b")
	other := w.withNewEtcd()
	sweep := sync.OnceFunc(func() { must(other.etcd.Delete(w.ctx, backend.UploadsPrefix, clientv3.WithPrefix())) })
	_, err := other.Import(w.ctx, must(w.Export(w.ctx)), func(context.Context, keys.Set) (admission.Census, error) {
		sweep() // Only the shared hold has a marker yet.
		return admission.Census{}, nil
	})
	if err == nil || len(other.All()) > 0 {
		t.Errorf("%d subscriptions have no hold, and the error is %v", len(other.All()), err)
	}
}

func TestTheHoldOfAClusterThatHasNamesLeftGoesOnlyOnTheOperatorsWord(t *testing.T) {
	old := newWorld(t)
	start := old.consume("orders").StartTS
	old.lead(newUpkeep(old.Catalog), 0)
	export := must(old.Export(old.ctx))

	old.consume("stays")
	w := old.withNewEtcd()
	k := newUpkeep(w.Catalog)
	must(w.Import(w.ctx, export, noCensus))
	acked := w.fake.Advance(time.Minute)
	check(t, w.Ack(w.ctx, "orders", token(must(w.TakeOver(w.ctx, "orders", 0, nil)), 0, acked)))
	w.beat()
	w.leadInformed(k, 10*time.Second)
	stays := old.Cached("stays")
	old.Catalog.pd.TryRelease(w.ctx, stays.Epoch) // as its keeper would
	w.wantHeld(start, acked)

	export.OldClusterGone = new(true)
	must(w.Import(w.ctx, export, noCensus))
	w.leadInformed(k, 10*time.Second)
	w.wantHeld(acked)

	own := must(w.Export(w.ctx))
	own.OldClusterGone = new(true)
	must(w.Import(w.ctx, own, noCensus))
	w.leadInformed(k, 10*time.Second)
	w.wantHeld(acked)
}

func TestAPlainImportEndsTheHoldOfAClusterThatIsGone(t *testing.T) {
	old := newStillWorld(t)
	start := old.consume("orders").StartTS
	ctx, stop := context.WithCancel(old.ctx)
	var running sync.WaitGroup
	running.Go(func() { _ = old.Run(ctx) })
	old.leadInformed(newUpkeep(old.Catalog), 0)
	export := must(old.Export(old.ctx))
	stop()
	running.Wait()
	must(old.etcd.Delete(old.ctx, backend.RootPrefix, clientv3.WithPrefix()))

	w := old.withNewEtcd()
	must(w.Import(w.ctx, export, noCensus))
	check(t, w.Ack(w.ctx, "orders", token(must(w.TakeOver(w.ctx, "orders", 0, nil)), 0, w.fake.Advance(time.Minute))))
	w.beat()
	w.leadInformed(newUpkeep(w.Catalog), 10*time.Second)
	if slices.Contains(w.fake.Held(), start) {
		t.Error("the old cluster's hold stands")
	}
}

func TestAHoldThatWasRenamedAfterTheExportGoesToo(t *testing.T) {
	old := newWorld(t)
	start := old.consume("orders").StartTS
	old.lead(newUpkeep(old.Catalog), 0)
	export := must(old.Export(old.ctx))
	old.lead(newUpkeep(old.Catalog), time.Second) // as after a restart
	old.beat()

	w := old.withNewEtcd()
	export.OldClusterGone = new(true)
	must(w.Import(w.ctx, export, noCensus))
	check(t, w.Ack(w.ctx, "orders", token(must(w.TakeOver(w.ctx, "orders", 0, nil)), 0, w.fake.Advance(time.Minute))))
	w.leadInformed(newUpkeep(w.Catalog), 10*time.Second)
	if slices.Contains(w.fake.Held(), start) {
		t.Error("the old cluster's hold still stands")
	}
}

func TestAnExportHasTheScanCap(t *testing.T) {
	old := newWorld(t)
	check(t, old.SetScanCap(old.ctx, 3))
	export, w := must(old.Export(old.ctx)), old.withNewEtcd()
	for _, want := range []int{3, 5} {
		must(w.Import(w.ctx, export, noCensus))
		if w.ScanCap() != want {
			t.Errorf("the scan cap is %d, want %d", w.ScanCap(), want)
		}
		check(t, w.SetScanCap(w.ctx, 5))
	}
}

func TestALargeCatalogIsExportedInPages(t *testing.T) {
	w := newWorld(t)
	w.create("a", 1, span("a", "b"))
	w.create("b", 1, scattered(exportPageRanges*2/3)...)
	w.create("c", 1, span("a", "b"))
	w.create("d", 1, span("a", "b"))
	var pages [][]string
	for after := new(""); after != nil; {
		page := must(w.ExportPage(w.ctx, after))
		var names []string
		for _, sub := range page.Subscriptions {
			names = append(names, sub.Spec.Name)
		}
		pages, after = append(pages, names), page.NextAfter
	}
	if want := [][]string{{"a"}, {"b"}, {"c", "d"}}; !slices.EqualFunc(pages, want, slices.Equal) {
		t.Errorf("the pages have %v", pages)
	}
}

func TestKeysAddedAmongOthersCanBeExportedAndImported(t *testing.T) {
	all := scattered(60_000)
	halves, alternate := make([]keys.Set, 2), make(admission.Division, 2)
	for i, r := range all {
		halves[i%2], alternate[i%2] = append(halves[i%2], r), append(alternate[i%2], r)
	}
	w := newWorld(t)
	// Release 9d9df55 has stored such divisions.
	must(w.createDivided(w.ctx, spec("stored", 2, all...), alternate, admission.Census{}))
	w.createContiguous(spec("changed", 2, halves[0]...), admission.Census{})
	changed := must(w.Change(w.ctx, Change{Name: "changed", Add: halves[1]}, noCensus))
	if size := subscription.KeyBytes(slices.Concat(changed.Shape.Division...)); size > command.MaxDivisionBytes {
		t.Errorf("the division takes %d bytes", size)
	}
	must(w.withNewEtcd().Import(w.ctx, must(w.Export(w.ctx)), noCensus))
}

func TestADamagedSubscriptionCanBeDeletedAndImported(t *testing.T) {
	for _, damage := range []clientv3.Op{
		clientv3.OpPut(backend.HeadKey("bad"), "\xff\xff"), clientv3.OpPut(backend.PartKey("bad", 0), "\xff\xff"), clientv3.OpDelete(backend.ShapesPrefix, clientv3.WithPrefix()),
	} {
		w := newWorld(t)
		w.create("good", 1, span("a", "b"))
		w.create("bad", 1, scattered(500)...)
		export := must(w.Export(w.ctx))
		must(w.etcd.Do(w.ctx, damage))
		c := w.deaf()
		_, err := c.Export(w.ctx)
		wantError(t, err, codes.DataLoss, `delete subscription "bad"`)
		check(t, c.Delete(w.ctx, "bad"))
		if left := must(c.Export(w.ctx)).Subscriptions; len(left) != 1 {
			t.Errorf("%d subscriptions are left", len(left))
		}
		if sub := must(c.Import(w.ctx, export, noCensus))[0]; sub.Rolling {
			t.Error("the export has its stamp, and yet it is filled again")
		}
	}
}

func TestADamagedHoldOrTombstoneStopsNothing(t *testing.T) {
	w := newWorld(t)
	must(w.etcd.Put(w.ctx, backend.HoldKey, "\xff\xff"))
	must(w.etcd.Put(w.ctx, backend.TombstoneKey("orders"), "\xff\xff"))
	sub := w.consume("orders")
	acked := w.fake.Advance(time.Minute)
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, acked)))
	must(w.Export(w.ctx))
	w.leadInformed(newUpkeep(w.Catalog), 0)
	w.wantHeld(acked)
}
