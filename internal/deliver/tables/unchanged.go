package tables

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// The feed resolves the definitions once a second, and rows would wait for that. So the puller that serves the legs of
// schemas reads ahead: TiDB's diffs say which definitions have been written, and the feed shows those as they commit.
// Each stream is told how far none of them concerns it. Only rows go by that, and no position or watermark does.

const (
	// A round reads the store once for all streams, and sends a message to each whose rows need one. So many of those make rounds rarer.
	roundInterval, intervalPerStream = 20 * time.Millisecond, 200 * time.Microsecond
	// maxAhead is above the lag of a sound feed. Past it a leg falls silent, and its heartbeats say what holds the feed.
	maxAhead = 2 * time.Second
)

var roundBackoff = wait.Backoff{First: 50 * time.Millisecond, Max: time.Second}

// Store is what the service reads ahead with.
type Store struct {
	// Now is tikv.Store.Now, and Get is tikv.Getter.Get.
	Now func(context.Context) (uint64, error)
	Get func(ctx context.Context, wanted []string, ts uint64) (values map[string][]byte, lockTS uint64, _ error)
}

// lookahead hands each round to the streams.
type lookahead struct {
	// streams counts all that are open, and busy those that want the next round.
	streams, busy atomic.Int64
	wanted        wait.Signal
	latest        atomic.Pointer[round]
}

// round says that its writes are all that there are above resolved, and up to completeTo.
type round struct {
	recentWrites
	completeTo uint64
	replaced   chan struct{}
}

func newLookahead() *lookahead {
	l := &lookahead{wanted: wait.NewSignal()}
	l.latest.Store(&round{replaced: make(chan struct{})})
	return l
}

// after returns the latest round once that is not seen, or nil if ctx ends first.
func (l *lookahead) after(ctx context.Context, seen *round) *round {
	if seen != nil {
		l.busy.Add(1)
		defer l.busy.Add(-1)
		select {
		case <-seen.replaced:
		case <-ctx.Done():
			return nil
		}
	}
	return l.latest.Load()
}

func (s *Service) readAhead(ctx context.Context) {
	v := &versions{get: s.config.Store.Get}
	for failures := 0; s.ahead.streams.Load() > 0 || s.ahead.wanted.Wait(ctx); {
		began := time.Now()
		rest := max(roundInterval, time.Duration(s.ahead.busy.Load())*intervalPerStream)
		if err := s.playRound(ctx, v); err == nil {
			failures = 0
		} else if failures++; failures > 1 { // The first has most often only shown that a route is stale.
			rest = max(rest, roundBackoff.Delay(failures-2))
		}
		if !wait.Sleep(ctx, rest-time.Since(began)) {
			return
		}
	}
}

func (s *Service) playRound(ctx context.Context, v *versions) error {
	s.mu.Lock()
	f := s.furthestLocked()
	s.mu.Unlock()
	if f == nil || f.recent.Load() == nil || !s.hasTiDB() || tso.Sub(s.config.Now(), f.recent.Load().resolved) > maxAhead {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	now, err := s.config.Store.Now(ctx)
	if err == nil {
		err = v.read(ctx, now, f.recent.Load().resolved)
	}
	if err != nil {
		return err
	}
	r := &round{recentWrites: *f.recent.Load(), replaced: make(chan struct{})}
	r.completeTo = s.config.Imports.QuietTo(r.resolved, v.completeTo(r.resolved, r.writes))
	close(s.ahead.latest.Swap(r).replaced)
	return nil
}

// unchangedTo returns how far a's stream has no step above the round's resolved. It is known to have none up to from.
// If altered is not nil, the steps of single tables are noted there, and do not count.
func (r *round) unchangedTo(a audience, from uint64, altered map[int64]uint64) uint64 {
	maps.DeleteFunc(altered, func(_ int64, ts uint64) bool { return ts <= r.resolved })
	for _, w := range between(r.writes, max(from, r.resolved), r.completeTo) {
		switch concerned := a.raw || altered[w.table] != 0 || slices.ContainsFunc(w.tables, a.wanted.Has); {
		case concerned && (altered == nil || w.table == 0):
			return w.ts - 1
		case concerned:
			altered[w.table] = max(altered[w.table], w.ts)
		}
	}
	return r.completeTo
}

// sendUnchanged tells a stream of each round as far as the demand of ctx goes, until ctx ends or send fails.
func (s *Service) sendUnchanged(ctx context.Context, a audience, byTable bool, send func(*pullerv1.ReadResponse) error) {
	s.ahead.streams.Add(1)
	defer s.ahead.streams.Add(-1)
	s.ahead.wanted.Raise()
	var sent, checkedAt uint64
	var importing bool
	var altered map[int64]uint64
	if byTable {
		altered = make(map[int64]uint64)
	}
	for demand, r := wait.DemandOf(ctx), (*round)(nil); demand.Above(ctx, max(sent, checkedAt)); {
		if r = s.ahead.after(ctx, r); r == nil {
			return
		}
		if checkedAt != r.resolved { // The end of IMPORT INTO is a schema change, and has no diff.
			checkedAt, importing = r.resolved, r.importing.concerns(a)
		}
		if to := r.unchangedTo(a, sent, altered); !importing && to > max(sent, r.resolved) {
			unchanged := &pullerv1.Unchanged{AfterTs: r.resolved, ToTs: to, Altered: maps.Clone(altered)}
			if sent = to; send(&pullerv1.ReadResponse{Unchanged: unchanged}) != nil {
				return // The leg's next message fails too.
			}
		}
	}
}

func (m importing) concerns(a audience) bool {
	for _, d := range m {
		if a.wanted.Has(d) {
			return true
		}
	}
	return false
}

// oneAtATime makes send safe for concurrent use.
func oneAtATime(send func(*pullerv1.ReadResponse) error) func(*pullerv1.ReadResponse) error {
	var mu sync.Mutex
	return func(message *pullerv1.ReadResponse) error {
		mu.Lock()
		defer mu.Unlock()
		return send(message)
	}
}
