package catalog

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// These copies are owed something of which the catalog has no record.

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

func TestACreateAfterEtcdIsLostClearsTheCopy(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	w.settle("orders")
	check(t, w.Delete(w.ctx, "orders"))
	w.create("orders", 1, span("a", "z"))
	check(t, w.uncleared("b"))

	lost := w.withNewEtcd()
	lost.create("orders", 1, span("a", "z"))
	testtool.KnownIssue(t, "create-after-lost-etcd-sends-no-clear", lost.uncleared("b"))
}

// Such a copy cannot act on Reassigned, so only a clear takes a key out of it.
func TestACopyThatPartsShareLosesTheKeysThatAreNotFollowed(t *testing.T) {
	other := keys.Set{span("x", "z")}
	t.Run("the copy is restored", func(t *testing.T) {
		w := newWorld(t)
		w.create("orders", 2, span("a", "z"))
		w.settle("orders")
		w.change(Change{Name: "orders", Remove: other})
		check(t, w.uncleared("y"))
		must(w.Seek(w.ctx, w.settle("orders"), 0, true, admission.Census{}))
		check(t, w.uncleared("b"))
		testtool.KnownIssue(t, "shared-copy-keeps-unfollowed-keys", w.uncleared("y"))
	})
	t.Run("etcd is lost", func(t *testing.T) {
		w := newWorld(t)
		w.create("orders", 2, span("a", "m"))
		w.settle("orders")
		export := must(w.Export(w.ctx))
		w.change(Change{Name: "orders", Add: other})
		w.settle("orders")
		lost := w.withNewEtcd()
		if sub := must(lost.Import(w.ctx, export, noCensus))[0]; !must(lost.Resume(sub, 0, nil, 0)).Reassigned {
			t.Error("a part with a copy of its own is not told which keys to keep")
		}
		testtool.KnownIssue(t, "shared-copy-keeps-unfollowed-keys", lost.uncleared("y"))
	})
}

func TestAReplayToBeforeAnOldRescanRepeatsIt(t *testing.T) {
	repeatsAfter := func(age time.Duration) bool {
		w := newWorld(t)
		w.create("orders", 1, span("a", "z"))
		before := w.Progress(w.settle("orders"))[0].TS
		w.change(Change{Name: "orders", Rescan: keys.Set{span("c", "f")}})
		w.fake.Advance(age)
		must(w.Seek(w.ctx, w.settle("orders"), 0, false, admission.Census{}))
		sub := must(w.Seek(w.ctx, w.settle("orders"), before, false, admission.Census{}))
		return must(w.Resume(sub, 0, nil, 0)).At.Unscanned.Contains("d")
	}
	if !repeatsAfter(time.Second) {
		t.Fatal("a recent rescan is not repeated")
	}
	var wrong error
	if !repeatsAfter(30 * 24 * time.Hour) {
		wrong = errors.New("the replay brings the older rows back, and no scan follows it")
	}
	testtool.KnownIssue(t, "replay-undoes-bulk-import", wrong)
}

func TestTheRestoreOfAnEarlierReleasesEtcdIsNoticed(t *testing.T) {
	w := newAgedWorld(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
	w.settle("orders")
	backup, meta := w.backUpEtcd(), new(catalogv1.Meta)
	check(t, proto.Unmarshal(must(backup.Get(w.ctx, metaKey)).Kvs[0].Value, meta))
	meta.EtcdLead = nil // Earlier releases did not record it.
	must(backup.Put(w.ctx, metaKey, string(marshal(meta))))
	must(w.SeekRolling(w.ctx, w.Cached("orders"), 0, admission.Census{}))
	latest := w.settle("orders")

	var wrong error
	if sub := w.openOn(backup).Cached("orders"); sub.Epoch < latest.Epoch {
		wrong = fmt.Errorf("the epoch fell from %d to %d", latest.Epoch, sub.Epoch)
	}
	testtool.KnownIssue(t, "old-etcd-backup-unnoticed", wrong)
}
