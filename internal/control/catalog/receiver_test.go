package catalog

import (
	"testing"

	"google.golang.org/grpc/codes"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// createHook gives a webhook an identity as a real one gets it: by its URL, without the parameters.
func (w *world) createHook(name, url, params string, followed keys.Range) error {
	request := sinkHere(name, fairfeedv1.SubscriptionSpec_ROLLING, followed)
	request.Options.Sink, request.SinkPlace = url+params, url
	_, err := w.Create(w.ctx, request, admission.Census{})
	if err == nil {
		_, err = w.SinkState.BindSink(w.ctx, name, &fairfeedv1.SinkIdentity{Place: url}, anyOwner)
	}
	return err
}

func TestWebhooksShareKeysOnlyIfEachNamesAnotherReceiver(t *testing.T) {
	w, shared := newWorld(t), span("a", "m")
	wantRefused := func(err error) { t.Helper(); wantError(t, err, codes.FailedPrecondition, "a different receiver=NAME") }
	check(t, w.createHook("deleted", "http://[::1]/", "", shared))
	export := must(w.Export(w.ctx))
	check(t, w.Delete(w.ctx, "deleted"))
	check(t, w.createHook("first", "http://127.0.0.1/", "", shared))
	check(t, w.createHook("apart", "http://localhost/", "", span("n", "z")))
	w.start(w.etcd, Config{Self: "running"})

	wantRefused(w.createHook("second", "http://localhost/", "", shared))
	wantRefused(w.createHook("second", "WEBHOOK-HTTPS://localhost/", "?receiver=b", shared))
	wantRefused(w.withNewEtcd().createHook("second", "http://localhost/", "", shared))
	_, err := w.Change(w.ctx, Change{Name: "apart", Add: keys.Set{shared}}, noCensus)
	wantRefused(err)
	_, err = w.Import(w.ctx, export, noCensus)
	wantRefused(err)

	must(w.SinkState.SetSink(w.ctx, w.settle("first"), "http://127.0.0.1/?receiver=a"))
	wantRefused(w.createHook("second", "http://localhost/", "", shared))
	wantRefused(w.createHook("second", "http://localhost/", "?receiver=a", shared))
	check(t, w.createHook("second", "http://localhost/", "?receiver=b", shared))
	_, err = w.SinkState.SetSink(w.ctx, w.settle("second"), "http://localhost/")
	wantRefused(err)
	w.wantGoesOn("first", 0, false)
	w.wantGoesOn("second", 0, false)
}

func TestAWebhookIsRefilledIfOneWithAnotherURLHasHadItsKeysMeanwhile(t *testing.T) {
	w := newWorld(t)
	check(t, w.createHook("first", "http://127.0.0.1/", "", span("a", "m")))
	w.settle("first")
	export := must(w.Export(w.ctx))
	check(t, w.Delete(w.ctx, "first"))
	check(t, w.createHook("second", "http://localhost/", "", span("a", "m")))
	check(t, w.Delete(w.ctx, "second"))
	must(w.Import(w.ctx, export, noCensus))
	w.wantGoesOn("first", 0, true)
}

func TestAWebhookDeletesItsStraysThoughOneWithAnotherURLFollowsThem(t *testing.T) {
	w := newWorld(t)
	check(t, w.createHook("first", "http://one/", "", span("a", "m")))
	check(t, w.createHook("beside", "http://one/", "", span("n", "p")))
	check(t, w.createHook("elsewhere", "http://other/", "", span("q", "z")))
	if kept := w.SinkState.FollowedByOthers(w.Cached("first")); !kept.Contains("o") || kept.Contains("r") {
		t.Errorf("it leaves %v to others", kept)
	}
}

func TestWebhooksThatAnEarlierReleaseLetShareKeysGoOn(t *testing.T) {
	old, shared := newWorld(t), span("a", "m")
	for _, name := range []string{"one", "other"} {
		check(t, old.createHook(name, "http://"+name+"/", "?receiver="+name, shared))
	}
	export := must(old.Export(old.ctx))
	for _, sub := range export.Subscriptions {
		sub.Spec.Sink, sub.Stamp = sub.SinkIdentity.Place, 0
	}
	w := old.withNewEtcd()
	must(w.Import(w.ctx, export, noCensus))
	w.change(Change{Name: "one", Rescan: keys.Set{shared}})
	must(w.SinkState.SetSink(w.ctx, w.settle("one"), "http://one/?timeout=1s"))
	wantError(t, w.createHook("new", "http://new/", "", shared), codes.FailedPrecondition, "receiver=NAME")
	must(w.SinkState.SetSink(w.ctx, w.settle("other"), "http://other/?receiver=other"))
	w.wantGoesOn("one", 0, false)
	w.wantGoesOn("other", 0, false)
}

func TestAWebhookThatHasYetToAcknowledgeKeepsNoOtherFromItsKeys(t *testing.T) {
	w := newWorld(t)
	check(t, w.createHook("down", "http://one/", "", span("a", "m")))
	w.start(w.etcd, Config{Self: "running"})
	must(w.Modify(w.ctx, "down", func(_ *Subscription, head *catalogv1.Head) error {
		head.HasStrays = true
		return nil
	}))
	check(t, w.createHook("other", "http://other/", "", span("n", "z")))
}

func TestAWebhookLeavesItsReceiverByNameOrElseByQuery(t *testing.T) {
	for move, want := range map[[2]string]bool{
		{"", "receiver=a"}:                                         false,
		{"receiver=a", "receiver=b"}:                               true,
		{"query=secret:a", "query=secret:b"}:                       true,
		{"query=secret:a&receiver=a", "query=secret:b&receiver=a"}: false,
	} {
		sub := &Subscription{Head: &catalogv1.Head{Spec: &fairfeedv1.SubscriptionSpec{Sink: "http://one/?" + move[0]}}}
		if got := sub.LeavesReceiver("http://one/?" + move[1]); got != want {
			t.Errorf("%q leaves it: %t", move, got)
		}
	}
}

func TestWebhooksOfTablesAreToldToNameTheirReceivers(t *testing.T) {
	w := newWorld(t)
	create := func(name, params string) (*Subscription, error) {
		request := &fairfeedv1.SubscriptionSpec{Name: name, Tables: []string{"shop." + name}, Sink: "http://" + name + params}
		return w.Create(w.ctx, must(subscription.ParseSpec(request)), admission.Census{})
	}
	first := must(create("orders", ""))
	_, err := create("users", "")
	wantError(t, err, codes.FailedPrecondition, "the other's tables; if the two webhooks fill different copies, give each URI a different receiver=NAME")
	must(w.SinkState.SetSink(w.ctx, first, "http://orders?receiver=orders"))
	must(create("users", "?receiver=users"))
}
