package sink

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/archive"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// archivist decides, for every kind of sink, what a statement takes from an archive. The statement alone cannot say:
//
//   - Nothing counts that ran while its table was not followed. A table that is added is sent from the position, which may be earlier.
//   - The DROP of a table that a swap has displaced only ends that swap.
//   - A table's kept rows lie under its former partitions too.
//   - A new table goes on in the rows of the last of its name, unless that one has only left the rules.
//
// A webhook stores nothing, so the catalog has the notes. Each part stores those of a schema change before its writer
// gets it, and a replay makes the same ones again. A mirror has a nil archivist.
type archivist struct {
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

func (d *delivery) newArchivist(ctx context.Context, turn Turn, skips sinkkind.Skips) *archivist {
	if !skips.Any() {
		return nil
	}
	return &archivist{skips: skips, edit: func(edit func(*fairfeedv1.ArchiveNotes)) (*fairfeedv1.ArchiveNotes, error) {
		return d.host.Catalog.EditArchiveNotes(ctx, d.Sink, d.part, turn.Session, edit)
	}}
}

// read comes with each epoch, since a change of rules begins one.
func (a *archivist) read() (err error) {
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

func (a *archivist) mayPredateRules(ts uint64) bool {
	return a != nil && len(a.rules) > 0 && ts < a.rules[len(a.rules)-1].untilTS
}

// followed reports whether the rules that were in force at ts had one of the stream's tables, by its name at the source.
func (a *archivist) followed(database, table string, ts uint64) bool {
	i := slices.IndexFunc(a.rules, func(r formerRules) bool { return ts < r.untilTS })
	return i < 0 || a.rules[i].Matches(database, table)
}

func (a *archivist) hasMissed(ts uint64) bool { return a != nil && ts <= a.notes.UnseenTs }

func (a *archivist) departed() map[int64]bool {
	if a == nil {
		return nil
	}
	ids := map[int64]bool{}
	for _, note := range a.notes.Tables {
		if note.Departed {
			ids[note.Id] = true
		}
	}
	return ids
}

// judge leaves a schema change only the removals that count, and adds its FormerIDs. Its tables have their names at the source.
func (a *archivist) judge(s *destination.Schema) (err error) {
	if a == nil || len(s.Changes) == 0 {
		return nil
	}
	s.Changes, s.FormerIDs = slices.Clone(s.Changes), map[int64][]int64{}
	byID := archive.ByID(a.notes)
	for i, c := range s.Changes {
		if c.Before == nil {
			continue
		}
		note := byID[c.Before.Id]
		endsSwap := c.After == nil && (len(note.GetLostNames()) > 0 || c.Before.Id <= a.notes.ForgottenId)
		if endsSwap || !a.followed(c.Before.Database, c.Before.Name, s.TS) {
			s.Changes[i] = proto.CloneOf(c)
			s.Changes[i].Removal, s.Changes[i].DroppedColumns = fairfeedv1.TableChange_REMOVAL_UNSPECIFIED, nil
		} else if archive.DestroysTable(a.skips, c) {
			s.FormerIDs[c.Before.Id] = note.GetFormerIds()
		}
	}
	edit, next := func(notes *fairfeedv1.ArchiveNotes) { archive.Note(notes, a.skips, s.Changes) }, proto.CloneOf(a.notes)
	if edit(next); !proto.Equal(next, a.notes) {
		a.notes, err = a.edit(edit)
	}
	return err
}
