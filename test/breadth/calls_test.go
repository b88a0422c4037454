package breadth

import (
	"fmt"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/check"
)

// Catch-ups cost no slot time here, so that only CPU is measured.
const quietScenario = `
duration_s: 60
store:
  nodes: 6
  shards: %[1]d
  data: [{range: [0, %[1]d], rows_per_shard: 200, value_bytes: [[100, 1]]}]
  scan_slots_per_node: 60
  catchup_setup_ms: 0
pullers: {count: 1, memory_gib: 8}
`

// BenchmarkLifecycle times each step in the life of one large subscription.
func BenchmarkLifecycle(b *testing.B) {
	for _, size := range []struct{ shards, ranges int }{{45_000, 1}, {450_000, 1}, {10_000, 100_000}, {10_000, 1_000_000}} {
		b.Run(fmt.Sprintf("shards=%d,ranges=%d", size.shards, size.ranges), func(b *testing.B) {
			r := start(b, fmt.Sprintf(quietScenario, size.shards))
			spec := &fairfeedv1.SubscriptionSpec{Name: "large", Start: fairfeedv1.SubscriptionSpec_NOW}
			width := float64(size.shards) / float64(size.ranges)
			for i := range size.ranges {
				spec.Ranges = append(spec.Ranges, r.keys(float64(i)*width, float64(i+1)*width-min(width, 1)/2))
			}
			for b.Loop() {
				r.live(b, spec, uint64(size.shards))
			}
		})
	}
}

func (r *rig) live(b *testing.B, spec *fairfeedv1.SubscriptionSpec, shards uint64) {
	step(b, "create", func() { r.create(b, spec) })
	step(b, "follow", func() {
		await(b, "every shard", func() bool { return r.puller(b).Shards.GetLive() == shards })
	})
	var described *fairfeedv1.Subscription
	step(b, "describe", func() { described = r.describe(b, spec.Name) })
	if described.Shards.GetLive() != shards || !check.SameKeys(described.Spec.Ranges, spec.Ranges) {
		b.Fatalf("it is described with %d ranges and the shards %v", len(described.Spec.Ranges), described.Shards)
	}
	step(b, "list", func() { r.listLive(b, 1, shards) })
	step(b, "delete", func() {
		must(r.api.DeleteSubscription(b.Context(), &fairfeedv1.DeleteSubscriptionRequest{Name: spec.Name}))
	})
	await(b, "its shards to be dropped", func() bool {
		status := r.puller(b)
		return status.Error == "" && status.Shards.GetTotal() == 0
	})
}

func step(b *testing.B, name string, do func()) {
	began := time.Now()
	do()
	b.ReportMetric(time.Since(began).Seconds()*1000, name+"-ms")
}

func (r *rig) listLive(b *testing.B, count int, shardsEach uint64) {
	listed := must(r.api.ListSubscriptions(b.Context(), new(fairfeedv1.ListSubscriptionsRequest))).Subscriptions
	if len(listed) != count {
		b.Fatalf("%d subscriptions are listed, not %d", len(listed), count)
	}
	for _, sub := range listed {
		if sub.Shards.GetLive() != shardsEach {
			b.Fatalf("%s is listed with the shards %v: %s", sub.Spec.Name, sub.Shards, sub.StateReason)
		}
	}
}
