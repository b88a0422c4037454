package safepoint

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestCheckIsAnsweredOnlyByAReadThatBeganLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, answers := NewChecker(), make(chan uint64)
		go c.Run(t.Context(), time.Second, func(context.Context) (uint64, error) {
			if safepoint := <-answers; safepoint != 0 {
				return safepoint, nil
			}
			return 0, errors.New("the placement server is away")
		})
		answer := func(safepoint uint64) {
			answers <- safepoint
			synctest.Wait()
		}
		want := func(check Check, safepoint uint64) {
			t.Helper()
			if got, done := c.Result(check); done != (safepoint != 0) || done && got != safepoint {
				t.Fatalf("check %d has the safepoint %d (done: %v), want %d", check, got, done, safepoint)
			}
		}
		early := c.Ask()
		synctest.Wait()
		late := c.Ask()
		answer(100)
		want(early, 100)
		want(late, 0)
		answer(0)
		want(late, 0)
		answer(200)
		want(late, 200)
	})
}
