package feed

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

type answeringStore struct {
	Store
	refusal error
}

func (s answeringStore) ScanLocks(context.Context, tikv.Route, uint64) ([]*tikv.Lock, keys.Range, error) {
	return nil, keys.Range{}, s.refusal
}

func TestOutdatedRouteIsALossOnlyIfALeaderServesIt(t *testing.T) {
	for name, test := range map[string]struct {
		refusal error
		lost    bool
	}{
		"the placement server is behind": {&tikv.ShardError{Reason: tikv.EpochNotMatch}, false},
		"an unsafe recovery":             {nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				old, rebuilt := route(1, 7, 1, "a", "m"), route(9, 1, 2, "a", "m")
				r.startLive(old, right)
				catalogUp, failed := make(chan struct{}), make(chan keys.Range, 1)
				r.store = answeringStore{r.store, test.refusal}
				r.lost = func(_ context.Context, lost tikv.Route, _ uint64) error {
					select {
					case <-catalogUp:
						failed <- lost.Range
						return nil
					default:
						return errors.New("etcd is away")
					}
				}
				go r.detectLoss(r.t.Context())
				r.directory = []tikv.Route{rebuilt, right}
				r.reject(old, tikv.ShardError{Reason: tikv.NotLeader})
				persist := func() {
					for began := time.Now(); time.Since(began) < 2*flapWindow; {
						r.reroute()
						if len(r.requests(1)) > 0 {
							r.reject(old, tikv.ShardError{Reason: tikv.ShardNotFound})
						}
					}
				}
				persist()
				r.wantRegistrations(2) // not until the failure is durable

				close(catalogUp)
				persist()
				if lost := len(failed) > 0; lost != test.lost || lost != (len(r.requests(2)) > 0) || lost && <-failed != old.Range {
					t.Fatalf("subscriptions failed: %v", lost)
				}
			})
		})
	}
}

func TestShardThatWasRebuiltWhileNobodyFollowedItIsALoss(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		var failed []keys.Range
		r.store = answeringStore{r.store, nil}
		r.lost = func(_ context.Context, lost tikv.Route, _ uint64) error {
			failed = append(failed, lost.Range)
			return nil
		}
		go r.detectLoss(r.t.Context())
		r.SetOldShards(8)
		r.start(route(9, 1, 2, "a", "m"), route(2, 1, 1, "m", "q"))
		r.wantRegistrations(1, "2 from 100")
		r.wantRegistrations(2)
		for began := time.Now(); time.Since(began) < 2*flapWindow; {
			r.reroute()
		}
		if len(failed) != 1 || failed[0] != span("a", "m") {
			t.Fatalf("the subscriptions of %v were failed", failed)
		}
		r.wantRegistrations(2, "9 from 100")
	})
}

func TestEmptyShardsAreLossesThoughTheyAreSoonMergedAway(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		old := []tikv.Route{route(1, 7, 1, "a", "c"), route(2, 7, 1, "c", "e"), route(3, 7, 1, "e", "g")}
		r.SetOldShards(9)
		r.startLive(old...)
		failed := make(chan keys.Range, 2*len(old))
		r.store = answeringStore{r.store, nil}
		r.lost = func(_ context.Context, lost tikv.Route, _ uint64) error {
			time.Sleep(100 * time.Millisecond)
			failed <- lost.Range
			return nil
		}
		go r.detectLoss(r.t.Context())
		replace := func(i int, id uint64) {
			r.directory[i] = tikv.Route{Range: old[i].Range, Shard: id, Version: 1, Node: 2}
			r.reject(old[i], tikv.ShardError{Reason: tikv.ShardNotFound})
		}
		r.directory = slices.Clone(old)
		replace(0, 11)
		replace(1, 12)
		r.routerTurn(tikv.MaxLookup)
		r.reroute()
		replace(2, 10) // after shards with higher ids have been taken in
		r.routerTurn(tikv.MaxLookup)
		r.directory = []tikv.Route{route(4, 8, 1, "a", "q")}
		r.reroute()
		var got []keys.Range
		for len(failed) > 0 {
			got = append(got, <-failed)
		}
		if len(got) != len(old) || slices.ContainsFunc(old, func(lost tikv.Route) bool { return !slices.Contains(got, lost.Range) }) {
			t.Fatalf("the subscriptions of %v were failed", got)
		}
	})
}
