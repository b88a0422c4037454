package catalog

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Each way back saves a state of "orders" now, and returns to it later.
var waysBack = map[string]func(*world) (goBack func() *world){
	"an export": func(w *world) func() *world {
		export := must(w.Export(w.ctx))
		return func() *world { w.reimport(export); return w }
	},
	"an export in another cluster": func(w *world) func() *world {
		export := must(w.Export(w.ctx))
		export.Claim = true
		return func() *world {
			other := w.withNewEtcd()
			must(other.Import(w.ctx, export, noCensus))
			return other
		}
	},
	"a backup of etcd": func(w *world) func() *world {
		backup := w.backUpEtcd()
		return func() *world { return w.start(backup, Config{}) }
	},
	"a backup of PD": func(w *world) func() *world {
		backup := w.backUpEtcd()
		return func() *world { return w.restorePD(backup, w.config.Witness) }
	},
}

func (w *world) setSink(uri string) {
	must(w.SinkState.SetSink(w.ctx, must(w.Refresh(w.ctx, "orders")), uri))
}

func TestNoWayBackUndoesASinksURI(t *testing.T) {
	const later = topicURI + "?skip=delete&readers=events"
	for name, prepare := range waysBack {
		t.Run(name, func(t *testing.T) {
			w := newWitnessedWorld(t)
			w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
			w.settle("orders")
			goBack := prepare(w)
			w.setSink(later)
			back := goBack()
			if uri, _ := must(back.TakeOverSink(w.ctx, "orders", 0, anyOwner)).Sink(); uri != later {
				t.Errorf("it goes on at %s", uri)
			}
			back.setSink(topicURI)
			if uri, _ := back.reimport(must(back.Export(w.ctx))).Sink(); uri != topicURI {
				t.Errorf("the operator's later word has given way to %s", uri)
			}
		})
	}
}

func TestNoWayBackMakesASharedCopyTheSubscriptionsOwn(t *testing.T) {
	for name, prepare := range waysBack {
		t.Run(name, func(t *testing.T) {
			w := newWitnessedWorld(t)
			w.consume("orders")
			goBack := prepare(w)
			must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Copy: fairfeedv1.SubscriptionSpec_SHARED}))
			if kind := must(goBack().TakeOver(w.ctx, "orders", 0, nil)).Head.Spec.Copy; kind != fairfeedv1.SubscriptionSpec_SHARED {
				t.Errorf("its copy is %s", kind)
			}
		})
	}
}

// A resume sets the URI again as it is, and a pause dates an export's settings.
func TestARestartOfAHeldSinkDoesNotMakeItsURITheLatest(t *testing.T) {
	w := newWorldToRestore(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
	backup := w.backUpEtcd()
	w.change(Change{Name: "orders", Add: keys.Set{span("x", "z")}})
	w.setSink(topicURI + "?skip=drop")
	restored := w.start(backup, Config{})
	restored.wantWithheld("orders", "lacks its last change")
	restored.setSink(topicURI)
	must(restored.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: new(true)}))
	export := must(restored.Export(w.ctx))
	for _, sub := range []*Subscription{restored.claim("orders"), restored.reimport(export)} {
		if uri, _ := sub.Sink(); uri != topicURI+"?skip=drop" {
			t.Errorf("it goes on at %s", uri)
		}
	}
}

func TestAnExportFromBeforeAMoveKeepsItsOwnDestinationsLastURI(t *testing.T) {
	w := newWorld(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
	export := must(w.Export(w.ctx))
	w.setSink(topicURI + "?skip=drop")
	must(w.MoveSink(w.ctx, w.Cached("orders"), Move{URI: "kafka://broker/other", Place: "other"}, true, true, admission.Census{}))
	check(t, w.Delete(w.ctx, "orders"))
	_, err := w.Import(w.ctx, export, noCensus)
	wantError(t, err, codes.FailedPrecondition, "former destination")
	export.Claim = true
	if uri, _ := must(w.Import(w.ctx, export, noCensus))[0].Sink(); uri != topicURI+"?skip=drop" {
		t.Errorf("it goes on at %s", uri)
	}
	w.reimport(must(w.Export(w.ctx))) // That is the latest word.
}

func TestOnlyACommandHoldsASubscriptionAfterARestore(t *testing.T) {
	own := func(w *world) { w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "b")}, ForSink: true}) }
	asked := func(w *world) { w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "b")}}) }
	goesBack := func(w *world) {
		sub := must(w.TakeOverSink(w.ctx, "orders", 0, anyOwner))
		check(w.t, w.Ack(w.ctx, "orders", token(sub, 0, sub.StartTS)))
	}
	for name, c := range map[string]struct {
		meanwhile []func(*world)
		isHeld    bool
	}{
		"the sink's own rescans":     {[]func(*world){own, own}, false},
		"a copy that has gone back":  {[]func(*world){goesBack, own}, false},
		"a command, then the sink's": {[]func(*world){asked, own}, true},
		"the sink's, then a command": {[]func(*world){own, asked}, true},
	} {
		for _, way := range []string{"a backup of etcd", "a backup of PD"} {
			t.Run(name+" since "+way, func(t *testing.T) {
				w := newWitnessedWorld(t)
				w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
				w.settle("orders")
				goBack := waysBack[way](w)
				for _, step := range c.meanwhile {
					step(w)
				}
				if latest := w.settle("orders"); c.isHeld {
					goBack().wantWithheld("orders", "")
				} else {
					goBack().wantGoesOn("orders", latest.Epoch, true)
				}
			})
		}
	}
}

