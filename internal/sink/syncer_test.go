package sink

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// lazyLog ends one wait for each outcome that it is sent.
type lazyLog struct {
	destination.Committer
	outcomes chan error
}

func (l lazyLog) Unsynced() func(context.Context) error {
	return func(ctx context.Context) error {
		select {
		case err := <-l.outcomes:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func TestOnlyAFlushThatWasSyncedIsAcknowledged(t *testing.T) {
	for name, c := range map[string]struct {
		last []error
		want []string
	}{
		"the last sync comes after the attempt": {[]error{nil}, []string{"1", "3"}},
		"the server crashes":                    {[]error{errors.New("gone")}, []string{"1"}},
		"it never syncs again":                  {nil, []string{"1"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var acked []string
				ctx, end := context.WithCancel(t.Context())
				log := lazyLog{outcomes: make(chan error)}
				s := startSyncer(ctx, log, func(position []byte) { acked = append(acked, string(position)) })
				s.ack([]byte("1"))
				synctest.Wait()
				s.ack([]byte("2"))
				s.ack([]byte("3"))
				log.outcomes <- nil
				end()
				for _, outcome := range c.last {
					log.outcomes <- outcome
				}
				if s.close(); !slices.Equal(acked, c.want) {
					t.Errorf("%q were acknowledged, want %q", acked, c.want)
				}
			})
		})
	}
}
