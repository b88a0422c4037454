package view

import (
	"cmp"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Whether a table was held back under a name is recorded as it gives that name up, so that no later rule or twin can change it.

// keptRenames bounds the record of tables that are swapped for ever. A name that is forgotten ends no hold.
const keptRenames = 32

// findRename returns the place of the one at ts.
func findRename(renames []*catalogv1.Rename, ts uint64) (i int, found bool) {
	return slices.BinarySearchFunc(renames, ts, func(r *catalogv1.Rename, ts uint64) int { return cmp.Compare(r.Ts, ts) })
}

// addRename reports whether it is new. The first record stands, since it was made under the rules of its time.
func (l *lineage) addRename(id int64, rename *catalogv1.Rename) bool {
	table := l.table(id)
	i, found := findRename(table.Renames, rename.Ts)
	if found {
		return false
	}
	excess := max(len(table.Renames)+1-keptRenames, 0)
	table.Renames = slices.Insert(table.Renames, i, rename)[excess:]
	return i >= excess
}

// noteRename takes a table that gives up its name at this step.
func (t *Tracer) noteRename(table *fairfeedv1.Table) {
	l, names := t.rules.lineage, namesOf(table)
	if withheldBefore(l.Tables[table.Id], t.ts, t.ts) || t.vacated[names] {
		t.vacated[names] = true
		rename := &catalogv1.Rename{Ts: t.ts, Database: names[0], Name: names[1], Held: t.before(table).isHeld(), Excluded: t.rules.excludes(names)}
		t.learned = l.addRename(table.Id, rename) || t.learned
	}
}

// withheldBefore asks of the table that has that id at now.
func withheldBefore(table *catalogv1.TableLineage, ts, now uint64) bool {
	return slices.ContainsFunc(table.GetAliases(), func(alias *catalogv1.Alias) bool {
		return (isHold(alias) || alias.ColumnId != 0) && alias.SinceTs < ts && hasBy(alias, now)
	})
}

// vacated returns the names that tables are recorded to have given up by ts.
func (l *lineage) vacated(ts uint64) map[[2]string]bool {
	names := make(map[[2]string]bool)
	for _, table := range l.Tables {
		for _, rename := range table.Renames {
			if rename.Ts <= ts {
				names[[2]string{rename.Database, rename.Name}] = true
			}
		}
	}
	return names
}

// predecessor returns the last table that gave up a table's name before ts, and whose shadow table that may be. It may return nil.
func (l *lineage) predecessor(table *fairfeedv1.Table, ts uint64) (last *catalogv1.TableLineage) {
	names, lastTS := namesOf(table), uint64(0)
	var sentTS uint64 // It is no shadow table of those that had the name before it was last sent under that.
	for _, own := range l.Tables[table.Id].GetRenames() {
		if own.Ts < ts && !own.Held && names == [2]string{own.Database, own.Name} {
			sentTS = own.Ts
		}
	}
	for _, other := range l.Tables {
		before, _ := findRename(other.Renames, ts)
		for i, rename := range other.Renames[:before] {
			if rename.Ts < sentTS || names != [2]string{rename.Database, rename.Name} {
				continue
			}
			isLater := cmp.Or(cmp.Compare(rename.Ts, lastTS), cmp.Compare(other.Outline.GetId(), last.GetOutline().GetId())) > 0
			if isLater && other.Outline != nil && withheldBefore(other, rename.Ts, ts) && !isNamesake(table, other, before-i) {
				last, lastTS = other, rename.Ts
			}
		}
	}
	return last
}

// isNamesake reports whether a table lacks all the columns that were sent of another, but for the first: nearly every table begins
// with an id. If there are none, it goes by age, and by the names that the other has given up, from that one on. A swap takes a rename and a drop.
func isNamesake(table *fairfeedv1.Table, other *catalogv1.TableLineage, givenUp int) bool {
	sent, has := slices.DeleteFunc(sketch(other).Columns[1:], func(c *fairfeedv1.Column) bool { return c.Id != unknownID }), shapeOf(table)
	if len(sent) == 0 {
		return givenUp > 2 || table.Id < other.Outline.Id
	}
	return !slices.ContainsFunc(sent, func(c *fairfeedv1.Column) bool { return has[c.Name] })
}

// wasHeldUntil reports whether a table gave up its name at ts, and was held back until then.
func (l *lineage) wasHeldUntil(table *fairfeedv1.Table, ts uint64) bool {
	renames := l.Tables[table.Id].GetRenames()
	i, found := findRename(renames, ts)
	return found && renames[i].Held
}

// staysHeldUntil returns when a table gives up its name of ts, if it is known that just a hold keeps it back by then. Otherwise it returns 0.
func (l *lineage) staysHeldUntil(table *fairfeedv1.Table, ts uint64) uint64 {
	renames := l.Tables[table.Id].GetRenames()
	if i, _ := findRename(renames, max(ts, ts+1)); i < len(renames) {
		next := renames[i]
		comesBetween := func(alias *catalogv1.Alias) bool {
			return alias.Exchanged && !hasBy(alias, ts) && hasBy(alias, next.Ts-1)
		}
		if next.Held && !next.Excluded && namesOf(table) == [2]string{next.Database, next.Name} && !slices.ContainsFunc(l.Tables[table.Id].Aliases, comesBetween) {
			return next.Ts
		}
	}
	return 0
}

// sentNames returns those that a table has given up between its hold and ts, since it was last held back.
func (l *lineage) sentNames(table *fairfeedv1.Table, hold *catalogv1.Alias, ts uint64) (all [][2]string) {
	for _, rename := range l.Tables[table.Id].GetRenames() {
		switch {
		case rename.Ts <= hold.SinceTs || max(rename.Ts, rename.CarriedTs) > ts:
		case rename.Held:
			all = nil
		default:
			all = append(all, [2]string{rename.Database, rename.Name})
		}
	}
	return all
}
