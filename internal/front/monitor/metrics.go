package monitor

import (
	"regexp"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/throughput"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// MaxLabelledSubscriptions bounds the values of the subscription label in one scrape.
const MaxLabelledSubscriptions = throughput.MaxLabelled

var (
	buildInfo     = describe("build_info", "Always 1.", "version", "go_version")
	statusUp      = describe("status_up", "Whether this puller could gather the cluster's status.")
	pullers       = describe("pullers", "Pullers in the cluster.", "state")
	storageNodes  = describe("storage_nodes", "Storage nodes, by whether every puller reaches them.", "state")
	subscriptions = describe("subscriptions", "Subscriptions in the cluster.", "state")
	lossFits      = describe("puller_loss_fits", "Whether live changes would fit 70% of each link and CPU after the loss of any one puller. Absent while a link's speed is not known.")
	diskFailing   = describe("disk_failing", "1 while a puller's log cannot use its disk.", "puller")
	etcdFailing   = describe("etcd_failing", "1 while a puller can store no position, since etcd does not answer it, is nearly full or has raised an alarm.", "puller")
	resourceFull  = describe("over_capacity", "1 while a puller's live work alone does not fit in a resource.", "puller", "resource")
	headroom      = describe("headroom_ratio", "The share of a resource that live work leaves free. Absent until its limit is known.", "puller", "resource")
	unprotected   = describe("unprotected_shards", "The shards that a puller owns, and of which no other has a live copy.", "puller")
	takeover      = describe("takeover_seconds", "About how long the store would need to register those elsewhere.", "puller")
	unlabelled    = describe("subscriptions_unlabelled", "Subscriptions past the limit of those with series of their own.")

	subscriptionState  = describe("subscription_state", "1 for the state that it is in.", "subscription", "state")
	lacks              = describe("subscription_incomplete", "How many tables and other things its copy lacks, or 0. Describe lists them.", "subscription")
	consumers          = describe("connected_consumers", "Parts that have a consumer.", "subscription")
	latestSession      = describe("consumer_session", "The highest session of its parts, which rises whenever a consumer begins anew.", "subscription")
	parts              = describe("parts", "Its parts, each of which needs a consumer.", "subscription")
	consumerDelay      = describe("consumer_delay_seconds", "The longest that a connected consumer has left what was sent unread or unacknowledged.", "subscription")
	overCapacity       = describe("subscription_over_capacity", "1 while a puller of its keys is over capacity.", "subscription")
	watermarkTimestamp = describe("watermark_timestamp_seconds", "The lowest watermark that was sent on its open streams.", "subscription")
	watermarkLag       = describe("watermark_lag_seconds", "The age of that watermark, by the store's clock. It may still be in a buffer.", "subscription")
	resolvedLag        = describe("resolved_lag_seconds", "How far the pullers are behind on its shards.", "subscription")
	checkpointLag      = describe("checkpoint_lag_seconds", "Its lag: the age of the lowest position that its consumers or its sink have acknowledged.", "subscription")
	holdExpiry         = describe("hold_expiry_timestamp_seconds", "When its history stops being held, unless it acknowledges. 0 once it is no longer held.", "subscription")
	holdLeft           = describe("hold_left_seconds", "The time until then, by the store's clock.", "subscription")
	shards             = describe("shards", "The shards that it follows.", "subscription", "state")
	scanShards         = describe("scan_shards", "The shards of its unfinished snapshot.", "subscription", "state")
	scanRolling        = describe("scan_rolling", "1 if its unfinished snapshot is a rolling one, beside which its position should keep up.", "subscription")
	scanDone           = describe("scan_done_ratio", "The acknowledged share of its unfinished snapshot.", "subscription")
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
	sample := c.monitor.sample(false)
	if sample.Err != nil {
		g.set(statusUp, 0)
		return
	}
	g.set(statusUp, 1)
	g.cluster(sample.Cluster)

	states := map[string]int{"pending": 0, "scanning": 0, "running": 0, "paused": 0, "failed": 0, "held": 0}
	for i, s := range sample.Subscriptions {
		states[s.StateName()]++
		if i < MaxLabelledSubscriptions {
			g.subscription(s)
			if sessions, ok := c.monitor.api.(Sessions); ok {
				g.set(latestSession, float64(sessions.LatestSession(s.GetSpec().GetName())), s.GetSpec().GetName())
			}
		}
	}
	g.byState(subscriptions, states)
	g.set(unlabelled, float64(max(0, len(sample.Subscriptions)-MaxLabelledSubscriptions)))
}

type gauges chan<- prometheus.Metric

func (g gauges) set(desc *prometheus.Desc, value float64, labels ...string) {
	g <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
}

func (g gauges) flag(desc *prometheus.Desc, set bool, labels ...string) {
	value := 0.0
	if set {
		value = 1
	}
	g.set(desc, value, labels...)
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
		if p.GetError() == "" {
			g.puller(p)
		}
	}
	if verdict := cluster.GetLossForecast().GetVerdict(); verdict != fairfeedv1.LossForecast_UNKNOWN {
		g.flag(lossFits, verdict == fairfeedv1.LossForecast_FITS)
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

func (g gauges) puller(p *fairfeedv1.PullerStatus) {
	g.set(unprotected, float64(p.GetProtection().GetUnprotectedShards()), p.GetAddress())
	g.set(takeover, p.GetProtection().GetTakeoverSeconds(), p.GetAddress())
	g.flag(diskFailing, p.GetDiskError() != "", p.GetAddress())
	g.flag(etcdFailing, p.GetEtcdError() != "", p.GetAddress())
	for _, resource := range p.GetHeadroom().GetResources() {
		g.flag(resourceFull, resource.GetOverCapacity(), p.GetAddress(), resource.GetName())
		if free, known := (Resource{resource}).Headroom(); known {
			g.set(headroom, free, p.GetAddress(), resource.GetName())
		}
	}
}

// subscription leaves out what is unknown, because a zero would read as healthy.
func (g gauges) subscription(s Subscription) {
	name := s.GetSpec().GetName()
	g.set(subscriptionState, 1, name, s.StateName())
	g.set(lacks, float64(s.GetLackCount()), name)
	g.sink(s)
	g.set(consumers, float64(s.Consumers()), name)
	g.set(parts, float64(len(s.GetParts())), name)
	g.set(consumerDelay, s.ConsumerDelay(), name)
	g.flag(overCapacity, s.GetOverCapacity() != "", name)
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
	g.set(holdExpiry, float64(s.GetHoldExpireTime().GetSeconds()), name)
	g.set(holdLeft, max(s.GetHoldExpireTime().AsTime().Sub(tso.Time(s.GetNowTs())).Seconds(), 0), name)
	g.set(shards, float64(s.GetShards().GetLive()), name, "live")
	g.set(shards, float64(s.GetShards().GetQueued()), name, "queued")
	g.set(shards, float64(s.GetShards().GetCatchingUp()), name, "catching_up")
	g.set(shards, float64(s.GetShards().GetRetrying()), name, "retrying")
	if scan := s.GetScan(); scan != nil {
		g.flag(scanRolling, scan.GetRolling(), name)
		g.set(scanShards, float64(scan.GetShardsDone()), name, "done")
		g.set(scanShards, float64(scan.GetShardsTotal()-min(scan.GetShardsDone(), scan.GetShardsTotal())), name, "remaining")
		if !scan.GetUnderestimated() {
			g.set(scanDone, scan.GetShareDone(), name)
		}
		if left := scan.GetSecondsLeftEstimate(); left > 0 {
			g.set(scanRemaining, left, name)
		}
	}
}
