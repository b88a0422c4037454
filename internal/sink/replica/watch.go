package replica

import (
	"context"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/contain"
)

// InquiryInterval is how long a server may be silent before a writer asks why.
const InquiryInterval = 5 * time.Second

// Watch runs work, which must end with ctx. It sets no deadline, since a slow server is silent until it has finished a statement.
// inquire tells a slow server from a dead one by asking on another connection, and its error goes to fail, which must end ctx.
func Watch(ctx context.Context, fail context.CancelCauseFunc, inquire func(context.Context) error, work func() error) error {
	working, finished := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for {
			select {
			case <-working.Done():
				return
			case <-time.After(InquiryInterval):
			}
			if err := contain.Run(func() error { return inquire(working) }); err != nil && working.Err() == nil {
				fail(err)
			}
		}
	})
	err := contain.Run(work)
	finished()
	watching.Wait()
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
