package merge

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/keys"
)

const (
	layoutSpacing = 200 * time.Millisecond
	layoutTimeout = time.Second
	// minScanWindow keeps a late piece's pages from all being overdue at once.
	minScanWindow = 10 * time.Second
)

// recut makes one piece per slice. A piece whose keys are unchanged carries on;
// the others stop, and their successors take over their progress.
func (m *merger) recut(ctx context.Context, layout *pullerv1.Layout) {
	if m.pieces == nil {
		m.pieces = []*piece{{span: keys.Everything, progress: progress{ts: m.at.TS, unscanned: m.at.Unscanned}}}
	}
	var pieces, retired []*piece
	for _, slice := range layout.Slices {
		ranges := m.ranges.Clip(keys.FromProto(slice.Range))
		if len(ranges) == 0 {
			continue
		}
		parents := slices.DeleteFunc(slices.Clone(m.pieces), func(p *piece) bool { return !ranges.Overlaps(p.span) })
		p := parents[0]
		if p.span != ranges.Span() || p.merger == nil {
			retired = append(retired, parents...)
			p = m.succeed(ranges, parents)
		}
		p.pullers.Store(&slice.Pullers)
		pieces = append(pieces, p)
	}
	for _, p := range retired {
		p.delivered.release()
	}
	m.pieces = pieces
	m.startPieces(ctx)
}

func (m *merger) succeed(ranges keys.Set, parents []*piece) *piece {
	p := &piece{merger: m, ranges: ranges, span: ranges.Span(), progress: progress{ts: math.MaxUint64}, delivered: delivered{memory: m.Memory}}
	for _, parent := range parents {
		parent.stop()
		p.progress.absorb(&parent.progress, parent.span.Intersect(p.span))
		p.delivered.absorb(&parent.delivered)
		p.puller = parent.puller
	}
	m.inheritedTS = max(m.inheritedTS, p.delivered.earlier.MaxTS())
	if len(parents) > 1 {
		p.delivered.lostTS = max(p.delivered.lostTS, m.voidTS)
	}
	p.progress.ahead.Forget(p.progress.ts)
	p.merged.ts, p.merged.scanning = p.progress.ts, len(p.progress.unscanned) > 0
	// A parent may have sent its last page and been stopped before saying so.
	m.scanned = append(m.scanned, ranges.Subtract(p.progress.unscanned)...)
	return p
}

// startPieces starts every piece, so that the whole scan is queued at once.
func (m *merger) startPieces(ctx context.Context) {
	for _, p := range m.pieces {
		if p.cancel == nil {
			p.scanLanes, p.scanDeadline = len(m.pieces), m.scanDeadline
			p.start(ctx)
		}
	}
}

// layoutWatcher fetches the layout when a piece has reason to think that it changed.
type layoutWatcher struct {
	current atomic.Pointer[pullerv1.Layout]
	doubt   chan struct{}
	changed chan *pullerv1.Layout
}

// start returns a function that waits for the watcher to end with ctx.
func (w *layoutWatcher) start(ctx context.Context, cluster Cluster, first *pullerv1.Layout) (wait func()) {
	w.current.Store(first)
	w.doubt, w.changed = make(chan struct{}, 1), make(chan *pullerv1.Layout)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case <-ctx.Done():
				return
			case <-w.doubt:
			}
			w.fetch(ctx, cluster)
			sleep(ctx, layoutSpacing)
		}
	}()
	return func() { <-done }
}

func (w *layoutWatcher) fetch(ctx context.Context, cluster Cluster) {
	limited, cancel := context.WithTimeout(ctx, layoutTimeout)
	defer cancel()
	layout, err := cluster.Layout(limited)
	if err != nil || layout.Version <= w.current.Load().Version {
		return
	}
	w.current.Store(layout)
	select {
	case w.changed <- layout:
	case <-ctx.Done():
	}
}

func (w *layoutWatcher) refresh() {
	select {
	case w.doubt <- struct{}{}:
	default:
	}
}

func (w *layoutWatcher) heardOf(version uint64) {
	if version > w.current.Load().Version {
		w.refresh()
	}
}

// sleep reports false once ctx has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
