package merge

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	layoutSpacing = 200 * time.Millisecond
	// A fetch gets layoutTimeout, or longer after a slow one.
	layoutTimeout, maxLayoutTimeout = time.Second, 10 * time.Second
)

// layoutWatcher fetches the layout when a piece has reason to think that it changed.
type layoutWatcher struct {
	ctx     context.Context
	cluster Cluster
	current atomic.Pointer[pullerv1.Layout]
	changed chan *pullerv1.Layout
	// busy is set during a fetch, and for layoutSpacing after it.
	busy     atomic.Bool
	fetching sync.WaitGroup
	patience wait.Patience
}

func newLayoutWatcher(ctx context.Context, cluster Cluster, first *pullerv1.Layout) *layoutWatcher {
	w := &layoutWatcher{ctx: ctx, cluster: cluster, changed: make(chan *pullerv1.Layout)}
	w.current.Store(first)
	w.patience.Least, w.patience.Most = layoutTimeout, maxLayoutTimeout
	return w
}

// refresh does nothing while the watcher is busy: a piece that still has reason asks again.
func (w *layoutWatcher) refresh() {
	if w.busy.Swap(true) {
		return
	}
	w.fetching.Go(func() {
		defer w.busy.Store(false)
		w.fetch()
		wait.Sleep(w.ctx, layoutSpacing)
	})
}

func (w *layoutWatcher) fetch() {
	limited, cancel := context.WithTimeout(w.ctx, w.patience.Limit())
	defer cancel()
	began, version := time.Now(), w.current.Load().Version
	layout, err := w.cluster.Layout(limited, version)
	w.patience.Took(time.Since(began))
	if err != nil || layout.Version <= version {
		return
	}
	w.current.Store(layout)
	select {
	case w.changed <- layout:
	case <-w.ctx.Done():
	}
}

func (w *layoutWatcher) heardOf(version uint64) {
	if version > w.current.Load().Version {
		w.refresh()
	}
}
