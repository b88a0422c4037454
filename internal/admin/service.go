// Package admin serves every call of the public API except Subscribe.
package admin

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/catalog"
)

// Config configures a Service.
type Config struct {
	Catalog *catalog.Catalog
	Store   catalog.Store
	Member  any
	Peers   any
	ScanCap func() int
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Service is the administrative API.
type Service struct {
	fairfeedv1.UnimplementedFairfeedServer
}

// New returns a Service.
func New(Config) *Service { return &Service{} }
