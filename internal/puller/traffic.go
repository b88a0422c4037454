package puller

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// A status has the mean of the last trafficSamples.
	trafficInterval, trafficSamples = 250 * time.Millisecond, 40
	// Compression stops at compressUpTo of the CPU, well before a puller gives up second copies or slows a snapshot.
	compressUpTo = 0.6
)

// traffic counts the bytes that cross zones. Those between two pullers count at the one that serves.
type traffic struct {
	store, pullers, consumers, sentSnapshots atomic.Int64
	// changes counts the keys and values that are committed in owned.
	changes  atomic.Int64
	owned    atomic.Pointer[keys.Set]
	rates    atomic.Pointer[fairfeedv1.ZoneTraffic]
	spareCPU atomic.Bool
}

func (p *Puller) dialFar(ctx context.Context, address string) (net.Conn, error) {
	return p.sockets.DialCounted(ctx, address, &p.traffic.store)
}

func (p *Puller) countChanges(encoded ...[]byte) {
	owned, bytes := p.traffic.owned.Load(), 0
	for i := 0; owned != nil && i < len(encoded); i++ {
		for c := range change.All(encoded[i]) {
			if owned.Contains(string(c.Key)) {
				bytes += len(c.Key) + len(c.Value)
			}
		}
	}
	p.traffic.changes.Add(int64(bytes))
}

func (p *Puller) farSnapshotBytes() int64 {
	return p.store.FarPageBytes() + p.traffic.sentSnapshots.Load()
}

func (p *Puller) registerTraffic() {
	counter := func(name, help string, labels prometheus.Labels, read func() int64) {
		options := prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}
		promauto.With(p.config.Metrics).NewCounterFunc(options, func() float64 { return float64(read()) })
	}
	t := &p.traffic
	for with, bytes := range map[string]*atomic.Int64{"store": &t.store, "pullers": &t.pullers, "consumers": &t.consumers} {
		counter("fairfeed_cross_zone_bytes_total", "Bytes to and from other zones.", prometheus.Labels{"with": with}, bytes.Load)
	}
	counter("fairfeed_cross_zone_snapshot_bytes_total", "The part of those that is snapshots.", nil, p.farSnapshotBytes)
	counter("fairfeed_committed_bytes_total", "Keys and values committed in the puller's own slices.", nil, t.changes.Load)
}

// measureTraffic keeps the rates for the status, and decides whether there is CPU for compression.
func (p *Puller) measureTraffic(ctx context.Context) {
	type sample struct {
		at                                            time.Time
		store, pullers, consumers, snapshots, changes int64
	}
	t, samples := &p.traffic, []sample{{at: time.Now()}}
	for p.config.Zone != "" && wait.Sleep(ctx, trafficInterval) {
		t.owned.Store(new(p.member.View().Owned(p.config.Advertise)))
		cpu := capacity.CPU.In(p.headroom.Report())
		t.spareCPU.Store(cpu.Use < compressUpTo*cpu.Limit && p.health.Proven())

		now := sample{time.Now(), t.store.Load(), t.pullers.Load(), t.consumers.Load(), p.farSnapshotBytes(), t.changes.Load()}
		samples = append(samples[max(len(samples)-trafficSamples, 0):], now)
		was := samples[0]
		rate := func(bytes int64) float64 { return float64(bytes) / now.at.Sub(was.at).Seconds() }
		t.rates.Store(&fairfeedv1.ZoneTraffic{
			Store: rate(now.store - was.store), Pullers: rate(now.pullers - was.pullers), Consumers: rate(now.consumers - was.consumers),
			Snapshots: rate(now.snapshots - was.snapshots), Changes: rate(now.changes - was.changes),
		})
	}
}
