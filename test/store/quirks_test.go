package store

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/fairfeed/fairfeed/internal/tikv"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

func TestARefusalGivesTheNodesOwnReason(t *testing.T) {
	r := newRig(t)
	reason := func(route tikv.Route) tikv.Reason {
		_, err := r.ReadPage(r.ctx, tikv.PageRequest{Route: route, Span: route.Range, TS: must(r.Now(r.ctx)), MaxRows: 1, MaxBytes: 1 << 20})
		if refusal, ok := errors.AsType[*tikv.ShardError](err); ok {
			return refusal.Reason
		}
		return must(tikv.Reason(""), err)
	}
	outdated := r.route("k")
	if outdated.Peer++; reason(outdated) != "mismatch_peer_id" {
		t.Errorf("a peer that has left was refused as %s", reason(outdated))
	}
	must(r.lab.Control.Change(r.ctx, control.Change{Do: scenario.Flashback, Range: scenario.Range{0, 1}, Shards: 1, For: patience}, 0))
	r.until("the flashback has begun", func() bool { return reason(r.route("k")) != "" })
	if got := reason(r.route("k")); got != "flashback_in_progress" {
		t.Errorf("a flashback was taken for %s", got)
	}
}

func TestHibernatingShardsOfADeadNodeAreWoken(t *testing.T) {
	r := newRig(t, "store.nodes=3", "store.failover_s=2", "store.hibernation_s=600")
	dead := r.route("k").Node
	r.lab.Nodes[dead-1].Stop()
	if _, err := r.OpenStream(r.ctx, dead); err == nil {
		t.Fatal("a dead node has answered")
	}
	r.until("the shard has another leader", func() bool { return r.route("k").Node != dead })
}

func TestEndingAReadOfHistoryLeavesOthersRegistered(t *testing.T) {
	r := newRig(t, "store.scan_mib_s_per_slot=0.1")
	from, txn := must(r.Now(r.ctx)), must(r.writer().Begin())
	for i := range 100 { // The catch-up would take 40 s.
		must(0, txn.Set(fmt.Appendf(nil, "a/%d", i), make([]byte, 40<<10)))
	}
	must(0, txn.Commit(r.ctx))
	route, to := r.route("a"), must(r.Now(r.ctx))
	other := must(r.OpenStream(r.ctx, route.Node))
	resolvesPast := func(ts uint64) {
		for batch := new(tikv.Batch); batch.Resolved.TS <= ts; {
			batch = must(other.Recv())
			for _, event := range batch.Events {
				if event.Err != nil {
					t.Fatalf("another client's registration was ended: %v", event.Err)
				}
			}
		}
	}
	must(0, r.History(r.ctx, tikv.HistoryRequest{Route: route, Span: route.Range, From: from, To: to, Anchored: true, Heard: func() {}}, func(*tikv.Row) bool {
		must(0, other.Send(tikv.Request{Group: 1, Route: route, Checkpoint: to}))
		resolvesPast(to)
		return false
	}))
	resolvesPast(must(r.Now(r.ctx)))
}

// A route can name as a follower the peer that has since become the leader.
func TestAStalePageFromALeaderHasEveryCommit(t *testing.T) {
	r := newRig(t, "writes=[{id: busy, range: [0, 8], changes_per_s: 5000}]")
	for range 20 {
		route := r.route("")
		request := tikv.PageRequest{Route: route, Span: route.Range, TS: must(r.Now(r.ctx)), MaxRows: 1 << 20, MaxBytes: 64 << 20}
		request.Route.Follower = true
		stale := must(r.ReadPage(r.ctx, request))
		request.Route.Follower = false
		if fresh := must(r.ReadPage(r.ctx, request)); fresh.Rows == 0 || len(stale.Locks)+len(fresh.Locks) == 0 && !bytes.Equal(stale.Changes, fresh.Changes) {
			t.Fatalf("two pages as of one time differ, with %d and %d rows", stale.Rows, fresh.Rows)
		}
	}
}
