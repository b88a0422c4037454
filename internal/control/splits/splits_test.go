package splits

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

type feed struct{ news, known, unfollowed keys.Set }

func (f *feed) Unfollowed(set keys.Set) keys.Set { return set.Intersect(f.unfollowed) }

func (f *feed) SetSplit(known keys.Set) { f.known = known }

func (f *feed) TakeSplit() (news keys.Set) {
	news, f.news = f.news, nil
	return news
}

func set(start, end string) keys.Set { return keys.Set{{Start: start, End: end}} }

func TestPullersShareWhatIsSplitOfTheSubscribedKeys(t *testing.T) {
	etcd, subscribed := catalogtest.Etcd(t), set("a", "x")
	first, second := new(feed), new(feed)
	sync := func(f *feed, rebuilt, want keys.Set) {
		t.Helper()
		record := Record{Etcd: etcd, Feed: f, Subscribed: func() *keys.Set { return &subscribed }}
		if _, err := record.Sync(t.Context(), rebuilt); err != nil || !slices.Equal(f.known, want) {
			t.Fatalf("the feed is told %v, with error %v; want %v", f.known, err, want)
		}
	}
	first.news, second.news = set("a", "m"), set("m", "z")
	sync(first, nil, set("a", "m"))
	sync(second, nil, set("a", "x"))
	sync(second, set("a", "c"), set("c", "x"))
	subscribed = set("a", "p")
	sync(first, nil, set("c", "p"))

	for i := range 10_000 {
		first.news = append(first.news, keys.Prefix(fmt.Appendf(nil, "a%05d/", i)))
	}
	record := Record{Etcd: etcd, Feed: first, Subscribed: func() *keys.Set { return &subscribed }}
	if written, err := record.Sync(t.Context(), nil); err != nil || written == 0 || written > maxBytes+len(key) {
		t.Fatalf("it wrote %d bytes, with error %v", written, err)
	}
}

func TestKeysThatAreSubscribedAgainAreRememberedIfTheyWereFollowedThroughout(t *testing.T) {
	f, subscribed := &feed{news: set("a", "z")}, keys.Set(nil)
	record := Record{Etcd: catalogtest.Etcd(t), Feed: f, Subscribed: func() *keys.Set { return &subscribed }}
	for _, step := range []struct{ subscribed, unfollowed, want keys.Set }{
		{set("a", "z"), nil, set("a", "z")},
		{nil, set("m", "z"), nil},
		{set("a", "z"), nil, set("a", "m")},
	} {
		subscribed, f.unfollowed = step.subscribed, step.unfollowed
		if _, err := record.Sync(t.Context(), nil); err != nil || !slices.Equal(f.known, step.want) {
			t.Fatalf("the feed is told %v, with error %v; want %v", f.known, err, step.want)
		}
	}
}
