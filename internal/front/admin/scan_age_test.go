package admin

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

func TestAScanThatBeginsInMidStreamIsTimedFromThere(t *testing.T) {
	w := newWorld(t)
	w.measure(10)
	w.consume("orders", must(w.create(snapshotOf("orders", 1000))).StartTs)
	must(w.UpdateSubscription(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", ScanRowsPerSecond: proto.Uint64(20)}))
	w.Advance(time.Hour)
	ddlTS := must(w.Now(w.ctx))
	w.consume("orders", ddlTS, shards(0, 1000))
	w.Advance(50 * time.Second)
	w.acknowledge("orders", position.Position{TS: ddlTS, Unscanned: keys.Set{keys.FromProto(shards(100, 1000))}, Rows: 1000})
	w.report("a", &peerv1.SubscriptionReport{Name: "orders", Legs: []*peerv1.LegReport{
		{Span: shards(0, 1000), Phase: peerv1.LegReport_SNAPSHOT, NextKey: []byte(key(100)), WaitingFor: "scan slots"},
	}})
	if scan := w.show("orders").Scan; scan.Limit != fairfeedv1.ScanStatus_SCAN_RATE || scan.SecondsSinceAccepted > 600 || scan.Pacing != nil {
		t.Errorf("the scan is %v", scan)
	}
}
