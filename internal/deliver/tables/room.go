package tables

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const (
	// unfitFor is how long nobody tries again to follow what has not fitted.
	unfitFor = time.Minute
	// Changes that wait for their resolved timestamp may take one in unresolvedShare of Config.MemoryBytes more.
	unresolvedShare = 8
	// The past may take one in leastPastShare of it, even if the tables leave less.
	leastPastShare = 8
)

// weight is the memory of a follower's history.
type weight struct {
	// tables is that of the latest definitions, and past the sum of former.
	tables, past int64
	former       []formerVersions
}

// formerVersions is what a commit has replaced.
type formerVersions struct {
	ts    uint64
	bytes int64
}

func weightOf(commit schema.Commit) weight {
	added, removed := commit.Weigh()
	return weight{added - removed, removed, []formerVersions{{commit.TS, removed}}}
}

func (w *weight) add(later weight) {
	w.tables, w.past, w.former = w.tables+later.tables, w.past+later.past, append(w.former, later.former...)
}

// unfit says why the definitions cannot be followed from ts, or from any earlier.
type unfit struct {
	ts    uint64
	err   error
	until time.Time
}

// through returns ts, or 0 once that may be tried again.
func (u unfit) through() uint64 {
	if time.Now().After(u.until) {
		return 0
	}
	return u.ts
}

// CheckRoom fails if this puller has lately had no memory for what a stream of those rules needs from ts on.
func (s *Service) CheckRoom(rules []string, ts uint64) error {
	err := s.checkTables(ts)
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, kept := range s.excerpts {
		if key.from == ts && key.rules == keyOf(rules) {
			err = cmp.Or(err, s.checkExcerpt(kept.excerpt))
		}
	}
	return err
}

func (s *Service) checkTables(ts uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if through := s.unfit.through(); through != 0 && ts <= through {
		return s.unfit.err
	}
	return nil
}

func lacksRoom(what string, room int64) error {
	return status.Errorf(codes.ResourceExhausted, "%s need more than the %s that this puller's --memory-limit leaves them; raise it", what, humanize.IBytes(uint64(room)))
}

// refuseTablesLocked is for tables that do not fit as of ts. That says nothing of the present if it is long ago, or if later ones have fitted.
func (s *Service) refuseTablesLocked(ts uint64) error {
	laterFit := slices.ContainsFunc(s.followers, func(f *follower) bool { return f.resolved() > ts && f.weight.tables <= s.config.MemoryBytes })
	if tso.Sub(s.config.Now(), ts) < unfitFor && !laterFit {
		ts = math.MaxUint64 - 1
	}
	err := lacksRoom("TiDB's definitions", s.config.MemoryBytes)
	if ts >= s.unfit.through() {
		s.unfit = unfit{ts, err, time.Now().Add(unfitFor)}
	}
	return err
}

// fit makes room for what f has just added. The store has the past, so whoever holds most of that forgets its oldest.
func (f *follower) fit() error {
	s := f.service
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.weight.tables > s.config.MemoryBytes {
		return s.refuseTablesLocked(f.history.To)
	}
	for past, room := s.pastLocked(); past > room; past, room = s.pastLocked() {
		fullest := slices.MaxFunc(s.followers, func(a, b *follower) int { return cmp.Compare(a.weight.past, b.weight.past) })
		fullest.forget(fullest.weight.former[len(fullest.weight.former)/4].ts)
		fullest.dropSelectors(time.Now()) // Each has its share of the past.
	}
	return nil
}

// mayRest reports whether f has gone back for somebody, and has read as far ahead of them as it should.
func (f *follower) mayRest() bool {
	s := f.service
	s.mu.Lock()
	defer s.mu.Unlock()
	past, room := s.pastLocked()
	return past > room/2 && len(f.waiters) == 0 && f != s.furthestLocked()
}

// pastLocked returns the memory that former definitions take, and may take. It counts the tables once, since followers share them.
func (s *Service) pastLocked() (past, room int64) {
	var tables int64
	for _, f := range s.followers {
		tables, past = max(tables, f.weight.tables), past+f.weight.past
	}
	// Half is left for what callers are still using after it has been forgotten.
	return past, max((s.config.MemoryBytes-tables-s.packedBytesLocked())/2, s.config.MemoryBytes/leastPastShare)
}

// forget first gives those who wait what it has, so that they gain by every read.
func (f *follower) forget(ts uint64) {
	for w := range f.waiters {
		if w.from < min(ts, f.history.To) {
			f.serveLocked(w)
		}
	}
	f.history.Forget(ts)
	for w := &f.weight; len(w.former) > 0 && w.former[0].ts <= f.history.From; w.former = w.former[1:] {
		w.past -= w.former[0].bytes
	}
}

// shed drops the later half of the unresolved changes while they are too many, as they may be when history comes in key order.
// They are read again once the rest is resolved.
func (f *follower) shed() {
	for f.unresolvedBytes > f.service.config.MemoryBytes/unresolvedShare && len(f.unresolved) > 1 {
		stamps := slices.Sorted(maps.Keys(f.unresolved))
		later := stamps[len(stamps)/2:]
		for _, ts := range later {
			f.takeUnresolved(ts)
		}
		f.shedFrom = later[0]
	}
}

func (f *follower) takeUnresolved(ts uint64) map[string]change.Change {
	changes := f.unresolved[ts]
	for _, c := range changes {
		f.unresolvedBytes -= int64(len(c.Value))
	}
	delete(f.unresolved, ts)
	return changes
}
