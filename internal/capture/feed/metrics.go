package feed

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	changes, repeats prometheus.Counter
	retries, gaps    *prometheus.CounterVec
	memory           prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	with := promauto.With(registerer)
	return &metrics{
		changes: with.NewCounter(prometheus.CounterOpts{
			Name: "fairfeed_changes_received_total", Help: "Committed changes appended to the log.",
		}),
		repeats: with.NewCounter(prometheus.CounterOpts{
			Name: "fairfeed_repeated_commits_total", Help: "Live commits that the store sent again, and that were dropped.",
		}),
		retries: with.NewCounterVec(prometheus.CounterOpts{
			Name: "fairfeed_shard_retries_total", Help: "Registrations that had to be made again.",
		}, []string{"reason"}),
		gaps: with.NewCounterVec(prometheus.CounterOpts{
			Name: "fairfeed_log_gaps_total", Help: "Times that a shard's changes were left for its readers to fetch from the store.",
		}, []string{"reason"}),
		memory: with.NewGauge(prometheus.GaugeOpts{
			Name: "fairfeed_feed_memory_bytes", Help: "Memory in open transactions, held catch-ups and remembered commits.",
		}),
	}
}
