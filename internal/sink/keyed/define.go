package keyed

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

var everything = keys.Set{keys.Everything}

func (w *Writer) newTable(described *addressed.Table) (*table, error) {
	layout, err := w.Layout(described)
	if err != nil {
		return nil, destination.Permanentf("table %q.%q: %w", described.Database, described.Name, err)
	}
	t := &table{Table: described, Layout: layout, place: layout.Place()}
	t.reached = cmp.Or(w.reached[t.place], new(atomic.Uint64))
	w.reached[t.place] = t.reached
	if w.IsCache() {
		return t, nil
	}
	if other := w.places[t.place]; other != nil {
		return nil, destination.Permanentf("tables %q.%q and %q.%q would both be written to %.200q; put {schema} and {table} in the URI, or remove one of them",
			other.Database, other.Name, t.Database, t.Name, t.place)
	}
	w.places[t.place], w.names[t.FullName()] = t, t
	return t, nil
}

// Define stores the entries of the tables before any of their rows, and the sweeps of the rows that go.
func (w *Writer) Define(s destination.Schema) error {
	if s.Listed != nil {
		w.places, w.names = map[string]*table{}, map[addressed.Name]*table{}
		if beginner, ok := w.store.(Beginner); ok {
			beginner.Begin(w.version(s.TS))
		}
	}
	for _, c := range s.Changes {
		if c.Before != nil {
			if former := w.tableOf(c.Before); former != nil {
				delete(w.places, former.place)
				delete(w.names, former.FullName())
			}
		}
	}
	s.Changes = w.spareSwappedOut(s.Changes)
	step, err := w.tables.Take(s)
	if err != nil {
		return err
	}
	vacated := w.tables.Vacated(step, w.entries)
	arrivals, err := w.arrivals(s, vacated)
	if err != nil {
		return err
	}
	if s.Listed != nil {
		err = w.matchList(step.Defined, vacated, w.findDisplaced(arrivals))
	} else {
		err = w.followChange(s, step.Defined, vacated)
	}
	if err == nil && s.Unseen {
		w.disown()
	}
	if err == nil {
		err = w.rehouse(arrivals)
	}
	if err != nil {
		return err
	}
	for _, id := range step.Defined {
		if entry := w.entries[id]; w.tables.Enter(id, &entry.Entry) {
			entry.Place = w.tables.ByID[id].place
			w.updateLeftOut(id, entry) // What another subscription has left out counts only from now on.
		}
	}
	return w.saveAndSweep()
}

// saveAndSweep starts the sweeps that wait for no rows.
func (w *Writer) saveAndSweep() error {
	err := w.save()
	if err == nil {
		w.startSweeps(func(s *sweep, _ string) bool { return !s.Late })
	}
	return err
}

func (w *Writer) tableOf(definition *fairfeedv1.Table) *table {
	return w.tables.ByID[schema.PhysicalIDs(definition)[0]]
}

func (w *Writer) version(ts uint64) destination.Version {
	return destination.Version{Epoch: w.epoch, CommitTS: ts}
}

// vacate puts sweeps in the place of some ids' entries. A table of thousands of partitions takes one.
func (w *Writer) vacate(ids []int64, beforeTS uint64, isLate func(tableEntry) bool) {
	type group struct {
		place string
		name  addressed.Name
		late  bool
	}
	groups := map[group][]int64{}
	for _, id := range ids {
		if entry := w.entries[id]; !w.tables.Spares(id) {
			g := group{entry.Place, entry.Name, isLate(entry)}
			groups[g] = append(groups[g], id)
		}
		w.unsavedIDs[id] = true
		delete(w.entries, id)
		delete(w.leftOut, id)
	}
	for g, ids := range groups {
		w.addSweep(g.place, row.Ranges(ids), &sweep{TS: beforeTS, Late: g.late, Awaits: g.name})
	}
}

// followChange lets old rows stay only where a scan is to replace them.
func (w *Writer) followChange(s destination.Schema, defined, vacated []int64) error {
	if err := w.checkNoneAhead(s.TS, vacated); err != nil {
		return err
	}
	w.progress.AheadTS = max(w.progress.AheadTS, s.TS)
	reloaded := map[*table]bool{}
	for _, c := range s.Changes {
		if c.Snapshot {
			reloaded[w.tableOf(c.After)] = true
		}
		home := w.homes[c.Before.GetId()]
		if home == "" || w.part.Keeps(c) {
			continue
		}
		if former := s.FormerIDs[c.Before.Id]; len(former) > 0 {
			w.addSweep(home, row.Ranges(former), &sweep{TS: s.TS})
		}
		if c.After == nil {
			w.setHolding(home, nil)
		}
	}
	w.vacate(vacated, s.TS, func(e tableEntry) bool { return reloaded[w.places[e.Place]] || reloaded[w.names[e.Name]] })
	if w.IsCache() { // It may have noted that there was no such row.
		w.sweepAllOf(defined, everything)
	}
	return nil
}

