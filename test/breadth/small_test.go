package breadth

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

const (
	// The store resolves once a second, as TiKV does by default.
	smallScenario = `
duration_s: 60
store:
  nodes: 3
  shards: %[1]d
  data: [{range: [0, %[1]d], rows_per_shard: 10, value_bytes: [[100, 1]]}]
  resolved_interval_ms: 1000
pullers: {count: 1, cores: %[3]d, pinned_cores: %[3]d, memory_gib: 8}
writes: [{id: shop, range: [0, %[1]d], changes_per_s: %[2]d, zipf_s: 0}]
`
	callsAtOnce = 32
	connections = 50
	consumeFor  = 20 * time.Second
)

// BenchmarkSmallSubscriptions gives each shard a subscription. The consumers
// share connections, since one each would pass the limits on files and ports.
// The puller has up to eight cores, and they have the others.
func BenchmarkSmallSubscriptions(b *testing.B) {
	pullerCores := min(8, runtime.NumCPU()/2)
	for _, count := range []int{5000, 20_000, 50_000, 100_000} {
		b.Run(fmt.Sprint("count=", count), func(b *testing.B) {
			r := start(b, fmt.Sprintf(smallScenario, count, count/5, pullerCores))
			leaveCores(b, pullerCores)
			for b.Loop() {
				r.serveSmall(b, count)
			}
		})
	}
}

// leaveCores keeps this process off its highest cores, where the lab pins a puller, until the benchmark ends.
func leaveCores(b *testing.B, count int) {
	all := must(proc.AllowedCores())
	confine := func(cores []int) {
		if err := proc.ConfineSelf(cores...); err != nil {
			b.Fatal(err)
		}
	}
	confine(all[:len(all)-count])
	b.Cleanup(func() { confine(all) })
}

func (r *rig) serveSmall(b *testing.B, count int) {
	subs, streams := make([]*fairfeedv1.Subscription, count), make([]*client.Stream, count)
	step(b, "create", func() {
		each(count, func(i int) {
			keys := []*fairfeedv1.KeyRange{r.keys(float64(i), float64(i+1))}
			subs[i] = r.create(b, &fairfeedv1.SubscriptionSpec{Name: fmt.Sprint("small-", i), Ranges: keys, Start: fairfeedv1.SubscriptionSpec_NOW})
		})
	})
	await(b, "every shard", func() bool { return r.puller(b).Shards.GetLive() == uint64(count) })
	step(b, "list", func() { r.listLive(b, count, 1) })
	var clients [connections]*client.Client
	for i := range clients {
		clients[i] = must(client.New(client.Config{Addrs: []string{r.server}}))
		b.Cleanup(func() { _ = clients[i].Close() })
	}
	step(b, "subscribe", func() {
		each(count, func(i int) {
			streams[i] = must(clients[i%connections].Subscribe(b.Context(), subs[i].Spec.Name, client.Options{}))
		})
	})
	r.consumeAll(b, subs, streams)
	each(count, func(i int) { streams[i].Close() })
	each(count, func(i int) {
		must(r.api.DeleteSubscription(b.Context(), &fairfeedv1.DeleteSubscriptionRequest{Name: subs[i].Spec.Name}))
	})
}

func each(count int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(callsAtOnce)
	for i := range count {
		group.Go(func() error { do(i); return nil })
	}
	_ = group.Wait()
}

// consumeAll reports the worst lag of the consumers, and the CPU used, in the second half of their reading.
func (r *rig) consumeAll(b *testing.B, subs []*fairfeedv1.Subscription, streams []*client.Stream) {
	settled, until := workload.TS(time.Now().Add(consumeFor/2)), workload.TS(time.Now().Add(consumeFor))
	lags := make([]time.Duration, len(subs))
	var consumers sync.WaitGroup
	for i, sub := range subs {
		consumers.Go(func() {
			var got digest
			got, lags[i] = consume(b.Context(), streams[i], sub.StartTs, settled, until)
			if want := r.written(sub.Spec.Ranges[0], sub.StartTs, until); got != want {
				b.Errorf("%s read %+v, and the store wrote %+v", sub.Spec.Name, got, want)
			}
		})
	}
	time.Sleep(time.Until(workload.Time(settled)))
	began, puller, own := time.Now(), r.pullerCPU(), must(proc.OwnUsage()).CPU
	r.profile(consumeFor / 2)
	consumers.Wait()
	b.ReportMetric(float64(r.pullerCPU()-puller)/float64(time.Since(began)), "puller-cores")
	b.ReportMetric(float64(must(proc.OwnUsage()).CPU-own)/float64(time.Since(began)), "consumer-cores")
	b.ReportMetric(r.metric("process_resident_memory_bytes")/(1<<30), "puller-GiB")
	b.ReportMetric(slices.Max(lags).Seconds(), "max-lag-s")
}

func consume(ctx context.Context, stream *client.Stream, from, settled, until uint64) (got digest, worstLag time.Duration) {
	for watermark := from; watermark < until; {
		event := must(stream.Next(ctx))
		for c := range event.Changes() {
			if c.CommitTS <= until {
				got.add(c.Key, c.CommitTS, c.Value)
			}
		}
		if event.Kind == client.Checkpoint {
			if workload.TS(time.Now()) > settled {
				worstLag = max(worstLag, time.Since(workload.Time(watermark)))
			}
			watermark = event.TS
			stream.Ack(event.Position)
		}
	}
	return got, worstLag
}
