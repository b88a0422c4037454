package tables

import (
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

// CheckRoom fails if this puller has lately had no memory for the definitions from ts on.
func (s *Service) CheckRoom(ts uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if through := s.unfit.through(); through != 0 && ts <= through {
		return s.unfit.err
	}
	return nil
}

func (s *Service) refuseLocked(through uint64, what, otherRemedy string) error {
	err := status.Errorf(codes.ResourceExhausted, "%s need more than the %s that this puller's --memory-limit leaves them; raise it%s",
		what, humanize.IBytes(uint64(s.config.MemoryBytes)), otherRemedy)
	if through >= s.unfit.through() {
		s.unfit = unfit{through, err, time.Now().Add(unfitFor)}
	}
	return err
}

// refuseTablesLocked is for a snapshot at ts that does not fit. An old one says nothing of the present.
func (s *Service) refuseTablesLocked(ts uint64) error {
	if tso.Sub(s.config.Now(), ts) < unfitFor {
		ts = math.MaxUint64 - 1
	}
	return s.refuseLocked(ts, "TiDB's definitions", "")
}

// fit makes room for what f has just added. The store is the truth, so the furthest follower forgets its past.
// One that has gone back for somebody fails if the DDLs since then do not fit.
func (f *follower) fit() error {
	s := f.service
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fitsLocked() {
		return nil
	}
	furthest := s.furthestLocked()
	for _, kept := range []time.Duration{unusedFor, 0} { // Streams that keep up need the last few seconds.
		if furthest.weight.past > 0 && !s.fitsLocked() {
			furthest.forget(tso.Add(furthest.history.To, -kept))
			clear(furthest.selectors) // Each has its share of the past.
		}
	}
	switch {
	case f.weight.tables > s.config.MemoryBytes:
		return s.refuseTablesLocked(f.history.To)
	case f == furthest || s.fitsLocked():
		return nil
	}
	return s.refuseLocked(f.history.From, "TiDB's definitions and the DDLs since the position", ", or seek to now with a snapshot")
}

// fitsLocked counts the tables once, since followers share them.
func (s *Service) fitsLocked() bool {
	var tables, past int64
	for _, f := range s.followers {
		tables, past = max(tables, f.weight.tables), past+f.weight.past
	}
	return tables+past <= s.config.MemoryBytes
}

func (f *follower) forget(ts uint64) {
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
