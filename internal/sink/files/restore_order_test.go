package files

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The first order looks like a crash that has left an unlisted file, and the second like a marker that has landed late.
func TestABackupIsWholeAtItsRestoresEndThoughAcknowledgementsWereLost(t *testing.T) {
	for _, ending := range []string{".ndjson", ".json"} {
		c, backup := &counter{fixture: newFixture(t, "")}, t.TempDir()
		must(t, c.step(), c.step(), c.step())
		last := filepath.Base(c.w.chain.stem(c.acked))
		c.stop()
		must(t, os.CopyFS(backup, os.DirFS(c.path(""))))
		names := filesOf(t, backup)
		toCome := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.Contains(name, last) || filepath.Ext(name) == ending })
		for _, name := range toCome {
			must(t, os.Remove(c.path(name)))
		}

		c.acked, c.ceiling, c.forgotten = 1, 10, true
		_ = c.step() // It may wait.
		c.stop()

		for _, name := range names {
			want, err := os.ReadFile(filepath.Join(backup, name))
			if must(t, err); slices.Contains(toCome, name) {
				continue
			}
			if got, err := os.ReadFile(c.path(name)); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s is no longer the backup's, and the restore will not bring it again: %v", name, err)
			}
		}
	}
}
