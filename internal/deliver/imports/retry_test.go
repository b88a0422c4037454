package imports

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// label comes and goes, and has its end.
func (s *site) label(id int64) {
	s.record(s.remove(s.put(aLabel, rule(row.Range(id).Start, row.Range(id).End))), 1)
}

// later lets time pass, in which the watcher notes which tables have rows.
func (s *site) later(d time.Duration) {
	s.check(s.findWitnesses(s.Context()))
	s.check(s.AwaitBegun(s.Context(), s.pass(d)))
}

// failsUnseen has a tool half fill the target in history that etcd drops while no watcher runs.
func (s *site) failsUnseen(tool string) {
	s.stop()
	s.remove(s.put(tool+"unwatched", ""))
	s.fill(target, s.pass(time.Hour))
	response, err := s.etcd.Put(s.Context(), "later", "")
	s.check(err)
	_, err = s.etcd.Compact(s.Context(), response.Header.Revision)
	s.check(err)
	s.start()
	s.record(gapSource, 1)
}

func TestARetryIsScannedWhateverTheFirstTryLabelled(t *testing.T) {
	for _, tool := range []string{lightningPrefix, restorePrefix} {
		t.Run(tool, func(t *testing.T) {
			s := newSite(t)
			key := s.put(tool+"first", "")
			s.label(target)
			s.fill(target, s.pass(0))
			s.ends(key, target)
			s.later(time.Hour)
			s.ends(s.put(tool+"second", ""), target)
			key = s.put(tool+"beside-another-label", "")
			s.label(busy)
			s.ends(key, target)
		})
	}
}

func TestARetryIsScannedThoughTheFirstTryIsStillSurveyed(t *testing.T) {
	s := newSite(t)
	first := s.put(lightningPrefix+"first", "")
	s.await("the proof", func() bool { return len(s.record(first, 0).Occupied) > 0 })
	s.fill(target, s.pass(0))
	s.later(0)
	second := s.put(lightningPrefix+"second", "")
	s.await("the proof", func() bool { return len(s.record(second, 0).Occupied) > 1 })
	s.cut(schema.LastIDKey, row.Range(target))
	s.remove(lightningPrefix)
	s.await("the reason", func() bool { return strings.Contains(fmt.Sprint(s.Trouble(0)), "cut off") })
	s.cut()
	s.ends(second, target)
}

func TestAnyToolMayResumeWhatWasFilledInDroppedHistory(t *testing.T) {
	for tool, other := range map[string]string{lightningPrefix: restorePrefix, restorePrefix: lightningPrefix} {
		t.Run(tool, func(t *testing.T) {
			s := newSite(t)
			s.failsUnseen(tool)
			s.later(2 * resumedWithin)
			s.ends(s.put(other+"next-run", ""), busy, target)
			s.safepoint.Store(s.pass(2 * resumedWithin))
			s.later(0)
			s.ends(s.put(other+"much-later", ""))
			s.ends(s.put(tool+"retry", ""), busy, target)

			s.safepoint.Store(s.pass(2 * resumedWithin))
			s.await("the gap to expire", func() bool {
				s.pass(cursorInterval)
				return !slices.ContainsFunc(s.Latest(), func(r *Record) bool { return r.Source == gapSource })
			})
		})
	}
}

func TestARetryIsScannedThoughEtcdLostTheFirstTry(t *testing.T) {
	s := newSite(t)
	key := s.put(lightningPrefix+"first", "")
	s.fill(target, s.pass(0))
	first := s.ends(key, target)
	s.safepoint.Store(s.pass(time.Hour))
	s.remove(ownPrefix + first.Name())
	s.later(time.Minute)
	s.ends(s.put(lightningPrefix+"second", ""), target)
	if s.record(key, 1).Until != first.Until {
		t.Error("the first try's tables are scanned again")
	}
}
