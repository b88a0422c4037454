package merge

import (
	"context"
	"sync/atomic"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	layoutSpacing = 200 * time.Millisecond
	layoutTimeout = time.Second
)

// layoutWatcher fetches the layout when a piece has reason to think that it changed.
type layoutWatcher struct {
	current atomic.Pointer[pullerv1.Layout]
	wanted  wait.Signal
	changed chan *pullerv1.Layout
}

// start returns a function that waits for the watcher to end with ctx.
func (w *layoutWatcher) start(ctx context.Context, cluster Cluster, first *pullerv1.Layout) (join func()) {
	w.current.Store(first)
	w.wanted, w.changed = wait.NewSignal(), make(chan *pullerv1.Layout)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for w.wanted.Wait(ctx) {
			w.fetch(ctx, cluster)
			wait.Sleep(ctx, layoutSpacing)
		}
	}()
	return func() { <-done }
}

func (w *layoutWatcher) fetch(ctx context.Context, cluster Cluster) {
	limited, cancel := context.WithTimeout(ctx, layoutTimeout)
	defer cancel()
	version := w.current.Load().Version
	layout, err := cluster.Layout(limited, version)
	if err != nil || layout.Version <= version {
		return
	}
	w.current.Store(layout)
	select {
	case w.changed <- layout:
	case <-ctx.Done():
	}
}

func (w *layoutWatcher) refresh() { w.wanted.Raise() }

func (w *layoutWatcher) heardOf(version uint64) {
	if version > w.current.Load().Version {
		w.refresh()
	}
}
