package changelog

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
)

func TestAQuietLogGivesWayToOtherUsersOfItsDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const megabytes = 8
		f := newFixture(t, t.TempDir(), 16<<20)
		f.grow(400)
		file, err := f.config.Disk.Part((megabytes + 1) << 20).Create()
		if err != nil {
			t.Fatal(err)
		}
		defer file.Remove()
		for i := range megabytes {
			if _, err := file.Append(make([]byte, 1<<20)); err != nil {
				t.Fatalf("megabyte %d: %v", i, err)
			}
		}
		if _, err := file.Append(make([]byte, 1<<20)); !errors.Is(err, scratch.ErrFull) {
			t.Errorf("a write past the part's own limit got %v", err)
		}
		if err := f.finish(f.seek(everything, f.FloorOf(everything))); err != nil || f.Stats().DiskBytes < 6<<20 {
			t.Errorf("the log has kept %d bytes, and is read with %v", f.Stats().DiskBytes, err)
		}
	})
}
