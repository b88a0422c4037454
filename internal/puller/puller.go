// Package puller assembles one puller.
package puller

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/source"
)

// Config describes one puller.
type Config struct {
	PD, Etcd                    []string
	StoreTLS                    source.TLSFiles
	Advertise, DataDir, Version string
	ScanCap                     int
	MemoryLimit, DiskLimit      int64
	HoldTTL                     time.Duration
	PeerOptions                 []grpc.DialOption
	Logger                      *slog.Logger
	Metrics                     prometheus.Registerer
}

// Puller is one member of a cluster.
type Puller struct{}

var errNotBuilt = errors.New("the puller is not built yet")

// Start connects to the store and joins the cluster.
func Start(context.Context, Config) (*Puller, error) { return nil, errNotBuilt }

// Register adds the puller's services.
func (*Puller) Register(grpc.ServiceRegistrar) {}

// Run works until ctx ends.
func (*Puller) Run(context.Context) error { return errNotBuilt }

// Drain hands the puller's slices over.
func (*Puller) Drain(context.Context) error { return errNotBuilt }

// Ready says why the puller should get no new consumers, or nil.
func (*Puller) Ready() error { return errNotBuilt }

// API returns the public service.
func (*Puller) API() fairfeedv1.FairfeedServer { return nil }
