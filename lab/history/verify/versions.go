package verify

import (
	"cmp"
	"maps"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// versionedCopy is a copy that all consumers of a subscription write to by docs/consuming.md#versions.
// Unlike the other copies it takes every event, even those that reach a consumer long after it was replaced.
type versionedCopy struct {
	*ruleReader
	// highest is the highest epoch that it has met.
	highest uint64
}

// checkEpoch applies to Opened. An epoch must be above those of all earlier editions and generations, and the same throughout an edition.
func (s *stream) checkEpoch(epoch uint64) {
	s.epoch = epoch
	if s.Peek || s.g.repeated {
		return // the stream may be of another generation
	}
	var floor uint64
	for _, g := range s.g.earlier {
		for _, e := range g.editions {
			floor = max(floor, e.epoch)
		}
	}
	for e := s.edition.before; e != nil; e = e.before {
		floor = max(floor, e.epoch)
	}
	if epoch <= floor {
		s.fail(Versions, "its epoch %d is not above %d, which came before a seek, a change or an import", epoch, floor)
	}
	if other := s.edition.epoch; other != 0 && other != epoch && !s.edition.edit.Retried {
		s.fail(Versions, "its epoch is %d, but another stream of its edition had %d", epoch, other)
	}
	s.edition.epoch = max(s.edition.epoch, epoch)
}

func (s *stream) applyVersioned(e *record.Event) {
	if s.Peek {
		return
	}
	d := record.Delivery{Epoch: cmp.Or(e.Epoch, s.epoch), Rows: e.Rows}
	if e.Kind == record.Clear {
		d.Clears = []record.Cleared{{Keys: *e.Keys, BeforeTS: e.TS}}
	}
	c := s.g.copies.versioned
	if c.apply(&d); e.Kind == record.Reassigned && s.g.CopyUnsaid && len(s.g.Parts) == 1 { // Its copy is taken to be its own.
		maps.DeleteFunc(c.rows, func(key string, row versioned) bool { return row.version.Epoch < d.Epoch && !e.Keys.Contains(key) })
	}
	c.highest = max(c.highest, d.Epoch)
}

// checkVersionedCopy compares the part's keys with the store at a watermark, unless a later epoch has begun to clear them.
func (s *stream) checkVersionedCopy(watermark uint64) {
	c := s.g.copies.versioned
	if s.epoch < c.highest {
		return
	}
	for _, key := range s.g.truth.keys {
		if !s.part.keys[key] {
			continue
		}
		row := c.row(key)
		have := held{last: row.TS, exists: row.Value != ""}
		if flaw := have.flaw(s.g.truth.at(key, watermark), s.edition.keys[key], watermark); flaw != "" {
			s.fail(Versions, "at watermark %d, in a copy that keeps the highest version, %q %s", watermark, key, flaw)
			return
		}
	}
}

// checkVersionedEnd applies once every part has reached the last edition.
func (g *generation) checkVersionedEnd() {
	for _, key := range g.truth.keys {
		if _, followed := g.lastEdition().keys[key]; !followed && g.copies.versioned.row(key).Value != "" {
			g.result.add(Versions, g.name, "%q is no longer followed, and no clear voids %v", key, g.copies.versioned.row(key))
			return
		}
	}
}
