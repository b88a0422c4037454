package catalog

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
)

// No heartbeat follows the takeover, and only the puller's data directory outlasts PD.
func TestATakeoverIsRecordedBeforeItIsGranted(t *testing.T) {
	w := newListedWorld(t, catalogtest.Etcd(t))
	displaced := w.consume("orders")
	w.beat()
	backup := w.backUpEtcd()
	successor := must(w.TakeOver(Stepped(w.ctx), "orders", 0, nil))
	w.fake.Advance(2 * ownership.ListedFor)
	w = w.restorePD(backup, w.config.Witness)
	w.fake.Advance(ownership.ListedFor)
	w.beat()
	wantError(t, w.Ack(w.ctx, "orders", token(displaced, 0, displaced.StartTS)), codes.Aborted, "taken over")
	wantError(t, w.Ack(w.ctx, "orders", token(successor, 0, successor.StartTS)), codes.Aborted, "subscribe again")
}

func TestNobodyIsToldToDisplaceTheConsumerThatFollowedAnImport(t *testing.T) {
	for _, then := range []string{"nothing", "a seek"} {
		t.Run(then, func(t *testing.T) {
			w := newStillWorld(t)
			displaced := w.consume("orders")
			export := must(w.Export(w.ctx))
			must(w.TakeOver(w.ctx, "orders", 0, nil))
			w.fake.Advance(time.Second)
			check(t, w.Delete(w.ctx, "orders"))
			must(w.etcd.Delete(w.ctx, backend.TombstoneKey("orders")))
			must(w.pd.Delete(w.ctx, ownership.Prefix+ownership.TakeoversDir+"orders")) // as if the ledger had been away at the takeover
			w = w.start(w.etcd, Config{})
			catalogtest.Background(t, w.Run)
			must(w.Import(w.ctx, export, noCensus))
			returned := must(w.TakeOver(w.ctx, "orders", 0, nil))
			if then == "a seek" {
				must(w.Seek(w.ctx, returned, returned.StartTS, false, admission.Census{}))
				returned = must(w.TakeOver(w.ctx, "orders", 0, nil))
			}
			_, err := w.Identify(w.ctx, reader(displaced, 0))
			wantError(t, err, codes.Aborted, "taken over")
			// This may be the returned consumer's own, and late. It must neither stop that, nor send another to displace it.
			late := token(displaced, 0, displaced.StartTS)
			wantError(t, w.Ack(w.ctx, "orders", late), codes.Unavailable, "a later one has begun")
			check(t, w.Ack(w.ctx, "orders", token(returned, 0, w.fake.Advance(time.Second))))
			wantError(t, w.Ack(w.ctx, "orders", late), codes.Aborted, "taken over")
		})
	}
}
