package server

import (
	"context"
	"errors"
	"runtime/pprof"
	"strings"
	"time"
)

// A process ends within stopLimit of the last progress of its stop. The last closingTime of that is kept for the leases
// that it has granted and for its farewells, so a hand-over that stalls gives up sooner.
const stopLimit, closingTime = 30 * time.Second, 7 * time.Second

var (
	errStalled = errors.New("it has stopped advancing")
	errHung    = errors.New("a part of the process did not stop in time, and was left behind; the log has the stacks")
)

// stopInTime runs drain and then finish. It fails if they hang: the process then ends as in a crash, which loses nothing.
func (s *Server) stopInTime(ctx context.Context, drain func(ctx context.Context, advanced func()), finish func()) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	stalled := time.AfterFunc(stopLimit-closingTime, func() { giveUp(errStalled) })
	defer stalled.Stop()
	hung, done := time.NewTimer(stopLimit), make(chan struct{})
	go func() {
		defer close(done)
		drain(ctx, func() {
			if stalled.Stop() {
				stalled.Reset(stopLimit - closingTime)
				hung.Reset(stopLimit)
			}
		})
		finish()
	}()
	select {
	case <-done:
		return nil
	case <-hung.C:
		var stacks strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // A Builder takes all.
		s.config.Logger.Error("the stop hangs", "stacks", stacks.String())
		return errHung
	}
}
