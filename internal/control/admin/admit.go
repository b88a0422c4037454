package admin

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	concurrentLookups = 16
	// lookupPatience is how long a census may go without a new route.
	lookupPatience = 5 * time.Second
	// A snapshot of up to tinyShards is admitted on the costs last heard, and so
	// never waits for a frozen puller. A larger one wants costs within costsMaxAge.
	tinyShards  = 32
	costsMaxAge = time.Second
)

// admit counts a snapshot's shards, and refuses it if it would take too long.
func (s *Service) admit(ctx context.Context, name string, ranges keys.Set) (admission.Census, error) {
	census, err := s.countShards(ctx, ranges)
	if err != nil {
		return census, err
	}
	if _, heard := s.costs.read(); census.Shards > tinyShards && time.Since(heard) > costsMaxAge {
		s.inspect(ctx, nil, 0)
	}
	if err := s.forecast(name, census, census.Shards, 0).Admit(s.cfg.Catalog.HoldTTL()); err != nil {
		return census, status.Error(codes.ResourceExhausted, err.Error())
	}
	return census, nil
}

func (s *Service) forecast(name string, census admission.Census, left uint64, spent time.Duration) admission.Forecast {
	costs, _ := s.costs.read()
	return admission.Scan{
		Census: census, Left: left, Spent: spent,
		Rivals: s.cfg.Catalog.Rivals(name, census), Costs: costs, Cap: s.scanCap(),
	}.Forecast()
}

// countShards looks up the routes of ranges, several slices at a time.
func (s *Service) countShards(ctx context.Context, ranges keys.Set) (admission.Census, error) {
	var cuts []string
	for _, slice := range s.cfg.Member.View().Layout.GetSlices() {
		cuts = append(cuts, string(slice.GetRange().GetStart()))
	}
	pieces := admission.Parts(ranges, cuts)
	tallies := make([]admission.Tally, len(pieces))
	group, lookups := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookups)
	for i, piece := range pieces {
		if len(piece) > 0 {
			group.Go(func() error { return s.tally(lookups, piece, &tallies[i]) })
		}
	}
	if err := group.Wait(); err != nil {
		return admission.Census{}, catalog.Unreachable(ctx, catalog.Placement, err)
	}
	return admission.Sum(tallies), nil
}

func (s *Service) tally(ctx context.Context, piece keys.Set, tally *admission.Tally) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := time.AfterFunc(lookupPatience, func() { cancel(context.DeadlineExceeded) })
	defer patience.Stop()
	count := 0
	for route, err := range s.cfg.Store.Routes(ctx, piece) {
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if count++; count%256 == 0 {
			patience.Reset(lookupPatience)
		}
		if piece.Overlaps(route.Range) {
			tally.Add(max(route.Range.Start, piece.From(route.Range.Start)[0].Start), route.Shard, route.Node)
		}
	}
	return nil
}

// costBook remembers each node's last measured cost, even after the puller
// that measured it has gone.
type costBook struct {
	mu sync.Mutex
	// costs is replaced, never modified.
	costs admission.Costs
	heard time.Time
}

func (b *costBook) read() (admission.Costs, time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.costs, b.heard
}

// learn averages the members' measurements, weighted by the shards behind them.
func (b *costBook) learn(members []member) {
	seconds, shards := map[uint64]float64{}, map[uint64]float64{}
	for _, m := range members {
		for _, cost := range m.report.GetScanCosts() {
			if cost.ShardsMeasured > 0 {
				seconds[cost.NodeId] += cost.SlotSecondsPerShard * float64(cost.ShardsMeasured)
				shards[cost.NodeId] += float64(cost.ShardsMeasured)
			}
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	costs := admission.Costs{}
	maps.Copy(costs, b.costs)
	for node := range shards {
		costs[node] = seconds[node] / shards[node]
	}
	b.costs, b.heard = costs, time.Now()
}
