package start

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const now = 1 << 50

var left, right, all = keys.Range{Start: "a", End: "m"}, keys.Range{Start: "m", End: "z"}, keys.Range{Start: "a", End: "z"}

func ago(seconds int) uint64 { return tso.Add(now, -time.Duration(seconds)*time.Second) }

// world is a feed that only notes where it starts, and a catalog of one slice's readers.
type world struct {
	*Starter
	subs  []*catalog.Subscription
	acked []uint64
	hot   keys.Set

	mu     sync.Mutex
	starts keys.Timeline
}

func newWorld() *world {
	w := new(world)
	w.Starter = New(feedOf{w}, w, func() *pullerv1.Layout {
		return &pullerv1.Layout{Slices: []*fairfeedv1.Slice{{Range: keys.Everything.Proto()}}}
	})
	return w
}

// subscribe returns the leg of a consumer that has acknowledged so many seconds ago.
func (w *world) subscribe(r keys.Range, seconds int) *pullerv1.Leg {
	id := uint64(len(w.subs))
	w.subs = append(w.subs, &catalog.Subscription{ID: id, Ranges: keys.Set{r}, Parts: []catalog.Part{{Ranges: keys.Set{r}}}})
	w.acked = append(w.acked, ago(seconds))
	return &pullerv1.Leg{Reader: &pullerv1.Reader{SubscriptionId: id, Session: 1}, Span: r.Proto(), ProgressTs: ago(seconds), Established: true}
}

func (w *world) All() []*catalog.Subscription { return w.subs }

func (w *world) FirstCohortEnd() time.Time { return time.Time{} }

func (w *world) Progress(sub *catalog.Subscription) catalog.Progress {
	progress := make(catalog.Progress, 1)
	progress[0].TS = w.acked[sub.ID]
	return progress
}

type feedOf struct{ *world }

func (f feedOf) Hot() keys.Set { return f.hot }

func (feedOf) Now() uint64 { return now }

func (f feedOf) Unfollowed(set keys.Set) keys.Set {
	f.mu.Lock()
	defer f.mu.Unlock()
	return set.Subtract(f.starts.Reached(1))
}

func (f feedOf) Follow(set keys.Set, ts uint64) {
	for _, r := range f.Unfollowed(set) {
		f.mu.Lock()
		f.starts.Raise(r, ts)
		f.mu.Unlock()
	}
}

func (w *world) wantStarts(t *testing.T, want ...keys.Step) {
	t.Helper()
	if !slices.Equal(w.starts, want) {
		t.Errorf("the keys start at %v, want %v", w.starts, want)
	}
}

func TestOnlyStragglersAreLeftOut(t *testing.T) {
	for name, c := range map[string]struct {
		behind []int
		want   int
	}{
		"no reader":              {nil, 1},
		"one reader":             {[]int{40}, 40},
		"one that is long gone":  {[]int{3600}, 1},
		"readers close together": {[]int{1, 2, 9}, 9},
		"one of two has stalled": {[]int{1, 90}, 1},
		"one of many has":        {[]int{1, 1, 2, 2, 3, 90}, 3},
		"most have":              {[]int{1, 30, 45, 50, 54, 120}, 1},
		"all have":               {[]int{45, 48, 50, 54, 120}, 54},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld()
				for _, seconds := range c.behind {
					w.subscribe(all, seconds)
				}
				w.Follow(t.Context(), keys.Set{all})
				w.wantStarts(t, keys.Step{Range: all, TS: ago(c.want)})
			})
		})
	}
}

func TestKeysStartAfterWhatAnotherPullerHas(t *testing.T) {
	for loggedTo, want := range map[int]int{1: 4, 25: 25} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld()
			w.Logged = func(context.Context, keys.Timeline) keys.Timeline {
				return keys.Timeline{{Range: left, TS: ago(loggedTo)}}
			}
			w.subscribe(all, 60)
			w.Follow(t.Context(), keys.Set{all})
			w.wantStarts(t, keys.Step{Range: left, TS: ago(want)}, keys.Step{Range: right, TS: ago(60)})
		})
	}
}

func TestOnlyTheKeysOfFreshReadersLeaveOutThoseBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		w.subscribe(right, 2)
		for _, seconds := range []int{30, 45, 50, 54, 120} {
			w.subscribe(all, seconds)
		}
		w.Follow(t.Context(), keys.Set{all})
		w.wantStarts(t, keys.Step{Range: left, TS: ago(54)}, keys.Step{Range: right, TS: ago(2)})
	})
}

func TestAClustersFirstSubscriptionsShareTheCatchUpHoweverSlowlyTheyWereMade(t *testing.T) {
	for seconds, want := range map[int]int{40: 40, 3600: 1} {
		w := newWorld()
		w.subscribe(left, seconds)
		w.subs[0].StartTS = ago(seconds)
		for range 5 {
			w.subscribe(all, 1)
		}
		w.Follow(t.Context(), keys.Set{left})
		w.wantStarts(t, keys.Step{Range: left, TS: ago(want)})
	}
}

