package subscription

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/tidb/archive"
)

// maxNoteBytes bounds an archive's former rules, and likewise its notes of tables, since each takeover rewrites the head.
const maxNoteBytes = 64 << 10

// IsArchive reports whether s's sink keeps rows that the source has lost.
func (s *Subscription) IsArchive() bool { return sinkkind.SkipsOf(s.Head.GetSpec().GetSink()).Any() }

// NoteFormerRules gives an archive's next head the rules for tables that a change replaces. No stream goes back behind safepoint.
func (s *Subscription) NoteFormerRules(next *catalogv1.Head, safepoint uint64) {
	if !s.IsArchive() || slices.Equal(s.Tables, next.Spec.Tables) {
		return
	}
	notes := cmp.Or(next.ArchiveNotes, new(fairfeedv1.ArchiveNotes))
	notes.FormerRules = slices.DeleteFunc(notes.FormerRules, func(r *fairfeedv1.ArchiveNotes_Rules) bool { return r.UntilTs < safepoint })
	notes.FormerRules = append(notes.FormerRules, &fairfeedv1.ArchiveNotes_Rules{UntilTs: next.AcceptTs, Tables: s.Tables})
	TrimArchiveNotes(notes)
	next.ArchiveNotes = notes
}

// NotesAfterSeek returns an archive's with those of the DDLs that a seek skips, or nil if it adds none.
// A seek with a snapshot must work when the definitions cannot be read, so it then notes only that.
func (e Standing) NotesAfterSeek(ctx context.Context, tables Definitions, ts uint64) *fairfeedv1.ArchiveNotes {
	from, skips := e.Progress.Slowest().TS, sinkkind.SkipsOf(e.Head.Spec.Sink)
	if tables == nil || ts <= from || !skips.Any() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, DefinitionsPatience)
	defer cancel()
	notes := cmp.Or(proto.CloneOf(e.Head.ArchiveNotes), new(fairfeedv1.ArchiveNotes))
	var skipped archive.Skipped
	err := tables.EachSkipped(ctx, e.Subscription, from, ts, func(changes []*fairfeedv1.TableChange) {
		archive.Note(notes, skips, changes)
		skipped.Add(changes)
		TrimArchiveNotes(notes)
	})
	skipped.NoteDeparted(notes)
	if err != nil {
		notes.UnseenTs = ts
	}
	if TrimArchiveNotes(notes); proto.Size(notes) == 0 {
		return nil
	}
	return notes
}

// TrimArchiveNotes forgets the oldest of what does not fit, so that the archive can only keep more. notes may be nil.
func TrimArchiveNotes(notes *fairfeedv1.ArchiveNotes) {
	if old := overflow(notes.GetFormerRules()); old > 0 {
		notes.FormerRules = slices.Replace(notes.FormerRules, 0, old, &fairfeedv1.ArchiveNotes_Rules{UntilTs: notes.FormerRules[old-1].UntilTs})
	}
	if overflow(notes.GetTables()) == 0 {
		return
	}
	notes.Tables = slices.DeleteFunc(notes.Tables, func(note *fairfeedv1.ArchiveNotes_Table) bool { return note.Gone && !note.Departed })
	old := overflow(notes.Tables)
	for _, table := range notes.Tables[:old] {
		if !table.Gone {
			notes.ForgottenId = max(notes.ForgottenId, table.Id)
		}
	}
	notes.Tables = notes.Tables[old:]
}

// overflow returns how many of the first notes must go, for the others to fit.
func overflow[T proto.Message](notes []T) int {
	size := 0
	for i, note := range slices.Backward(notes) {
		if size += proto.Size(note) + 2; size > maxNoteBytes { // Each has a tag and a length.
			return i + 1
		}
	}
	return 0
}
