// Package throughput counts what a process delivers, in all and for each subscription.
package throughput

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

// MaxLabelled bounds the values of a metric's subscription label in one scrape.
const MaxLabelled = 500

// Counter is two metrics: fairfeed_NAME, and fairfeed_subscription_NAME for the subscriptions that are open in this process.
type Counter struct {
	total prometheus.Counter
	each  *prometheus.Desc

	mu   sync.Mutex
	open map[string]*Share
}

// Share is one subscription's part of a Counter.
type Share struct {
	counter      *Counter
	subscription string
	count        atomic.Int64
	users        int // under the counter's mutex
}

// NewCounter returns a counter, and registers it unless metrics is nil.
func NewCounter(metrics prometheus.Registerer, name, help string) *Counter {
	c := &Counter{
		total: prometheus.NewCounter(prometheus.CounterOpts{Name: "fairfeed_" + name, Help: help}),
		each:  prometheus.NewDesc("fairfeed_subscription_"+name, help, []string{"subscription"}, nil),
		open:  make(map[string]*Share),
	}
	if metrics != nil {
		metrics.MustRegister(c.total, c)
	}
	return c
}

// Open returns a subscription's share. Its series lasts until each Open has had its Close.
func (c *Counter) Open(subscription string) *Share {
	c.mu.Lock()
	defer c.mu.Unlock()
	share := c.open[subscription]
	if share == nil {
		share = &Share{counter: c, subscription: subscription}
		c.open[subscription] = share
	}
	share.users++
	return share
}

// Of returns the share of a subscription. If that is not open, the share counts only in the total.
func (c *Counter) Of(subscription string) *Share {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.open[subscription], &Share{counter: c})
}

// Add counts n more.
func (s *Share) Add(n int) {
	s.count.Add(int64(n))
	s.counter.total.Add(float64(n))
}

// Close undoes one Open.
func (s *Share) Close() {
	s.counter.mu.Lock()
	defer s.counter.mu.Unlock()
	if s.users--; s.users == 0 {
		delete(s.counter.open, s.subscription)
	}
}

// Describe implements prometheus.Collector.
func (c *Counter) Describe(out chan<- *prometheus.Desc) { out <- c.each }

// Collect gives the MaxLabelled largest shares.
func (c *Counter) Collect(out chan<- prometheus.Metric) {
	type reading struct {
		subscription string
		count        int64
	}
	c.mu.Lock()
	readings := make([]reading, 0, len(c.open))
	for name, share := range c.open {
		readings = append(readings, reading{name, share.count.Load()})
	}
	c.mu.Unlock()
	slices.SortFunc(readings, func(a, b reading) int {
		return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(a.subscription, b.subscription))
	})
	for _, r := range readings[:min(len(readings), MaxLabelled)] {
		out <- prometheus.MustNewConstMetric(c.each, prometheus.CounterValue, float64(r.count), r.subscription)
	}
}
