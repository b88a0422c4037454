package placement

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// collector keeps the GC safepoint, which never falls, and the holds on it.
type collector struct {
	safePoint atomic.Uint64
	// reads counts those of the safepoint since the last gauges.
	reads atomic.Int64
	holds map[string]*hold
	// oldest is the lowest hold at the last collection, or 0.
	oldest        uint64
	slowestUpdate time.Duration
	// own is the collector's own hold, which is where it meant to collect to at collectedAt.
	own, collectedAt uint64
	// updating is held for the whole of an update, outside the server's lock.
	updating sync.Mutex
}

type hold struct {
	Service     string
	TS, Expires uint64
}

func (c *collector) set(h *hold) {
	if h.Expires == 0 {
		delete(c.holds, h.Service)
	} else {
		c.holds[h.Service] = h
	}
}

func (s *server) collectLocked() {
	now := s.oracle.now()
	target := now - min(workload.Ticks(s.config.HistoryRetention.Duration()), now)
	floor := target - min(workload.Ticks(s.config.HistoryHold.Duration()), target)
	if s.config.CollectorIgnoresHolds {
		floor = target
	}
	wanted := target
	s.gc.oldest = 0
	for service, h := range s.gc.holds {
		if h.Expires < now {
			delete(s.gc.holds, service)
		} else {
			target = min(target, max(h.TS, floor))
			s.gc.oldest = min(cmp.Or(s.gc.oldest, h.TS), h.TS)
		}
	}
	if now < s.gc.collectedAt+workload.Ticks(s.config.GCInterval.Duration()) {
		return
	}
	s.gc.own, s.gc.collectedAt = wanted, now
	if target > s.gc.safePoint.Load() {
		s.commitLocked(&entry{SafePoint: target})
	}
}

// lowestHoldLocked returns the timestamp below which no hold is taken. Between collections that can be above the safepoint, as in PD 8.5.
func (s *server) lowestHoldLocked() uint64 {
	switch {
	case s.config.CollectorIgnoresHolds:
		return 0
	case s.config.GCInterval == 0:
		return s.gc.safePoint.Load()
	}
	lowest := s.gc.own
	for _, h := range s.gc.holds {
		lowest = min(lowest, h.TS)
	}
	return max(lowest, s.gc.safePoint.Load())
}

// readEveryHold is what an update costs in PD 8.5: one at a time, and even if the caller has given up.
func (s *server) readEveryHold() error {
	s.gc.updating.Lock()
	defer s.gc.updating.Unlock()
	s.mu.Lock()
	cost := s.config.HoldCost * scenario.Millis(len(s.gc.holds))
	s.mu.Unlock()
	if !clock.Sleep(s.alive, cost.Duration()) {
		return status.Error(codes.Unavailable, "placement is stopping")
	}
	return nil
}

// UpdateServiceGCSafePoint ignores a hold that comes too late, with no error.
func (p *pd) UpdateServiceGCSafePoint(_ context.Context, r *pdpb.UpdateServiceGCSafePointRequest) (*pdpb.UpdateServiceGCSafePointResponse, error) {
	if err := p.checkCluster(r.Header); err != nil {
		return nil, err
	}
	arrived := time.Now()
	if err := p.readEveryHold(); err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.gc.slowestUpdate = max(p.gc.slowestUpdate, time.Since(arrived))
	const forEverS = 1 << 32
	h := &hold{Service: string(r.ServiceId), TS: r.SafePoint}
	if r.TTL > 0 {
		h.Expires = p.oracle.now() + uint64(min(r.TTL, forEverS))*workload.Second
	}
	if r.TTL <= 0 || r.SafePoint >= p.lowestHoldLocked() {
		p.commitLocked(&entry{Hold: h})
	}
	return &pdpb.UpdateServiceGCSafePointResponse{Header: p.header(), ServiceId: []byte("gc_worker"), TTL: math.MaxInt64, MinSafePoint: p.lowestHoldLocked()}, nil
}

// UpdateGCSafePoint takes no notice of holds, as in PD. With 0 it is a read.
func (p *pd) UpdateGCSafePoint(_ context.Context, r *pdpb.UpdateGCSafePointRequest) (*pdpb.UpdateGCSafePointResponse, error) {
	if err := p.checkCluster(r.Header); err != nil {
		return nil, err
	}
	if r.SafePoint > p.gc.safePoint.Load() {
		p.mu.Lock()
		p.commitLocked(&entry{SafePoint: max(r.SafePoint, p.gc.safePoint.Load())})
		p.mu.Unlock()
	}
	return &pdpb.UpdateGCSafePointResponse{Header: p.header(), NewSafePoint: p.gc.safePoint.Load()}, nil
}

func (p *pd) GetGCSafePoint(_ context.Context, r *pdpb.GetGCSafePointRequest) (*pdpb.GetGCSafePointResponse, error) {
	p.gc.reads.Add(1)
	return &pdpb.GetGCSafePointResponse{Header: p.header(), SafePoint: p.gc.safePoint.Load()}, p.checkCluster(r.Header)
}
