package roster

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

func TestOfTwoProcessesAtOneAddressOnlyOneRunsSinks(t *testing.T) {
	etcd := catalogtest.Etcd(t)
	start := func() *Roster {
		r := New(etcd, "self", 1, slog.New(slog.DiscardHandler))
		catalogtest.Background(t, func(ctx context.Context) error {
			r.Run(ctx)
			return nil
		})
		return r
	}
	holds := func(r *Roster) bool {
		view := r.View()
		return len(view.Runners) == 1 && view.Runners[0].Process == r.record().Process && !view.Superseded
	}
	await := func(what string, done func() bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("it never came about that %s", what)
			}
		}
	}
	holder, other := start(), start()
	await("one gave way", func() bool {
		holder, other = other, holder
		return holds(holder) && other.View().Superseded
	})
	holder.Leave()
	await("the other took over", func() bool { return holds(other) })
}
