package feed

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestTheNextRoutesAreAskedForWhileTheLastAreUsed(t *testing.T) {
	quiet := slog.New(slog.DiscardHandler)
	f := New(Config{
		Store: new(tikv.Store), Slots: slots.New(slots.Config{Self: "self", Cap: slotsPerNode, Logger: quiet}),
		Log: changelog.New(changelog.Config{MemoryBytes: plentyOfMemory}), MemoryBytes: plentyOfMemory, Logger: quiet,
	})
	f.stop() // so that it dials no node
	f.Follow(set("a", "d"), 100)

	ctx, cancel := context.WithCancel(t.Context())
	defer f.workers.Wait()
	defer cancel()
	asked, answers := make(chan keys.Set), make(chan tikv.Route)
	f.workers.Go(func() {
		f.routeBy(ctx, func(some keys.Set) ([]tikv.Route, keys.Set, error) {
			select {
			case asked <- some:
			case <-ctx.Done():
				return nil, nil, ctx.Err()
			}
			answer := <-answers
			return []tikv.Route{answer}, some.After(answer.Range.End), nil
		})
	})
	defer close(answers)
	wantAsked := func(want keys.Set) {
		t.Helper()
		select {
		case got := <-asked:
			if !slices.Equal(got, want) {
				t.Errorf("asked for %v, want %v", got, want)
			}
		case <-time.After(time.Minute):
			t.Errorf("%v was never asked for", want)
		}
	}

	wantAsked(set("a", "d"))
	f.mu.Lock() // No route can be used meanwhile.
	answers <- route(1, 1, 1, "a", "b")
	wantAsked(set("b", "d"))
	f.mu.Unlock()
	if t.Failed() {
		return
	}
	answers <- route(2, 1, 1, "b", "c")
	wantAsked(set("c", "d")) // So the answer that was asked for ahead has served.
}

func TestKeysThatStreamsAwaitAreLookedUpBeforeAStandbys(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.directory = []tikv.Route{left, right}
		r.SetStandby(keys.Set{left.Range})
		r.Follow(keys.Set{left.Range}, 100)
		r.Follow(keys.Set{right.Range}, 100)
		for _, want := range []tikv.Route{right, left} {
			if asked := r.routerTurn(1); !slices.Equal(asked, keys.Set{want.Range}) {
				t.Errorf("asked for %v, want %v", asked, want.Range)
			}
			r.pass(tickInterval)
		}
	})
}
