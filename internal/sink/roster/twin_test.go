package roster

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

func TestAProcessIsListedAgainAfterATwinHasLeft(t *testing.T) {
	etcd := catalogtest.Etcd(t)
	running, twin := New(etcd, "self", 1, slog.Default()), New(etcd, "self", 2, slog.Default())
	awaitCapacity := func(want int) {
		t.Helper()
		for deadline := time.After(time.Minute); ; {
			view := running.View()
			if len(view.Runners) == 1 && view.Runners[0].Capacity == want {
				return
			}
			select {
			case <-view.Replaced:
			case <-deadline:
				t.Fatalf("the roster is %+v, want a capacity of %d", view.Runners, want)
			}
		}
	}
	catalogtest.Background(t, func(ctx context.Context) error { running.Run(ctx); return nil })
	awaitCapacity(1)
	time.Sleep(4 * pace) // for its first writes to end
	catalogtest.Background(t, func(ctx context.Context) error { twin.Run(ctx); return nil })
	awaitCapacity(2)
	twin.Leave()
	awaitCapacity(1)
}
