package scratch

import (
	"path/filepath"
	"testing"
)

func TestNotesOutlastTheStartOfADisk(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "not [made] yet")
	for _, note := range []string{"old", "new"} {
		if err := NewNotebook(dir).PutNote(t.Context(), "7", []byte(note)); err != nil {
			t.Fatal(err)
		}
	}
	Open(dir, 1<<20)
	if notes, err := NewNotebook(dir).Notes(t.Context()); err != nil || len(notes) != 1 || string(notes[0]) != "new" {
		t.Errorf("the notes are %q, and the error is %v", notes, err)
	}
}
