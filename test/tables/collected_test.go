package tables

import (
	"errors"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/oracle"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestAStreamOnItsWayToADDLNeedsNoHistoryBeforeItsAcknowledgement(t *testing.T) {
	im := startTiDB(t)
	f := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "busy", Tables: []string{"shop.busy"}}).passes(im.now())
	f.stop()
	left := im.now()
	im.await("time to pass", func() bool { return tso.Sub(im.now(), left) > time.Second })
	rollBack := im.lock(rowKey([2]int64{busy, 2}))
	altered := im.define(busy, "busy", `,"cols":[{"id":1,"name":{"O":"id"},"state":5,"type":{"Tp":8,"Flag":3}},{"id":2,"offset":1,"name":{"O":"v"},"state":5,"type":{"Tp":8}}]`)
	im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "idle", Tables: []string{"shop.idle"}}).passes(altered)
	f.start()
	im.awaitStatus("busy", "be acknowledged as far as the lock", func(sub *fairfeedv1.Subscription) bool { return sub.CheckpointTs > left })
	must(im.store.GetPDClient().UpdateGCSafePoint(t.Context(), left))

	im.killPullers(0, 1)
	im.startPullers(0, 1)
	check(t, rollBack())
	f.passes(altered)
}

// The stand-in's safepoint cannot go back, so this sets up what such a restore leaves: a later safepoint in TiDB's table than in PD.
func TestACollectionWhileNoPullerRanOutlastsARestoreOfPD(t *testing.T) {
	im := startImporter(t)
	source := newSource(t, im.store, *seed)
	source.createFilled()
	im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "shop", Tables: []string{"shop.*"}}).passes(im.now()).stop()
	im.killPullers(0, 1)
	collected := im.now()
	im.await("time to pass", func() bool { return tso.Sub(im.now(), collected) > time.Millisecond })
	source.defineSettings([2]string{"tikv_gc_safe_point", oracle.GetTimeFromTS(im.now()).Format("20060102-15:04:05.000 -0700")})
	source.commit()
	im.startPullers(0, 1)
	_, err := insist(t.Context(), func() (*fairfeedv1.Subscription, error) {
		return im.api.SeekSubscription(t.Context(), &fairfeedv1.SeekSubscriptionRequest{Name: "shop", Ts: collected})
	})
	var wrong error
	if status.Code(err) != codes.OutOfRange {
		check(t, err)
		wrong = errors.New("a seek into the collected time was accepted")
	}
	testtool.KnownIssue(t, "restored-pd-lowers-safepoint", wrong)
}
