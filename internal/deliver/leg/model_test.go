package leg

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// Each letter is a key, and a shard.
const letters, subscribedLetters = "abcdefghr", "abefghr"

func shard(letter rune) keys.Range { return keys.Prefix([]byte{byte(letter)}) }

func now() uint64 { return tso.FromTime(time.Now()) }

// model is the store and the feed behind a real log and real backfills. It needs a synctest bubble.
type model struct {
	log  *changelog.Log
	news chan struct{}
	// refillDisk is ample, small or missing, by the seed.
	refillDisk *scratch.Disk
	// lag is how far the resolved timestamp trails. One commit in gapEvery is lost to the log; 0 is none.
	lag      time.Duration
	gapEvery int
	// startTS is where the feed began, which the store has to pass before it speaks.
	startTS uint64

	mu sync.Mutex
	// The writer and the reader wake at the same instants, in either order, so each has its own dice.
	random, readerRandom *rand.Rand
	// loseNext makes the next commit to a subscribed key a gap.
	loseNext bool
	value    []byte
	commits  map[string][]uint64
	since    keys.Timeline
	mark     feed.Mark
	gapTS    uint64
	// held is the shard that an open transaction holds at its timestamp, if any.
	held     keys.Step
	frontier *feed.Frontier
	fetches  map[string]int
	// If that transaction yields, it has been pushed to commit above pushedTS.
	yields   bool
	pushedTS uint64
}

func startModel(t *testing.T, seed uint64, logBytes int64, lag time.Duration, gapEvery int) (*model, *Service) {
	return startModelOn(t, scratch.Open(t.TempDir(), 0), seed, logBytes, lag, gapEvery)
}

func startModelOn(t *testing.T, disk *scratch.Disk, seed uint64, logBytes int64, lag time.Duration, gapEvery int) (*model, *Service) {
	quiet := slog.New(slog.DiscardHandler)
	m := &model{
		log: changelog.New(changelog.Config{Disk: disk, MemoryBytes: logBytes, Logger: quiet}), lag: lag, gapEvery: gapEvery,
		random: rand.New(rand.NewPCG(seed, 0)), commits: make(map[string][]uint64), fetches: make(map[string]int),
		readerRandom: rand.New(rand.NewPCG(seed, 1)), news: make(chan struct{}, 1),
	}
	broker := slots.New(slots.Config{Self: "self", Cap: 1, Logger: quiet})
	broker.SetMembers([]string{"self"})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = broker.Run(t.Context()) })
	running.Go(func() { m.log.Run(t.Context()) })
	running.Go(func() {
		for t.Context().Err() == nil {
			time.Sleep(50 * time.Millisecond)
			m.locked(m.commitLocked)
		}
	})
	service := newService(emptyCatalog{})
	service.config.Feed, service.config.Log = feedOf{service.config.Feed, m}, m.log
	service.config.Backfill = &backfill.Pool{Store: storeOf{m: m}, Slots: broker, Gate: headroom.NewGate(1e15, 1<<30), Disk: disk}
	giveDisk(t, m, service, []int64{1 << 30, 40 << 10, 0}[seed%3])
	return m, service
}

func (m *model) locked(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	do()
}

func (m *model) roll(n int) (rolled int) {
	m.locked(func() { rolled = m.readerRandom.IntN(n) })
	return rolled
}

// commitLocked writes some keys, and logs them as one block.
func (m *model) commitLocked() {
	var block []byte
	for _, letter := range letters {
		if m.random.IntN(3) > 0 {
			continue
		}
		m.commits[string(letter)] = append(m.commits[string(letter)], now())
		byChance := m.gapEvery > 0 && m.random.IntN(m.gapEvery) == 0
		if byChance || m.loseNext && subscribed.Overlaps(shard(letter)) {
			m.since.Raise(shard(letter), now())
			m.gapTS, m.loseNext = now(), false
			continue
		}
		block = change.Append(block, &change.Change{Key: []byte{byte(letter)}, CommitTS: now(), Op: fairfeedv1.Change_PUT, Value: m.value})
	}
	m.mark.TS = m.resolvedLocked().Min(subscribed)
	if len(block) > 0 {
		m.log.Append(block)
		m.mark.Blocks++
		if m.mark.Blocks%16 == 0 {
			m.log.Stamp(keys.Timeline{{Range: keys.Everything, TS: m.mark.TS}})
		}
	}
	if !m.held.Empty() && time.Now().Nanosecond() == 0 {
		m.frontier = &feed.Frontier{Blocks: m.mark.Blocks, Resolved: m.resolvedLocked()}
	}
	m.log.Keep(tso.Add(now(), -3*time.Second))
	select {
	case m.news <- struct{}{}:
	default:
	}
}

func (m *model) resolvedLocked() keys.Timeline {
	resolved := keys.Timeline{{Range: keys.Everything, TS: tso.Add(now(), -m.lag)}}
	if m.held.Empty() {
		return resolved
	}
	return resolved.Earliest(keys.Timeline{m.held})
}

// hold opens a transaction in a shard, and ends any other.
func (m *model) hold(r keys.Range) { m.locked(func() { m.held = keys.Step{Range: r, TS: now()} }) }

func (m *model) gapIn(letter rune) {
	m.locked(func() {
		m.since.Raise(shard(letter), now())
		m.gapTS = now()
	})
}

