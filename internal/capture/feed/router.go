package feed

import (
	"container/heap"
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// lookupSpacing is the pause between look-ups, in which retries gather. It is also how soon a stale route is asked for again.
const lookupSpacing = 10 * time.Millisecond

// retry is an entry of the queue. It is skipped if its shard has since changed state or due time.
type retry struct {
	due   time.Time
	shard *shard
}

// retryQueue is a heap by due time: one timer serves every shard.
type retryQueue []retry

func (q retryQueue) Len() int           { return len(q) }
func (q retryQueue) Less(i, j int) bool { return q[i].due.Before(q[j].due) }
func (q retryQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *retryQueue) Push(x any)        { *q = append(*q, x.(retry)) }

func (q *retryQueue) Pop() any {
	last := len(*q) - 1
	r := (*q)[last]
	(*q)[last], *q = retry{}, (*q)[:last]
	return r
}

func (f *Feed) backOffLocked(s *shard, due time.Time) {
	s.SetState(backingOff)
	f.wakeAtLocked(s, due)
}

func (f *Feed) wakeAtLocked(s *shard, due time.Time) {
	s.attempt.due = due
	heap.Push(&f.retries, retry{due, s})
	if f.retries[0].shard == s {
		f.wakeRouter.Raise()
	}
}

// route finds routes for the shards whose back-off is over, many to a look-up.
func (f *Feed) route(ctx context.Context) {
	f.routeBy(ctx, func(asked keys.Set) ([]tikv.Route, keys.Set, error) {
		return f.store.Lookup(ctx, asked, tikv.MaxLookup)
	})
}

// directory returns the routes of some of asked, and the keys that were beyond its limit.
type directory func(asked keys.Set) (routes []tikv.Route, unanswered keys.Set, err error)

func (f *Feed) routeBy(ctx context.Context, find directory) {
	ahead := f.lookUp(ctx, find, nil)
	for ctx.Err() == nil {
		recoveries, starts, idle := f.takeDue(time.Now())
		if len(recoveries)+len(starts) == 0 {
			select {
			case <-ctx.Done():
			case <-f.wakeRouter:
			case <-time.After(idle):
			}
			continue
		}
		// A look-up answers in key order, so one new range could crowd out every recovery behind it.
		recovered := f.lookUp(ctx, find, recoveries).await()
		f.use(recovered)
		if !slices.Equal(ahead.asked, starts) {
			ahead = f.lookUp(ctx, find, starts)
		}
		started := ahead.await()
		// An heir's streams wait for the last of its routes, so the next ones travel while these are used.
		ahead = f.lookUp(ctx, find, started.unanswered)
		f.use(started)
		if len(recovered.unanswered)+len(started.unanswered) == 0 && idle > 0 {
			wait.Sleep(ctx, lookupSpacing)
		}
	}
}

// lookup is one request for routes. Its answer is there once done is closed.
type lookup struct {
	asked, unanswered keys.Set
	routes            []tikv.Route
	done              chan struct{}
}

func (f *Feed) lookUp(ctx context.Context, find directory, asked keys.Set) *lookup {
	l := &lookup{asked: asked, done: make(chan struct{})}
	if len(asked) == 0 {
		close(l.done)
		return l
	}
	f.workers.Go(func() {
		defer close(l.done)
		routes, unanswered, err := find(asked)
		if err == nil {
			l.routes, l.unanswered = routes, unanswered
		} else if ctx.Err() == nil {
			f.logger.Warn("cannot look up shards", "error", err)
		}
	})
	return l
}

func (l *lookup) await() *lookup {
	<-l.done
	return l
}

func (f *Feed) use(l *lookup) {
	for some := range slices.Chunk(l.routes, shardsPerPass) { // a large look-up must not hold up the rows
		f.useRoutes(some)
	}
	f.retryUnrouted(l.asked, l.unanswered)
}

// Routing reports whether a range has lately had more shards than one look-up brings. Count takes the rest of it for
// one shard, so where registrations keep pace with look-ups nearly all seem live long before they are.
func (f *Feed) Routing() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.routedInPart) < time.Second
}

// takeDue returns the ranges to look up now, recoveries and then new ones, and how long it is until there are more.
func (f *Feed) takeDue(now time.Time) (_, _ keys.Set, idle time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var recoveries, starts []keys.Range
	var standbys []*shard
	for len(f.retries) > 0 && len(recoveries)+len(starts)+len(standbys) < tikv.MaxLookup && !f.retries[0].due.After(now) {
		r := heap.Pop(&f.retries).(retry)
		switch s := r.shard; {
		case s.State() != backingOff && s.State() != polled || !s.attempt.due.Equal(r.due):
		case s.attempt.hinted:
			f.placeLocked(s)
		case s.attempt.cause != "":
			s.SetState(lookingUp)
			recoveries = append(recoveries, s.Span())
		case f.onStandby(s):
			s.SetState(lookingUp)
			standbys = append(standbys, s)
		default:
			s.SetState(lookingUp)
			starts = append(starts, s.Span())
		}
	}
	awaited := len(starts) > 0
	for _, s := range standbys { // A million of these would otherwise come before the later keys that streams wait for.
		if awaited {
			f.backOffLocked(s, now.Add(tickInterval))
		} else {
			starts = append(starts, s.Span())
		}
	}
	for _, n := range f.nodeList {
		recoveries, n.probes = append(recoveries, n.probes...), n.probes[:0]
	}
	idle = time.Hour
	if len(f.retries) > 0 {
		idle = f.retries[0].due.Sub(now)
	}
	return keys.NewSet(recoveries...), keys.NewSet(starts...), idle
}

// pieces cuts routes where the unfed keys begin and end, so that an entry of the table has either those or others.
func pieces(routes []tikv.Route) []tikv.Route {
	cut := make([]tikv.Route, 0, len(routes))
	for _, route := range routes {
		cut = slices.AppendSeq(cut, route.Pieces)
	}
	return cut
}

// useRoutes queues the shards for which routes bring news.
func (f *Feed) useRoutes(routes []tikv.Route) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.retractions = make(map[uint64][]keys.Range)
	for _, route := range pieces(routes) {
		old := f.table.At(route.Range.Start)
		if route.Node == 0 || old.route == route {
			continue
		}
		if n := f.nodes[old.stream()]; n != nil && n.id != route.Node && old.route.Version <= route.Version {
			n.noteDepartureLocked()
		}
		if s := f.adoptLocked(route); s != nil {
			f.placeLocked(s)
		}
	}
	for ts, spans := range f.retractions {
		f.log.Retract(keys.NewSet(spans...), ts)
	}
	f.retractions = nil
}

// retryUnrouted deals with the shards of asked that got no new route. Those in
// unanswered were beyond the look-up's limit; the rest met a stale route or a hole.
func (f *Feed) retryUnrouted(asked, unanswered keys.Set) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if len(unanswered) > 0 {
		f.routedInPart = now
	}
	for _, s := range f.table.InState(asked, lookingUp) {
		switch {
		case unanswered.Overlaps(s.Span()):
			f.backOffLocked(s, now)
		case s.route.Shard != 0 && !now.Before(s.attempt.retrySameAt):
			f.placeLocked(s)
		default:
			f.backOffLocked(s, now.Add(min(max(lookupSpacing, now.Sub(s.attempt.began)/32), retryBackoff.Max)))
		}
	}
}
