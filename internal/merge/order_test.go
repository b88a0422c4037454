package merge

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestHistoryGetsHalfOfABusyConsumer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces, messages = 10, 200
		var history, all int
		m := &merger{reports: make(chan report), history: make(chan report)}
		m.Event = func(*fairfeedv1.SubscribeResponse) error { return nil }
		m.Changes = func(encoded []byte) error {
			time.Sleep(time.Millisecond)
			if history, all = history+int(encoded[0]), all+1; all == messages {
				return errCaughtUp
			}
			return nil
		}
		for i := range pieces {
			p, message := &piece{merger: m}, &pullerv1.ReadResponse{Changes: []byte{0}}
			if m.pieces = append(m.pieces, p); i == 0 {
				message = &pullerv1.ReadResponse{Changes: []byte{1}, Pages: make([]*pullerv1.Progress, 1)}
			}
			go func(ctx context.Context) {
				for p.hand(ctx, report{message: message}) == nil {
				}
			}(t.Context())
		}
		if err := m.loop(t.Context()); !errors.Is(err, errCaughtUp) || history < messages/2 || history == messages {
			t.Errorf("%d of %d messages were history: %v", history, all, err)
		}
	})
}
