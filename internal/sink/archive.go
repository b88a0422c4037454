package sink

import (
	"context"
	"hash/fnv"
	"slices"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// archive decides, for every kind of sink, what a statement takes from an archive. The statement alone cannot say:
//
//   - Nothing counts that ran while its table was not followed. A table that is added is sent from the position, which may be earlier.
//   - The DROP of a table that a swap has displaced only ends that swap.
//   - A table's kept rows lie under its former partitions too.
//
// A webhook stores nothing, so the catalog has the notes. Each part stores those of a schema change before its writer
// gets it, and a replay makes the same ones again. A nil archive is a mirror.
type archive struct {
	skips sinkkind.Skips
	edit  func(func(*fairfeedv1.ArchiveNotes)) (*fairfeedv1.ArchiveNotes, error)
	notes *fairfeedv1.ArchiveNotes
	// rules has the former ones, in order.
	rules []formerRules
}

type formerRules struct {
	untilTS uint64
	*filter.Filter
}

func (d *delivery) newArchive(ctx context.Context, turn Turn, skips sinkkind.Skips) *archive {
	if !skips.Any() {
		return nil
	}
	return &archive{skips: skips, edit: func(edit func(*fairfeedv1.ArchiveNotes)) (*fairfeedv1.ArchiveNotes, error) {
		return d.host.Catalog.EditArchiveNotes(ctx, d.Sink, d.part, turn.Session, edit)
	}}
}

// read comes with each epoch, since a change of rules begins one.
func (a *archive) read() (err error) {
	if a == nil {
		return nil
	}
	if a.notes, err = a.edit(func(*fairfeedv1.ArchiveNotes) {}); err != nil {
		return err
	}
	a.rules = nil
	for _, former := range a.notes.FormerRules {
		parsed, err := filter.ParseSome(former.Tables)
		if err != nil {
			return destination.Permanentf("the archive's former rules cannot be read: %w", err)
		}
		a.rules = append(a.rules, formerRules{former.UntilTs, parsed})
	}
	return nil
}

func (a *archive) mayPredateRules(ts uint64) bool {
	return a != nil && len(a.rules) > 0 && ts < a.rules[len(a.rules)-1].untilTS
}

// followed reports whether the rules that were in force at ts had one of the stream's tables, by its name at the source.
func (a *archive) followed(database, table string, ts uint64) bool {
	i := slices.IndexFunc(a.rules, func(r formerRules) bool { return ts < r.untilTS })
	return i < 0 || a.rules[i].Matches(database, table)
}

// judge leaves a schema change only the removals that count, and adds its FormerIDs. Its tables have their names at the source.
func (a *archive) judge(s *destination.Schema) (err error) {
	if a == nil || len(s.Changes) == 0 {
		return nil
	}
	s.Changes, s.FormerIDs = slices.Clone(s.Changes), map[int64][]int64{}
	byID := notesByID(a.notes)
	for i, c := range s.Changes {
		if c.Before == nil {
			continue
		}
		note := byID[c.Before.Id]
		endsSwap := c.After == nil && (len(note.GetLostNames()) > 0 || c.Before.Id <= a.notes.ForgottenId)
		if endsSwap || !a.followed(c.Before.Database, c.Before.Name, s.TS) {
			s.Changes[i] = proto.CloneOf(c)
			s.Changes[i].Removal, s.Changes[i].DroppedColumns = fairfeedv1.TableChange_REMOVAL_UNSPECIFIED, nil
		} else if a.destroysTable(c) {
			s.FormerIDs[c.Before.Id] = note.GetFormerIds()
		}
	}
	if a.skips.Truncate && a.skips.Drop {
		return nil
	}
	edit, next := func(notes *fairfeedv1.ArchiveNotes) { a.note(notes, s.Changes) }, proto.CloneOf(a.notes)
	if edit(next); !proto.Equal(next, a.notes) {
		a.notes, err = a.edit(edit)
	}
	return err
}

func (a *archive) destroysTable(c *fairfeedv1.TableChange) bool {
	return c.Before.Id != c.After.GetId() && !(destination.Part{Skips: a.skips}).Keeps(c)
}

func notesByID(notes *fairfeedv1.ArchiveNotes) map[int64]*fairfeedv1.ArchiveNotes_Table {
	byID := map[int64]*fairfeedv1.ArchiveNotes_Table{}
	for _, note := range notes.Tables {
		byID[note.Id] = note
	}
	return byID
}

// note adds what one commit's changes say of their tables.
func (a *archive) note(notes *fairfeedv1.ArchiveNotes, changes []*fairfeedv1.TableChange) {
	byID, takers := notesByID(notes), map[uint64]*fairfeedv1.TableChange{}
	for _, c := range changes {
		renames := hashName(c.Before) != hashName(c.After)
		if c.After != nil && renames {
			takers[hashName(c.After)] = c
		}
		former := byID[c.Before.GetId()]
		if former != nil && c.After.GetId() != former.Id {
			former.Gone = true
		}
		if c.Before == nil || c.After == nil || a.destroysTable(c) {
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
		if renames && !a.skips.Drop {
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
