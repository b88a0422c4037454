package node

import (
	"crypto/sha256"
	"runtime"
	"testing"

	"github.com/fairfeed/fairfeed/lab/workload"
)

const behindOnTables = `
duration_s: 30
store:
  nodes: 1
  shards: 300
  data:
    - {range: [0, 100], rows_per_shard: 80, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [100, 101], rows_per_shard: 0}
    - {range: [101, 300], rows_per_shard: 80, value_bytes: [[100, 0.9], [600, 0.1]]}
tables: [{name: shop.items, range: [101, 300]}]
writes: [{id: shop, range: [1, 300], changes_per_s: 6000, zipf_s: 0.8, delete_share: 0.03, txn_ms: 20, rollback_share: 0.01}]
timeline:
  - {at_s: 1, do: transaction, range: [20, 40], rows: 500, open_s: 1}
  - {at_s: 2, do: add_column, table: shop.items}
`

func followedTables(t *testing.T, sets ...string) (*node, []*stream) {
	n, streams := followedNode(t, behindOnTables, sets...)
	for _, s := range n.shards.Values()[50:60] {
		s.registrations[0].keys = &keyRange{start: n.layout.Key((s.Span.Lo + s.Span.Hi) / 2)}
	}
	return n, streams
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestASlowReaderGetsTheSameMessagesFromATenthOfTheMemory(t *testing.T) {
	const steps = 2000
	read := func(readsAt func(step int) bool) (digest [32]byte, bytes, mostQueued, mostHeld int64) {
		n, streams := followedTables(t)
		before, hashes := liveHeap(), sha256.New()
		for step := 1; step <= steps; step++ {
			n.step()
			if mostQueued = max(mostQueued, n.queuedBytes.Load()); step == steps {
				mostHeld = liveHeap() - before
			}
			if !readsAt(step) {
				continue
			}
			for i, st := range streams {
				for message := st.takeLive(); message != nil; message = st.takeLive() {
					if bytes += int64(message.Len()); i == 0 {
						hashes.Write(message.ReadOnlyData())
						hashes.Write([]byte("end"))
					}
					message.Free()
				}
			}
		}
		if left := n.queuedBytes.Load() + n.unsealedBytes; left != 0 {
			t.Errorf("%d bytes still count against the quota", left)
		}
		return [32]byte(hashes.Sum(nil)), bytes, mostQueued, mostHeld
	}
	want, bytes, _, usual := read(func(int) bool { return true })
	if got, _, _, _ := read(func(step int) bool { return step%100 == 0 || step%100 > 90 }); got != want {
		t.Error("a reader that falls behind and catches up got other messages")
	}
	got, _, queued, held := read(func(step int) bool { return step == steps })
	if t.Logf("%d bytes queued in %d", queued, held-usual); got != want || queued != bytes || held-usual > bytes/10 {
		t.Errorf("of %d bytes, %d counted against the quota and %d were held; the same messages: %t", bytes, queued, held-usual, got == want)
	}
}

func TestOutlinesFillTheQuota(t *testing.T) {
	n, _ := followedTables(t, "store.send_quota_mib=8")
	for n.recorder.Congested == 0 && n.frontier < n.workload.Zero()+10*workload.Second {
		n.step()
	}
	if queued := n.queuedBytes.Load(); n.recorder.Congested == 0 || queued < n.quota()*99/100 || queued > n.quota()*101/100 {
		t.Errorf("%d shards were congested, with %d bytes queued", n.recorder.Congested, queued)
	}
}
