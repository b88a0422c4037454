// Package leg serves consumers. A leg is one subscription's keys within one
// span, from one puller: first any snapshot, then whatever the log lacks, both
// from the store, and then the log. A leg keeps each key in order and repeats
// nothing. When it cannot go on, it ends, and the merge code opens another.
package leg

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/backfill"
	"github.com/fairfeed/fairfeed/internal/catalog"
	"github.com/fairfeed/fairfeed/internal/changelog"
	"github.com/fairfeed/fairfeed/internal/feed"
	"github.com/fairfeed/fairfeed/internal/keys"
	"github.com/fairfeed/fairfeed/internal/position"
)

// scanWindow is how long after acceptance a subscription's last shard falls due.
// It leaves two of the promised ten minutes for the wait that follows.
const scanWindow = 8 * time.Minute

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

	mu   sync.Mutex
	legs map[string]map[*leg]struct{} // by subscription
}

// NewService returns a service with no legs.
func NewService(config Config) *Service {
	with := promauto.With(config.Metrics)
	return &Service{
		config: config, recheckTimeout: 500 * time.Millisecond, legs: make(map[string]map[*leg]struct{}),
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

// Open admits a consumer. It checks everything before it takes over, so a bad request fences nobody.
func (s *Service) Open(ctx context.Context, request *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	takeOver := request.Session == 0 && !request.Peek
	get := s.recheck
	if takeOver || len(request.Position) == 0 { // only etcd knows the acknowledged one
		get = s.config.Catalog.Refresh
	}
	sub, err := get(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	reader := &pullerv1.Reader{Name: sub.Name, SubscriptionId: sub.ID, Generation: sub.Generation, Part: request.Part, Session: request.Session}
	var at position.Position
	if len(request.Position) > 0 {
		var issued *pullerv1.Reader
		if issued, at, err = position.Decode(request.Position); err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
		if issued.Name != sub.Name || issued.Part != request.Part {
			return nil, status.Errorf(codes.InvalidArgument, "the position is for part %d of subscription %q", issued.Part, issued.Name)
		}
		reader.SubscriptionId, reader.Generation = issued.SubscriptionId, issued.Generation
	}
	if sub, err = s.admit(ctx, reader); err != nil {
		return nil, err
	}
	if len(request.Position) == 0 {
		if sub.Failure != "" {
			return nil, status.Error(codes.OutOfRange, sub.Failure)
		}
		at = s.config.Catalog.Acked(sub, reader.Part)
	}
	if takeOver {
		if sub, err = s.config.Catalog.TakeOver(ctx, sub.Name, reader.Part); err != nil {
			return nil, err
		}
		reader.Session = sub.Parts[reader.Part].Session
	}
	return s.plan(ctx, sub, reader, at, request.LastWatermark)
}

// recheck asks etcd, since the cache may have missed a takeover or a seek. If etcd
// is away the cache must do: streams go on through its outages.
func (s *Service) recheck(ctx context.Context, name string) (*catalog.Subscription, error) {
	limited, cancel := context.WithTimeout(ctx, s.recheckTimeout)
	defer cancel()
	if sub, err := s.config.Catalog.Refresh(limited, name); err == nil {
		return sub, nil
	}
	return s.config.Catalog.Get(ctx, name)
}

func (s *Service) plan(ctx context.Context, sub *catalog.Subscription, reader *pullerv1.Reader, at position.Position, floor uint64) (*pullerv1.Plan, error) {
	if floor == 0 {
		// No watermark ever sent is above a timestamp issued now.
		var err error
		if floor, err = s.config.Backfill.Store.Now(ctx); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}
	window := scanWindow - time.Since(sub.StartTime)
	if window <= 0 || window > scanWindow {
		window = scanWindow // it is paced, or has waited for its consumer
	}
	ranges := sub.Parts[reader.Part].Ranges
	return &pullerv1.Plan{
		Reader: reader, Ranges: ranges.Proto(), ResumeTs: at.TS, Unscanned: at.Unscanned.Intersect(ranges).Proto(),
		WatermarkFloor: floor, ScanWindowMs: uint64(window.Milliseconds()), Layout: s.config.Layout(),
	}, nil
}

// admit returns reader's subscription, or why it may not read. It asks etcd
// only where the cache may be the one that is behind.
func (s *Service) admit(ctx context.Context, reader *pullerv1.Reader) (*catalog.Subscription, error) {
	sub, err := s.config.Catalog.Get(ctx, reader.GetName())
	if err != nil {
		return nil, err
	}
	part := int(reader.Part)
	if sub.ID != reader.SubscriptionId || sub.Generation < reader.Generation || part < len(sub.Parts) && sub.Parts[part].Session < reader.Session {
		if sub, err = s.config.Catalog.Refresh(ctx, reader.Name); err != nil {
			return nil, err
		}
	}
	switch {
	case sub.ID != reader.SubscriptionId:
		return nil, status.Errorf(codes.NotFound, "subscription %q was deleted, and the one that now has its name is another", sub.Name)
	case part >= len(sub.Parts):
		return nil, status.Errorf(codes.InvalidArgument, "subscription %q has parts 0 to %d, and no part %d", sub.Name, len(sub.Parts)-1, part)
	case sub.Generation != reader.Generation:
		return nil, status.Errorf(codes.Aborted, "a seek has moved subscription %q; subscribe again without a position", sub.Name)
	case reader.Session != 0 && sub.Parts[part].Session != reader.Session:
		return nil, status.Errorf(codes.Aborted, "another consumer has taken over subscription %q, or a seek has moved it", sub.Name)
	}
	return sub, nil
}

// Probe says how well the log covers a leg.
func (s *Service) Probe(ctx context.Context, request *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	sub, err := s.admit(ctx, request.Reader)
	if err != nil {
		return nil, err
	}
	since, resolved := s.config.Feed.Coverage(legRanges(sub, request), sub.PreviousValues)
	if resolved <= since {
		resolved = 0 // it has only been told to start there
	}
	return &pullerv1.ProbeResponse{ResolvedTs: resolved, LogStartTs: since, LayoutVersion: s.config.Layout().Version}, nil
}

func legRanges(sub *catalog.Subscription, l *pullerv1.Leg) keys.Set {
	return sub.Parts[l.Reader.Part].Ranges.Clip(keys.FromProto(l.Span))
}

// Read serves a leg over gRPC.
func (s *Service) Read(request *pullerv1.ReadRequest, stream pullerv1.Puller_ReadServer) error {
	return s.Serve(stream.Context(), request, stream.Send)
}

// Serve runs a leg until ctx ends or it cannot go on. send may block, and may keep what it is given.
func (s *Service) Serve(ctx context.Context, request *pullerv1.ReadRequest, send func(*pullerv1.ReadResponse) error) error {
	sub, err := s.admit(ctx, request.GetLeg().GetReader())
	if err != nil {
		return err
	}
	l := newLeg(s, sub, request, send)
	if len(l.ranges) == 0 {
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
