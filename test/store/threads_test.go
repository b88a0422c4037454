package store

import "testing"

func TestANodeSaysHowManyThreadsItReadsWith(t *testing.T) {
	r := newRig(t, "store.cores_per_node=8")
	if threads := must(r.ReadThreads(r.ctx, r.route("k").Node)); threads != 6 {
		t.Errorf("eight cores give %d threads", threads)
	}
}
