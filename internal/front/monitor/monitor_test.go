package monitor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

var now = tso.FromTime(time.Unix(1000, 0))

type fakeAPI struct {
	API
	subscriptions []*fairfeedv1.Subscription
	err           error
	lists         int
	nodeLoads     int
	delay         time.Duration
}

func (f *fakeAPI) ListSubscriptions(context.Context, *fairfeedv1.ListSubscriptionsRequest) (*fairfeedv1.ListSubscriptionsResponse, error) {
	f.lists++
	time.Sleep(f.delay)
	return &fairfeedv1.ListSubscriptionsResponse{Subscriptions: f.subscriptions}, f.err
}

func (f *fakeAPI) GetClusterStatus(_ context.Context, request *fairfeedv1.GetClusterStatusRequest) (*fairfeedv1.ClusterStatus, error) {
	if !request.WithoutNodeLoad {
		f.nodeLoads++
	}
	return &fairfeedv1.ClusterStatus{}, nil
}

func (*fakeAPI) LatestSession(string) uint64 { return 1_800_000_000_000_001 }

func (f *fakeAPI) add(name string, state fairfeedv1.Subscription_State, lag time.Duration) *fairfeedv1.Subscription {
	s := &fairfeedv1.Subscription{Spec: &fairfeedv1.SubscriptionSpec{Name: name}, State: state, NowTs: now, WatermarkTs: tso.Add(now, -lag)}
	s.CheckpointTs = s.WatermarkTs
	f.subscriptions = append(f.subscriptions, s)
	return s
}

func TestSamplesOnlyWhenAskedAndKeepsABoundedHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		api := &fakeAPI{}
		api.add("a", fairfeedv1.Subscription_RUNNING, time.Second)
		m := New(api)
		time.Sleep(time.Hour)
		for range 100 {
			m.Sample()
		}
		if api.lists != 1 {
			t.Errorf("%d samples were taken", api.lists)
		}
		for range 30 {
			time.Sleep(time.Minute)
			m.Sample()
		}
		api.err = errors.New("etcd is down")
		time.Sleep(time.Minute)
		sample := m.Sample()
		if history := sample.Subscriptions[0].History; sample.Err == nil || len(history) != 11 || history[10].Lag != 1 || history[10].Resolved >= 0 {
			t.Errorf("got %v and %v", sample.Err, history)
		}
	})
}

func TestCostlySamplesAreTakenLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		api := &fakeAPI{delay: 2 * time.Second}
		m := New(api)
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
			m.Sample()
		}
		if api.lists != 5 {
			t.Errorf("%d samples were taken", api.lists)
		}
	})
}

func TestOnlyThePageGathersTheLoadOnEachNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		api := &fakeAPI{}
		m := New(api)
		for range 3 {
			collector{m}.Collect(make(chan prometheus.Metric, 100))
			m.Sample()
		}
		if api.lists != 2 || api.nodeLoads != 1 {
			t.Errorf("%d samples were taken, %d of them with the nodes' load", api.lists, api.nodeLoads)
		}
	})
}

func TestHistoriesShareOneBudget(t *testing.T) {
	api := &fakeAPI{}
	for i := range maxPoints / 64 {
		api.add(fmt.Sprint(i), fairfeedv1.Subscription_RUNNING, 0)
	}
	var sampled []Subscription
	for range 70 {
		sampled = extendHistories(sampled, api.subscriptions, tso.Time(now))
	}
	if points := len(sampled[0].History); points != 64 {
		t.Errorf("a history has %d points", points)
	}
}

func TestUrgentSubscriptionsComeFirst(t *testing.T) {
	api := &fakeAPI{}
	api.add("b", fairfeedv1.Subscription_RUNNING, 2*time.Second)
	api.add("a", fairfeedv1.Subscription_PAUSED, time.Minute)
	api.add("scanning", fairfeedv1.Subscription_SCANNING, 0)
	api.add("late", fairfeedv1.Subscription_RUNNING, 6*time.Second)
	api.add("later", fairfeedv1.Subscription_RUNNING, 7*time.Second)
	api.add("failed", fairfeedv1.Subscription_FAILED, 0)
	expiring := api.add("expiring", fairfeedv1.Subscription_PAUSED, time.Minute)
	expiring.HoldExpireTime = timestamppb.New(tso.Time(expiring.NowTs).Add(4 * time.Hour))
	var names []string
	for _, s := range New(api).Sample().Subscriptions {
		names = append(names, s.GetSpec().GetName())
	}
	if got := strings.Join(names, " "); got != "failed later late expiring scanning a b" {
		t.Errorf("got %s", got)
	}
}

// scrape returns each of the product's series as `name value...` with its labels' values.
func scrape(t *testing.T, api API) map[string]float64 {
	t.Helper()
	registry := prometheus.NewRegistry()
	New(api).RegisterMetrics(registry)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	if problems, err := promlint.NewWithMetricFamilies(families).Lint(); err != nil || len(problems) > 0 {
		t.Fatal(problems, err)
	}
	series := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			name, ours := strings.CutPrefix(family.GetName(), "fairfeed_")
			for _, label := range metric.GetLabel() {
				name += " " + label.GetValue()
			}
			if ours {
				series[name] = metric.GetGauge().GetValue()
			}
		}
	}
	return series
}

func TestMetricsAreBoundedAndKeepTheWorst(t *testing.T) {
	api := &fakeAPI{}
	for i := range 4999 {
		api.add(fmt.Sprintf("s%04d", i), fairfeedv1.Subscription_RUNNING, time.Second)
	}
	api.add("z", fairfeedv1.Subscription_RUNNING, 9*time.Second).Shards = &fairfeedv1.ShardCounts{Retrying: 3}
	series := scrape(t, api)
	for name, want := range map[string]float64{
		"status_up": 1, "subscriptions running": 5000, "subscriptions_unlabelled": 4500,
		"watermark_lag_seconds z": 9, "watermark_timestamp_seconds z": 991, "shards retrying z": 3, "watermark_lag_seconds s0498": 1,
		"consumer_session z": 1_800_000_000_000_001,
	} {
		if series[name] != want {
			t.Errorf("%s is %v, want %v", name, series[name], want)
		}
	}
	for _, absent := range []string{"watermark_lag_seconds s0499", "resolved_lag_seconds z"} {
		if _, ok := series[absent]; ok {
			t.Errorf("%s is exported", absent)
		}
	}
}

func TestMetricsSayWhenTheStatusIsUnknown(t *testing.T) {
	series := scrape(t, &fakeAPI{err: errors.New("down")})
	if names := slices.Sorted(maps.Keys(series)); len(names) != 2 || names[1] != "status_up" || series["status_up"] != 0 {
		t.Errorf("got %v", series)
	}
}
