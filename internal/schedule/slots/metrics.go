package slots

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

var (
	queuedDesc = prometheus.NewDesc("fairfeed_queued_tasks",
		"This puller's tasks that wait for a slot.", []string{"class"}, nil)
	oldestDesc = prometheus.NewDesc("fairfeed_oldest_task_age_seconds",
		"The longest wait among this puller's queued tasks.", []string{"class"}, nil)
	activeDesc = prometheus.NewDesc("fairfeed_active_scans",
		"This puller's tasks that hold a slot on a storage node.", []string{"store"}, nil)
)

type metrics struct {
	wait       [queue.Classes]prometheus.Observer
	violations prometheus.Counter
}

func newMetrics(b *Broker, registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	m := &metrics{violations: factory.NewCounter(prometheus.CounterOpts{
		Name: "fairfeed_scheduler_invariant_violations_total",
		Help: "Idle, leaked or overdrawn slots and waits over ten minutes, counted per storage node every second.",
	})}
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "fairfeed_slot_leases_lapsed_total",
		Help: "Times that another puller was over a second late in reporting its slots. The scan cap may be exceeded meanwhile.",
	}, func() float64 { return float64(b.lender.lapses.Load()) })
	wait := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "fairfeed_task_wait_seconds",
		Help:    "How long tasks waited for a slot.",
		Buckets: []float64{.001, .005, .025, .1, .25, 1, 2.5, 5, 15, 60, 180, 480, queue.MaxWait.Seconds()},
	}, []string{"class"})
	for class := range queue.Classes {
		m.wait[class] = wait.WithLabelValues(class.String())
	}
	if registry != nil {
		registry.MustRegister(prometheus.CollectorFunc(b.collectGauges))
	}
	return m
}

func (b *Broker) collectGauges(out chan<- prometheus.Metric) {
	queues, byNode := b.borrower.stats(b.now())
	for _, q := range queues {
		out <- prometheus.MustNewConstMetric(queuedDesc, prometheus.GaugeValue, float64(q.Queued), q.Class)
		out <- prometheus.MustNewConstMetric(oldestDesc, prometheus.GaugeValue, q.OldestWaitSeconds, q.Class)
	}
	for node, running := range byNode {
		out <- prometheus.MustNewConstMetric(activeDesc, prometheus.GaugeValue, float64(running), strconv.FormatUint(node, 10))
	}
}
