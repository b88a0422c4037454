package kafka

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A seek, an import or a successor can take the stream back to before what readers of DDL messages were told. Their rows need not fit the
// earlier definitions, nor those on the way. So a table whose schema changes are to come again is dropped, created as it was, and sent again.
// An archive's is only altered, and keeps the columns and the wider types that have come since. If that cannot keep its values, it is set aside.
// The messages that follow have new keys, since readers skip those that they have run.

// noteRewind marks what readers were told beyond a list. A restart repeats at most the very next schema change, and no row before that.
func (w *tableWriter) noteRewind() error {
	repeated := w.tables.TS
	if len(w.part.Scope().Owed) == 0 {
		repeated++
	}
	rewound := false
	for _, s := range w.register.spreads {
		if s.Told != nil {
			w.round, rewound = max(w.round, s.Told.Round), rewound || !s.Told.Ahead && s.Told.TS > repeated
		}
	}
	if !w.ddl || !rewound {
		return nil
	}
	w.round++
	// The earliest are marked first, so that the next writer still finds the rewind if this one commits only some.
	for _, isLater := range []bool{false, true} {
		for name, s := range w.register.spreads {
			if s.Told != nil && s.Told.TS > w.tables.TS && s.Told.TS > repeated == isLater {
				s.Told.Ahead, s.Told.Round = true, w.round
				w.putSpread(name, s)
			}
		}
	}
	return w.commit()
}

// toldNames returns the name under which readers have each of some tables, whether by its id or as its namesake.
func (w *tableWriter) toldNames(tables []*fairfeedv1.Table) map[int64]addressed.Name {
	if len(tables) == 0 {
		return nil
	}
	names, moving := map[int64]addressed.Name{}, map[addressed.Name]bool{}
	for name := range w.register.spreads {
		if table := w.toldBefore(name, ^uint64(0)); table != nil {
			names[table.Id] = name
		}
	}
	for _, table := range tables {
		if w.toldBefore(nameOf(table), ^uint64(0)).GetId() == table.Id {
			names[table.Id] = nameOf(table)
		}
		moving[names[table.Id]] = true
	}
	for _, table := range tables {
		if _, found := names[table.Id]; !found && !moving[nameOf(table)] {
			names[table.Id] = nameOf(table)
		}
	}
	return names
}

// findDiffering returns the listed tables that readers do not have as they are, and those of them that must be made anew.
func (w *tableWriter) findDiffering(listed []*fairfeedv1.Table) (differing []*fairfeedv1.Table, remade map[int64]bool) {
	if !w.ddl {
		return nil, nil
	}
	isUndone := func(name addressed.Name, table *fairfeedv1.Table) bool {
		t := w.register.spreads[name].Told
		return t != nil && t.Ahead && (t.AlteredTS > w.tables.TS || t.TS > w.tables.TS && !bytes.Equal(t.Table, encodeTold(table)))
	}
	differing = slices.DeleteFunc(slices.Clone(listed), func(table *fairfeedv1.Table) bool {
		t := w.register.spreads[nameOf(table)].Told
		return t != nil && bytes.Equal(t.Table, encodeTold(table)) && !isUndone(nameOf(table), table) &&
			!w.hasOtherPartitions(t, table) && !w.sendsKeylessAgain(t, table) && !w.replaysNarrower(table)
	})
	names, remade := w.toldNames(differing), map[int64]bool{}
	for _, table := range differing {
		name := names[table.Id]
		later := w.toldBefore(name, ^uint64(0))
		isKept := w.part.Skips.Any() && later != nil && !convertsColumns(later, table)
		t := w.register.spreads[name].Told
		isUnfit := w.part.Skips.Any() && later != nil && !t.Ahead && t.isBefore(w.tables.TS+1) && t.WidestTS <= w.tables.TS && !takesRowsOf(table, later)
		if isUnfit || w.replaysNarrower(table) || !isKept && (isUndone(name, table) || isUndone(nameOf(table), table)) {
			remade[table.Id] = true
		}
	}
	return differing, remade
}

// convertsColumns reports whether values would have to be converted, or might be lost, to alter a table back to an earlier one.
func convertsColumns(later, earlier *fairfeedv1.Table) bool {
	sameTable, later := later.Id == earlier.Id, proto.CloneOf(later)
	if sameTable {
		return !hasColumnsOf(later, earlier) && !hasColumnsOf(earlier, later)
	}
	matchColumns(later, earlier)
	return !hasColumnsOf(later, earlier) && !hasColumnsOf(earlier, later) || !proto.Equal(withTypesOf(later, earlier), earlier)
}

// widestTS returns until when an archive's readers keep the types that they have of a table, or 0 if the stream is beyond that.
func (w *tableWriter) widestTS(table *fairfeedv1.Table) uint64 {
	t := w.register.spreads[nameOf(table)].Told
	if t == nil || !w.part.Skips.Any() {
		return 0
	}
	ts := t.WidestTS
	if t.Ahead {
		ts = max(ts, t.AlteredTS)
	}
	if ts <= w.tables.TS {
		return 0
	}
	return ts
}

