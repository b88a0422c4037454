package store

import (
	"context"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
	"github.com/fairfeed/fairfeed/lab/store/storetest"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// patience only ends a hang.
const patience = 2 * time.Minute

func TestMain(m *testing.M) {
	writer.Quiet()
	m.Run()
}

// rig is a stand-in, and the product's client of it.
type rig struct {
	*tikv.Store
	t   *testing.T
	ctx context.Context
	lab *storetest.Store
}

func newRig(t *testing.T, settings ...string) *rig {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	lab := storetest.Start(t, settings...)
	return &rig{connectTo(t, lab), t, ctx, lab}
}

func connectTo(t *testing.T, lab *storetest.Store) *tikv.Store {
	store := must(tikv.Connect(t.Context(), tikv.Config{PD: []string{lab.Placement.Address}}))
	t.Cleanup(store.Close)
	return store
}

func (r *rig) route(key string) tikv.Route {
	routes, _, err := r.Lookup(r.ctx, keys.Set{{Start: key, End: keys.Infinity}}, 1)
	return must(routes, err)[0]
}

func (r *rig) until(what string, holds func() bool) {
	r.t.Helper()
	for ; !holds(); time.Sleep(20 * time.Millisecond) {
		if r.ctx.Err() != nil {
			r.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
