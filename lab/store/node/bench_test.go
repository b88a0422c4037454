package node

import (
	"context"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// oneOfMany is a node's share of two million shards and 1.3 million changes a second.
const oneOfMany = `
duration_s: 1e6
store: {nodes: 1, shards: 10000, data: [{range: [0, 10000], rows_per_shard: 80, value_bytes: [[100, 0.9], [600, 0.1]]}]}
writes: [{id: shop, range: [0, 10000], changes_per_s: 6667, zipf_s: 0.8, delete_share: 0.03, txn_ms: 20, rollback_share: 0.01}]
`

// followedNode returns a node with no goroutines, whose every shard is live on two of three streams.
func followedNode(t testing.TB, text string, sets ...string) (*node, []*stream) {
	s, err := scenario.Parse([]byte(text), sets...)
	if err != nil {
		t.Fatal(err)
	}
	const origin = 1e9 * workload.Second
	n := newNode(s, 0)
	n.workload, n.frontier, n.tick = workload.New(s, origin), origin, link.Tick{TS: origin}
	n.workload.SetZero(origin)
	n.replanLocked()
	n.grantLocked(slices.Collect(topology.NewTable(&s.Store, n.layout).Over(workload.Span{Hi: n.layout.End()})), nil)
	var streams []*stream
	for i := range 3 {
		streams = append(streams, n.newStream(context.Background(), i+1, true))
	}
	for i, s := range n.shards.Values() {
		for _, st := range []*stream{streams[i%3], streams[(i+1)%3]} {
			reg := &registration{identity: identity{1, s.ID}, stream: st, shard: s, phase: live}
			st.join(reg)
			s.registrations = append(s.registrations, reg)
		}
	}
	return n, streams
}

// step moves a node's time on by one step.
func (n *node) step() {
	n.mu.Lock()
	defer n.unlock()
	n.tick.TS += workload.Ticks(stepGap)
	n.advanceLocked()
}

// BenchmarkSteps is the cost of computing changes with warm caches, and with no socket.
func BenchmarkSteps(b *testing.B) {
	proc.AdviseHugeHeap(256 << 20)
	for name, sets := range map[string][]string{
		"small": nil,
		"wide": {"store.shards=1000", "store.data.0={range: [0, 1000], rows_per_shard: 500, value_bytes: [[1024, 1]]}",
			"writes.0={id: w, range: [0, 1000], changes_per_s: 35000, txn_ms: 20}"},
		"hot": {"store.shards=1", "store.data.0={range: [0, 1], rows_per_shard: 100000, value_bytes: [[1024, 1]]}",
			"writes.0={id: w, range: [0, 1], changes_per_s: 100000, txn_ms: 20}"},
	} {
		b.Run(name, func(b *testing.B) {
			n, streams := followedNode(b, oneOfMany, sets...)
			for b.Loop() {
				n.step()
				for _, st := range streams {
					for message := st.takeLive(); message != nil; message = st.takeLive() {
						message.Free()
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/n.workload.Planned(0, n.frontier), "ns/change")
		})
	}
}
