package verify

import (
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// A generation may have rows to deliver that its own call did not ask for: those that the last one still
// owed, those of a rescan that it goes back behind, and all of them if it comes from an outdated export.

// isSought reports whether a seek began g.
func (g *generation) isSought() bool {
	return len(g.earlier) > 0 && !g.previous().Deleted && g.Divides == nil
}

func (g *generation) exported() *generation { return g.earlier[g.Restores.Generation] }

// isOutdated reports whether g was imported from an export that is older than a seek, or than another import.
func (g *generation) isOutdated() bool {
	return g.Restores != nil && g.exported() != g.previous()
}

// hadSnapshot reports whether the subscription has had one, up to and including g.
func (g *generation) hadSnapshot() bool {
	switch {
	case g.Snapshot:
		return true
	case g.Restores != nil:
		return g.exported().hadSnapshot() || g.isOutdated() && g.previous().hadSnapshot()
	}
	return (g.isSought() || g.Divides != nil) && g.previous().hadSnapshot()
}

func (g *generation) refills() bool { return g.isOutdated() && (g.hadSnapshot() || g.cannotReplay()) }

// replayedFrom returns the earliest start of the seeks since g's export. A loss of PD's etcd may have hidden those.
func (g *generation) replayedFrom() uint64 {
	earliest := uint64(math.MaxUint64)
	for _, since := range g.earlier[g.Restores.Generation+1:] {
		if since.isSought() && (g.LostTS == 0 || g.history.LedgerKept) && !g.hadSnapshot() && !g.opensWithSnapshot() {
			earliest = min(earliest, since.StartTS)
		}
	}
	return earliest
}

// cannotReplay reports whether g brings every row in place of a replay whose history is gone.
func (g *generation) cannotReplay() bool {
	wentBack := func(since *generation) bool { return since.isSought() && since.StartTS < g.SafePoint }
	return g.opensWithSnapshot() && slices.ContainsFunc(g.earlier[g.Restores.Generation+1:], wentBack)
}

func (g *generation) opensWithSnapshot() bool {
	return slices.ContainsFunc(g.Streams, func(s *record.Stream) bool { return len(s.Events) > 0 && s.Events[0].Snapshot })
}

// mayReplay reports whether g takes only changes, and its export may be older than a replay or a clear. It must then go back behind those.
func (g *generation) mayReplay() bool {
	wentBack := func(s *record.Stream) bool { return s.Restored }
	return g.Restores != nil && !g.exported().hadSnapshot() && (g.isOutdated() || slices.ContainsFunc(g.exported().Streams, wentBack))
}

// earliestStart allows for such a replay, if a seek since the export went back behind its start.
func (g *generation) earliestStart() uint64 {
	earliest := g.EarliestTS
	if g.mayReplay() {
		for _, since := range g.earlier[g.Restores.Generation:] {
			earliest = min(earliest, since.StartTS)
		}
	}
	return earliest
}

// addRecoveredEdition goes on from the saved one. Whether that needs a refill is for fairfeed to know, and for the copies to show.
func (g *generation) addRecoveredEdition(edit record.Edit) {
	saved, refilled := g.exported().editions[g.Restores.Edits], g.Edition > g.LostTS
	if refilled {
		edit.Rescan = g.Keys
	}
	g.addEdition(edit, saved)
	for key, now := range g.lastEdition().keys {
		if !refilled && !g.KeepsCopies || refilled && !g.hadSnapshot() {
			now.whole, now.since = false, 0
			g.lastEdition().keys[key] = now
		}
	}
}

// repeatsRescan reports whether g was sought to before a rescan or a refill.
func (g *generation) repeatsRescan() bool {
	for e := g; g.isSought() && e != nil; e = e.predecessor() {
		for _, edition := range e.editions {
			if len(edition.edit.Rescan) > 0 && edition.ts > g.StartTS {
				return true
			}
		}
	}
	return false
}

// predecessor returns the generation whose state g took over, or nil if a create began g.
func (g *generation) predecessor() *generation {
	switch {
	case g.Restores != nil:
		return g.exported()
	case g.isSought() || g.Divides != nil:
		return g.previous()
	}
	return nil
}

// mayOweRows reports whether some part may have ended without acknowledging the end of its snapshot.
func (g *generation) mayOweRows() bool {
	if !g.lastEdition().snapshot {
		return false
	}
	for part := range g.Parts {
		acks := slices.DeleteFunc(slices.Clone(g.Acks), func(a record.Ack) bool { return g.Streams[a.Stream].Part != part })
		isWhole := func(a record.Ack) bool { return g.event(a.Place).Watermark != 0 }
		settles := func(a record.Ack) bool {
			mayUndo := func(b record.Ack) bool {
				return !isWhole(b) && b.Stream != a.Stream && (!b.Confirmed || b.Ended > a.Began)
			}
			return a.Confirmed && isWhole(a) && !slices.ContainsFunc(acks, mayUndo)
		}
		if g.Retried || len(g.Edits) > 0 || !slices.ContainsFunc(acks, settles) {
			return true
		}
	}
	return false
}

// carryOver amends the edition that a seek or an import began g with.
func (g *generation) carryOver(e *edition) {
	if g.Restores != nil {
		exported := g.exported().lastEdition()
		e.snapshot, e.rolling = e.snapshot || exported.snapshot, e.rolling || exported.rolling
		for key, now := range e.keys {
			now.scanned = exported.keys[key].scanned
			e.keys[key] = now
		}
		return
	}
	if g.repeatsRescan() {
		e.snapshot, e.rolling = true, true
	}
	if g.isSought() && !g.Snapshot && g.previous().mayOweRows() {
		e.snapshot, e.rolling = true, true
		g.oweUndelivered(e)
	}
}

// oweUndelivered requires the rows that the last generation had to deliver, and of whose keys nothing has come since they were asked for.
func (g *generation) oweUndelivered(e *edition) {
	owed := g.previous().lastEdition()
	if len(owed.parts) != len(e.parts) {
		return
	}
	delivered := map[string]bool{}
	for _, earlier := range slices.Backward(g.earlier) {
		for _, s := range earlier.Streams {
			for _, event := range s.Events {
				for _, row := range event.Rows {
					delivered[row.Key] = delivered[row.Key] || !s.Peek
				}
			}
		}
		if earlier.Snapshot && earlier.Restores == nil {
			break
		}
	}
	for i, p := range e.parts {
		for number, key := range g.truth.keys {
			if owed.parts[i].snapshot.Bit(number) == 1 && !delivered[key] && g.truth.at(key, g.StartTS).value != "" {
				p.snapshot.SetBit(&p.snapshot, number, 1)
			}
		}
	}
}

// repeatsRescan reports whether a sink was sought to before a rescan or a refill, at this destination or an earlier one.
func (s *sink) repeatsRescan(e *epoch) bool {
	for at := s; at != nil && e.Cause == record.Sought; at = at.movedFrom {
		if slices.ContainsFunc(at.epochs, func(earlier *epoch) bool {
			return earlier.Latest > e.StartTS && (len(earlier.Rescan) > 0 || earlier.refills)
		}) {
			return true
		}
	}
	return false
}
