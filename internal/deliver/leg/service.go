// Package leg serves consumers. A leg is one subscription's keys within one
// span, from one puller: first any snapshot, then whatever the log lacks, both
// from the store, and then the log. A leg keeps each key in order and repeats
// nothing. When it cannot go on, it ends, and the merge code opens another.
package leg

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// expectFor outlasts the pause between a stream's probes, and most cut-offs.
const expectFor = 20 * time.Second

// Feed is the part of feed.Feed that legs use.
type Feed interface {
	Now() uint64
	Watch(ranges keys.Set, ts uint64, previousValues bool) *feed.Watch
	Coverage(set keys.Set, previousValues bool) (since, resolved uint64)
	Count(set keys.Set) *fairfeedv1.ShardCounts
	Slowest(set keys.Set, n int) []*fairfeedv1.ShardStatus
}

// Config connects the service to the rest of a puller.
type Config struct {
	Catalog  *catalog.Catalog
	Feed     Feed
	Log      *changelog.Log
	Backfill *backfill.Pool
	Layout   func() *pullerv1.Layout
	Metrics  prometheus.Registerer
}

// Service implements pullerv1.PullerServer.
type Service struct {
	pullerv1.UnimplementedPullerServer
	config                  Config
	sentBytes, snapshotRows prometheus.Counter
	recheckTimeout          time.Duration
	replays                 *replayTurns

	congestion congestion
	// laggards counts the legs that are far behind, and read from the store.
	laggards atomic.Int32

	mu   sync.Mutex
	legs map[string]map[*leg]struct{} // by subscription
}

// NewService returns a service with no legs.
func NewService(config Config) *Service {
	with := promauto.With(config.Metrics)
	return &Service{
		config: config, replays: newReplayTurns(), recheckTimeout: 500 * time.Millisecond, legs: make(map[string]map[*leg]struct{}),
		sentBytes: with.NewCounter(prometheus.CounterOpts{
			Name: "fairfeed_delivered_bytes_total", Help: "Encoded changes and snapshot rows sent to consumers and gateways.",
		}),
		snapshotRows: with.NewCounter(prometheus.CounterOpts{
			Name: "fairfeed_snapshot_rows_total", Help: "Snapshot rows sent.",
		}),
	}
}

// GetLayout returns this puller's view of the slices.
func (s *Service) GetLayout(context.Context, *pullerv1.GetLayoutRequest) (*pullerv1.Layout, error) {
	return s.config.Layout(), nil
}

// Probe says how well the log covers a leg.
func (s *Service) Probe(ctx context.Context, request *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	sub, err := s.admit(ctx, request.Reader)
	if err != nil {
		return nil, err
	}
	s.expect(request.ProgressTs)
	since, resolved := s.config.Feed.Coverage(legRanges(sub, request), sub.PreviousValues)
	if resolved <= since {
		resolved = 0 // it has only been told to start there
	}
	return &pullerv1.ProbeResponse{ResolvedTs: resolved, LogStartTs: since, LayoutVersion: s.config.Layout().Version, Laggards: uint32(s.laggards.Load())}, nil
}

// expect keeps the log for a while if a stream at ts is a laggard. Should that come
// here, or come back, it would otherwise read again every shard that it has caught up on.
func (s *Service) expect(ts uint64) {
	if ts != 0 && tso.Sub(s.config.Feed.Now(), ts) > laggardAfter {
		time.AfterFunc(expectFor, s.config.Log.Pin(ts).Close)
	}
}

func legRanges(sub *catalog.Subscription, l *pullerv1.Leg) keys.Set {
	return sub.Parts[l.Reader.Part].Ranges.Clip(keys.FromProto(l.Span))
}

// Read serves a leg over gRPC.
func (s *Service) Read(request *pullerv1.ReadRequest, stream pullerv1.Puller_ReadServer) error {
	return s.serve(stream.Context(), request, stream.Send, true)
}

// Serve runs a leg until ctx ends or it cannot go on. send may block, and may keep what it is given.
func (s *Service) Serve(ctx context.Context, request *pullerv1.ReadRequest, send func(*pullerv1.ReadResponse) error) error {
	return s.serve(ctx, request, send, false)
}

func (s *Service) serve(ctx context.Context, request *pullerv1.ReadRequest, send sender, sendCopies bool) error {
	sub, err := s.admit(ctx, request.GetLeg().GetReader())
	if err != nil {
		return err
	}
	l := newLeg(s, sub, request, send)
	if l.outCopies = sendCopies; len(l.ranges) == 0 {
		return status.Errorf(codes.InvalidArgument, "subscription %q has no keys in %s", sub.Name, keys.FromProto(request.Leg.Span))
	}
	s.mu.Lock()
	if s.legs[sub.Name] == nil {
		s.legs[sub.Name] = make(map[*leg]struct{})
	}
	s.legs[sub.Name][l] = struct{}{}
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if delete(s.legs[sub.Name], l); len(s.legs[sub.Name]) == 0 {
			delete(s.legs, sub.Name)
		}
	}()
	return l.run(ctx)
}

// Reports describes the open legs of a subscription's consumers.
func (s *Service) Reports(name string) []*peerv1.LegReport {
	s.mu.Lock()
	defer s.mu.Unlock()
	var reports []*peerv1.LegReport
	for l := range s.legs[name] {
		if l.request.Leg.Reader.Session != 0 {
			reports = append(reports, l.report())
		}
	}
	return reports
}
