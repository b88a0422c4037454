package sink

import (
	"context"
	"time"
)

// A call to a file system may never return, whatever its context says. These are how long work is awaited once it should have ended.
const (
	exitPatience  = 4 * time.Second
	checkPatience = answerSlack / 2
)

// finishes runs work, and reports whether it has returned within patience of ctx's end. If not, it is left running.
func finishes(ctx context.Context, patience time.Duration, work func()) bool {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	select {
	case <-done:
		return true
	case <-ctx.Done():
	}
	select {
	case <-done:
		return true
	case <-time.After(patience):
		return false
	}
}
