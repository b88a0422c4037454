package catalog

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
)

func TestAStepOfPDsClockDoesNotEndAFormerOwnersTime(t *testing.T) {
	second := newStillWorld(t)
	first := second.start(catalogtest.Etcd(t), Config{Self: "first"})
	first.consume("orders")
	export := must(first.Export(first.ctx))
	first.fake.Step(ownership.ListedFor + time.Minute)
	_, err := second.Import(second.ctx, export, noCensus)
	wantError(t, err, codes.FailedPrecondition, "whose puller first runs")

	export.Claim = true
	must(second.Import(second.ctx, export, noCensus))
	second.beat()
	_, err = second.TakeOver(second.ctx, "orders", 0, nil)
	wantError(t, err, codes.Unavailable, "waiting until puller first")
	first.fake.Advance(ownership.ListedFor)
	second.wantGoesOn("orders", 0, false)
}
