// Package monitor samples the cluster's status for the status page and the
// metrics. It samples only when asked, so it costs nothing while nobody looks.
package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// PromisedLag is the most that a healthy subscription lags.
	PromisedLag = 5 * time.Second
	// HistoryLength is how far back a subscription's History goes.
	HistoryLength = 10 * time.Minute

	// Past a few thousand subscriptions, histories get shorter instead of using more memory.
	maxPoints = 1 << 20

	// However many people look, a sample is reused for minInterval, or for restFactor times as long as it took.
	minInterval = 1500 * time.Millisecond
	restFactor  = 5
	timeout     = 5 * time.Second
)

// API is the part of fairfeed.v1 that only reports.
type API interface {
	ListSubscriptions(context.Context, *fairfeedv1.ListSubscriptionsRequest) (*fairfeedv1.ListSubscriptionsResponse, error)
	DescribeSubscription(context.Context, *fairfeedv1.DescribeSubscriptionRequest) (*fairfeedv1.Subscription, error)
	GetClusterStatus(context.Context, *fairfeedv1.GetClusterStatusRequest) (*fairfeedv1.ClusterStatus, error)
}

// Sessions is what an API may tell the metrics beyond the public service.
type Sessions interface {
	// LatestSession returns the highest of a subscription's parts, or 0.
	LatestSession(name string) uint64
}

// Monitor is safe for concurrent use.
type Monitor struct {
	api API

	// Held while sampling, so that concurrent callers share one sample.
	mu     sync.Mutex
	latest Sample
	took   time.Duration
	// hasNodeLoad says whether latest was gathered with the load on each storage node.
	hasNodeLoad bool
}

// Sample is the cluster at one moment. It must not be modified.
type Sample struct {
	Time time.Time
	// If Err is set, the fields below are from the last sample that succeeded, or empty.
	Err     error
	Cluster *fairfeedv1.ClusterStatus
	// Those that need attention come first, and the rest by name.
	Subscriptions []Subscription
}

// Subscription is a status with the lags seen in earlier samples.
type Subscription struct {
	*fairfeedv1.Subscription
	// History ascends, and ends with this sample.
	History []Point
}

// Point holds lags in seconds. One that is unknown is negative.
type Point struct {
	UnixMilli     int64
	Lag, Resolved float32
}

// New returns a monitor that has taken no sample yet. Without an api it serves only for the process's own metrics.
func New(api API) *Monitor { return &Monitor{api: api} }

// Sample returns the current status. It may block for a few seconds.
func (m *Monitor) Sample() Sample { return m.sample(true) }

// sample may leave out the load on each storage node, which is most of what the pullers would send.
// Metrics do without it, because every puller is scraped, and each then asks all the others.
func (m *Monitor) sample(wantNodeLoad bool) Sample {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.latest.Time) < max(minInterval, restFactor*m.took) && (m.hasNodeLoad || !wantNodeLoad) {
		return m.latest
	}
	began := time.Now()
	cluster, subscriptions, err := m.fetch(wantNodeLoad)
	m.latest.Time, m.latest.Err, m.took, m.hasNodeLoad = time.Now(), err, time.Since(began), wantNodeLoad
	if err == nil {
		m.latest.Cluster = cluster
		m.latest.Subscriptions = extendHistories(m.latest.Subscriptions, subscriptions, m.latest.Time)
		slices.SortFunc(m.latest.Subscriptions, compareUrgency)
	}
	return m.latest
}

// Describe returns one subscription with its slowest shards.
func (m *Monitor) Describe(ctx context.Context, name string, slowest uint32) (*fairfeedv1.Subscription, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return m.api.DescribeSubscription(ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: name, Slowest: slowest, WithoutKeys: true, WithTables: true})
}

func (m *Monitor) fetch(wantNodeLoad bool) (*fairfeedv1.ClusterStatus, []*fairfeedv1.Subscription, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var (
		cluster *fairfeedv1.ClusterStatus
		list    *fairfeedv1.ListSubscriptionsResponse
		calls   errgroup.Group
	)
	calls.Go(func() (err error) {
		cluster, err = m.api.GetClusterStatus(ctx, &fairfeedv1.GetClusterStatusRequest{WithoutNodeLoad: !wantNodeLoad})
		return err
	})
	calls.Go(func() (err error) {
		list, err = m.api.ListSubscriptions(ctx, &fairfeedv1.ListSubscriptionsRequest{})
		return err
	})
	err := calls.Wait()
	return cluster, list.GetSubscriptions(), err
}

// extendHistories only appends to a history, which leaves earlier samples intact for their readers.
func extendHistories(previous []Subscription, statuses []*fairfeedv1.Subscription, now time.Time) []Subscription {
	histories := make(map[string][]Point, len(previous))
	for _, s := range previous {
		histories[s.GetSpec().GetName()] = s.History
	}
	oldest := now.Add(-HistoryLength).UnixMilli()
	subscriptions := make([]Subscription, len(statuses))
	for i, s := range statuses {
		history := histories[s.GetSpec().GetName()]
		for len(history) > 0 && (history[0].UnixMilli < oldest || (len(history)+1)*len(statuses) > maxPoints) {
			history = history[1:]
		}
		point := Point{now.UnixMilli(), float32(Lag(s.GetNowTs(), s.GetCheckpointTs())), float32(Lag(s.GetNowTs(), s.GetResolvedTs()))}
		subscriptions[i] = Subscription{s, append(history, point)}
	}
	return subscriptions
}

// Lag returns how many seconds ts is behind now, or -1 if either is unknown.
func Lag(now, ts uint64) float64 {
	if now == 0 || ts == 0 {
		return -1
	}
	return max(0, tso.Sub(now, ts).Seconds())
}
