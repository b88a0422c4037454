package simulation

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/deliver/leg"
	"github.com/fairfeed/fairfeed/internal/deliver/refill"
	"github.com/fairfeed/fairfeed/internal/deliver/start"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// everything is the one subscription.
var everything = &catalog.Subscription{Ranges: keys.Set{keys.Everything}, Parts: []catalog.Part{{Ranges: keys.Set{keys.Everything}}}}

// acknowledged is a catalog that holds that subscription, and its position.
type acknowledged struct {
	leg.Catalog
	ts atomic.Uint64
}

func (*acknowledged) All() []*catalog.Subscription { return []*catalog.Subscription{everything} }

func (*acknowledged) Identify(context.Context, *pullerv1.Reader) (*catalog.Subscription, error) {
	return everything, nil
}

func (a *acknowledged) Progress(*catalog.Subscription) catalog.Progress {
	progress := make(catalog.Progress, 1)
	progress[0].TS = a.ts.Load()
	return progress
}

// puller is the real data path of one puller.
type puller struct {
	feed *feed.Feed
	legs *leg.Service
	log  *changelog.Log
	dir  string
	// life ends with stop, which waits for its goroutines.
	life context.Context
	stop func()
}

// startPuller gives the feed little memory for one seed in four, and the log a short one for one in five.
func startPuller(t *testing.T, seed uint64, store *store, subscriptions *acknowledged) *puller {
	return startPullerAmong(t, seed, store, subscriptions, plenty, leg.Config{})
}

// startPullerAmong takes its name, its peers and its health from among.
func startPullerAmong(t *testing.T, seed uint64, store *store, subscriptions *acknowledged, logBytes int64, among leg.Config) *puller {
	dir := t.TempDir()
	quiet, disk := slog.New(slog.DiscardHandler), scratch.Open(dir, plenty)
	broker := slots.New(slots.Config{Self: "self", Cap: 3, Logger: quiet})
	broker.SetMembers([]string{"self"})
	log := changelog.New(changelog.Config{Disk: disk, MemoryBytes: logBytes, Logger: quiet})
	now, _ := store.Now(t.Context())
	config := feed.Config{Store: store, Slots: broker, Log: log, MemoryBytes: plenty, Now: now, Logger: quiet}
	if seed%4 == 3 {
		config.MemoryBytes = 2000
	}
	config.Lost = func(_ context.Context, lost tikv.Route, _ uint64) error {
		t.Errorf("%v was taken for lost", lost)
		return nil
	}
	p := &puller{feed: feed.New(config), log: log, dir: dir}
	pool := &backfill.Pool{Store: store, Gate: headroom.NewGate(plenty, plenty), Slots: broker, Disk: disk}
	refills := refill.NewShelf(refill.Config{Backfill: pool, Log: log, Disk: disk})
	layout := func() *pullerv1.Layout {
		return &pullerv1.Layout{Slices: []*fairfeedv1.Slice{{Range: keys.Everything.Proto()}}}
	}
	p.legs = leg.NewService(leg.Config{
		Catalog: subscriptions, Feed: p.feed, Log: log, Sends: headroom.NewGate(plenty, plenty), Backfill: pool, Refills: refills,
		Logger: quiet, Sockets: new(headroom.Sockets), Starts: start.New(p.feed, subscriptions, layout), Offers: func(keys.Range) error { return nil }, Layout: layout,
		CheckListed: func() error { return nil }, Self: among.Self, Peers: among.Peers, Dial: among.Dial, Health: among.Health, Draining: among.Draining,
	})

	ctx, cancel := context.WithCancel(t.Context())
	var parts sync.WaitGroup
	p.life, p.stop = ctx, func() { cancel(); parts.Wait() }
	parts.Go(func() { _ = broker.Run(ctx) })
	for _, run := range []func(context.Context){log.Run, refills.Run, p.feed.Run} {
		parts.Go(func() { run(ctx) })
	}
	parts.Go(func() {
		for seed%5 == 4 && wait.Sleep(ctx, time.Second) {
			log.Keep(tso.Add(p.feed.Now(), -time.Second))
		}
	})
	return p
}

func (*acknowledged) FirstCohortEnd() time.Time { return time.Time{} }
