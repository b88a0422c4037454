package puller

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPullerSaysWhyItsFeedHasNotBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		began := time.Now()
		lastID := awaitLastOldShard(t.Context(), func(context.Context) (uint64, error) {
			if time.Since(began) < 15*time.Second {
				return 0, errors.New("unknown method AllocID")
			}
			return 7, nil
		}, slog.New(slog.NewTextHandler(&log, nil)))
		if lastID != 7 || strings.Count(log.String(), "unknown method AllocID") != 2 {
			t.Errorf("it got %d, and logged:\n%s", lastID, &log)
		}
	})
}
