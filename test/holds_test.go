package test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/tikv"
)

// PD 8.5 takes no hold below the lowest of all, which can be far above the safepoint until the next collection.
func TestHistoryThatCannotBeHeldIsRefusedForWhatItIs(t *testing.T) {
	store := newLab(t, "store.history_retention_s=1", "store.gc_interval_s=15")
	pd, err := tikv.Connect(t.Context(), tikv.Config{PD: []string{store.pd}})
	check(t, err)
	defer pd.Close()
	hold := func(ts uint64) {
		_, err := pd.Hold(t.Context(), "laggard", ts, time.Hour)
		check(t, err)
	}
	early, err := pd.Now(t.Context())
	check(t, err)
	hold(early)
	for safepoint := uint64(0); safepoint < early; time.Sleep(pollInterval) {
		safepoint, err = pd.Safepoint(t.Context())
		check(t, err)
	}
	hold(early + 1000)

	sh := store.shell(t)
	const create = `fairfeed subscription create late --prefix a/ --start `
	refused := sh.start(fmt.Sprint(create, early+1))
	refused.fails("can no longer be held")
	sh.ok(create + regexp.MustCompile(`oldest usable timestamp is (\d+)`).FindStringSubmatch(refused.stderr.String())[1])
}
