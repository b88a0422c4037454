// Package archive says what a schema change takes from an archive, and what must be noted of it to judge later ones.
package archive

import (
	"hash/fnv"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Keeps reports whether a copy keeps the rows which a change takes away.
// An archive gives up rows only for a TRUNCATE or a DROP that it does not skip.
func Keeps(skips sinkkind.Skips, c *fairfeedv1.TableChange) bool {
	switch {
	case !skips.Any():
		return false
	case c.Emptied && len(schema.Removed(c)) < len(schema.PhysicalIDs(c.Before)): // It reloads other partitions too.
		return true
	case c.Removal == fairfeedv1.TableChange_TRUNCATE:
		return skips.Truncate
	case c.Removal == fairfeedv1.TableChange_DROP:
		return skips.Drop
	}
	return true
}

// DestroysTable reports whether a change takes all of a table's rows from the copy, and its id from the source.
func DestroysTable(skips sinkkind.Skips, c *fairfeedv1.TableChange) bool {
	return c.Before.Id != c.After.GetId() && !Keeps(skips, c)
}

// ByID returns the notes of tables.
func ByID(notes *fairfeedv1.ArchiveNotes) map[int64]*fairfeedv1.ArchiveNotes_Table {
	byID := map[int64]*fairfeedv1.ArchiveNotes_Table{}
	for _, note := range notes.Tables {
		byID[note.Id] = note
	}
	return byID
}

// Note adds what one commit's changes say of their tables, which have their names at the source. A replay adds the same again.
func Note(notes *fairfeedv1.ArchiveNotes, skips sinkkind.Skips, changes []*fairfeedv1.TableChange) {
	if skips.Truncate && skips.Drop {
		return
	}
	byID, takers := ByID(notes), map[uint64]*fairfeedv1.TableChange{}
	for _, c := range changes {
		renames := hashName(c.Before) != hashName(c.After)
		if c.After != nil && renames {
			takers[hashName(c.After)] = c
		}
		former := byID[c.Before.GetId()]
		if former != nil && c.After.GetId() != former.Id {
			former.Gone = true
		}
		if c.Before == nil || c.After == nil || DestroysTable(skips, c) {
			continue
		}
		note := byID[c.After.Id]
		if note == nil {
			note = &fairfeedv1.ArchiveNotes_Table{Id: c.After.Id}
			notes.Tables = append(notes.Tables, note)
		}
		if c.Replaced { // A flashback may have brought a former partition back, which may yet go to another table.
			note.FormerIds = nil
		} else {
			note.FormerIds = union(note.FormerIds, former.GetFormerIds(), schema.Repartitioned(c))
		}
		note.LeftNames, note.LostNames = union(note.LeftNames, former.GetLeftNames()), union(note.LostNames, former.GetLostNames())
		if renames && !skips.Drop {
			note.LeftNames = union(note.LeftNames, []uint64{hashName(c.Before)})
		}
	}
	notes.Tables = slices.DeleteFunc(notes.Tables, func(note *fairfeedv1.ArchiveNotes_Table) bool {
		settleNames(note, takers)
		return len(note.LeftNames)+len(note.LostNames)+len(note.FormerIds) == 0
	})
}

// settleNames goes by the first table to take a name that was left. One that is created there has displaced nothing.
func settleNames(note *fairfeedv1.ArchiveNotes_Table, takers map[uint64]*fairfeedv1.TableChange) {
	note.LeftNames = slices.DeleteFunc(note.LeftNames, func(name uint64) bool {
		taker := takers[name]
		if taker != nil && (taker.Before != nil || taker.Snapshot) {
			note.LostNames = union(note.LostNames, []uint64{name})
		}
		return taker != nil
	})
	note.LostNames = slices.DeleteFunc(note.LostNames, func(name uint64) bool { return takers[name].GetAfter().GetId() == note.Id })
}

func union[T int64 | uint64](lists ...[]T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// hashName is stored.
func hashName(table *fairfeedv1.Table) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(filter.Fold(table.GetDatabase() + "\x00" + table.GetName())))
	return hash.Sum64()
}
