package catalog

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
)

func TestARestoredSubscriptionIsNotCalledFailedBeforeItIsHeld(t *testing.T) {
	w := newWorldToRestore(t)
	w = w.start(w.etcd, Config{Self: "original"})
	w.consume("orders")
	backup := w.backUpEtcd()
	safepoint := w.fake.Advance(time.Second)
	w.fake.Collect(safepoint)

	restored := w.start(backup, Config{})
	upkeep := newUpkeep(restored.Catalog)
	check(t, upkeep.updateFailures(w.ctx, safepoint))
	sub := restored.Cached("orders")
	if _, isHeld := restored.Owner.Withheld(sub); sub.Failure != "" && !isHeld {
		t.Errorf("it is not held yet, and says: %s", sub.Failure)
	}
	w.fake.Advance(ownership.ListedFor)
	restored.beat()
	check(t, upkeep.updateFailures(w.ctx, safepoint))
	sub = restored.Cached("orders")
	if reason, isHeld := restored.Owner.Withheld(sub); !isHeld || sub.Failure == "" {
		t.Errorf("in the end it is withheld for %q, and has failed for %q", reason, sub.Failure)
	}
}
