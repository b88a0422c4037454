package tables

import (
	"context"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// The consumer is far behind, so no scan ends. Each stream acknowledges where it began, and passes one more DDL.
func TestTakeoversAmongTheScansOfDDLsOutdateNoExport(t *testing.T) {
	t.Parallel()
	const name = "restarting"
	lab := startLab(t)
	source := newSource(t, lab.store, *seed)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	lab.subscribe(t, name, "shop")
	for i := range 120 {
		if source.step(); i%20 == 19 {
			source.tables[0].database = shop + attic - source.tables[0].database
			source.commit()
		}
	}
	var stored []byte
	restartUntil := func(ts uint64) {
		stamp := func() uint64 {
			return must(lab.api.ExportSubscriptions(ctx, new(fairfeedv1.ExportSubscriptionsRequest))).Subscriptions[0].Stamp
		}
		before, inScan := stamp(), 0
		for at := (position.Position{}); at.TS < ts; inScan += min(len(at.OwedSince), 1) {
			stored = passOneDDL(ctx, t, must(lab.api.Subscribe(ctx, name, client.Options{Position: stored})), ts)
			_, at, _ = position.Decode(stored)
		}
		if after := stamp(); after != before || inScan == 0 {
			t.Errorf("after %d takeovers in scans, the stamp went from %d to %d", inScan, before, after)
		}
	}
	restartUntil(source.states[100].ts)
	must(lab.api.ChangeSubscription(ctx, &fairfeedv1.ChangeSubscriptionRequest{Name: name, AddTables: []string{"attic.*"}}))
	restartUntil(source.states[len(source.states)-1].ts)
}

func passOneDDL(ctx context.Context, t *testing.T, stream *client.Stream, endTS uint64) (position []byte) {
	defer stream.Close()
	for acked, passed := false, false; ; {
		event := must(stream.Next(ctx))
		if passed = passed || event.Kind == client.SchemaChange; event.Kind != client.Checkpoint {
			continue
		}
		if !acked {
			stream.Ack(event.Position)
			check(t, stream.Flush(ctx))
		}
		if acked = true; passed || event.TS >= endTS {
			return event.Position
		}
	}
}