func (m *model) loseCommit() { m.locked(func() { m.loseNext = true }) }

func (m *model) loseCommitInAStall() {
	time.Sleep(4 * time.Second)
	m.loseCommit()
	time.Sleep(4 * time.Second)
}

// outlastLog waits until the log has lost a block that is yet to be written.
func (m *model) outlastLog() {
	for began := now(); m.log.Floor() <= began; {
		time.Sleep(time.Second)
	}
}

// between returns a key's commits above from, up to and including to.
func (m *model) between(key string, from, to uint64) (commits []uint64) {
	m.locked(func() {
		first, _ := slices.BinarySearch(m.commits[key], from+1)
		end, _ := slices.BinarySearch(m.commits[key], to+1)
		commits = slices.Clone(m.commits[key][first:max(first, end)])
	})
	return commits
}

// feedOf is the model as a feed, and as a watch on it. An idle Feed answers for its status.
type feedOf struct {
	Feed
	m *model
}

func (f feedOf) News() <-chan struct{} { return f.m.news }

func (feedOf) Skip(passed uint64) uint64 { return passed }

func (f feedOf) Mark() (mark feed.Mark) {
	f.m.locked(func() { mark = f.m.mark })
	return mark
}

func (f feedOf) TakeGap() (ts uint64) {
	f.m.locked(func() { ts, f.m.gapTS = f.m.gapTS, 0 })
	return ts
}

func (f feedOf) TakeFrontier() (frontier *feed.Frontier) {
	f.m.locked(func() { frontier, f.m.frontier = f.m.frontier, nil })
	return frontier
}

func (f feedOf) Resolved(set keys.Set) (resolved uint64) {
	f.m.locked(func() {
		if f.m.startTS <= f.m.mark.TS {
			resolved = f.m.resolvedLocked().Min(set)
		}
	})
	return resolved
}

func (f feedOf) CaughtUp(set keys.Set) uint64 { return f.Resolved(set) }

func (f feedOf) Unresolved(set keys.Set, ts uint64) (unresolved keys.Set) {
	for _, letter := range letters {
		if own := set.Clip(shard(letter)); len(own) > 0 && f.Resolved(own) <= ts {
			unresolved = unresolved.Union(own)
		}
	}
	return unresolved
}

func (f feedOf) Settle(_ context.Context, set keys.Set, ts uint64) (settled keys.Set) {
	f.m.locked(func() {
		if f.m.yields && len(set.Subtract(keys.Set{f.m.held.Range})) == 0 {
			settled, f.m.pushedTS = set, max(f.m.pushedTS, ts)
		}
	})
	return settled
}

func (f feedOf) Missing(set keys.Set, _ change.Previous, progress keys.Progress) (missing keys.Set, upTo uint64) {
	f.m.locked(func() {
		for _, step := range f.m.since {
			if lacking := progress.Behind(set.Clip(step.Range), step.TS); len(lacking) > 0 {
				missing, upTo = missing.Union(lacking), max(upTo, step.TS)
			}
		}
	})
	return missing, upTo
}

// storeOf is the model as a store.
type storeOf struct {
	backfill.Store
	m *model
}

func (storeOf) SafepointWithin(context.Context, time.Duration) (uint64, error) { return 0, nil }

func (storeOf) Lookup(context.Context, keys.Set, int) (routes []tikv.Route, rest keys.Set, _ error) {
	for _, letter := range letters {
		routes = append(routes, tikv.Route{Range: shard(letter), Node: 1})
	}
	return routes, nil, nil
}

func (storeOf) ReadPage(_ context.Context, r tikv.PageRequest) (tikv.Page, error) {
	time.Sleep(200 * time.Millisecond)
	page := tikv.Page{End: r.Span.End}
	page.Add([]byte(r.Span.Start), nil, r.TS)
	return page, nil
}

func (s storeOf) History(_ context.Context, request tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	span, from, to := request.Span, request.From, request.To
	s.m.locked(func() {
		s.m.fetches[span.Start]++
		if to > max(s.m.resolvedLocked().Min(keys.Set{span}), s.m.pushedTS) {
			panic(fmt.Sprintf("history up to %d is not final yet", to))
		}
	})
	time.Sleep(200 * time.Millisecond)
	for _, ts := range slices.Backward(s.m.between(span.Start, from, to)) {
		if !visit(&tikv.Row{Key: []byte(span.Start), Value: make([]byte, 200), CommitTS: ts}) {
			break
		}
	}
	return nil
}

func (s storeOf) KeyHistory(_ context.Context, request tikv.HistoryRequest, _ *tikv.KeyCursor, maxBytes int, visit func(*tikv.Row)) (uint64, error) {
	time.Sleep(200 * time.Millisecond)
	for _, ts := range s.m.between(request.Span.Start, request.From, request.To) {
		visit(&tikv.Row{Key: []byte(request.Span.Start), Value: make([]byte, 200), CommitTS: ts})
		if maxBytes -= 200; maxBytes <= 0 {
			return ts, nil
		}
	}
	return request.To, nil
}

func (feedOf) Now() uint64 { return now() }

func (feedOf) Count(set keys.Set) *fairfeedv1.ShardCounts {
	counts := new(fairfeedv1.ShardCounts)
	for _, letter := range letters {
		if set.Overlaps(shard(letter)) {
			counts.Total++
		}
	}
	return counts
}