// keepingWidest spares readers the earlier types, which their later rows need not fit. TiDB only ever widens a column that keeps its id.
func (w *tableWriter) keepingWidest(c *fairfeedv1.TableChange, ofList bool) *fairfeedv1.TableChange {
	had := w.toldBefore(nameOf(c.Before), ^uint64(0))
	if c.After == nil || w.widestTS(c.Before) == 0 || had.GetId() != c.Before.Id || ofList && c.Before.Id != c.After.Id {
		return c
	}
	c = proto.CloneOf(c)
	c.Before, c.After = withTypesOf(had, c.Before), withTypesOf(had, c.After)
	return c
}

// keepingLaterColumns leaves an archive's readers the columns that the stream has yet to add again, since a replay may be cut short.
// TiDB gives each new column a higher id. Rows from before it get the value that they got then.
func (w *tableWriter) keepingLaterColumns(c *fairfeedv1.TableChange, ofList bool) *fairfeedv1.TableChange {
	t, had := w.register.spreads[nameOf(c.Before)].Told, w.toldBefore(nameOf(c.Before), w.tables.TS+1)
	switch {
	case !w.part.Skips.Any() || c.After == nil || had == nil || had.Id != c.Before.Id || !t.Ahead && t.WidestTS < w.tables.TS:
		return c
	case ofList && (c.Before.Id != c.After.Id || w.widestTS(c.Before) == 0):
		return c
	}
	c = proto.CloneOf(c)
	known := slices.Clone(c.Before.Columns)
	if ofList {
		known = slices.Clone(c.After.Columns)
	}
	for i, column := range had.Columns {
		hasID := func(other *fairfeedv1.Column) bool { return other.Id == column.Id }
		hasName := func(other *fairfeedv1.Column) bool { return strings.EqualFold(other.Name, column.Name) }
		if column.GeneratedExpression != "" || slices.ContainsFunc(known, func(other *fairfeedv1.Column) bool { return other.Id >= column.Id }) {
			continue
		}
		if ofList {
			c.Before.Columns[i].Id = column.Id // It had found no match.
		} else {
			c.Before.Columns = append(c.Before.Columns, column)
		}
		if slices.ContainsFunc(c.After.Columns, hasID) {
			continue
		}
		kept := proto.CloneOf(column)
		kept.DefaultValue, kept.DefaultExpression, kept.Nullable = kept.OriginalDefault, "", kept.Nullable || kept.OriginalDefault == nil
		if slices.ContainsFunc(slices.Concat(c.After.Columns, c.After.VirtualColumns), hasName) {
			kept.Name = fmt.Sprint("_fairfeed_kept_", kept.Id)
		}
		kept.Position = uint32(len(c.After.Columns) + len(c.After.VirtualColumns))
		c.After.Columns = append(c.After.Columns, kept)
	}
	return c
}

// withTypesOf returns a table whose columns have the types of those with their ids in a model, and take NULL if either does.
func withTypesOf(model, table *fairfeedv1.Table) *fairfeedv1.Table {
	table = proto.CloneOf(table)
	for _, c := range table.Columns {
		if i := slices.IndexFunc(model.Columns, func(other *fairfeedv1.Column) bool { return other.Id == c.Id }); i >= 0 {
			like := model.Columns[i]
			c.Type, c.Length, c.Scale, c.Members, c.Nullable = like.Type, like.Length, like.Scale, like.Members, c.Nullable || like.Nullable
			c.Unsigned, c.Charset, c.Collation = like.Unsigned, like.Charset, like.Collation
		}
	}
	return table
}

// replaysNarrower reports whether an archive's stream has gone back to before its rules were widened. The replay has the former columns,
// and would replace the values that only the scan after that change brought.
func (w *tableWriter) replaysNarrower(table *fairfeedv1.Table) bool {
	s := w.register.spreads[nameOf(table)]
	return s.TableID == table.Id && w.tables.TS < s.WidenedTS && s.WidenedIn != w.part.Generation
}

// noteWidened ends a list.
func (w *tableWriter) noteWidened(listed []*fairfeedv1.Table) error {
	scope := w.part.Scope()
	widened := scope.Changed.Subtract(scope.Narrowed)
	for _, table := range listed {
		s, known := w.register.spreads[nameOf(table)]
		if known && w.part.Skips.Any() && !w.eventsOnly && widened.Overlaps(row.Range(schema.PhysicalIDs(table)[0])) {
			s.WidenedTS = w.notice.Epoch
		} else if w.tables.TS >= s.WidenedTS || s.WidenedIn == w.part.Generation {
			continue
		}
		s.WidenedIn = w.part.Generation
		w.putSpread(nameOf(table), s)
	}
	return w.commit()
}

// remadeIDs returns the physical ids of the tables that a list makes anew.
func (w *tableWriter) remadeIDs(listed []*fairfeedv1.Table) (ids []int64) {
	_, remade := w.findDiffering(listed)
	for _, table := range listed {
		if remade[table.Id] || w.replaysNarrower(table) {
			ids = append(ids, schema.PhysicalIDs(table)...)
		}
	}
	return ids
}
