package catalog

import (
	"strings"
	"testing"
	"time"
)

func TestTheHoldsOfOtherClustersAndOfRestoresAreNamed(t *testing.T) {
	want := func(c *Catalog, safepoint uint64, holders string) {
		t.Helper()
		if got := strings.Join(must(c.Owner.OtherHolders(t.Context(), safepoint)), "; "); got != holders {
			t.Errorf("history is held by %q, want %q", got, holders)
		}
	}
	old := newStillWorld(t)
	old.consume("orders")
	backup := old.backUpEtcd()
	old.consume("late")
	old.consume("later")
	old.beat()
	want(old.Catalog, 0, "")

	restored := old.start(backup, Config{})
	want(restored.Catalog, 0, "this cluster as it was before etcd was restored, for late and 1 more")
	old.fake.Advance(DefaultHoldTTL + time.Minute)
	want(restored.Catalog, 0, "")

	old = newStillWorld(t)
	old.consume("orders")
	export := must(old.Export(old.ctx))
	old.consume("stays")
	old.beat()
	moved := old.withNewEtcd()
	must(moved.Import(moved.ctx, export, noCensus))
	want(moved.Catalog, 0, "a cluster that is not running, for stays")
	want(moved.Catalog, moved.fake.Advance(time.Minute), "")
}
