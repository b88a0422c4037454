package sinks

import (
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// startPassing returns a sink that refuses what is not JSON, and a way to wait until it has stopped for a key, and pass that.
func startPassing(t *testing.T) (r *rig, pass func(key, as string)) {
	t.Parallel()
	r = startQuietRig(t)
	r.create("docs", directory{r.fileDir}.uri("docs", "key-format=text&value-format=json&flush-interval=100ms"), "--prefix", "end/", "--wait")
	return r, func(key, as string) {
		t.Helper()
		r.awaitReason("docs", fairfeedv1.Subscription_FAILED, `key "`+string(change.NamedKey([]byte(key)))+`"`)
		r.run("subscription", "pass", "docs", as)
	}
}

func TestPassTellsLongKeysApart(t *testing.T) {
	r, pass := startPassing(t)
	stem := "docs/" + strings.Repeat("x", 130)
	first, second := stem+"1", stem+"2"
	shown := string(change.NamedKey([]byte(second)))
	if shown == string(change.NamedKey([]byte(first))) {
		t.Fatalf("both keys are shown as %s", shown)
	}
	r.put(first, "not JSON")
	r.put(second, "not JSON")
	pass(first, first)
	pass(second, shown)
	r.awaitDelivery("docs")
}

func TestPassDoesNotCoverTheScanOfALaterChange(t *testing.T) {
	r, pass := startPassing(t)
	r.put("docs/1", "not JSON")
	pass("docs/1", "docs/1")
	r.awaitDelivery("docs")
	r.run("subscription", "change", "docs", "--remove-prefix", "docs/", "--force")
	r.put("docs/1", "nor is this")
	r.awaitDelivery("docs")
	r.run("subscription", "change", "docs", "--add-prefix", "docs/")
	pass("docs/1", "docs/1")
	r.awaitDelivery("docs")
}
