package security

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics exports what would otherwise fail in silence.
func (g *Guard) RegisterMetrics(registry prometheus.Registerer) {
	metrics := promauto.With(registry)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fairfeed_credentials_stale",
		Help: "1 while a certificate or the access file cannot be reloaded, or other pullers would refuse the certificate.",
	}, func() float64 {
		if g.certificateRefused.Load() || slices.ContainsFunc(g.reloaders, reloader.stale) {
			return 1
		}
		return 0
	})
	if g.Encrypts() {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fairfeed_certificate_expiry_timestamp_seconds",
			Help: "When the certificate that this puller presents expires.",
		}, func() float64 { return float64(g.presented.Load().Leaf.NotAfter.Unix()) })
		metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fairfeed_certificate_left_seconds",
			Help: "The time until that certificate expires, by this puller's clock.",
		}, func() float64 { return time.Until(g.presented.Load().Leaf.NotAfter).Seconds() })
	}
}
