package simulation

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const nodes = 2

// allKeys has some on either side of those that begin with r.
var allKeys = func() (all []string) {
	for _, letter := range "abcdefrstu" {
		all = append(all, string(letter)+"1", string(letter)+"2")
	}
	return all
}()

// store is a model of TiKV. A transaction's lock can stay long after its commit timestamp is chosen.
type store struct {
	backfill.Store // no snapshot is read

	mu        sync.Mutex
	dice      *rand.Rand
	clock     uint64
	lastShard uint64
	shards    []tikv.Route
	// versions are Committed rows, oldest first. locks are Prewrite rows, with a CommitTS once that is chosen.
	versions map[string][]tikv.Row
	locks    map[string]tikv.Row
	streams  []*stream
	// One prewrite in loseEvery reaches no feed, which makes a gap there; 0 is none.
	loseEvery int
	// valueBytes is the least size of a value.
	valueBytes int
	// oldest is the furthest back that any read of history or any registration has begun.
	oldest time.Duration
	// onRegistration is called, once, as the next registration of a key arrives.
	onRegistration map[string]func(tikv.Request)
}

func newStore(seed uint64) *store {
	s := &store{
		dice: rand.New(rand.NewPCG(seed, 1)), lastShard: 1, shards: []tikv.Route{{Range: keys.Everything, Shard: 1, Version: 1, Node: 1}},
		versions: make(map[string][]tikv.Row), locks: make(map[string]tikv.Row), onRegistration: make(map[string]func(tikv.Request)),
	}
	for range allKeys {
		s.split(allKeys[s.dice.IntN(len(allKeys))])
	}
	return s
}

func (s *store) do(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *store) timestamp() uint64 {
	s.clock = max(s.clock+1, tso.FromTime(time.Now()))
	return s.clock
}

func (s *store) shardOf(key string) int {
	return slices.IndexFunc(s.shards, func(r tikv.Route) bool { return r.Range.Contains(key) })
}

// write starts a transaction on key unless one is open, and ends it after lockFor.
func (s *store) write(key string, lockFor time.Duration) {
	if _, locked := s.locks[key]; locked {
		return
	}
	row := tikv.Row{Kind: tikv.Prewrite, Key: []byte(key), StartTS: s.timestamp()}
	row.Value = fmt.Appendf(nil, "%*d", s.valueBytes, row.StartTS)
	if lockFor == 0 {
		row.Kind, row.CommitTS = tikv.Committed, s.timestamp()
		s.versions[key] = append(s.versions[key], row)
		s.emit(row)
		return
	}
	if s.loseEvery == 0 || s.dice.IntN(s.loseEvery) > 0 || s.catchingUp(key) {
		s.emit(row)
	}
	end := tikv.Row{Kind: tikv.Rollback, Key: row.Key, StartTS: row.StartTS}
	if s.dice.IntN(5) > 0 {
		row.CommitTS = s.timestamp()
		end.Kind, end.CommitTS = tikv.Commit, row.CommitTS
	}
	s.locks[key] = row
	time.AfterFunc(lockFor, func() {
		s.do(func() {
			delete(s.locks, key)
			if end.Kind == tikv.Commit {
				row.Kind = tikv.Committed
				s.versions[key] = append(s.versions[key], row)
			}
			s.emit(end)
		})
	})
}

// catchingUp reports whether a registration of key is in its catch-up, when a feed could not tell that a prewrite was lost.
func (s *store) catchingUp(key string) bool {
	return slices.ContainsFunc(s.streams, func(st *stream) bool {
		return slices.ContainsFunc(st.registrations, func(r *registration) bool { return !r.initialized && r.Route.Range.Contains(key) })
	})
}

func (s *store) emit(row tikv.Row) {
	shard := s.shards[s.shardOf(string(row.Key))]
	if row.Key[0] == 'r' {
		if s.dice.IntN(2) == 0 {
			s.fail(shard, tikv.ShardNotFound)
		}
		return
	}
	for _, st := range s.streams {
		for _, reg := range st.registrations {
			if reg.Route.Shard == shard.Shard && reg.Route.Range.Contains(string(row.Key)) {
				st.push(reg.event(nil, row))
			}
		}
	}
}

func (s *store) fail(shard tikv.Route, reason tikv.Reason) {
	for _, st := range s.streams {
		st.end(reason, func(r *registration) bool { return r.Route.Shard == shard.Shard })
	}
}

func (s *store) split(key string) {
	i := s.shardOf(key)
	left, right := s.shards[i], s.shards[i]
	if left.Range.Start == key {
		return
	}
	s.fail(left, tikv.EpochNotMatch)
	s.lastShard++
	left.Shard, left.Range.End, right.Range.Start = s.lastShard, key, key
	left.Version, right.Version = left.Version+1, right.Version+1
	s.shards = slices.Replace(s.shards, i, i+1, left, right)
}

func (s *store) merge(key string) {
	i := s.shardOf(key)
	if i == 0 {
		return
	}
	left, right, merged := s.shards[i-1], s.shards[i], s.shards[i-s.dice.IntN(2)]
	s.fail(left, tikv.EpochNotMatch)
	s.fail(right, tikv.EpochNotMatch)
	merged.Range, merged.Version = keys.Range{Start: left.Range.Start, End: right.Range.End}, max(left.Version, right.Version)+1
	s.shards = slices.Replace(s.shards, i-1, i+1, merged)
}

