package backfill

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Its receiver may still send them, so a rolling snapshot's overlay must go on remembering what is newer.
func TestPagesHandedOverStayTheOldestAfterTheJobEnds(t *testing.T) {
	run(t, newFakeStore(1, 20), func(f *fixture) {
		job, stop := f.start(snapshot(keys.Everything))
		<-job.Pages()
		stop()
		if job.OldestTS() != snapshotTS {
			t.Errorf("the oldest page is given as of %d", job.OldestTS())
		}
	})
}
