package tikv

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// concurrentGets bounds a caller's reads of single keys, which take no scan slot.
const concurrentGets = 32

// ReadPrevious gives changes the values that they replaced, and unlike a feed tells an empty one from none.
// It tries each shard once, and does not check the GC safepoint.
func (s *Store) ReadPrevious(ctx context.Context, changes []*change.Change) error {
	routes, err := s.routesOf(ctx, changes)
	if err != nil {
		return err
	}
	type request struct {
		route    int
		commitTS uint64
	}
	requests := map[request]map[string][]*change.Change{}
	for _, c := range changes {
		key := string(c.Key)
		r := request{sort.Search(len(routes), func(i int) bool { return key < routes[i].Range.End }), c.CommitTS}
		if r.route == len(routes) || key < routes[r.route].Range.Start || routes[r.route].Node == 0 {
			return &ShardError{Reason: ShardNotFound}
		}
		if requests[r] == nil {
			requests[r] = map[string][]*change.Change{}
		}
		requests[r][key] = append(requests[r][key], c)
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(concurrentGets)
	for r, byKey := range requests {
		reading.Go(func() error {
			var wanted [][]byte
			for _, same := range byKey {
				wanted = append(wanted, same[0].Key)
			}
			pairs, err := s.getBelow(ctx, routes[r.route], wanted, r.commitTS)
			for _, pair := range pairs {
				for _, c := range byKey[string(pair.Key)] {
					c.PreviousValue, c.PreviousEmpty = pair.Value, len(pair.Value) == 0
				}
			}
			return err
		})
	}
	return reading.Wait()
}

func (s *Store) routesOf(ctx context.Context, changes []*change.Change) (routes []Route, err error) {
	ranges := make([]keys.Range, len(changes))
	for i, c := range changes {
		ranges[i] = keys.Range{Start: string(c.Key), End: keys.Next(string(c.Key))}
	}
	for rest := keys.NewSet(ranges...); len(rest) > 0 && err == nil; {
		var more []Route
		more, rest, err = s.Lookup(ctx, rest, MaxLookup)
		routes = append(routes, more...)
	}
	return routes, err
}

// getBelow reads keys that were all written at commitTS. It passes their locks, since whoever holds one now commits no earlier.
func (s *Store) getBelow(ctx context.Context, route Route, wanted [][]byte, commitTS uint64) ([]*kvrpcpb.KvPair, error) {
	request := &kvrpcpb.BatchGetRequest{Context: s.header(route), Keys: wanted, Version: commitTS - 1}
	s.giveWayToTransactions(request.Context)
	for {
		pairs, err := s.batchGet(ctx, route, request)
		if err != nil {
			return nil, err
		}
		passed := len(request.Context.ResolvedLocks)
		for _, pair := range pairs {
			switch lock := pair.Error.GetLocked(); {
			case lock != nil && !slices.Contains(request.Context.ResolvedLocks[:passed], lock.LockVersion):
				request.Context.ResolvedLocks = append(request.Context.ResolvedLocks, lock.LockVersion)
			case lock != nil:
				return nil, fmt.Errorf("the store refused a read: %w", keyError(pair.Error))
			}
		}
		if len(request.Context.ResolvedLocks) == passed {
			return pairs, nil
		}
	}
}
