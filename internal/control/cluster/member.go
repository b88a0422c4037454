// Package cluster keeps the list of pullers and the layout of slices in etcd.
//
// Every member holds a lease and caches what it watches. The oldest serving
// member that is not slow also coordinates: it asks the others how they are doing, lets package
// layout decide, and writes the result with a compare-and-swap. A layout only
// says who does the work, so a stale view costs effort and never correctness.
package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/base/membership"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/census"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// Config says how to join a cluster.
type Config struct {
	Etcd *clientv3.Client
	// Self is the address at which others reach this puller, and its identity.
	Self    string
	Version string
	// Zone, if not empty, is shared by the pullers that may fail together.
	Zone string
	// MemoryLimit is only passed on to the other members.
	MemoryLimit int64
	Store       census.Store
	// HotShards, if set, is tikv.Store's.
	HotShards func(ctx context.Context, most int) ([]tikv.HotShard, error)
	Peers     *peers.Pool
	// Health says how fresh a puller is, this one included. By default all are.
	Health func(address string) health.Health
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	timing timing
}

// timing is every period that tests shorten.
type timing struct {
	lease       time.Duration
	tick        time.Duration // between the coordinator's passes, and between retries
	etcdCall    time.Duration
	peerCall    time.Duration
	firstLayout time.Duration // the longest wait for a census before a provisional layout
	censusAge   time.Duration // the least time for which a census is reused
	settle      time.Duration // for pullers to act on a layout before their reports count
	regroup     time.Duration // for which nobody replaces a puller that lost its lease or left, as it may be restarting
	unleased    time.Duration // for which a puller that lost its lease but answers keeps its slices
	forget      time.Duration // for which an absent puller keeps its seat
	loadCheck   time.Duration
}

var defaultTiming = timing{
	lease:       5 * time.Second,
	tick:        250 * time.Millisecond,
	etcdCall:    3 * time.Second,
	peerCall:    time.Second,
	firstLayout: 2 * time.Second,
	censusAge:   10 * time.Second,
	settle:      time.Second,
	regroup:     30 * time.Second,
	unleased:    2 * time.Minute,
	forget:      5 * time.Minute,
	loadCheck:   2 * time.Second,
}

// Member is this puller's place in the cluster. It is safe for concurrent use.
type Member struct {
	cfg     Config
	list    membership.List
	process string // tells this process from any other at its address

	// These are used by Join, then by Run alone.
	lease      clientv3.LeaseID
	defendedAt int64 // the revision at which another process was last found in this one's place

	draining, slow atomic.Bool
	// recordChanged is raised when this member's record in etcd must be written again.
	recordChanged wait.Signal

	mu struct {
		sync.Mutex
		snapshot *snapshot
		changed  chan struct{}
		evicts   string // the process last found in this one's place
	}
}

// Join registers this puller, in the place of any earlier process at the same
// address, and loads the first view. It calls no puller. Call Run soon after.
func Join(ctx context.Context, cfg Config) (*Member, error) {
	if cfg.Self == "" {
		return nil, errors.New("join the cluster: this puller has no address to advertise")
	}
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	cfg.timing = cmp.Or(cfg.timing, defaultTiming)
	if cfg.Health == nil {
		cfg.Health = func(string) health.Health { return health.Health{} }
	}
	m := &Member{cfg: cfg, process: rand.Text(), recordChanged: wait.NewSignal(), list: membership.List{
		Etcd: cfg.Etcd, Prefix: rootPrefix, Key: memberPrefix + cfg.Self, Lifetime: cfg.timing.lease, Timeout: cfg.timing.etcdCall,
	}}
	alone := layout.Layout{{Pullers: []string{cfg.Self}}}
	m.mu.snapshot = &snapshot{view: &View{Layout: layoutProto(alone, 0), Provisional: true}}
	m.mu.changed = make(chan struct{})

	// Look before registering, so that a puller that must refuse disturbs nobody.
	err := m.load(ctx)
	if err == nil {
		err = m.snapshot().unreadable
	}
	if err == nil {
		err = m.register(ctx)
	}
	if err == nil {
		err = m.load(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("join the cluster: %w", err)
	}
	return m, nil
}

// Run keeps the membership and the view, through any outage of etcd, and
// coordinates when it is this member's turn. When ctx ends it leaves the
// cluster and returns nil. It fails only if a running puller has its address.
func (m *Member) Run(ctx context.Context) error {
	defer m.leave(ctx)
	for {
		err := m.session(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, errAddressTaken) {
			return err
		}
		m.cfg.Logger.Warn("lost touch with etcd; working from the last known layout", "error", err)
		for err != nil {
			if !wait.Sleep(ctx, m.cfg.timing.tick) {
				return nil
			}
			// gRPC's own back-off grows to minutes, and members should return together.
			m.cfg.Etcd.ActiveConnection().ResetConnectBackoff()
			err = m.register(ctx)
		}
		m.cfg.Logger.Info("rejoined the cluster")
	}
}

// View returns the cached view.
func (m *Member) View() *View { return m.snapshot().view }

// Changed returns a channel that is closed at the next change. Take it before View.
func (m *Member) Changed() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.mu.changed
}

func (m *Member) snapshot() *snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.mu.snapshot
}
