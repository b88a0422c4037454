package catalog

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
)

func TestSeparateEtcdIsCompactedOnlyOnceItIsHalfFull(t *testing.T) {
	t.Parallel()
	const quota = 8 << 20
	w := &world{t: t, ctx: t.Context(), fake: catalogtest.NewStore(), pd: catalogtest.Etcd(t)}
	w.etcd = catalogtest.EtcdWithQuota(t, quota)
	w.Catalog = must(Open(w.ctx, Config{Etcd: w.etcd, CompactEtcd: true, Store: w.fake, Logger: slog.New(slog.DiscardHandler)}))
	sub, first := w.consume("orders"), w.revision()
	used := func() int64 { return must(w.etcd.Status(w.ctx, w.etcd.Endpoints()[0])).DbSizeInUse }
	for used() < quota*3/4 {
		must(w.etcd.Put(w.ctx, "/rewritten", strings.Repeat("x", 7<<10)))
	}
	w.compactor.keep = 0
	w.compactor.step(w.ctx, w.revision(), false)
	w.compactor.step(w.ctx, w.revision(), false)
	must(w.etcd.Get(w.ctx, backend.MetaKey, clientv3.WithRev(first)))

	catalogtest.Background(t, w.Run)
	patient, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	eventually(func() bool {
		must(w.etcd.Put(patient, "/rewritten", "")) // etcd counts its pages at a write
		return used() < quota/2
	})
	eventually(func() bool { return w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))) == nil })
}
