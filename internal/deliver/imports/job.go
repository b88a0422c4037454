package imports

import (
	"context"
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// job reads the store for one record, beside the rounds, since that can take any time.
type job[T any] struct {
	stop    context.CancelFunc
	result  atomic.Pointer[T]
	failure atomic.Pointer[error]
}

// startJob tries work until that succeeds, or the job is stopped.
func startJob[T any](ctx context.Context, s *session, work func(context.Context) (T, error)) *job[T] {
	ctx, stop := context.WithCancel(ctx)
	j := &job[T]{stop: stop}
	s.jobs.Go(func() {
		defer stop()
		for more := true; more; more = wait.Sleep(ctx, roundInterval) {
			result, err := work(ctx)
			if err == nil {
				j.result.Store(&result)
				s.hurry.Raise()
				return
			}
			j.failure.Store(&err)
		}
	})
	return j
}

// err says why it has no result yet, if it has failed.
func (j *job[T]) err() error {
	if failure := j.failure.Load(); failure != nil && j.result.Load() == nil {
		return *failure
	}
	return nil
}
