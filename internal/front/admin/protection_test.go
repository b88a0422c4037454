package admin

import (
	"strings"
	"testing"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func (w *world) loseNode(puller string) {
	w.reports[puller].Nodes = []*fairfeedv1.NodeStatus{{Id: 2}, {Id: 1, UnreachableFrom: []string{puller}}}
}

func (w *world) clusterStatus() *fairfeedv1.ClusterStatus {
	return must(w.GetClusterStatus(w.ctx, &fairfeedv1.GetClusterStatusRequest{}))
}

func TestAnHeirThatIsCutOffFromTheStoreProtectsNothing(t *testing.T) {
	w := newWorld(t)
	for _, report := range w.reports {
		report.Slices = []*peerv1.Resolved{{Slice: w.View().Layout.Slices[0].Range, Shards: &fairfeedv1.ShardCounts{Total: 300, Live: 300}}}
	}
	wantUnprotected := func(when string, want uint64) {
		t.Helper()
		if got := w.clusterStatus().Pullers[0].Protection.UnprotectedShards; got != want {
			t.Errorf("%s, %d shards are unprotected, want %d", when, got, want)
		}
	}
	wantUnprotected("at first", 0)
	w.loseNode("b")
	wantUnprotected("once the heir has lost a node", 300)
	w.loseNode("a")
	wantUnprotected("once the owner has lost it too", 0)
}

func TestAClusterIsNotSettledWhileAPullerIsCutOff(t *testing.T) {
	for want, cutOff := range map[string]func(*world){
		"the placement server":             func(w *world) { w.SetDown(true) },
		"puller b to reach storage node 1": func(w *world) { w.loseNode("b") },
		"puller b to be able to use etcd":  func(w *world) { w.reports["b"].Puller = &fairfeedv1.PullerStatus{EtcdError: "etcd does not answer"} },
	} {
		w := newWorld(t)
		cutOff(w)
		if reason := w.clusterStatus().UnsettledReason; !strings.Contains(reason, want) {
			t.Errorf("the cluster waits for %q, want %q", reason, want)
		}
	}
}
