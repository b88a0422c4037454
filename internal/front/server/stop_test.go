package server

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/lease"
)

func TestAStopEndsWithinItsLimitOfTheLastProgress(t *testing.T) {
	const steps, step = 10, 20 * time.Second
	for name, c := range map[string]struct {
		drainHangs, finishHangs bool
		want                    error
	}{"a stalled hand-over": {}, "a drain that hangs": {true, false, errHung}, "a part that hangs": {false, true, errHung}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var log strings.Builder
				s, began := &Server{config: Config{Logger: slog.New(slog.NewTextHandler(&log, nil))}}, time.Now()
				never := make(chan struct{})
				defer close(never)
				err := s.stopInTime(t.Context(), func(ctx context.Context, advanced func()) {
					for range steps {
						time.Sleep(step)
						advanced()
					}
					if ctx.Err() != nil {
						t.Error("a hand-over that advanced was given up")
					}
					<-ctx.Done()
					time.Sleep(lease.Term)
					if advanced(); c.drainHangs { // That is too late to count.
						<-never
					}
				}, func() {
					if c.finishHangs {
						<-never
					}
				})
				if took := time.Since(began) - steps*step; !errors.Is(err, c.want) || took > 30*time.Second {
					t.Errorf("%v after the last progress, the stop ended with %v", took, err)
				}
				if strings.Contains(log.String(), "stop_test.go") != (c.want != nil) {
					t.Errorf("the log has %q", log.String())
				}
			})
		})
	}
}
