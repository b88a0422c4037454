package backfill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	keyCount = 600
	nodes    = 3
	// Every key has a row at snapshotTS, and a version at each of the timestamps that follow.
	snapshotTS = 1000
)

var errInjected = errors.New("injected failure")

// keyNames spares each page the formatting of every key.
var keyNames = func() (names [1000]string) {
	for i := range names {
		names[i] = fmt.Sprintf("k%03d", i)
	}
	return names
}()

func key(i int) string { return keyNames[i] }

func keyRange(from, to int) keys.Range { return keys.Range{Start: key(from), End: key(to)} }

// fakeStore is a sharded store that needs a synctest bubble's clock.
type fakeStore struct {
	valueBytes, versions func(key int) int
	// One call in troubleEvery fails, hangs, meets a lock or splits a shard; 0 is never.
	troubleEvery int
	// instant leaves out the time that a read takes.
	instant bool

	mu        sync.Mutex
	random    *rand.Rand
	routes    []tikv.Route
	safepoint uint64
	// largestReply is the most that a node built for one page, and busyUntil when it stops refusing them.
	largestReply int
	busyUntil    time.Time
	refusals     int
	historyReads int
	// safepointChecks counts the reads that have brought pages.
	safepointChecks int
	// rowsSent counts those of history, by whether the read was long.
	rowsSent map[bool]int
	// hidesVersions refuses KeyHistory, as a store under API v2 does.
	hidesVersions bool
	// frozen, unless 0, is a node that answers nothing.
	frozen uint64
	// hung, unless 0, is a node that answers probes and no reads.
	hung uint64
}

func newFakeStore(seed uint64, shards int) *fakeStore {
	s := &fakeStore{
		valueBytes: func(int) int { return 10 }, versions: func(k int) int { return k % 4 }, rowsSent: make(map[bool]int),
		random: rand.New(rand.NewPCG(seed, 0)), routes: []tikv.Route{{Range: keys.Everything, Node: 1}},
	}
	for i := 1; i < shards; i++ {
		s.split(i * keyCount / shards)
	}
	return s
}

func (s *fakeStore) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *fakeStore) roll(n int) (rolled int) {
	s.locked(func() { rolled = s.random.IntN(n) })
	return rolled
}

func (s *fakeStore) troubled() bool { return s.troubleEvery > 0 && s.roll(s.troubleEvery) == 0 }

func (s *fakeStore) split(at int) {
	s.locked(func() {
		i := slices.IndexFunc(s.routes, func(r tikv.Route) bool { return r.Range.Contains(key(at)) })
		if right := s.routes[i]; right.Range.Start != key(at) {
			right.Range.Start, right.Node = key(at), 1+s.random.Uint64N(nodes)
			s.routes[i].Range.End = key(at)
			s.routes = slices.Insert(s.routes, i+1, right)
		}
	})
}

func (s *fakeStore) value(k int, ts uint64) []byte {
	return bytes.Repeat([]byte{byte(uint64(k) + ts)}, s.valueBytes(k))
}

// version is what key k commits at ts. Every fifth is a delete.
func (s *fakeStore) version(k int, ts uint64) *tikv.Row {
	row := &tikv.Row{Key: []byte(key(k)), CommitTS: ts, OldValue: []byte{byte(ts)}, Delete: ts%5 == 0}
	if !row.Delete {
		row.Value = s.value(k, ts)
	}
	return row
}

func (s *fakeStore) SafepointWithin(context.Context, time.Duration) (safepoint uint64, _ error) {
	if s.troubled() {
		return 0, errInjected
	}
	s.locked(func() { safepoint, s.safepointChecks = s.safepoint, s.safepointChecks+1 })
	return safepoint, nil
}

// Lookup may leave out a shard, or its leader.
func (s *fakeStore) Lookup(_ context.Context, set keys.Set, limit int) (routes []tikv.Route, rest keys.Set, _ error) {
	if s.troubled() {
		return nil, set, errInjected
	}
	s.locked(func() { routes = slices.Clone(s.routes) })
	routes = slices.DeleteFunc(routes, func(r tikv.Route) bool { return !set.Overlaps(r.Range) })
	routes = routes[:min(limit, len(routes))]
	rest = set.After(routes[len(routes)-1].Range.End)
	if s.troubled() {
		routes[s.roll(len(routes))].Node = 0
	}
	return slices.DeleteFunc(routes, func(tikv.Route) bool { return s.troubled() }), rest, nil
}

// probe waits while node is frozen.
func (s *fakeStore) probe(ctx context.Context, node uint64) {
	for {
		var frozen bool
		s.locked(func() { frozen = s.frozen == node })
		if !frozen || !wait.Sleep(ctx, 10*time.Millisecond) {
			return
		}
	}
}