// Of two subscriptions that are created together, the one with the earlier start may reach the catalog last.
func TestKeysStartEarlyEnoughForASubscriptionThatIsBeingCreated(t *testing.T) {
	w := newWorld()
	w.subscribe(all, 0)
	w.Follow(t.Context(), keys.Set{all})
	w.wantStarts(t, keys.Step{Range: all, TS: ago(1)})
}

func TestAHotShardStartsNoEarlierThanItsOwnReaders(t *testing.T) {
	w := newWorld()
	w.subscribe(all, 0)
	w.subscribe(all, 3)
	w.subs[1].Tables, w.hot = []string{"shop.cold"}, keys.Set{right}
	w.Tables = func(*catalog.Subscription) keys.Set { return keys.Set{{Start: "a", End: "b"}} }
	w.Follow(t.Context(), keys.Set{all})
	w.wantStarts(t, keys.Step{Range: keys.Range{Start: "a", End: "b"}, TS: ago(3)}, keys.Step{Range: keys.Range{Start: "b", End: "m"}, TS: ago(1)}, keys.Step{Range: right, TS: now})
}

func TestEachKeyStartsWhereItsOwnReadersAre(t *testing.T) {
	w := newWorld()
	w.subscribe(all, 1)
	w.subscribe(right, 3)
	w.Follow(t.Context(), keys.Set{all})
	w.wantStarts(t, keys.Step{Range: left, TS: ago(1)}, keys.Step{Range: right, TS: ago(3)})
}

func TestKeysStartEarlyEnoughForAStreamThatIsOpenedAgain(t *testing.T) {
	w := newWorld()
	leg := w.subscribe(all, 3)
	leg.ProgressTs = ago(2)
	w.FollowFor(t.Context(), leg, keys.Set{all})
	w.wantStarts(t, keys.Step{Range: all, TS: ago(3)})
}

// A dead node has held both streams' acknowledgements back, though only their left keys are behind.
func TestStreamsThatArriveTogetherSpareTheFeedWhatTheyHave(t *testing.T) {
	for _, behind := range []int{15, 3600} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld()
			legs := []*pullerv1.Leg{w.subscribe(all, behind), w.subscribe(all, behind)}
			var opening sync.WaitGroup
			for i, leg := range legs {
				leg.Ahead = keys.Timeline{{Range: right, TS: ago(2 - i)}}.Proto()
				opening.Go(func() {
					time.Sleep(time.Duration(i) * gatherFor / 2)
					w.FollowFor(t.Context(), leg, keys.Set{all})
				})
			}
			opening.Wait()
			w.wantStarts(t, keys.Step{Range: left, TS: ago(max(1, behind%3600))}, keys.Step{Range: right, TS: ago(2)})
		})
	}
}

func TestAStreamThatDoesNotComeIsServedFromItsAcknowledgement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		w.subscribe(right, 15)
		leg := w.subscribe(all, 15)
		leg.Ahead = keys.Timeline{{Range: all, TS: ago(2)}}.Proto()
		w.FollowFor(t.Context(), leg, keys.Set{all})
		w.wantStarts(t, keys.Step{Range: left, TS: ago(2)}, keys.Step{Range: right, TS: ago(15)})
	})
}

func TestANewcomerStartsNoFeedInThePast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		late, prompt := w.subscribe(left, 20), w.subscribe(right, 2)
		for i, leg := range []*pullerv1.Leg{late, prompt} {
			leg.Established, w.subs[i].StartTS, w.subs[i].CreateTime = false, leg.ProgressTs, time.Now()
		}
		w.FollowFor(t.Context(), late, keys.Set{all})
		w.wantStarts(t, keys.Step{Range: left, TS: ago(1)}, keys.Step{Range: right, TS: ago(2)})
	})
}

func TestWhoIsEstablished(t *testing.T) {
	for name, c := range map[string]struct {
		createdAfter time.Duration
		at           position.Position
		want         bool
	}{
		"one of the first":             {createdAfter: -4 * time.Second, at: position.Position{TS: ago(100)}, want: true},
		"a later one":                  {createdAfter: time.Minute, at: position.Position{TS: ago(100)}},
		"one that has had a watermark": {createdAfter: time.Minute, at: position.Position{TS: ago(90)}},
		"one that has had most":        {createdAfter: time.Minute, at: position.Position{TS: ago(20)}, want: true},
		"one that is still scanning":   {createdAfter: time.Minute, at: position.Position{TS: ago(1), Unscanned: keys.Set{left}}},
	} {
		w := newWorld()
		sub := &catalog.Subscription{StartTS: ago(100), CreateTime: w.FirstCohortEnd().Add(c.createdAfter)}
		if w.Established(sub, c.at) != c.want {
			t.Errorf("%s: it is established: %t", name, !c.want)
		}
	}
}
