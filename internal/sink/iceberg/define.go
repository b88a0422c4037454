package iceberg

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A table follows what Iceberg can say in its metadata. For anything else it lacks its rows: a rename, a column that is added with a
// value, a list that differs from the state. Readers keep its last snapshot meanwhile. The flush that stores the flag then asks for a rescan,
// which begins an epoch. The list of that epoch takes the flag and the old rows away, and the position then says what is owed.

// Passes implements destination.Passer, so that a schema change costs no commit.
func (*writer) Passes([]*fairfeedv1.TableChange) bool { return true }

// Define implements destination.TableWriter.
func (w *writer) Define(s destination.Schema) error {
	if s.Listed != nil {
		return w.matchList(s.Listed)
	}
	var created []*fairfeedv1.Table
	for _, c := range s.Changes {
		created = append(created, c.After)
	}
	if err := w.learnFieldIDs(created); err != nil {
		return err
	}
	// former has the table of each changed id whose rows the stream will not bring.
	former := map[int64]*table{}
	voided, _ := w.part.Voided(s)
	var ended []*table
	for _, c := range s.Changes {
		if c.Before != nil {
			t := w.tables[nameOf(c.Before.Database, c.Before.Name)]
			w.endWindow(t)
			ended = append(ended, t)
		}
	}
	if err := w.awaitWindows(); err != nil {
		return err
	}
	for _, t := range ended {
		for _, id := range t.IDs {
			if delete(w.byID, id); (t.hasFiles() || t.Lacking) && !voided.Overlaps(row.Range(id)) {
				former[id] = t
			}
		}
		t.definition = nil
	}
	for _, c := range s.Changes {
		if c.After == nil {
			continue
		}
		t, filesFit, err := w.define(c.After, voided)
		if err == nil && filesFit && !t.Lacking {
			filesFit, err = w.exactValuesFit(t, c)
		}
		if err != nil {
			return err
		}
		if !filesFit && t.hasFiles() || slices.ContainsFunc(t.IDs, func(id int64) bool { return former[id] != nil && former[id] != t }) {
			t.lack()
		}
	}
	return w.dropUndefined(ended)
}

// learnFieldIDs adds an entry for each table that has none. If the sink has no layout for a table that the catalog has, as after
// the loss of the states, its fields get ids that no earlier schema has used.
func (w *writer) learnFieldIDs(definitions []*fairfeedv1.Table) error {
	unknown := map[name]*table{}
	for _, definition := range definitions {
		if definition == nil {
			continue
		}
		n := nameOf(definition.Database, definition.Name)
		if w.tables[n] == nil {
			w.newTable(&entry{name: n})
		}
		if t := w.tables[n]; t.layout.Fields == nil {
			unknown[n] = t
		}
	}
	return w.each(slices.Collect(maps.Values(unknown)), func(ctx context.Context, t *table) error {
		m, err := w.loadOwn(ctx, t.name)
		if m != nil {
			t.layout.LastID = m.LastColumnID
		} else if isRefusal(err) { // The table's publication will say so.
			return nil
		}
		return err
	})
}

// exactValuesFit reports whether exactColumn stays right through a change. It has values as text, under their columns' names.
func (w *writer) exactValuesFit(t *table, c *fairfeedv1.TableChange) (bool, error) {
	var outdated []string
	for _, was := range c.Before.GetColumns() {
		if !slices.ContainsFunc(c.After.Columns, func(now *fairfeedv1.Column) bool {
			return now.Id == was.Id && now.Name == was.Name && now.GetScale() == was.GetScale()
		}) {
			outdated = append(outdated, was.Name)
		}
	}
	if len(outdated) == 0 {
		return true, nil
	}
	group, ctx := errgroup.WithContext(w.ctx)
	group.SetLimit(max(min(w.jobBytes()/readerBytes(groupBytes, len(t.columns)), fanIn), 1))
	for _, f := range withContent(append(filesOf(t.manifests), t.added...), contentData) {
		group.Go(func() error { return contain.Run(func() error { return w.findExact(ctx, f, outdated) }) })
	}
	if err := group.Wait(); !errors.Is(err, errHasExact) && !errors.Is(err, fs.ErrNotExist) {
		return true, err
	}
	return false, nil
}