// serve takes the time of one read, and refuses a stale route.
func (s *fakeStore) serve(ctx context.Context, route tikv.Route, span keys.Range) (err error) {
	s.probe(ctx, route.Node)
	if route.Node == s.hung {
		<-ctx.Done()
		return ctx.Err()
	}
	if !s.instant {
		time.Sleep(time.Duration(1+s.roll(30)) * time.Millisecond)
	}
	if s.troubled() {
		s.split(s.roll(keyCount))
	}
	if s.troubled() {
		<-ctx.Done()
	}
	s.locked(func() {
		if !slices.Contains(s.routes, route) {
			err = errors.New("stale route")
		}
	})
	if span.Intersect(route.Range) != span || span.Empty() {
		panic(fmt.Sprintf("%v was asked of the shard %v", span, route.Range))
	}
	return errors.Join(err, ctx.Err())
}

func (s *fakeStore) ReadPage(ctx context.Context, r tikv.PageRequest) (tikv.Page, error) {
	if err := s.serve(ctx, r.Route, r.Span); err != nil {
		return tikv.Page{}, err
	}
	if s.refuses() {
		return tikv.Page{}, &tikv.ShardError{Reason: tikv.Busy}
	}
	if size := s.measure(r); size > r.MaxBytes && !r.KeyOnly {
		return tikv.Page{}, &tikv.PageTooLargeError{Bytes: size}
	}
	page := tikv.Page{End: r.Span.Start}
	for k := range keyCount {
		switch {
		case !r.Span.Contains(key(k)):
			continue
		case page.Rows == r.MaxRows:
			return page, nil
		case s.troubled():
			page.Locks = []*kvrpcpb.LockInfo{{Key: []byte(key(k))}}
			return page, nil
		}
		value := s.value(k, r.TS)
		if r.KeyOnly {
			value = nil
		}
		page.Add([]byte(key(k)), value, r.TS)
		page.End = keys.Next(key(k))
	}
	page.End = r.Span.End
	return page, nil
}

func (s *fakeStore) refuses() (busy bool) {
	s.locked(func() {
		busy = time.Now().Before(s.busyUntil)
		if busy {
			s.refusals++
		}
	})
	return busy
}

func (s *fakeStore) measure(r tikv.PageRequest) (size int) {
	rows := 0
	for k := 0; k < keyCount && rows < r.MaxRows; k++ {
		if r.Span.Contains(key(k)) {
			rows, size = rows+1, size+s.valueBytes(k)+changeOverheadBytes
		}
	}
	s.locked(func() { s.largestReply = max(s.largestReply, size) })
	return size
}

func (s *fakeStore) ResolveForRead(_ context.Context, _ uint64, _ []*kvrpcpb.LockInfo, known tikv.Bypass) (tikv.Bypass, bool, error) {
	if s.troubled() {
		return known, false, errInjected
	}
	return known, s.roll(2) == 0, nil
}

func (s *fakeStore) History(ctx context.Context, request tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	span, from, to := request.Span, request.From, request.To
	if err := s.serve(ctx, request.Route, span); err != nil {
		return err
	}
	s.locked(func() { s.historyReads++ })
	failAfter := -1
	if s.troubled() {
		failAfter = s.roll(100)
	}
	for k := range keyCount {
		for ts := min(to, snapshotTS+uint64(s.versions(k))); ts > max(from, snapshotTS) && span.Contains(key(k)); ts-- {
			failAfter--
			if failAfter == -1 {
				return errInjected
			}
			row := s.version(k, ts)
			s.locked(func() { s.rowsSent[request.Long]++ })
			request.Heard()
			if !visit(row) {
				return nil
			}
			// The real store reuses a row's memory, too.
			clear(row.Key)
			clear(row.Value)
		}
	}
	return nil
}

func (s *fakeStore) KeyHistory(ctx context.Context, request tikv.HistoryRequest, _ *tikv.KeyCursor, maxBytes int, visit func(*tikv.Row)) (uint64, error) {
	if s.hidesVersions {
		return 0, tikv.ErrVersionsHidden
	}
	if err := s.serve(ctx, request.Route, request.Span); err != nil {
		return 0, err
	}
	k, _ := strconv.Atoi(request.Span.Start[1:])
	for ts := max(request.From, snapshotTS); ts < min(request.To, snapshotTS+uint64(s.versions(k))); ts++ {
		if maxBytes <= 0 && s.troubled() {
			return 0, errInjected
		} else if maxBytes <= 0 {
			return ts, nil
		}
		row := s.version(k, ts+1)
		maxBytes -= row.Size()
		s.locked(func() { s.rowsSent[true]++ })
		visit(row)
	}
	return request.To, nil
}

func (s *fakeStore) GetVersions(ctx context.Context, request tikv.HistoryRequest, versions []tikv.Version, visit func(*tikv.Row)) error {
	if err := s.serve(ctx, request.Route, request.Span); err != nil {
		return err
	}
	k, _ := strconv.Atoi(request.Span.Start[1:])
	for _, v := range versions {
		row := s.version(k, v.CommitTS)
		if v.CommitTS > snapshotTS+uint64(s.versions(k)) {
			return tikv.ErrValueMissing
		} else if row.Version() != v {
			panic(fmt.Sprintf("%v is listed as %v", row.Version(), v))
		}
		s.locked(func() { s.rowsSent[true]++ })
		visit(row)
	}
	return nil
}
