// Package admin serves every call of the public API except Subscribe. It checks
// requests, admits snapshots, writes to the catalog, and sums what the pullers
// report into status.
package admin

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/census"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// statusTimeout bounds each thing that a status call waits for. Status is
// wanted most when something is down, so it goes on without an answer.
const statusTimeout = time.Second

// Store is what the service needs of the placement server.
type Store interface {
	HotShards(ctx context.Context, most int) ([]tikv.HotShard, error)
	census.Store
	ClusterID() uint64
	Now(ctx context.Context) (uint64, error)
	Safepoint(ctx context.Context) (uint64, error)
	CheckKeys(ctx context.Context, set keys.Set) error
	Nodes(ctx context.Context) ([]tikv.Node, error)
}

// Config configures a Service.
type Config struct {
	Catalog *catalog.Catalog
	Store   Store
	// FirstRow is backfill.Pool.FirstRow.
	FirstRow func(ctx context.Context, span keys.Range, ts uint64, keyOnly bool) (key, value []byte, _ error)
	Member   interface{ View() *cluster.View }
	Peers    interface {
		Conn(addr string) grpc.ClientConnInterface
	}
	Sinks  Sinks
	Tables Tables
	// AwaitHeard returns once no stream can go on without knowing of sub, or else says whom it waits for.
	AwaitHeard func(ctx context.Context, sub *catalog.Subscription) error
	// CheckStreams, if set, refuses a subscription whose streams of so many ranges can never fit in memory.
	CheckStreams func(spec *fairfeedv1.SubscriptionSpec, ranges int) error
	// ScanCap is this puller's own, which applies while the catalog sets none.
	ScanCap int
	// PageCap, if set, is slots.Broker.PageCap.
	PageCap func(slots int) int
	Logger  *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Service implements fairfeedv1.FairfeedServer, apart from Subscribe.
type Service struct {
	fairfeedv1.UnimplementedFairfeedServer
	cfg      Config
	censuses *census.Taker
	reports  lastReports
	refused  *prometheus.CounterVec
}

// refusalReasons labels the metric of refusals.
var refusalReasons = map[codes.Code]string{
	codes.InvalidArgument:    "invalid",
	codes.AlreadyExists:      "name_in_use",
	codes.OutOfRange:         "history_gone",
	codes.ResourceExhausted:  "limit",
	codes.FailedPrecondition: "wrong_cluster",
	codes.Unavailable:        "unavailable",
}

// New returns a Service. It starts no goroutine.
func New(cfg Config) *Service {
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	s := &Service{cfg: cfg, refused: promauto.With(cfg.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "fairfeed_subscriptions_refused_total",
		Help: "Creates, seeks and imports that this puller refused.",
	}, []string{"reason"})}
	s.censuses = &census.Taker{Store: cfg.Store, Logger: cfg.Logger}
	for _, reason := range refusalReasons {
		s.refused.WithLabelValues(reason)
	}
	return s
}

// refuse counts err and returns it.
func (s *Service) refuse(err error) error {
	if reason, ok := refusalReasons[status.Code(err)]; ok {
		s.refused.WithLabelValues(reason).Inc()
	}
	return err
}

// scanCap asks the catalog first, so that a reply reflects an update just made.
func (s *Service) scanCap() int { return cmp.Or(s.cfg.Catalog.ScanCap(), s.cfg.ScanCap) }

func (s *Service) pageCap() int {
	if s.cfg.PageCap == nil {
		return s.scanCap()
	}
	return s.cfg.PageCap(s.scanCap())
}
