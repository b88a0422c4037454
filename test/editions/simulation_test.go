package editions

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/deliver/leg"
	"github.com/fairfeed/fairfeed/internal/deliver/start"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

var seeds = flag.Int("seeds", 192, "how many histories to try")

const (
	name     = "orders"
	maxParts = 3
	steps    = 600
)

func TestCopiesStayExact(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newWorld(t, seed).run()
		})
	}
}

// In these histories etcd is never lost. It goes back to the time of the last export, which nobody imports.
func TestCopiesStayExactWhenEtcdIsRestored(t *testing.T) {
	for seed := range uint64(*seeds / 4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.restoresEtcd = true
			w.run()
		})
	}
}

// In these histories positions are widened as if they were large, and acknowledgements come late.
func TestCopiesStayExactWhenPositionsAreWidened(t *testing.T) {
	for seed := range uint64(*seeds / 4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.widens, w.isSink = true, false
			w.run()
		})
	}
}

// world is one history: a store, a subscription, its operator and its consumers.
type world struct {
	t      *testing.T
	ctx    context.Context
	random *rand.Rand
	log    []string

	clock   *catalogtest.Store
	began   uint64
	etcd    *clientv3.Client
	catalog *catalog.Catalog
	opener  *leg.Service
	// stopPuller ends catalog.
	stopPuller func()

	// The model.
	store    store
	followed keys.Set
	promised struct{ own, shared promises }
	epoch    uint64
	// hadSnapshot says that the operator has asked for all the rows. No rescan from before remembered need be repeated.
	hadSnapshot bool
	remembered  uint64

	// What the operator has in hand.
	created       catalog.Spec
	exported      *fairfeedv1.Export
	exportIsStale bool
	// exportHadSnapshot is hadSnapshot as of the export.
	exportHadSnapshot bool
	// movedSinceExport says that the export names the sink's other destination.
	movedSinceExport bool
	// restoredSinceExport says that the export's positions may be ahead of a copy.
	restoredSinceExport bool
	etcdBackup          *etcdBackup
	// restoresEtcd says that the operator recovers with exportedRecords, the catalog as of the export.
	restoresEtcd    bool
	exportedRecords []*mvccpb.KeyValue

	consumers   []*consumer
	shared      rows
	destination destination
	// isSink says that the consumers are a sink's parts, which have no copies of their own. elsewhere is what its other destination holds.
	isSink    bool
	elsewhere place
	// widens says that the consumers are plain ones.
	widens bool
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, ctx: t.Context(), random: rand.New(rand.NewPCG(seed, 0)), clock: catalogtest.NewStore()}
	w.began, w.etcd, w.isSink = w.tick(), catalogtest.Etcd(t), seed%3 == 2
	w.startPuller()
	t.Cleanup(func() { w.stopPuller() })
	for part := range uint32(maxParts) {
		w.consumers = append(w.consumers, &consumer{part: part, resumesItself: w.oneIn(2), transactional: w.oneIn(2), slow: w.oneIn(3)})
	}
	for k := range key(keyCount) {
		w.write(k, false)
	}
	return w
}

func (w *world) startPuller() {
	w.catalog = must(catalog.Open(w.ctx, catalog.Config{Etcd: w.etcd, Store: w.clock, Logger: slog.New(slog.DiscardHandler)}))
	ctx, cancel := context.WithCancel(w.ctx)
	ended := make(chan error)
	go func(c *catalog.Catalog) { ended <- c.Run(ctx) }(w.catalog)
	w.stopPuller = sync.OnceFunc(func() {
		cancel()
		w.check(<-ended)
	})
	idle, layout := feed.New(feed.Config{}), func() *pullerv1.Layout { return nil }
	w.opener = leg.NewService(leg.Config{Catalog: w.catalog, Feed: idle, Starts: start.New(idle, w.catalog, layout), Layout: layout})
}

