package tables

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// upcomingWithin tells a definition that has just committed from one that a follower meets as it catches up.
const upcomingWithin = 3 * time.Second

var errLoaded = errors.New("the snapshot is whole")

// follower keeps a history of the definitions, from a snapshot on.
type follower struct {
	service *Service
	stop    context.CancelFunc
	// err is set before done is closed, and nothing changes after that.
	done chan struct{}
	err  error

	// These are under Service.mu. news is closed, and replaced, when history grows.
	history    *schema.History
	loaded     bool
	news       chan struct{}
	selections map[string]*selection
	// askedTS is the lowest timestamp that was asked for since tidied.
	used, tidied time.Time
	askedTS      uint64

	// Its goroutine owns these. unresolved is by commit timestamp and then by key, since a leg may repeat a change.
	schema     *schema.Schema
	unresolved map[uint64]map[string]change.Change
}

func (s *Service) startFollower(ts uint64) *follower {
	ctx, stop := context.WithCancel(s.life)
	f := &follower{
		service: s, stop: stop, done: make(chan struct{}), history: schema.NewHistory(ts, nil), news: make(chan struct{}),
		selections: make(map[string]*selection), tidied: time.Now(), askedTS: ts,
		schema: schema.New(), unresolved: make(map[uint64]map[string]change.Change),
	}
	s.workers.Go(func() {
		defer close(f.done)
		defer stop()
		if f.err = f.run(ctx, ts); ctx.Err() != nil {
			f.err = status.FromContextError(ctx.Err()).Err()
		} else {
			s.config.Logger.Warn("cannot read TiDB's definitions", "error", f.err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.followers = slices.DeleteFunc(s.followers, func(other *follower) bool { return other == f })
		if status.Code(f.err) == codes.OutOfRange {
			s.goneTS = max(s.goneTS, ts)
		}
	})
	return f
}

func (f *follower) run(ctx context.Context, ts uint64) error {
	read, unscanned := f.service.config.Read, schema.SnapshotKeys
	err := read(ctx, schema.SnapshotKeys, ts, true, func(message *pullerv1.ReadResponse) error {
		for c := range change.All(message.Changes) {
			f.schema.Load(c.Key, c.Value)
		}
		for _, page := range message.Pages {
			unscanned = unscanned.Subtract(keys.Set{keys.FromProto(page.Range)})
		}
		if len(unscanned) == 0 {
			return errLoaded
		}
		return nil
	})
	if !errors.Is(err, errLoaded) {
		return err
	}
	tables := f.schema.Loaded()
	f.publish(true, func() { f.history, f.loaded = schema.NewHistory(ts, tables), true })
	// A leg that had begun with a snapshot would give way to live work for a while.
	return read(ctx, keys.Set{schema.Keys}, ts, false, f.take)
}

func (f *follower) take(message *pullerv1.ReadResponse) error {
	for c := range change.All(message.Changes) {
		if !schema.Defines(c.Key) {
			continue
		}
		if f.unresolved[c.CommitTS] == nil {
			f.unresolved[c.CommitTS] = make(map[string]change.Change)
		}
		c.Key, c.Value = bytes.Clone(c.Key), bytes.Clone(c.Value)
		f.unresolved[c.CommitTS][string(c.Key)] = c
		f.announce(c)
	}
	if message.ResolvedTs == 0 {
		return nil
	}
	var commits []schema.Commit
	for _, ts := range slices.Sorted(maps.Keys(f.unresolved)) {
		if ts > message.ResolvedTs {
			break
		}
		if commit := f.schema.Apply(slices.Collect(maps.Values(f.unresolved[ts]))); len(commit.Changes) > 0 {
			commits = append(commits, commit)
		}
		delete(f.unresolved, ts)
	}
	f.publish(len(commits) > 0, func() { f.history.Extend(commits, message.ResolvedTs) })
	return nil
}

func (f *follower) publish(changed bool, update func()) {
	f.service.mu.Lock()
	defer f.service.mu.Unlock()
	update()
	close(f.news)
	if f.news = make(chan struct{}); changed {
		f.service.changed.Raise()
	}
}

// announce has the puller follow a table as soon as its definition commits. Its registration then runs while that resolves.
func (f *follower) announce(c change.Change) {
	config := &f.service.config
	if tso.Sub(config.Now(), c.CommitTS) > upcomingWithin {
		return
	}
	table := f.schema.Preview(c.Key, c.Value)
	if table != nil && f.wants(table.Database, table.Name) {
		config.Upcoming(row.Ranges(schema.PhysicalIDs(table)), c.CommitTS-1)
	}
}

func (f *follower) wants(database, table string) bool {
	f.service.mu.Lock()
	defer f.service.mu.Unlock()
	for _, s := range f.selections {
		if s.wanted(database, table) {
			return true
		}
	}
	return false
}

func (f *follower) resolved() uint64 {
	if !f.loaded {
		return 0
	}
	return f.history.To
}

func (f *follower) noteUse(ts uint64) { f.used, f.askedTS = time.Now(), min(f.askedTS, ts) }

// outdone reports whether another has all that f has.
func (f *follower) outdone(all []*follower) bool {
	return slices.ContainsFunc(all[slices.Index(all, f)+1:], func(later *follower) bool {
		return later.history.From <= f.history.From && later.resolved() >= f.history.To
	})
}

// tidy forgets the history and the selections that neither a position nor a recent caller needs.
func (f *follower) tidy(oldestPosition uint64) {
	if !f.loaded || time.Since(f.tidied) < unusedFor {
		return
	}
	f.history.Forget(tso.Add(min(oldestPosition, f.askedTS), -sharedWithin))
	for rules, s := range f.selections {
		if s.used.Before(f.tidied) {
			delete(f.selections, rules)
		} else {
			s.forget(f.history.From)
		}
	}
	f.tidied, f.askedTS = time.Now(), math.MaxUint64
}
