// Package imports learns from PD's etcd of the imports and restores that no transaction announces.
//
// Those signs have no timestamps, and vanish. So the pullers keep a record of each beside it, which any of them may write.
// A record's end is set a few seconds ahead, so a puller that has read the records lately knows every end up to the present.
// All streams therefore scan the same keys at the same timestamp, on whichever puller and however late they are read.
package imports

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	roundInterval = 500 * time.Millisecond
	// notice is how far ahead an end is set, and so how long tables' watermarks go on without PD's etcd.
	notice = 5 * time.Second
)

// Placement is the part of tikv.Store that a Watcher uses.
type Placement interface {
	ClusterID() uint64
	Now(ctx context.Context) (uint64, error)
	Safepoint(ctx context.Context) (uint64, error)
}

// Config connects a Watcher to the store.
type Config struct {
	// Etcd is PD's.
	Etcd      *clientv3.Client
	Placement Placement
	// FirstRow is backfill.Pool.FirstRow.
	FirstRow func(ctx context.Context, span keys.Range, ts uint64, keyOnly bool) (key, value []byte, _ error)
	History  History
	// Copy, if set, is where the puller keeps its copy of the records.
	Copy   *scratch.Kept
	Logger *slog.Logger
}

func (c *Config) now(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	return c.Placement.Now(ctx)
}

func (c *Config) labelPrefix() string {
	return fmt.Sprintf("/pd/%d/region_label/", c.Placement.ClusterID())
}

// Watcher is safe for concurrent use.
type Watcher struct {
	config Config
	view   atomic.Pointer[view]
	// witnesses is by id. Its maps never change.
	witnesses atomic.Pointer[map[int64]witness]
	trouble   atomic.Pointer[error]
	// hurry asks for a round at once.
	hurry wait.Signal
	// known has the last version that this puller has seen of each record, by name. It belongs to Run.
	known map[string]*Record
}

// view has every record that ends at or below knownTo, and most that have begun.
type view struct {
	records  []*Record
	knownTo  uint64
	replaced chan struct{}
}

// New returns a watcher that knows nothing until it runs.
func New(config Config) *Watcher {
	w := &Watcher{config: config, hurry: wait.NewSignal(), known: make(map[string]*Record)}
	w.witnesses.Store(&map[int64]witness{})
	w.setTrouble(nil)
	w.view.Store(&view{replaced: make(chan struct{})})
	return w
}

// Run keeps the records until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var copying sync.WaitGroup
	defer copying.Wait()
	if w.config.Copy != nil {
		w.loadCopy()
		copying.Go(func() { w.keepCopy(ctx) })
	}
	for more := true; more; more = wait.Sleep(ctx, roundInterval) {
		if err := runSession(ctx, w); ctx.Err() == nil {
			w.setTrouble(err)
			w.config.Logger.Warn("cannot follow the imports in PD's etcd", "error", err)
		}
	}
}

func (w *Watcher) publish(records []*Record, knownTo uint64) {
	close(w.view.Swap(&view{records, knownTo, make(chan struct{})}).replaced)
}

func (w *Watcher) setTrouble(err error) { w.trouble.Store(&err) }

// Trouble returns what holds up an import's record, or keeps the records from being known at now, if anything.
func (w *Watcher) Trouble(now uint64) error {
	if err := *w.trouble.Load(); !w.Knows(now) || errors.Is(err, errUnsurveyed) {
		return err
	}
	return nil
}

// Latest returns the records as they were last read.
func (w *Watcher) Latest() []*Record { return w.view.Load().records }

// Knows reports whether Await would return at once.
func (w *Watcher) Knows(ts uint64) bool { return w.view.Load().knownTo >= ts }

// QuietTo returns how far, up to ts, no record can end above from.
func (w *Watcher) QuietTo(from, ts uint64) uint64 {
	v := w.view.Load()
	for _, r := range v.records {
		if r.Until > from {
			ts = min(ts, r.Until-1)
		}
	}
	return min(ts, v.knownTo)
}

// AwaitBegun returns once every import that began before ts has its record.
func (w *Watcher) AwaitBegun(ctx context.Context, ts uint64) error {
	if ts = tso.Add(ts, notice); !w.Knows(ts) {
		w.hurry.Raise()
	}
	_, err := w.Await(ctx, ts)
	return err
}

// Await returns the records once no other can end at or below ts.
func (w *Watcher) Await(ctx context.Context, ts uint64) ([]*Record, error) {
	for {
		v := w.view.Load()
		if v.knownTo >= ts {
			return v.records, nil
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
