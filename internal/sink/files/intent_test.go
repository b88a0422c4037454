package files

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAMarkerStaysThoughALiveBackupLacksItsFilesToo(t *testing.T) {
	for _, hasRows := range []bool{false, true} {
		f, backup := newFixture(t, ""), t.TempDir()
		w := f.open(1)
		must(t, deliver(w, "1"), os.CopyFS(backup, os.DirFS(f.path(""))), os.RemoveAll(filepath.Join(backup, "part-0")), deliver(w, "2"))
		if hasRows {
			must(t, deliver(w, "3"), os.Remove(f.path(w.last.Files[0].Path)))
		} else {
			must(t, w.Flush(at("3")))
		}
		w.Close()
		// The backup comes to the part's folder only after a reader has deleted what it had loaded.
		f.deleteThrough(2)
		must(t, os.Rename(f.path("part-0"), filepath.Join(backup, "part-0")), os.RemoveAll(f.path("")), os.Rename(backup, f.path("")))
		if got := string(f.open(2).Last().Position); got != "3" {
			t.Errorf("the next writer resumes from %q", got)
		}
		f.expectFiles("3.json")
	}
}

func TestOldIntentsGoWithTheirTwins(t *testing.T) {
	const due = (markersPerFolder/intentsPerRemoval + 1) * intentsPerRemoval
	f := newFixture(t, "")
	w := f.open(1)
	w.beginMarker(markersPerFolder - 1)
	for w.last.Sequence < due {
		must(t, deliver(w, "1"))
	}
	must(t, filepath.WalkDir(f.path(""), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasPrefix(entry.Name(), w.chain.intentPrefix()) && entry.Name() != w.chain.intentName(w.last) {
			t.Errorf("%s is left", path)
		}
		return err
	}))
}
