package splits

import (
	"fmt"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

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
}

func TestALargeRecordIsWholeAndItsNewsIsASmallWrite(t *testing.T) {
	etcd, subscribed, f := catalogtest.Etcd(t), set("a", "z"), new(feed)
	record := Record{Etcd: etcd, Feed: f, Subscribed: func() *keys.Set { return &subscribed }}
	sync := func(rebuilt, want keys.Set) (written int) {
		t.Helper()
		written, restarted := catalogtest.Must(record.Sync(t.Context(), rebuilt)), new(feed)
		rewritten := catalogtest.Must((&Record{Etcd: etcd, Feed: restarted, Subscribed: record.Subscribed}).Sync(t.Context(), nil))
		if !slices.Equal(restarted.known, want) || rewritten > 0 {
			t.Fatalf("a new puller is told of %d ranges, and writes %d bytes; want %d ranges", len(restarted.known), rewritten, len(want))
		}
		return written
	}
	var all keys.Set
	for i := range 3000 {
		all = append(all, keys.Prefix(fmt.Appendf(nil, "a%05d/", i)))
	}
	f.news = all[1000:2000]
	sync(nil, all[1000:2000])
	f.news = all
	sync(nil, all)
	if written := sync(all[1500:1501], all.Subtract(all[1500:1501])); written == 0 || written > pageBytes+len(prefix) {
		t.Errorf("it wrote %d bytes for one range", written)
	}
	subscribed = nil
	sync(nil, nil)
	if left := catalogtest.Must(etcd.Get(t.Context(), prefix, clientv3.WithPrefix())).Count; left > 1 {
		t.Errorf("%d empty pages are left", left)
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
