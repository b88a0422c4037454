package imports

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const aLabel = "/pd/7/region_label/a"

func TestRestoredRowsAreNotTakenForOldOnes(t *testing.T) {
	s := newSite(t)
	s.cut(schema.LastIDKey)
	key := s.put(restorePrefix+"a", "")
	s.fill(target, backupTS)
	s.check(s.findWitnesses(t.Context()))
	s.cut()
	s.ends(key, target)
}

func TestAnImportThatBeginsUnwatchedMayHaveFilledAnyTable(t *testing.T) {
	s := newSite(t)
	s.stop()
	key := s.put(restorePrefix+"a", "")
	s.fill(target, backupTS)
	s.start()
	s.ends(key, busy, target)
}

func TestARowThatWasDeletedAndImportedProvesNothing(t *testing.T) {
	s := newSite(t)
	from := s.pass(0)
	s.write(rowOf(busy), "", s.pass(time.Second))
	s.fill(busy, s.pass(2*time.Second))
	if ids, err := s.occupied(t.Context(), &Record{Revision: 1 << 30, From: from}, nil); len(ids) > 0 || err != nil {
		t.Errorf("%v count as occupied (error: %v)", ids, err)
	}
}

func TestAToolMayResumeTheTablesOfItsLastDay(t *testing.T) {
	s := newSite(t)
	key := s.put(restorePrefix+"first", "")
	s.fill(target, backupTS)
	s.ends(key, target)
	s.check(s.findWitnesses(t.Context()))
	s.safepoint.Store(s.pass(time.Hour))
	s.check(s.AwaitBegun(t.Context(), s.pass(0)))
	s.ends(s.put(lightningPrefix+"other", ""))
	s.ends(s.put(restorePrefix+"second", ""), target)
	s.check(s.AwaitBegun(t.Context(), s.pass(resumedWithin)))
	last := s.ends(s.put(restorePrefix+"next-day", ""), target)

	s.pass(resumedWithin + 2*notice)
	s.safepoint.Store(s.pass(0))
	s.await("the records to expire", func() bool { return s.pass(cursorInterval) > last.Until && len(s.Latest()) == 0 })
	s.check(s.AwaitBegun(t.Context(), s.pass(0)))
	s.ends(s.put(restorePrefix+"third", ""))
}

func TestOnlyALabelThatIsScannedAfterATaskStandsInForIt(t *testing.T) {
	s := newSite(t)
	early, late := s.put(lightningPrefix+"early", ""), s.put(lightningPrefix+"late", "")
	s.record(s.remove(s.put(aLabel, rule(row.Range(target).Start, row.Range(target).End))), 1)
	s.fill(target, s.pass(0))
	if r := s.ends(early, target); !r.FilledKeys().Labelled.Overlaps(row.Range(target)) {
		t.Error("the table is scanned twice")
	}
	s.pass(2 * notice)
	if r := s.ends(late, target); len(r.Labelled) > 0 {
		t.Error("a scan before the task's end stands in for the task's")
	}
}

func TestNothingPassesARestoreUntilItsTablesAreKnown(t *testing.T) {
	s := newSite(t)
	s.cut(schema.LastIDKey)
	key := s.put(restorePrefix+"a", "")
	s.await("the reason", func() bool { return strings.Contains(fmt.Sprint(s.Trouble(0)), "cut off") })
	later := tso.Add(s.pass(0), notice)
	for range 3 { // Each round reads the clock.
		before := s.clock.Load()
		s.await("a round", func() bool { return s.clock.Load() > before })
	}
	if s.Knows(later) {
		t.Error("watermarks may pass a restore that holds no table")
	}
	if s.cut(); s.record(key, 0).Import().FirstID != 9 {
		t.Error("it holds other tables than the new ones")
	}
}

func TestAnImportEndsThoughAShardIsCutOff(t *testing.T) {
	s := newSite(t)
	key := s.put(restorePrefix+"a", "")
	s.fill(target, backupTS)
	s.cut(schema.IDKeys(8, 8))
	s.ends(key, target, 7, 8)
}

func TestAToolMayResumeTheTablesOfItsLastRunAtAnyTime(t *testing.T) {
	s := newSite(t)
	key := s.put(lightningPrefix+"friday", "")
	s.fill(target, s.pass(0))
	s.ends(key, target)
	s.check(s.findWitnesses(t.Context()))
	s.check(s.AwaitBegun(t.Context(), s.pass(time.Hour)))
	s.ends(s.put(lightningPrefix+"friday-again", ""), target)
	other := s.ends(s.put(restorePrefix+"other", ""))

	s.safepoint.Store(s.pass(3 * resumedWithin))
	s.await("records to expire", func() bool {
		s.pass(cursorInterval)
		return !slices.ContainsFunc(s.Latest(), func(r *Record) bool { return r.Name() == other.Name() })
	})
	s.check(s.AwaitBegun(t.Context(), s.pass(0)))
	s.ends(s.put(lightningPrefix+"monday", ""), target)
	s.safepoint.Store(s.pass(time.Hour))
	s.check(s.AwaitBegun(t.Context(), s.pass(0)))
	s.ends(s.put(lightningPrefix+"again", ""), target)
}

func TestATableThatIsEmptiedAfterTheToolHasBegunIsScanned(t *testing.T) {
	s := newSite(t)
	key := s.put(lightningPrefix+"a", "")
	s.await("the proof", func() bool { return len(s.record(key, 0).Occupied) > 0 })
	s.write(rowOf(busy), "", s.pass(time.Minute))
	s.fill(busy, s.pass(time.Minute))
	var missed error
	if len(s.record(s.remove(key), 1).Filled) == 0 {
		missed = errors.New("no table is scanned")
	}
	testtool.KnownIssue(t, "writes-that-no-feed-carries", missed)
}
