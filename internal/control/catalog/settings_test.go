package catalog

import (
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestAPauseAfterARestoreHidesNoOtherSettingOfALaterExport(t *testing.T) {
	for name, uri := range map[string]string{"the sink has other options": topicURI + "?later", "it is removed": ""} {
		t.Run(name, func(t *testing.T) {
			w := newWorldToRestore(t)
			sub := w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
			etcd := w.backUpEtcd()
			must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", ScanRowsPerSecond: new(uint64(5))}))
			earlier := must(w.Export(w.ctx))
			must(w.SinkState.SetSink(w.ctx, sub, uri))
			must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", ScanRowsPerSecond: new(uint64(7))}))
			later := must(w.Export(w.ctx))
			eventually(func() bool { return time.Now().UnixMilli() > later.Subscriptions[0].UpdateUnixMs })

			restored := w.start(etcd, Config{})
			paused := must(restored.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: new(true)}))
			for _, export := range []*fairfeedv1.Export{later, earlier, later} {
				sub := must(restored.Import(w.ctx, export, noCensus))[0]
				if got, _ := sub.Sink(); got != uri || sub.ScanRowsPerSecond != 7 || !sub.Paused || sub.SettingsRevision() == paused.SettingsRevision() {
					t.Errorf("it has %v at revision %d, and is paused: %t", sub.Options(), sub.SettingsRevision(), sub.Paused)
				}
			}
		})
	}
}