// run leaves out some kinds of operation in each history, so that the others meet more often.
func (w *world) run() {
	repertoire := slices.DeleteFunc(slices.Clone(operations), func(func(*world)) bool { return w.oneIn(2) })
	if w.isSink {
		repertoire = append(repertoire, (*world).export, (*world).importLastExport, (*world).moveSink, (*world).changeAddress)
	}
	if w.restoresEtcd {
		repertoire = append(repertoire, (*world).export, (*world).importLastExport)
	}
	if w.widens {
		repertoire = append(repertoire, slices.Repeat([]func(*world){(*world).rescanScattered}, 1+len(repertoire))...)
	}
	w.promise(everything, absent)
	w.create(false)
	for step := 1; step <= steps; step++ {
		if w.oneIn(2) {
			w.write(key(w.random.IntN(keyCount)), false)
		}
		switch c := w.consumers[w.random.IntN(maxParts)]; {
		case step%100 == 0:
			w.settle()
		case w.oneIn(12) && len(repertoire) > 0:
			repertoire[w.random.IntN(len(repertoire))](w)
			w.checkEpoch()
		case w.oneIn(10) && !c.slow && int(c.part) < len(w.subscription().Parts):
			w.catchUp(c)
		default:
			w.consumerStep(c)
		}
	}
}

// settle takes every part to the present, where the copies that they share must be right too.
func (w *world) settle() {
	now := w.tick()
	for _, c := range w.consumers[:len(w.subscription().Parts)] {
		w.catchUp(c)
	}
	w.compare("the shared copy", w.shared, &w.promised.shared, now, everyKey)
	w.checkDestination(now)
}

// checkWatermark compares a part's keys at a watermark, unless the stream has yet to hear of an operation.
func (w *world) checkWatermark(c *consumer) {
	if !w.isCurrent(c.stream) {
		return
	}
	territory := w.subscription().Parts[c.part].Territory
	mine := func(k key) bool { return territory.Contains([]byte(k.String())) }
	own := w.promised.own
	for k := range key(keyCount) {
		if !mine(k) {
			own[k] = absent
		}
	}
	if !w.isSink {
		w.compare(fmt.Sprintf("the copy of part %d", c.part), c.own, &own, c.stream.watermark, everyKey)
	}
	w.compare("the shared copy", w.shared, &w.promised.shared, c.stream.watermark, mine)
}

func everyKey(key) bool { return true }

func (w *world) compare(what string, got rows, promised *promises, watermark uint64, among func(key) bool) {
	for k := range key(keyCount) {
		want, isPromised := promised.expect(w.store, k, watermark)
		switch {
		case !isPromised || !among(k) || got[k] == want:
		case promised[k] == absent:
			w.fail("%s keeps %s, which it no longer follows", what, k)
		case got[k] == 0:
			w.fail("%s lacks %s", what, k)
		case w.store.latest(k, watermark).bulk:
			w.fail("%s has %s from before its rescan", what, k)
		default:
			w.fail("%s has a stale %s: %d and not %d", what, k, got[k], want)
		}
	}
}

func (w *world) subscription() *catalog.Subscription { return w.catalog.Cached(name) }

func (w *world) isCurrent(s *stream) bool {
	sub, reader := w.subscription(), s.plan.Reader
	return reader.SubscriptionId == sub.ID && reader.Generation == sub.Generation && reader.Edition == sub.Edition
}

func (w *world) tick() uint64 { return w.clock.Advance(time.Millisecond) }

func (w *world) write(k key, bulk bool) {
	one := write{ts: w.tick(), key: k, value: len(w.store) + 1, bulk: bulk}
	if w.oneIn(3) {
		one.value = 0
	}
	w.store = append(w.store, one)
	w.logf("%s = %d at %s; bulk: %t", k, one.value, w.time(one.ts), bulk)
}

func (w *world) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *world) someKeys() keys.Set {
	start := key(w.random.IntN(keyCount))
	return keys.Set{{Start: start.String(), End: (start + 1 + key(w.random.IntN(keyCount/2))).String()}}
}

// reach returns how far a consumer gets in one step: to one of the next few writes, or unless it is slow, to the present.
func (w *world) reach(c *consumer) uint64 {
	next := slices.IndexFunc(w.store, func(one write) bool { return one.ts > c.stream.at.TS })
	if later := next + w.random.IntN(3); next >= 0 && later < len(w.store) && (c.slow || w.oneIn(2)) {
		return w.store[later].ts
	}
	return w.tick()
}

func (w *world) time(ts uint64) time.Duration { return tso.Sub(ts, w.began) }

func (w *world) logf(format string, args ...any) { w.log = append(w.log, fmt.Sprintf(format, args...)) }

func (w *world) fail(format string, args ...any) {
	if testing.Verbose() {
		w.t.Log(strings.Join(w.log, "\n"))
	}
	w.t.Fatalf(format, args...)
}

func (w *world) check(err error) {
	if err != nil {
		w.fail("%v", err)
	}
}

func must[T any](value T, err error) T { return catalogtest.Must(value, err) }
