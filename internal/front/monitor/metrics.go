package monitor

import (
	"regexp"
	"runtime"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// MaxLabelledSubscriptions bounds the values of the subscription label in one scrape.
const MaxLabelledSubscriptions = 500

var (
	buildInfo     = describe("build_info", "Always 1.", "version", "go_version")
	statusUp      = describe("status_up", "Whether this puller could gather the cluster's status.")
	pullers       = describe("pullers", "Pullers in the cluster.", "state")
	storageNodes  = describe("storage_nodes", "Storage nodes, by whether every puller reaches them.", "state")
	subscriptions = describe("subscriptions", "Subscriptions in the cluster.", "state")
	unlabelled    = describe("subscriptions_unlabelled", "Subscriptions past the limit of those with series of their own.")

	subscriptionState  = describe("subscription_state", "1 for the state that it is in.", "subscription", "state")
	consumers          = describe("connected_consumers", "Parts that have a consumer.", "subscription")
	watermarkTimestamp = describe("watermark_timestamp_seconds", "The lowest watermark on its open streams.", "subscription")
	watermarkLag       = describe("watermark_lag_seconds", "The age of that watermark, by the store's clock.", "subscription")
	resolvedLag        = describe("resolved_lag_seconds", "How far the pullers are behind on its shards.", "subscription")
	checkpointLag      = describe("checkpoint_lag_seconds", "The age of its lowest acknowledged position.", "subscription")
	holdExpiry         = describe("hold_expiry_timestamp_seconds", "When its history stops being held, unless it acknowledges.", "subscription")
	shards             = describe("shards", "The shards that it follows.", "subscription", "state")
	scanShards         = describe("scan_shards", "The shards of its unfinished snapshot.", "subscription", "state")
	scanRemaining      = describe("scan_remaining_seconds", "The estimated time until its snapshot is finished.", "subscription")
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("fairfeed_"+name, help, labels, nil)
}

// RegisterMetrics exports the process, its build and, sampled at each scrape, the cluster.
func (m *Monitor) RegisterMetrics(registry prometheus.Registerer) {
	// Resident memory is mostly the collector's slack, so a leak shows first in the live heap.
	liveHeap := collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile(`^/gc/heap/live:bytes$`)})
	registry.MustRegister(collectors.NewGoCollector(liveHeap), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector{m})
}

type collector struct{ monitor *Monitor }

// Describe declares nothing, which Prometheus allows, since which series exist depends on the sample.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	g := gauges(out)
	g.set(buildInfo, 1, version.String(), runtime.Version())
	if c.monitor.api == nil {
		return
	}
	sample := c.monitor.Sample()
	if sample.Err != nil {
		g.set(statusUp, 0)
		return
	}
	g.set(statusUp, 1)
	g.cluster(sample.Cluster)

	states := map[string]int{"pending": 0, "scanning": 0, "running": 0, "paused": 0, "failed": 0}
	for i, s := range sample.Subscriptions {
		states[s.StateName()]++
		if i < MaxLabelledSubscriptions {
			g.subscription(s)
		}
	}
	g.byState(subscriptions, states)
	g.set(unlabelled, float64(max(0, len(sample.Subscriptions)-MaxLabelledSubscriptions)))
}

// StateName returns the state as it is shown to people.
func (s Subscription) StateName() string { return strings.ToLower(s.GetState().String()) }

// Consumers counts the parts that have one.
func (s Subscription) Consumers() (n int) {
	for _, part := range s.GetParts() {
		if part.GetConnected() {
			n++
		}
	}
	return n
}

// PullerState returns serving, draining or unreachable.
func PullerState(p *fairfeedv1.PullerStatus) string {
	switch {
	case p.GetError() != "":
		return "unreachable"
	case p.GetDraining():
		return "draining"
	}
	return "serving"
}

type gauges chan<- prometheus.Metric

func (g gauges) set(desc *prometheus.Desc, value float64, labels ...string) {
	g <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
}

func (g gauges) byState(desc *prometheus.Desc, counts map[string]int) {
	for state, n := range counts {
		g.set(desc, float64(n), state)
	}
}

func (g gauges) cluster(cluster *fairfeedv1.ClusterStatus) {
	states := map[string]int{"serving": 0, "draining": 0, "unreachable": 0}
	for _, p := range cluster.GetPullers() {
		states[PullerState(p)]++
	}
	g.byState(pullers, states)

	unreachable := 0
	for _, node := range cluster.GetNodes() {
		if len(node.GetUnreachableFrom()) > 0 {
			unreachable++
		}
	}
	g.byState(storageNodes, map[string]int{"reachable": len(cluster.GetNodes()) - unreachable, "unreachable": unreachable})
}

// subscription leaves out what is unknown, because a zero would read as healthy.
func (g gauges) subscription(s Subscription) {
	name := s.GetSpec().GetName()
	g.set(subscriptionState, 1, name, s.StateName())
	g.sink(s)
	g.set(consumers, float64(s.Consumers()), name)
	for desc, ts := range map[*prometheus.Desc]uint64{
		watermarkLag: s.GetWatermarkTs(), resolvedLag: s.GetResolvedTs(), checkpointLag: s.GetCheckpointTs(),
	} {
		if lag := Lag(s.GetNowTs(), ts); lag >= 0 {
			g.set(desc, lag, name)
		}
	}
	if ts := s.GetWatermarkTs(); ts != 0 {
		g.set(watermarkTimestamp, float64(tso.Time(ts).UnixMilli())/1000, name)
	}
	if expiry := s.GetHoldExpireTime(); expiry != nil {
		g.set(holdExpiry, float64(expiry.GetSeconds()), name)
	}
	g.set(shards, float64(s.GetShards().GetLive()), name, "live")
	g.set(shards, float64(s.GetShards().GetQueued()), name, "queued")
	g.set(shards, float64(s.GetShards().GetCatchingUp()), name, "catching_up")
	g.set(shards, float64(s.GetShards().GetRetrying()), name, "retrying")
	if scan := s.GetScan(); scan != nil {
		g.set(scanShards, float64(scan.GetShardsDone()), name, "done")
		g.set(scanShards, float64(scan.GetShardsTotal()-min(scan.GetShardsDone(), scan.GetShardsTotal())), name, "remaining")
		if left := scan.GetSecondsLeftEstimate(); left > 0 {
			g.set(scanRemaining, left, name)
		}
	}
}
