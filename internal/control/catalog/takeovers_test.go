package catalog

import (
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
)

func TestATakeoverOutlastsEtcd(t *testing.T) {
	for _, fault := range []string{"lost", "restored"} {
		t.Run(fault, func(t *testing.T) {
			pd := catalogtest.Etcd(t)
			w := (&world{t: t, ctx: t.Context(), fake: catalogtest.NewStore(), pd: pd}).start(catalogtest.Etcd(t), Config{})
			w.create("orders", 3, span("a", "z"))
			takeOver := func(part uint32) *Subscription {
				defer w.beat()
				return must(w.TakeOver(w.ctx, "orders", part, nil))
			}
			for range 3 { // The sessions of the other parts stay below this one's.
				takeOver(0)
			}
			takeOver(1)
			before := takeOver(2)
			export, etcd := must(w.Export(w.ctx)), w.backUpEtcd()
			after := takeOver(1)

			w.fake.Advance(2 * ownership.ListedFor)
			if fault == "lost" {
				etcd = catalogtest.Etcd(t)
			}
			if w = w.start(etcd, Config{}); fault == "lost" {
				must(w.Import(w.ctx, export, noCensus))
			}
			wantError(t, w.Ack(w.ctx, "orders", token(before, 1, before.StartTS)), codes.Aborted, "taken over")
			for part := range uint32(3) {
				wantError(t, w.Ack(w.ctx, "orders", token(after, part, after.StartTS)), codes.Aborted, "subscribe again")
			}
		})
	}
}
