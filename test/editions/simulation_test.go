package editions

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

var seeds = flag.Int("seeds", 16, "how many histories to try")

const (
	name     = "orders"
	maxParts = 3
	steps    = 600
)

func TestCopiesStayExact(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.report(t, play(w.run))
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
			w.report(t, play(w.run))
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
			w.report(t, play(w.run))
		})
	}
}

// world is one history: a store, a subscription, its operator and its consumers.
type world struct {
	*history

	machine
	pd *etcdServer

	// The model.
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
	// backup is the volume of the catalog's etcd as of backupEpoch.
	backup      volume
	backupEpoch uint64
	// restoresEtcd says that the operator recovers with exportedVolume, which is as of the export.
	restoresEtcd   bool
	exportedVolume volume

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
	scratch := t.TempDir()
	w := &world{history: newHistory(t.Context(), seed), pd: newEtcd("PD's etcd", scratch), isSink: seed%3 == 2}
	w.machine = machine{name: "puller", cluster: newEtcd("etcd", scratch), dataDir: new(disk)}
	w.startPuller()
	t.Cleanup(func() {
		w.kill()
		w.running.Wait()
		w.cluster.close()
		w.pd.close()
	})
	for part := range uint32(maxParts) {
		w.consumers = append(w.consumers, &consumer{part: part, resumesItself: w.oneIn(2), transactional: w.oneIn(2), slow: w.oneIn(3)})
	}
	return w
}

func (w *world) startPuller() {
	w.puller = must(startPuller(w.history, &w.machine, w.pd, 1))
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

func (w *world) subscription() *catalog.Subscription { return w.catalog.Cached(name) }

func (w *world) isCurrent(s *stream) bool {
	sub, reader := w.subscription(), s.plan.Reader
	return reader.SubscriptionId == sub.ID && reader.Generation == sub.Generation && reader.Edition == sub.Edition
}
