package keyed

import (
	"slices"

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
	if w.IsCache() {
		return t, nil
	}
	if other := w.places[t.place]; other != nil {
		return nil, destination.Permanentf("tables %q.%q and %q.%q would both be written to %.200q; put {schema} and {table} in the URI, or remove one of them",
			other.Database, other.Name, t.Database, t.Name, t.place)
	}
	w.places[t.place] = t
	return t, nil
}

// Define stores the entries of the tables before any of their rows, and the sweeps of the rows that go.
func (w *Writer) Define(s destination.Schema) error {
	if s.Listed != nil {
		w.places = map[string]*table{}
		if beginner, ok := w.store.(Beginner); ok {
			beginner.Begin(w.version(s.TS))
		}
	}
	for _, c := range s.Changes {
		if c.Before != nil {
			if former := w.tables.ByID[schema.PhysicalIDs(c.Before)[0]]; former != nil {
				delete(w.places, former.place)
			}
		}
	}
	step, err := w.tables.Take(s)
	if err != nil {
		return err
	}
	if vacated := w.tables.Vacated(step, w.entries); s.Listed != nil {
		err = w.matchList(step.Defined, vacated)
	} else {
		w.followChange(s, step.Defined, vacated)
	}
	if err != nil {
		return err
	}
	for _, id := range step.Defined {
		if entry := w.entries[id]; w.tables.Enter(id, &entry.Entry) {
			entry.Place = w.tables.ByID[id].place
			w.entries[id], w.unsavedIDs[id] = entry, true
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

func (w *Writer) version(ts uint64) destination.Version {
	return destination.Version{Epoch: w.epoch, CommitTS: ts}
}

// vacate puts sweeps in the place of some ids' entries. A table of thousands of partitions takes one.
func (w *Writer) vacate(ids []int64, beforeTS uint64, isLate func(tableEntry) bool) {
	type group struct {
		place string
		late  bool
	}
	groups := map[group][]int64{}
	for _, id := range ids {
		if g := (group{w.entries[id].Place, isLate(w.entries[id])}); !w.tables.Spares(id) {
			groups[g] = append(groups[g], id)
		}
		w.unsavedIDs[id] = true
		delete(w.entries, id)
		delete(w.leftOut, id)
	}
	for g, ids := range groups {
		w.addSweep(g.place, row.Ranges(ids), beforeTS, g.late)
	}
}

// followChange lets old rows stay only where a scan is to overwrite them.
func (w *Writer) followChange(s destination.Schema, defined, vacated []int64) {
	w.progress.AheadTS = max(w.progress.AheadTS, s.TS)
	reloaded := map[string]bool{}
	for _, c := range s.Changes {
		if c.Snapshot {
			reloaded[w.tables.ByID[schema.PhysicalIDs(c.After)[0]].place] = true
		}
	}
	w.vacate(vacated, s.TS, func(e tableEntry) bool { return reloaded[e.Place] })
	if w.IsCache() { // It may have noted that there was no such row.
		w.sweepAllOf(defined, everything)
	}
}

// matchList makes the copy match the tables with which a stream begins, whatever has happened since the state was saved.
func (w *Writer) matchList(listed, vacated []int64) error {
	isSought := w.progress.Generation != 0 && w.progress.Generation != w.part.Generation
	if err := w.withdraw(); err != nil {
		return err
	}
	if w.IsCache() && (isSought || w.lacking) { // Nobody knows which changes it has missed.
		w.sweepAllOf(listed, everything)
	}
	if !w.IsCache() {
		if err := w.arrangeRefills(listed, vacated); err != nil {
			return err
		}
	}
	w.lacking, w.progress.Generation, w.progress.AheadTS = false, w.part.Generation, max(w.progress.AheadTS, w.progress.ResumeTS)
	w.raiseSweeps()
	w.vacate(vacated, w.tables.TS+1, func(e tableEntry) bool { return w.places[e.Place] != nil || w.tables.IsAhead(e.Entry) })
	return nil
}

// withdraw takes the watermark away if it no longer holds.
func (w *Writer) withdraw() error {
	if !w.withdrawn {
		return nil
	}
	w.withdrawn, w.watermark = false, 0
	return w.store.Publish(w.ctx, 0, destination.Version{})
}

// arrangeRefills asks for the rows that the destination lacks. A table that is new to the state may have rows all the same, which
// a lost state or a deleted subscription has left. If its own rows are all to come, then they come as of the list or later.
func (w *Writer) arrangeRefills(listed, vacated []int64) error {
	refills := w.tables.Refills(vacated, w.entries)
	unknown := slices.DeleteFunc(slices.Clone(listed), func(id int64) bool { return w.entries[id].SubscriptionID == w.part.ID })
	if w.lacking {
		refills, unknown = listed, listed
	}
	switch asked, err := addressed.Owe(w.ctx, w.part.Catalog, w.epoch, refills); {
	case err != nil:
		return err
	case asked:
		return destination.ErrChanged
	case len(unknown) == 0:
		return nil
	}
	owed, err := w.part.Owed(w.ctx)
	if err == nil {
		w.sweepAllOf(unknown, owed)
	}
	return err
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
			w.addSweep(t.place, everything, w.tables.TS, true)
		}
	}
}

// ClearTables has the rows stay until they are overwritten, unless new rules may withhold them.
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
			w.addSweep(t.place, t.keys().Intersect(bounds), beforeTS, !w.part.Scope().NewlyWithholds)
		}
	}
	return w.saveAndSweep()
}
