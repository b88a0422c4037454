package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const tablesURI = "kafka://broker/{table}"

// storeAsReleased gives "shop" a Kafka sink for copies, in a head as ef3b092d wrote it.
func (w shopWorld) storeAsReleased(departure *catalogv1.Departure) *Subscription {
	return must(w.Modify(w.ctx, "shop", func(_ *Subscription, head *catalogv1.Head) error {
		head.Spec.Sink, head.UnseenRows, head.Departure = tablesURI, 0, departure
		return nil
	}))
}

// The oracle is one row that readers hold, and that the topic has not had. The store deletes it at some time. It is safe
// once the sink has delivered that delete or a snapshot with the row. Until then the catalog must keep the way to one open.
func TestNoRequestPassesOverAnUnseenRow(t *testing.T) {
	t.Parallel()
	none := admission.Census{}
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
	for seed := range uint64(40) {
		random, history := rand.New(rand.NewPCG(seed, 0)), ""
		check(t, w.Delete(w.ctx, "shop"))
		spec := &fairfeedv1.SubscriptionSpec{Name: "shop", Tables: []string{"shop.*"}, Start: fairfeedv1.SubscriptionSpec_NOW}
		sub := must(w.Create(w.ctx, must(subscription.ParseSpec(spec)), none))
		sub, heldAt := w.storeAsReleased(nil), sub.StartTS
		for range 8 {
			position, now := w.Progress(sub).Slowest().TS, w.fake.Advance(time.Second)
			ts, snapshot := []uint64{position, now}[random.IntN(2)], random.IntN(2) == 0
			var err error
			switch step := random.IntN(7); step {
			case 0:
				_, err = w.Seek(w.ctx, sub, ts, snapshot, none)
			case 1:
				_, err = w.SeekRolling(w.ctx, sub, 0, none)
			case 2:
				_, err = w.Change(w.ctx, Change{Name: "shop", AddTables: []string{"!shop.o*"}, Snapshot: snapshot}, noCensus)
			case 3:
				_, err = w.Change(w.ctx, Change{Name: "shop", Rescan: keys.Set{row.Range(4)}}, noCensus)
			case 4:
				_, err = w.Change(w.ctx, Change{Name: "shop", Parts: 1 + random.IntN(2), ChangesOnly: true}, noCensus)
			case 5:
				w.returnTo(must(w.Export(w.ctx)))
			case 6:
				if sub.Snapshot && !sub.Rolling && sub.StartTS <= heldAt {
					heldAt = 0
				}
				w.settle("shop")
			}
			if err != nil && status.Code(err) != codes.FailedPrecondition {
				t.Fatal(err)
			}
			before := sub
			sub = must(w.Refresh(w.ctx, "shop"))
			history += fmt.Sprintf("%v; ", err)
			e := w.Lookup("shop")
			if heldAt == 0 {
				if e.UnseenRows() != subscription.UnseenNone {
					t.Fatalf("seed %d: it still asks after the scan: %s", seed, history)
				}
				break
			}
			if at := e.Progress.Slowest().TS; sub.Epoch == before.Epoch {
				heldAt = max(heldAt, at) // The changes up to there have come, and the row may be one that none of them touched.
			} else if at > heldAt || len(sub.Tables) > 1 || sub.Rolling && e.Progress.OwesRows() {
				t.Fatalf("seed %d: a request has passed over the row: %s", seed, history)
			}
			if e.UnseenRows() == subscription.UnseenNone {
				t.Fatalf("seed %d: the row is forgotten: %s", seed, history)
			}
		}
	}
}

func TestAnEarlierReleasesSinkHasUnseenRowsOnlyIfItSkippedSome(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_ROLLING, "")
	if remedy := w.unseenRemedy(w.storeAsReleased(nil)); remedy != "" {
		t.Errorf("after a snapshot it asks to %s", remedy)
	}
	w.fake.Advance(time.Minute)
	if remedy := w.unseenRemedy(must(w.seekToNow())); remedy != "" {
		t.Errorf("after a seek it asks to %s", remedy)
	}
	w.settle("shop")
	w.storeAsReleased(nil)
	_, err := w.seekToNow()
	wantError(t, err, codes.FailedPrecondition, "--snapshot")
	check(t, w.SinkState.NoteAllSeen(w.ctx, "shop", func(*Subscription) error { return nil }))
	must(w.seekToNow())
}

func TestNoScanIsOfferedOnceAnEarlierReleaseHasSkippedChanges(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
	left := w.Progress(w.Cached("shop")).Slowest().TS
	w.fake.Advance(time.Minute)
	must(w.seekToNow())
	sub := w.storeAsReleased(&catalogv1.Departure{Ts: left, Skipped: true})
	_, err := w.Seek(w.ctx, sub, sub.StartTS, true, admission.Census{})
	wantError(t, err, codes.FailedPrecondition, "new topics")
	if remedy := w.unseenRemedy(must(w.MoveSink(w.ctx, sub, Move{URI: tablesURI + "2", EveryRow: true}, true, false, admission.Census{}))); remedy != "" {
		t.Errorf("with new topics it asks to %s", remedy)
	}
}

func (w shopWorld) unseenRemedy(sub *Subscription) string {
	return w.Standing(sub).UnseenRemedy()
}
