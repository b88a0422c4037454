// Package archive says what a schema change takes from an archive, and what must be noted of it to judge later ones.
package archive

import (
	"fmt"
	"hash/fnv"
	"slices"

	"google.golang.org/protobuf/proto"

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

// Departs reports whether a change takes a table out of the stream with its rows, as a rotation out of the rules does.
// An archive sets those aside before another table takes the name, since that one may have other rows under the same keys.
func Departs(c *fairfeedv1.TableChange) bool {
	return c.Before != nil && c.After == nil && c.Removal == fairfeedv1.TableChange_REMOVAL_UNSPECIFIED && !c.OnlineChange
}

// Aside returns a table under the name for the rows that the table of some id has left under its own.
func Aside(table *fairfeedv1.Table, id int64) *fairfeedv1.Table {
	table = proto.CloneOf(table)
	table.Name = fmt.Sprintf("%.36s_archived_%d", table.Name, id)
	return table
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
	byID, takers := ByID(notes), map[uint64]*fairfeedv1.TableChange{}
	for _, c := range changes {
		renames := hashName(c.Before) != hashName(c.After)
		if c.After != nil && renames {
			takers[hashName(c.After)] = c
		}
		former := byID[c.Before.GetId()]
		if former == nil && Departs(c) {
			former = &fairfeedv1.ArchiveNotes_Table{Id: c.Before.Id}
			notes.Tables = append(notes.Tables, former)
		}
		if former != nil && c.After.GetId() != former.Id {
			former.Gone, former.Departed = true, Departs(c)
		}
		if c.Before == nil || c.After == nil || DestroysTable(skips, c) || skips.Truncate && skips.Drop {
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
		return len(note.LeftNames)+len(note.LostNames)+len(note.FormerIds) == 0 && !note.Departed
	})
}

// Skipped finds the tables that depart as a seek skips their DDLs. An archive has each under the id that it had before those,
// and may find neither that id nor the table afterwards. So it counts as departed once any table has been renamed from its name.
type Skipped struct {
	holders  map[uint64]int64
	departed []int64
}

// Add takes one commit's changes.
func (s *Skipped) Add(changes []*fairfeedv1.TableChange) {
	if s.holders == nil {
		s.holders = map[uint64]int64{}
	}
	for _, c := range changes {
		name := hashName(c.Before)
		if _, known := s.holders[name]; !known {
			s.holders[name] = c.Before.GetId()
		}
		if s.holders[name] != 0 && (Departs(c) || c.After != nil && hashName(c.After) != name && !c.OnlineChange) {
			s.departed, s.holders[name] = append(s.departed, s.holders[name]), 0
		}
	}
}

// NoteDeparted comes last.
func (s *Skipped) NoteDeparted(notes *fairfeedv1.ArchiveNotes) {
	byID := ByID(notes)
	for _, id := range union(s.departed) {
		if byID[id] == nil {
			notes.Tables = append(notes.Tables, &fairfeedv1.ArchiveNotes_Table{Id: id, Departed: true})
		} else {
			byID[id].Departed = true
		}
	}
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
