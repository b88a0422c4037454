package breadth

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
pullers: {count: %[4]d, cores: %[3]d, pinned_cores: %[3]d, memory_gib: 12}
writes: [{id: shop, range: [0, %[1]d], changes_per_s: %[2]d, zipf_s: 0}]
`
	callsAtOnce = 32
	// Further streams are peeks, and none returns. Their takeovers would wait for the budget for writes to etcd, 50 a second.
	mostConsumers         = 50_000
	connections           = 50
	settleFor, measureFor = 3 * time.Second, 20 * time.Second
)

// BenchmarkSmallSubscriptions gives each shard a subscription. The consumers
// share connections, since one each would pass the limits on files and ports.
// The pullers share up to eight cores, and they have the others. With two pullers, legs also probe.
func BenchmarkSmallSubscriptions(b *testing.B) {
	pullerCores := min(8, runtime.NumCPU()/2)
	for _, size := range []struct{ count, streams, pullers int }{
		{5000, 5000, 1}, {20_000, 20_000, 1}, {20_000, 20_000, 2}, {50_000, 50_000, 1}, {100_000, 50_000, 1}, {100_000, 100_000, 1},
	} {
		b.Run(fmt.Sprintf("count=%d,streams=%d,pullers=%d", size.count, size.streams, size.pullers), func(b *testing.B) {
			r := start(b, fmt.Sprintf(smallScenario, size.count, min(size.count/5, 10_000), pullerCores/size.pullers, size.pullers))
			leaveCores(b, pullerCores)
			r.serveSmall(b, size.count, size.streams)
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

func (r *rig) serveSmall(b *testing.B, count, streams int) {
	subs := make([]*fairfeedv1.Subscription, count)
	step(b, "create", func() {
		each(count, func(i int) {
			keys := []*fairfeedv1.KeyRange{r.keys(float64(i), float64(i+1))}
			subs[i] = r.create(b, &fairfeedv1.SubscriptionSpec{Name: fmt.Sprint("small-", i), Ranges: keys, Start: fairfeedv1.SubscriptionSpec_NOW})
		})
	})
	await(b, "every shard", func() bool {
		pullers := must(r.api.GetClusterStatus(b.Context(), new(fairfeedv1.GetClusterStatusRequest))).Pullers
		return !slices.ContainsFunc(pullers, func(p *fairfeedv1.PullerStatus) bool { return p.Shards.GetLive() != uint64(count) })
	})
	step(b, "list", func() { r.listLive(b, count, 1) })
	var clients [connections]*client.Client
	for i := range clients {
		clients[i] = must(client.New(client.Config{Addrs: r.servers}))
		b.Cleanup(func() { _ = clients[i].Close() })
	}
	readers, stop := r.subscribeAll(b, "subscribe", clients[:], subs[:streams])
	r.measure(b, readers)
	stop()
	if count <= mostConsumers {
		// They resume from acknowledged positions, which the write budget has left up to minutes old.
		_, stop = r.subscribeAll(b, "return", clients[:], subs)
		stop()
	}
}

// subscribeAll times its consumers until all are fresh. stop checks what they have read.
func (r *rig) subscribeAll(b *testing.B, name string, clients []*client.Client, subs []*fairfeedv1.Subscription) (_ []*smallReader, stop func()) {
	readers := make([]*smallReader, len(subs))
	var reading sync.WaitGroup
	step(b, name, func() {
		each(len(subs), func(i int) {
			readers[i] = &smallReader{acks: i < mostConsumers, stream: must(clients[i%len(clients)].Subscribe(b.Context(), subs[i].Spec.Name, client.Options{Peek: i >= mostConsumers}))}
			reading.Go(readers[i].consume)
		})
		now := workload.TS(time.Now())
		await(b, "every consumer", func() bool {
			return !slices.ContainsFunc(readers, func(reader *smallReader) bool { return reader.watermark.Load() < now })
		})
	})
	return readers, func() {
		each(len(subs), func(i int) { readers[i].stream.Close() })
		reading.Wait()
		each(len(subs), func(i int) { readers[i].check(b, r, subs[i].Spec) })
	}
}

func each(count int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(callsAtOnce)
	for i := range count {
		group.Go(func() error { do(i); return nil })
	}
	_ = group.Wait()
}

// measure reports the worst lag of any consumer at any moment of a while, and what that cost.
func (r *rig) measure(b *testing.B, readers []*smallReader) {
	time.Sleep(settleFor)
	began, puller, own := time.Now(), r.pullerCPU(), must(proc.OwnUsage()).CPU
	for _, reader := range readers {
		reader.measured.Store(true)
	}
	r.profile(measureFor)
	time.Sleep(measureFor - time.Since(began))
	var worst time.Duration
	for _, reader := range readers {
		worst = max(worst, reader.lag(), time.Duration(reader.worstLag.Load()))
	}
	b.ReportMetric(worst.Seconds(), "max-lag-s")
	b.ReportMetric(float64(must(proc.OwnUsage()).CPU-own)/float64(time.Since(began)), "consumer-cores")
	b.ReportMetric(float64(r.pullerCPU()-puller)/float64(time.Since(began)), "puller-cores")
	b.ReportMetric(r.sum("process_resident_memory_bytes")/(1<<30), "puller-GiB")
}

// smallReader is one consumer, which acknowledges every checkpoint, or a peek.
type smallReader struct {
	stream    *client.Stream
	acks      bool
	watermark atomic.Uint64
	// worstLag counts from when measured is set.
	measured atomic.Bool
	worstLag atomic.Int64

	// got is the changes above from, up to the watermark, and early those beyond.
	from  uint64
	got   digest
	early []client.Change
}

func (s *smallReader) lag() time.Duration { return time.Since(workload.Time(s.watermark.Load())) }

func (s *smallReader) consume() {
	for {
		event, err := s.stream.Next(context.Background())
		if status.Code(err) == codes.Canceled {
			return
		}
		s.early = slices.AppendSeq(s.early, must(event, err).Changes())
		switch event.Kind {
		case client.Opened:
			s.from = event.TS
		case client.Checkpoint:
			s.early = slices.DeleteFunc(s.early, func(c client.Change) bool {
				if c.CommitTS <= event.TS {
					s.got.add(c.Key, c.CommitTS, c.Value)
				}
				return c.CommitTS <= event.TS
			})
			if s.measured.Load() {
				s.worstLag.Store(max(s.worstLag.Load(), int64(s.lag())))
			}
			s.watermark.Store(event.TS)
			if s.acks {
				s.stream.Ack(event.Position)
			}
		}
	}
}

func (s *smallReader) check(b *testing.B, r *rig, spec *fairfeedv1.SubscriptionSpec) {
	if want := r.written(spec.Ranges[0], s.from, s.watermark.Load()); s.got != want {
		b.Errorf("%s read %+v, and the store wrote %+v", spec.Name, s.got, want)
	}
}
