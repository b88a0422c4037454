package sink

import (
	"errors"
	"log/slog"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

func TestASinkIsDeliveringOnlyOnceItHasMadeProgress(t *testing.T) {
	const startTS = 100
	for name, c := range map[string]struct {
		ts, watermark uint64
		changes       int
		progress      bool
	}{
		"the watermark before a DDL, again": {ts: startTS, watermark: startTS},
		"a position alone":                  {ts: startTS + 1},
		"a new watermark":                   {ts: startTS + 1, watermark: startTS + 1, progress: true},
		"rows of a snapshot":                {ts: startTS, changes: 1, progress: true},
	} {
		d := newDelivery(t.Context(), New(Config{Logger: slog.New(slog.DiscardHandler)}), task{})
		d.retrying(errors.New("ALTER is denied"))
		d.failures = 5
		d.noteProgress(startTS, destination.Checkpoint{Position: []byte("position"), ResumeTS: c.ts, Watermark: c.watermark}, c.changes)
		state := fairfeedv1.SinkStatus_State(d.status().State)
		if (state == fairfeedv1.SinkStatus_DELIVERING) != c.progress || (d.failures == 0) != c.progress {
			t.Errorf("after %s it is %s, and counts %d failures", name, state, d.failures)
		}
	}
}