// define takes from a table the rows that are voided, and those of the ids that it no longer has.
func (w *writer) define(definition *fairfeedv1.Table, voided keys.Set) (t *table, filesFit bool, _ error) {
	n, ids := nameOf(definition.Database, definition.Name), schema.PhysicalIDs(definition)
	if t = w.tables[n]; t.definition != nil {
		return nil, false, destination.Permanentf("two tables would both be written to %s, and Iceberg takes only one under each name; give one another name with --route", n)
	}
	if err := w.void(t, row.Ranges(t.IDs).Subtract(row.Ranges(ids).Subtract(voided))); err != nil {
		return nil, false, err
	}
	next, filesFit := t.layout.evolve(definition)
	if !slices.Equal(next.Fields, t.layout.Fields) {
		// A snapshot is published with the present columns, which an earlier version's watermark does not have.
		t.isChanged, t.Compacted, t.reshapedAfter = true, version{}, w.state.Sequence
	}
	t.definition, t.layout, t.columns, t.IDs = definition, next, next.columns(definition), ids
	for _, id := range ids {
		w.byID[id] = t
	}
	return t, filesFit, nil
}

func (w *writer) dropUndefined(tables []*table) error {
	for _, t := range tables {
		if t.definition == nil {
			if err := w.void(t, everything); err != nil {
				return err
			}
			t.IDs, t.Lacking, t.isShown = nil, false, false
		}
	}
	return nil
}

var everything = keys.Set{keys.Everything}

// matchList makes the tables match those with which a stream begins, whatever has happened since the state was stored.
func (w *writer) matchList(listed []*fairfeedv1.Table) error {
	known, scope := w.allTables(), w.part.Scope()
	stale := w.findStale(listed)
	if err := w.part.Secure(w.ctx, stale); err != nil {
		return err
	}
	if err := w.learnFieldIDs(listed); err != nil {
		return err
	}
	clear(w.byID)
	isNarrowed := func(t *table) bool {
		return t.Narrowed || slices.ContainsFunc(row.Ranges(t.IDs), scope.Narrowed.Overlaps)
	}
	for _, t := range known {
		t.definition, t.Narrowed = nil, isNarrowed(t)
	}
	for _, definition := range listed {
		t, _, err := w.define(definition, stale)
		if err != nil {
			return err
		}
		t.Lacking, t.Narrowed = false, isNarrowed(t)
	}
	w.state.AheadTS = max(w.state.AheadTS, w.state.ResumeTS)
	return w.dropUndefined(known)
}

// findStale returns the keys of the listed tables that differ from the state.
// No change has said what became of their rows, and their files may hold a column that is now withheld.
func (w *writer) findStale(listed []*fairfeedv1.Table) keys.Set {
	var held, stale []int64
	for _, t := range w.tables {
		held = append(held, t.IDs...)
	}
	heldKeys := row.Ranges(held)
	for _, definition := range listed {
		ids := schema.PhysicalIDs(definition)
		differs := !w.part.Scope().Skipped || slices.ContainsFunc(row.Ranges(ids), heldKeys.Overlaps)
		if t := w.tables[nameOf(definition.Database, definition.Name)]; t != nil {
			next, _ := t.layout.evolve(definition)
			differs = t.Lacking || !slices.Equal(t.IDs, ids) || !slices.Equal(next.Fields, t.layout.Fields)
		}
		if differs {
			stale = append(stale, ids...)
		}
	}
	return row.Ranges(stale)
}

// ClearTables implements destination.TableWriter.
func (w *writer) ClearTables(cleared keys.Share, _ []int64, _ uint64) error {
	if err := w.endWindows(); err != nil {
		return err
	}
	bounds := cleared.Bounds()
	for _, t := range w.tables {
		if err := w.void(t, row.Ranges(t.IDs).Intersect(bounds)); err != nil {
			return err
		}
	}
	return nil
}

// void takes some keys' rows from a table that has no window. It reads only the files that also have others.
func (w *writer) void(t *table, set keys.Set) error {
	if len(set) == 0 || !t.hasFiles() {
		return nil
	}
	t.cancelJob()
	c := contentsOf(append(filesOf(t.manifests), t.added...))
	deletes := c.deletes
	if c.deletes = nil; len(row.Ranges(t.IDs).Subtract(set)) == 0 {
		c.data = nil
	}
	c, err := w.folderOf(t).resolve(w.ctx, c, set)
	if c.deletes = deletes; len(c.data) == 0 {
		c.deletes, t.highestKey = nil, nil
	}
	t.manifests, t.added, t.Compacted, t.isChanged, t.isVoided = nil, c.files(), version{}, true, true
	return err
}
