package subscription

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestAnArchivesNotesAreBoundedAndSayWhatIsForgotten(t *testing.T) {
	notes := new(fairfeedv1.ArchiveNotes)
	for i := range int64(20_000) {
		notes.Tables = append(notes.Tables, &fairfeedv1.ArchiveNotes_Table{Id: i + 1, LostNames: []uint64{1}, Gone: i >= 10_000})
	}
	for ts := range uint64(3) {
		notes.FormerRules = append(notes.FormerRules, &fairfeedv1.ArchiveNotes_Rules{UntilTs: ts + 1, Tables: []string{strings.Repeat("x", 40<<10)}})
	}
	TrimArchiveNotes(notes)
	if size := proto.Size(notes); size > 2*maxNoteBytes {
		t.Errorf("they take %d bytes", size)
	}
	if first, last := notes.Tables[0].Id, notes.Tables[len(notes.Tables)-1].Id; notes.ForgottenId != first-1 || last != 10_000 {
		t.Errorf("the tables from %d to %d are left, and those up to %d forgotten", first, last, notes.ForgottenId)
	}
	if rules := notes.FormerRules; len(rules) != 2 || rules[0].UntilTs != 2 || rules[0].Tables != nil || len(rules[1].Tables) != 1 {
		t.Errorf("%d rules are left, the first until %d", len(rules), rules[0].UntilTs)
	}
}
