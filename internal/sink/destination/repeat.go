package destination

import "context"

// repeatTries span about 20 s. A new attempt then reads the secrets again.
const repeatTries = 8

// Repeat makes a call again while it fails in a way that may pass, and reports those failures.
// It is for work of so many calls that, under throttling, some call of every attempt would fail.
func Repeat(ctx context.Context, report func(error), mayPass func(error) bool, call func() error) error {
	for tries := 1; ; tries++ {
		err := call()
		if err == nil || !mayPass(err) || tries == repeatTries {
			return err
		}
		if report(err); !Backoff.Sleep(ctx, tries) {
			return context.Cause(ctx)
		}
	}
}
