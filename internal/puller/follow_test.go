package puller

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestResumePointLeavesOutOnlyStragglers(t *testing.T) {
	const now = 1 << 50
	ago := func(seconds int) uint64 { return tso.Add(now, -time.Duration(seconds)*time.Second) }
	for name, c := range map[string]struct {
		behind []int
		want   int
	}{
		"no reader":              {nil, 0},
		"one reader":             {[]int{40}, 40},
		"readers close together": {[]int{1, 2, 9}, 9},
		"one of two has stalled": {[]int{1, 90}, 1},
		"one of many has":        {[]int{1, 1, 2, 2, 3, 90}, 3},
		"most have":              {[]int{1, 30, 45, 50, 55, 120}, 55},
	} {
		var positions []uint64
		for _, seconds := range slices.Backward(c.behind) {
			positions = append(positions, ago(seconds))
		}
		if got := resumePoint(positions, now); got != ago(c.want) {
			t.Errorf("%s: resumes %s ago, want %d s", name, tso.Sub(now, got), c.want)
		}
	}
}

func TestOldPositionsStartNoFeedAndRecentChangesAreKeptForAll(t *testing.T) {
	store := catalogtest.NewStore()
	c := catalogtest.Must(catalog.Open(t.Context(), catalog.Config{Etcd: catalogtest.Etcd(t), Store: store, Logger: slog.New(slog.DiscardHandler)}))
	everything := keys.Set{keys.Everything}
	spec := catalog.Spec{Options: &fairfeedv1.SubscriptionSpec{Name: "orders", Start: fairfeedv1.SubscriptionSpec_NOW, Parts: 1}, Ranges: everything}
	sub := catalogtest.Must(c.Create(t.Context(), spec, admission.Census{}))
	view := &cluster.View{Layout: &pullerv1.Layout{Slices: []*fairfeedv1.Slice{{Range: keys.Everything.Proto()}}}}
	for idle, want := range map[time.Duration]time.Duration{0: 0, time.Minute: time.Minute, time.Hour: 0} {
		now := tso.Add(sub.StartTS, idle)
		p := &Puller{catalog: c, feed: feed.New(feed.Config{Now: now}), log: changelog.New(changelog.Config{})}
		if points := p.resumePoints(view, everything, c.All()); tso.Sub(now, points[0].TS) != want {
			t.Errorf("for a consumer %v behind, the feed starts %v ago", idle, tso.Sub(now, points[0].TS))
		}
		// A peek acknowledges nothing, and may change legs too.
		if kept := tso.Sub(now, p.oldestUseful(c.All())); kept < max(idle, time.Second) {
			t.Errorf("for a consumer %v behind, the log keeps %v", idle, kept)
		}
	}
}
