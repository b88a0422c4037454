package tables

import (
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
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
