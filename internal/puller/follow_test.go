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
	"github.com/fairfeed/fairfeed/internal/deliver/start"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestTheLogKeepsWhatIsUnacknowledgedAndWhatIsRecent(t *testing.T) {
	store := catalogtest.NewStore()
	c := catalogtest.Must(catalog.Open(t.Context(), catalog.Config{Etcd: catalogtest.Etcd(t), Store: store, Logger: slog.New(slog.DiscardHandler)}))
	everything := keys.Set{keys.Everything}
	spec := catalog.Spec{Options: &fairfeedv1.SubscriptionSpec{Name: "orders", Start: fairfeedv1.SubscriptionSpec_NOW, Parts: 1}, Ranges: everything}
	sub := catalogtest.Must(c.Create(t.Context(), spec, admission.Census{}))
	for _, idle := range []time.Duration{0, time.Minute, time.Hour} {
		now := tso.Add(sub.StartTS, idle)
		p := &Puller{catalog: c, feed: feed.New(feed.Config{Now: now}), log: changelog.New(changelog.Config{})}
		// A peek acknowledges nothing, and may change legs too.
		if kept := tso.Sub(now, p.oldestUseful()); kept < max(idle, time.Second) {
			t.Errorf("for a consumer %v behind, the log keeps %v", idle, kept)
		}
	}
}

func TestKeysThatAreOthersWorkDoNotLinger(t *testing.T) {
	const now = 1 << 40
	copied, given, taken := keys.Set{{Start: "a", End: "b"}}, keys.Set{{Start: "c", End: "d"}}, keys.Set{{Start: "e", End: "f"}}
	view := &cluster.View{Layout: &pullerv1.Layout{Slices: []*fairfeedv1.Slice{{Range: taken[0].Proto(), Pullers: []string{"self"}}}}}
	p := &Puller{config: Config{Advertise: "self"}, feed: feed.New(feed.Config{Now: now, Log: changelog.New(changelog.Config{})})}
	p.starts = start.New(p.feed, nil, nil)
	p.subscribed.Store(&taken)
	all := copied.Union(given).Union(taken)
	p.feed.Follow(all, now)
	d := duties{Puller: p, view: view, first: taken, second: copied.Union(taken), given: given, givenTS: now}

	d.follow(t.Context(), nil, view)
	if d.dropGiven(taken); !slices.Equal(p.feed.Unfollowed(all), copied) {
		t.Errorf("it has let go of %v, and was to of the second copy alone", p.feed.Unfollowed(all))
	}
	d.givenTS--
	if d.dropGiven(taken); !slices.Equal(p.feed.Unfollowed(all), copied.Union(given)) {
		t.Errorf("with its log past the hand-over, it has let go of %v", p.feed.Unfollowed(all))
	}
}