// checkNoneAhead ends the turn if rows have gone ahead of a schema change that moves them, as when that had no diff.
// No version tells those from the rows that replace them, until there is another epoch. Nothing says where former owners' rows
// went, so those count for every id that stays under another address.
func (w *Writer) checkNoneAhead(ts uint64, vacated []int64) error {
	spoiled := map[string]bool{}
	for _, id := range vacated {
		entry, t := w.entries[id], w.tables.ByID[id]
		reached, moves := w.reached[entry.Place], t != nil && t.Address != entry.Address
		if (reached != nil && reached.Load() >= ts || moves && w.inheritedTS > ts) && !w.IsCache() {
			spoiled[entry.Place] = true
		}
	}
	if len(spoiled) == 0 {
		return nil
	}
	var marks []Entry
	for place := range spoiled {
		marks = append(marks, spoiling(place))
	}
	if err := w.store.Save(w.ctx, marks); err != nil {
		return err
	}
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(w.entries)), func(id int64) bool { return !spoiled[w.entries[id].Place] })
	return w.part.Renew(w.ctx, row.Ranges(ids))
}

// matchList makes the copy match the tables with which a stream begins, whatever has happened since the state was saved.
// What it voids is of earlier epochs, so that no sweep can take a row that replaces another, nor miss one that went ahead.
func (w *Writer) matchList(listed, vacated, displaced []int64) error {
	if err := w.withdraw(); err != nil {
		return err
	}
	scope := w.part.Scope()
	// A table that is new to the state may have rows all the same, which a lost state or a deleted subscription has left.
	unknown := slices.DeleteFunc(slices.Clone(listed), func(id int64) bool { return !w.lacking && w.entries[id].SubscriptionID == w.part.ID })
	if w.IsCache() {
		w.sweepAllOf(w.findPassedBy(listed, slices.Concat(unknown, vacated)), everything)
	} else if err := w.secure(listed, vacated, displaced); err != nil {
		return err
	} else {
		w.sweepAllOf(unknown, scope.Owed)
	}
	w.lacking, w.progress.Generation, w.progress.Epoch = false, w.part.Generation, w.epoch
	w.progress.AheadTS = max(w.progress.AheadTS, w.progress.ResumeTS)
	w.raiseSweeps()
	w.vacate(vacated, 0, func(e tableEntry) bool {
		return w.places[e.Place] != nil || w.names[e.Name] != nil || w.tables.IsAhead(e.Entry)
	})
	for place := range w.spoiled {
		if w.mended = append(w.mended, place); !w.part.Skips.Any() {
			w.addSweep(place, everything, &sweep{TS: w.tables.TS, Late: true})
		}
	}
	clear(w.spoiled)
	w.hastenSweeps(scope.Narrowed)
	return nil
}

// findPassedBy returns the listed ids of which a cache may have missed changes. Those of moved are new to their places.
func (w *Writer) findPassedBy(listed, moved []int64) []int64 {
	if w.progress.Generation != w.part.Generation {
		return listed
	}
	return addressed.Within(listed, row.Ranges(moved).Union(w.part.Scope().Changed))
}

// secure fails unless this stream brings the rows that the destination lacks or is to lose, in an epoch of which it has none.
func (w *Writer) secure(listed, vacated, displaced []int64) error {
	lacked := slices.DeleteFunc(slices.Clone(listed), func(id int64) bool { return !w.lacking && !w.spoiled[w.tables.ByID[id].place] })
	present := slices.DeleteFunc(slices.Clone(displaced), func(id int64) bool { return w.tables.ByID[id] == nil })
	refills := row.Ranges(slices.Concat(lacked, w.tables.Refills(vacated, w.entries), present))
	if voided := slices.Concat(vacated, lacked, displaced); w.progress.Epoch == w.epoch && len(voided) > 0 {
		return w.part.Renew(w.ctx, refills.Union(row.Ranges(voided)))
	}
	return w.part.Secure(w.ctx, refills)
}

// withdraw takes the watermark away if it no longer holds.
func (w *Writer) withdraw() error {
	if !w.withdrawn {
		return nil
	}
	w.withdrawn, w.watermark = false, 0
	return w.store.Publish(w.ctx, 0, destination.Version{})
}

// meets reports whether there is such a table, and a set has some of its keys.
func (t *table) meets(set keys.Set) bool {
	return t != nil && slices.ContainsFunc(t.keys(), set.Overlaps)
}

func (t *table) keys() keys.Set { return row.Ranges(schema.PhysicalIDs(t.Table.Table)) }

func (w *Writer) tablesOf(ids []int64) map[*table]bool {
	tables := map[*table]bool{}
	for _, id := range ids {
		tables[w.tables.ByID[id]] = true
	}
	return tables
}

// sweepAllOf sweeps the places of some present ids, whoever wrote their rows. It leaves out the tables that have keys beyond a set.
func (w *Writer) sweepAllOf(ids []int64, within keys.Set) {
	for t := range w.tablesOf(ids) {
		if len(t.keys().Subtract(within)) == 0 && !w.part.Skips.Any() {
			w.addSweep(t.place, everything, &sweep{TS: w.tables.TS, Late: true})
		}
	}
}

// ClearTables has the rows stay until they are overwritten, unless new rules narrow their table.
func (w *Writer) ClearTables(cleared keys.Share, _ []int64, beforeTS uint64) error {
	bounds := cleared.Bounds()
	ids := w.tables.Within(bounds)
	for _, id := range ids {
		if entry := w.entries[id]; entry.LeftOut.Clear(id, cleared, beforeTS) {
			w.updateLeftOut(id, entry)
		}
	}
	for t := range w.tablesOf(ids) {
		if !w.part.Skips.Any() {
			w.addSweep(t.place, t.keys().Intersect(bounds), &sweep{TS: beforeTS, Late: !t.meets(w.part.Scope().Narrowed)})
		}
	}
	return w.saveAndSweep()
}