func (s *store) moveLeader(key string) {
	shard := &s.shards[s.shardOf(key)]
	s.fail(*shard, tikv.NotLeader)
	shard.Node = 1 + shard.Node%nodes
}

// refusal returns why a node does not serve route, or nil.
func (s *store) refusal(route tikv.Route) *tikv.ShardError {
	switch i := slices.IndexFunc(s.shards, func(r tikv.Route) bool { return r.Shard == route.Shard }); {
	case i < 0:
		return &tikv.ShardError{Reason: tikv.ShardNotFound}
	case s.shards[i].Node != route.Node:
		return &tikv.ShardError{Reason: tikv.NotLeader}
	case s.shards[i].Version != route.Version:
		return &tikv.ShardError{Reason: tikv.EpochNotMatch}
	}
	return nil
}

// scan returns each key's lock, and then its versions above ts, newest first.
func (s *store) scan(span keys.Range, ts uint64) (rows []tikv.Row) {
	s.oldest = max(s.oldest, time.Since(tso.Time(ts)))
	for _, key := range allKeys {
		if !span.Contains(key) {
			continue
		}
		if lock, locked := s.locks[key]; locked {
			lock.CommitTS = 0
			rows = append(rows, lock)
		}
		for _, row := range slices.Backward(s.versions[key]) {
			if row.CommitTS > ts {
				rows = append(rows, row)
			}
		}
	}
	return rows
}

func (s *store) shortOfLocks(span keys.Range, ts uint64) uint64 {
	for key, lock := range s.locks {
		if span.Contains(key) {
			ts = min(ts, lock.StartTS)
		}
	}
	return ts
}

// publishResolved gives each group of each node the minimum of its registrations that have caught up.
func (s *store) publishResolved() {
	now := s.timestamp()
	for _, st := range s.streams {
		groups := make(map[uint64]tikv.Resolved)
		for _, reg := range st.registrations {
			if group := groups[reg.Group]; reg.initialized {
				if group.Shards == nil {
					group = tikv.Resolved{Group: reg.Group, TS: now}
				}
				group.TS, group.Shards = s.shortOfLocks(reg.Route.Range, group.TS), append(group.Shards, reg.Route.Name())
				groups[reg.Group] = group
			}
		}
		for _, name := range slices.Sorted(maps.Keys(groups)) {
			st.push(&tikv.Batch{Resolved: groups[name]})
		}
	}
}

// travel takes the time of a request, and then runs it.
func (s *store) travel(route tikv.Route, serve func()) (err error) {
	var delay time.Duration
	s.do(func() { delay = time.Duration(1+s.dice.IntN(30)) * time.Millisecond })
	time.Sleep(delay)
	s.do(func() {
		if refusal := s.refusal(route); refusal != nil {
			err = refusal
			return
		}
		serve()
	})
	return err
}

func (s *store) Now(context.Context) (ts uint64, _ error) {
	s.do(func() { ts = s.timestamp() })
	return ts, nil
}

func (s *store) Lookup(_ context.Context, set keys.Set, _ int) (routes []tikv.Route, _ keys.Set, _ error) {
	time.Sleep(time.Millisecond)
	s.do(func() {
		routes = slices.DeleteFunc(slices.Clone(s.shards), func(r tikv.Route) bool { return !set.Overlaps(r.Range) })
	})
	return routes, nil, nil
}

func (s *store) Resolve(_ context.Context, route tikv.Route, floor, ts uint64, _ func()) (uint64, error) {
	err := s.travel(route, func() { ts = s.shortOfLocks(route.Range, ts) })
	return max(floor, ts), err
}

func (s *store) ResolveSettled(ctx context.Context, route tikv.Route, floor, ts uint64, heard func()) (uint64, error) {
	return s.Resolve(ctx, route, floor, ts, heard)
}

func (*store) Unchanged(context.Context, tikv.Route, uint64, uint64) bool { return false }

func (s *store) History(_ context.Context, r tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	var rows []tikv.Row
	err := s.travel(r.Route, func() { rows = s.scan(r.Span, r.From) })
	for _, row := range rows {
		if row.Kind == tikv.Committed && row.CommitTS <= r.To && !visit(&row) {
			break
		}
	}
	return err
}

func (s *store) ScanLocks(_ context.Context, route tikv.Route, ts uint64) (locks []*tikv.Lock, _ keys.Range, _ error) {
	err := s.travel(route, func() {
		for key, lock := range s.locks {
			if route.Range.Contains(key) && lock.StartTS <= ts {
				locks = append(locks, &tikv.Lock{Key: []byte(key), LockVersion: lock.StartTS})
			}
		}
	})
	return locks, keys.Range{}, err
}

// PushLocks pushes none: these locks have no least timestamp for their commit.
func (*store) PushLocks(_ context.Context, locks []*tikv.Lock, _ uint64) ([]*tikv.Lock, error) {
	return locks, nil
}

// ClearLocks clears none: every transaction ends by itself.
func (*store) ClearLocks(context.Context, []*tikv.Lock, uint64) (time.Duration, error) { return 0, nil }
func (*store) Safepoint(context.Context) (uint64, error)                               { return 0, nil }
func (*store) SafepointWithin(context.Context, time.Duration) (uint64, error)          { return 0, nil }
func (*store) Address(uint64) string                                                   { return "" }
func (*store) Disconnect(uint64)                                                       {}
