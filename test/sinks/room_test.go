package sinks

import (
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// The one process that runs sinks has room for two parts, and can be cut off from etcd.
func TestRoomForSinks(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{"writes=[]"})
	host := r.addHost("--memory-limit=256MiB")
	hook := startReceiver(r, direct)
	r.create("old", hook.uri("old", "key-format=text"), "--parts", "2")
	r.run("subscription", "pause", "old")
	r.create("new", hook.uri("new", "key-format=text"))

	t.Log("a resumed sink may not take the room of one that is running")
	r.fails("has room for 1 more", "subscription", "resume", "old")
	r.put("new/1", "a")
	r.awaitDelivery("new")
	r.expect(hook, "new", "new/1=a")
	r.run("subscription", "pause", "new")
	r.run("subscription", "resume", "old")
	r.awaitDelivery("old")

	t.Log("a sink that waits says why")
	heal := r.cutOff(host)
	r.await("the host to blame etcd", func() bool {
		out, _ := r.try("subscription", "describe", "old", "--server", host.address)
		if strings.Contains(out, "room") {
			t.Fatalf("without etcd, the host blames a lack of room:\n%s", out)
		}
		return strings.Contains(out, "is waiting: etcd does not answer")
	})
	r.awaitReason("old", fairfeedv1.Subscription_RUNNING, "is waiting: no process runs sinks")
	small := r.addHost("--memory-limit=128MiB")
	r.awaitReason("old", fairfeedv1.Subscription_RUNNING, "part 1 of the sink is waiting: no process has room")
	small.process().Kill()
	heal()
	r.awaitDelivery("old")
}