// outdatedImport returns "shop" as it goes on from an export that a rescan has followed.
func (w shopWorld) outdatedImport() *Subscription {
	export := must(w.Export(w.ctx))
	w.changeShop(Change{Rescan: keys.Set{row.Range(4)}, ForSink: true})
	w.fake.Advance(time.Minute)
	return w.returnTo(export)
}

func TestOnlyAMirrorSkipsChangesAfterAnImportAndOnlyIfNoneStopsIt(t *testing.T) {
	for uri, skips := range map[string]bool{"mysql://db/": true, "mysql://db/?skip=delete": false, "postgres://db/?skip=drop": false} {
		w := newShopWorld(t, fairfeedv1.SubscriptionSpec_ROLLING, uri)
		acked := w.Acked(w.Cached("shop"), 0).TS
		sub := w.outdatedImport()
		start := must(w.Resume(sub, 0, nil, 0))
		if (start.At.TS > acked) != skips {
			t.Errorf("%s begins at %d, and has acknowledged %d", uri, start.At.TS, acked)
		}
		w.definitions.stop = errors.New("a table leaves the rules")
		if _, err := w.ApplyRules(w.ctx, sub, 0, start); (err != nil) != skips {
			t.Errorf("before a DDL that stops it, %s gets %v", uri, err)
		}
	}
}

func TestAnImportKeepsATakeoversSnapshotExact(t *testing.T) {
	for _, canBeExact := range []bool{true, false} {
		w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
		from := w.Acked(w.storeAsReleased(nil), 0).TS
		must(w.Seek(w.ctx, w.Cached("shop"), from, true, admission.Census{}))
		sub := must(w.TakeOverSink(w.ctx, "shop", 0, anyOwner))
		check(t, w.Ack(w.ctx, "shop", token(sub, 0, from, row.Range(3))))
		if !canBeExact {
			w.changeShop(Change{Rescan: keys.Set{row.Range(2)}, ForSink: true})
		}
		sub = w.outdatedImport()
		if !canBeExact {
			if w.settle("shop"); w.Lookup("shop").UnseenRemedy() == "" {
				t.Error("a rolling snapshot passes for the exact one")
			}
			continue
		}
		start := must(w.Resume(sub, 0, nil, 0))
		if start.Rolling || start.At.TS != from || start.ReplanTS != 0 || len(sub.Ranges.Subtract(start.At.Unscanned).Union(sub.Ranges.Subtract(start.Clear.Bounds()))) > 0 {
			t.Errorf("the snapshot was as of %d, and the stream now begins as %+v", from, start)
		}
		_, err := w.SeekRolling(w.ctx, sub, 0, admission.Census{})
		wantError(t, err, codes.FailedPrecondition, "wait until its snapshot is delivered")
	}
}

// Its stored position may be past the snapshot, and only an edition makes such a position owe rows.
func TestAnOutdatedImportRefillsAConsumerWhoseExactSnapshotWasUnacknowledged(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
	from := w.Acked(w.Cached("shop"), 0).TS
	before := must(w.Seek(w.ctx, w.Cached("shop"), from, true, admission.Census{}))
	start := must(w.Resume(w.outdatedImport(), 0, &position.Position{TS: from + 1}, before.Shape.Editions.Current()))
	if len(start.At.Unscanned) == 0 {
		t.Errorf("its copy gets no rows again: %+v", start)
	}
}

func TestASinkFromBeforeTheAuditKeepsItsDefaults(t *testing.T) {
	wantURI := func(sub *Subscription, want string) {
		t.Helper()
		if got := sub.SinkToRun(); got != want {
			t.Errorf("it runs as %s, want %s", got, want)
		}
	}
	for uri, former := range map[string]string{
		"mysql://db/":                    "mysql://db/?audit=false",
		"mysql://db/?audit=true":         "mysql://db/?audit=true",
		"https://hook/?watermarks=true":  "https://hook/?watermarks=true&late-clears=false",
		"https://hook/?late-clears=true": "https://hook/?late-clears=true",
	} {
		w := newShopWorld(t, fairfeedv1.SubscriptionSpec_ROLLING, uri)
		export := must(w.Export(w.ctx))
		wantURI(w.returnTo(export), uri)
		export.FormatVersion = 5
		wantURI(w.returnTo(export), former)
		wantURI(w.returnTo(must(w.Export(w.ctx))), former)
	}

	pd := etcdOf9638e84(t, true, "etcd.json")
	w := storeOf9638e84(t, pd).start(pd, Config{})
	catalogtest.Background(t, w.Run)
	uri, _ := w.Cached("hook-a").Sink()
	must(w.Seek(w.ctx, w.Cached("hook-a"), 0, false, admission.Census{}))
	if run := w.openOn(pd).Cached("hook-a").SinkToRun(); run == uri {
		t.Errorf("the stored webhook runs as %s", run)
	}
	request := spec("later", 1, span("0", "1"))
	request.Options.Sink = "https://later/"
	must(w.Create(w.ctx, request, admission.Census{}))
	wantURI(w.openOn(pd).Cached("later"), "https://later/")
}

func TestNoWayBackRevivesARemovedSink(t *testing.T) {
	for name, prepare := range waysBack {
		t.Run(name, func(t *testing.T) {
			w := newWitnessedWorld(t)
			w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
			w.settle("orders")
			goBack := prepare(w)
			w.setSink("")
			back := goBack()
			if uri, _ := must(back.TakeOver(w.ctx, "orders", 0, nil)).Sink(); uri != "" {
				t.Errorf("it goes on at %s", uri)
			}
			back.setSink(topicURI)
			if uri, _ := back.reimport(must(back.Export(w.ctx))).Sink(); uri != topicURI {
				t.Errorf("the operator's later sink has given way to %q", uri)
			}
		})
	}
}
