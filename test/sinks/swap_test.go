package sinks

import (
	"fmt"
	"maps"
	"testing"
)

func TestSinksSwapKeysAtOneReceiver(t *testing.T) {
	t.Parallel()
	r := startQuietRig(t)
	hook := startReceiver(r, direct)
	for _, name := range []string{"a", "b"} {
		r.put(name+"/1", "v")
		r.create(name, hook.uri("shared", quickFiles+"&watermarks=true"), "--prefix", "kept-by-"+name)
	}
	r.awaitDelivery("a", "b")
	r.run("subscription", "change", "a", "--remove-prefix", "a/", "--force")
	r.run("subscription", "change", "b", "--remove-prefix", "b/", "--add-prefix", "a/", "--force")
	r.run("subscription", "change", "a", "--add-prefix", "b/")
	swapped := r.now()
	awaitCopy := func(want table) {
		var got []delivery
		r.await(fmt.Sprint("a copy of ", want), func() bool {
			r.awaitDelivery("a", "b")
			got = hook.deliveries("shared")
			return maps.Equal(follow(got), want)
		})
		expectInAnyOrder(t, "the receiver", got, want)
	}
	awaitCopy(table{"a/1": "v", "b/1": "v"})
	r.put("a/1", "later")
	r.put("b/1", "later")
	awaitCopy(table{"a/1": "later", "b/1": "later"})

	got, taken := hook.deliveries("shared"), map[string]string{"a": "b/1", "b": "a/1"}
	for i, d := range got {
		if key := taken[d.Subscription]; d.Watermark > swapped && follow(got[:i+1])[key] == "" {
			t.Fatalf("%s has sent watermark %d while the copy lacks %s", d.Subscription, d.Watermark, key)
		}
	}
}
